"""Faults that other merge queues have had in the field. Each test's name starts with the fault."""

import random

import msgspec
import pytest

from tests.stories.test_failed_pushes import pass_trial
from tollgate.base.errors import Conflict, Unavailable
from tollgate.core import records as r


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_landed_is_not_what_was_tested__old_branches_keep_newer_work(begin, policy, method):
    gate = begin(policy, repo={"merge_method": method})
    for name in "ABC":
        gate.write(name)
    gate.approve("X")
    gate.play()
    gate.approve(*"ABC")
    gate.play()
    assert gate.origin.content() == set("XABC")
    passed = {gate.workers.history[gate.change(name).build][0].tree for name in "XABC"}
    assert {gate.origin.commits[commit] for commit in gate.origin.line[1:]} == passed


def test_half_a_batch_lands__a_change_and_its_repair_land_together_or_not_at_all(begin, policy):
    gate = begin(policy)
    gate.approve("A", effect="breaks")
    gate.approve("B", repairs="A")
    gate.play()
    assert gate.commits in (["AB"], ["B"])


def test_skipped_job_taken_for_a_pass__every_shard_of_the_attempt_must_pass(begin):
    gate = begin(shards=4)
    gate.approve(*"AB")
    run, other = gate.run("A"), gate.run("AB")
    for shard in range(3):
        gate.shard_ends(run, shard, "passed")
    gate.world.report_result(run, run.results[2])
    gate.world.report_result(run, other.end(3, "passed", 0))
    gate.settle()
    gate.expect(queued="AB")
    gate.world.report_result(other, other.results[3])
    gate.passes("A", "AB")


@pytest.mark.parametrize("wrong", [{"worker": "w59"}, {"tree": "another"}, {"shard": 2}, {"shard": -1}])
def test_skipped_job_taken_for_a_pass__a_misaddressed_result_is_dropped(gate, wrong):
    gate.approve("A")
    run = gate.run("A")
    gate.shard_ends(run, 0, "passed")
    result = msgspec.structs.replace(run.results[0], shard=1, worker=run.seats[1].worker)
    gate.world.report_result(run, msgspec.structs.replace(result, **wrong))
    gate.settle()
    gate.expect(queued="A")
    gate.passes("A")


def test_head_moves_around_the_approval__only_the_approved_commit_lands(gate):
    gate.approve("A")
    gate.write("N", on="A")
    with pytest.raises(Conflict, match="use a new key"):
        gate.world.approve("N", gate.change("A").key)
    gate.passes("A")
    assert gate.origin.content() == {"A"}


def test_approvals_vanish__they_outlive_a_crash_during_an_outage_of_the_host(begin, policy):
    gate, names = begin(policy), "ABCDEFGHIJKLMNOPQRST"
    gate.approve(*names)
    gate.origin.down = True
    gate.fail_over()
    with pytest.raises(Unavailable):
        gate.approve("U")
    gate.play()
    gate.expect(queued=names)
    gate.origin.down = False
    gate.settle()
    gate.approve("U")
    gate.play()
    assert "".join(gate.commits) == names + "U"


def test_tidying_fails_after_the_merge__a_push_without_its_record_merges_once(gate):
    gate.approve(*"AB")
    gate.holding_pushes = True
    gate.passes("A")
    gate.world.push(gate.world.leader)
    gate.holding_pushes = False
    gate.fail_over()
    gate.expect(merged="A", queued="B")
    gate.passes("AB")
    assert (gate.commits, gate.runs) == (["A", "B"], 2)


@pytest.mark.parametrize("rewind", [False, True])
def test_direct_push_during_a_build__all_builds_are_void_and_nobody_is_blamed(begin, policy, rewind):
    gate = begin(policy)
    gate.approve("X")
    gate.play()
    gate.approve(*"ABC")
    before = list(gate.workers.runs)
    gate.write("Y")
    gate.origin.commit(gate.origin.tree("" if rewind else "XY"))
    outside = gate.origin.main
    gate.poll()
    assert gate.world.state.outside_push[0] == outside
    assert not set(before) & set(gate.workers.runs)
    gate.passes(*before)
    gate.expect(merged="X", queued="ABC")
    gate.play()
    assert outside in gate.origin.line
    assert gate.origin.content() == set("ABC" if rewind else "XYABC")


def test_cancelling_does_not_cancel__late_passes_of_a_withdrawn_change_land_nothing(gate):
    gate.approve(*"ABC")
    late = gate.run("AB"), gate.run("ABC")
    gate.withdraw("B")
    gate.passes(*late, "A")
    gate.expect(merged="A", withdrawn="B", queued="C")
    gate.passes("AC")
    assert gate.commits == ["A", "C"]


def test_cancelling_does_not_cancel__passes_from_before_the_withdrawal_land_nothing(gate):
    gate.approve(*"ABC")
    gate.passes("AB", "ABC")
    gate.withdraw("B")
    gate.passes("A", "AC")
    assert gate.commits == ["A", "C"]


