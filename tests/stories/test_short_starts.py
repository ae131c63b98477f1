"""The builds that the core starts for the short rule must meet it in little more than a run.

B is the suspect. A stays ahead of it, and C has passed without it.
"""

from functools import reduce

import pytest

from tests.stories.timed import HUNG_AT, RUN, TimedStory
from tollgate.core.policy import Idle
from tollgate.core.verdicts import controls, short_starts
from tollgate.core.verdicts.short import FAILURES, holds_up_a_pass


def begin(effect="breaks"):
    gate = TimedStory(Idle)
    gate.approve("A")
    gate.approve("B", effect=effect)
    gate.approve("C")
    return gate


def suspected(copies, effect="breaks"):
    gate = begin(effect)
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
    monkeypatch.setattr(short_starts, "MORE_CONTROLS_AT", (long_from,))
    gate = suspected(copies=1)
    gate.is_slow = lambda build: build in controls.of(gate.world.state, gate.tree("AB"))[:2]
    assert (runs_until_proven(gate) > 1.15) == is_delayed


@pytest.mark.parametrize(("long_from", "is_delayed"), [(1, False), (500, True)])
def test_a_hang_ahead_of_a_long_queue_can_lose_a_third_of_its_builds(monkeypatch, long_from, is_delayed):
    monkeypatch.setattr(short_starts, "MORE_CONTROLS_AT", (long_from,))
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
