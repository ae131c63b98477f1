"""Neither an outage of the test system nor a red main fails a change, whichever tests the job selects."""

import pytest

from tests.stories.test_proposals import start, withdraw_the_rest
from tollgate.core import records as r
from tollgate.core.health.main_watch import likely_fix
from tollgate.core.policy import Idle
from tollgate.core.proof.control_planner import RETRY_SECONDS

any_job = pytest.mark.parametrize("selective", [False, True])


def everything_fails():
    return True


def test_a_verdict_names_its_control_which_ended_before_the_deciding_build_began(gate):
    gate.approve("A")
    gate.fails("A")
    gate.fails_again("A")
    (control, *later), change = gate.builds("-A"), gate.change("A")
    (rejected,) = gate.records(r.Rejected)
    assert (change.state, change.control, change.note) == ("failed", control.id, "")
    assert rejected.first_failure == gate.builds("A")[0].id
    assert rejected.last_control in {each.id for each in later}
    assert control.ended_index < gate.world.state.builds[change.build].started_index
    assert f"Build {control.id} passed without it." in change.evidence[1]
    assert "same tests" not in " ".join(change.evidence)


def test_an_outage_that_ends_before_the_control_starts_blames_nobody(gate):
    gate.approve("A")
    gate.fails("A")
    gate.passes("-A")
    gate.expect(queued="A")
    gate.passes("A", "A")
    gate.expect(merged="A")


def test_quick_controls_do_not_run_without_end_beside_a_slow_deciding_build(gate):
    gate.approve("A")
    gate.fails("A", "A")
    for _ in range(10):
        gate.passes(*(name for name in gate.running if name == "-A"))
        gate.wait(1)
    assert len(gate.builds("-A")) == 6
    gate.fails(*gate.running)
    gate.passes("-A")
    gate.expect(failed="A")


def test_in_a_pool_of_one_build_the_control_runs_first(begin):
    gate = begin(workers=2)
    gate.approve("A", effect="breaks")
    gate.approve("B")
    gate.fails("A")
    gate.passes(*(name for name in gate.running if name == "B"))
    assert gate.running == ["-A"]
    gate.passes("-A")
    assert gate.running == ["A"]
    gate.fails("A")
    gate.play()
    gate.expect(failed="A", merged="B")


def test_a_control_that_flakes_is_run_again(gate):
    gate.approve("A", effect="breaks")
    gate.fails("A", "-A", "A")
    assert (gate.paused, gate.running) == (None, [])
    gate.wait(RETRY_SECONDS)
    assert gate.running == ["-A"] * 3
    gate.play()
    assert (gate.change("A").state, gate.change("A").note) == ("failed", "")


def test_a_control_is_stopped_once_its_suspect_has_passed(gate):
    gate.approve(*"AB")
    gate.fails("AB")
    gate.passes("AB", "AB")
    assert gate.running == ["A"]
    gate.passes("A")


@any_job
@pytest.mark.parametrize("names", ["A", "ABCDEFGH"])
def test_an_outage_is_a_pause_and_its_failures_are_excused(begin, policy, selective, names):
    gate = begin(policy, selective=selective)
    gate.approve(*names)
    gate.play(everything_fails, rounds=12)
    assert "main itself fails" in gate.paused
    gate.expect(queued=names)
    failed = [build for build in gate.world.state.builds.values() if build.failure]
    gate.play()
    gate.expect(merged=names)
    assert all(build.excused for build in failed)


@any_job
def test_a_break_that_an_outage_hid_still_fails_its_change(begin, policy, selective):
    gate = begin(policy, selective=selective)
    gate.approve("A")
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.play(everything_fails, rounds=6)
    gate.play()
    gate.expect(merged="AC", failed="B")
    assert (gate.change("B").because_of, gate.change("B").note) == ((), "")


def test_a_red_main_that_passes_alone_is_a_pause_and_only_a_real_fix_is_shown(begin, policy):
    gate = begin(policy, selective=True)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve(*"ABC", touches="X")
    gate.approve("D")
    gate.play(rounds=10)
    assert "main itself fails" in gate.paused and likely_fix(gate.world.state) is None
    gate.approve("F", touches="X", repairs="X")
    gate.play(rounds=4)
    gate.expect(queued="ABCDF")
    assert likely_fix(gate.world.state) is gate.change("F")
    gate.promote("F")
    gate.play()
    gate.expect(merged="ABCDF")


@pytest.mark.parametrize("others", ["landed", "queued"])
def test_tests_that_fail_without_a_change_pause_the_gate_until_it_is_withdrawn(begin, policy, others):
    gate = begin(policy, selective=True, selects_tests=True)
    gate.pushes_to_main("X", effect="breaks")
    if others == "landed":
        gate.approve("B")
        gate.play()
    gate.approve("A", touches="X")
    gate.play(rounds=10)
    assert f"the tests that change {gate.ids['A']} selects" in gate.paused
    if others == "queued":
        gate.approve("B")
    gate.withdraw("A")
    gate.play()
    gate.expect(merged="B", withdrawn="A")


