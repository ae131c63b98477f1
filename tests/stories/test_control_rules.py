"""Which controls allow a verdict. The policy proposes nothing, and the story proposes in its place."""

import pytest

from tests.stories.test_proposals import candidate, reject, start, withdraw_the_rest
from tollgate.core import rules
from tollgate.core.diffs import bases
from tollgate.core.model import Base
from tollgate.core.policy import Idle
from tollgate.core.records import MAIN
from tollgate.core.verdicts import controls, proof
from tollgate.core.verdicts.control_planner import EARLY_ROUNDS, RETRY_SECONDS


@pytest.fixture
def gate(begin):
    story = begin(Idle, selective=True)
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
    gate.planner.controls.start_round(tested, 0, base or bases.of_chain_build(state, tested, 1), 1)
    build = state.builds[state.next_build - 1]
    gate.settle()
    return build


def verdict(gate, names):
    return rules.verdict(gate.world.state, candidate(gate, names), machines=4)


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
    assert bool(verdict(gate, "AB")) == is_proof


def convict(gate, names, test=None, **bases):
    """All of a proof but its first failure."""
    ends(gate, control(gate, names, bases.get("between")))
    ends(gate, start(gate, names), "failed", test)
    ends(gate, control(gate, names, bases.get("last")))
    return verdict(gate, names)


@pytest.mark.parametrize(
    ("scout", "named", "prefix", "is_proof"),
    [
        ("C", "t", "AC", True),
        ("AC", "t", "ABC", True),
        ("C", "other", "AC", False),
        ("C", None, "AC", False),
        ("BC", "t", "AC", False),
    ],
)
def test_a_scout_is_the_first_failure_only_if_it_fails_that_test_and_no_other_change_can_have(
    gate, scout, named, prefix, is_proof
):
    ends(gate, start(gate, scout, "scout"), "failed", named)
    test, retry = "t" if named else None, start(gate, prefix)
    assert not convict(gate, prefix, test)
    ends(gate, retry, "failed", test)
    assert bool(verdict(gate, prefix)) == is_proof


def test_a_chain_build_that_lacked_a_change_ahead_is_no_first_failure(gate):
    ends(gate, start(gate, "C"), "failed", "t")
    retry = start(gate, "BC")
    convict(gate, "BC", "t")
    ends(gate, retry, "failed", "t")
    assert not verdict(gate, "BC")


def test_a_test_that_has_flaked_stays_unsteady_however_many_builds_skip_it(gate):
    ends(gate, start(gate, "C", "scout"), "failed", "coin")
    for _ in range(110):
        ends(gate, start(gate, "C", "scout"))
    ends(gate, start(gate, "AB"), "failed", "coin")
    assert not convict(gate, "AB", "coin") and not convict(gate, "AB", "coin")


@pytest.mark.parametrize(("prefix", "is_proof"), [("AC", True), ("BC", False)])
def test_a_control_on_another_prefix_counts_if_it_holds_what_the_first_failure_did(gate, prefix, is_proof):
    ends(gate, start(gate, "AC", "scout"), "failed", "t")
    ends(gate, control(gate, prefix))
    for build in (start(gate, "ABC"), start(gate, "ABC")):
        ends(gate, build, "failed", "t")
    ends(gate, control(gate, "ABC"))
    assert bool(verdict(gate, "ABC")) == is_proof


@pytest.mark.parametrize("which", ["between", "last"])
def test_a_control_on_a_newer_base_may_have_skipped_the_test(gate, which):
    ends(gate, start(gate, "ABC"), "failed")
    gate.planner.land([ends(gate, start(gate, "A"))])
    gate.settle()
    assert not convict(gate, "BC", **{which: Base(1, gate.origin.main)})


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
    assert convict(gate, "AB")
    fail(gate, start(gate, "A"))
    make_red(gate)
    assert not verdict(gate, "AB")


def test_a_short_pool_spends_no_control_on_a_suspect_whose_build_may_yet_pass(gate):
    gate.has_workers(8)
    running = start(gate, "A")
    assert suspect(gate, "A") is running and gate.running == ["A"]
    fail(gate, running)
    assert gate.running == ["-A", "A"]


