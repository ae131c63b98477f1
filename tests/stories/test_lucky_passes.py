"""Luck lands no change that mostly fails, at its first approval or at a retry."""

import pytest

from tests.stories.story import Story
from tests.stories.timed import HUNG_AT, LARGE, RUN, SHARDS, TimedStory
from tollgate.core.model import MOST_PASSES, Build
from tollgate.core.policy import Idle
from tollgate.core.state import State
from tollgate.lab.sim.attempts import Breach

DAY = 24 * 3600


def tries(gate: TimedStory, name: str = "B") -> list[Build]:
    return [each for each in gate.world.state.builds_of(gate.change(name)) if each.kind == "chain"]


def passes(gate: TimedStory) -> int:
    return sum(each.state == "passed" for each in tries(gate))


@pytest.mark.parametrize("workers", [SHARDS, LARGE])
@pytest.mark.parametrize("named", [True, False])
def test_one_pass_does_not_excuse_one_new_failure(policy, workers, named):
    gate = TimedStory(policy, workers=workers, named=named)
    # Nothing shows that a failure with no name is of the same kind as these.
    gate.world.state.good_runs += [""] * 3
    gate.approve("B", effect="breaks")
    gate.is_lucky = lambda build: build in tries(gate)[1:2]
    gate.finish(runs=40)
    gate.expect(failed="B")


def ends(gate: Story, names: str, outcome: str, test: str | None = None, kind: str = "chain"):
    tree = gate.world.state.root
    for name in names:
        tree = gate.planner.extend(tree, gate.change(name))
    gate.planner.start(tree, kind, 0, "the story says so")
    gate.settle()
    run = gate.workers.runs[-1]
    gate.passes(run) if outcome == "passed" else gate.shard_ends(run, 0, outcome, test)
    return tree


@pytest.mark.parametrize(
    ("kind", "outcome", "test", "owed"),
    [
        ("chain", "failed", "known", 1),
        ("chain", "failed", "new", 2),
        ("chain", "failed", None, 2),
        ("chain", "timeout", None, 2),
        ("scout", "failed", "new", 2),
    ],
)
def test_only_a_known_flake_is_made_up_for_by_one_pass(kind, outcome, test, owed):
    gate = Story(Idle)
    gate.approve("B")
    gate.world.state.flaky_tests["known"] = 1
    tree = ends(gate, "B", outcome, test, kind)
    assert next(n for n in range(1, 9) if gate.world.state.passed(ends(gate, "B", "passed"))) == owed
    assert not gate.world.state.lacks_passes(tree)


def test_one_pass_does_not_make_a_known_flake_of_its_own_trees_failure():
    gate = Story(Idle)
    gate.approve("B")
    ends(gate, "B", "failed", "new")
    ends(gate, "B", "passed")
    assert not gate.world.state.flaky_tests
    ends(gate, "B", "passed")
    assert gate.world.state.flaky_tests == {"new": 1}


def test_a_scouts_pass_does_not_make_up_for_a_chain_builds_failure():
    gate = Story(Idle)
    gate.approve("B")
    ends(gate, "B", "failed", "new")
    ends(gate, "B", "passed", kind="scout")
    assert not gate.world.state.passed(ends(gate, "B", "passed"))


@pytest.mark.parametrize("workers", [SHARDS, LARGE])
def test_a_good_change_that_flaked_once_lands_after_two_passes(policy, workers):
    gate = TimedStory(policy, workers=workers)
    gate.approve("B", effect="breaks")
    gate.is_lucky = lambda build: build not in gate.world.state.builds_of(gate.change("B"))[:1]
    gate.until(lambda: gate.change("B").state == "merged", runs=3.5)


def has_failed(policy: str, workers: int, effect: str = "breaks") -> TimedStory:
    gate = TimedStory(policy, workers=workers)
    gate.approve("B", effect=effect)
    gate.finish(runs=40)
    gate.expect(failed="B")
    return gate


