"""The model of wrong verdicts, and through it the production rule. Every sample is seeded."""

from dataclasses import replace
from random import Random
from statistics import fmean

import pytest

from tollgate.lab.verdicts.rates import Tally, against_the_bar, count, play
from tollgate.lab.verdicts.runs import Runs
from tollgate.lab.verdicts.worlds import RULES, SHORT_RULES, WORLDS, World

IN_TURN, DEFAULT, DECLARED = RULES.values()


def test_150_000_suspects_with_no_wrong_verdict_show_20_in_a_million():
    assert Tally(150_000).upper_bound == pytest.approx(20, abs=0.1)


def test_light_verdicts_bound_a_rate_as_a_larger_sample_would():
    tilted = Tally(1000, wrong=10, weights=10 * 0.01, squares=10 * 0.01**2)
    plain = Tally(100_000, wrong=10, weights=10, squares=10)
    assert (tilted.rate, tilted.upper_bound) == pytest.approx((plain.rate, plain.upper_bound))


@pytest.mark.parametrize(("wrong", "said"), [(2, "holds"), (10, "unproved"), (30, "misses")])
def test_only_bounds_prove_or_refute_the_bar(wrong, said):
    in_turn, tally = (Tally(10_000, each, each, each) for each in (100, wrong))
    assert against_the_bar(WORLDS["flapping"], DEFAULT, tally, in_turn) == said


def test_short_runs_are_no_less_safe_for_a_change_that_makes_a_test_need_others():
    """In turn, about 1,200 in a million fail. With three failures in place, 12,000 did."""
    assert (
        count(WORLDS["needs others: flaky 25%"], SHORT_RULES["short-small"], range(100), "gate").rate < 1200
    )


def test_weights_undo_the_tilt():
    def weight_of_six_failures(seed: int) -> float:
        runs = Runs(World("flake", 0.25), Random(seed), tilted=True)
        are_all_struck = all(runs.bad_until(0, "with") for _ in range(6))
        return runs.weight if are_all_struck and not runs.bad_until(0, "without") else 0

    assert fmean(map(weight_of_six_failures, range(3000))) == pytest.approx(0.25**6 * 0.75, rel=0.1)


@pytest.mark.parametrize("setting", [IN_TURN, DEFAULT, replace(DECLARED, busy=False)], ids=list(RULES))
def test_a_suspect_is_played_to_an_end_in_every_world(setting):
    endings = [play(world, setting, seed, "plain")[0] for seed, world in enumerate(WORLDS.values())]
    assert endings.count("cleared") > 0.95 * len(WORLDS)


@pytest.mark.parametrize("world", ["flaky 50%", "one sick machine of three"])
def test_a_ladder_is_ten_times_safer_against_chance(world):
    in_turn, ladder = (count(WORLDS[world], each, range(50), "gate") for each in (IN_TURN, DECLARED))
    assert ladder.wrong
    assert 10 * ladder.upper_bound < in_turn.rate


@pytest.mark.parametrize("setting", SHORT_RULES.values(), ids=list(SHORT_RULES))
def test_a_short_ladder_withstands_two_outages_and_does_not_keep_step_with_flapping(setting):
    """With rounds at even times, the second fails about 2,400 in a million."""
    for world in ("two outages, 10 min slower", "flapping, 10 min slower"):
        assert count(WORLDS[world], setting, range(3000), "short").wrong == 0


def test_short_runs_make_a_small_pool_no_less_safe_against_a_new_flake():
    in_turn, short = (
        count(WORLDS["flaky 50%"], each, range(150), "gate") for each in (IN_TURN, SHORT_RULES["short-small"])
    )
    assert 0 < short.rate < in_turn.rate


def test_ladders_played_alone_go_wrong_as_often_as_in_the_gate():
    """It takes two causes, and a failure that shows long after it was caused."""
    world = WORLDS["another's break, set-up, 20 min slower, ends no later"]
    likely = [seed for seed in range(1000) if play(world, DECLARED, seed, "quick")[0] == "failed"]
    assert len(likely) > 10
    assert fmean(play(world, DECLARED, seed, "gate")[0] == "failed" for seed in likely) > 0.5


@pytest.mark.parametrize(
    ("world", "setting", "suspects"),
    [
        pytest.param("one outage, set-up, 30 min quicker, ends no sooner", DEFAULT, 300, id="a pass between"),
        pytest.param(
            "one outage, set-up, 30 min quicker, ends no sooner", DECLARED, 300, id="an early witness"
        ),
        pytest.param(
            "one outage, set-up, others 15 min sooner, controls 15 later", DECLARED, 3000, id="a late witness"
        ),
        pytest.param("stuck: quiet rebuild of 20 min, one outage", DECLARED, 400, id="sentries and timeouts"),
    ],
)
def test_no_good_change_fails_where_one_part_of_the_rule_stands_in_the_way(world, setting, suspects):
    assert count(WORLDS[world], setting, range(suspects), "quick").wrong == 0


@pytest.mark.parametrize("seed", [3050348, 3055166])
def test_a_witness_that_overtook_a_straggling_first_failure_shows_nothing(seed):
    assert play(WORLDS["one outage, only controls 10 min later"], DECLARED, seed, "quick")[0] == "cleared"


@pytest.mark.xfail(strict=True, reason="under `runs_all_tests`, witnesses can't rule out two causes")
def test_another_changes_break_and_an_outage_fail_no_slow_tree():
    world = WORLDS["another's break, set-up, 20 min slower, ends no later"]
    assert count(world, DECLARED, range(300), "quick").wrong == 0


def test_a_flapping_service_seldom_fails_a_slower_tree():
    """In turn, about 29,000 in a million fail."""
    assert count(WORLDS["flapping, 10 min slower"], DECLARED, range(1500), "quick").rate < 2900


def test_a_scout_that_lacked_a_change_and_one_outage_fail_nobody():
    assert (
        count(WORLDS["needs a change ahead, one outage, 10 min slower"], DEFAULT, range(150), "gate").wrong
        == 0
    )


def test_a_flapping_service_does_not_keep_a_good_change_from_passing():
    assert count(WORLDS["flapping"], DEFAULT, range(40), "plain").undecided == 0


def test_controls_that_wait_after_losses_do_not_multiply_the_deciding_builds():
    assert count(WORLDS["lost builds: flaky 50%"], DEFAULT, range(40), "gate").undecided == 0
