"""Which controls allow a verdict. The policy proposes nothing, and the story proposes in its place."""

from unittest import mock

import pytest

from tests.stories.test_proposals import candidate, reject, start, withdraw_the_rest
from tollgate.core import rules
from tollgate.core.model import Base, Symptom
from tollgate.core.policy import Idle
from tollgate.core.proof import controls, full_proof
from tollgate.core.proof.control_planner import EARLY_ROUNDS, RETRY_SECONDS
from tollgate.core.proof.four_steps import Proof
from tollgate.core.records import MAIN
from tollgate.core.selection import diffs


@pytest.fixture
def gate(begin):
    story = begin(Idle, selective=True, selects_tests=True)
    story.approve(*"ABC")
    yield story
    withdraw_the_rest(story)
    story.play()


def suspect(gate, names):
    """Returns the suspect's own build."""
    gate.planner.suspect(candidate(gate, names), 0)
    gate.settle()
    return gate.world.state.chain_builds(candidate(gate, names))[-1]


def fail(gate, build):
    gate.shard_ends(gate.workers.history[build.id][0], 0, "failed")
    return build


def ends(gate, build, outcome="passed", test=None):
    run = gate.workers.history[build.id][0]
    for shard in run.unfinished if outcome == "passed" else [0]:
        gate.shard_ends(run, shard, outcome, test)
    return build


def control(gate, names, base=None):
    """The story starts it, so that the rules are tested whatever the core would have started."""
    tested, state = candidate(gate, names), gate.world.state
    with mock.patch.object(diffs, "base_for", return_value=base or diffs.base_for(state, tested)):
        gate.planner.controls.start_round(tested, 0, 1)
    build = state.builds[state.next_build - 1]
    gate.settle()
    return build


def verdict(gate, names):
    return rules.verdict(gate.world.state, candidate(gate, names), rules.VerdictContext(4))


def is_in_order(gate, names):
    """Whether it meets the one rule, whatever the number of its failures."""
    proof = Proof.of(gate.world.state, candidate(gate, names))
    return any(proof.last_control(each.deciding) for each in proof.repeats(proof.failures))


@pytest.mark.parametrize(
    ("order", "is_proof"),
    [
        ("1 1 c c 2 l 2 l", True),
        ("1 1 c c 2 2 l l", True),
        ("1 1 c l c 2 2 l", True),
        ("1 c 1 c 2 l 2 l", False),
        ("1 1 c 2 c l 2 l", False),
        ("1 1 c c 2 l l 2", False),
        ("c c 1 1 2 l 2 l", False),
    ],
)
def test_a_verdict_needs_a_failure_a_pass_and_a_failure_in_turn_and_a_pass_after_them(gate, order, is_proof):
    """A build starts at its first mention, and ends at its second. B is not first, so the core adds none."""
    builds = {}
    for name in order.split():
        if name in builds:
            ends(gate, builds[name], "failed" if name.isdigit() else "passed")
        else:
            builds[name] = start(gate, "AB") if name.isdigit() else control(gate, "AB")
    assert is_in_order(gate, "AB") == is_proof


def convict(gate, names, test=None, **bases):
    """A pass, a failure and a pass."""
    ends(gate, control(gate, names, bases.get("between")))
    ends(gate, start(gate, names), "failed", test)
    ends(gate, control(gate, names, bases.get("last")))
    return verdict(gate, names)


def failures_to_convict(gate, names, test=None):
    """It has failed once."""
    return next(count for count in range(2, 30) if convict(gate, names, test))


@pytest.mark.parametrize(("first", "kind"), [("C", "chain"), ("ABC", "chain"), ("BC", "scout")])
def test_only_a_chain_build_of_the_exact_tree_is_a_first_failure(gate, first, kind):
    ends(gate, start(gate, first, kind), "failed", "t")
    convict(gate, "BC", "t")
    assert not is_in_order(gate, "BC")


def test_a_printed_name_is_no_first_failure(gate):
    first = start(gate, "AB")
    gate.world.gate.symptom_seen(gate.world.now, first.id, Symptom(0, 1, "t"))
    between = control(gate, "AB")
    ends(gate, first, "failed", "t")
    ends(gate, between)
    ends(gate, start(gate, "AB"), "failed", "t")
    ends(gate, control(gate, "AB"))
    assert not is_in_order(gate, "AB")


@pytest.mark.parametrize(
    ("ran", "fails_over", "counts"), [(9, False, False), (11, False, True), (11, True, False)]
)
def test_a_last_control_must_have_run_past_the_failure_however_late_its_report(gate, ran, fails_over, counts):
    ends(gate, start(gate, "AB"), "failed")
    ends(gate, control(gate, "AB"))
    deciding, last = start(gate, "AB"), control(gate, "AB")
    if fails_over:
        gate.fail_over()
    gate.wait(10)
    ends(gate, deciding, "failed")
    gate.wait(10)
    run = gate.workers.history[last.id][0]
    for shard in run.unfinished:
        gate.world.report_result(run, run.end(shard, "passed", ran, None))
    assert is_in_order(gate, "AB") == counts


