"""The git host lags, or fails over to a copy that lacks pushes which it had acknowledged."""

import asyncio

import pytest

from tests.coordinator.backups import catch_up_from, endings_on_origin, resume, take_backup
from tests.coordinator.rig import Trap, until
from tests.git.replica import Replica, fail_over, snapshot
from tests.git.rig import FENCE
from tollgate.api.schemas import RetryRequest
from tollgate.audit.checks import audit
from tollgate.audit.evidence import Evidence
from tollgate.audit.shell import Git
from tollgate.base.errors import Conflict
from tollgate.coordinator.landing import lost_merges
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin import replicas


@pytest.fixture(autouse=True)
def no_wait_for_replicas(monkeypatch):
    monkeypatch.setattr(replicas, "CATCH_UP_SECONDS", 0)


async def land(site, name, parent=None):
    landed = await site.verdict((await site.approve(site.host.change(name, parent))).id)
    assert landed.state == "merged"
    return landed


async def two_landings_after_a_copy(site, method="merge"):
    site.configure("repo", merge_method=method)
    await site.elect()
    await land(site, "A")
    copy = snapshot(site.host)
    return copy, [await land(site, "B"), await land(site, "C")]


async def findings_of(site):
    main = site.host.main
    return audit(Evidence(await site.events(), Git(site.host.path), main, main))[1]


async def notices(site):
    return " ".join((await site.ask(lambda service: service.status())).notices)


async def until_paused_for_lost_merges(site):
    await until(lambda: site.current.leader.engine.state.pause_of("lost_merges"))
    await until_main_is_read(site)
    return await site.paused()


async def until_main_is_read(site):
    await until(lambda: site.current.leader.engine.state.main == site.host.main)


def fail_over_with_a_push(host, copy):
    host.path, primary = copy, host.path
    host.set_main(hotfix := host.change("hotfix", host.main))
    host.path = primary
    fail_over(host, copy)
    return hotfix


def merge_the_lost(host, landed):
    files = {f"src/{name}.txt": f"{name}\n" for name in "BC"}
    host.set_main(host.commit(host.main, files, extra=f"merge {landed[-1].merged_as}\n"))


async def elect_with_the_last_mirror(site, *traps):
    """A standby keeps its own up to date."""
    old = site.current
    await old.kill()
    await old.leader._mirror.refresh()
    await old.leader._mirror.close()
    number = int(old.term.name.rpartition("-")[2])
    (site.folder / old.term.name).rename(site.folder / f"coordinator-{number + 1}")
    return await site.elect(*traps)


@pytest.mark.parametrize("new_leader", [False, True])
@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_the_very_commits_are_put_back_with_their_endings_and_the_pins(site, method, new_leader):
    copy, landed = await two_landings_after_a_copy(site, method)
    host, site.farm.held = site.host, True
    undoing = await site.approve(host.commit(landed[0].commit, {"src/B.txt": None}))
    if new_leader:
        await site.current.kill()
    fail_over(host, copy)
    if new_leader:
        await elect_with_the_last_mirror(site)

    await until(lambda: host.main == landed[-1].merged_as and host.pins() == [undoing.id])
    await until(lambda: endings_on_origin(site) == dict.fromkeys([1, 2, 3], "merged"))
    assert "has put main back, with changes 2-3" in await notices(site)
    site.farm.held = False
    assert (await site.verdict(undoing.id)).state == "merged"
    assert "src/B.txt" not in host.git("ls-tree", "-r", "--name-only", "main")
    assert len(await site.events("main_moved")) == 1
    await site.check()


@pytest.mark.parametrize("point", ["after push fence", "before push main", "after push main"])
async def test_a_leader_that_dies_while_it_mends_leaves_the_rest_to_the_next(site, point):
    copy, landed = await two_landings_after_a_copy(site)
    trap = site.current.trap(point)
    fail_over(site.host, copy)
    await until(lambda: trap.sprung)
    site.current.checkpoints.awake.set()
    await elect_with_the_last_mirror(site)
    await land(site, "D")
    assert site.host.git("rev-parse", "main^") == landed[-1].merged_as
    await site.check()


