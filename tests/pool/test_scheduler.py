"""The scheduler against workers in memory, so that each message can be held back, repeated or forged."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.pool.listener import Recorder
from tollgate.base.config import Config, Job, Repo
from tollgate.core.effects import Dispatch
from tollgate.core.hangs import UNLEARNT, HangLimit
from tollgate.core.model import Symptom
from tollgate.pool.quarantine import FIRST_QUARANTINE_SECONDS
from tollgate.pool.scheduler import Scheduler
from tollgate.protocol.messages import Ending, Limit, Report, Start

LEASE = 10
TREE = "a" * 40


class World:
    def __init__(self, machines=2, each=4, shards=2, jobs=None):
        self.config = Config(repo=Repo(url="x"), jobs=jobs or (Job(command="x", shards=shards),))
        self.heard = Recorder()
        self.reports = {
            f"m{m}-{w}": Report(worker=f"m{m}-{w}", machine=f"m{m}", boot="1", serial=0)
            for m in range(machines)
            for w in range(each)
        }
        self.deaf = set()
        self.starts = []
        self.lead(1)

    def lead(self, epoch, adopt=()):
        self.orders = []
        self.scheduler = Scheduler(self.config, epoch, self.heard, lambda *order: self.orders.append(order))
        self.roster = self.scheduler.roster
        self.scheduler.adopt(map(self.heard.record, adopt))
        for name in self.reports.keys() - self.deaf if self.deaf else self.reports:
            self.report(name)
        self.settle()

    def report(self, name, cell="c1", **changes):
        self.reports[name] = replace(self.reports[name], serial=self.reports[name].serial + 1, **changes)
        self.scheduler.heard(cell, self.reports[name])

    def settle(self):
        self.scheduler.place()
        while self.orders:
            cell, name, order = self.orders.pop(0)
            held = self.reports[name].held
            if name in self.deaf:
                continue
            if isinstance(order, Start):
                self.starts.append(order)
                self.report(name, cell, held=held or order.held)
            elif held and held.build == order.build:
                self.report(
                    name, cell, held=replace(held, limit=order.limit) if isinstance(order, Limit) else None
                )
            self.scheduler.place()

    def dispatch(self, *builds, priority=0, avoid=(), attempt=1, settle=True):
        for build in builds:
            self.scheduler.dispatch(Dispatch(build, TREE, self.config.shards, attempt, priority, avoid), None)
        if settle:
            self.settle()

    def release(self, *builds):
        for build in builds:
            self.scheduler.release(build)
        self.settle()

    def worker(self, build, shard=0):
        return self.heard.seat(build, shard).worker

    def end(self, build, shard, outcome="passed"):
        name = self.worker(build, shard)
        ending = Ending(tree=TREE, outcome=outcome, seconds=1)
        self.report(name, held=replace(self.reports[name].held, ending=ending))

    def finish(self, build, outcome):
        for shard in range(self.config.shards):
            self.end(build, shard, outcome if shard == 0 else "passed")
        self.release(build)

    def store(self):
        self.scheduler.acknowledge(self.scheduler.unacknowledged)
        self.settle()

    def wait(self, seconds):
        self.scheduler.tick(seconds)
        self.settle()

    def held_builds(self):
        return Counter(report.held.build for report in self.reports.values() if report.held)


def test_a_build_gets_all_its_shards_or_none():
    world = World(machines=1, each=3)
    world.dispatch(1, 2)
    assert world.held_builds() == {1: 2}
    world.release(1)
    assert world.held_builds() == {2: 2}


def test_the_lowest_priority_is_served_first_and_a_repeat_changes_only_that():
    world = World(machines=1, each=2)
    world.dispatch(1)
    world.dispatch(2, priority=5)
    world.dispatch(3, priority=7)
    world.dispatch(1, 3, priority=1)
    world.release(1)
    world.release(3)
    world.release(2)
    assert list(world.heard.started) == [1, 3, 2]
    assert len(world.starts) == 6


def test_shards_count_across_the_jobs_in_order():
    world = World(jobs=(Job(name="lint", command="a"), Job(name="unit", command="b", shards=2)))
    world.dispatch(1)
    assert sorted((order.held.shard, order.job.name, order.job_shard) for order in world.starts) == [
        (0, "lint", 0),
        (1, "unit", 0),
        (2, "unit", 1),
    ]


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


def test_a_result_holds_its_worker_until_it_is_stored_and_counts_once():
    world = World()
    world.dispatch(1)
    for _ in range(3):
        world.end(1, 0, "failed")
    world.settle()
    assert world.held_builds() == {1: 2}
    world.store()
    assert world.held_builds() == {1: 1}
    assert world.heard.outcomes(1) == ["failed"]


def test_a_result_from_a_worker_that_was_not_asked_is_stopped_unheard():
    world = World()
    world.dispatch(1)
    forged = replace(
        world.reports[world.worker(1)].held, ending=Ending(tree=TREE, outcome="passed", seconds=1)
    )
    world.report("m1-3", held=forged)
    world.settle()
    assert world.heard.outcomes(1) == []
    assert world.reports["m1-3"].held is None


@pytest.mark.parametrize("other", [{"build": 2}, {"shard": 1}])
def test_a_result_for_another_build_or_shard_is_no_pass(other):
    world = World()
    world.dispatch(1, 2)
    held = replace(world.reports[world.worker(1)].held, ending=Ending(tree=TREE, outcome="passed", seconds=1))
    world.report(world.worker(1), held=replace(held, **other))
    assert world.heard.outcomes(1) == world.heard.outcomes(2) == []
    assert list(world.heard.lost) == [1]


def test_a_late_result_of_a_lost_build_is_not_passed_on():
    world = World()
    world.dispatch(1)
    world.scheduler.gone("c1", world.worker(1), silent=True)
    world.wait(LEASE)
    world.end(1, 0)
    world.end(1, 1)
    assert world.heard.lost[1][1] == "m0"
    assert world.heard.outcomes(1) == []
    world.release(1)
    assert not world.roster.busy


def test_an_old_report_from_a_cell_that_was_paused_changes_nothing():
    world = World()
    idle = world.reports["m0-0"]
    world.dispatch(1)
    world.report("m0-0", "c2")
    world.scheduler.heard("c1", idle)
    world.scheduler.heard("c1", replace(idle, boot="0", serial=99))
    world.scheduler.gone("c1", "m0-0", silent=False)
    world.wait(2 * LEASE)
    assert not world.heard.lost
    assert world.roster.live == 8


def test_a_worker_that_restarts_on_another_cell_is_taken_up_once_its_old_link_ends():
    world = World()
    world.dispatch(1)
    world.report(world.worker(1), "c2", boot="2", held=None)
    assert not world.heard.lost
    world.scheduler.gone("c1", world.worker(1), silent=True)
    assert "came back without its shard" in world.heard.lost[1][0]
    assert world.roster.workers[world.worker(1)].cell == "c2"


def test_an_offer_that_is_not_accepted_goes_to_other_workers_and_loses_nothing():
    world = World(machines=2, each=2)
    world.deaf.add("m0-0")
    world.dispatch(1)
    assert not world.heard.started
    world.wait(LEASE)
    assert world.heard.machines(1) == {"m1"}
    assert not world.heard.lost


def test_a_start_that_arrives_after_the_release_is_stopped():
    world = World(machines=1, each=2)
    world.dispatch(1, settle=False)
    world.scheduler.place()
    world.scheduler.release(1)
    assert len(world.roster.busy) == 2
    world.settle()
    assert len(world.starts) == 2
    assert not world.held_builds() and not world.roster.busy


def test_a_placement_that_the_core_refuses_is_stopped():
    world = World()
    world.heard.refused.add(1)
    world.dispatch(1)
    assert len(world.starts) == 2
    assert not world.held_builds()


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


def test_a_retry_on_the_same_machines_moves_each_shard():
    world = World(machines=2, each=1)
    world.dispatch(1)
    world.release(1)
    world.dispatch(2, attempt=2, avoid=(world.heard.started[1][0].machine,))
    assert world.worker(2) != world.worker(1)


def test_a_retry_does_not_go_to_the_only_free_machine_if_that_one_fails_everything():
    world = World(machines=2, each=2)
    world.dispatch(1)
    for build in (2, 3, 4):
        world.dispatch(build)
        world.finish(build, "failed")
    world.dispatch(5, attempt=2)
    world.finish(1, "passed")
    assert world.heard.machines(5) == world.heard.machines(1)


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
    world.wait(FIRST_QUARANTINE_SECONDS)
    assert world.roster.live == 32
    play(world, range(100, 200), lambda machine: False)
    assert not world.roster.quarantined


@pytest.mark.parametrize("rate", [0.05, 0.3, 0.7, 1.0])
def test_failures_that_fall_everywhere_take_no_machine_out(rate):
    world, chance = World(machines=8), random.Random(2)
    play(world, range(200), lambda machine: False)
    play(world, range(200, 3000), lambda machine: chance.random() < rate)
    assert not world.roster.quarantined


def test_a_machine_that_dies_once_under_many_builds_is_not_taken_out():
    world = World(machines=2, each=24)
    play(world, range(50), lambda machine: False)
    world.dispatch(*range(50, 74))
    for number in range(24):
        world.scheduler.gone("c1", f"m0-{number}", silent=False)
    world.wait(LEASE)
    assert len(world.heard.lost) == 12
    assert not world.roster.quarantined


def test_a_build_is_placed_once_and_not_at_all_once_released():
    world = World(machines=1, each=4)
    world.dispatch(1)
    world.dispatch(1)
    world.dispatch(2, settle=False)
    world.release(2)
    assert len(world.starts) == 2


def test_a_late_acknowledgement_leaves_the_workers_next_build_alone():
    world = World(machines=1, each=2)
    world.dispatch(1, 2)
    world.finish(1, "passed")
    world.store()
    assert world.held_builds() == {2: 2}


def test_a_result_names_the_tree_that_the_worker_ran():
    world = World()
    world.dispatch(1)
    name, ending = world.worker(1), Ending(tree="b" * 40, outcome="passed", seconds=1)
    world.report(name, held=replace(world.reports[name].held, ending=ending))
    assert [result.tree for result in world.heard.results[1]] == ["b" * 40]


def test_a_workers_error_loses_the_build():
    world = World()
    world.dispatch(1)
    name = world.worker(1)
    world.report(name, held=replace(world.reports[name].held, error="no disk"))
    assert world.heard.lost == {1: (f"worker {name}: no disk", None)}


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


def test_a_worker_that_dies_after_its_result_loses_nothing():
    world = World()
    world.dispatch(1)
    world.end(1, 0)
    world.scheduler.gone("c1", world.worker(1), silent=False)
    world.wait(LEASE)
    assert not world.heard.lost


def test_a_leader_that_hears_no_cell_loses_no_build_until_it_does():
    world = World()
    world.dispatch(1)
    world.scheduler.cut("c1")
    for _ in range(3):
        world.scheduler.tick(LEASE, blind=True)
    assert not world.heard.lost
    world.wait(LEASE)
    assert list(world.heard.lost) == [1]


def test_a_build_that_fails_on_every_shard_is_one_strike():
    world = World(machines=1, each=4, shards=4)
    world.dispatch(1)
    for shard in range(4):
        world.end(1, shard, "failed")
    assert world.scheduler._health.doubtful(1) == []


def test_a_worker_between_cells_is_offered_nothing():
    world = World(machines=1, each=2)
    world.scheduler.gone("c1", "m0-0", silent=False)
    world.dispatch(1)
    assert not world.held_builds()


def test_quarantines_leave_three_quarters_of_the_machines_and_enough_workers():
    roster = World(machines=8, each=2).roster
    assert roster.can_spare("m0", 14) and not roster.can_spare("m0", 15)
    for name in ("m0", "m1"):
        roster.set_quarantined(name, "it fails")
    assert not roster.can_spare("m2", 2)


def test_symptoms_are_passed_on_once_though_reports_are_lost_and_again_to_a_new_leader():
    world = World()
    world.dispatch(1)
    name, symptoms = world.worker(1), (Symptom(0, 1, "a"), Symptom(0, 2, "b"), Symptom(0, 3, None))
    for count in (2, 2, 3):
        world.report(name, held=replace(world.reports[name].held, symptoms=symptoms[:count]))
    assert world.heard.symptoms.pop(1) == list(symptoms)
    world.lead(2, adopt=[1])
    assert world.heard.symptoms[1] == list(symptoms)


def test_a_build_of_some_shards_holds_only_their_workers_and_keeps_their_numbers():
    world = World(shards=4)
    world.heard.only[1] = (1, 3)
    world.scheduler.dispatch(Dispatch(1, TREE, 2, 1, 0, only=(1, 3)), None)
    world.settle()
    assert sorted((start.held.shard, start.job_shard) for start in world.starts) == [(1, 1), (3, 3)]
    world.end(1, 3)
    world.lead(2, adopt=[1])
    world.end(1, 1)
    assert [result.shard for result in world.heard.results[1]] == [3, 1]
    assert not world.heard.lost


def test_a_build_that_started_before_anything_was_learnt_gets_the_limit_though_the_order_is_lost():
    world = World()
    world.dispatch(1, 2)
    name = world.worker(2)
    assert world.reports[name].held.limit == UNLEARNT
    world.heard.limit = HangLimit(100, 10)
    world.end(1, 0)
    world.orders.clear()
    world.report(name)
    world.settle()
    assert world.reports[name].held.limit == HangLimit(100, 10)
    world.heard.limit = HangLimit(101, 10)
    world.end(2, 0)
    assert not world.orders


def test_copies_of_one_tree_go_to_different_machines():
    world = World(machines=2, each=6)
    world.dispatch(1)
    world.lead(2, adopt=[1])
    world.dispatch(2, attempt=2)
    assert world.heard.machines(1).isdisjoint(world.heard.machines(2))


def test_a_copy_waits_for_another_machine_and_lets_other_builds_pass():
    world = World(machines=2, each=6)
    world.dispatch(1)
    (first,) = world.heard.machines(1)
    for build in (2, 3, 4):
        world.scheduler.dispatch(Dispatch(build, f"tree {build}", 2, 1, 0, (first,)), None)
    world.dispatch(5)
    world.scheduler.dispatch(Dispatch(6, "tree 6", 2, 1, 9), None)
    world.settle()
    assert 5 not in world.heard.started and world.heard.machines(6) == {first}
    world.scheduler.dispatch(Dispatch(7, "tree 7", 2, 1, 9, (first,)), None)
    world.release(2)
    assert first not in world.heard.machines(5)


def test_a_copy_shuns_the_machines_where_the_first_seems_to_hang():
    world = World(machines=3, each=2, shards=1)
    world.dispatch(1, 2)
    (third,) = {"m0", "m1", "m2"} - world.heard.machines(1) - world.heard.machines(2)
    for build in (3, 4):
        world.scheduler.dispatch(Dispatch(build, f"tree {build}", 1, 1, 0, prefer=(third,)), None)
    for name in (world.worker(1), world.worker(2)):
        world.report(name, held=replace(world.reports[name].held, symptoms=(Symptom(0, 9, None),)))
    world.dispatch(5)
    assert 5 not in world.heard.started
    world.release(3)
    assert world.heard.machines(5) == {third}


def test_copies_that_share_machines_put_each_shard_on_another():
    world = World(machines=2, each=3, shards=2)
    for build in (8, 9):
        world.scheduler.dispatch(Dispatch(build, f"tree {build}", 1, 1, 0, prefer=(f"m{build % 2}",)), None)
    for build in (1, 2):
        world.scheduler.dispatch(Dispatch(build, TREE, 2, 1, 0, prefer=("m0", "m1")), None)
    world.settle()
    assert all(world.heard.seat(1, shard).machine != world.heard.seat(2, shard).machine for shard in (0, 1))
