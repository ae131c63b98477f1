"""A build that may be taking machines down shares none with another gate."""

import random

import pytest

from tests.pool.shared_world import SharedWorld
from tests.stories.story import Story
from tollgate.core.losses.lost_builds import DEADLY_LOSSES, TELLING_LOSSES
from tollgate.pool.scheduler import Scheduler


def gates_on(world, machines):
    return {each.held.gate for each in world.reports.values() if each.held and each.machine in machines}


def test_the_last_losses_before_a_pause_are_of_secluded_builds(monkeypatch):
    gate, asked = Story(workers=2, machines=2, shards=2), {}
    dispatch = Scheduler.dispatch

    def noting(scheduler, order, ticket):
        asked[order.build] = order
        dispatch(scheduler, order, ticket)

    monkeypatch.setattr(Scheduler, "dispatch", noting)
    gate.approve("K")
    secluded = []
    while not gate.paused:
        secluded.append(asked[(run := gate.run("K")).build].may_be_deadly)
        gate.workers.restart(gate.workers.nodes[run.seats[0].worker])
        gate.settle()
        gate.wait(30)
    assert len(secluded) >= DEADLY_LOSSES
    assert not any(secluded[:TELLING_LOSSES]) and all(secluded[TELLING_LOSSES:])


@pytest.mark.parametrize("shards", [1, 4])
def test_a_busy_gate_clears_its_machines_and_keeps_off_them_until_it_ends(shards):
    world = SharedWorld((1, 1), (1, shards))
    busy, other = world.leaders
    busy.want(40)
    world.wait(1)
    other.want(1, may_be_deadly=True)
    for _ in range(12):
        world.wait(2)
        busy.finish(busy.running[0])
    world.wait(2)
    assert gates_on(world, machines := other.machines(1)) == {"g1"}
    assert world.held == [{1: 9, 4: 6}[shards], shards]
    assert "gate g1 keeps" in str(busy.pool.notices)
    other.finish(1)
    world.wait(1)
    assert gates_on(world, machines) == {"g0"} and world.held == [12, 0]


@pytest.mark.parametrize("seed", range(5))
def test_two_gates_take_turns_on_the_only_machine(seed):
    world = SharedWorld((1, 1), (1, 1), machines=((),), seed=seed)
    for leader in world.leaders:
        leader.want(1, may_be_deadly=True)
    world.wait(3)
    assert world.held == [1, 0]
    world.leaders[0].finish(1)
    world.wait(3)
    assert world.held == [0, 1]


@pytest.mark.parametrize("seed", range(10))
def test_no_mix_of_secluded_and_other_builds_waits_for_ever(seed):
    chance = random.Random(seed)
    gates = [(1, chance.randint(1, 3), *["gpu"] * (chance.random() < 0.3)) for _ in range(3)]
    world = SharedWorld(*gates, machines=(("gpu",), (), ())[: chance.randint(1, 3)], seed=seed)
    secluded = []
    for leader in world.leaders * 6:
        leader.want(1, may_be_deadly=(needs_own_machines := chance.random() < 0.4))
        secluded += [(leader, leader.live[-1])] * needs_own_machines
    for _ in range(18):
        world.wait(3)
        for leader, build in secluded:
            assert build not in leader.running or gates_on(world, leader.machines(build)) == {
                leader.config.gate
            }
        if running := [(leader, build) for leader in world.leaders for build in leader.running]:
            leader, build = chance.choice(running)
            leader.finish(build)
    assert not any(leader.live for leader in world.leaders)


def test_a_reservation_ends_with_its_leader():
    world = SharedWorld((1, 1), (1, 1))
    first, second = world.leaders
    first.want(1, may_be_deadly=True)
    world.wait(0.5)
    first.die()
    second.want(20)
    world.wait(1)
    assert world.held == [0, 12]


def test_it_takes_whichever_machine_is_clear_first():
    world = SharedWorld((1, 1), (1, 1), machines=((), ()), each=1)
    busy, other = world.leaders
    busy.want(2)
    world.wait(1)
    other.want(1, may_be_deadly=True)
    world.wait(2)
    busy.finish(next(build for build in busy.running if busy.machines(build) == {"m1"}))
    world.wait(3)
    assert other.running == [1]


@pytest.mark.parametrize("seed", range(5))
def test_two_gates_that_want_one_busy_machine_do_not_both_give_it_up(seed):
    world = SharedWorld((1, 1), (1, 1), (1, 1), machines=((),), seed=seed)
    first, second, busy = world.leaders
    busy.want(200)
    world.wait(1)
    for leader in (first, second):
        leader.want(1, may_be_deadly=True)
    for _ in range(3):
        world.wait(3)
        busy.finish(busy.running[0])
    world.wait(3)
    assert world.held == [1, 0, 0]
