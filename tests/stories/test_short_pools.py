"""A pool that is smaller than all the jobs, or lacks a label, stops only for what the first change needs."""

import pytest

from tests.stories.story import Story
from tests.stories.test_job_edits import jobs, queue_edit
from tests.stories.test_paths import edits, job, with_gpus
from tollgate.core import records as r

GO_AND_WEB = (job("go", shards=2), job("web", shards=2))


def test_docs_do_not_wait_for_a_label_that_only_a_landed_change_needed(begin, policy):
    gate = with_gpus(begin(policy), 2)
    gate.play()
    edits(gate, "A", "gpu/a")
    edits(gate, "B", "docs/b")
    gate.planner.start(gate.planner.extend(gate.world.state.front, gate.change("B")), "chain", 0, "told to")
    gate.settle()
    gate.passes("A")
    assert "AB" in gate.running
    for node in [each for each in gate.workers.nodes.values() if each.labels]:
        gate.workers.restart(node)
        gate.workers.detach(node)
    gate.settle()
    gate.wait(60)
    assert gate.paused is None
    gate.play()
    gate.expect(merged="AB")


def test_changes_that_each_fit_the_pool_land_though_they_do_not_fit_together(begin, policy):
    gate = begin(policy, jobs=GO_AND_WEB, window_start=4)
    gate.has_workers(4)
    gate.world.scopes_at_once = False
    for name, folder in zip("ABCD", ["go", "web"] * 2, strict=True):
        edits(gate, name, f"{folder}/{name}")
    front = gate.world.state.front
    gate.planner.start(gate.planner.extend(front, gate.change("B")), "chain", 0, "told to")
    gate.world.scopes_at_once = True
    gate.has_workers(3)
    gate.play()
    gate.expect(merged="ABCD")
    assert "too_few_workers" not in {each.kind for each in gate.records(r.PauseChanged)}


def test_a_build_of_every_job_holds_nothing_up_in_a_pool_that_can_not_run_it(begin, policy):
    gate = begin(policy, jobs=GO_AND_WEB)
    gate.has_workers(3)
    gate.planner.controls.send_canary()
    edits(gate, "A", "go/a")
    gate.passes("A")
    gate.expect(merged="A")


def test_a_proof_that_no_longer_fits_plans_few_builds_and_holds_nothing_up():
    gate = Story(jobs_file=jobs(test=4), workers=4)
    gate.approve("B", effect="breaks")
    queue_edit(gate, jobs(test=1))
    gate.waive("E")
    while gate.change("E").state == "queued":
        gate.play(rounds=1)
    assert gate.change("B").confirmation == "pending"
    gate.has_workers(2)
    planned = len(gate.records(r.Planned))
    for _ in range(100):
        gate.wait(100)
    assert len(gate.records(r.Planned)) - planned <= 2
    gate.approve("C")
    gate.passes("EC")
    gate.expect(merged="EC", failed="B")
    gate.has_workers(4)
    gate.the_end()


@pytest.mark.parametrize("flakes", [False, True])
def test_a_waived_edit_lands_in_a_pool_that_is_too_small_for_mains_jobs(begin, policy, flakes):
    gate = begin(policy, jobs_file=jobs(test=4))
    gate.has_workers(2)
    gate.approve("A")
    queue_edit(gate, jobs(test=2))
    gate.waive("E")
    assert "2 live, 4 needed" in gate.paused
    gate.promote("E", urgent=True)
    if flakes:
        gate.fails("E")
        assert "main's must tell whether it is to blame" in gate.paused
    gate.play()
    assert gate.commits == ["E", "A"]


def test_a_waiver_of_a_change_that_edits_no_job_ends_no_pause(begin):
    gate = begin(jobs_file=jobs(test=4))
    gate.has_workers(2)
    gate.approve("A")
    gate.waive("A")
    assert "2 live, 4 needed" in gate.paused
    gate.has_workers(4)
    gate.play()


def test_min_workers_holds_for_a_waived_edit_too(begin):
    gate = begin(jobs_file=jobs(test=4), min_workers=3)
    gate.has_workers(2)
    queue_edit(gate, jobs(test=2))
    gate.waive("E")
    assert "2 live, 3 needed" in gate.paused
    gate.has_workers(3)
    gate.play()


def test_an_edit_that_is_too_wide_keeps_no_workers_from_the_change_ahead(begin, policy):
    gate = begin(policy, jobs_file=jobs(test=1), workers=4)
    gate.approve("A")
    queue_edit(gate, jobs(test=8))
    gate.loses("A")
    gate.passes("A")
    assert "it edits the jobs, and the pool has too few workers: 4 live, 8 needed" in gate.paused
    gate.withdraw("E")


def test_an_edit_that_adds_shards_gets_its_seats_on_a_host_where_jobs_run_alone(begin):
    gate = begin(jobs_file=jobs(test=1), workers=4, machines=1)
    for node in gate.workers.nodes.values():
        node.why_unsealed = "it has no namespaces"
    gate.fail_over()
    queue_edit(gate, jobs(test=3))
    gate.play(rounds=5)
    gate.expect(merged="E")


def test_the_pause_says_how_to_land_a_repair_that_depends_on_a_queued_change(begin):
    gate = begin(jobs_file=jobs(test=1))
    gate.edits_jobs("X", "[[")
    gate.pushes_to_main("X")
    gate.approve("P")
    queue_edit(gate, jobs(test=2), on="P")
    gate.waive("E")
    gate.promote("E", urgent=True)
    assert "Change 2 depends on change 1, which no jobs can test. Withdraw that stack" in gate.paused
    for name in "EP":
        gate.withdraw(name)
    gate.approve("E")
    gate.waive("E")
    gate.promote("E", urgent=True)
    gate.play()
    assert gate.commits[-1] == "EP"


def test_a_waiver_ends_with_an_edit_ahead_even_if_another_undoes_that(begin, policy):
    gate = begin(policy, jobs_file=jobs(old=1))
    queue_edit(gate, jobs(old=2), "A")
    queue_edit(gate, f"{jobs(old=1)}# As it was.\n", "B", on="A")
    queue_edit(gate, jobs(new=1), "W", on="B", effect="breaks", found_by="old")
    gate.waive("W")
    gate.play()
    gate.expect(merged="AB", failed="W")