def test_duplicates__one_entry_one_landing_one_verdict(gate):
    gate.approve("A")
    key, run = gate.change("A").key, gate.run("A")
    for again in (key, key, "another key"):
        assert gate.world.approve("A", again).id == gate.ids["A"]
    for shard in (0, 0, 1, 0, 1, 1):
        gate.world.report_start(run)
        gate.shard_ends(run, shard, "passed")
    gate.fail_over()
    for again in (key, "another key"):
        assert gate.world.approve("A", again).state == "merged"
    assert [len(gate.records(kind)) for kind in (r.Approved, r.Landed)] == [1, 1]
    assert len(gate.builds("A")[0].results) == 2


def test_lost_result__a_new_leader_takes_it_when_it_is_sent_again(gate):
    gate.approve("A")
    run = gate.run("A")
    gate.shard_ends(run, 0, "passed")
    gate.world.report_result(run, run.end(1, "passed", 0))
    gate.fail_over()
    gate.expect(queued="A")
    gate.shard_ends(run, 1, "passed")
    assert (gate.commits, gate.runs) == (["A"], 1)


def test_everyone_is_ejected__a_broken_shared_service_pauses_the_gate_and_blames_nobody(begin, policy):
    gate, names = begin(policy, workers=200), [f"C{number}" for number in range(30)]
    gate.approve(*names[:20])
    gate.play(flaky=lambda: True, rounds=3)
    gate.approve(*names[20:])
    gate.play(flaky=lambda: True, rounds=6)
    assert "main itself fails" in gate.paused
    gate.expect(queued="".join(names))
    gate.play()
    gate.expect(merged="".join(names))
    assert gate.paused is None


def test_everyone_is_ejected__a_pass_from_before_the_outage_does_not_clear_main(begin, policy):
    gate = begin(policy, max_carry=1)
    gate.approve(*"AB")
    gate.passes("AB")
    gate.play(flaky=lambda: True, rounds=5)
    gate.expect(queued="AB")
    gate.play()
    gate.expect(merged="AB")


def test_flakes_cause_rebuild_storms__changes_keep_landing_and_the_window_recovers(begin, policy):
    gate, chance = begin(policy, workers=120), random.Random(1)
    gate.approve(*(f"C{number}" for number in range(130)))
    gate.play(flaky=lambda: chance.random() < 0.2, rounds=6)
    landed, window = len(gate.origin.content()), gate.window
    assert landed > 0
    gate.play()
    assert gate.window >= window
    assert gate.runs < 130 * 12
    state = gate.world.state
    cancelled = [build for build in state.builds.values() if build.state == "cancelled" and build.seats]
    wasted = sum((build.ended_at - build.started_at) * len(build.seats) for build in cancelled)
    assert sum(period.wasted_seconds for period in state.trend.periods) == wasted


def test_asking_again_is_refused__a_failed_commit_may_be_approved_anew(gate):
    gate.approve("A")
    first = gate.change("A")
    gate.fails("A")
    gate.fails_again("A")
    gate.approve("A")
    gate.passes(*"A" * 7)
    assert (first.state, gate.change("A").state) == ("failed", "merged")
    assert [build.state for build in gate.builds("A")] == ["failed"] * 8 + ["passed"] * 7


@pytest.mark.parametrize("policy", ["wide", "scouted"])
@pytest.mark.parametrize("behind", ["", "BC"])
def test_asking_again_is_refused__one_flake_fails_nothing_and_stays_on_record(begin, policy, behind):
    gate = begin(policy)
    gate.approve("A", *behind)
    gate.fails("A", test="flaky")
    gate.play()
    gate.expect(merged="A" + behind)
    assert gate.builds("A")[0].failure.test == "flaky"


def test_asking_again_is_refused__a_change_that_always_fails_has_few_tries(begin, policy):
    gate = begin(policy)
    gate.approve("B", effect="breaks")
    gate.play()
    gate.expect(failed="B")
    assert gate.runs == 8


@pytest.mark.parametrize("clash", [{"conflicts_with": "A"}, {"effect": "breaks", "only_with": "A"}])
@pytest.mark.parametrize(("effect", "merged", "failed"), [("none", "A", "B"), ("breaks", "B", "A")])
def test_unclear_blame__a_clash_with_a_neighbour_waits_for_its_verdict(
    begin, policy, clash, effect, merged, failed
):
    gate = begin(policy)
    gate.approve("A", effect=effect)
    gate.approve("B", **clash)
    if "AB" in gate.running:
        gate.fails("AB")
    gate.expect(queued="AB")
    gate.play()
    gate.expect(merged=merged, failed=failed)


def test_livelock__only_the_bad_change_and_the_later_of_a_pair_fail(begin, policy):
    gate = begin(policy)
    gate.approve(*"AB")
    gate.approve("C", effect="breaks")
    gate.approve(*"DE")
    gate.approve("F", effect="breaks", only_with="G")
    gate.approve("G")
    gate.play()
    gate.expect(merged="ABDEF", failed="CG")
    assert gate.runs <= 7 * 6


