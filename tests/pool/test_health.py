"""What becomes of a sick machine: it is avoided or taken out, tried again, and comes back."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.pool.day import Day
from tests.pool.world import LEASE, PLAIN, TREE, World
from tollgate.core.effects import Dispatch
from tollgate.core.outcomes import Lost
from tollgate.pool.machine_health import DOUBTFUL_STREAK, FIRST_REST_SECONDS, doubtful_machines
from tollgate.pool.roster import VACANT_MACHINE_KEPT_SECONDS

MACHINES = [f"m{number}" for number in range(20)]


def spoil(world, machines):
    for machine in machines * DOUBTFUL_STREAK:
        run_on(world, machine, "failed")


def start_on(world, machine, build):
    world.scheduler.dispatch(Dispatch(build, TREE, 2, 1, 0, prefer=(machine,)), PLAIN)
    world.settle()


def run_on(world, machine, outcome):
    start_on(world, machine, build := len(world.heard.started) + 1)
    world.finish(build, outcome)


def test_a_machine_is_doubtful_from_a_streak_of_failures_until_its_next_pass():
    world = World(machines=20)
    spoil(world, MACHINES[:2])
    assert doubtful_machines(world.roster) == MACHINES[:2]
    run_on(world, "m0", "passed")
    assert doubtful_machines(world.roster) == MACHINES[1:2]


def test_a_red_main_leaves_no_machine_doubtful():
    """Otherwise every retry waits for the few machines that it spared, and the queue waits behind them."""
    world = World(machines=20)
    spoil(world, MACHINES[1:])
    assert doubtful_machines(world.roster) == []
    spoil(world, MACHINES[:1])
    assert doubtful_machines(world.roster) == MACHINES[:1]


def play(world, builds, fails):
    """Keeps the pool half full, and ends each build as `fails(machine)` says."""
    running = []
    for build in builds:
        world.dispatch(build)
        running.append(build)
        if len(running) > len(world.reports) // 4:
            oldest = running.pop(0)
            world.finish(oldest, "failed" if fails(world.heard.started[oldest][0].machine) else "passed")
    world.release(*running)


def test_a_machine_that_fails_everything_is_taken_out_and_tried_again():
    world, chance = World(machines=8), random.Random(1)
    play(world, range(100), lambda machine: machine == "m3" or chance.random() < 0.05)
    assert [each.name for each in world.roster.summary() if each.quarantined] == ["m3"]
    assert sum(world.heard.machines(build) == {"m3"} for build in range(100)) <= 8
    assert world.roster.live == 28
    world.wait(FIRST_REST_SECONDS)
    assert world.roster.live == 32
    play(world, range(100, 200), lambda machine: False)
    assert not world.out_of_service


@pytest.mark.parametrize("rate", [0.05, 0.3, 0.7, 1.0])
def test_failures_that_fall_everywhere_take_no_machine_out(rate):
    world, chance = World(machines=8), random.Random(2)
    play(world, range(200), lambda machine: False)
    play(world, range(200, 3000), lambda machine: chance.random() < rate)
    assert not world.out_of_service


def test_a_machine_that_dies_once_under_many_builds_is_not_taken_out():
    world = World(machines=2, each=24)
    play(world, range(50), lambda machine: False)
    world.dispatch(*range(50, 74))
    for number in range(24):
        world.reconciler.gone("c1", f"m0-{number}", silent=False)
    world.wait(LEASE)
    assert len(world.heard.lost) == 12
    assert not world.out_of_service


def test_a_build_that_fails_on_every_shard_is_one_strike():
    world = World(machines=1, each=4, shards=4)
    world.dispatch(1)
    for shard in range(4):
        world.end(1, shard, "failed")
    assert doubtful_machines(world.roster) == []


@pytest.mark.parametrize("seed", range(5))
def test_a_failing_machine_is_out_after_a_few_builds_stays_out_and_returns_when_it_is_well(seed):
    day = Day(seed).play(60)
    day.broken, day.placed = {"m3"}, Counter()
    day.play(40)
    assert day.accused == {"m3"}
    assert day.placed["m3"] <= 6
    day.placed.clear()
    day.play(180)
    assert day.placed["m3"] <= 4
    day.broken.clear()
    day.play(75).placed.clear()
    assert day.play(60).placed["m3"] >= 8
    assert (day.accused, day.world.out_of_service) == ({"m3"}, set())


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
    assert (day.accused, day.world.avoided) == ({"m3"}, set())


def test_a_slow_machine_is_used_when_no_other_is_free():
    day = Day(failing=0, each=40).play(60)
    day.slow = {"m3"}
    day.play(80).placed.clear()
    while not day.placed["m3"]:
        day.start()
    assert all(each.busy == each.workers for each in day.world.roster.summary() if each.name != "m3")


@pytest.mark.parametrize("culprits", [1, 5])
def test_broken_changes_whose_builds_all_fail_on_one_machine_do_not_take_it_out(culprits):
    day, others = Day(failing=0).play(60), ("m0", "m1", "m2", "m4", "m5")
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


@pytest.mark.parametrize("fate", ["scrapped", "drained"])
@pytest.mark.parametrize("seed", range(3))
def test_a_repaired_machine_returns_though_an_earlier_sick_one_cannot_be_tried(seed, fate):
    day = Day(seed, failing=0.1, each=40).play(60)
    day.broken = {"m1"}
    assert day.play(40).accused == {"m1"}
    day.world.roster.set_drained({"m1"})
    day.play(40)
    if fate == "scrapped":
        day.world.scrap("m1")
        day.world.roster.set_drained(set())
    day.slow = {"m3"}
    assert "m3" in day.play(80).world.avoided
    day.slow.clear()
    day.play(240).placed.clear()
    assert "m3" not in day.play(60).world.avoided
    assert day.placed["m3"] >= 8


def with_machines_out(*broken, **sizes):
    """A world in which those machines have just failed their way out of service, as far as they may."""
    world = World(**sizes)
    for _ in range(30):
        for machine in world.roster.machines:
            run_on(world, machine, "failed" if machine in broken else "passed")
    return world


def test_a_failing_machine_that_cannot_be_spared_is_named_and_goes_out_once_it_can():
    world = with_machines_out("m0", "m1", machines=7)
    assert (world.out_of_service, world.avoided) == ({"m0"}, {"m1"})
    world.scrap("m0")
    world.wait(1)
    assert (world.out_of_service, world.avoided) == ({"m1"}, set())
    assert "m0" not in [each.name for each in world.roster.summary()]


@pytest.mark.parametrize(("min_workers", "out"), [(14, {"m0"}), (15, set())])
def test_enough_workers_stay_in_service(min_workers, out):
    world = with_machines_out("m0", machines=8, each=2, min_workers=min_workers)
    assert (world.out_of_service, world.avoided) == (out, {"m0"} - out)


@pytest.mark.parametrize(("away", "out"), [(60, {"m0"}), (VACANT_MACHINE_KEPT_SECONDS, set())])
def test_a_restart_does_not_cure_a_machine_but_one_that_stays_away_is_forgotten(away, out):
    world = with_machines_out("m0", machines=8)
    workers = world.scrap("m0")
    world.wait(away)
    assert ("m0" in world.roster.machines) == bool(out)
    world.reports |= workers
    for name in workers:
        world.report(name, boot="2")
    assert (world.out_of_service, world.avoided, world.roster.live) == (out, set(), 32 - 4 * len(out))


@pytest.mark.parametrize(("fault", "out"), [("machine", {"m0"}), ("server", set())])
def test_a_workers_errors_take_its_machine_out_unless_a_server_is_at_fault(fault, out):
    world = World(machines=8)
    for build in range(1, 200, 2):
        if "m0" not in world.out_of_service:
            start_on(world, "m0", build)
            held = world.reports[world.worker(build)].held
            world.report(world.worker(build), held=replace(held, outcome=Lost(fault=fault, why="no")))
            world.release(build)
        start_on(world, "m1", build + 1)
        world.finish(build + 1, "passed")
    assert (world.out_of_service, world.avoided) == (out, {"m0"} - out)


def test_undraining_a_sick_machine_puts_it_back_in_service():
    world = with_machines_out("m0", machines=8)
    world.roster.set_drained({"m0"})
    assert world.out_of_service == {"m0"}
    world.roster.set_drained(set())
    assert (world.out_of_service, world.avoided, world.roster.live) == (set(), set(), 32)
