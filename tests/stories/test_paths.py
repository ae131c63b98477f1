"""Jobs with `paths`: which of them each build runs, and what a scarce label then holds up."""

import pytest

from tests.stories.story import Story
from tollgate.base.config import Job
from tollgate.core.model import Focus
from tollgate.core.proof import controls
from tollgate.core.selection.scopes import Called


def job(name: str, **more) -> Job:
    return Job(name=name, command="test", paths=(f"{name}/**",), **more)


JOBS = (job("go", shards=2), job("py"), job("docs"))
GO, PY, DOCS, ALL = (0, 1), (2,), (3,), (0, 1, 2, 3)
WITH_GPU = (job("gpu", labels=("gpu",)), job("py"), job("docs"))


def edits(gate: Story, name: str, *files: str, **truth) -> None:
    gate.approve(name, files=files, **truth)


@pytest.mark.parametrize(
    ("files", "shards"),
    [(["docs/a"], DOCS), (["go/a", "py/b"], GO + PY), (["docs/a", "Makefile"], ALL)],
)
def test_a_build_runs_the_jobs_that_its_files_call_for(begin, policy, files, shards):
    gate = begin(policy, jobs=JOBS)
    edits(gate, "A", *files)
    assert gate.run("A").shards == shards
    gate.passes("A")
    gate.expect(merged="A")
    gate.world.check_audit()


def test_a_job_without_paths_always_runs_and_vouches_for_no_file(begin):
    gate = begin(jobs=(*JOBS, Job(name="lint", command="lint")))
    edits(gate, "A", "docs/a")
    assert gate.run("A").shards == (*DOCS, 4)
    gate.passes("A")
    edits(gate, "B", "Makefile")
    assert gate.run("AB").shards == (*ALL, 4)
    gate.play()


def test_a_build_runs_the_jobs_of_the_changes_ahead_until_those_land(begin):
    gate = begin(jobs=JOBS)
    edits(gate, "A", "go/a")
    edits(gate, "B", "docs/b")
    assert gate.run("AB").shards == GO + DOCS
    gate.passes("A", "AB")
    edits(gate, "C", "docs/c")
    assert gate.run("ABC").shards == DOCS
    gate.play()


def test_a_test_of_main_runs_every_job(begin):
    gate = begin(jobs=JOBS)
    gate.pushes_to_main("X", files=["docs/x"])
    edits(gate, "A", "docs/a")
    assert (gate.run("").shards, gate.run("A").shards) == (ALL, DOCS)
    gate.passes("A")
    gate.expect(merged="A")


def test_main_is_not_called_green_until_each_job_has_passed_since_a_push_from_outside(begin):
    gate = begin(jobs=JOBS, workers=4)
    gate.pushes_to_main("X")
    for name, file, health in [("A", "docs/a", "unknown"), ("B", "go/b", "unknown"), ("C", "py/c", "green")]:
        edits(gate, name, file)
        gate.play()
        assert gate.world.state.shown_health == health


def test_nor_once_the_change_that_showed_it_red_has_gone(begin):
    gate = begin(jobs=JOBS)
    edits(gate, "A", "py/a")
    while gate.world.state.health != "red":
        gate.shard_ends(run := gate.workers.runs[0], run.shards[0], "failed")
        gate.wait(10)
    gate.withdraw("A")
    edits(gate, "B", "docs/b")
    gate.play()
    assert (gate.change("B").state, gate.world.state.shown_health) == ("merged", "unknown")


def test_a_first_change_that_conflicts_holds_up_no_docs_while_another_job_is_red(begin, policy):
    gate = begin(policy, jobs=JOBS)
    gate.pushes_to_main("X", effect="breaks", files=["py/x"], shard=PY[0])
    edits(gate, "A", "py/a")
    gate.play(rounds=6)
    gate.withdraw("A")
    gate.play(rounds=6)
    assert gate.world.state.health == "red"
    edits(gate, "B", "docs/b", conflicts_with="X")
    edits(gate, "C", "docs/c")
    gate.play(rounds=8)
    gate.expect(merged="C", failed="B", withdrawn="A")
    gate.pushes_to_main("Y", repairs="X")


