"""What a leader does with the shards that another leader ordered."""

import pytest
from msgspec.structs import replace

from tests.pool.world import LEASE, TREE, World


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


def test_a_new_leader_takes_over_an_offer_that_was_never_recorded():
    world = World()
    world.dispatch(1)
    seats = world.heard.started.pop(1)
    world.lead(2, adopt=[1])
    world.dispatch(1)
    assert world.heard.started[1] == seats
    assert len(world.starts) == 2


def test_half_an_offer_is_stopped_and_made_again():
    world = World(machines=1, each=2)
    world.dispatch(1)
    world.reports["m0-1"] = replace(world.reports["m0-1"], held=None)
    world.heard.started.clear()
    world.lead(2, adopt=[1])
    world.dispatch(1)
    assert 1 in world.heard.started
    assert world.held_builds() == {1: 2}
    assert not world.heard.lost


@pytest.mark.parametrize("other", [{"offer": 7}, {"epoch": 0}], ids=str)
def test_halves_of_two_offers_are_stopped_and_begin_together(other):
    world = World(machines=1, each=2)
    world.dispatch(1)
    report = world.reports["m0-1"]
    world.reports["m0-1"] = replace(report, held=replace(report.held, **other))
    earlier = {each.held.run for each in world.reports.values()}
    world.heard.started.clear()
    world.lead(2, adopt=[1])
    world.dispatch(1)
    (run,) = {each.held.run for each in world.reports.values()}
    assert 1 in world.heard.started and run not in earlier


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


def unrecorded_offer(**changes):
    world = World(machines=1, each=2)
    world.dispatch(1)
    world.heard.started.clear()
    world.reports = {name: replace(r, held=replace(r.held, **changes)) for name, r in world.reports.items()}
    world.lead(2, adopt=[1])
    return world


@pytest.mark.parametrize("other", [{"tree": "b" * 40}, {"job_digest": "another"}])
def test_an_offer_of_another_tree_or_job_is_not_taken_over(other):
    world = unrecorded_offer(**other)
    world.dispatch(1)
    assert len(world.starts) == 4
    held = {(report.held.tree, report.held.job_digest) for report in world.reports.values()}
    assert held == {(TREE, world.config.job_digest)}


def test_an_offer_that_is_never_dispatched_again_is_stopped():
    world = unrecorded_offer()
    assert world.held_builds() == {1: 2}
    world.wait(LEASE)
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
    world.lead(2, adopt=[1])
    world.dispatch(1, settle=False)
    world.orders.insert(0, late)
    world.settle()
    assert 1 in world.heard.started
    assert len({each.held.run for each in world.reports.values()}) == 1
