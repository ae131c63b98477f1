"""The order in which builds are served."""

from tests.pool.world import PLAIN, World
from tollgate.core.effects import Dispatch


def test_a_build_gets_all_its_shards_or_none():
    world = World(machines=1, each=3)
    world.dispatch(1, 2)
    assert world.held_builds() == {1: 2}
    world.release(1)
    assert world.held_builds() == {2: 2}


def test_the_lowest_priority_is_served_first_and_a_repeat_changes_only_that():
    world = World(machines=1, each=2)
    world.dispatch(1)
    world.dispatch(2, priority=5)
    world.dispatch(3, priority=7)
    world.dispatch(1, 3, priority=1)
    world.release(1)
    world.release(3)
    world.release(2)
    assert list(world.heard.started) == [1, 3, 2]
    assert len(world.starts) == 6


def test_a_build_is_placed_once_and_not_at_all_once_released():
    world = World(machines=1, each=4)
    world.dispatch(1)
    world.dispatch(1)
    world.dispatch(2, settle=False)
    world.release(2)
    assert len(world.starts) == 2


def test_a_copy_waits_for_another_machine_and_lets_other_builds_pass():
    world = World(machines=2, each=6)
    world.dispatch(1)
    (first,) = world.heard.machines(1)
    for build in (2, 3, 4):
        world.scheduler.dispatch(Dispatch(build, f"tree {build}", 2, 1, 0, (first,)), PLAIN)
    world.dispatch(5)
    world.scheduler.dispatch(Dispatch(6, "tree 6", 2, 1, 9), PLAIN)
    world.settle()
    assert 5 not in world.heard.started and world.heard.machines(6) == {first}
    world.scheduler.dispatch(Dispatch(7, "tree 7", 2, 1, 9, (first,)), PLAIN)
    world.release(2)
    assert first not in world.heard.machines(5)
