"""A lost shard runs again alone if its job allows that, and its first try counts for nothing."""

import pytest
from msgspec.structs import replace

from tests.stories.story import Story
from tollgate.core.losses.lost_builds import DEADLY_LOSSES
from tollgate.core.model import Seat, Symptom
from tollgate.core.progress.trend import worker_seconds
from tollgate.core.records import ShardMoved
from tollgate.lab.sim.attempts import Breach

SPARE = Seat("spare", "elsewhere")


@pytest.fixture
def gate(begin):
    gate = begin(rerun_lost_shards=True)
    gate.approve("A")
    return gate


def restart(gate, build, shard=0):
    gate.workers.restart(gate.workers.nodes[build.seat(shard).worker])
    gate.settle()


def test_a_new_leader_starts_no_build_that_the_last_may_have_begun(begin, monkeypatch):
    gate = begin()
    with monkeypatch.context() as patch:
        patch.setattr(type(gate.world.gate), "build_started", lambda *_: True)
        gate.approve("A")
        unrecorded = {build.id for build in gate.world.state.live()}
    gate.fail_over()
    assert {gate.world.state.builds[id].state for id in unrecorded} == {"cancelled"}
    assert gate.run("A").build not in unrecorded
    gate.passes("A")


def test_a_build_that_a_worker_fails_to_accept_is_replaced_and_not_lost(begin, monkeypatch):
    gate = begin()
    with monkeypatch.context() as patch:
        patch.setattr(type(gate.world.gate), "build_started", lambda *_: True)
        gate.approve("A")
        (offered,) = gate.world.state.live()
    gate.world.gate.build_lost(gate.world.now, offered.id, "a worker went away", None)
    gate.settle()
    assert offered.state == "cancelled" and gate.run("A").build != offered.id
    gate.passes("A")


@pytest.mark.parametrize("fails_over", [False, True])
def test_the_build_lands_once_the_lost_shard_has_passed_on_another_machine(gate, fails_over):
    gate.wait(100)
    first = gate.loses("A")
    if fails_over:
        gate.fail_over()
    gate.wait(200)
    gate.shard_ends(first, 1, "passed")
    gate.expect(queued="A")
    again = gate.run("A")
    assert (again.build, again.shards) == (first.build, (0,))
    assert again.seat(0).machine != first.seat(0).machine
    gate.wait(100)
    gate.passes(again)
    gate.expect(merged="A")
    assert list(map(worker_seconds, gate.builds("A"))) == [100 + 300 + 300]


def test_by_default_the_whole_build_runs_again(begin):
    gate = begin()
    gate.approve("A")
    gate.loses("A")
    gate.passes("A")
    assert [build.state for build in gate.builds("A")] == ["lost", "passed"]


@pytest.mark.parametrize("late", ["passed", "failed"])
def test_the_first_try_s_late_result_changes_nothing(gate, late):
    first = gate.loses("A")
    gate.shard_ends(first, 1, "passed")
    gate.shard_ends(first, 0, late)
    assert [(build.state, build.unfinished) for build in gate.builds("A")] == [("running", 1)]
    gate.passes("A")


def test_a_shard_moves_only_once_even_with_notice(gate):
    gate.loses("A")
    assert not gate.world.gate.move_shard(gate.world.now, gate.run("A").build, 0, SPARE, "", False)
    gate.withdraw("A")


@pytest.mark.parametrize(
    "case", ["it showed a symptom", "it has ended", "the same worker", "it was cancelled"]
)
def test_the_core_refuses_a_move(gate, case):
    run, core = gate.run("A"), gate.world.gate
    if case == "it showed a symptom":
        core.symptom_seen(gate.world.now, run.build, Symptom(0, 1, "a test"))
    elif case == "it has ended":
        gate.shard_ends(run, 0, "passed")
    elif case == "it was cancelled":
        gate.withdraw("A")
    seat = run.seat(0) if case == "the same worker" else SPARE
    assert not core.move_shard(gate.world.now, run.build, 0, seat, "", False)
    gate.play()


@pytest.mark.parametrize(("allowed", "breach"), [(False, "split its tests anew"), (True, "twice")])
def test_the_referee_catches_a_move_that_the_core_should_have_refused(allowed, breach):
    gate = Story(rerun_lost_shards=allowed)
    gate.approve("A")
    for worker in ("second", "third"):
        gate.world.gate.write(ShardMoved(0, gate.run("A").build, 0, Seat(worker, worker), "", False))
    with pytest.raises(Breach, match=breach):
        gate.settle()


def test_a_control_is_never_pieced_together(gate):
    gate.fails("A", "A")
    control = gate.loses("-A")
    assert gate.world.state.builds[control.build].state == "lost"
    gate.withdraw("A")


def test_a_second_machine_that_goes_down_under_a_tree_loses_its_build(begin):
    gate = begin(rerun_lost_shards=True, workers=8, machines=8, shards=3)
    gate.approve("A")
    (build,) = gate.builds("A")
    restart(gate, build, 0)
    assert build.state == "running"
    restart(gate, build, 1)
    assert build.state == "lost"
    gate.passes("A")


@pytest.mark.parametrize(("after", "most"), [(60, DEADLY_LOSSES), (350, DEADLY_LOSSES), (1700, 12)])
def test_a_deadly_tree_takes_no_more_machines_down_than_without_moves(begin, after, most):
    for allowed in (False, True):
        gate, deaths = begin(rerun_lost_shards=allowed), 0
        gate.approve("A")
        while not gate.paused and deaths < 30:
            while "A" not in gate.running:
                gate.wait(1)
            gate.wait(after)
            restart(gate, gate.builds("A")[-1])
            deaths += 1
        assert (deaths, len(gate.records(ShardMoved))) == (most, allowed)
        gate.withdraw("A")


def test_a_build_that_never_started_took_no_worker_time(gate):
    gate.passes("A")
    (build,) = gate.builds("A")
    assert worker_seconds(replace(build, state="cancelled", started_at=None, results=(), ended_at=1.8e9)) == 0
