"""What a leader does with the shards that another leader ordered."""

from msgspec.structs import replace

from tests.pool.world import LEASE, World


def test_a_new_leader_keeps_recorded_builds_and_stops_the_rest():
    world = World()
    world.dispatch(1, 2)
    world.end(1, 0)
    world.store()
    world.lead(2, adopt=[1])
    world.wait(2 * LEASE)
    assert world.held_builds() == {1: 1}
    assert not world.heard.lost
    world.end(1, 1)
    assert world.heard.outcomes(1) == ["passed", "passed"]


def test_a_recorded_build_that_nobody_holds_is_lost_after_the_lease():
    world = World()
    world.dispatch(1)
    world.deaf.add(world.worker(1))
    world.lead(2, adopt=[1])
    world.wait(LEASE - 1)
    assert not world.heard.lost
    world.wait(1)
    assert list(world.heard.lost) == [1]


def test_a_deposed_leader_leaves_its_successors_builds_alone_but_not_for_ever():
    world = World()
    world.lead(5)
    world.dispatch(1)
    world.lead(4)
    world.wait(LEASE / 2)
    assert world.held_builds() == {1: 2}
    world.wait(LEASE)
    assert not world.held_builds()


def test_an_offer_that_was_never_recorded_is_stopped():
    world = World(machines=1, each=2)
    world.dispatch(1)
    world.lead(2)
    assert not world.held_builds()


def test_a_worker_that_may_yet_report_its_shard_gets_no_other():
    world = World(machines=1, each=2)
    world.dispatch(1)
    world.reports = {name: replace(report, held=None) for name, report in world.reports.items()}
    world.lead(2, adopt=[1])
    world.dispatch(2)
    assert not world.held_builds()


def test_a_worker_that_obeys_the_last_leaders_offer_late_does_not_join_the_new_one():
    world = World(machines=1, each=2)
    world.dispatch(1, settle=False)
    world.scheduler.place()
    late = world.orders[0]
    world.lead(2)
    world.dispatch(2, settle=False)
    world.orders.insert(0, late)
    world.settle()
    assert (list(world.heard.started), world.held_builds()) == ([2], {2: 2})
