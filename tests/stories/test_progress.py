"""No change, machine or bug stops the queue in silence: it drains, or the gate names the cause."""

import pytest

from tests.stories.story import Story
from tollgate.base.config import Job
from tollgate.core import apply, ledger, rules
from tollgate.core import records as r
from tollgate.core.health import main_watch
from tollgate.core.health.hangs import UNLEARNT
from tollgate.core.ledger import BrokenInvariant
from tollgate.core.losses.lost_builds import DEADLY_LOSSES
from tollgate.core.progress import stalls
from tollgate.core.state import State
from tollgate.policy.classic import Classic


def stall(gate):
    return gate.world.gate.stall(gate.world.now)


@pytest.mark.parametrize(
    ("workers", "machines", "shards"), [(60, 30, 2), (8, 4, 1), (4, 2, 2), (2, 2, 2), (2, 1, 2)]
)
def test_a_change_that_cannot_be_built_fails_and_those_behind_it_land(
    begin, policy, workers, machines, shards
):
    gate = begin(policy, workers=workers, machines=machines, shards=shards)
    gate.approve("A")
    gate.approve("U", effect="aborts")
    gate.approve("C")
    gate.play(rounds=60)
    gate.expect(merged="AC", failed="U")
    change = gate.change("U")
    assert change.reason == "unbuildable" and "File name too long" in change.evidence[0]
    assert gate.world.state.builds[change.build].state == "failed"


def test_the_losses_of_an_outage_do_not_delay_the_tries_after_an_abort(gate):
    gate.approve("A")
    for _ in range(10):
        gate.loses("A", machine_died=False)
        gate.wait(30)
    gate.aborts("A")
    assert gate.builds("A")[-1].state == "running"
    gate.play()


def test_controls_that_pass_while_a_tree_aborts_slowly_pile_up_no_builds(begin):
    gate = begin("scouted", workers=3, machines=3, shards=1)
    gate.approve("U", effect="aborts")
    gate.approve("C")

    def runs(*, of_u):
        builds = gate.world.state.builds
        own = [
            run
            for run in gate.workers.runs
            if builds[run.build].kind != "main" and "U" in gate.name(run.build)
        ]
        return [run for run in gate.workers.runs if (run in own) == of_u]

    for _ in range(20):
        for _ in range(10):
            for run in runs(of_u=False):
                if run in gate.workers.runs:
                    gate.passes(run)
            assert sum(build.live and build.kind == "chain" for build in gate.builds("U")) <= 1
        for run in runs(of_u=True)[-1:]:
            gate.aborts(run)
        gate.wait(30)
    gate.expect(merged="C", failed="U")


def test_machines_that_abort_every_tree_fail_no_change(begin, policy):
    gate = begin(policy, workers=12, machines=6)
    gate.approve("A")
    broken = set()
    for _ in range(100):
        for run in gate.workers.runs:
            # The first four machines that the change is tried on turn out to be broken.
            if gate.name(run.build) and len(broken) < 4:
                broken.add(run.seats[0].machine)
            if run in gate.workers.runs:
                (gate.aborts if run.seats[0].machine in broken else gate.passes)(run)
        gate.wait(30)
    gate.expect(merged="A")


def test_aborts_on_one_machine_do_not_fail_a_build_while_there_are_others(gate):
    gate.approve("A")
    core, state = gate.world.gate, gate.world.state
    for _ in range(4):
        core.build_aborted(gate.world.now, gate.run("A").build, "its disk is full", "m0")
        gate.wait(30)
        gate.wait(30)
    assert {build.state for build in state.builds.values() if build.aborted_on} == {"lost"}
    gate.passes("A")


def test_a_burst_of_approvals_that_overfills_the_window_is_built(begin, policy):
    gate = begin(policy, workers=4)
    for name in "ABCDEFGH":
        gate.write(name)
        gate.ids[name] = gate.world.approve(name, name).id
    gate.settle()
    gate.play()
    gate.expect(merged="ABCDEFGH")


def test_the_workers_wanted_follow_the_queue_and_not_the_pool(begin):
    gate = begin(workers=4, shards=2, window_ceiling=5, window_start=3)
    assert gate.world.gate.workers_wanted == 2
    gate.approve(*"ABCD")
    assert (gate.running, gate.world.gate.workers_wanted) == (["A", "AB"], 8)
    gate.shard_ends(gate.run("A"), 0, "passed")
    gate.fail_over()
    assert gate.world.gate.workers_wanted == 7
    gate.approve(*"EFG")
    assert gate.world.gate.workers_wanted == 9
    gate.play()
    assert gate.world.gate.workers_wanted == 2


