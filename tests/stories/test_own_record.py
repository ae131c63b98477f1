"""Each job is judged by its own record: its limit for hangs, its silences, and the passes that it is owed."""

import pytest
from msgspec.structs import replace

from tests.stories.story import Story
from tests.stories.test_job_edits import jobs, queue_edit
from tests.stories.test_lucky_passes import ends
from tollgate.base.config import Job
from tollgate.core.health.hangs import UNLEARNT
from tollgate.core.model import MOST_PASSES, Candidate
from tollgate.core.policy import Idle
from tollgate.core.side_builds.model import SideRequest

QUIET = 5000
UNIT, SLOW = Job(name="unit", command="test"), Job(name="slow", command="test")


def runs_quietly(gate: Story) -> None:
    """Every job passes at once but for `suite`, which is stopped if its limit ends before its silence."""
    gate.wait(QUIET)
    for job in gate.workers.jobs:
        order, is_quiet = job.order, job.order.job.name.startswith("suite")
        if job.running:
            limit = (job.held.limit or UNLEARNT).hung_at(order.job, 0, order.patience)
            outcome = "timeout" if is_quiet and limit < QUIET else "passed"
            gate.world.end(job, outcome, silence=min(limit, QUIET) if is_quiet else 1)
            gate.settle()


def with_a_quiet_suite(gate: Story) -> Story:
    gate.approve("A")
    for job in gate.workers.jobs:
        gate.wait(QUIET)
        gate.world.end(job, "passed", silence=QUIET)
    gate.settle()
    return gate


def lands_quietly(gate: Story) -> int:
    """Returns how many builds were stopped as hung meanwhile."""
    for _ in range(20):
        runs_quietly(gate)
    assert gate.change("E").state == "merged"
    return sum(each.reason == "timeout" for each in gate.world.state.builds.values())


@pytest.mark.parametrize("edited", [jobs(lint=1, suite=1), jobs(suite=1, lint=1)])
def test_an_edit_of_other_jobs_leaves_a_quiet_suite_its_limit(begin, policy, edited):
    gate = with_a_quiet_suite(begin(policy, jobs_file=jobs(suite=1)))
    queue_edit(gate, edited)
    assert lands_quietly(gate) == 0


@pytest.mark.parametrize("edited", [jobs(lint=1, suite=2), jobs(lint=1, suite_renamed=1)])
def test_a_harmless_edit_of_the_quiet_suite_itself_lands_too(begin, policy, edited):
    gate = with_a_quiet_suite(begin(policy, jobs_file=jobs(suite=1)))
    queue_edit(gate, edited)
    lands_quietly(gate)


def test_a_try_gets_the_limit_that_the_queue_has_taught(begin):
    gate = with_a_quiet_suite(begin(jobs_file=jobs(suite=1)))
    world, suite = gate.world, gate.world.gate.job_sets.main.jobs
    side = world.gate.side_builds.ask(world.now, SideRequest(purpose="try", commit="A"))
    world.gate.side_builds.assembled(world.now, side.id, world.state.main, world.state.root.tree, suite)
    gate.settle()
    (job,) = gate.workers.jobs
    assert job.held.limit == world.gate.hang_limit(suite[0]) != UNLEARNT
    world.gate.side_builds.cancel(world.now, side.id, "the story is over")


def test_a_proof_keeps_the_limit_of_a_job_that_main_no_longer_has():
    gate = with_a_quiet_suite(Story(jobs_file=jobs(suite=1), workers=1, machines=1))
    gate.approve("B", effect="breaks")
    queue_edit(gate, jobs(lint=1))
    gate.waive("E")
    while gate.change("E").state == "queued":
        gate.play(rounds=1)
    gate.wait(QUIET)
    (job,) = gate.workers.jobs
    assert gate.name(job.run.build) in ("+B", "+-B") and QUIET < job.held.limit.silence < 2 * QUIET
    gate.the_end()


def test_a_new_leader_files_the_limits_of_release_0_7_under_their_jobs():
    gate = with_a_quiet_suite(Story(jobs=(UNIT, SLOW)))
    state, limit = gate.world.state, gate.world.gate.hang_limit(SLOW)
    state.recent_passes, state.passes_by_job = {1: state.passes_by_job[SLOW.identity][0]}, {}
    gate.world.save_snapshot()
    gate.fail_over()
    assert (gate.world.gate.hang_limit(UNIT), gate.world.gate.hang_limit(SLOW)) == (UNLEARNT, limit)