@pytest.mark.parametrize("workers", [SHARDS, LARGE])
@pytest.mark.parametrize("between", ["nothing", "a failover", "the archive", "a withdrawn retry"])
def test_a_retry_inherits_the_failures(policy, workers, between):
    gate = has_failed(policy, workers)
    if between == "a withdrawn retry":
        gate.approve("B")
        gate.withdraw("B")
    if between == "the archive":
        # It stays in the state for as long as it may be overturned.
        gate.wait(3 * DAY)
        gate.until(lambda: gate.archives() or gate.ids["B"] not in gate.world.state.changes)
    if between == "a failover":
        gate.fail_over()
    gate.is_lucky = lambda build: build in tries(gate)[: MOST_PASSES - 1]
    gate.approve("B")
    gate.finish(runs=80)
    gate.expect(failed="B")
    gate.the_end()


@pytest.mark.parametrize(("workers", "runs"), [(SHARDS, MOST_PASSES), (LARGE, 2)])
def test_a_retry_that_keeps_passing_lands(policy, workers, runs):
    gate = has_failed(policy, workers)
    gate.is_lucky = lambda build: True
    gate.approve("B")
    gate.until(lambda: gate.change("B").state == "merged", runs=runs + 0.5)
    assert passes(gate) >= MOST_PASSES


def test_a_withdrawal_hands_on_only_the_failures_that_no_change_ahead_explains():
    gate = Story(Idle)
    gate.approve("A", "B")
    ends(gate, "A", "failed", "new")
    ends(gate, "AB", "failed", "new")
    for name in "BA":
        gate.withdraw(name)
    gate.approve("A", "B")
    assert [gate.change(name).inherited.passes for name in "AB"] == [2, 0]


@pytest.mark.parametrize("ahead", ["", "A"])
@pytest.mark.parametrize("upset", ["a promotion", "a push"])
def test_a_change_keeps_its_own_failures_when_other_work_gets_ahead_of_it(upset, ahead):
    gate = Story(Idle)
    gate.approve(*ahead, "B", "C", "U")
    if ahead:
        ends(gate, ahead, "passed")
    ends(gate, f"{ahead}B", "failed", "new")
    ends(gate, f"{ahead}BC", "failed", "new")
    gate.promote("U") if upset == "a promotion" else gate.pushes_to_main("P")
    first = "U" * (upset == "a promotion") + ahead
    assert not gate.world.state.passed(ends(gate, f"{first}B", "passed"))
    assert gate.world.state.passed(ends(gate, f"{first}B", "passed"))
    assert not gate.change("C").owed_by_tree


def test_a_withdrawal_hands_those_on_too():
    gate = Story(Idle)
    gate.approve("B")
    ends(gate, "B", "failed", "new")
    gate.pushes_to_main("P")
    gate.withdraw("B")
    gate.approve("B")
    assert gate.change("B").inherited.passes == 2


def test_a_retry_that_passes_after_longer_than_its_timeouts_owes_nothing():
    gate = has_failed("classic", SHARDS, "hangs")
    gate.is_lucky = lambda build: True
    gate.approve("B")
    began = gate.age
    gate.is_slow = lambda build: gate.age < began + HUNG_AT + RUN / 2
    gate.until(lambda: gate.change("B").state == "merged")
    assert passes(gate) == 1


def test_an_overturned_verdict_leaves_nothing_owed():
    gate = has_failed("classic", LARGE)
    first, gate.is_lucky = gate.change("B"), lambda build: True
    assert first.handed_on.passes == MOST_PASSES
    gate.until(lambda: first.confirmation == "overturned")
    gate.approve("B")
    assert gate.change("B").inherited.passes == 0


def test_the_referee_notices_a_landing_on_one_pass(monkeypatch):
    monkeypatch.setattr(State, "passes_lacking", lambda *_: 0)
    gate = Story("classic")
    gate.approve("B")
    gate.fails("B", test="new")
    with pytest.raises(Breach, match="luck may land"):
        gate.passes("B")