async def test_failing_back_to_the_old_primary_is_mended_too(site):
    copy, landed = await two_landings_after_a_copy(site)
    fail_over(site.host, copy)
    await until(lambda: site.host.main == landed[-1].merged_as)
    later = await land(site, "D")
    fail_over(site.host, copy)
    await until(lambda: site.host.main == later.merged_as)
    await land(site, "E")
    await site.check()


async def test_a_lost_push_from_outside_is_put_back(site):
    await site.elect()
    await land(site, "A")
    host, copy = site.host, snapshot(site.host)
    host.set_main(hotfix := host.change("hotfix", host.main))
    await until(lambda: hotfix in host.git("log", "-1", "--format=%b", FENCE))
    fail_over(host, copy)
    await until(lambda: host.main == hotfix)


@pytest.mark.parametrize("remedy", ["merge", "approve"])
@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_if_someone_has_pushed_since_the_gate_pauses_and_names_what_is_lost(site, method, remedy):
    copy, landed = await two_landings_after_a_copy(site, method)
    host = site.host
    hotfix = fail_over_with_a_push(host, copy)

    reason = await until_paused_for_lost_merges(site)
    (ref,) = host.refs("refs/tollgate/branches/main/@lost")
    assert "lost the merges of changes 2-3" in reason and ref in reason
    assert (host.main, host.git("rev-parse", ref)) == (hotfix, landed[-1].merged_as)
    assert "main has since lost that commit" in (await site.change(2)).verdict
    assert not (await site.change(1)).note
    with pytest.raises(Conflict, match="main has lost the merge of change 2"):
        await site.ask(lambda service: service.retry(RetryRequest(changes=[2], key="again"), THE_GATE))
    assert [each.text for each in (await findings_of(site)).breaches] == [
        f"change {id} was merged, and the git host has lost it" for id in (2, 3)
    ]

    leader = await elect_with_the_last_mirror(site)
    state, waiting = leader.leader.engine.state, await site.approve(host.change("D"))
    await until(lambda: any(each.state == "passed" for each in state.builds_of(state.changes[waiting.id])))
    await leader.checkpoints.lander_has_had_its_turn()
    assert await site.paused() == reason and host.main == hotfix
    if remedy == "merge":
        merge_the_lost(host, landed)
        await until_main_is_read(site)
        assert not (await site.change(2)).note
    else:
        host.git("fetch", "--quiet", str(copy), "refs/heads/topic-*:refs/heads/topic-*")
        waiting = [await site.approve(each.commit, f"again-{each.id}") for each in landed][-1]
    await resume(site)
    assert (await site.verdict(waiting.id)).state == "merged"
    await site.check()


@pytest.mark.parametrize("new_leader", [False, True])
async def test_a_queued_child_of_a_lost_squash_lands_once_that_is_merged_back(site, new_leader):
    copy, landed = await two_landings_after_a_copy(site, "squash")
    host, site.farm.held = site.host, True
    undoing = await site.approve(host.commit(landed[0].commit, {"src/B.txt": None}))
    fail_over_with_a_push(host, copy)
    await until_paused_for_lost_merges(site)
    if new_leader:
        await site.elect()
        await site.change(undoing.id)
    merge_the_lost(host, landed)
    await until_main_is_read(site)
    await resume(site)
    site.farm.held = False
    assert (await site.verdict(undoing.id)).state == "merged"
    assert "src/B.txt" not in host.git("ls-tree", "-r", "--name-only", "main")
    await site.check()


@pytest.mark.parametrize("new_leader", [False, True])
async def test_while_the_host_is_read_only_status_names_what_main_lacks(site, new_leader):
    copy, landed = await two_landings_after_a_copy(site)
    (copy / "hooks").mkdir(exist_ok=True)
    if new_leader:
        await site.current.kill()
    hook = site.host.hook("pre-receive", "exit 1")
    hook.rename(copy / "hooks/pre-receive")
    fail_over(site.host, copy)
    if new_leader:
        await site.elect()
    await until(lambda: site.current.leader.engine.view.pauses.find("origin"))
    await until(lambda: site.current.leader._takeover.lost_merges.notices)
    assert "main without the merges of changes 2-3" in await notices(site)

    site.host.git("fetch", "--quiet", str(copy), "main:refs/heads/from-a-clone")
    hook.unlink()
    await until(lambda: site.host.main == landed[-1].merged_as)
    await land(site, "D")
    assert "main without" not in await notices(site)