def test_a_failed_tree_is_retried_with_the_same_jobs_after_main_has_moved(begin):
    gate = begin(jobs=JOBS)
    edits(gate, "A", "go/a")
    edits(gate, "B", "docs/b")
    gate.fails("AB")
    gate.passes("A")
    gate.play(rounds=1)
    assert {each.skipped for each in gate.builds("AB")} == {PY}
    assert {each.skipped for each in gate.builds("-B")} == {PY}
    gate.play()
    gate.expect(merged="AB")


def test_a_narrower_pass_does_not_carry_a_tree_that_has_failed(begin):
    gate = begin("wide", jobs=JOBS)
    edits(gate, "A", "go/a")
    edits(gate, "B", "py/b")
    gate.passes("A")
    edits(gate, "C", "docs/c")
    gate.fails("AB")
    narrow = gate.run("ABC")
    assert narrow.shards == PY + DOCS
    gate.passes(narrow)
    gate.expect(merged="A", queued="BC")
    gate.play()
    assert gate.world.state.builds[gate.change("B").build].skipped in (DOCS, ())


def test_a_narrower_pass_on_the_same_base_carries_no_failure_either(begin):
    """Two changes ahead may undo each other, so that a later diff is smaller."""
    gate = begin("wide", jobs=JOBS)
    edits(gate, "A", "go/a")
    gate.world.scopes_at_once = False
    for name in "BCD":
        edits(gate, name, f"docs/{name}")
    answer_with(gate, "docs")
    gate.fails("A")
    gate.passes("AB", "ABC", "ABCD")
    gate.expect(queued="ABCD")
    gate.world.scopes_at_once = True
    for name in "BCD":
        gate.withdraw(name)
    gate.play()


def test_a_retry_runs_the_jobs_that_have_failed_even_if_its_diff_seems_smaller(begin):
    gate = begin(jobs=JOBS)
    edits(gate, "A", "go/a", "docs/a")
    gate.world.scopes_at_once = False
    gate.fails("A")
    while gate.running == ["-A"]:
        answer_with(gate, "docs")
        gate.passes("-A")
    answer_with(gate, "docs")
    assert gate.run("A").shards == GO + DOCS
    gate.world.scopes_at_once = True
    gate.play()


def answer_with(gate: Story, *jobs: str) -> None:
    world = gate.world
    while world.leader.to_scope:
        world.gate.scoped(world.now, world.leader.to_scope.pop().build, Called(frozenset(jobs)))
    gate.settle()


@pytest.mark.parametrize("ending", ["verdict", "withdrawal", "push"])
def test_the_job_that_failed_a_commit_runs_again_though_a_new_diff_would_not_call_for_it(begin, ending):
    gate = begin(jobs=JOBS)
    edits(gate, "A", "go/a")
    edits(gate, "B", "docs/b")
    if ending == "push":
        gate.pause()
    gate.passes("A")
    gate.fails("AB")
    if ending == "push":
        gate.pushes_to_main("A")
        gate.resume()
    else:
        gate.is_convicted("AB") if ending == "verdict" else gate.withdraw("B")
        gate.approve("B")
    gate.play()
    gate.expect(merged="AB")
    assert gate.world.state.builds[gate.change("B").build].skipped == PY


def test_controls_and_the_rebuilds_of_a_verdict_run_the_suspects_jobs(begin, policy):
    gate = begin(policy, jobs=JOBS)
    edits(gate, "A", "py/a", effect="breaks")
    gate.play()
    gate.expect(failed="A")
    gate.next_round()
    assert gate.rebuilds
    runs = [run for id, runs in gate.workers.history.items() for run in runs if gate.name(id)]
    assert {run.shards for run in runs} == {PY}
    assert "-A" in {gate.name(run.build) for run in runs}
    gate.world.check_audit()


