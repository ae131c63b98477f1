"""Following a placed build to its end, whatever its workers and cells do."""

import pytest
from msgspec.structs import replace

from tests.pool.world import LEASE, PLAIN, TREE, World
from tollgate.base.config import Job
from tollgate.core.effects import Dispatch
from tollgate.core.health.hangs import UNLEARNT, HangLimit
from tollgate.core.model import Symptom
from tollgate.core.outcomes import Lost, Passed
from tollgate.protocol.connection import silence_seconds


def test_shards_count_across_the_jobs_in_order():
    world = World(jobs=(Job(name="lint", command="a"), Job(name="unit", command="b", shards=2)))
    world.dispatch(1)
    assert sorted((order.held.shard, order.job.name, order.job_shard) for order in world.starts) == [
        (0, "lint", 0),
        (1, "unit", 0),
        (2, "unit", 1),
    ]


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
    forged = replace(world.reports[world.worker(1)].held, outcome=Passed(tree=TREE, seconds=1))
    world.report("m1-3", held=forged)
    world.settle()
    assert world.heard.outcomes(1) == []
    assert world.reports["m1-3"].held is None


@pytest.mark.parametrize("other", [{"build": 2}, {"shard": 1}])
def test_a_result_for_another_build_or_shard_is_no_pass(other):
    world = World()
    world.dispatch(1, 2)
    held = replace(world.reports[world.worker(1)].held, outcome=Passed(tree=TREE, seconds=1))
    world.report(world.worker(1), held=replace(held, **other))
    assert world.heard.outcomes(1) == world.heard.outcomes(2) == []
    assert list(world.heard.lost) == [1]