def test_an_outage_that_ends_just_before_main_is_tried_fails_no_change(gate):
    gate.approve("A")
    for _ in range(3):
        gate.aborts("A")
    assert gate.builds("A")[-1].reason == "unbuildable"
    gate.play()
    gate.expect(merged="A")


def test_a_server_that_is_down_blames_nobody_and_is_named(begin, policy):
    gate = begin(policy)
    gate.approve("A")
    for _ in range(30):
        for name in gate.running:
            gate.loses(name, machine_died=False) if name else gate.passes(name)
        gate.wait(30)
    gate.expect(queued="A")
    assert "in a row were lost" in stall(gate) and "its disk is full" in stall(gate)
    gate.play()
    assert (gate.change("A").state, stall(gate)) == ("merged", None)


def test_a_main_that_cannot_be_built_is_red_and_blames_nobody(begin, policy):
    gate = begin(policy)
    gate.pushes_to_main("X", effect="aborts")
    gate.approve(*"AB")
    gate.play(rounds=20)
    assert gate.records(r.PauseChanged)[-1].kind == "red_main"
    gate.expect(queued="AB")
    gate.pushes_to_main("Y", repairs="X")
    gate.play()
    gate.expect(merged="AB")


def kill_machines(gate, deadly):
    """Until no build that is `deadly` runs. Returns how many were lost."""
    for _ in range(50):
        for name in filter(deadly, gate.running):
            if name in gate.running:
                gate.loses(name)
        gate.wait(30)
    assert not any(map(deadly, gate.running))
    return sum(ended.state == "lost" for ended in gate.records(r.BuildEnded))


@pytest.mark.parametrize("paused_first", [True, False])
def test_an_admins_pause_and_the_guard_against_deadly_builds_hold_side_by_side(gate, paused_first):
    gate.approve("K")
    if paused_first:
        gate.pause("release freeze")
    assert kill_machines(gate, bool) == DEADLY_LOSSES
    if not paused_first:
        gate.pause("release freeze")
    gate.fail_over()
    assert kill_machines(gate, bool) == DEADLY_LOSSES
    assert "keep taking workers down" in gate.paused
    gate.withdraw("K")
    assert gate.paused == "release freeze"
    gate.resume()


def test_a_change_that_keeps_taking_the_same_machine_down_pauses_the_gate_too(begin):
    """Every build needs both machines."""
    gate = begin(workers=2, machines=2, shards=2)
    gate.approve("K")
    for _ in range(2 * DEADLY_LOSSES):
        assert not gate.paused
        seat = min(gate.run("K").seats, key=lambda seat: seat.machine)
        gate.workers.restart(gate.workers.nodes[seat.worker])
        gate.settle()
        gate.wait(30)
    paused = gate.paused or ""
    gate.withdraw("K")
    assert "keep taking workers down" in paused


def test_a_deadly_change_that_is_resumed_gets_as_many_tries_again(gate):
    gate.approve("K")
    kill_machines(gate, bool)
    gate.resume()
    assert kill_machines(gate, bool) == 2 * DEADLY_LOSSES
    gate.withdraw("K")


def test_a_pool_that_goes_down_machine_by_machine_ends_the_pause_over_a_change_once(gate):
    gate.approve("K")
    for is_paused in (False, True):
        kill_machines(gate, bool)
        gate.has_workers(0)
        gate.has_workers(60)
        assert bool(gate.paused) == is_paused
    gate.withdraw("K")


def test_a_main_that_takes_machines_down_pauses_the_gate_until_it_moves(gate):
    gate.pushes_to_main("X")
    gate.approve("A")
    assert kill_machines(gate, lambda name: True) <= 2 * DEADLY_LOSSES
    assert "main itself keep taking workers down" in gate.paused
    gate.pushes_to_main("Y")
    gate.play()
    gate.expect(merged="A")


def ends(gate, name, outcome, silence):
    for job in [job for job in gate.workers.jobs if gate.name(job.run.build) == name]:
        if job.running:
            gate.world.end(job, outcome, silence=silence)
            gate.settle()


def taught(gate):
    """Has a change pass after 1,000 s, with 50 s of silence at most."""
    gate.approve("A")
    gate.wait(1000)
    ends(gate, "A", "passed", 50)


