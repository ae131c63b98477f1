"""Jobs that need some kinds of worker."""

import itertools
import random

import pytest

from tests.pool.world import PLAIN, TREE, World
from tollgate.base.config import Job
from tollgate.core.effects import Dispatch


def pool(jobs, machines, each=1):
    """Each job has one shard. A job or a machine is given by its labels, which are letters."""
    named = (Job(name=f"j{n}", command="x", labels=tuple(labels)) for n, labels in enumerate(jobs))
    world = World(len(machines), each, jobs=tuple(named))
    for name, report in world.reports.items():
        world.report(name, boot="2", labels=tuple(machines[int(report.machine[1:])]))
    return world


def scout(world, build, shard):
    world.heard.only[build] = (shard,)
    world.scheduler.dispatch(Dispatch(build, TREE, 1, 1, build, only=(shard,), is_hint=True), PLAIN)
    world.settle()


def machines_of(world, build):
    return [seat.machine for seat in world.heard.started[build]]


def test_a_build_starts_in_an_idle_pool_exactly_if_its_shards_can_all_be_seated():
    chance, started = random.Random(1), 0

    def draw(most, labels):
        return [chance.sample("abc", chance.randint(0, labels)) for _ in range(chance.randint(1, most))]

    for _ in range(1500):
        world = pool(jobs := draw(4, 2), machines := draw(6, 3))
        fits = any(
            all({*job} <= {*machine} for job, machine in zip(jobs, order, strict=True))
            for order in itertools.permutations(machines, len(jobs))
        )
        if limit := world.roster.label_limit():
            assert (bool(limit.builds), not limit.shortage) == (fits, fits), (jobs, machines)
        world.dispatch(1, avoid=tuple(chance.sample(["m0", "m1", "m2"], chance.randint(0, 2))))
        assert world.held_builds() == ({1: len(jobs)} if fits else {}), (jobs, machines)
        for job, seat in zip(jobs, world.heard.started.get(1, ()), strict=False):
            assert {*job} <= {*world.reports[seat.worker].labels}
        started += fits
    assert 300 < started < 1200


def test_plain_shards_leave_a_labelled_machine_alone_until_no_other_has_room():
    world = pool(["", "g"], ["g", ""], each=4)
    world.dispatch(1, 2)
    assert machines_of(world, 1) == machines_of(world, 2) == ["m1", "m0"]
    for build in (3, 4, 5):
        scout(world, build, 0)
    assert [machines_of(world, build) for build in (3, 4, 5)] == [["m1"], ["m1"], ["m0"]]


def test_a_build_that_waits_for_a_label_holds_up_none_that_can_do_without_and_is_not_starved():
    world = pool(["", "g"], ["g", "", ""])
    scout(world, 1, 1)
    world.dispatch(2)
    for build, shard in ((3, 0), (4, 0), (5, 0), (6, 1)):
        scout(world, build, shard)
    assert world.held_builds().keys() == {1, 3, 4}
    world.release(1)
    world.release(3)
    assert world.held_builds().keys() == {2, 4}


@pytest.mark.parametrize(
    ("jobs", "machines", "limit"),
    [
        (["", "g"], ["g", "g", "", "", "", "x"], (6, 2, "")),
        (["a", "b"], ["ab", "ab", "a", "a", ""], (4, 2, "")),
        (["", "g"], ["", "x"], (2, 0, "job j1 needs 1 with the label g, and has 0")),
        (["ab"], ["a", "b"], (0, 0, "job j0 needs 1 with the labels a and b, and has 0")),
    ],
)
def test_the_scarcest_label_sets_the_pool_s_size(jobs, machines, limit):
    found = pool(jobs, machines).roster.label_limit()
    assert (found.workers, found.builds, found.shortage) == limit


def test_the_only_machine_with_a_label_is_marked_so_and_never_taken_out_of_service():
    world = pool(["", "g"], ["g", "", "", ""])
    world.dispatch(1)
    assert [seat.is_sole for seat in world.heard.started[1]] == [False, True]
    assert [world.roster.can_spare(world.roster.machines[name], 2) for name in ("m0", "m1")] == [False, True]
