"""A gate that holds more than its share of a pool gives workers up."""

import pytest

from tollgate.core.giving_way import most_speculative


@pytest.mark.parametrize(("workers", "names"), [(1, "C"), (3, "CB"), (99, "CB")])
def test_the_back_of_the_queue_gives_way_first_and_the_head_never_does(gate, workers, names):
    gate.approve(*"ABC")
    builds = most_speculative(gate.planner.state, workers)
    assert [each.change for each in builds if each.change] == [gate.change(name).id for name in names]
    gate.world.leader.give_way(workers)
    gate.settle()
    assert {each.state for each in builds} == {"cancelled"}
    gate.play()
    gate.expect(merged="ABC")
