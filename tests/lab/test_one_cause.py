"""In the model of verdicts, a good change outlasts one outage of any shape."""

import pytest

from tollgate.lab.verdicts.rates import count, play
from tollgate.lab.verdicts.worlds import RULES, WORLDS

SMALL, _, DECLARED = RULES.values()
SLOWER_AND_FLAPPING = WORLDS["flapping, 10 min slower"]


@pytest.mark.parametrize("first", range(0, 3000, 1000))
def test_it_does_though_controls_reach_the_service_long_after_other_trees(first):
    world = WORLDS["one outage, set-up, others 15 min sooner, controls 15 later"]
    assert count(world, DECLARED, range(first, first + 1000), "gate").wrong == 0


@pytest.mark.parametrize("seed", [3050348, 3055166])
def test_it_does_though_its_first_failure_straggles(seed):
    assert play(WORLDS["one outage, only controls 10 min later"], DECLARED, seed, "gate")[0] == "cleared"


@pytest.mark.parametrize("first", range(0, 3000, 250))
def test_a_small_pool_fails_no_slower_tree_for_a_flapping_service(first):
    assert count(SLOWER_AND_FLAPPING, SMALL, range(first, first + 250), "gate").wrong == 0


def test_it_does_so_far_less_often_than_with_three_builds_in_turn():
    """Those failed about 29,000 in a million."""
    assert count(SLOWER_AND_FLAPPING, SMALL, range(1000), "gate").rate < 10_000
