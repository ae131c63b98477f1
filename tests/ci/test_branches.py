"""The commits and branches that a CI gets, and what becomes of them."""

import asyncio
import time

import pytest

from tests.ci.rig import FOLDER, FakeCi
from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.coordinator.rig import Trap, lost_reply, open_site, until
from tollgate.base.errors import Unavailable
from tollgate.ci import executor
from tollgate.ci.branches import Branch, Branches
from tollgate.coordinator.landing.branch_state import BranchState


async def test_a_build_is_one_new_commit_on_its_base_with_no_text_of_the_authors(site, ci):
    site.configure("ci", runs_all_tests=True)
    await site.elect()
    commit = site.host.commit(site.host.first, {"a": "a"}, "Docs [skip ci]", author="Skipper")
    await site.approve(commit, title="[skip ci]", author="Skipper")
    pushed = await ci.next()
    assert pushed.branch.startswith(f"tollgate-ci/chain/main/{pushed.build}-")
    assert site.host.git("log", "-1", "--format=%T %P", pushed.commit).split() == [
        site.host.tree(commit),
        site.host.first,
    ]
    assert "skip" not in site.host.git("log", "--format=raw", pushed.commit).lower()
    assert site.current.checkpoints.in_order("after store started", "before push ci")


async def test_the_ci_has_at_most_max_builds_and_they_share_pushes(site, ci, tmp_path):
    site.host.hook("pre-receive", f"grep -c '^0\\{{40\\}} .*tollgate-ci/' >>{tmp_path}/made; true")
    await ci.begin(max_builds=1, branches_per_push=4)
    for name in "bcdefghi":
        await site.approve(site.host.change(name))
    assert len(ci.branches()) == 1
    await site.current.kill()
    site.configure("ci", max_builds=8)
    await site.elect(held := Trap("before push ci", alone=True))
    pool = site.current.leader.pool
    await until(lambda: held.sprung and pool.busy + len(pool._queued) >= 8)
    held.go_on.set()
    await until(lambda: len(ci.branches()) == 8)
    workers = (await site.ask(lambda service: service.status())).workers
    assert (workers.live, workers.busy) == (8, 8)
    assert max(map(int, (tmp_path / "made").read_text().split())) == 4


async def test_a_cancelled_build_is_stopped_and_a_finished_one_is_not(site, ci, tmp_path):
    told = tmp_path / "told"
    first = await ci.begin(cancel_command=f"echo $TOLLGATE_BUILD $TOLLGATE_BRANCH $TOLLGATE_COMMIT >>{told}")
    assert await ci.finish(1) == ["merged"]
    await site.approve(site.host.change("b"))
    second = await ci.next(first)
    await ci.report(second, "running")
    await site.ask(lambda service: service.withdraw(2))
    assert (await ci.ended(second)).state == "cancelled"
    await until(lambda: told.exists() and told.read_text())
    assert told.read_text() == f"{second.build} {second.branch} {second.commit}\n"


async def test_a_cancel_command_that_fails_is_shown_and_holds_nothing_up(site, ci):
    pushed = await ci.begin(cancel_command="exit 3")
    await site.ask(lambda service: service.withdraw(1))
    await ci.ended(pushed)
    await until(lambda: "exited with status 3" in str(site.current.leader.condition.notices()))


async def test_a_new_leader_adopts_running_builds_and_sweeps_only_its_gates_others(site, ci):
    pushed = await ci.begin(checks=("test", "lint"))
    await ci.report(pushed, "passed", "lint")
    await site.current.kill()
    nonce = "0" * 12
    kept = [f"chain/main/2.0/7-{nonce}", f"main/main/check{int(time.time())}-{nonce}", "notes"]
    for name in [*kept, f"chain/main/77-{nonce}", f"main/main/check1000-{nonce}"]:
        site.host.git("update-ref", FOLDER + name, site.host.first)
    await site.elect()
    await until(lambda: len(ci.branches()) == len(kept) + 1)
    await ci.report(pushed, "passed")
    assert (await site.verdict(1)).build == pushed.build
    await ci.ended(pushed)
    assert site.host.refs(FOLDER) == [FOLDER + name for name in kept]


@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize("step", ["store started", "push ci", "store check_reported", "store build_ended"])
async def test_a_leader_may_freeze_at_any_step_and_wake_later(site, ci, when, step):
    old = await site.elect()
    await site.approve(site.host.change("a"))
    trap = old.trap(f"{when} {step}")
    async with ci.serving():
        approving = site.approve(site.host.change("broken"))
        site.unanswered.append(task := asyncio.ensure_future(approving))
        await until(lambda: trap.sprung)
        await site.elect()
        await task
        await site.verdict(2)
        await old.wake()
    assert await ci.finish(1, 2) == ["merged", "tests"]


