"""Sick machines, on the real scheduler with a clock: a build starts each minute and takes half an hour."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.pool.test_scheduler import World
from tollgate.core.effects import Dispatch
from tollgate.pool.machine_health import DOUBTFUL_STREAK, MachineHealth
from tollgate.protocol.messages import Ending

MACHINES = [f"m{number}" for number in range(20)]
RUN = 30


def spoil(health, machines):
    for machine in machines * DOUBTFUL_STREAK:
        health.failed(health.started(1, [machine], 0, whole=True)[machine], 0)


def test_a_machine_is_doubtful_from_a_streak_of_failures_until_its_next_pass():
    health = MachineHealth(lambda build: set())
    spoil(health, MACHINES[:2])
    assert health.doubtful(len(MACHINES)) == MACHINES[:2]

    health.passed(health.started(1, MACHINES[:1], 0, whole=True).values(), 0)
    assert health.doubtful(len(MACHINES)) == MACHINES[1:2]


def test_a_red_main_leaves_no_machine_doubtful():
    """Otherwise every retry waits for the few machines that it spared, and the queue waits behind them."""
    health = MachineHealth(lambda build: set())
    spoil(health, MACHINES[1:])
    assert health.doubtful(len(MACHINES)) == []

    spoil(health, MACHINES[:1])
    assert health.doubtful(len(MACHINES)) == MACHINES[:1]


class Day:
    """Each build holds the five latest changes, and every other one is a hint. Times are minutes."""

    def __init__(self, seed=0, failing=0.3, each=24):
        self.world, self.chance, self.failing = World(machines=6, each=each), random.Random(seed), failing
        self.minute = self.builds = 0
        self.ends, self.sour, self.slow = {}, set(), set()
        self.placed, self.accused = Counter(), set()

    def start(self, changes=None, fate=None, avoid=()):
        world = self.world
        build = self.builds = self.builds + 1
        world.heard.changes[build] = changes or set(range(self.minute // 5 * 5 - 5, self.minute // 5 * 5))
        world.scheduler.dispatch(
            Dispatch(build, f"tree {build}", 2, 1, 0, avoid, is_hint=build % 2 == 0), None
        )
        world.settle()
        (machine,) = world.heard.machines(build)
        self.placed[machine] += 1
        if machine in self.sour:
            fate = (2, "failed", None)
        elif not fate and self.chance.random() < self.failing:
            fate = (self.chance.randint(1, RUN), "failed", "a test")
        minutes, *ending = fate or (RUN, "passed", None)
        self.ends[build] = (self.minute + minutes * (3 if machine in self.slow else 1), *ending)

    def play(self, minutes):
        world = self.world
        for _ in range(minutes):
            self.minute += 1
            world.wait(60)
            for build, (at, outcome, test) in list(self.ends.items()):
                if at == self.minute:
                    for seat in world.heard.started[build]:
                        held = world.reports[seat.worker].held
                        ending = Ending(tree=held.tree, outcome=outcome, seconds=1, test=test)
                        world.report(seat.worker, held=replace(held, ending=ending))
                    world.release(build)
                    del self.ends[build]
            self.accused |= {*world.roster.quarantined, *world.roster.slow}
            self.start()
        return self


@pytest.mark.parametrize("seed", range(5))
def test_a_sour_machine_is_out_after_a_few_builds_stays_out_and_returns_when_it_is_well(seed):
    day = Day(seed).play(60)
    day.sour, day.placed = {"m3"}, Counter()
    day.play(40)
    assert day.accused == {"m3"}
    assert day.placed["m3"] <= 6
    day.placed.clear()
    day.play(180)
    assert day.placed["m3"] <= 4
    day.sour.clear()
    day.play(75).placed.clear()
    assert day.play(60).placed["m3"] >= 8
    assert (day.accused, day.world.roster.quarantined) == ({"m3"}, {})


@pytest.mark.parametrize("seed", range(5))
def test_a_slow_machine_is_named_and_avoided_until_it_is_quick_again(seed):
    day = Day(seed, failing=0.1, each=40).play(60)
    day.slow = {"m3"}
    day.play(80)
    assert [each.name for each in day.world.roster.summary() if each.slow] == ["m3"]
    day.placed.clear()
    assert day.play(120).placed["m3"] <= 3
    day.slow.clear()
    day.play(200)
    assert (day.accused, day.world.roster.slow) == ({"m3"}, {})


def test_a_slow_machine_is_used_when_no_other_is_free():
    day = Day(failing=0, each=40).play(60)
    day.slow = {"m3"}
    day.play(80).placed.clear()
    while not day.placed["m3"]:
        day.start()
    assert all(each.busy == each.workers for each in day.world.roster.summary() if each.name != "m3")


@pytest.mark.parametrize("culprits", [1, 5])
def test_broken_changes_whose_builds_all_fail_on_one_machine_do_not_take_it_out(culprits):
    day, others = Day(failing=0).play(60), tuple(set(MACHINES[:6]) - {"m3"})
    for number in range(20):
        for _ in range(3):
            day.start({-100 - number % culprits}, (1, "failed", None), avoid=others)
        # Nothing that is sound gets a turn there.
        day.world.roster.set_drained({"m3"})
        day.play(1)
        day.world.roster.set_drained(set())
    assert not day.accused


@pytest.mark.parametrize("failing", [0.05, 0.3, 0.6, 0.9])
def test_no_healthy_machine_is_accused_in_three_days(failing):
    assert not Day(failing=failing).play(3 * 24 * 60).accused


def test_workers_of_a_machine_that_is_out_of_service_are_not_counted_as_busy():
    world = World(machines=2, each=2)
    world.dispatch(1, 2)
    world.roster.set_drained({"m0"})
    assert (world.roster.busy_in_service, world.roster.live) == (2, 2)


def test_failures_from_a_bad_hour_do_not_count_against_a_machine_after_it():
    health = MachineHealth(lambda build: set())

    def run(machine, now, *, fails):
        visits = health.started(now, [machine], now, whole=True)
        return health.failed(visits[machine], now) if fails else health.passed(visits.values(), now)

    for now in range(60):
        run(MACHINES[now % 10], now, fails=True)
    for now in range(60, 300):
        run(MACHINES[1 + now % 9], now, fails=False)
    assert not run("m0", 300, fails=True)
