import pytest

from tollgate.base.config_file import parse_config
from tollgate.base.errors import TollgateError

REPO = '[repo]\nurl = "/srv/repo.git"\n'
LEAST = '[ci]\nchecks = ["test"]\nsees_every_file = true\n'


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "nothing tests a change"),
        ("[ci]\nchecks = []", "ci.checks"),
        ('[ci]\nchecks = [" "]', "a check's name"),
        ('[ci]\nchecks = ["a", "a"]', "twice"),
        ('[ci]\nchecks = ["tollgate"]', "the gate's own check"),
        ('[ci]\nchecks = ["test"]', "say under [ci] how its checks use their diff"),
        (LEAST + '[[gates]]\nname = "b"\nbranch = "b"\n[gates.ci]\nchecks = ["a"]', "say under [ci]"),
        (LEAST + "runs_all_tests = true", "can't both be true"),
        (LEAST + "max_builds = 0", "ci.max_builds"),
        (LEAST + 'account = "bot"', "needs [gitea] or [github]"),
        (LEAST + "start_seconds = 9\ntimeout_seconds = 8", "above timeout_seconds"),
        (LEAST + '[[jobs]]\ncommand = "true"', "keep one of them"),
        (LEAST + "[queue]\nmin_workers = 11", "nothing could merge"),
    ],
)
def test_a_mistake_is_named(text, complaint):
    with pytest.raises(TollgateError) as refusal:
        parse_config(REPO + text, "file")
    assert complaint in str(refusal.value)


def test_only_what_decides_a_result_voids_builds():
    usual, larger, jenkins = (
        parse_config(REPO + LEAST + more, "file").job_digest
        for more in ("", "max_builds = 99\ntimeout_seconds = 9", "error_is_failure = true")
    )
    assert usual == larger != jenkins
