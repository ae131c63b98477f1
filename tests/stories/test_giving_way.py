"""A gate that holds more than its share of a pool gives workers up."""

import pytest

from tollgate.core.progress.giving_way import most_speculative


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


RUN_SECONDS = 1000


def foremost_is_asked_for(gate, after, among=True):
    """Returns whether it gave way, for another gate that can use no other machine."""
    gate.wait(after)
    build = gate.builds("AB")[-1]
    gate.world.leader.give_way(2, {build.id} if among else None)
    gate.settle()
    return build.state == "cancelled"


@pytest.mark.parametrize(("runs", "moves"), [(0.1, True), (0.6, False), (1.4, False), (1.6, True)])
def test_the_foremost_build_changes_machines_once_unless_it_is_about_to_end(gate, runs, moves):
    gate.approve("A")
    gate.wait(RUN_SECONDS)
    gate.passes("A")
    gate.approve("B")
    assert not foremost_is_asked_for(gate, 0, among=False)
    assert foremost_is_asked_for(gate, runs * RUN_SECONDS) == moves
    gate.fail_over()
    assert not foremost_is_asked_for(gate, 1)
    gate.play()
    gate.expect(merged="AB")
