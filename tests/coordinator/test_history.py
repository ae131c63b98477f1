"""Archiving, snapshots, trimming, and a store that is older than the origin."""

import asyncio

import msgspec
import pytest

from tests.coordinator.backups import go_back_to_backup, take_backup
from tests.coordinator.rig import PATIENCE_SECONDS, Trap, until
from tollgate.base.errors import Conflict, NotFound, TollgateError
from tollgate.coordinator.storage import snapshots
from tollgate.core.requests import Requests


async def three_endings(site):
    site.farm.held = True
    changes = [await site.approve(site.host.change(name)) for name in ("A", "broken", "W")]
    await site.approve(changes[0].commit, "second key")
    await site.ask(lambda service: service.withdraw(changes[2].id))
    site.farm.held = False
    async with asyncio.timeout(PATIENCE_SECONDS):
        # A failed change's answer is final only once the search for its partner has ended.
        while (await site.verdict(changes[1].id)).searching:
            await asyncio.sleep(0.02)
    return [await site.verdict(change.id) for change in changes]


async def all_archived(site):
    """Only new records bring a snapshot on, so this keeps making some."""
    state, done = site.current.leader.engine.state, site.current.checkpoints.done
    async with asyncio.timeout(PATIENCE_SECONDS):
        saved = done["save_snapshot"]
        while state.changes or done["save_snapshot"] < saved + 2:
            site.let_appeals_lapse()
            saved = done["save_snapshot"] if state.changes else saved
            await site.ask(lambda service: service.pause("for a moment"))
            await site.ask(lambda service: service.resume())


async def until_archived(site, first):
    await asyncio.shield(first)
    await all_archived(site)


async def answers(site, changes):
    return [await site.ask(lambda service, id=change.id: service.story(id)) for change in changes]


async def test_an_archived_change_answers_as_it_did_before(site, request):
    await site.elect()
    merged, failed, withdrawn = changes = await three_endings(site)
    before = await answers(site, changes)
    request.getfixturevalue("eager_snapshots")
    await all_archived(site)
    await site.elect()
    assert not site.current.leader.engine.state.changes
    assert await answers(site, changes) == before
    assert [await site.approve(change.commit) for change in changes] == changes
    assert await site.approve(merged.commit, "second key") == merged
    assert await site.ask(lambda service: service.withdraw(withdrawn.id)) == withdrawn
    with pytest.raises(Conflict, match="use a new key"):
        await site.approve(site.host.change("B"), failed.key)
    with pytest.raises(Conflict, match="it is merged"):
        await site.ask(lambda service: service.withdraw(merged.id))
    with pytest.raises(NotFound):
        await site.change(4)


@pytest.mark.usefixtures("eager_snapshots")
async def test_after_may_name_an_archived_change(site):
    await site.elect()
    changes = await three_endings(site)
    await all_archived(site)
    children = [await site.approve(site.host.change(f"C{each.id}"), after=each.id) for each in changes]
    verdicts = [await site.verdict(child.id) for child in children]
    assert [(each.id, each.state, each.reason) for each in verdicts] == [
        (4, "merged", None),
        (5, "failed", "parent"),
        (6, "failed", "parent"),
    ]
    await site.check()


@pytest.mark.usefixtures("eager_snapshots")
@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize("step", ["put", "store archived", "save_snapshot", "trim"])
async def test_a_leader_that_dies_while_tidying_loses_nothing(site, when, step):
    site.configure("retention", records=5)
    old = await site.elect(trap := Trap(f"{when} {step}"))
    async with asyncio.TaskGroup() as tasks:
        ended = tasks.create_task(three_endings(site))
        # Whatever the timing of the first snapshots, a later one reaches the trap.
        tidying = tasks.create_task(until_archived(site, ended))
        await until(lambda: trap.sprung)
        tidying.cancel()
        await old.kill()
        await site.elect()
        await site.ask(lambda service: service.resume())
    changes = ended.result()
    await all_archived(site)
    assert [change.state for change in changes] == ["merged", "failed", "withdrawn"]
    assert [await site.approve(change.commit) for change in changes] == changes
    await site.check()


@pytest.mark.usefixtures("eager_snapshots")
async def test_retention_drops_old_records_and_builds_but_no_verdict(site):
    site.configure("retention", records=5, builds=1)
    await site.elect()
    merged, failed, withdrawn = await three_endings(site)
    await site.verdict((await site.approve(site.host.change("B"))).id)
    await all_archived(site)
    await site.elect()
    assert (await site.ask(lambda service: service.events(0, 10))).events[0]["index"] > 20
    stories = await answers(site, [merged, failed, withdrawn])
    assert [[build.id for build in story.builds] for story in stories] == [[merged.build], [failed.build], []]
    assert stories[1].builds[0].ahead == [merged.id]


async def test_a_snapshot_holds_nothing_that_is_not_stored(site, monkeypatch):
    leader = (await site.elect(Trap("before store paused", alone=True))).leader
    await site.ask(lambda service: service.changes())
    engine, stored, saving = leader.engine, leader.engine.stored, asyncio.current_task()

    async def pause_once_stored():
        await stored()
        if asyncio.current_task() is saving:
            engine.request(Requests.pause, "never stored")

    monkeypatch.setattr(engine, "stored", pause_once_stored)
    await leader._snapshots.save()
    assert engine.state.pauses and await site.store.load_snapshot()
    assert not (await snapshots.load_state(site.store)).pauses


