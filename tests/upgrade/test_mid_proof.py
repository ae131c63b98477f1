"""What release 0.4.0 really wrote amid two proofs and three pauses opens whole. See make_mid_proof.py."""

import asyncio
import json

import msgspec
import pytest

from tests.upgrade.make_fixture import METHODS
from tests.upgrade.old_data import OldData
from tollgate.coordinator.storage.snapshots import load_state, replay
from tollgate.core.state import State
from tollgate.store.connect import open_store

ENDINGS = {"broken": "failed", "failed": "failed", "withdrawn": "withdrawn"}
# Format 7 has none of these fields.
OF_DEBTS = {
    *("debts", "departed", "failed_bases", "failed_with", "widened", "landed_seconds", "slow_landing"),
    *("oldest_base", "owes", "has_failed", "also", "with_landed", "widest_failed", "runs_all_tests"),
}


@pytest.fixture(params=METHODS)
def old(request, tmp_path):
    data = OldData(tmp_path, 4, request.param, f"mid-proof-{request.param}")
    yield data
    data.gate.down()


def read_states(old) -> tuple[State, State]:
    """From the snapshot and the records after it, and from all the records."""

    async def read():
        store, replayed = await open_store(old.gate.cluster.config), State()
        try:
            async for _ in replay(store, replayed):
                pass
            return await load_state(store), replayed
        finally:
            await store.close()

    old.install()
    return asyncio.run(read())


def differences(was, now, path="state"):
    """Fields that have been added since are no difference."""
    if isinstance(was, dict) and isinstance(now, dict):
        is_table = all(key.isdigit() for key in now)
        keys = was.keys() | now.keys() if is_table else was.keys() - OF_DEBTS
        return [each for key in keys for each in differences(was.get(key), now.get(key), f"{path}.{key}")]
    return [] if was == now else [(path, was, now)]


def check_that_the_queue_ends(old):
    gate = old.gate
    old.project.origin_git("gc", "--prune=now")
    gate.cli("resume", "--all")
    endings = dict(zip(old.ids, gate.api.endings(*old.ids.values()), strict=True))
    assert endings == {key: ENDINGS.get(key, "merged") for key in old.ids}
    assert old.project.origin_git("show", "main:shared") == "three"
    gate.check_promises()


def test_the_snapshot_and_the_records_give_the_state_that_they_gave_then(old):
    was = json.loads((old.files / "state.json").read_text())
    pauses = [(each["kind"], each["id"], each["detail"]) for each in was.pop("pauses").values()]
    # It only told a waiting push that more had passed. No verdict rested on it.
    del was["last_pass_index"]
    for state in read_states(old):
        assert differences(was, json.loads(msgspec.json.encode(state))) == []
        assert [(each.kind, each.id, each.detail) for each in state.pauses] == pauses


def test_the_failures_in_the_snapshot_are_dated_as_their_records_date_them(old):
    loaded, replayed = (
        {id: build.failed_index for id, build in state.builds.items() if build.failed_index}
        for state in read_states(old)
    )
    assert loaded == replayed and len(loaded) >= 4


def test_half_a_proof_ends_in_the_right_verdict(old):
    old.install()
    old.gate.cli("up")
    api = old.gate.api
    old.check_changes_and_builds()
    assert [each["kind"] for each in api.status()["pauses"]] == ["restored", "deadly_builds", "admin"]
    check_that_the_queue_ends(old)
    assert not old.has_kept_its_pass(), "a pass on a narrow diff was kept"


def test_a_backup_from_before_the_proofs_catches_up(old):
    old.install(restored_from="early.backup")
    # Another restore has since replaced the gate that made this backup, so the restore's flag is not enough.
    old.gate.cli("up", "--take-over")
    assert "for the upgrade" in old.gate.api.status()["paused"]
    assert old.gate.api.change(old.ids["withdrawn"])["state"] == "withdrawn"
    check_that_the_queue_ends(old)