@pytest.mark.parametrize("ahead", [0, 60])
def test_that_holds_after_two_failovers_though_the_first_leaders_clock_was_fast(gate, ahead):
    ends(gate, start(gate, "AB"), "failed")
    ends(gate, control(gate, "AB"))
    deciding, world = start(gate, "AB"), gate.world
    world.clock_offset += ahead
    gate.settle()
    last = control(gate, "AB")
    world.clock_offset -= ahead
    gate.fail_over()
    gate.wait(10)
    ends(gate, deciding, "failed")
    gate.fail_over()
    run = gate.workers.history[last.id][0]
    for shard in run.unfinished:
        world.report_result(run, run.end(shard, "passed", 1, None))
    assert not is_in_order(gate, "AB")


@pytest.mark.parametrize("outlives_the_term", [True, False])
def test_across_a_failover_a_last_control_counts_if_a_later_leader_found_it_running(gate, outlives_the_term):
    ends(gate, start(gate, "AB"), "failed")
    ends(gate, control(gate, "AB"))
    deciding, last = start(gate, "AB"), control(gate, "AB")
    gate.fail_over()
    ends(gate, deciding, "failed")
    if outlives_the_term:
        gate.fail_over()
    gate.wait(10)
    ends(gate, last)
    gate.fail_over()
    assert is_in_order(gate, "AB") == outlives_the_term


def test_it_takes_eight_failures(gate):
    ends(gate, start(gate, "AB"), "failed")
    assert failures_to_convict(gate, "AB") == 8


@pytest.mark.parametrize(("outcome", "failures"), [("failed", 8), ("timeout", 6)])
def test_it_takes_six_passes_without_the_suspect(gate, outcome, failures):
    ends(gate, start(gate, "AB"), outcome)
    ends(gate, control(gate, "AB"))
    for _ in range(failures - 1):
        ends(gate, start(gate, "AB"), outcome)
    assert next(n for n in range(2, 20) if ends(gate, control(gate, "AB")) and verdict(gate, "AB")) == 6


def test_a_pass_of_the_suspect_calls_for_four_more_failures(gate):
    for outcome in ("failed", "failed", "passed"):
        ends(gate, start(gate, "AB"), outcome)
    assert 1 + failures_to_convict(gate, "AB") == 12


def test_a_test_that_has_flaked_stays_unsteady_however_many_builds_skip_it(gate):
    for _ in range(3):
        ends(gate, start(gate, "C", "scout"), "failed", "coin")
    for _ in range(110):
        ends(gate, start(gate, "C", "scout"))
    ends(gate, start(gate, "AB"), "failed", "coin")
    assert failures_to_convict(gate, "AB", "coin") == 10


@pytest.mark.parametrize("which", ["between", "last"])
def test_a_control_on_a_newer_base_may_have_skipped_the_test(gate, which):
    ends(gate, start(gate, "ABC"), "failed")
    gate.planner.land([ends(gate, start(gate, "A"))])
    gate.settle()
    convict(gate, "BC", **{which: Base(1, gate.origin.main)})
    assert not is_in_order(gate, "BC")


def make_red(gate):
    while not gate.paused:
        gate.wait(RETRY_SECONDS)
        gate.fails("-A")


def test_a_control_from_before_a_red_spell_shows_nothing_after_it(gate):
    fail(gate, start(gate, "A"))
    (before,) = gate.builds("-A")
    gate.passes("-A")
    make_red(gate)
    gate.wait(RETRY_SECONDS)
    gate.passes("-A")
    assert not gate.paused and before not in controls.of(gate.world.state, candidate(gate, "A"))
    assert not reject(gate, fail(gate, start(gate, "A")))


def test_nobody_is_blamed_while_main_is_red(gate):
    ends(gate, start(gate, "AB"), "failed")
    assert failures_to_convict(gate, "AB")
    fail(gate, start(gate, "A"))
    make_red(gate)
    assert not verdict(gate, "AB")


def test_a_short_pool_spends_no_control_on_a_suspect_whose_build_may_yet_pass(gate):
    gate.has_workers(8)
    running = start(gate, "A")
    assert suspect(gate, "A") is running and gate.running == ["A"]
    fail(gate, running)
    assert gate.running == ["-A", "A"]


def test_a_test_that_has_failed_a_control_needs_more_failures(gate):
    ends(gate, start(gate, "AB"), "failed", "coin")
    ends(gate, control(gate, "AB"))
    ends(gate, control(gate, "AB"), "failed", "coin")
    assert failures_to_convict(gate, "AB", "coin") >= 12


