"""The plain speculative chain. The situations are those that Zuul's scheduler is tested in."""

import pytest

from tollgate.base.config import Queue
from tollgate.base.errors import Conflict
from tollgate.core import records as r


def test_changes_are_built_in_parallel_and_land_in_order(gate):
    gate.approve(*"ABC")
    assert gate.running == ["A", "AB", "ABC"]
    gate.passes("A", "AB", "ABC")
    assert (gate.commits, gate.runs) == (["A", "B", "C"], 3)


def test_a_later_pass_waits_for_the_changes_ahead(gate):
    gate.approve(*"ABC")
    gate.passes("ABC", "AB")
    gate.expect(queued="ABC")
    gate.passes("A")
    assert gate.commits == ["A", "B", "C"]
    assert len(gate.records(r.Landed)) == 1


def test_the_change_behind_a_failure_is_rebuilt_without_it(gate):
    gate.approve(*"AB")
    gate.fails("A")
    assert gate.builds("AB")[0].state == "cancelled"
    gate.fails_again("A")
    gate.passes("B")
    gate.expect(merged="B", failed="A")
    assert (gate.change("A").build, gate.change("A").reason) == (gate.builds("A")[2].id, "tests")


def test_one_failed_shard_at_the_head_cancels_all_behind_it_at_once(gate):
    gate.approve(*"ABC")
    gate.fails("A")
    assert gate.running == ["-A", "A", "B", "BC"]
    gate.fails_again("A")
    gate.passes("B", "BC")
    gate.expect(merged="BC", failed="A")


@pytest.mark.confirm_first
def test_a_failure_in_the_middle_waits_for_its_verdict_and_spares_those_ahead(gate):
    gate.approve(*"ABC")
    gate.fails("AB")
    assert gate.running == ["-B", "A", "AB", "AC"]
    gate.fails_again("AB")
    gate.expect(queued="ABC")
    gate.passes("A", "AC")
    gate.expect(merged="AC", failed="B")
    assert gate.runs == 11


@pytest.mark.confirm_first
def test_a_change_that_failed_on_a_failing_one_gets_a_fresh_build(gate):
    gate.approve(*"ABC")
    gate.fails("AB")
    gate.fails("A")
    assert gate.running == ["-A", "A", "B", "BC"]
    gate.fails("B")
    gate.fails_again("A")
    gate.fails_again("B")
    gate.passes("C")
    gate.expect(merged="C", failed="AB")
    assert gate.runs == 22


@pytest.mark.confirm_first
def test_a_second_failed_shard_restarts_nothing(gate):
    gate.approve(*"ABC")
    run = gate.run("A")
    gate.shard_ends(run, 0, "failed")
    gate.shard_ends(run, 1, "failed")
    gate.fails_again("A")
    gate.passes("B", "BC")
    gate.expect(merged="BC", failed="A")
    assert gate.runs == 12


@pytest.mark.confirm_first
def test_the_window_bounds_the_chain_and_follows_the_verdicts(begin):
    gate = begin(window_start=2, window_floor=1, window_ceiling=2)
    gate.approve(*"AB")
    gate.approve("C", on="B")
    assert gate.running == ["A", "AB"]
    gate.fails("A")
    gate.fails_again("A")
    assert (gate.window, gate.running) == (1, ["B"])
    gate.passes("B")
    assert gate.window == 2
    gate.passes("BC")
    assert gate.window == 2
    gate.expect(merged="BC", failed="A")


def test_a_child_that_fails_with_its_parent_shrinks_the_window_again_as_in_zuul(begin):
    gate = begin(window_start=4, window_floor=1)
    gate.approve("A")
    gate.approve("B", on="A")
    gate.approve("C")
    gate.fails("A")
    gate.fails_again("A")
    gate.expect(failed="AB", queued="C")
    assert gate.window == 1
    gate.passes("C")
    assert gate.window == 2


@pytest.mark.confirm_first
def test_the_window_shrinks_once_and_before_the_rebuild_while_a_verdict_waits_for_main(begin):
    gate = begin(window_start=6, window_floor=1)
    gate.approve(*"ABCDEF")
    gate.fails("A")
    gate.fail_over()
    assert (gate.window, gate.running) == (3, ["-A", "A", "B", "BC"])
    gate.fails_again("A")
    gate.expect(failed="A", queued="BCDEF")
    assert (gate.window, gate.running) == (3, ["B", "BC", "BCD"])
    gate.play()


@pytest.mark.confirm_first
def test_a_build_that_a_shrunken_window_left_outside_survives_a_restart(begin):
    gate = begin(window_start=4, window_floor=1, window_divisor=3)
    gate.approve(*"ABCD")
    gate.fails("AB")
    assert gate.window == 4
    gate.passes("A")
    gate.fails_again("AB")
    gate.fail_over()
    assert (gate.window, gate.running) == (1, ["AC", "ACD"])
    gate.passes("AC", "ACD")
    gate.expect(merged="ACD", failed="B")


def test_a_new_configured_start_leaves_a_learnt_window_alone(gate):
    gate.approve(*"ABC")
    gate.passes("A")
    gate.fail_over(queue=Queue(policy="classic", window_start=1, window_floor=1))
    assert gate.window == 21
    gate.passes("AB", "ABC")
    assert gate.runs == 3


def test_a_lower_ceiling_shrinks_the_window_and_restarts_nothing(begin):
    gate = begin(window_start=2, window_floor=2, window_ceiling=2)
    gate.approve(*"AB")
    gate.fail_over(queue=Queue(policy="classic", window_start=1, window_floor=1, window_ceiling=1))
    assert (gate.window, gate.running) == (1, ["A", "AB"])
    gate.passes("A", "AB")
    assert gate.runs == 2


