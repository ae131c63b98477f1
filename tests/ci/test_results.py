"""What the reports of a CI are worth."""

import asyncio
import itertools
import math
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.ci.rig import Pushed, honest
from tests.coordinator.rig import loop_runs_dry, until
from tollgate.base.errors import NotFound, TollgateError
from tollgate.ci import tracker
from tollgate.core.ci_runs import NOT_STARTED, Check, CiRun
from tollgate.core.gate import Gate
from tollgate.core.losses import ci_losses
from tollgate.core.model import ShardResult
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import CheckResult


def quiet_forge():
    return mock.Mock(ForgeChecks, poll_seconds=3600, **{"read_again.return_value": []})


@pytest.mark.parametrize("policy", ["classic", "wide", "scouted"])
@pytest.mark.parametrize("max_builds", [1, 6, 120])
async def test_good_changes_land_and_a_broken_one_fails(site, ci, policy, max_builds):
    site.configure("queue", policy=policy)
    site.configure("ci", max_builds=max_builds, checks=("test", "lint"))
    await site.elect()
    for name in ("a", "broken", "c"):
        await site.approve(site.host.change(name))
    assert await ci.finish(1, 2, 3) == ["merged", "tests", "merged"]
    assert not (await site.change(2)).failed_early


async def test_a_pass_needs_every_named_check_on_that_very_commit(site, ci):
    pushed = await ci.begin(checks=("test", "lint"))
    await ci.report(pushed, "passed")
    await ci.report(pushed, "passed")
    with pytest.raises(TollgateError, match="which has `test` and `lint`"):
        await ci.report(pushed, "passed", "Lint")
    for other in (site.host.main, (await site.change(1)).commit):
        with pytest.raises(NotFound):
            await ci.report(Pushed(pushed.branch, other), "passed", "lint")
    assert (await ci.build(pushed)).state == "running"
    assert (await ci.report(pushed, "passed", "lint")).counted
    assert (await site.verdict(1)).build == pushed.build
    assert site.host.tree("main") == site.host.tree(pushed.commit)


async def test_the_core_takes_no_pass_that_the_checks_do_not_show(site, ci):
    pushed = await ci.begin()
    tree = site.host.tree(pushed.commit)
    result = ShardResult(shard=0, worker=pushed.branch, tree=tree, outcome="passed", seconds=1)
    site.current.leader.engine.submit(Gate.shard_ended, pushed.build, result)
    assert (await ci.build(pushed)).state == "running"


@pytest.mark.parametrize(("run", "ending"), [("1", "passed"), ("2", "lost")])
async def test_a_start_undoes_a_checks_pass_only_if_it_is_another_runs(ci, run, ending):
    pushed = await ci.begin(checks=("test", "lint"))
    await ci.report(pushed, "passed")
    await ci.report(pushed, "running", run=run)
    await ci.report(pushed, "passed", "lint")
    assert (await ci.ended(pushed)).state == ending


@pytest.mark.parametrize(("first", "ending"), [("failed", "failed"), ("error", "lost")])
@pytest.mark.parametrize("failover", [False, True])
async def test_a_rerun_by_hand_makes_no_pass(site, ci, first, ending, failover):
    pushed = await ci.begin()
    await ci.report(pushed, first)
    if failover:
        await site.current.kill()
        await site.elect()
    assert not (await ci.report(pushed, "passed")).counted
    assert (await ci.ended(pushed)).state == ending
    assert (await site.change(1)).state == "queued"


@pytest.mark.parametrize(
    ("reports", "ending"),
    [
        ([("passed", "1")], "passed"),
        ([("passed", None)], "lost"),
        ([("passed", "2")], "lost"),
        ([("running", "2"), ("passed", "2")], "lost"),
        ([("failed", "2")], "failed"),
    ],
)
async def test_a_rerun_does_not_hide_a_failure_that_no_leader_heard_of(site, ci, reports, ending):
    pushed = await ci.begin()
    await ci.report(pushed, "running")
    await site.current.kill()
    await site.elect()
    for state, run in reports:
        await ci.post(pushed, state, run=run)
    assert (await ci.ended(pushed)).state == ending


async def test_two_jobs_that_report_under_one_name_pass_nothing(ci):
    pushed = await ci.begin()
    for state, run in (("running", "1"), ("running", "2"), ("passed", "1")):
        await ci.post(pushed, state, run=run)
    lost = await ci.ended(pushed)
    assert lost.state == "lost" and "give each job its own" in lost.note