def test_the_limit_is_learnt_from_passes_and_outlives_the_leader_but_not_the_jobs(gate):
    assert gate.world.gate.hang_limit(gate.world.config.jobs[0]) == UNLEARNT
    taught(gate)
    gate.fail_over()
    limit = gate.world.gate.hang_limit(gate.world.config.jobs[0])
    assert limit.length == 3600 and 50 < limit.silence < 250
    assert 1000 < gate.world.state.passes_by_job[gate.world.config.jobs[0].identity][0].limit.length < 1500
    gate.approve("B")
    assert {job.held.limit for job in gate.workers.jobs} == {limit}
    gate.fail_over(jobs=(type(gate.world.config.jobs[0])(command="slower", shards=2),))
    assert {job.held.limit for job in gate.workers.jobs} == {UNLEARNT}
    gate.play()


def test_timeouts_blame_nobody_once_main_itself_turns_out_to_be_as_silent(gate):
    taught(gate)
    gate.approve("B")
    for _ in range(2):
        ends(gate, "AB", "timeout", 1200)
    assert all(job.order.patience > 1 for job in gate.workers.jobs) and gate.running == ["-B"]
    limit = gate.world.gate.hang_limit(gate.world.config.jobs[0])
    ends(gate, "-B", "passed", 2000)
    assert gate.world.gate.hang_limit(gate.world.config.jobs[0]) == limit
    assert all(job.order.patience > 1 for job in gate.workers.jobs) and gate.running == ["AB"]
    ends(gate, "AB", "passed", 2000)
    gate.expect(merged="AB")
    assert gate.world.gate.hang_limit(gate.world.config.jobs[0]).silence > 2000


def shard_ends(gate, name, shard, outcome, silence):
    (job,) = (job for job in gate.workers.jobs if (gate.name(job.run.build), job.held.shard) == (name, shard))
    gate.world.end(job, outcome, silence=silence)
    gate.settle()


def test_a_quiet_test_may_move_to_any_shard_of_its_job_but_excuses_no_other_job(begin):
    gate = begin()
    gate.fail_over(jobs=(Job(name="tests", command="tests", shards=2), Job(name="lint", command="lint")))
    gate.approve("A")
    gate.wait(5000)
    for shard, silence in ((1, 50), (2, 50), (0, 4500)):
        shard_ends(gate, "A", shard, "passed", silence)
    gate.approve("B")
    may_be_quiet = {job.held.shard: job.held.limit.silence > 4500 for job in gate.workers.jobs}
    assert may_be_quiet == {0: True, 1: True, 2: False}
    gate.play()


def test_timeouts_blame_nobody_if_main_is_as_silent_in_another_shard_of_the_job(gate):
    taught(gate)
    gate.approve("B")
    for _ in range(2):
        ends(gate, "AB", "timeout", 1200)
    shard_ends(gate, "-B", 0, "passed", 50)
    shard_ends(gate, "-B", 1, "passed", 2000)
    assert all(job.order.patience > 1 for job in gate.workers.jobs) and gate.running == ["AB"]
    ends(gate, "AB", "passed", 2000)
    gate.expect(merged="AB")


def test_a_commit_that_timed_out_gets_longer_when_it_is_approved_again_and_so_do_those_on_top(gate):
    taught(gate)
    gate.approve("B")
    for _ in range(2):
        ends(gate, "AB", "timeout", 1200)
    for _ in range(6):
        ends(gate, "-B", "passed", 50)
        gate.wait(1200)
        ends(gate, "AB", "timeout", 1200)
    assert gate.change("B").reason == "timeout"
    gate.approve(*"CBD")
    patience = {gate.name(job.run.build): job.order.patience for job in gate.workers.jobs}
    assert patience == {"AC": 1, "ACB": 4, "ACBD": 4, "~B": 1}
    gate.play()


def test_a_head_that_does_not_move_for_three_runs_is_named_with_its_cause(gate):
    taught(gate)
    run = gate.world.state.trend.run_seconds
    gate.approve("B")
    gate.wait(2.9 * run)
    assert stall(gate) is None
    gate.wait(0.2 * run + 30)
    gate.fail_over()
    build, machine = gate.run("AB").build, gate.run("AB").seats[0].machine
    assert f"change {gate.ids['B']} has been first" in stall(gate)
    assert f"build {build} has run for" in stall(gate) and f"shard 0 on {machine} has not ended" in stall(
        gate
    )
    gate.pause("release freeze")
    assert stall(gate).endswith("merging is paused: release freeze")
    gate.resume()
    gate.approve("C")
    gate.wait(10 * run)
    gate.passes("AB")
    assert stall(gate) is None
    gate.play()


