"""What release 0.7.0 wrote opens whole, with each of its features in use. See make_format_7.py."""

import asyncio
import math

import pytest

from tests.cluster.harness import until
from tests.upgrade.make_fixture import METHODS
from tollgate.coordinator.storage.snapshots import Loader, apply_stored, pages
from tollgate.core.state import State
from tollgate.store.connect import open_store

STORED_FORMAT = 7
ENDING = ("state", "build", "reason", "merged_as", "retried_as", "no_return")
pytestmark = pytest.mark.parametrize("old", METHODS, indirect=True)


async def replayed_changes(config):
    """Each change as the whole log leaves it, and those that the last snapshot and its records give."""
    store, state, changes = await open_store(config), State(), {}
    try:
        async for page in pages(store, 0, math.inf):
            for _, record in page:
                # Archiving takes a change out of the state.
                if b'"archived"' in record:
                    changes |= state.changes
                apply_stored(state, record)
        return changes | state.changes, (await Loader(store).load()).changes
    finally:
        await store.close()


def test_its_records_replay_to_the_endings_that_it_told(old):
    old.install()
    whole, since_snapshot = asyncio.run(replayed_changes(old.gate.cluster.config))
    assert old.ids["pending.db"] in since_snapshot
    for told in old.answers["changes"]:
        for change in filter(None, (whole[told["id"]], since_snapshot.get(told["id"]))):
            assert {name: getattr(change, name) for name in ENDING} == {name: told[name] for name in ENDING}
            assert told["confirmation"] in (None, change.confirmation)
            assert (change.is_called_off, bool(change.waiver)) == (
                told["called_off"],
                bool(told["waived_by"]),
            )


def check_settled_verdicts(old):
    api = old.gate.api
    for told in old.answers["changes"]:
        if told["state"] != "queued" and not told["awaits_proof"]:
            found, names = (
                api.change(told["id"]),
                ("state", "build", "confirmation", "retried_as", "called_off"),
            )
            assert {name: found[name] for name in names} == {name: told[name] for name in names}
    assert api.get("/v1/quarantine") == old.answers["quarantine"]


def check_that_it_goes_on(old, *confirmed):
    """The data grows older by the day, and that decides whether a pending proof is finished or lapses."""
    api, ids = old.gate.api, old.ids
    old.project.origin_git("gc", "--prune=now")
    old.gate.cli("resume", "--all", *confirmed)
    assert api.endings(ids["parent"], ids["child"], ids["waived"]) == ["merged"] * 3
    for name, ending in (("pending.db", "merged"), ("pending-broken", "failed")):
        change = until(lambda id=ids[name]: not (found := api.change(id))["awaits_proof"] and found)
        if change["upheld_by"]:
            assert len(change["upheld_by"]) == 4
        else:
            assert api.endings(until(lambda id=ids[name]: api.change(id)["retried_as"])) == [ending]
    old.gate.check_promises()
    assert not {"broken", "called-off.db", "withdrawn"} & old.project.files()


def test_a_live_queue_opens_whole(old):
    old.install()
    old.gate.cli("up")
    api = old.gate.api
    assert api.status()["paused"] == "for the upgrade"
    old.check_changes_and_builds()
    check_settled_verdicts(old)
    assert api.change(old.ids["waived"])["waived_because"] == "for a repair"
    tries = [api.get("/v1/tries")["tries"], old.answers["tries"]["tries"]]
    found, told = ([(each["id"], each["commit"], each["state"]) for each in some] for some in tries)
    assert found == told and len(told) == 2
    check_that_it_goes_on(old)


def test_a_backup_catches_up(old):
    old.start_from_early_backup("as it was")
    paused = until(lambda: "caught up from the origin" in (said := old.gate.api.status()["paused"]) and said)
    assert "for the upgrade" in paused
    check_settled_verdicts(old)
    # From their second day on, the gate asks whether those that may return are still wanted.
    pending = f"{old.ids['pending.db']}, {old.ids['pending-broken']}"
    assert "no trace" not in paused or f"may have been withdrawn: {pending}." in paused
    check_that_it_goes_on(old, *("--confirm", pending.replace(" ", "")) * ("no trace" in paused))