async def test_a_ci_that_loses_every_build_gets_a_rest(site, ci, monkeypatch):
    monkeypatch.setattr(tracker, "LONGEST_REST_SECONDS", 15)
    await ci.report(first := await ci.begin(max_builds=1), "error")
    second, leader = await ci.next(first), site.current.leader
    leader.pool._tracker._losses_in_a_row = 9
    await ci.report(second, "error")
    await ci.ended(second)
    await until(lambda: leader.pool._queued)
    await site.current.checkpoints.lander_has_had_its_turn()
    assert not ci.branches()
    leader.engine.now._offset += 15
    assert await ci.finish(1) == ["merged"]


async def test_named_tests_and_links_reach_the_build(site, ci):
    pushed = await ci.begin(checks=("test", "lint"))
    await ci.report(pushed, "passed", "lint", url="javascript:alert(1)", tests=["a passing test"])
    await ci.report(pushed, "running", tests=["test_a"])
    await ci.report(
        pushed, "failed", url="https://ann:secret@ci/7", tests=["test\nb", "", "test_a", "x" * 999]
    )
    build = await ci.ended(pushed)
    assert (build.test, build.shards[0].tests) == ("test_a", ["test_a", "test b", "x" * 200])
    assert [check.url for check in build.ci.checks] == ["https://ci/7", ""]
    log = await site.ask(lambda service: service.log(build.id, 0, 0))
    assert log.done and log.text.endswith("lint: passed\ntest: failed https://ci/7\n")


async def test_silence_loses_a_build_and_the_next_has_a_new_commit(site, ci):
    first = await ci.begin(start_seconds=0.5)
    lost = await ci.ended(first)
    assert lost.state == "lost" and "(ci.start_seconds)" in lost.note
    second = await ci.next(first)
    assert first.commit != second.commit and site.host.tree(first.commit) == site.host.tree(second.commit)
    assert not (await ci.report(first, "passed")).counted
    assert (await site.change(1)).state == "queued"


async def test_a_check_that_has_begun_has_until_the_timeout(site, ci):
    pushed = await ci.begin(checks=("test", "lint"), start_seconds=100, timeout_seconds=1000)
    await ci.report(pushed, "passed", "lint")
    await site.approve(site.host.change("b"))
    silent, leader = await ci.next(pushed), site.current.leader
    await until(lambda: site.current.checkpoints.done["push ci"] >= 2)
    await site.paused()
    leader.engine.now._offset += 500
    assert (await ci.ended(silent)).state == "lost"
    assert (await ci.build(pushed)).state == "running"
    leader.engine.now._offset += 600
    assert (await ci.ended(pushed)).note == "`test` did not end in 17m (ci.timeout_seconds)"


@pytest.mark.parametrize("policy", ["classic", "wide", "scouted"])
@pytest.mark.parametrize("max_builds", [1, 6])
async def test_a_tree_that_the_ci_never_runs_fails_as_unbuildable(site, ci, policy, max_builds):
    site.configure("queue", policy=policy)
    site.configure("ci", max_builds=max_builds)
    await site.elect()
    for name in ("a", "unrunnable", "c"):
        await site.approve(site.host.change(name))
    assert await ci.finish(1, 2, 3) == ["merged", "unbuildable", "merged"]


@pytest.mark.parametrize("policy", ["classic", "scouted"])
async def test_five_losses_beside_a_healthy_main_fail_nobody(site, ci, policy):
    site.configure("queue", policy=policy)
    errors = iter(["error"] * 5)
    ci.judge = lambda pushed, _: next(errors, "passed") if pushed.kind == "chain" else "passed"
    await ci.begin()
    assert await ci.finish(1) == ["merged"]


@pytest.mark.parametrize("policy", ["classic", "scouted"])
async def test_an_outage_pauses_merging_and_blames_nobody(site, ci, policy):
    site.configure("queue", policy=policy)
    ci.judge = lambda *_: "error"
    await ci.begin(max_builds=4)
    await site.approve(site.host.change("b"))
    async with ci.serving():
        await until(lambda: site.current.leader.engine.state.health == "red")
    assert "the CI gave no verdict on test" in await site.paused()
    # Builds that were pushed during the outage are still lost after main has passed.
    late = iter(["error"] * 3)
    ci.judge = lambda pushed, files: (pushed.kind == "chain" and next(late, None)) or honest(pushed, files)
    assert await ci.finish(1, 2) == ["merged", "merged"]


