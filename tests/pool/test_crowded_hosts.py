"""A side build is stopped when another build goes wrong beside it, and that build blames nobody."""

import pytest
from msgspec.structs import replace

from tests.pool.test_spare_workers import set_aside
from tests.pool.world import World
from tollgate.core.outcomes import Lost
from tollgate.pool.crowded_hosts import CLEARING_SECONDS, CROWDED
from tollgate.protocol.messages import ALL_THE_ROOM


def lose(world, build, fault, *needs):
    name, lost = world.worker(build), Lost(fault=fault, why="No space left on device", needs=needs)
    world.report(name, held=replace(world.reports[name].held, outcome=lost))
    world.release(*world.heard.lost)


def beside_a_side_build(attempt=1, is_try=True):
    world = World(machines=1, each=4, shards=1)
    set_aside(world, 10, is_try=is_try)
    world.dispatch(1, attempt=attempt)
    return world


@pytest.mark.parametrize("is_try", [True, False])
@pytest.mark.parametrize("loss", [("machine",), ("tree",), ("nobody", ALL_THE_ROOM)])
def test_a_loss_stops_it_and_counts_against_neither_tree_nor_machine(loss, is_try):
    world = beside_a_side_build(is_try=is_try)
    lose(world, 1, *loss)
    assert world.heard.lost[10] == (CROWDED, None)
    assert (world.heard.aborted, world.roster.machines["m0"].status.failures_in_a_row) == ({}, 0)


def test_so_does_a_timeout():
    world = beside_a_side_build()
    world.end(1, 0, "timeout")
    assert (world.heard.lost, world.heard.outcomes(1)) == ({10: (CROWDED, None)}, ["timeout"])


def test_a_plain_failure_or_a_servers_trouble_stops_none():
    world = beside_a_side_build()
    world.finish(1, "failed")
    world.dispatch(2)
    lose(world, 2, "server")
    assert world.held_builds() == {10: 1}


def test_one_on_another_host_goes_on():
    world = World(machines=2, each=1, shards=1)
    set_aside(world, 10)
    world.dispatch(1)
    lose(world, 1, "tree")
    assert (world.held_builds(), [*world.heard.aborted]) == ({10: 1}, [1])


def test_it_starts_again_only_once_the_queue_has_left_the_host():
    world = beside_a_side_build()
    lose(world, 1, "machine")
    set_aside(world, 11)
    world.dispatch(2)
    world.wait(10 * CLEARING_SECONDS)
    assert world.held_builds() == {2: 1}
    world.finish(2, "passed")
    world.wait(CLEARING_SECONDS)
    assert world.held_builds() == {11: 1}


def test_a_tree_that_is_aborted_again_and_again_is_not_excused_for_ever():
    world = beside_a_side_build(attempt=3)
    lose(world, 1, "tree")
    assert (world.heard.aborted, world.heard.lost[10]) == ({1: "m0"}, (CROWDED, None))


def test_a_build_that_is_lost_again_beside_another_gates_job_asks_for_the_host():
    world = World(machines=1, each=2, shards=1)
    world.report("m0-1", taken=True)
    world.dispatch(1, attempt=3)
    lose(world, 1, "machine")
    world.dispatch(2, attempt=4)
    assert [start.precautions for start in world.starts] == [(), (ALL_THE_ROOM,)]
