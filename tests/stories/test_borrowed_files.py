"""A change keeps the paths that it failed with, and is never blamed for what they alone do to a job."""

import pytest

from tests.stories.test_proposals import withdraw_the_rest
from tollgate.core.diffs.debts import TRIES_BEFORE_WIDENING, to_land
from tollgate.core.model import shows_all
from tollgate.core.verdicts.control_planner import RETRY_SECONDS


@pytest.fixture
def gate(begin, policy, request):
    """C has failed with A and B, which were then withdrawn. N has landed, and O was there long before."""
    gate = begin(policy, selective=True, workers=40)
    gate.write("O")
    gate.approve("N")
    if getattr(request, "param", "") == "N has flaked":
        gate.fails("N")
    gate.play()
    gate.approve(*"ABC")
    gate.fails("NABC")
    gate.withdraw("A")
    gate.withdraw("B")
    yield gate
    withdraw_the_rest(gate)
    gate.play()


def play(gate, fails, rounds=15):
    """In each round every live build ends, in the order of their ids."""
    for number in range(rounds):
        for build in gate.world.state.live():
            if build.state == "running":
                run = gate.workers.history[build.id][0]
                has_failed = fails(build, set(gate.world.diff(run)), number)
                for shard in [0] if has_failed else run.unfinished:
                    gate.shard_ends(run, shard, "failed" if has_failed else "passed")
        gate.wait(RETRY_SECONDS)


def deciding(gate):
    return gate.world.state.builds[gate.change("C").build]


@pytest.mark.parametrize("news", "NO")
def test_a_wider_diff_lands_it_if_the_job_wants_another_file_beside_the_borrowed_ones(gate, news):
    play(gate, lambda _, diff, __: "A" in diff and news not in diff)
    assert gate.change("C").state == "merged"
    assert shows_all(deciding(gate).also) == (news == "O")


def test_but_not_if_its_own_diff_lacks_that_file(gate):
    play(gate, lambda _, diff, __: "N" not in diff)
    assert gate.change("C").state == "failed"


def test_a_control_that_happens_to_have_that_file_does_not_fail_it(gate):
    play(gate, lambda build, diff, _: build.kind == "chain" and "A" in diff and "O" not in diff)
    assert gate.change("C").state == "merged"


def test_a_change_that_breaks_the_tests_of_borrowed_files_fails_with_every_file_in_its_diff(gate):
    play(gate, lambda build, diff, _: build.kind == "chain" and "A" in diff)
    assert gate.change("C").state == "failed" and shows_all(deciding(gate).also)


def test_a_change_that_breaks_its_own_tests_fails_though_main_fails_the_borrowed_ones(gate):
    play(gate, lambda build, diff, _: build.kind != "main" or "A" in diff)
    assert gate.change("C").state == "failed" and not deciding(gate).also


def test_a_change_that_has_not_passed_by_itself_gets_no_wider_diff(gate):
    state = gate.world.state
    tree = gate.planner.extend(state.root, gate.change("C"))
    for _ in range(TRIES_BEFORE_WIDENING):
        build = gate.planner.start(tree, "chain", 0, "the story says so")
        gate.settle()
        gate.shard_ends(gate.workers.history[build.id][0], 0, "failed")
    assert not any(span.is_last_landings for span in to_land(state, tree))


def test_if_main_fails_the_borrowed_tests_the_gate_pauses_until_they_pass(gate):
    play(gate, lambda _, diff, __: "A" in diff, rounds=25)
    assert gate.change("C").state == "queued" and gate.paused and gate.runs < 70
    play(gate, lambda *_: False)
    assert gate.change("C").state == "merged"


@pytest.mark.parametrize("rounds", range(1, 9))
def test_an_outage_of_them_leaves_it_no_debt_to_a_package_that_main_fails(gate, rounds):
    play(gate, lambda _, diff, number: "O" in diff or ("A" in diff and number < rounds), rounds=25)
    assert gate.change("C").state == "merged"


@pytest.mark.parametrize("flakes", [1, 2, 3])
def test_flakes_with_borrowed_files_fail_nobody(gate, flakes):
    left = iter(range(flakes))
    play(gate, lambda build, diff, _: build.kind == "chain" and "A" in diff and next(left, None) is not None)
    assert gate.change("C").state == "merged"


@pytest.mark.parametrize("first", range(6))
@pytest.mark.parametrize("rounds", [1, 2, 5])
@pytest.mark.parametrize("ending", ["merged", "failed"])
def test_one_outage_of_the_borrowed_tests_changes_no_ending(gate, first, rounds, ending):
    def fails(build, diff, number):
        is_struck = build.kind == "chain" and (ending == "failed" or "O" not in diff)
        return "A" in diff and (is_struck or first <= number < first + rounds)

    play(gate, fails, rounds=25)
    assert gate.change("C").state == ending


def test_a_withdrawal_that_ends_the_pause_of_an_outage_forgets_no_failure(begin):
    gate = begin("classic", selective=True, workers=40)
    gate.approve(*"WG")
    gate.fails("WG")
    play(gate, lambda _, diff, __: "W" in diff, rounds=8)
    gate.withdraw("W")
    play(gate, lambda build, diff, _: build.kind == "chain" and "W" in diff)
    assert gate.change("G").state == "failed"


def test_a_fix_of_a_red_main_is_not_blamed_if_the_job_fails_for_its_borrowed_files(begin):
    """It lands if the job judges by the true base, as the tests on a running gate show."""
    gate = begin("classic", selective=True, workers=40)
    gate.write("O")
    gate.approve(*"WF")
    gate.fails("WF")
    gate.withdraw("W")
    play(gate, lambda build, diff, _: build.kind == "main" or ("W" in diff and "O" not in diff), rounds=25)
    assert gate.change("F").state == "queued"
    assert "$TOLLGATE_TRUE_BASE" in gate.paused
    withdraw_the_rest(gate)
    gate.play()


@pytest.mark.parametrize("lucky", range(3, 7))
def test_one_lucky_pass_does_not_outweigh_two_failures_with_borrowed_files(gate, lucky):
    tries = []

    def fails(build, diff, _):
        if build.kind != "chain" or "A" not in diff:
            return False
        tries.append(build)
        return len(tries) != lucky

    play(gate, fails, rounds=40)
    assert gate.change("C").state == "failed"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="with borrowed files, known flakes are not counted"
)
@pytest.mark.parametrize("gate", ["N has flaked"], indirect=True)
def test_nor_does_it_if_good_trees_have_failed_alike(gate):
    test_one_lucky_pass_does_not_outweigh_two_failures_with_borrowed_files(gate, 3)