async def test_a_restored_gate_builds_again_what_has_lost_its_branch(site, ci):
    first = await ci.begin()
    backup = await take_backup(site)
    await ci.report(first, "error")
    await ci.ended(first)
    await site.approve(site.host.change("b"))
    await ci.next(first)
    await catch_up_from(site, backup)
    ci.restored_over = ci.branches()
    await resume(site, confirm="1-2")
    assert await ci.finish(1, 2) == ["merged", "merged"]
    assert (await site.change(1)).build != first.build


@pytest.mark.parametrize("had_passed", [False, True])
async def test_a_restore_revives_no_build_whose_failure_it_has_lost(site, ci, had_passed):
    site.host.hook("pre-receive", "! grep -q ' 0\\{40\\} refs/heads/tollgate-ci/'")
    first = await ci.begin()
    await site.ask(lambda service: service.pause("for the backup"))
    if had_passed:
        await ci.report(first, "passed")
    backup = await take_backup(site)
    await ci.report(first, "failed", run="2")
    await catch_up_from(site, backup)
    await ci.report(first, "passed")
    await site.ask(lambda service: service.resume(every=True, confirm="1"))
    async with ci.serving():
        change = await site.verdict(1)
    assert change.state == "merged"
    assert change.build != first.build


async def test_a_tree_that_failed_before_a_landing_is_shown_every_file_after_a_restore(site, ci):
    """The restore voids its builds, which had kept the base on which it failed."""
    site.configure("ci", selects_tests=True)
    ahead = await ci.begin()
    behind = await site.approve(site.host.change("b"))
    await ci.report(await ci.next(ahead), "failed")
    await ci.report(ahead, "passed")
    await site.verdict(1)
    state = (await catch_up_from(site, await take_backup(site))).leader.engine.state
    assert state.has_lost_base(behind.id)


async def test_an_old_leader_deletes_no_branch_of_the_new_one(site, ci):
    old = await site.elect()
    await site.paused()
    await old.kill()
    await ci.begin()
    with pytest.raises(Unavailable):
        await old.leader.pool._sweep()
    assert not old.leader.pool._branches.unwanted


@pytest.mark.parametrize(("when", "lost"), [("before", 1), ("after", 0)])
async def test_a_push_with_no_answer_is_looked_into(site, ci, when, lost):
    await site.elect(Trap(f"{when} push ci", lost_reply("push")))
    await site.approve(site.host.change("a"))
    assert await ci.finish(1) == ["merged"]
    assert sum(each["state"] == "lost" for each in await site.events("build_ended")) == lost


async def test_a_tree_that_the_host_refuses_waits_until_it_is_withdrawn(site, ci):
    site.host.hook(
        "pre-receive",
        "grep tollgate-ci/ | while read _ new _; do git log -p $new 2>/dev/null; done |"
        " grep -q secret && echo 'a secret was found' >&2 && exit 1; true",
    )
    site.configure("ci", max_builds=6)
    await site.elect()
    host = site.host
    host.set_main(host.commit(host.first, {"settings": "none\n"}))
    for commit in (host.change("a"), host.commit(host.main, {"settings": "a secret\n"}), host.change("c")):
        await site.approve(commit)
    engine = site.current.leader.engine
    async with ci.serving():
        await until(lambda: "change 2 waits" in str(engine.view.pauses.reason))
    assert "a secret was found" in await site.paused()
    assert not any(each.aborted_on for each in engine.state.builds.values())
    await site.ask(lambda service: service.withdraw(2))
    assert await ci.finish(1, 3) == ["merged", "merged"]


SCANNER_IS_DOWN = """grep tollgate-ci/ | grep -v ' 0\\{40\\} ' | while read _ new _; do
    git diff --name-only main $new; done | grep -q . && exit 1; true"""


@pytest.mark.parametrize("policy", ["classic", "scouted"])
@pytest.mark.parametrize("script", [SCANNER_IS_DOWN, "! grep -q tollgate-ci/chain"], ids=["files", "name"])
async def test_a_hook_that_refuses_builds_pauses_the_gate_until_it_is_well(site, ci, policy, script):
    site.configure("queue", policy=policy)
    hook = site.host.hook("pre-receive", script)
    engine = (await site.elect()).leader.engine
    await site.approve(site.host.change("a"))
    async with ci.serving():
        await until(lambda: engine.view.pauses.find("cant_build", "deadly_builds") or not engine.state.queue)
    assert "the origin refused its branch" in str(await site.paused())
    hook.unlink()
    assert await ci.finish(1) == ["merged"]
    assert not await site.paused()


