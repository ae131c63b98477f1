"""The builds that the core starts for the short rule must meet it in little more than a run.

B is the suspect. A stays ahead of it, and C has passed without it.
"""

import math
from functools import reduce

import pytest

from tests.stories import timed
from tests.stories.timed import HUNG_AT, RUN, TimedStory
from tollgate.core.policy import Idle
from tollgate.core.proof import controls, early_planner
from tollgate.core.proof.early_verdict import FAILURES, holds_up_a_pass


def begin(effect="breaks", *, named=True):
    gate = TimedStory(Idle, named=named)
    gate.approve("A")
    gate.approve("B", effect=effect)
    gate.approve("C")
    return gate


def suspected(copies, effect="breaks", *, named=True):
    gate = begin(effect, named=named)
    gate.starts("AC")

    def suspect():
        gate.planner.suspect(gate.tree("AB"), 0, copies, is_likely=True)
        gate.settle()

    gate.each_tick = suspect
    suspect()
    return gate


def runs_until_proven(gate):
    gate.until(lambda: gate.planner.is_proven(gate.tree("AB")), runs=3)
    return gate.age / RUN


def test_it_takes_the_controls_run_and_few_builds_beyond_the_rule():
    gate = suspected(copies=1)
    assert runs_until_proven(gate) <= 1.1
    ended = [each for each in gate.builds("ZAB") if not each.live]
    assert FAILURES < len(ended) <= FAILURES + 4


@pytest.mark.parametrize(("copies", "is_delayed"), [(3, True), (4, False)])
def test_spare_controls_make_up_for_two_that_straggle(copies, is_delayed):
    gate = suspected(copies)
    gate.is_slow = lambda build: build in controls.of(gate.world.state, gate.tree("AB"))[:2]
    assert (runs_until_proven(gate) > 1.15) == is_delayed


@pytest.mark.parametrize(("long_from", "is_delayed"), [(1, False), (500, True)])
def test_a_long_queue_gets_those_spare_controls_whatever_the_policy_asks(monkeypatch, long_from, is_delayed):
    monkeypatch.setattr(early_planner, "MORE_CONTROLS_AT", (long_from,))
    gate = suspected(copies=1)
    gate.is_slow = lambda build: build in controls.of(gate.world.state, gate.tree("AB"))[:2]
    assert (runs_until_proven(gate) > 1.15) == is_delayed


@pytest.mark.parametrize(
    ("long_from", "has_late_builds", "is_delayed"), [(1, True, False), (1, False, False), (500, False, True)]
)
def test_a_hang_ahead_of_a_long_queue_can_lose_a_third_of_its_builds(
    monkeypatch, long_from, has_late_builds, is_delayed
):
    monkeypatch.setattr(early_planner, "MORE_CONTROLS_AT", (long_from,))
    # Late builds serve as spares too.
    if not has_late_builds:
        monkeypatch.setattr(early_planner, "WORTH_A_BUILD", math.inf)
    gate = suspected(copies=3, effect="hangs")
    gate.goes_on(HUNG_AT - 10)
    for build in gate.builds("ZAB")[:5]:
        gate.world.gate.build_lost(gate.world.now, build.id, "its machine went away", None)
    gate.until(lambda: gate.planner.is_proven(gate.tree("AB")), runs=4)
    assert (gate.age > 1.5 * HUNG_AT) == is_delayed


def test_controls_that_never_end_are_replaced_only_so_often():
    gate = suspected(copies=1)
    gate.is_slow = lambda build: bool(build.subject)
    gate.goes_on(3 * RUN)
    started = len(controls.of(gate.world.state, gate.tree("AB")))
    gate.goes_on(3 * RUN)
    assert len(controls.of(gate.world.state, gate.tree("AB"))) == started


def test_a_pass_that_waits_is_found_however_many_trees_lie_beside_it():
    gate = begin()
    passing, *others = (f"N{number}" for number in range(300))
    for name in (passing, *others):
        gate.approve(name)
    build = gate.planner.start(gate.planner.extend(gate.tree("AC"), gate.change(passing)), "chain", 0, "")
    reduce(gate.planner.extend, map(gate.change, others), gate.tree("AC"))
    gate.settle()
    assert not holds_up_a_pass(gate.world.state, gate.tree("AB"))
    gate.until(lambda: build.state == "passed")
    assert holds_up_a_pass(gate.world.state, gate.tree("AB"))


@pytest.mark.parametrize("fails_at", [10, 40, 60, 76, 90])
def test_the_late_failure_follows_the_pass_closely_however_long_a_failure_takes(monkeypatch, fails_at):
    monkeypatch.setattr(timed, "FAILS_AT", fails_at)
    assert runs_until_proven(suspected(copies=1)) <= 1.12


def flakes_once(gate, is_the_one):
    """Fails the first control that `is_the_one`, with no name."""
    flaked = set()

    def is_down(build):
        if build.subject and not flaked and is_the_one(build):
            flaked.add(build.id)
        return build.id in flaked

    gate.is_down = is_down
    return flaked


def test_controls_go_on_starting_after_one_has_flaked():
    gate = suspected(copies=1, named=False)
    flaked = flakes_once(gate, lambda build: True)
    assert runs_until_proven(gate) <= 2.1
    assert flaked


def test_rounds_go_on_after_a_veto_so_that_a_second_flake_costs_no_further_run(monkeypatch):
    monkeypatch.setattr(timed, "FAILS_AT", 96)
    monkeypatch.setattr(timed, "SERVICE_AT", 96)
    gate = suspected(copies=1, named=False)
    began = gate.world.now
    last = flakes_once(gate, lambda build: build.planned_at >= began + 1.3 * RUN)
    is_the_second, first = gate.is_down, controls.of(gate.world.state, gate.tree("AB"))[0]
    gate.is_down = lambda build: build is first or is_the_second(build)
    gate.until(lambda: gate.planner.is_proven(gate.tree("AB")), runs=5)
    assert last and gate.age <= 3.2 * RUN
