"""A dry run writes nothing to the origin, and still loses no commit and no withdrawal."""

import asyncio

import pytest

from tests.coordinator.backups import (
    catch_up_from,
    endings_on_origin,
    lead_until_caught_up,
    restore_into,
    resume,
    take_backup,
)
from tests.coordinator.rig import until
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Conflict, Gone, Unavailable
from tollgate.coordinator.restore.restore_notes import FILE, DryRunNotes
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.coordinator.storage import kept_commits


async def lead(site, *, dry_run):
    site.configure("repo", dry_run=dry_run)
    return await lead_until_caught_up(site)


async def withdraw(site, change):
    return await site.ask(lambda service: service.withdraw(change.id, "not this week"))


async def kept(site):
    """The changes of which the store has a pack."""
    rows = await site.store.get([kept_commits._row(id) for id in range(1, 10)])
    return [id for id, row in enumerate(rows, 1) if row]


async def until_kept(site, ids):
    async with asyncio.timeout(60):
        while await kept(site) != ids:
            await asyncio.sleep(0.05)


async def merged_by_hand(site):
    change = await site.approve(site.host.change("A"))
    site.host.set_main(change.commit)
    return await site.verdict(change.id)


@pytest.mark.parametrize("next_leader", ["is live", "is in a dry run too"])
async def test_commits_that_only_the_last_leader_had_still_land(site, next_leader):
    await lead(site, dry_run=True)
    mistake = await merged_by_hand(site)
    revert, _ = await site.ask(lambda service: service.revert(mistake.id, THE_GATE))
    parent = await site.approve(site.host.change("B"))
    child = await site.approve(site.host.change("C", parent.commit))
    await site.current.kill()
    site.host.forget_branches()
    if next_leader == "is in a dry run too":
        state = (await lead(site, dry_run=True)).leader.engine.state
        last = await site.approve(site.host.change("D"))
        await until(lambda: any(each.state == "passed" for each in state.builds_of(state.changes[last.id])))
    assert not site.host.refs("refs/tollgate")
    await lead(site, dry_run=False)
    assert [(await site.verdict(each.id)).state for each in (revert, parent, child)] == ["merged"] * 3
    assert "A.txt" not in site.host.git("ls-tree", "-r", "--name-only", "main")
    await until_kept(site, [])


@pytest.mark.parametrize("why", ["it is large", "the queue is", "main has lost its parent"])
async def test_a_change_whose_commit_is_gone_for_good_fails_and_holds_nobody_up(site, monkeypatch, why):
    if limit := {"it is large": "MOST_BYTES_EACH", "the queue is": "MOST_BYTES"}.get(why):
        monkeypatch.setattr(kept_commits, limit, 100)
    await lead(site, dry_run=True)
    host = site.host
    if not limit:
        await merged_by_hand(site)
    gone = await site.approve(host.change("G", host.main))
    await site.current.kill()
    host.set_main(host.first)
    host.forget_branches()
    state = (await lead(site, dry_run=True)).leader.engine.state
    behind = await site.approve(host.change("B"))
    await until(lambda: any(each.state == "passed" for each in state.builds_of(state.changes[behind.id])))
    await lead(site, dry_run=False)
    assert (await site.verdict(behind.id)).state == "merged"
    ended = await site.change(gone.id)
    assert ended.state == "failed" and "its commit is gone" in ended.verdict
    await site.check()


async def test_a_revert_that_the_store_cannot_keep_is_refused(site, monkeypatch):
    await lead(site, dry_run=True)
    mistake = await merged_by_hand(site)
    monkeypatch.setattr(kept_commits, "MOST_BYTES_EACH", 100)
    with pytest.raises(Conflict, match="too large for a dry run"):
        await site.ask(lambda service: service.revert(mistake.id, THE_GATE))


async def test_the_store_keeps_only_queued_commits(site):
    await lead(site, dry_run=True)
    changes = [await site.approve(site.host.change(name)) for name in "ABC"]
    await lead(site, dry_run=True)
    await withdraw(site, changes[1])
    await until_kept(site, [1, 3])


@pytest.mark.parametrize("then", ["goes live", "stays a dry run"])
@pytest.mark.parametrize("disk", ["the leader's", "a standby's"])
async def test_a_withdrawal_outlasts_a_restore_on_a_coordinators_disk(site, disk, then):
    (folder := site.folder / "disk").mkdir()
    (folder / FILE).write_text('{"gate": "a line that was cut sh')
    site.disk = folder if disk == "the leader's" else None
    await lead(site, dry_run=True)
    regretted, wanted = [await site.approve(site.host.change(name)) for name in "AB"]
    backup = await take_backup(site)
    later = await site.approve(site.host.change("C"))
    told = [await withdraw(site, each) for each in (regretted, later)]
    if disk == "a standby's":
        following = asyncio.create_task(DryRunNotes(folder).follow_as_standby(site.store, lambda: None))
        await until(lambda: later.commit in (folder / FILE).read_text())
        following.cancel()

    site.disk = folder
    site.configure("repo", dry_run=then == "stays a dry run")
    await catch_up_from(site, backup)
    assert [await site.approve(each.commit) for each in told] == told
    assert f"may have been withdrawn: {wanted.id}." in await site.paused()
    await resume(site, confirm=str(wanted.id))
    await lead(site, dry_run=False)
    await until(lambda: endings_on_origin(site) == {1: "withdrawn", 2: "merged", 3: "withdrawn"})