async def test_a_host_that_is_restored_to_an_earlier_time_than_the_store_has_lost_merges(site):
    copy, _ = await two_landings_after_a_copy(site)
    await until(lambda: not site.current.leader.engine.state.unsaved)
    backup = await take_backup(site)
    await site.current.kill()
    fail_over(site.host, copy)
    state = (await catch_up_from(site, backup)).leader.engine.state
    assert "the merges of changes 2-3" in state.pause_of("lost_merges").detail
    assert [each.text for each in (await findings_of(site)).breaches] == [
        f"change {id} was merged, and the git host has lost it" for id in (2, 3)
    ]


async def test_a_new_leader_that_never_had_the_commits_pauses_and_failing_back_is_followed(site):
    copy, landed = await two_landings_after_a_copy(site)
    await site.current.kill()
    fail_over(site.host, copy)
    await site.elect()
    assert f"changes 2-3, and the gate can't put them back. Merge {landed[-1].merged_as}" in (
        await until_paused_for_lost_merges(site)
    )
    await resume(site)
    await land(site, "D")

    for lost, kept in (("change 4,", 2), ("changes 2-3,", 4)):
        fail_over(site.host, copy)
        assert f"the merges of {lost}" in await until_paused_for_lost_merges(site)
        assert not (await site.change(kept)).note
        await resume(site)


async def test_a_host_that_refuses_the_commits_pauses_the_gate(site):
    copy, _ = await two_landings_after_a_copy(site)
    (copy / "hooks").mkdir(exist_ok=True)
    site.host.hook("update", '[ "$1" != refs/heads/main ]').rename(copy / "hooks/update")
    fail_over(site.host, copy)
    assert "changes 2-3" in await until_paused_for_lost_merges(site)


@pytest.mark.parametrize("fence", ["deleted", "older"])
async def test_a_rewind_past_what_the_fence_knew_or_without_a_fence_is_not_undone(site, fence):
    copy, _ = await two_landings_after_a_copy(site)
    host = site.host
    host.git(f"--git-dir={copy}", "update-ref", "refs/heads/main", host.first)
    if fence == "deleted":
        host.git(f"--git-dir={copy}", "update-ref", "-d", FENCE)
        await site.current.kill()
    fail_over(host, copy)
    if fence == "deleted":
        await elect_with_the_last_mirror(site)
    assert "changes 1-3" in await until_paused_for_lost_merges(site)
    assert host.main == host.first
    assert bool(host.refs("refs/tollgate/branches/main/@lost")) == (fence == "older")


@pytest.mark.parametrize("noticed_by", ["the leader", "a new leader", "a restore"])
async def test_a_forced_push_is_not_undone_and_its_lost_changes_are_named(site, monkeypatch, noticed_by):
    monkeypatch.setattr(lost_merges, "CHANGES_AT_ONCE", 1)
    await site.elect()
    kept = await land(site, "A")
    backup = await take_backup(site)
    await land(site, "B"), await land(site, "C")
    if noticed_by != "the leader":
        await site.current.kill()
    site.host.set_main(kept.merged_as)
    if noticed_by == "a new leader":
        await elect_with_the_last_mirror(site)
    elif noticed_by == "a restore":
        await catch_up_from(site, backup)
        await resume(site)
    await until_main_is_read(site)

    assert "main has lost the merges of changes 2-3" in await notices(site)
    assert [bool((await site.change(id)).note) for id in (1, 2, 3)] == [False, True, True]
    await land(site, "D")
    assert site.titles() == ["A", "D"]
    findings = await findings_of(site)
    assert not findings.breaches
    assert "someone forced 2 merged change(s) off main: 2, 3" in findings.unchecked


async def test_a_promoted_change_does_not_hide_the_lost_ones_that_it_passed(site, monkeypatch):
    monkeypatch.setattr(lost_merges, "CHANGES_AT_ONCE", 1)
    await site.elect()
    site.farm.held = True
    passed, promoted = [await site.approve(site.host.change(name)) for name in "AB"]
    await site.ask(lambda service: service.promote(promoted.id, urgent=False))
    site.configure("queue", max_carry=1)
    await site.elect()
    site.farm.held = False
    await site.verdict(passed.id)
    site.host.set_main((await site.verdict(promoted.id)).merged_as)
    await until_main_is_read(site)
    assert f"main has lost the merges of change {passed.id}" in await notices(site)