def test_a_control_that_starts_before_its_suspects_build_has_the_same_jobs(begin):
    gate = begin(jobs=JOBS)
    gate.world.scopes_at_once = False
    edits(gate, "A", "py/a")
    gate.planner.controls.start_round(front := gate.world.state.front, 0, 1)
    gate.settle()
    gate.world.scope(gate.world.leader.to_scope.pop())
    assert [each.shard_numbers for each in controls.of(gate.world.state, front)] == [[*PY]]
    gate.world.scopes_at_once = True
    gate.settle()
    gate.play()


@pytest.mark.parametrize(("only", "shards"), [((), PY), ((0, 2), PY), ((0,), (0,))])
def test_a_short_run_leaves_out_needless_jobs_unless_it_asks_for_no_other(begin, only, shards):
    gate = begin(jobs=JOBS)
    edits(gate, "A", "py/a")
    scout = gate.planner.start(
        gate.world.state.front, "scout", 0, "a hint", only=only, focus=Focus(("test",))
    )
    gate.settle()
    assert gate.workers.history[scout.id][0].shards == shards
    gate.play()


def test_a_new_leader_takes_over_a_narrow_build(begin):
    gate = begin(jobs=JOBS)
    edits(gate, "A", "py/a")
    gate.fail_over()
    gate.passes("A")
    gate.expect(merged="A")
    assert gate.runs == 1


def test_quick_docs_do_not_shorten_the_learnt_run_time(begin):
    gate = begin(jobs=JOBS)
    for name, file, seconds in [("A", "go/a", 600), *((each, "docs/a", 1) for each in "BCDEF")]:
        edits(gate, name, file)
        gate.wait(seconds)
        gate.passes(*gate.running)
    assert gate.world.state.trend.median_run_seconds == 600


def with_gpus(gate: Story, count: int) -> Story:
    for place, node in enumerate(gate.workers.nodes.values()):
        node.labels = ("gpu",) * (place < count)
    gate.fail_over(jobs=WITH_GPU)
    return gate


def test_a_missing_label_pauses_only_once_the_first_change_needs_it(begin, policy):
    gate = with_gpus(begin(policy), 0)
    edits(gate, "A", "docs/a")
    edits(gate, "B", "gpu/b")
    edits(gate, "C", "py/c")
    assert gate.paused is None
    gate.passes("A")
    assert "job gpu needs 1 with the label gpu, and has 0" in gate.paused
    gate.withdraw("B")
    gate.play()
    gate.expect(merged="AC", withdrawn="B")


def test_a_scarce_label_does_not_limit_builds_that_do_not_need_it(begin, policy):
    gate = with_gpus(begin(policy, window_start=20), 1)
    for name in "ABCDEF":
        edits(gate, name, f"py/{name}")
    assert gate.planner.capacity == 20
    assert {"A", "ABCDEF"} <= {*gate.running}
    gate.play()


def test_builds_that_waited_for_a_label_go_without_it_once_that_change_has_landed(begin, policy):
    gate = with_gpus(begin(policy, window_start=20), 1)
    gate.play()
    gate.world.scopes_at_once = False
    edits(gate, "A", "gpu/a")
    for name in "BCDEFGH":
        edits(gate, name, f"py/{name}")
    gate.world.scopes_at_once = True
    gate.play()
    gate.expect(merged="ABCDEFGH")
    on_gpu = [id for id, runs in gate.workers.history.items() if gate.name(id) and 0 in runs[0].shards]
    assert len(on_gpu) <= 2


def test_a_pool_that_is_too_small_for_every_job_still_lands_what_fits(begin):
    gate = begin(jobs=JOBS)
    gate.has_workers(1)
    edits(gate, "A", "docs/a")
    gate.passes("A")
    edits(gate, "B", "go/b")
    assert "job go needs 2, and has 1" in gate.paused
    gate.has_workers(2)
    gate.passes("AB")
    gate.expect(merged="AB")


def test_min_workers_holds_even_for_docs(begin):
    gate = begin(jobs=JOBS, min_workers=5)
    gate.has_workers(4)
    edits(gate, "A", "docs/a")
    assert "4 live, 5 needed" in gate.paused
    gate.has_workers(5)
    gate.passes("A")