def two_jobs_end(gate: Story, tree: Candidate, unit: tuple[str, int], slow: tuple[str, int]) -> None:
    """Each job has an outcome, after so many silent seconds."""
    build = gate.planner.start(tree, "chain", 0, "the story says so")
    gate.settle()
    own = [each for each in gate.workers.jobs if each.run.build == build.id]
    for job, (outcome, seconds) in zip(own[::-1], (slow, unit), strict=True):
        gate.workers.end(job, outcome, seconds, silence=seconds)
        gate.settle()


def test_another_jobs_silence_forgives_no_hang():
    gate = Story(Idle, jobs=(UNIT, SLOW))
    gate.approve("B")
    tree = gate.planner.extend(gate.world.state.root, gate.change("B"))
    two_jobs_end(gate, tree, unit=("timeout", 300), slow=("passed", 10))
    two_jobs_end(gate, tree, unit=("passed", 1), slow=("passed", 3000))
    assert gate.world.state.passes_lacking(tree) == 1


@pytest.mark.parametrize(("unit_takes", "lacking"), [(1, MOST_PASSES - 1), (400, 0)])
def test_only_the_job_that_hung_can_show_by_its_length_that_it_was_merely_slow(unit_takes, lacking):
    gate = Story(Idle, jobs=(UNIT, SLOW))
    gate.approve("B")
    tree = gate.planner.extend(gate.world.state.root, gate.change("B"))
    for _ in range(4):
        two_jobs_end(gate, tree, unit=("timeout", 300), slow=("passed", 10))
    gate.withdraw("B")
    gate.approve("B")
    tree = gate.planner.extend(gate.world.state.root, gate.change("B"))
    two_jobs_end(gate, tree, unit=("passed", unit_takes), slow=("passed", 3000))
    assert gate.world.state.passes_lacking(tree) == lacking


@pytest.mark.parametrize(
    ("own", "of_control", "shard", "test", "lacking"),
    [
        ("timeout", "failed", 0, "flaky", 6),
        ("timeout", "failed", 0, None, 6),
        ("failed", "timeout", 0, None, 6),
        ("timeout", "timeout", 1, None, 6),
        ("failed", "failed", 1, None, 6),
        ("timeout", "timeout", 0, None, 0),
        ("failed", "failed", 0, None, 0),
    ],
)
def test_only_a_like_failure_of_the_same_job_in_a_control_forgives(own, of_control, shard, test, lacking):
    gate = Story(Idle, jobs=(UNIT, SLOW))
    gate.approve("A", "B")
    ends(gate, "A", "passed")
    for _ in range(3):
        tree = ends(gate, "AB", own)
    gate.planner.controls.start_round(tree, 0, 1)
    gate.settle()
    gate.shard_ends(gate.run("-B"), shard, of_control, test)
    assert gate.world.state.passes_lacking(tree) == lacking


@pytest.mark.parametrize(
    "edited",
    [
        (UNIT, Job(name="lint", command="lint", voting=False)),
        (SLOW, UNIT),
        (replace(UNIT, timeout_seconds=60),),
    ],
)
def test_no_edit_of_the_servers_jobs_wipes_out_a_trees_failures(edited):
    gate = Story(Idle, jobs=(UNIT,))
    gate.approve("A", "B")
    ends(gate, "A", "passed")
    for _ in range(3):
        ends(gate, "AB", "failed", "new")
    gate.fail_over(jobs=edited)
    assert gate.world.state.passes_lacking(ends(gate, "AB", "passed")) == 5


@pytest.mark.parametrize(("ahead", "lacking"), [("passed", 5), ("failed", 0)])
def test_a_withdrawal_ahead_wipes_out_only_the_failures_that_it_may_explain(ahead, lacking):
    gate = Story(Idle)
    gate.pause()
    gate.approve("A", "B")
    ends(gate, "A", ahead, "other")
    for _ in range(3):
        ends(gate, "AB", "failed", "new")
    gate.withdraw("A")
    assert gate.world.state.passes_lacking(ends(gate, "B", "passed")) == lacking


def test_a_change_owes_nothing_for_failing_without_one_that_has_since_landed():
    gate = Story(Idle)
    gate.approve("A", "B")
    ends(gate, "B", "failed", "new")
    gate.planner.land([gate.world.state.passed(ends(gate, "A", "passed"))])
    gate.settle()
    assert gate.world.state.passed(ends(gate, "B", "passed"))