@pytest.mark.parametrize("policy", ["classic", "scouted"])
async def test_builds_that_never_start_beside_a_healthy_main_pause_and_blame_nobody(site, ci, policy):
    site.configure("queue", policy=policy)
    site.configure("ci", start_seconds=1)
    ci.judge = lambda pushed, _: "passed" if pushed.kind == "main" else None
    state = (await site.elect()).leader.engine.state
    await site.approve(site.host.change("a"))
    async with ci.serving():
        await until(lambda: state.pauses or not state.queue)
    assert "does not start the builds of change 1" in str(await site.paused())
    ci.judge = honest
    await site.ask(lambda service: service.resume())
    assert await ci.finish(1) == ["merged"]


async def test_passes_that_the_gate_cannot_confirm_pause_and_blame_nobody(site, ci, monkeypatch):
    post = ci.post

    async def without_starts(pushed, state, name, **more):
        is_lost = pushed.kind != "main" and state == "running"
        return None if is_lost else await post(pushed, state, name, **more)

    monkeypatch.setattr(ci, "post", without_starts)
    state = (await site.elect()).leader.engine.state
    await site.approve(site.host.change("a"))
    async with ci.serving():
        await until(lambda: state.pauses or not state.queue)
    assert state.queue and "can't confirm the CI's results on change 1" in str(await site.paused())
    monkeypatch.setattr(ci, "post", post)
    await site.ask(lambda service: service.resume())
    assert await ci.finish(1) == ["merged"]


@pytest.mark.parametrize(
    ("state", "said", "was_tried"),
    [
        ("expected", "", False),
        ("error", "skipped", False),
        ("error", "cancelled", False),
        ("error", "", True),
        ("running", NOT_STARTED, False),
        ("running", "", True),
    ],
)
def test_a_check_that_was_left_out_says_nothing_of_the_tree(state, said, was_tried):
    assert CiRun("", "", (Check("lint", "passed"), Check("test", state, said=said))).was_tried == was_tried


def test_a_check_that_a_skipped_one_cuts_short_has_not_hung():
    assert not CiRun("", "", (Check("test", "running"), Check("e2e", "error", said="skipped"))).was_tried


@pytest.mark.parametrize(("last", "ending"), [("running", "unbuildable"), ("passed", "merged")])
async def test_only_the_first_and_last_tries_of_a_hang_take_the_whole_timeout(site, ci, last, ending):
    pushed, limits = await ci.begin(max_builds=1), []
    assert await ci.finish(1) == ["merged"]
    await site.approve(site.host.change("slow"))
    leader = site.current.leader
    while len(limits) < 6:
        await until(lambda: pushed not in ci.branches())  # noqa: B023
        pushed = await ci.next(kind=None)
        tracked = leader.pool._tracker.builds[pushed.build]
        await until(lambda: tracked.pushed_at < math.inf)  # noqa: B023
        if pushed.kind == "main":
            await ci.report(pushed, "passed")
            continue
        limits.append(min(tracked.hang_seconds, 7200))
        await ci.report(pushed, last if len(limits) == 6 else "running")
        leader.engine.now._offset += limits[-1]
    assert limits == [7200, 600, 600, 600, 600, 7200]
    await ci.ended(pushed)
    assert await ci.finish(2) == [ending]


async def test_a_ci_that_loses_most_builds_of_good_trees_fails_none_for_it(site, ci):
    site.configure("ci", max_builds=1)
    of_change, of_main = iter(["error"] * 9), itertools.cycle(["error", "error", "passed"])
    ci.judge = lambda pushed, _: next(of_change if pushed.kind == "chain" else of_main, "passed")
    await ci.begin()
    assert await ci.finish(1) == ["merged"]


@pytest.mark.parametrize(
    ("posted", "on_forge", "ending"),
    [("passed", [], "passed"), ("passed", ["failed"], "failed"), ("error", [], "lost")],
)
async def test_the_forge_is_read_before_a_posted_report_ends_a_build(site, ci, posted, on_forge, ending):
    pushed, forge = await ci.begin(), quiet_forge()
    forge.strays.return_value = []
    forge.read.return_value = [CheckResult(name="test", state=state) for state in on_forge]
    site.current.leader.pool.read_from(forge)
    await ci.report(pushed, posted)
    assert (await ci.ended(pushed)).state == ending


async def test_a_tree_that_the_ci_sometimes_runs_fails_by_its_tests(site, ci):
    site.configure("ci", max_builds=1)
    of_change = itertools.cycle([*["error"] * 4, "failed"])
    ci.judge = lambda pushed, _: next(of_change) if pushed.kind == "chain" else "passed"
    await ci.begin()
    assert await ci.finish(1) == ["tests"]


