"""Which workers a build gets."""

from msgspec.structs import replace

from tests.pool.world import PLAIN, TREE, World
from tollgate.core.effects import Dispatch
from tollgate.core.model import Symptom


def test_a_build_stays_on_one_machine_and_its_neighbours_go_elsewhere():
    world = World(machines=10, each=12, shards=4)
    world.dispatch(*range(30))
    homes = [world.heard.machines(build) for build in range(30)]
    assert all(len(home) == 1 for home in homes)
    assert all(homes[build] != homes[build + 1] for build in range(29))


def test_a_build_may_span_machines_and_cells():
    world = World(machines=3, each=1, shards=3)
    world.report("m1-0", "c2")
    world.report("m2-0", "c3")
    world.dispatch(1)
    assert world.heard.machines(1) == {"m0", "m1", "m2"}


def test_a_retry_waits_for_another_machine_unless_there_is_none():
    world = World(machines=2, each=2)
    world.dispatch(1, avoid=("m0",))
    world.dispatch(2, avoid=("m0",))
    assert 2 not in world.heard.started
    world.release(1)
    assert world.heard.machines(2) == {"m1"}
    world.dispatch(3, avoid=("m0", "m1"))
    assert world.heard.machines(3) == {"m0"}


def test_a_drained_machine_finishes_its_work_and_gets_no_more():
    world = World(machines=1, each=4)
    world.dispatch(1)
    world.roster.set_drained({"m0"})
    world.dispatch(2)
    assert (world.held_builds(), world.roster.live) == ({1: 2}, 0)
    assert [(each.drained, each.busy) for each in world.roster.summary()] == [(True, 2)]
    world.roster.set_drained(set())
    world.settle()
    assert world.held_builds() == {1: 2, 2: 2}


def test_a_retry_on_the_same_machines_moves_each_shard():
    world = World(machines=2, each=1)
    world.dispatch(1)
    world.release(1)
    world.dispatch(2, attempt=2, avoid=(world.heard.started[1][0].machine,))
    assert world.worker(2) != world.worker(1)


def test_in_a_pool_of_one_build_the_shard_that_failed_moves_to_another_machine():
    world = World(machines=4, each=4, shards=16)
    world.dispatch(1)
    hung_on = world.heard.seat(1, 0).machine
    world.release(1)
    world.scheduler.dispatch(Dispatch(2, TREE, 16, 2, 0, avoid=(hung_on,), failed_shard=0), PLAIN)
    world.settle()
    assert world.heard.seat(2, 0).machine != hung_on


def test_a_retry_does_not_go_to_the_only_free_machine_if_that_one_fails_everything():
    world = World(machines=2, each=2)
    world.dispatch(1)
    for build in (2, 3, 4):
        world.dispatch(build)
        world.finish(build, "failed")
    world.dispatch(5, attempt=2)
    world.finish(1, "passed")
    assert world.heard.machines(5) == world.heard.machines(1)


def test_a_worker_between_cells_is_offered_nothing():
    world = World(machines=1, each=2)
    world.reconciler.gone("c1", "m0-0", silent=False)
    world.dispatch(1)
    assert not world.held_builds()


def test_copies_of_one_tree_go_to_different_machines():
    world = World(machines=2, each=6)
    world.dispatch(1)
    world.lead(2, adopt=[1])
    world.dispatch(2, attempt=2)
    assert world.heard.machines(1).isdisjoint(world.heard.machines(2))


def test_a_copy_shuns_the_machines_where_the_first_seems_to_hang():
    world = World(machines=3, each=2, shards=1)
    world.dispatch(1, 2)
    (third,) = {"m0", "m1", "m2"} - world.heard.machines(1) - world.heard.machines(2)
    for build in (3, 4):
        world.scheduler.dispatch(Dispatch(build, f"tree {build}", 1, 1, 0, prefer=(third,)), PLAIN)
    for name in (world.worker(1), world.worker(2)):
        world.report(name, held=replace(world.reports[name].held, symptoms=(Symptom(0, 9, None),)))
    world.dispatch(5)
    assert 5 not in world.heard.started
    world.release(3)
    assert world.heard.machines(5) == {third}


def test_copies_that_share_machines_put_each_shard_on_another():
    world = World(machines=2, each=3, shards=2)
    for build in (8, 9):
        world.scheduler.dispatch(Dispatch(build, f"tree {build}", 1, 1, 0, prefer=(f"m{build % 2}",)), PLAIN)
    for build in (1, 2):
        world.scheduler.dispatch(Dispatch(build, TREE, 2, 1, 0, prefer=("m0", "m1")), PLAIN)
    world.settle()
    assert all(world.heard.seat(1, shard).machine != world.heard.seat(2, shard).machine for shard in (0, 1))
