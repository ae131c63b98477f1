"""What release 0.3.0 really wrote, in the store and on the origin, opens whole. See make_fixture.py."""

import json

import pytest

from tests.cluster.harness import until
from tests.upgrade.make_fixture import METHODS, events
from tollgate.core.records import FORMAT

STORED_FORMAT = 3
FENCE = "refs/tollgate/branches/main/@fence"


def fence(old):
    return json.loads(old.project.origin_git("log", "-1", "--format=%b", FENCE))


@pytest.mark.parametrize("old", METHODS, indirect=True)
def test_a_live_queue_opens_whole(old):
    old.install()
    old.gate.cli("up")
    old.check_answers()
    # This is the record at which 0.3.0 stops reading, and so refuses to lead.
    assert [event["format"] for event in events(old.gate.api) if event["type"] == "elected"] == [3, FORMAT]
    orders = until(lambda: fence(old).get("orders"))
    assert orders["freeze"]["reason"] == "for the upgrade"
    old.check_that_the_queue_lands()


@pytest.mark.parametrize("old", METHODS, indirect=True)
@pytest.mark.parametrize("origin", ["as it was", "upgraded since"])
def test_a_backup_of_format_3_catches_up(old, origin):
    old.start_from_early_backup(origin, lambda: fence(old).get("orders"))
    assert ("for the upgrade" in old.gate.api.status()["paused"]) == (origin == "upgraded since")
    old.check_that_it_has_caught_up()
