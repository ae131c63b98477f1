"""A side build's way through the core. These tests play the executor's part themselves."""

import msgspec
import pytest

from tests.stories.story import Story
from tollgate.base.config import Job
from tollgate.core.apply import apply
from tollgate.core.effects import Dispatch, PrepareSide, Release
from tollgate.core.gate import Gate
from tollgate.core.model import Seat, ShardResult, Symptom
from tollgate.core.side_builds import lifecycle
from tollgate.core.side_builds.model import GAVE_WAY, KEPT_SHARDS, KEPT_SIDES, SideRequest
from tollgate.core.state import State
from tollgate.policy.registry import POLICIES

JOBS = (Job(name="unit", command="x"), Job(name="lint", command="x"))
SEATS = (Seat("w0", "m"), Seat("w1", "m"))


def copy_of(state):
    return msgspec.json.decode(msgspec.json.encode(state), type=State)


class SideBuildRun:
    """A gate with A and B queued and running."""

    def __init__(self):
        story = Story()
        story.approve("A", "B")
        self.config, self.state, self.now = story.world.config, copy_of(story.world.state), story.world.now
        self.first, self.records = copy_of(self.state), []
        self.lead()

    def lead(self):
        state = self.state
        self.gate = Gate(self.config, state, POLICIES["classic"], self.now, state.epoch + 1, "leader")
        self.gate.pool_changed(60, 4)
        self.gate.main_read(self.now, state.main, state.root.tree)
        return self.step()

    def step(self):
        ready = self.gate.step(self.now)
        self.records += ready.records
        return ready.effects

    def ask(self, purpose="try"):
        return self.gate.side_builds.ask(self.now, SideRequest(purpose=purpose, commit="c" * 40))

    def start(self, side, tree="tree"):
        assert PrepareSide(side.id) in self.step()
        self.gate.side_builds.assembled(self.now, side.id, self.state.main, tree, JOBS)
        [dispatch] = self.step()
        assert isinstance(dispatch, Dispatch)
        assert self.gate.build_started(self.now, dispatch.build, SEATS)
        return dispatch.build

    def ends(self, run, shard, outcome="passed", tree="tree", **facts):
        result = ShardResult(shard=shard, worker=f"w{shard}", tree=tree, outcome=outcome, seconds=1, **facts)
        self.gate.shard_ended(self.now, run, result)


@pytest.fixture
def aside():
    yield (aside := SideBuildRun())
    aside.step()
    for record in aside.records:
        apply(aside.first, record)
    assert aside.first.side_builds == aside.state.side_builds


@pytest.mark.parametrize("outcome", ["passed", "failed", "timeout"])
def test_no_result_changes_anything_else_even_on_the_first_changes_own_tree(aside, outcome):
    before, tree = copy_of(aside.state), aside.state.front.tree
    for _ in range(20):
        run = aside.start(side := aside.ask(), tree)
        aside.gate.symptom_seen(aside.now, run, Symptom(0, 1.0, "test_a"))
        aside.ends(run, 0, outcome, tree, test="test_a", silence=1.0)
        aside.ends(run, 1, "passed", tree, silence=1.0)
        assert aside.step() == [Release(run)]
        assert side.state == ("passed" if outcome == "passed" else "failed")
    after = copy_of(aside.state)
    changed = {name for name in State.__struct_fields__ if getattr(before, name) != getattr(after, name)}
    assert changed == {"index", "next_build", "side_builds"}


def test_every_shard_runs_to_its_end(aside):
    run = aside.start(side := aside.ask())
    aside.ends(run, 0, "failed", test="test_a")
    assert side.state == "running"
    aside.ends(run, 1)
    assert (side.state, side.reason) == ("failed", "tests")
    outcomes = [(side.shard_jobs[each.shard], each.outcome) for each in side.run.results]
    assert outcomes == [("unit", "failed"), ("lint", "passed")]


def test_a_result_counts_only_once_and_only_for_its_tree(aside):
    run = aside.start(side := aside.ask())
    aside.ends(run, 0)
    aside.ends(run, 0)
    aside.ends(run, 1, tree="another")
    assert side.state == "running"


def test_one_that_gives_way_runs_again_however_often_and_its_old_runs_count_for_nothing(aside):
    side = aside.ask()
    for _ in range(10):
        old = aside.start(side)
        aside.ends(old, 0)
        aside.gate.build_lost(aside.now, old, GAVE_WAY, None)
        assert side.state == "waiting"
    run = aside.start(side)
    aside.ends(old, 1)
    aside.ends(run, 1)
    assert side.state == "running"
    aside.ends(run, 0)
    assert side.state == "passed"


def test_one_that_keeps_being_lost_ends(aside):
    side = aside.ask()
    for _ in range(lifecycle.MOST_LOSSES):
        aside.gate.build_lost(aside.now, aside.start(side), "worker w0 went away", "m")
    assert (side.state, aside.state.pauses) == ("lost", [])
    assert "worker w0 went away" in side.note


def test_a_new_leader_keeps_a_running_one_and_plans_a_waiting_one_anew(aside):
    run = aside.start(running := aside.ask())
    aside.ends(run, 0)
    waiting = aside.ask()
    aside.step()
    aside.gate.side_builds.assembled(aside.now, waiting.id, aside.state.main, "tree", JOBS)
    aside.step()
    assert PrepareSide(waiting.id) in aside.lead()
    aside.ends(run, 1)
    assert running.state == "passed"


def test_one_that_finds_no_workers_for_a_day_ends(aside):
    side = aside.ask()
    aside.step()
    aside.now += lifecycle.LONGEST_WAIT_SECONDS + 1
    aside.step()
    assert side.state == "cancelled"


def test_only_the_latest_are_kept_and_advice_crowds_no_try_out(aside):
    aside.gate.side_builds.cancel(aside.now, (first := aside.ask()).id, "not wanted")
    for _ in range(KEPT_SIDES + 10):
        aside.gate.side_builds.cancel(aside.now, aside.ask("advice").id, "not wanted")
    table = aside.state.side_builds
    assert (table.having("try"), len(table.having("advice"))) == ([first], KEPT_SIDES)


def test_fewer_are_kept_if_they_have_many_shards(aside):
    for _ in range(60):
        side = aside.ask()
        aside.gate.side_builds.assembled(
            aside.now, side.id, aside.state.main, "t", [Job(command="x", shards=200)]
        )
        aside.gate.side_builds.cancel(aside.now, side.id, "not wanted")
    assert len(aside.state.side_builds.ended) == KEPT_SHARDS // 200
