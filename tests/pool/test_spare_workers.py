"""Side builds get only the workers that no other build can use."""

from tests.pool.world import PLAIN, TREE, World
from tollgate.base.config import Job
from tollgate.core.effects import Dispatch, SideBuildRun
from tollgate.core.side_builds.lifecycle import PRIORITIES
from tollgate.core.side_builds.model import GAVE_WAY


def set_aside(world, *builds, jobs=None, is_try=True):
    jobs = jobs or world.config.jobs
    for build in builds:
        shards, priority = sum(job.shards for job in jobs), PRIORITIES["try" if is_try else "advice"]
        aside = SideBuildRun(jobs, is_try)
        world.scheduler.dispatch(
            Dispatch(build, TREE, shards, 1, priority, is_hint=True, side_build=aside), PLAIN
        )
    world.settle()


def gave_way(world):
    return [build for build, (why, _) in world.heard.lost.items() if why == GAVE_WAY]


def test_a_side_build_waits_behind_every_other():
    world = World(machines=1, each=2)
    world.dispatch(1, 2)
    set_aside(world, 10)
    world.release(1)
    assert world.held_builds() == {2: 2}
    world.release(2)
    assert world.held_builds() == {10: 2}


def test_only_as_many_give_way_as_the_queue_needs_and_the_newest_go_first():
    world = World(machines=2, each=4)
    set_aside(world, 10, 11, 12, 13)
    world.dispatch(1, 2)
    for _ in range(3):
        world.wait(0.1)
    assert gave_way(world) == [13, 12]
    world.release(13, 12)
    assert world.held_builds() == {1: 2, 2: 2, 10: 2, 11: 2}
    assert gave_way(world) == [13, 12]


def test_a_side_build_whose_worker_another_gate_has_won_gives_way_and_is_not_lost():
    world = World(machines=1, each=2)
    world.deaf.add("m0-1")
    set_aside(world, 10)
    world.report("m0-1", taken=True)
    world.settle()
    assert gave_way(world) == [10]


def test_jobs_that_do_not_vote_give_way_to_a_try_and_leave_it_the_workers():
    world, lint = World(machines=1, each=4), (Job(name="lint", command="x", voting=False),)
    set_aside(world, 10, 11, 12, 13, 14, jobs=lint, is_try=False)
    set_aside(world, 20)
    assert sorted(gave_way(world)) == [12, 13]
    world.release(13)
    world.release(12)
    assert (world.held_builds(), sorted(gave_way(world))) == ({10: 1, 11: 1, 20: 2}, [12, 13])


def test_they_do_not_give_way_to_a_try_that_could_not_run_anyway():
    world = World(machines=1, each=2)
    set_aside(world, 20, jobs=(Job(command="x", labels=("gpu",)),))
    set_aside(world, 10, is_try=False)
    world.wait(0.1)
    assert (world.held_builds(), gave_way(world)) == ({10: 2}, [])


def test_none_gives_way_while_workers_are_free():
    world = World(machines=2, each=2)
    set_aside(world, 10)
    world.dispatch(1)
    assert (world.held_builds(), gave_way(world)) == ({1: 2, 10: 2}, [])


def test_a_build_that_waits_for_a_label_stops_only_side_builds_that_hold_it():
    plain, rare = Job(name="plain", command="x"), Job(name="rare", command="x", labels=("gpu",))
    world = World(machines=1, each=5, jobs=(plain, rare))
    world.report("m0-0", labels=("gpu",))
    set_aside(world, 10, jobs=(rare,))
    set_aside(world, 11, jobs=(plain,))
    world.dispatch(1, 2)
    assert gave_way(world) == [10]
    world.release(10)
    set_aside(world, 12, jobs=(plain,))
    assert (world.held_builds(), gave_way(world)) == ({1: 2, 11: 1, 12: 1}, [10])


def test_a_try_goes_only_to_workers_that_can_seal_it():
    world = World(machines=2, each=1, shards=1, why_unsealed="isolation is off")
    set_aside(world, 10)
    set_aside(world, 11, is_try=False)
    assert world.held_builds() == {11: 1}
    free = next(name for name, report in world.reports.items() if not report.held)
    world.report(free, why_unsealed="")
    world.settle()
    assert world.held_builds() == {10: 1, 11: 1}


def test_a_side_build_may_have_more_shards_than_the_gates_builds():
    world = World(machines=2, each=4, shards=1)
    set_aside(world, 10, jobs=(Job(name="wide", command="x", shards=6),))
    for shard in range(6):
        world.end(10, shard)
    assert sorted(start.job_shard for start in world.starts) == [*range(6)]


def test_failures_of_side_builds_count_against_no_machine():
    world = World(machines=2, each=2)
    for build in range(10, 60):
        set_aside(world, build)
        world.finish(build, "failed")
    assert [
        (each.status.failures_in_a_row, [*each.status.runs]) for each in world.roster.machines.values()
    ] == [
        (0, []),
        (0, []),
    ]


def test_a_job_that_runs_alone_waits_for_no_side_build_on_its_host():
    sealed, unsealed = Job(name="sealed", command="x"), Job(name="unsealed", command="x", sealed=False)
    world = World(machines=1, each=4, jobs=(sealed, unsealed))
    set_aside(world, 10, jobs=(sealed,))
    world.scheduler.dispatch(Dispatch(1, TREE, 1, 1, 0, only=(1,)), PLAIN)
    world.settle()
    world.report(world.worker(1), has_host=True)
    world.settle()
    assert gave_way(world) == [10]
    world.release(10)
    set_aside(world, 11, jobs=(sealed,))
    assert world.held_builds() == {1: 1}


def test_a_side_build_that_runs_alone_goes_to_no_host_with_other_work():
    world = World(machines=2, each=2, shards=1)
    world.dispatch(1)
    set_aside(world, 10, 11, 12, jobs=(Job(command="x", sealed=False),), is_try=False)
    machines = {build: seats[0].machine for build, seats in world.heard.started.items()}
    assert [build for build in machines if machines[build] == machines[1]] == [1]
    assert 10 in machines
