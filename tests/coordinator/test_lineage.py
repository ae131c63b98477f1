"""A store catches up only with its own continuation, and a dry run changes no backup."""

import asyncio

import msgspec
import pytest

from tests.coordinator.backups import (
    catch_up_from,
    elect_again,
    endings_on_origin,
    lead_until_caught_up,
    refusal,
    restore_into,
    resume,
    take_backup,
)
from tests.coordinator.rig import Checkpoints, WatchedStore, until
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Conflict
from tollgate.coordinator.restore.own_backup import COMPARED_ROWS, require_own_backup
from tollgate.coordinator.storage.identity import IDENTITY_KEY
from tollgate.migrate.format_1 import OLD_GATE
from tollgate.store.backup import Contents
from tollgate.store.interface import StoreUnavailable


async def merge(site, name):
    return await site.verdict((await site.approve(site.host.change(name))).id)


async def go_live(site):
    site.configure("repo", dry_run=False)
    return await site.elect()


async def forget_branch(site):
    """As in a store of format 3."""
    row = msgspec.json.decode((await site.store.get([IDENTITY_KEY]))[0])
    await site.store.put(site.current.term, {IDENTITY_KEY: msgspec.json.encode({"owner": row["owner"]})})


async def cannot_take_over(site, why):
    refs = site.host.git("for-each-ref")
    assert why in await refusal(site)
    with pytest.raises(Conflict, match=why):
        await site.current.service.take_over()
    assert site.host.git("for-each-ref") == refs


async def test_a_dry_run_with_changes_of_its_own_does_not_take_over(site, other):
    await site.elect()
    await merge(site, "A")
    await site.current.kill()
    other.configure("repo", dry_run=True)
    await other.elect()
    tried = await other.approve(site.host.change("B"))
    await other.ask(lambda service: service.withdraw(tried.id))
    await go_live(other)
    await cannot_take_over(other, "changes of its own")


async def test_a_dry_run_with_no_changes_takes_over_all_that_the_other_gate_had(site, other):
    await site.elect()
    merged = await merge(site, "A")
    other.configure("repo", dry_run=True)
    await other.elect()
    await other.ask(lambda service: service.changes())
    await site.ask(lambda service: service.pause("a freeze"))
    first, second = [await site.approve(site.host.change(name)) for name in "BC"]
    await site.ask(lambda service: service.promote(second.id, urgent=False))
    await site.current.kill()
    await go_live(other)
    await refusal(other)
    other.unanswered.append(asyncio.create_task(other.current.service.take_over()))
    await until(lambda: other.current.task.done() or other.current.leader._takeover.may_answer)
    if other.current.task.done():
        await elect_again(other)
    assert (await other.change(merged.id)).merged_as == merged.merged_as
    assert (await resume(other)).paused == "a freeze"
    await resume(other)
    await other.verdict(first.id)
    assert site.titles() == ["A", "C", "B"]


@pytest.mark.parametrize("knows_branch", [True, False])
@pytest.mark.parametrize("gated", [True, False])
async def test_a_store_does_not_serve_another_branch(site, other, gated, knows_branch):
    site.host.git("branch", "release", "main")
    if gated:
        other.configure("repo", branch="release")
        await other.elect()
        await other.ask(lambda service: service.changes())
    await site.elect()
    site.farm.held = True
    await site.approve(site.host.change("A"))
    if not knows_branch:
        await forget_branch(site)
    site.configure("repo", branch="release")
    await site.elect()
    await cannot_take_over(site, "belongs to the gate of main")
    site.configure("repo", branch="main")
    await site.elect()
    site.farm.held = False
    assert (await site.verdict(1)).state == "merged"


@pytest.mark.parametrize(
    ("knows_branch", "why"), [(True, "of the gate of release"), (False, "of another gate")]
)
async def test_a_restore_refuses_the_backup_of_another_branch(site, other, knows_branch, why):
    site.host.git("branch", "release", "main")
    other.configure("repo", branch="release")
    for gate in (site, other):
        await gate.elect()
        await merge(gate, "A")
    if not knows_branch:
        await forget_branch(other)
    own, foreign = [Contents(await take_backup(gate), [IDENTITY_KEY]) for gate in (site, other)]
    await require_own_backup(own, site.store, "main")
    with pytest.raises(Conflict, match=why):
        await require_own_backup(foreign, site.store, "main")
    (silent := Checkpoints()).quorum = False
    with pytest.raises(StoreUnavailable):
        await require_own_backup(own, WatchedStore(site.store, silent), "main")


