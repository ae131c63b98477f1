"""In a pool that must run a hang's builds in turn, three are enough if nothing else has hung."""

import pytest

from tests.stories.timed import SHARDS, TimedStory
from tollgate.core.verdicts.proof import PASSES_WITH_NO_HANG


def with_history(policy: str, builds: int = 1) -> TimedStory:
    gate = TimedStory(policy, workers=builds * SHARDS)
    while len(gate.world.state.good_runs) < PASSES_WITH_NO_HANG:
        gate.approve(name := f"G{len(gate.world.state.good_runs)}")
        gate.play()
        del gate.ids[name]
    return gate


def timeouts_to_fail(gate: TimedStory) -> int:
    gate.approve("B", effect="hangs")
    gate.until(lambda: gate.change("B").state == "failed", runs=60)
    builds = gate.world.state.builds_of(gate.change("B"))
    timeouts = sum((each.kind, each.reason) == ("chain", "timeout") for each in builds)
    gate.finish()
    gate.the_end()
    return timeouts


@pytest.mark.parametrize("builds", [1, 2])
def test_a_change_that_always_hangs_costs_three_timeouts(policy, builds):
    assert timeouts_to_fail(with_history(policy, builds)) == 3


def test_a_young_gate_whose_runs_are_long_takes_six(policy):
    assert timeouts_to_fail(TimedStory(policy, workers=SHARDS)) == 6


def test_so_does_one_on_which_a_good_tree_has_just_hung():
    gate = with_history("classic")
    gate.approve("U")
    gate.hangs(gate.running[0])
    gate.finish()
    assert timeouts_to_fail(gate) >= 6


def test_a_control_that_fails_too_calls_for_more():
    gate = with_history("classic")
    gate.name_of = lambda build, test: None
    gate.is_down = lambda build: build in gate.builds("-B")[1:2]
    assert timeouts_to_fail(gate) > 6
