"""What releases 0.5.0 and 0.6.0 really wrote amid two ladders opens whole. See make_mid_ladder.py."""

import itertools
import json

import pytest

from tests.upgrade.make_fixture import METHODS
from tests.upgrade.old_data import OldData
from tests.upgrade.test_mid_proof import check_that_the_queue_ends, read_states


@pytest.fixture(params=itertools.product((5, 6), METHODS), ids=lambda each: f"{each[0]}-{each[1]}")
def old(request, tmp_path):
    stored_format, store = request.param
    data = OldData(tmp_path, stored_format, store, f"mid-ladder-{store}")
    yield data
    data.gate.down()


def test_the_snapshot_and_the_records_give_the_queue_and_the_builds_that_they_gave_then(old):
    was = json.loads((old.files / "state.json").read_text())
    ladders = was["ladders"].values()
    if was["format"] == 5:
        assert any(each.get("witnesses") for each in ladders)
        assert any(each["setup"].get("short") for each in ladders)
    else:
        assert len(ladders) == 2 and was["debts"]
    builds = {int(id): each.get("state", "waiting") for id, each in was["builds"].items()}
    for state in read_states(old):
        assert (list(state.queue), state.main) == (was["queue"], was["main"])
        assert {id: build.state for id, build in state.builds.items()} == builds


def test_half_a_ladder_ends_in_the_right_verdict(old):
    old.install()
    old.gate.cli("up")
    old.check_changes_and_builds()
    check_that_the_queue_ends(old)
    # Only the job of format 5 declares that it runs every test.
    assert old.has_kept_its_pass() == (old.stored_format == 5)


def test_a_backup_from_before_the_ladders_catches_up(old):
    old.start_from_early_backup("as it was")
    assert old.gate.api.change(old.ids["withdrawn"])["state"] == "withdrawn"
    check_that_the_queue_ends(old)