def test_a_change_with_no_tests_does_not_clear_an_outage(begin, policy):
    gate = begin(policy, selective=True)
    gate.approve(*"AD")
    for _ in range(12):
        gate.wait(600)
        for run in list(gate.workers.runs):
            if run in gate.workers.runs and "A" in gate.world.diff(run):
                gate.shard_ends(run, 0, "failed")
            elif run in gate.workers.runs:
                gate.passes(run)
    gate.expect(queued="AD")
    gate.play()
    gate.expect(merged="AD")


def test_the_queue_is_built_again_once_a_retest_outlasts_the_failures(gate):
    gate.approve(*"ABC")
    gate.play(everything_fails, rounds=7)
    gate.wait(60)
    assert gate.running == ["-A", "A"]
    gate.wait(1000)
    assert gate.paused and gate.running == ["-A", "A", "AB", "ABC"]
    gate.fails("AB")
    gate.fails_again("AB")
    gate.passes("-A", "A", "AC")
    gate.expect(merged="AC", failed="B")


def test_a_control_outlives_its_leader_and_the_archive(gate):
    gate.approve(*"AB")
    gate.fails("AB")
    gate.passes("-B")
    gate.world.archive_ended(100)
    gate.fail_over()
    gate.is_convicted("AB")
    gate.passes("A")
    gate.expect(merged="A", failed="B")
    assert len([planned for planned in gate.records(r.Planned) if planned.subject]) == 6


def test_a_break_that_has_landed_unseen_is_no_pause_for_those_that_do_not_select_it(begin):
    gate = begin(selective=True, selects_tests=True)
    gate.approve("A")
    gate.passes("A")
    gate.approve("B", effect="breaks", tested_with="A")
    gate.passes("AB")
    gate.approve("C", effect="breaks")
    gate.approve("D")
    gate.play(rounds=1)
    gate.fails(*(name for name in gate.running if name == "-C"))
    gate.play()
    gate.expect(merged="ABD", failed="C")
    assert "red_main" not in [pause.kind for pause in gate.records(r.PauseChanged)]


def test_an_outage_ends_though_a_break_has_lately_landed_unseen(begin, policy):
    gate = begin(policy, selective=True, selects_tests=True)
    gate.approve("A")
    gate.play()
    gate.pushes_to_main("X", effect="breaks", tested_with="B")
    gate.approve("B")
    gate.passes(*gate.workers.runs)
    gate.approve("C", effect="breaks")
    gate.approve("D")
    gate.play(everything_fails, rounds=8)
    gate.play()
    gate.expect(merged="ABD", failed="C")


def test_a_policy_may_keep_several_controls_running(gate):
    gate.approve(*"AB")
    gate.fails("AB")
    suspect = gate.world.state.candidates[gate.builds("AB")[0].candidate]
    for _ in range(2):
        gate.planner.suspect(suspect, 1, copies=3)
        gate.settle()
        assert gate.running.count("-B") == 3
        gate.planner.cancel(gate.builds("-B")[-1], "its workers are needed")
    gate.play()


@pytest.mark.parametrize(("names", "is_outage"), [("ABC", False), ("ABCDEFGH", True)])
def test_failures_in_a_row_are_excused_once_one_of_those_trees_passes(begin, names, is_outage):
    gate = begin(Idle)
    gate.approve(*names)
    chain = [names[:count] for count in range(1, len(names) + 1)]
    builds = [start(gate, each) for each in chain]
    gate.fails(*chain, test="service")
    assert not any(build.excused for build in builds)
    gate.passes("A")
    assert [build.excused for build in builds] == [is_outage] * len(names)
    withdraw_the_rest(gate)


@pytest.mark.parametrize("only", [(), (1,)])
def test_a_pass_of_some_shards_excuses_no_failure(begin, only):
    gate, names = begin(Idle), "ABCDEFGH"
    gate.approve(*names)
    chain = [names[:count] for count in range(1, len(names) + 1)]
    builds = [start(gate, each, "scout") for each in chain]
    gate.fails(*chain, test="service")
    again = start(gate, "A", "scout", only=only)
    gate.passes(gate.workers.history[again.id][0])
    assert again.state == "passed"
    assert [build.excused for build in builds] == [not only] * len(names)
    withdraw_the_rest(gate)


def test_after_an_outage_on_a_red_main_only_the_real_fix_is_shown_and_a_promoted_one_lands(begin, policy):
    gate = begin(policy, selective=True)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve(*"AB", touches="X")
    gate.approve(*"CD")
    gate.approve("F", touches="X", repairs="X")
    gate.play(everything_fails, rounds=8)
    shown = set()
    for _ in range(20):
        gate.play(rounds=1)
        shown.add((fix := likely_fix(gate.world.state)) and fix.commit)
    assert shown == {None, "F"}
    gate.withdraw("F")
    gate.approve("G", touches="X", repairs="X")
    gate.promote("G")
    gate.play(everything_fails, rounds=6)
    gate.play(rounds=3)
    assert gate.change("G").state == "merged"
    gate.play()


def test_a_red_main_promises_nothing_of_a_withdrawal_if_the_job_selects_no_tests(begin, policy):
    gate = begin(policy)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("A")
    gate.play(rounds=10)
    assert "main itself fails" in gate.paused
    assert "ithdrawing" not in gate.paused
    gate.withdraw("A")
    gate.play(rounds=10)
    assert gate.paused
    gate.pushes_to_main("F", repairs="X")
    gate.play()