@pytest.mark.parametrize("end", ["hangs up", "falls silent", "comes back empty", "reports an abort"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_worker_that_gave_notice_is_held_against_no_tree_and_no_machine(end, fails_over):
    world = World()
    world.dispatch(1)
    world.report(name := world.worker(1), leaving=True)
    if fails_over:
        world.lead(2, adopt=[1])
    if end == "comes back empty":
        world.report(name, boot="2", held=None, leaving=False)
    elif end == "reports an abort":
        world.report(
            name, held=replace(world.reports[name].held, outcome=Lost(fault="tree", why="cut short"))
        )
    else:
        world.reconciler.gone("c1", name, silent=end == "falls silent")
    world.wait(LEASE)
    assert (world.heard.lost, world.heard.aborted) == ({1: (f"worker {name} was shut down", None)}, {})
    assert not any(machine.status.failures_in_a_row for machine in world.roster.machines.values())


def test_a_leaving_worker_may_finish_its_shard_and_gets_no_other():
    world = World(machines=1, each=2, shards=1)
    world.dispatch(1)
    world.report(name := world.worker(1), leaving=True)
    world.finish(1, "passed")
    assert world.roster.free == 1
    world.dispatch(2, 3)
    assert world.heard.outcomes(1) == ["passed"]
    assert list(world.heard.started) == [1, 2] and world.worker(2) != name


def test_an_offer_that_meets_a_leaving_worker_is_lost_and_the_next_goes_to_another():
    world = World(machines=1, each=2, shards=1)
    world.dispatch(1, settle=False)
    world.scheduler.place()
    _, name, _ = world.orders.pop()
    world.report(name, leaving=True)
    world.settle()
    world.release(1)
    world.dispatch(2)
    assert world.worker(2) != name and world.heard.lost[1][1] is None


def test_a_late_result_of_a_lost_build_is_not_passed_on():
    world = World()
    world.dispatch(1)
    world.reconciler.gone("c1", world.worker(1), silent=True)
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
    world.reconciler.heard("c1", idle)
    world.reconciler.heard("c1", replace(idle, boot="0", serial=99))
    world.reconciler.gone("c1", "m0-0", silent=False)
    world.wait(2 * LEASE)
    assert not world.heard.lost
    assert world.roster.live == 8


def test_a_worker_that_restarts_on_another_cell_is_taken_up_once_its_old_link_ends():
    world = World()
    world.dispatch(1)
    world.report(world.worker(1), "c2", boot="2", held=None)
    assert not world.heard.lost
    world.reconciler.gone("c1", world.worker(1), silent=True)
    assert "came back without its shard" in world.heard.lost[1][0]
    assert world.roster.workers[world.worker(1)].cell == "c2"


@pytest.mark.parametrize("comes_back", [True, False])
@pytest.mark.parametrize("reports_again", [False, True])
def test_a_namesake_waits_while_a_busy_worker_looks_for_another_cell(comes_back, reports_again):
    world = World(shards=1)
    world.dispatch(1)
    name = world.worker(1)
    world.reconciler.heard("c2", namesake := replace(world.reports[name], boot="2", held=None))
    world.reconciler.cut("c1")
    if reports_again:
        world.reconciler.heard("c2", namesake)
    world.wait(LEASE / 2)
    assert not world.heard.lost
    if comes_back:
        world.report(name, "c3")
    world.wait(LEASE)
    assert (world.roster.workers[name].cell, 1 in world.heard.lost) == (
        ("c3", False) if comes_back else ("c2", True)
    )


def test_an_offer_that_is_not_accepted_blames_no_machine_and_the_next_goes_to_other_workers():
    world = World(machines=2, each=2)
    world.deaf.add("m0-0")
    world.dispatch(1)
    assert not world.heard.started
    world.wait(LEASE)
    world.release(1)
    world.dispatch(2)
    assert world.heard.machines(2) == {"m1"}
    assert world.heard.lost[1][1] is None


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


def test_a_late_acknowledgement_leaves_the_workers_next_build_alone():
    world = World(machines=1, each=2)
    world.dispatch(1, 2)
    world.finish(1, "passed")
    world.store()
    assert world.held_builds() == {2: 2}


def test_a_result_names_the_tree_that_the_worker_ran():
    world = World()
    world.dispatch(1)
    name, ending = world.worker(1), Passed(tree="b" * 40, seconds=1)
    world.report(name, held=replace(world.reports[name].held, outcome=ending))
    assert [result.tree for result in world.heard.results[1]] == ["b" * 40]


def test_a_workers_error_loses_the_build():
    world = World()
    world.dispatch(1)
    name = world.worker(1)
    world.report(name, held=replace(world.reports[name].held, outcome=Lost(fault="machine", why="no disk")))
    assert world.heard.lost == {1: (f"worker {name}: no disk", None)}


def test_a_worker_that_dies_after_its_result_loses_nothing():
    world = World()
    world.dispatch(1)
    world.end(1, 0)
    world.reconciler.gone("c1", world.worker(1), silent=False)
    world.wait(LEASE)
    assert not world.heard.lost


def test_a_leader_that_hears_no_cell_loses_no_build_until_it_does():
    world = World()
    world.dispatch(1)
    world.reconciler.cut("c1")
    for _ in range(3):
        world.reconciler.tick(LEASE, blind=True)
    assert not world.heard.lost
    world.wait(LEASE)
    assert list(world.heard.lost) == [1]


def test_the_workers_of_a_cell_that_fell_silent_are_missed_one_lease_after_its_last_word():
    world = World()
    world.reconciler.cut("c1", silent=True)
    world.reconciler.tick(LEASE - silence_seconds(LEASE) - 0.1, blind=True)
    assert world.reconciler.roster.live
    world.reconciler.tick(0.2, blind=True)
    assert not world.reconciler.roster.live


def test_symptoms_are_passed_on_once_though_reports_are_lost_and_again_to_a_new_leader():
    world = World()
    world.dispatch(1)
    name, symptoms = world.worker(1), (Symptom(0, 1, "a"), Symptom(0, 2, "b"), Symptom(0, 3, None))
    for count in (2, 2, 3):
        world.report(name, held=replace(world.reports[name].held, symptoms=symptoms[:count]))
    assert world.heard.symptoms.pop(1) == list(symptoms)
    world.lead(2, adopt=[1])
    assert world.heard.symptoms[1] == list(symptoms)


def test_a_slow_start_is_passed_on_once_and_so_is_its_end():
    world = World()
    world.dispatch(1)
    name = world.worker(1)
    for preparing in (True, True, False, False):
        world.report(name, held=replace(world.reports[name].held, preparing=preparing))
    assert world.heard.preparing == [(1, 0, True), (1, 0, False)]


def test_a_build_of_some_shards_holds_only_their_workers_and_keeps_their_numbers():
    world = World(shards=4)
    world.heard.only[1] = (1, 3)
    world.scheduler.dispatch(Dispatch(1, TREE, 2, 1, 0, only=(1, 3)), PLAIN)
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


def test_workers_that_restart_lose_their_build_once_and_not_after_their_result():
    world = World()
    world.dispatch(1, 2)
    world.end(2, 0)
    for name in (world.worker(1, 0), world.worker(1, 1), world.worker(2, 0)):
        world.report(name, boot="2", held=None)
    assert list(world.heard.lost) == [1]


def test_a_build_is_never_offered_again():
    world = World()
    world.dispatch(1, settle=False)
    world.scheduler.place()
    world.deaf.add(world.orders[0][1])
    world.settle()
    world.wait(LEASE)
    assert (len(world.starts), list(world.heard.lost)) == (1, [1])