@pytest.mark.confirm_first
def test_worthless_builds_keep_running__a_failure_frees_every_worker_behind_it(begin):
    gate = begin(workers=156, shards=4, window_start=39)
    gate.approve(*"ABC", *(f"D{number}" for number in range(36)))
    doomed = {run for run in gate.workers.runs if gate.name(run.build).startswith("ABCD")}
    assert len(doomed) == 36
    gate.fails("ABC")
    assert not doomed & set(gate.workers.runs)
    assert len(gate.running) == 39 and gate.running[:5] == ["-C", "-C", "A", "AB", "ABC"]
    gate.play()


def test_leaked_machines__a_placement_that_comes_after_the_cancellation_is_sent_back(gate):
    world = gate.world
    for number in range(1000):
        gate.write(name := f"C{number}")
        change = world.approve(name, name)
        world.step()
        world.merge(world.leader.merges.pop())
        world.step()
        world.withdraw(change.id)
        world.leader.place()
        (run,) = gate.workers.runs
        world.step()
        if number % 50 == 0:
            world.archive_ended(100)
            world.step()
            world.take_snapshot()
            gate.fail_over()
        assert not world.report_start(run)
        gate.settle()
        assert not gate.workers.busy


def test_job_never_ends__a_hang_fails_its_change_and_a_lost_worker_blames_nobody(begin, policy):
    gate = begin(policy)
    gate.approve("A")
    gate.approve("B", effect="hangs")
    gate.loses("A")
    gate.loses("A", machine_died=False)
    gate.play()
    gate.expect(merged="A", failed="B")
    assert gate.change("B").reason == "timeout"


def test_host_refuses_the_merge__the_pause_is_visible_and_retries_are_spaced_out(gate):
    gate.origin.refuses = {"*"}
    gate.approve(*"AB")
    gate.passes("AB", "A")
    for _ in range(600):
        gate.wait(1)
        assert "hook declined" in gate.paused
    assert 10 < len(gate.records(r.LandingIntended)) < 30
    gate.origin.refuses = set()
    gate.wait(30)
    assert (gate.commits, gate.runs, gate.paused) == (["A", "B"], 2, None)


def test_host_refuses_the_merge__the_one_refused_change_can_be_withdrawn(begin, policy):
    gate = begin(policy)
    gate.origin.refuses = {"B"}
    gate.approve(*"ABC")
    gate.pause()
    gate.play()
    gate.resume()
    gate.wait(30)
    gate.expect(merged="A", queued="BC")
    pass_trial(gate)
    assert gate.paused.startswith(f"the origin refused to take change {gate.ids['B']}: hook declined")
    gate.withdraw("B")
    gate.play()
    gate.expect(merged="AC", withdrawn="B")


def test_unapproved_change_lands_inside_another__the_approval_says_what_it_covers(gate):
    gate.write("A")
    gate.approve("B", on="A")
    assert gate.change("B").covers == ("B", "A")
    with pytest.raises(Conflict, match="already inside queued change"):
        gate.approve("A")
    gate.passes("B")
    assert gate.commits == ["AB"]


def test_unapproved_change_lands_inside_another__a_failed_parent_cannot_return(gate):
    gate.approve("A")
    gate.approve("B", on="A")
    gate.fails("A")
    gate.fails_again("A")
    gate.expect(failed="AB")
    assert gate.commits == []


def test_stack_cut_by_the_window__every_layer_lands_once_in_order(begin, policy):
    gate, names = begin(policy, window_start=5, window_ceiling=5), "ABCDEFG"
    for parent, name in zip((None, *names), names, strict=False):
        gate.approve(name, on=parent)
    gate.play()
    assert "".join(gate.commits) == names


def test_urgent_fix_goes_first__it_lands_while_the_paused_queue_keeps_its_order(begin, policy):
    gate, names = begin(policy, workers=200), [f"C{number}" for number in range(40)]
    gate.approve(*names)
    gate.pause()
    displaced = {build.id for build in gate.world.state.builds.values() if build.kind == "chain"}
    gate.approve("R")
    gate.promote("R", urgent=True)
    assert not displaced & gate.world.state.live_builds
    gate.play()
    gate.expect(merged="R", queued="".join(names))
    assert [record.changes for record in gate.records(r.Promoted)] == [(gate.ids["R"],)]
    gate.resume()
    gate.play()


def test_no_explanation__each_restart_has_its_cause_and_each_verdict_its_build(gate):
    gate.approve(*"ABC")
    gate.fails("AB")
    gate.fails_again("AB")
    gate.passes("A", "AC")
    state = gate.world.state
    cancelled, deciding = state.builds_of(gate.change("C"))
    first, _, again, *_ = state.builds_of(gate.change("B"))
    assert cancelled.note == f"change {gate.ids['B']} failed in build {first.id}"
    assert gate.change("B").build == again.id
    assert (deciding.id, deciding.why) == (gate.change("C").build, f"replaces build {cancelled.id}")
    assert (deciding.base, state.members(deciding)) == (gate.origin.line[0], [gate.ids["A"], gate.ids["C"]])
