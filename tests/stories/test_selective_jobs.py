"""No choice of tests hides a failure: a job sees every file, or else it follows dependencies."""

from unittest import mock

import pytest

from tests.stories.test_proposals import land, passed, start, withdraw_the_rest
from tollgate.base.config import Config
from tollgate.core.model import Symptom
from tollgate.core.policy import Idle
from tollgate.core.proof.control_planner import RETRY_SECONDS
from tollgate.core.rules import RuleViolation
from tollgate.core.selection import diffs


def test_a_change_that_breaks_the_tests_of_one_ahead_does_not_land_once_that_has(begin, policy):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play(rounds=1)
    gate.approve("C")
    gate.play()
    gate.expect(merged="AC", failed="B")


@pytest.mark.parametrize("again", ["B", "F"])
def test_nor_does_it_when_it_is_approved_again_alone_or_under_a_fix_that_mends_nothing(begin, policy, again):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play()
    gate.world.archive_ended(100)
    gate.write("F", on="B")
    gate.approve(again)
    gate.play()
    assert gate.change(again).state == "failed"


def test_nor_does_it_when_it_was_withdrawn_while_the_one_ahead_was_queued(begin, policy):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.fails("AB")
    gate.withdraw("B")
    gate.play()
    gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


def test_nor_does_it_when_only_a_build_on_top_of_it_had_failed(begin):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.approve("C")
    gate.fails("ABC")
    gate.withdraw("B")
    gate.play()
    gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.parametrize("rounds", [1, 4])
def test_nor_does_it_when_it_was_withdrawn_during_an_outage(begin, rounds):
    gate = begin("classic", selective=True, workers=40)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.fails("AB")
    gate.passes("A")
    for _ in range(rounds):
        gate.wait(RETRY_SECONDS)
        gate.fails(*(name for name in gate.running if name == "-B"))
    assert bool(gate.paused) == (rounds > 1)
    gate.withdraw("B")
    gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.parametrize("partner", ["landed before its first build", "was withdrawn"])
def test_nor_does_it_if_no_diff_of_its_own_ever_held_the_test(begin, policy, partner):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.withdraw("A") if partner == "was withdrawn" else gate.play()
    gate.approve("B", effect="breaks", tested_with="A")
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.parametrize("is_retried", [False, True])
def test_nor_when_the_commit_with_the_test_is_pushed_and_then_forced_off(begin, is_retried):
    gate = begin("classic", selective=True)
    gate.write("P")
    gate.approve("A", on="P")
    gate.approve("B", effect="breaks", tested_with="P")
    gate.fails("AB")
    gate.pushes_to_main("P")
    gate.withdraw("A")
    if is_retried:
        gate.withdraw("B")
    gate.origin.line.pop()
    gate.poll()
    if is_retried:
        gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


def test_a_pass_from_before_every_file_was_shown_lands_nothing(begin):
    """An earlier release recorded the same jobs, and gave them a narrower diff."""
    with mock.patch.object(Config, "shows_every_file", False):
        gate = begin("classic", selective=True)
        gate.approve("A")
        gate.play()
        gate.pause()
        gate.approve("B", effect="breaks", tested_with="A")
        gate.play(rounds=1)
    assert [each.state for each in gate.builds("AB")] == ["passed"]
    gate.fail_over()
    gate.resume()
    gate.play()
    gate.expect(merged="A", failed="B")


def test_a_good_change_lands_though_a_withdrawn_one_ahead_touched_a_red_package(begin, policy):
    gate = begin(policy, selective=True, selects_tests=True)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("W", touches="X")
    gate.approve("G")
    gate.play(rounds=1)
    gate.withdraw("W")
    gate.play()
    gate.expect(merged="G", withdrawn="W")


def test_a_red_package_pauses_the_gate_if_the_job_declares_nothing(begin, policy):
    gate = begin(policy, selective=True)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("G")
    gate.play(rounds=12)
    assert "main itself fails" in gate.paused
    gate.approve("F", repairs="X")
    gate.promote("F")
    gate.play()
    gate.expect(merged="GF")


def test_a_declared_selector_that_misses_a_test_once_main_has_moved_still_lands_no_failed_tree(begin, policy):
    gate = begin(policy, selective=True, selects_tests=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play(rounds=1)
    gate.approve("C")
    gate.play()
    gate.expect(merged="AC", failed="B")


@pytest.fixture
def gate(begin):
    story = begin(Idle, selects_tests=True)
    story.approve(*"ABCDEFG")
    yield story
    withdraw_the_rest(story)


def land_a(gate):
    build = start(gate, "A")
    gate.passes("A")
    assert land(gate, build)


def test_a_retry_gets_the_base_of_the_build_that_failed_and_no_other_build_does(gate):
    first = start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    assert start(gate, "B").base == first.base
    assert start(gate, "B", "scout").base == start(gate, "BC").base == gate.origin.main != first.base
    gate.passes(*gate.running)


@pytest.mark.parametrize("names", ["B", "BC"])
def test_a_pass_on_a_newer_base_lands_nothing_that_has_since_failed_on_an_older_one(gate, names, monkeypatch):
    start(gate, "AB")
    older = gate.run("AB")
    land_a(gate)
    with monkeypatch.context() as patch:
        patch.setattr(diffs, "base_for", lambda state, _: diffs.main_as_base(state))
        newer = start(gate, names)
    gate.passes(gate.workers.history[newer.id][0])
    gate.shard_ends(older, 0, "failed")
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, newer)