async def test_a_trials_withdrawals_do_not_apply_to_another_gate(site, other):
    (folder := site.folder / "disk").mkdir()
    site.disk = other.disk = folder
    commit, site.farm.held = site.host.change("A"), True
    await lead(site, dry_run=False)
    change = await site.approve(commit)
    await lead(other, dry_run=True)
    await withdraw(other, await other.approve(commit))
    await catch_up_from(site, await take_backup(site))
    assert (await site.change(change.id)).state == "queued"


async def test_the_withdrawal_of_a_pinned_change_is_confirmed_only_once_the_gate_is_live_again(site):
    await lead(site, dry_run=False)
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    refs = site.host.git("for-each-ref")
    for _ in ("this leader", "the next"):
        leader = await lead(site, dry_run=True)
        with pytest.raises(Unavailable, match="is in force, but a dry run can't drop a pin"):
            await leader.service.withdraw(change.id)
        assert (await site.change(change.id)).state == "queued"
    assert "hidden until the gate is live" in " ".join((await leader.service.status()).notices)
    with pytest.raises(Unavailable, match="ending of change 1"):
        await leader.service.approve(ApprovalRequest(commit=change.commit, key="again"))
    assert site.host.git("for-each-ref") == refs
    assert (await withdraw(site, await site.approve(site.host.change("B")))).state == "withdrawn"
    site.farm.held = False
    await lead(site, dry_run=False)
    assert (await site.verdict(change.id)).state == "withdrawn"


async def test_a_dry_runs_ids_are_not_given_again_after_a_backup_from_before_it_is_restored(site):
    await lead(site, dry_run=False)
    backup = await take_backup(site)
    await lead(site, dry_run=True)
    lost = await site.approve(site.host.change("A"))
    await restore_into(site, backup)
    await lead(site, dry_run=False)
    assert (await site.approve(site.host.change("B"))).id > lost.id
    with pytest.raises(Gone):
        await site.change(lost.id)


async def test_each_restore_of_one_backup_gives_new_ids(site):
    site.disk = site.folder
    await lead(site, dry_run=True)
    backup, given = await take_backup(site), []
    for name in "ABC":
        state = (await catch_up_from(site, backup)).leader.engine.state
        given.append((state.next_build, state.event_index(state.index) // 10**6))
        given[-1] += ((await site.approve(site.host.change(name))).id,)
    assert all(len(set(ids)) == 3 for ids in zip(*given, strict=True))


@pytest.mark.parametrize("how", ["a cherry-pick", "a fast-forward"])
async def test_another_gates_landing_does_not_make_a_dry_runs_restore_a_backup_to_look_at(site, other, how):
    host = site.host
    host.git("branch", "release", "main")
    other.configure("repo", branch="release")
    await lead(other, dry_run=True)
    backup = await take_backup(other)
    await lead(site, dry_run=False)
    tip = (await site.verdict((await site.approve(host.change("A"))).id)).merged_as
    if how == "a cherry-pick":
        tip = host.git(
            "commit-tree", "main^{tree}", "-p", "release", "-m", host.git("log", "-1", "--format=%B", tip)
        )
    host.git("update-ref", "refs/heads/release", tip)
    await catch_up_from(other, backup)
    assert (await other.approve(host.change("B"))).state == "queued"


@pytest.mark.parametrize("freeze", ["before the backup", "after the restore"])
async def test_confirming_changes_never_ends_a_freeze(site, freeze):
    await lead(site, dry_run=True)
    change = await site.approve(site.host.change("A"))
    if freeze == "before the backup":
        await site.ask(lambda service: service.pause("a freeze"))
    await catch_up_from(site, await take_backup(site))
    if freeze == "after the restore":
        await site.ask(lambda service: service.pause("a freeze"))
    for _ in ("run", "and run again"):
        assert (await resume(site, confirm=str(change.id))).paused == "a freeze"


async def test_a_backup_from_between_two_restores_learns_of_a_change_that_it_took_for_lost(site):
    await lead(site, dry_run=True)
    too_old = await take_backup(site, "too old")
    change = await site.approve(site.host.change("A"))
    right = await take_backup(site, "right")
    await catch_up_from(site, too_old)
    between = await take_backup(site, "between")
    site.configure("repo", dry_run=False)
    await catch_up_from(site, right)
    await resume(site, confirm=str(change.id))
    await site.verdict(change.id)
    await catch_up_from(site, between)
    assert (await site.change(change.id)).state == "merged"


async def test_an_upgraded_dry_run_keeps_the_commits_that_it_had_queued(site):
    leader = await lead(site, dry_run=True)
    change = await site.approve(site.host.change("A"))
    # As an earlier release left the store.
    await site.store.delete(leader.term, kept_commits._row(1), kept_commits._row(2))
    await lead(site, dry_run=True)
    await until_kept(site, [change.id])


async def test_a_new_leader_answers_while_the_origin_is_away(site):
    site.farm.held = True
    await lead(site, dry_run=True)
    change = await site.approve(site.host.change("A"))
    site.host.path.rename(site.folder / "away")
    leader = await site.elect()
    await until(lambda: leader.leader.engine.view.pauses.find("origin"))
    assert (await leader.service.change(change.id)).state == "queued"