async def test_a_pass_whose_fellow_jobs_the_forge_does_not_show_loses_the_build(site, ci):
    pushed, forge, leader = await ci.begin(), quiet_forge(), site.current.leader
    forge.strays.return_value = []
    forge.read.return_value = [CheckResult(name="test", state="passed", doubt="no webhook came")]
    leader.pool.read_from(forge)
    await ci.report(pushed, "passed")
    await until(lambda: forge.read.called)
    assert (await ci.build(pushed)).state == "running"
    leader.engine.now._offset += tracker.DOUBT_SECONDS
    lost = await ci.ended(pushed)
    assert lost.state == "lost" and "no webhook came" in lost.note
    assert not leader.engine.state.builds[pushed.build].ci.was_tried


@pytest.mark.parametrize(("url", "ending"), [("https://ci/1", "passed"), ("https://ci/2", "lost")])
async def test_a_new_leader_does_not_doubt_the_very_pass_that_the_last_had_verified(site, ci, url, ending):
    def forge_shows(*results):
        forge, pool = quiet_forge(), site.current.leader.pool
        forge.strays.return_value, forge.read.return_value = [], [*results]
        pool.read_from(forge)
        pool._tracker._read(pool._tracker.builds[pushed.build], [*results])

    pushed = await ci.begin(checks=("lint", "test"))
    forge_shows(CheckResult(name="lint", state="passed", url="https://ci/1"))
    await site.current.leader.engine.stored()
    await site.current.kill()
    await site.elect()
    lint = CheckResult(name="lint", state="passed", url=url, doubt="no webhook came")
    forge_shows(lint, CheckResult(name="test", state="passed"))
    site.current.leader.engine.now._offset += tracker.DOUBT_SECONDS
    assert (await ci.ended(pushed)).state == ending


async def test_an_edit_of_the_checks_voids_the_builds_that_lacked_one(site, ci):
    pushed = await ci.begin()
    await site.current.kill()
    site.configure("ci", checks=("test", "lint"))
    await site.elect()
    assert not (await ci.report(pushed, "passed")).counted
    assert (await ci.ended(pushed)).state == "cancelled"
    assert await ci.finish(1) == ["merged"]


@pytest.mark.parametrize(
    ("order", "is_confirmed"),
    [
        ("Ll Pp Ll Pp Ll Pp Ll Pp", True),
        ("Ll Pp Ll Pp Ll Pp Ll", False),
        ("Ll Ll Ll Ll Pp Pp Pp Pp", False),
        ("Ll PLpl Pp Ll Pp Ll Pp", False),
        ("Ll Pp LPlp Ll Pp Ll Pp", False),
    ],
)
def test_losses_and_passes_count_only_if_they_take_turns(order, is_confirmed):
    """A capital starts a loss or a pass, and a small letter ends it. Two losses come first."""
    order = f"Ll Ll {order}"

    def builds(letter: str, **facts: object) -> list[SimpleNamespace]:
        places = ([n for n, each in enumerate(order, 1) if each == case] for case in (letter, letter.lower()))
        return [
            SimpleNamespace(started_index=a, ended_index=b, is_uncached=False, **facts)
            for a, b in zip(*places, strict=True)
        ]

    erred = CiRun("commit", "branch", (Check("test", "error"),))
    state = SimpleNamespace(
        passed=lambda _: None,
        builds_of=lambda _: [],
        ci_lost_good=[False],
        chain_builds=lambda _: builds(
            "L", reason="unbuildable", excused=False, aborted_on="the CI", ci=erred
        ),
        builds=dict(enumerate(builds("P", state="passed"))),
    )
    assert ci_losses.is_confirmed(state, None) == is_confirmed


@pytest.mark.parametrize("state", ["failed", "error"])
def test_a_checks_failure_or_error_stands_for_good(state):
    run = CiRun("commit", "branch", (Check("test", state),))
    assert run.after(Check("test", "passed")) == run


async def test_a_report_is_answered_only_once_it_is_stored(site, ci):
    pushed = await ci.begin()
    trap = site.current.trap("before store check_reported", alone=True)
    reporting = asyncio.create_task(ci.report(pushed, "failed"))
    await until(lambda: trap.sprung)
    await loop_runs_dry()
    assert not reporting.done()
    trap.go_on.set()
    assert (await reporting).counted