@pytest.mark.parametrize(
    "upset", ["a failover", "a promotion that is withdrawn", "two such promotions and a failover"]
)
def test_a_failed_tree_keeps_its_base_through(gate, upset):
    first = start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    for name in "GF"[: 2 if "two" in upset else "promotion" in upset]:
        gate.promote(name)
        gate.withdraw(name)
    if "failover" in upset:
        gate.fail_over()
    assert start(gate, "B").base == first.base


def test_after_a_promotion_so_does_each_build_that_holds_it_until_it_has_left(gate):
    first = start(gate, "ABC")
    gate.fails("ABC")
    gate.promote("G")
    gate.withdraw("G")
    land_a(gate)
    assert [start(gate, names).base == first.base for names in ("B", "BC", "BCD")] == [False, True, True]
    gate.withdraw("C")
    assert start(gate, "BD").base == gate.origin.main


def test_a_push_from_outside_ends_that(gate):
    start(gate, "AB")
    gate.fails("AB")
    gate.promote("G")
    gate.pushes_to_main("X")
    assert start(gate, "GAB").base == gate.origin.main


@pytest.mark.parametrize("promoted", ["lands", "is withdrawn"])
def test_a_declared_selector_that_misses_a_test_lands_no_failed_change_after_a_promotion(
    begin, policy, promoted
):
    gate = begin(policy, selective=True, selects_tests=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play(rounds=1)
    gate.approve("G")
    gate.promote("G")
    if promoted == "is withdrawn":
        gate.withdraw("G")
    gate.play()
    assert gate.change("B").state == "failed"


def test_a_failed_scout_binds_no_base(gate):
    start(gate, "AB", "scout")
    gate.fails("AB")
    land_a(gate)
    assert start(gate, "B").base == gate.origin.main


def test_a_failure_that_no_running_build_can_carry_is_retried_at_once(gate):
    flaky = start(gate, "ABC")
    land_a(gate)
    assert start(gate, "BCD").base != flaky.base
    gate.fails("ABC")
    assert [(build.state, build.base) for build in gate.builds("ABC")][1:] == [("running", flaky.base)]


def diff(gate, build):
    return set(gate.world.diff(gate.workers.history[build.id][0]))


def test_a_failed_test_binds_though_its_build_is_cancelled_before_it_ends(gate):
    first = start(gate, "AB")
    gate.world.gate.symptom_seen(gate.world.now, first.id, Symptom(0, 1, "a/test"))
    gate.planner.cancel(first, "a change ahead is expected to fail")
    land_a(gate)
    assert start(gate, "B").base == first.base


@pytest.mark.parametrize("fate", ["still runs", "was lost"])
def test_a_build_that_may_have_met_a_failure_lends_its_base(gate, fate):
    first = start(gate, "AB")
    if fate == "was lost":
        gate.loses("AB")
    land_a(gate)
    assert start(gate, "B").base == first.base


@pytest.mark.parametrize("fate", ["aborts", "errs"])
def test_a_build_that_a_test_may_have_broken_off_bars_a_narrower_carrier(gate, fate):
    start(gate, "AB")
    gate.aborts("AB") if fate == "aborts" else gate.loses("AB", machine_died=False)
    land_a(gate)
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, passed(gate, "BC"))


def test_once_a_slow_change_has_landed_only_a_tree_that_failed_runs_its_tests_again(gate):
    start(gate, "ABC")
    gate.fails("ABC")
    land_a(gate)
    assert ["A" in diff(gate, start(gate, names)) for names in ("B", "BC", "BCD", "C")] == [
        False,
        True,
        False,
        False,
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only that base selects the failed test")
def test_not_even_that_tree_waits_for_them(gate):
    start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    assert "A" not in diff(gate, start(gate, "B"))


def test_a_cancelled_build_binds_no_base(gate):
    gate.planner.cancel(start(gate, "ABC"), "its workers are needed")
    land_a(gate)
    assert start(gate, "B").base == start(gate, "BC").base == gate.origin.main


@pytest.mark.parametrize("retried", [False, True])
def test_an_aborted_build_keeps_its_tests_as_a_failed_one_does(begin, retried):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.aborts("AB")
    if retried:
        gate.withdraw("B")
        gate.play()
        gate.approve("B")
    else:
        gate.passes("A")
        gate.aborts(next(name for name in gate.running if name in ("AB", "B")))
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.parametrize("retried", [False, True])
def test_so_does_one_whose_worker_puts_the_failure_down_to_its_machine(begin, retried):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.loses("AB", machine_died=False)
    if retried:
        gate.withdraw("B")
        gate.play()
        gate.approve("B")
    else:
        gate.passes("A")
        gate.loses(next(name for name in gate.running if name in ("AB", "B")), machine_died=False)
    gate.play()
    assert gate.change("B").state == "failed"


def test_a_change_does_not_skip_a_test_in_which_it_took_its_machine_down(begin):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.loses("AB")
    gate.withdraw("B")
    gate.play()
    gate.approve("B")
    gate.play()
    assert gate.change("B").state != "merged"