async def test_merging_goes_on_while_fetches_lag_and_a_new_leader_moves_the_fence_once(site, monkeypatch):
    await site.elect()
    await land(site, "A")
    host, site.farm.held = site.host, True
    commits = [host.change(name) for name in "BCD"]
    replica = Replica(host, monkeypatch)
    site.farm.held = False
    for commit in commits[:2]:
        assert (await site.verdict((await site.approve(commit)).id)).state == "merged"
    assert site.current.checkpoints.done["push fence"] == 1

    await site.current.kill()
    replica.copy()
    checkpoints = (await site.elect()).checkpoints
    await until(lambda: checkpoints.done["push fence"])
    reads = checkpoints.reads_of_origin
    await until(lambda: checkpoints.reads_of_origin > reads + 4)
    assert "lag behind" in await site.paused()
    replica.copy()
    assert (await site.verdict((await site.approve(commits[2])).id)).state == "merged"
    assert checkpoints.done["push fence"] == 1 and len(await site.events("main_moved")) == 1
    await site.check()


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_lost_landing_that_comes_back_after_its_withdrawal_pauses_and_is_named(site, method):
    site.configure("repo", merge_method=method)
    site.farm.held = True
    await site.elect(trap := Trap("after push main"))
    change = await site.approve(site.host.change("A"))
    await site.ask(lambda service: service.pause("until the host is well"))
    copy, site.farm.held = snapshot(site.host), False
    site.unanswered.append(asyncio.create_task(site.current.service.resume()))
    await until(lambda: trap.sprung)
    await site.current.kill()
    fail_over(site.host, copy)
    site.configure("queue", min_workers=1000)
    await site.elect()
    await until(lambda: not site.current.leader.engine.state.landing)
    await site.ask(lambda service: service.withdraw(change.id))
    fail_over(site.host, copy)
    assert "main holds change 1, which ended without merging" in await until_paused_for_lost_merges(site)


@pytest.mark.parametrize("pushed_since", [False, True])
@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_push_of_lost_merges_that_gets_no_answer_is_made_smaller(
    site, monkeypatch, method, pushed_since
):
    copy, landed = await two_landings_after_a_copy(site, method)
    await site.current.kill()
    fail_over_with_a_push(site.host, copy) if pushed_since else fail_over(site.host, copy)
    push, (first, last) = Mirror.push, (each.merged_as for each in landed)

    async def time_out_on_both(mirror, *arguments):
        if any(f"{last}:" in each for each in arguments) and first not in site.host.git("for-each-ref"):
            raise OriginDown("no answer")
        await push(mirror, *arguments)

    monkeypatch.setattr(Mirror, "push", time_out_on_both)
    await elect_with_the_last_mirror(site)
    ref = "refs/tollgate/branches/main/@lost" if pushed_since else "refs/heads/main"
    await until(lambda: last in site.host.git("for-each-ref", ref))


async def test_a_new_leader_finishes_putting_back_direct_pushes(site, monkeypatch):
    copy, landed = await two_landings_after_a_copy(site)
    site.host.set_main(tip := site.host.change("direct", site.host.main))
    await until_main_is_read(site)
    await site.current.leader.engine.stored()
    await site.current.kill()
    fail_over(site.host, copy)
    has_stepped = asyncio.Event()

    async def stop_after_one_step(_, main, move):
        await move(main.commit, landed[-1].merged_as)
        has_stepped.set()
        await asyncio.Event().wait()

    with monkeypatch.context() as patch:
        patch.setattr(lost_merges.LostMerges, "_in_steps", stop_after_one_step)
        await elect_with_the_last_mirror(site)
        await until(has_stepped.is_set)
    await elect_with_the_last_mirror(site)
    await site.ask(lambda service: service.changes())
    assert site.host.main == tip


