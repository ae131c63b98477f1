"""What releases 0.5.0 and 0.6.0 wrote opens whole."""

import pytest

from tests.upgrade.make_fixture import METHODS
from tests.upgrade.old_data import OldData


@pytest.fixture(params=[5, 6])
def stored_format(request):
    return request.param


@pytest.fixture
def old(tmp_path, stored_format, store):
    data = OldData(tmp_path, stored_format, store)
    yield data
    data.gate.down()


@pytest.mark.parametrize("store", METHODS)
def test_a_live_queue_opens_whole(old):
    old.install()
    old.gate.cli("up")
    old.check_answers()
    old.check_that_the_queue_lands()


@pytest.mark.parametrize(("store", "origin"), [("sqlite", "as it was"), ("etcd", "used since")])
def test_a_backup_catches_up(old, origin):
    old.start_from_early_backup(origin)
    assert "for the upgrade" in old.gate.api.status()["paused"]
    old.check_that_it_has_caught_up()