def test_a_conflict_runs_no_job_and_names_its_paths(gate):
    gate.approve("A")
    gate.approve("B", conflicts_with="A")
    gate.approve("C")
    assert gate.running == ["A", "AC"]
    gate.passes("A", "AC")
    gate.expect(merged="AC", failed="B")
    build = gate.world.state.builds[gate.change("B").build]
    assert build.reason == "conflict"
    assert gate.world.state.candidates[build.candidate].conflicts == ("both.txt",)


def test_a_stack_falls_with_its_first_change(gate):
    gate.approve("A")
    gate.approve("B", on="A")
    gate.approve("C", on="B")
    gate.fails("A")
    gate.fails_again("A")
    gate.expect(failed="ABC")
    assert [gate.change(name).reason for name in "ABC"] == ["tests", "parent", "parent"]


def test_a_failed_stack_in_the_middle_spares_its_neighbours(begin, policy):
    gate = begin(policy)
    gate.approve("A")
    gate.approve("B", effect="breaks")
    gate.approve("C", on="B")
    gate.approve("D", after="C")
    gate.approve("E")
    gate.play()
    gate.expect(merged="AE", failed="BCD")
    assert [gate.change(name).reason for name in "BCD"] == ["tests", "parent", "parent"]


def test_withdrawing_the_middle_change_lets_the_others_land(gate):
    gate.approve(*"ABC")
    gate.withdraw("B")
    assert gate.running == ["A", "AC"]
    gate.passes("A", "AC")
    gate.expect(merged="AC", withdrawn="B")


def test_withdrawing_the_head_fails_what_is_stacked_on_it(begin, policy):
    gate = begin(policy)
    gate.approve("A")
    gate.approve("B", on="A")
    gate.approve("C", on="B")
    gate.approve("D")
    gate.withdraw("A")
    gate.play()
    gate.expect(merged="D", failed="BC", withdrawn="A")


def test_a_withdrawal_stops_the_build_and_may_be_repeated(gate):
    gate.approve("A")
    gate.withdraw("A")
    gate.withdraw("A")
    assert (gate.running, gate.commits) == ([], [])
    assert len(gate.records(r.Withdrawn)) == 1


def test_a_change_that_has_merged_cannot_be_withdrawn_or_promoted(gate):
    gate.approve("A")
    gate.passes("A")
    for request in (gate.withdraw, gate.promote):
        with pytest.raises(Conflict, match="it is merged"):
            request("A")


def test_a_promotion_takes_queued_parents_along(gate):
    gate.approve(*"AB")
    gate.approve("C", on="B")
    approved_at = gate.change("C").approved_at
    gate.wait(60)
    gate.promote("C")
    assert gate.running == ["B", "BC", "BCA"]
    gate.passes("B", "BC", "BCA")
    assert gate.commits == ["B", "C", "A"]
    assert gate.change("C").approved_at == approved_at


def test_promoting_the_head_restarts_nothing(gate):
    gate.approve(*"ABC")
    gate.promote("A")
    gate.passes("A", "AB", "ABC")
    assert gate.runs == 3


def test_the_first_failed_shard_frees_the_others_and_the_verdict_waits(gate):
    gate.approve(*"AB")
    gate.fails("AB")
    assert gate.running == ["-B", "A", "AB"] and len(gate.workers.jobs) == 3 * 2
    gate.fails_again("AB")
    gate.expect(queued="AB")
    gate.passes("A")
    gate.expect(merged="A", failed="B")


def test_a_lost_build_is_run_again_elsewhere(gate):
    gate.approve("A")
    lost = gate.loses("A")
    assert lost.seats[0].machine not in {seat.machine for seat in gate.run("A").seats}
    gate.passes("A")
    gate.expect(merged="A")


def test_a_build_that_is_always_lost_is_retried_ever_more_slowly_and_never_blamed(gate):
    gate.approve("A")
    for _ in range(4):
        gate.loses("A", machine_died=False)
    assert gate.running == []
    for _ in range(40):
        gate.wait(30)
        gate.loses("A", machine_died=False)
    gate.expect(queued="A")
    gate.wait(30)
    gate.passes("A")


def test_a_short_pool_serves_the_front_first(begin):
    gate = begin(workers=4)
    gate.approve(*"ABCD")
    assert gate.running == ["A", "AB"]
    gate.loses("A", machine_died=False)
    assert gate.running == ["A", "AB"]
    gate.play()
    assert gate.commits == ["A", "B", "C", "D"]


def test_a_new_leader_finishes_the_running_builds(begin, policy):
    gate = begin(policy)
    gate.approve(*"ABC")
    running = list(gate.workers.runs)
    gate.shard_ends(gate.run("A"), 0, "passed")
    gate.fail_over()
    assert set(running) <= set(gate.workers.runs)
    gate.play()
    gate.expect(merged="ABC")
    assert len(gate.builds("A")) == 1


def test_a_new_leader_ends_a_build_whose_last_result_alone_was_stored(gate):
    gate.approve("A")
    *others, last = (run := gate.run("A")).shards
    for shard in others:
        gate.shard_ends(run, shard, "passed")
    gate.world.report_result(run, run.end(last, "passed", 1))
    gate.world.step(keep=lambda _: 1)
    assert not gate.records(r.Landed)
    gate.fail_over()
    gate.expect(merged="A")


def test_a_refused_push_is_no_test_failure(gate):
    gate.origin.refuses = {"*"}
    gate.approve("A")
    gate.passes("A")
    gate.expect(queued="A")
    assert "hook declined" in gate.paused
    gate.origin.refuses = set()
    gate.wait(30)
    assert (gate.commits, gate.runs, gate.paused) == (["A"], 1, None)
