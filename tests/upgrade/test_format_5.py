"""What release 0.5.0 wrote opens whole."""

import pytest

from tests.upgrade.make_fixture import METHODS

STORED_FORMAT = 5


@pytest.mark.parametrize("old", METHODS, indirect=True)
def test_a_live_queue_opens_whole(old):
    old.install()
    old.gate.cli("up")
    old.check_answers()
    old.check_that_the_queue_lands()


@pytest.mark.parametrize(
    ("old", "origin"), [("sqlite", "as it was"), ("etcd", "used since")], indirect=["old"]
)
def test_a_backup_catches_up(old, origin):
    old.start_from_early_backup(origin)
    assert "for the upgrade" in old.gate.api.status()["paused"]
    old.check_that_it_has_caught_up()