async def test_gates_that_began_on_0_1_are_told_apart_by_their_first_change(site, other):
    for gate, name in ((site, "A"), (other, "B")):
        gate.configure("repo", dry_run=True)
        leader = (await gate.elect()).leader
        change = await gate.approve(site.host.change(name))
        await gate.ask(lambda service: service.withdraw(change.id))  # noqa: B023
        await leader._snapshots.save()
        await leader._identity.become_copy_of(OLD_GATE)
    own, foreign = [Contents(await take_backup(gate), COMPARED_ROWS) for gate in (site, other)]
    await require_own_backup(own, site.store, "main")
    with pytest.raises(Conflict, match="of another gate"):
        await require_own_backup(foreign, site.store, "main")


@pytest.mark.parametrize("marked", [True, False])
async def test_a_backup_that_is_looked_at_in_a_dry_run_stays_as_it_was(site, other, marked):
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    backup = await take_backup(site)
    site.farm.held = False
    merged = await site.verdict(change.id)
    await site.check()
    refs = site.host.git("for-each-ref", "refs/tollgate")

    other.configure("repo", dry_run=True)
    await other.elect()
    await restore_into(other, backup, marked=marked)
    looking = await other.elect()
    assert (await other.change(change.id)).state == "queued"
    assert "this is a backup" in await other.paused()
    assert not looking.leader.engine.view.pauses.workers, "it has reached the cells"
    request = ApprovalRequest(commit=site.host.change("B"), key="B")
    for refused in (looking.service.approve(request), looking.service.withdraw(change.id)):
        with pytest.raises(Conflict, match="takes no requests"):
            await refused
    assert site.host.git("for-each-ref", "refs/tollgate") == refs

    other.configure("repo", dry_run=False)
    await lead_until_caught_up(other)
    found = await other.change(change.id)
    assert (found.merged_as, found.build, found.note) == (merged.merged_as, merged.build, merged.note)


async def test_a_copy_that_gave_its_own_ids_in_a_dry_run_does_not_catch_up(site, other):
    await site.elect()
    await merge(site, "A")
    await site.check()
    other.configure("repo", dry_run=True)
    await other.elect()
    # Nothing tells a copy of the file from the store itself, until the live gate goes on.
    await restore_into(other, await take_backup(site), marked=False)
    await other.elect()
    await other.approve(site.host.change("B"))
    await site.elect(above_epoch=10)
    await merge(site, "C")
    await site.current.kill()
    await go_live(other)
    await cannot_take_over(other, "each has its own change 2")


async def test_a_dry_run_that_was_never_live_goes_on_after_a_restore(site):
    site.configure("repo", dry_run=True)
    await site.elect()
    first = await site.approve(site.host.change("A"))
    await catch_up_from(site, await take_backup(site))
    assert "dry run" in (await resume(site, confirm="1")).paused
    second = await site.approve(site.host.change("B"))
    assert not site.host.refs("refs/tollgate")
    await go_live(site)
    assert [(await site.verdict(each.id)).state for each in (first, second)] == ["merged"] * 2


async def test_the_endings_of_a_dry_run_reach_the_origin_when_it_goes_live(site):
    site.configure("repo", dry_run=True)
    state = (await site.elect()).leader.engine.state
    change = await site.approve(site.host.change("A"))
    await site.ask(lambda service: service.withdraw(change.id))
    await site.current.leader._snapshots.save()
    await until(lambda: not state.changes)
    await go_live(site)
    assert (await site.change(change.id)).state == "withdrawn"
    await until(lambda: endings_on_origin(site) == {change.id: "withdrawn"})


async def test_a_backup_whose_unsaved_ending_another_copy_has_overtaken_does_not_catch_up(site):
    leader = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    older = await take_backup(site, "older")
    trap = leader.trap("before push unpin", alone=True)
    site.unanswered.append(asyncio.create_task(leader.service.withdraw(change.id)))
    await until(lambda: trap.sprung)
    newer = await take_backup(site, "newer")
    await catch_up_from(site, older)
    site.host.git("update-ref", "refs/heads/main", change.commit)
    assert (await site.verdict(change.id)).state == "merged"
    await restore_into(site, newer)
    await site.elect()
    await cannot_take_over(site, "each has its own ending of change 1")