@pytest.mark.parametrize("struck", ["a control", "good trees"])
def test_so_does_a_job_that_hangs_now_and_then(gate, struck):
    for _ in range(5 * (struck == "good trees")):
        ends(gate, start(gate, "C", "scout"), "timeout")
    ends(gate, start(gate, "C", "scout"))
    ends(gate, start(gate, "AB"), "timeout")
    if struck == "a control":
        ends(gate, control(gate, "AB"))
        ends(gate, control(gate, "AB"), "timeout")

    def hangs_again():
        ends(gate, control(gate, "AB"))
        ends(gate, start(gate, "AB"), "timeout")
        ends(gate, control(gate, "AB"))
        return rules.verdict(gate.world.state, candidate(gate, "AB"), rules.VerdictContext(1))

    assert next(count for count in range(1, 20) if hangs_again()) >= 6


@pytest.mark.parametrize("first", ["first", None])
def test_so_do_flakes_that_strike_another_test_each_time(gate, first):
    ends(gate, start(gate, "AB"), "failed", first)
    ends(gate, control(gate, "AB"))
    ends(gate, control(gate, "AB"), "failed", "second")
    assert next(count for count in range(1, 20) if convict(gate, "AB", f"test {count}")) == 11


def test_a_flake_of_another_test_does_not(gate):
    ends(gate, start(gate, "AB"), "failed", "own")
    ends(gate, control(gate, "AB"), "failed", "coin")
    assert failures_to_convict(gate, "AB", "own") == 8


def test_so_does_one_that_has_often_failed_good_trees(gate):
    for outcome in ("failed", "failed", "failed", "passed") * 3:
        gate.wait(1)
        ends(gate, start(gate, "C", "scout"), outcome, "coin")
    ends(gate, start(gate, "AB"), "failed", "coin")
    assert 8 < failures_to_convict(gate, "AB", "coin") <= full_proof.UNSTEADY


@pytest.mark.confirm_first
def test_the_rounds_of_a_plain_proof_begin_apart(gate):
    fail(gate, start(gate, "AB"))
    fail(gate, suspect(gate, "AB"))
    gate.wait(100)
    gate.passes("-B")
    suspect(gate, "AB")
    gate.wait(7)
    assert gate.running == ["-B", "AB"]
    gate.wait(16)
    assert gate.running == ["-B", "-B", "AB", "AB"]


@pytest.mark.parametrize("outcome", ["passed", "failed"])
def test_only_rounds_without_a_pass_keep_a_suspect_from_more_controls_until_it_is_first(gate, outcome):
    fail(gate, suspect(gate, "AB"))
    for _ in range(EARLY_ROUNDS):
        gate.wait(1)
        one, other = (control(gate, "AB") for _ in range(2))
        ends(gate, one, "failed")
        ends(gate, other, outcome)
    is_allowed = gate.planner.controls.next_round_at(candidate(gate, "AB")) is not None
    assert is_allowed == (outcome == "passed")


def test_a_pass_of_other_tests_on_main_ends_no_doubt(gate):
    fail(gate, start(gate, "A"))
    make_red(gate)
    gate.planner.controls.test_main(gate.change("B"), "it has other tests")
    gate.settle()
    gate.passes("-B")
    assert gate.paused


def test_main_is_not_red_while_another_control_of_that_round_may_yet_pass(gate):
    fail(gate, start(gate, "A"))
    gate.fails("-A")
    gate.wait(RETRY_SECONDS)
    narrow, *wider = (each for each in gate.builds("-A") if each.live)
    for build in wider:
        fail(gate, build)
    assert not gate.paused
    fail(gate, narrow)
    assert gate.paused


def test_a_control_that_fails_after_its_copy_has_passed_casts_no_doubt(gate):
    fail(gate, start(gate, "A"))
    gate.fails("-A")
    gate.wait(RETRY_SECONDS)
    narrow, *_, widest = (each for each in gate.builds("-A") if each.live)
    ends(gate, widest)
    assert fail(gate, narrow).state == "failed"
    assert not gate.world.state.main_trouble.failing


def test_a_pass_of_bare_main_does_not_clear_the_tests_of_its_landings(gate):
    state, first = gate.world.state, start(gate, "A")
    gate.passes("A")
    gate.planner.land([first])
    gate.settle()
    fail(gate, start(gate, "B"))
    gate.fails("-B")
    gate.planner.controls.test_main(None, "its own tests")
    gate.settle()
    fail(gate, next(each for each in state.live() if each.kind == "main" and not each.subject))
    bare = gate.planner.start(state.root, "main", 0, "its diff is empty")
    gate.settle()
    ends(gate, bare)
    assert MAIN in state.main_trouble.failing
