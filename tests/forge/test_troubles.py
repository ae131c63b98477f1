from tollgate.forge.interface import ForgeError
from tollgate.forge.troubles import Troubles


def test_the_error_of_an_outage_that_is_over_hides_no_later_one():
    troubles = Troubles()
    down = [(activity, "down") for activity in ("settings", "sync", "status")]
    for activity, error in [*down, ("sync", "no list"), ("status", "no status"), ("#1", "no repository")]:
        with troubles.noting(activity):
            raise ForgeError(error)
    assert troubles.notices == ["no list", "no repository", "no status"]

    with troubles.noting("sync"):
        pass
    assert troubles.notices == ["down", "no repository", "no status"]