@pytest.mark.usefixtures("eager_snapshots")
@pytest.mark.parametrize("entries", [1, 2000])
async def test_the_stored_state_is_the_live_one(site, monkeypatch, entries):
    monkeypatch.setattr(snapshots, "ENTRIES_PER_LINE", entries)
    leader = await site.elect()
    await three_endings(site)
    await all_archived(site)
    site.farm.held = True
    await site.approve(site.host.change("B"))
    await until(lambda: site.farm.running)
    live = leader.leader.engine.state
    async with asyncio.timeout(PATIENCE_SECONDS):
        while (stored := await snapshots.load_state(site.store)).index != live.index:
            await asyncio.sleep(0.05)
    assert stored == live


@pytest.mark.parametrize("record", ["withdrawn", "paused"])
async def test_no_row_snapshot_or_deleted_pin_gets_ahead_of_the_record(site, request, record):
    leader = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    checkpoints = leader.checkpoints
    checkpoints.order.clear()
    trap = leader.trap(f"before store {record}", alone=True)
    asked = leader.service.withdraw(change.id) if record == "withdrawn" else leader.service.pause("hold")
    site.unanswered.append(asyncio.create_task(asked))
    await until(lambda: trap.sprung)
    request.getfixturevalue("eager_snapshots")
    writers = ["Snapshots.run", "Lander.run"] if record == "withdrawn" else ["Snapshots.run"]
    writes = {"before put", "before save_snapshot", "before push unpin"}
    await until(lambda: all(map(checkpoints.waiting.get, writers)) or writes & set(checkpoints.order))
    assert not writes & set(checkpoints.order)
    trap.go_on.set()
    due = writes if record == "withdrawn" else {"before save_snapshot"}
    await until(lambda: due <= set(checkpoints.order))
    assert all(checkpoints.in_order(f"after store {record}", write) for write in due)


async def test_a_gap_in_the_record_stops_a_new_leader(site):
    leader = await site.elect()
    await three_endings(site)
    await site.store.trim(leader.term, 20)
    with pytest.raises(TollgateError, match="lacks records 1 to"):
        await site.elect()


async def test_a_record_of_a_later_format_stops_a_new_leader(site):
    old = await site.elect()
    await site.paused()
    await old.kill()
    elected = {"type": "elected", "at": 0, "epoch": 1, "leader": "newer", "format": 99}
    await site.store.append(old.term, len(await site.events()) + 1, [msgspec.json.encode(elected)])
    with pytest.raises(TollgateError, match="format 99"):
        await site.elect()


@pytest.mark.parametrize(
    "crash",
    [None, "before push fence", "after push fence", "before delete", "after delete", "after store caught_up"],
)
@pytest.mark.usefixtures("pin_layout")
async def test_a_restored_store_catches_up_and_merges_nothing_again(site, crash):
    await site.elect()
    site.farm.held = True
    known = [await site.approve(site.host.change(name)) for name in ("A", "broken")]
    await take_backup(site)
    await site.elect()
    site.farm.held = False
    landed = await site.verdict((await site.approve(site.host.change("B"))).id)
    site.farm.held = True
    queued = await site.approve(site.host.change("C"))
    await until(lambda: site.pins == 1 and site.farm.running)

    restored = await go_back_to_backup(site, trap := Trap(crash or "never"), marked=crash is not None)
    if crash:
        await until(lambda: trap.sprung)
        await restored.kill()
        await site.elect()
    states = [(await site.change(change.id)).state for change in (*known, landed, queued)]
    assert states == ["merged", "failed", "merged", "queued"]
    assert (await site.approve(landed.commit)).merged_as == landed.merged_as
    assert f"These are queued: {queued.id}." in await site.paused()
    site.farm.held = False
    await site.ask(lambda service: service.resume())
    assert (await site.verdict(queued.id)).state == "merged"
    assert set(site.farm.starts.values()) == {1}, "a build's id was used again"
    assert (await site.approve(site.host.change("D"))).id > queued.id
    await site.check()
    assert site.titles() == ["A", "B", "C", "D"]


@pytest.mark.parametrize("together", [False, True])
@pytest.mark.usefixtures("pin_layout")
async def test_a_withdrawn_parent_does_not_return_inside_its_child_after_a_restore(site, together):
    await site.elect()
    await site.ask(lambda service: service.pause("hold"))
    await take_backup(site)
    await site.elect()
    await site.ask(lambda service: service.changes())
    bottom = site.host.change("A")
    approvals = site.approve(bottom), site.approve(site.host.change("B", parent=bottom))
    parent, child = await asyncio.gather(*approvals) if together else [await each for each in approvals]
    await site.ask(lambda service: service.withdraw(parent.id))
    await until(lambda: site.pins == 1)
    await go_back_to_backup(site)
    await site.ask(lambda service: service.resume(every=True))
    assert (await site.verdict(child.id)).reason == "parent"


@pytest.mark.usefixtures("eager_snapshots")
async def test_an_approval_known_only_by_its_pin_does_not_wait_for_a_parent_in_the_archive(site):
    old = await site.elect()
    site.farm.held = True
    parent = await site.approve(site.host.change("A"))
    trap = old.trap("after push pin", alone=True)
    child = asyncio.create_task(site.approve(site.host.change("B", parent=parent.commit), after=parent.id))
    await until(lambda: trap.sprung)
    site.farm.held = False
    await site.verdict(parent.id)
    await all_archived(site)
    await old.kill()
    await site.elect()
    assert (await site.verdict((await child).id)).state == "merged"