def test_a_shard_that_waits_for_its_turn_is_not_said_to_run(gate):
    taught(gate)
    gate.approve("B")
    world = gate.world
    world.gate.shard_prepares(world.now, gate.run("AB").build, 0, True)
    gate.wait(3.1 * world.state.trend.run_seconds + 30)
    assert "has not begun" in stall(gate) and "its turn on that host" in stall(gate)
    gate.play()


class Forgiving(Classic):
    def plan(self, planner):
        try:
            super().plan(planner)
        except Exception:
            return


def fail(*_, **__):
    raise KeyError("a bug")


def apply_badly(state, record):
    apply.apply(state, record)
    if isinstance(record, r.Planned | r.Paused):
        fail()


@pytest.mark.parametrize("policy", [Classic, Forgiving])
@pytest.mark.parametrize(
    "bug", [(ledger, "apply", apply_badly), (rules, "check_start", fail), (main_watch, "watch_main", fail)]
)
def test_an_error_in_the_core_ends_the_term_and_the_next_leader_goes_on(monkeypatch, policy, bug):
    gate = Story(policy)
    with monkeypatch.context() as patch, pytest.raises((BrokenInvariant, KeyError)):
        patch.setattr(*bug)
        gate.world.tolerated = (Exception,)
        gate.approve("A")
    assert not gate.records(r.Planned)[1:]
    gate.fail_over()
    gate.world.approve("A", "again")
    gate.settle()
    gate.play()
    assert gate.commits == ["A"]
    gate.the_end()


def test_nothing_more_is_stored_after_an_error_that_a_request_handler_swallowed(monkeypatch):
    gate = Story()
    with monkeypatch.context() as patch, pytest.raises(BrokenInvariant):
        patch.setattr(ledger, "apply", apply_badly)
        gate.world.gate.requests.pause(gate.world.now, "release freeze")
    with pytest.raises(BrokenInvariant):
        gate.world.gate.take_output()


def test_a_policy_that_raises_when_it_is_made_does_not_end_the_term(monkeypatch, gate):
    gate.world.tolerated = (KeyError,)
    with monkeypatch.context() as patch:
        patch.setattr(Classic, "__init__", fail)
        gate.fail_over()
        gate.approve("A")
        gate.wait(10_000)
        assert "the policy keeps raising KeyError" in stall(gate)
    gate.play()
    gate.expect(merged="A")


def test_a_policy_that_keeps_raising_is_named(monkeypatch, gate):
    gate.world.tolerated = (KeyError,)
    with monkeypatch.context() as patch:
        patch.setattr(Classic, "plan", fail)
        gate.approve("A")
        gate.wait(10_000)
        assert "the policy keeps raising KeyError" in stall(gate)
    gate.play()
    gate.expect(merged="A")


def test_a_change_that_cannot_be_built_is_left_out_of_a_backlog_before_its_turn():
    gate = Story("scouted", workers=40, machines=10)
    gate.approve("W")
    gate.play()
    backlog = [chr(0x100 + number) for number in range(150)]
    gate.approve(*backlog[:60])
    gate.approve("U", effect="aborts")
    gate.approve(*backlog[60:])
    began, aborted = {}, 0
    for tick in range(600):
        gate.wait(20)
        for run in list(gate.workers.runs):
            if run in gate.workers.runs and "U" in gate.origin.trees[run.tree]:
                gate.aborts(run)
                aborted += 1
            elif run in gate.workers.runs and tick - began.setdefault(run, tick) >= 30:
                gate.passes(run)
    gate.expect(merged="W" + "".join(backlog), failed="U")
    assert aborted < 40


def test_a_queue_that_was_taken_over_can_be_described_before_main_is_read(gate):
    gate.approve("A")
    adopted = State(changes=gate.world.state.changes, queue=gate.world.state.queue)
    assert stalls.stall(adopted, gate.world.gate.pauses, gate.world.now) is None
    assert not stalls.front_is_losing_builds(adopted)
    gate.play()


@pytest.mark.parametrize("workers", [2, 60])
def test_an_unbuildable_change_behind_others_fails_only_after_a_control_of_its_own(begin, policy, workers):
    gate = begin(policy, workers=workers, machines=2)
    gate.approve("A")
    gate.approve("U", effect="aborts")
    gate.play(rounds=60)
    gate.expect(merged="A", failed="U")
    builds, change = gate.world.state.builds, gate.change("U")
    controls = [each for each in builds.values() if each.subject == change.id and each.state == "passed"]
    assert any(each.ended_index < builds[change.build].started_index for each in controls)