async def test_a_refused_branch_keeps_no_other_out_of_its_push(site, ci):
    site.host.hook("pre-receive", "! grep -q tollgate-ci/b")
    leader = (await site.elect()).leader
    await site.ask(lambda service: service.changes())
    new = [Branch(f"tollgate-ci/{name}", site.host.first) for name in "abc"]
    assert [*await Branches(site.config.ci, leader._mirror, leader.origin).push(new)] == ["tollgate-ci/b"]
    assert site.host.refs(FOLDER) == [f"{FOLDER}a", f"{FOLDER}c"]


async def test_a_build_whose_branch_is_deleted_before_it_begins_is_pushed_again(site, ci):
    pushed = await ci.begin()
    site.host.delete_refs(FOLDER)
    assert await ci.finish(1) == ["merged"]
    assert "someone deleted" in (await ci.build(pushed)).note
    assert not site.current.leader.condition.notices()


@pytest.mark.parametrize("name", ["tollgate-ci", "tollgate-ci/chain"])
async def test_a_persons_branch_that_is_in_the_way_is_named_and_fails_nobody(site, ci, monkeypatch, name):
    monkeypatch.setattr(executor, "FIRST_SWEEP_SECONDS", 3600)
    leader = (await site.elect()).leader
    await until(lambda: leader.pool._sweep_at)
    site.host.git("branch", name, "main")
    await site.approve(site.host.change("a"))
    await until(lambda: f"under the branch {name}: rename" in str(leader.condition.notices()))
    site.host.git("branch", "-D", name)
    assert await ci.finish(1) == ["merged"]


async def test_branches_that_the_host_keeps_are_named_and_deleted_once_it_allows(site, ci):
    hook = site.host.hook("pre-receive", "! grep -q ' 0\\{40\\} refs/heads/tollgate-ci/'")
    await ci.begin()
    await site.approve(site.host.change("b"))
    async with ci.serving():
        assert (await site.verdict(2)).state == "merged"
    await until(lambda: "can't delete 2 branch(es)" in str(site.current.leader.condition.notices()))
    hook.unlink()
    await until(lambda: not ci.branches() and not site.current.leader.condition.notices())


async def test_a_push_of_builds_that_hangs_holds_no_landing_up(site, ci):
    pushed = await ci.begin()
    trap = site.current.trap("before push ci", alone=True)
    await site.approve(site.host.change("b"))
    await until(lambda: trap.sprung)
    await ci.report(pushed, "passed")
    assert (await site.verdict(1)).state == "merged"


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_under_a_pace_branches_ride_with_the_gates_other_pushes(site, ci, tmp_path, method):
    site.host.hook("pre-receive", f"tr -d '\\n' >>{tmp_path}/pushes; echo >>{tmp_path}/pushes")
    site.configure("repo", pushes_per_minute=200.0, merge_method=method)
    await ci.begin()
    for name in "bc":
        await site.approve(site.host.change(name))
    assert await ci.finish(1, 2, 3) == ["merged"] * 3
    pushes = (tmp_path / "pushes").read_text().splitlines()
    assert any("/tollgate-ci/" in each and "refs/tollgate/" in each for each in pushes)


async def test_a_dry_run_touches_no_branch_and_says_why(site, ci):
    site.host.git("update-ref", live := f"{FOLDER}chain/main/7-{'0' * 12}", site.host.first)
    site.configure("repo", dry_run=True)
    await site.elect()
    await site.approve(site.host.change("a"))
    await site.current.checkpoints.lander_has_had_its_turn()
    assert "a dry run pushes nothing" in str(site.current.leader.condition.notices())
    assert not site.current.leader.pool.live
    assert site.host.refs(FOLDER) == [live]


async def test_a_gate_that_is_refused_the_branch_sweeps_nothing(site, ci, tmp_path):
    pushed = await ci.begin()
    (tmp_path / "other").mkdir()
    async with open_site(tmp_path / "other") as other:
        FakeCi(other)
        other.configure("repo", url=site.config.repo.url)
        refused = await other.elect()
        await until(lambda: refused.leader._takeover.branch is BranchState.REFUSED)
        await refused.checkpoints.lander_has_had_its_turn()
        assert "before push ci" not in refused.checkpoints.order
    assert ci.branches() == [pushed]