def test_a_test_that_has_failed_a_control_needs_more_failures_and_as_many_passes(gate):
    ends(gate, start(gate, "AB"), "failed", "coin")
    ends(gate, control(gate, "AB"))
    ends(gate, control(gate, "AB"), "failed", "coin")
    rounds = next(count for count in range(1, 20) if convict(gate, "AB", "coin"))
    assert rounds >= 5 and sum(each.state == "passed" for each in gate.builds("-B")) >= 5


@pytest.mark.parametrize("struck", ["a control", "good trees"])
def test_so_does_a_job_that_hangs_now_and_then(gate, struck):
    for _ in range(3 * (struck == "good trees")):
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
        return rules.verdict(gate.world.state, candidate(gate, "AB"), machines=1)

    assert next(count for count in range(1, 20) if hangs_again()) >= 4


@pytest.mark.parametrize("first", ["first", None])
def test_so_do_flakes_that_strike_another_test_each_time(gate, first):
    ends(gate, start(gate, "AB"), "failed", first)
    ends(gate, control(gate, "AB"))
    ends(gate, control(gate, "AB"), "failed", "second")
    assert next(count for count in range(1, 20) if convict(gate, "AB", f"test {count}")) >= 5


def test_they_do_though_no_control_has_flaked_yet(gate):
    ends(gate, start(gate, "AB"), "failed", "first")
    assert next(count for count in range(1, 20) if convict(gate, "AB", f"test {count}")) == 3


def test_a_flake_of_another_test_does_not(gate):
    ends(gate, start(gate, "AB"), "failed", "own")
    ends(gate, control(gate, "AB"), "failed", "coin")
    assert convict(gate, "AB", "own")


def test_so_does_one_that_has_often_failed_good_trees(gate):
    for _ in range(3):
        ends(gate, start(gate, "C", "scout"), "failed")
    ends(gate, start(gate, "C", "scout"))
    ends(gate, start(gate, "AB"), "failed")
    assert not convict(gate, "AB")
    assert any(convict(gate, "AB") for _ in range(proof.MOST_FAILURES))


def test_the_last_control_is_timed_to_end_just_after_the_deciding_build(gate):
    first = start(gate, "AB")
    gate.wait(100)
    fail(gate, first)
    fail(gate, suspect(gate, "AB"))
    gate.wait(100)
    gate.passes("-B")
    suspect(gate, "AB")
    assert gate.running == ["AB"]
    gate.wait(11)
    assert gate.running == ["-B", "AB"]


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


@pytest.mark.parametrize("named", ["own", "other"])
def test_a_scout_of_another_test_is_no_first_failure_though_the_change_then_fails_alike_twice(gate, named):
    for _ in range(2):
        ends(gate, start(gate, "B", "scout"), "failed", named)
    ends(gate, control(gate, "AB"))
    for build in [start(gate, "AB") for _ in range(2)]:
        ends(gate, build, "failed", "own")
    ends(gate, control(gate, "AB"))
    assert bool(verdict(gate, "AB")) == (named == "own")


def test_a_pass_of_other_tests_on_main_ends_no_doubt(gate):
    fail(gate, start(gate, "A"))
    make_red(gate)
    gate.planner.controls.test_main(gate.change("B"), "it has other tests")
    gate.settle()
    gate.passes("-B")
    assert gate.paused


def test_main_is_not_red_while_a_narrower_control_of_that_round_may_yet_pass(gate):
    fail(gate, start(gate, "A"))
    gate.fails("-A")
    gate.wait(RETRY_SECONDS)
    narrow, *wider = (each for each in gate.builds("-A") if each.live)
    for build in wider:
        fail(gate, build)
    assert not gate.paused
    fail(gate, narrow)
    assert gate.paused


def test_a_control_that_fails_after_a_wider_one_has_passed_casts_no_doubt(gate):
    fail(gate, start(gate, "A"))
    gate.fails("-A")
    gate.wait(RETRY_SECONDS)
    narrow, *_, widest = (each for each in gate.builds("-A") if each.live)
    ends(gate, widest)
    assert fail(gate, narrow).state == "failed"
    assert not gate.world.state.doubt.failing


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
    assert MAIN in state.doubt.failing
