"""The pool gives a lost shard to another worker, if that saves work and its listener agrees."""

import pytest
from msgspec.structs import replace

from tests.pool.rig import until
from tests.pool.world import LEASE, TREE, World
from tollgate.core.outcomes import Failed


def running(**shape):
    world = World(**shape)
    world.heard.moved = {}
    world.dispatch(1)
    return world


def cut_off(world, worker):
    world.reconciler.gone("c1", worker, silent=True)
    world.wait(LEASE)


def test_a_worker_that_comes_back_with_its_result_is_stopped_and_not_heard():
    world = running()
    cut_off(world, first := world.worker(1))
    assert world.heard.moved == {(1, 0): True}
    ending = Failed(tree=TREE, seconds=1)
    world.report(first, held=replace(world.reports[first].held, outcome=ending))
    world.settle()
    assert world.reports[first].held is None
    world.finish(1, "passed")
    assert (world.heard.outcomes(1), world.heard.lost, world.roster.busy) == (["passed"] * 2, {}, set())


def test_the_shards_of_one_machine_each_get_a_worker_of_their_own():
    world = running(machines=4, each=2, shards=4)
    world.scrap(world.heard.seat(1, 0).machine)
    assert (len(world.heard.moved), world.held_builds(), world.heard.lost) == (2, {1: 4}, {})


@pytest.mark.parametrize("shape", [{"each": 2}, {"each": 1}], ids=["nothing is left", "no worker is free"])
def test_the_whole_build_is_lost_if(shape):
    world = running(**shape)
    world.scrap(machine := world.heard.seat(1, 0).machine)
    assert (world.heard.moved, world.heard.lost[1][1]) == ({}, machine)


def test_a_worker_s_notice_does_not_pass_to_the_next():
    world = running()
    world.report(world.worker(1), leaving=True)
    cut_off(world, world.worker(1))
    assert world.heard.moved == {(1, 0): False}
    cut_off(world, world.worker(1))
    assert world.heard.lost[1][1] == "m1"


@pytest.mark.parametrize("goes", [False, True])
def test_a_worker_that_never_takes_the_shard_loses_the_build_and_blames_no_tree(goes):
    world = running()
    world.deaf = {name for name in world.reports if name.startswith("m1")}
    cut_off(world, world.worker(1))
    if goes:
        world.reconciler.gone("c1", world.worker(1), silent=False)
    world.wait(LEASE)
    assert world.heard.lost[1][1] is None


async def test_a_real_worker_runs_the_shard_of_one_that_was_killed(rig):
    rig.heard.moved = {}
    await rig.up(each=3, rerun_lost_shards=True)
    await rig.run(1)
    rig.kill(rig.worker(1))
    await until(lambda: len(rig.pids(1, 0)) == 2)
    rig.end(1)
    await until(lambda: rig.heard.outcomes(1) == ["passed", "passed"])
    assert len(rig.pids(1, 1)) == 1
