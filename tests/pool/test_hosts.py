"""Where jobs are not sealed, the pool counts hosts and not workers."""

import pytest

from tests.pool.shared_world import SharedWorld
from tests.pool.world import LEASE, World
from tollgate.base.config import Job

NO_TUNNEL = {"why_unsealed": "it can't open /dev/net/tun"}


def one_host(shards=1, **more):
    """As `up` lists it: eight workers on four machines."""
    return World(machines=4, each=2, shards=shards, host="the host", **NO_TUNNEL, **more)


@pytest.mark.parametrize(
    ("job", "traits", "live", "why"),
    [
        (Job(command="x"), {}, 8, None),
        (Job(command="x"), NO_TUNNEL, 2, "it can't open /dev/net/tun"),
        (Job(command="x", sealed=False), {}, 2, "job test has sealed = false"),
        (Job(command="x", runner="other"), NO_TUNNEL, 8, None),
        (Job(command="x", runner="other", sealed=False), {}, 2, "job test has sealed = false"),
    ],
)
def test_each_host_runs_one_job_that_is_not_sealed(job, traits, live, why):
    world = World(machines=2, each=4, jobs=(job,), **traits)
    world.dispatch(*range(1, 10))
    assert (world.roster.live, world.roster.busy_in_service, len(world.heard.started)) == (live,) * 3
    assert {*world.heard.machines(1), *world.heard.machines(2)} == {"m0", "m1"} or not why
    assert [each.rpartition("stay idle: ")[2] for each in world.roster.notices] == [why] * bool(why)


def test_machines_on_one_host_count_as_one_and_the_most_urgent_build_gets_it_next():
    world = one_host()
    world.dispatch(1, 2, priority=5)
    world.dispatch(3, priority=1)
    assert (world.roster.live, world.roster.live_machines, [*world.heard.started]) == (1, 1, [1])
    assert [(each.workers, each.spare) for each in world.roster.summary()] == [(2, 1), *[(2, 2)] * 3]
    world.release(1)
    assert world.held_builds() == {3: 1}


@pytest.mark.parametrize("is_drained", [False, True])
def test_a_spare_worker_steps_in(is_drained):
    world = one_host()
    world.roster.set_drained({"m0"}) if is_drained else world.scrap("m0")
    world.dispatch(1, 2)
    assert (world.roster.live, world.heard.machines(1), world.held_builds()) == (1, {"m1"}, {1: 1})


def test_a_new_leader_seats_the_worker_that_is_busy():
    world = one_host()
    world.roster.set_drained({"m0"})
    world.dispatch(1)
    world.lead(2, adopt=[1])
    world.dispatch(2)
    assert world.held_builds() == {1: 1}


@pytest.mark.parametrize(("hosts", "live", "most_on_a_host"), [(1, 4, 4), (2, 4, 2), (3, 4, 2), (5, 5, 1)])
def test_shards_share_a_host_only_if_there_are_too_few(hosts, live, most_on_a_host):
    world = World(machines=hosts, each=8, shards=4, **NO_TUNNEL)
    world.dispatch(1, 2)
    machines = [seat.machine for seat in world.heard.started[1]]
    assert (world.roster.live, world.held_builds()) == (live, {1: 4})
    assert max(map(machines.count, machines)) == most_on_a_host
    assert any("can't wait for each other" in each for each in world.roster.notices) == (hosts < 4)


def test_a_label_confines_a_job_that_is_not_sealed_to_its_own_hosts():
    jobs = (Job(command="x", shards=2), Job(name="engine", command="x", sealed=False, labels=("docker",)))
    world = World(machines=2, each=4, jobs=jobs)
    for name in ("m1-2", "m1-3"):
        world.report(name, labels=("docker",))
    world.dispatch(1, 2)
    assert (world.roster.live, world.held_builds(), world.worker(1, 2)) == (5, {1: 3}, "m1-2")


def test_a_host_gets_a_seat_for_each_label_that_a_build_needs():
    jobs = tuple(Job(name=label, command="x", labels=(label,)) for label in ("arm", "gpu"))
    world = World(machines=1, each=6, jobs=jobs, **NO_TUNNEL)
    for number, label in enumerate(["arm", "arm", "arm", "gpu", "gpu"]):
        world.report(f"m0-{number}", labels=(label,))
    world.dispatch(1, 2)
    assert (world.roster.live, world.held_builds()) == (2, {1: 2})


def test_spare_workers_count_towards_min_workers():
    limit = one_host(min_workers=8).roster.label_limit()
    assert (limit.workers, limit.builds, limit.shortage) == (8, 1, "")


def test_nothing_is_placed_behind_a_job_that_has_the_host_this_once():
    world = World(machines=2, each=3, shards=1)
    world.dispatch(1)
    world.report(world.worker(1), has_host=True)
    world.dispatch(*range(2, 9))
    assert len(world.heard.started) == 4
    world.report(world.worker(1), has_host=False)
    world.settle()
    assert len(world.heard.started) == 6


def test_a_gate_that_seals_keeps_off_the_host_that_another_gates_job_has_and_then_gets_its_turn():
    world = SharedWorld((1, 1), (1, 1), machines=((),), each=4, first_sealed=False)
    alone, sealing = world.leaders
    alone.want(3)
    world.wait(1)
    sealing.want(3)
    world.wait(LEASE)
    assert world.held == [1, 0] and any("another gate" in each for each in sealing.pool.notices)
    alone.finish(1)
    world.wait(1)
    assert world.held[1]