async def lose_a_direct_push(site):
    await site.elect()
    await land(site, "A")
    await site.check()
    copy = snapshot(site.host)
    site.host.set_main(tip := site.host.change("direct", site.host.main))
    await until(lambda: tip in site.host.git("log", "-1", FENCE) and site.current.leader._outbox.is_empty)
    return copy, tip


@pytest.mark.parametrize("point", ["before push main", "after push main"])
async def test_it_does_so_from_the_start_and_never_after_the_end(site, point):
    copy, tip = await lose_a_direct_push(site)
    trap = site.current.trap(point, alone=True)
    fail_over(site.host, copy)
    earlier = site.host.main
    await until(lambda: trap.sprung)
    await site.current.kill()
    # After the push, this is someone's forced one.
    site.host.set_main(earlier)
    await elect_with_the_last_mirror(site)
    await site.ask(lambda service: service.changes())
    assert site.host.main == (tip if point == "before push main" else earlier)


async def test_a_push_of_lost_pins_that_gets_no_answer_is_made_smaller(site, monkeypatch):
    site.farm.held = True
    await site.elect()
    await site.ask(lambda service: service.changes())
    copy, push = snapshot(site.host), Mirror.push
    for name in "ABCD":
        await site.approve(site.host.change(name))
    await site.current.kill()
    fail_over(site.host, copy)

    async def time_out_on_several(mirror, *arguments):
        if sum(mirror.pins_folder in each for each in arguments) > 1:
            raise OriginDown("no answer")
        await push(mirror, *arguments)

    monkeypatch.setattr(Mirror, "push", time_out_on_several)
    site.was_standby = True
    await elect_with_the_last_mirror(site)
    await until(lambda: site.pins == 4)


async def test_pushes_of_lost_pins_grow_again_once_the_host_takes_them(site, monkeypatch):
    site.farm.held = True
    await site.elect()
    await site.ask(lambda service: service.changes())
    copy, push, sizes = snapshot(site.host), Mirror.push, []
    for name in "ABCDEFG":
        await site.approve(site.host.change(name))
    await site.current.kill()
    fail_over(site.host, copy)

    async def time_out_twice(mirror, *arguments):
        if size := sum(mirror.pins_folder in each for each in arguments):
            sizes.append(size)
            if len(sizes) <= 2:
                raise OriginDown("no answer")
        await push(mirror, *arguments)

    monkeypatch.setattr(Mirror, "push", time_out_twice)
    site.was_standby = True
    await elect_with_the_last_mirror(site)
    await until(lambda: site.pins == 7)
    assert sizes[:5] == [7, 3, 1, 2, 4]


@pytest.mark.parametrize("by", ["the host", "a forced push"])
async def test_merges_that_the_host_loses_during_a_dry_run_pause_the_gate(site, by):
    copy, landed = await two_landings_after_a_copy(site)
    await site.check()
    site.configure("repo", dry_run=True)
    await elect_with_the_last_mirror(site)
    await site.ask(lambda service: service.changes())
    if by == "the host":
        fail_over(site.host, copy)
    else:
        site.host.set_main(landed[0].merged_as)
    await until_main_is_read(site)
    site.configure("repo", dry_run=False)
    await elect_with_the_last_mirror(site)
    await site.ask(lambda service: service.changes())
    assert ("lost the merges of changes 2-3" in (await site.paused() or "")) == (by == "the host")


async def test_lost_merges_reach_their_ref_though_each_try_begins_again(site, monkeypatch):
    copy, landed = await two_landings_after_a_copy(site)
    merges = [each.merged_as for each in (*landed, await land(site, "D"), await land(site, "E"))]
    await site.current.kill()
    fail_over_with_a_push(site.host, copy)
    push, taken = Mirror.push, set()

    async def time_out_on_several(mirror, *arguments):
        tips = [n for n, merge in enumerate(merges) if any(f"{merge}:" in each for each in arguments)]
        if len(brought := set(merges[: max(tips, default=-1) + 1]) - taken) > 1:
            raise OriginDown("no answer")
        await push(mirror, *arguments)
        taken.update(brought)

    monkeypatch.setattr(Mirror, "push", time_out_on_several)
    await elect_with_the_last_mirror(site)
    await until(lambda: merges[-1] in site.host.git("for-each-ref", "refs/tollgate/branches/main/@lost"))
