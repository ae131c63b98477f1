"""What the pool makes of a shard that was disturbed, and of a worker that its own job may have stopped."""

import pytest
from msgspec.structs import replace

from tests.pool.test_spare_workers import set_aside
from tests.pool.world import PLAIN, World
from tollgate.core.effects import Dispatch
from tollgate.core.outcomes import Lost
from tollgate.pool.commands import KEPT_SECONDS
from tollgate.protocol.messages import ALL_THE_ROOM


def run(world, tree, lacked=(), **report):
    """Returns the precautions of a new build, which then ends with no result."""
    build = len(world.starts) + 1
    world.scheduler.dispatch(Dispatch(build, tree, 1, 1, 0), PLAIN)
    world.settle()
    lost = Lost(fault="nobody" if lacked else "machine", why="no", needs=lacked)
    world.report("m0-0", held=replace(world.reports["m0-0"].held, outcome=lost), **report)
    world.release(build)
    world.report("m0-0", leaving=False, may_be_jobs_doing=False)
    return world.starts[-1].precautions


@pytest.mark.parametrize(("lacked", "habit"), [(("8080",), ("8080",)), ((ALL_THE_ROOM,), ())])
def test_a_precaution_goes_to_its_tree_then_to_the_whole_job_and_lapses(lacked, habit):
    world = World(machines=1, each=1, shards=1)
    assert [run(world, tree, lacked) for tree in "aabcd"] == [(), lacked, (), (), habit]
    assert not (world.heard.aborted or world.out_of_service)
    world.wait(KEPT_SECONDS + 1)
    assert run(world, "a") == ()


@pytest.mark.parametrize("lacked", [(), (ALL_THE_ROOM,)])
def test_a_loss_says_that_it_may_stand_for_a_failure(lacked):
    world = World(machines=1, each=1, shards=1)
    run(world, "a", lacked)
    assert world.heard.lost_by_error == {1}


@pytest.mark.parametrize(("may_be_jobs_doing", "last"), [(True, "m0"), (False, None)])
def test_notice_that_the_job_could_have_given_does_not_excuse_it_for_ever(may_be_jobs_doing, last):
    world = World(machines=1, each=1, shards=1)
    for tree in "aaba":
        run(world, tree, leaving=True, may_be_jobs_doing=may_be_jobs_doing)
    assert [machine for _, machine in world.heard.lost.values()] == [None, None, None, last]
    assert not world.out_of_service


def test_a_worker_that_restarts_before_it_is_heard_is_not_given_its_shard_again():
    world = World(machines=1, each=1, shards=1)
    world.deaf.add("m0-0")
    world.dispatch(1)
    world.deaf.clear()
    world.report("m0-0", boot="2")
    world.settle()
    assert (list(world.heard.lost), world.starts) == ([1], [])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the pool learns no precaution from a side build"
)
def test_a_try_that_asked_for_all_the_room_gets_it_the_next_time():
    world = World(machines=1, each=1, shards=1)
    set_aside(world, 10)
    lost = Lost(fault="nobody", why="no", needs=(ALL_THE_ROOM,))
    world.report("m0-0", held=replace(world.reports["m0-0"].held, outcome=lost))
    world.release(10)
    set_aside(world, 11)
    assert world.reports["m0-0"].held.build == 11
    assert world.starts[-1].precautions == (ALL_THE_ROOM,)
