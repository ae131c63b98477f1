"""The model of wrong verdicts, and through it the production rule. Every sample is seeded."""

from collections import Counter
from dataclasses import replace
from random import Random
from statistics import fmean

import pytest

from tollgate.lab.verdicts.daily import SUSPECTS, Day, play_day
from tollgate.lab.verdicts.rates import Tally, count, play
from tollgate.lab.verdicts.runs import Runs
from tollgate.lab.verdicts.worlds import AIMED, RULES, WORLDS, World

SMALL, DEFAULT, DECLARED = RULES.values()


def test_150_000_suspects_with_no_wrong_verdict_show_20_in_a_million():
    assert Tally(150_000).upper_bound == pytest.approx(20, abs=0.1)


def test_light_verdicts_bound_a_rate_as_a_larger_sample_would():
    tilted = Tally(1000, wrong=10, weights=10 * 0.01, squares=10 * 0.01**2)
    plain = Tally(100_000, wrong=10, weights=10, squares=10)
    assert (tilted.rate, tilted.upper_bound) == pytest.approx((plain.rate, plain.upper_bound))


def test_weights_undo_the_tilt():
    def weight_of_six_failures(seed: int) -> float:
        runs = Runs(World("flake", 0.25), Random(seed), tilted=True)
        are_all_struck = all(runs.bad_until(0, "with") for _ in range(6))
        return runs.weight if are_all_struck and not runs.bad_until(0, "without") else 0

    assert fmean(map(weight_of_six_failures, range(3000))) == pytest.approx(0.25**6 * 0.75, rel=0.1)


@pytest.mark.parametrize("setting", [SMALL, DEFAULT, replace(DECLARED, busy=False)], ids=list(RULES))
def test_a_suspect_is_played_to_an_end_in_every_world(setting):
    endings = [play(world, setting, seed, "plain")[0] for seed, world in enumerate(WORLDS.values())]
    assert endings.count("cleared") > 0.95 * len(WORLDS)


@pytest.mark.parametrize(
    "setting", [SMALL, replace(SMALL, busy=False), DECLARED], ids=["busy", "quiet", "large"]
)
@pytest.mark.parametrize("world", ["flaky 50%", "one sick machine of three"])
def test_chance_seldom_fails_a_good_change_in_any_pool(world, setting):
    """With three builds in turn, 40,000 and more in a million failed in a quiet queue."""
    assert count(WORLDS[world], setting, range(40), "gate").rate < 1000


@pytest.mark.parametrize(
    ("world", "setting", "suspects"),
    [
        pytest.param("one outage, set-up, 30 min quicker, ends no sooner", DEFAULT, 300, id="a pass between"),
        pytest.param(
            "one outage, set-up, 30 min quicker, ends no sooner", DECLARED, 300, id="in any setting"
        ),
        pytest.param("stuck: quiet rebuild of 20 min, one outage", DECLARED, 400, id="sentries and timeouts"),
    ],
)
def test_no_good_change_fails_where_one_part_of_the_rule_stands_in_the_way(world, setting, suspects):
    assert count(WORLDS[world], setting, range(suspects), "gate").wrong == 0


def test_another_changes_break_and_an_outage_fail_no_slow_tree():
    world = WORLDS["another's break, set-up, 20 min slower, ends no later"]
    assert count(world, DECLARED, range(300), "gate").wrong == 0


@pytest.mark.parametrize("first", range(0, 3000, 1000))
def test_a_small_pool_withstands_two_outages(first):
    assert count(WORLDS["two outages, 10 min slower"], SMALL, range(first, first + 1000), "gate").wrong == 0


def test_a_flapping_service_seldom_fails_a_slower_tree():
    """With three builds in turn, about 29,000 in a million failed."""
    assert count(WORLDS["flapping, 10 min slower"], DECLARED, range(500), "gate").rate < 2900


def test_a_scout_that_lacked_a_change_and_one_outage_fail_nobody():
    assert (
        count(WORLDS["needs a change ahead, one outage, 10 min slower"], DEFAULT, range(150), "gate").wrong
        == 0
    )


@pytest.mark.parametrize("confirm_first", [False, True])
def test_an_aimed_outage_meets_the_short_rule_and_leaves_nobody_failed(confirm_first):
    setting = replace(DEFAULT, confirm_first=confirm_first)
    endings = {play(AIMED, setting, seed, "plain")[0] for seed in range(30)}
    assert endings - {"cleared"} == (set() if confirm_first else {"returned"})


@pytest.mark.parametrize("capacity", [2, 4, 300])
@pytest.mark.parametrize("kind", SUSPECTS)
def test_a_day_with_an_outage_leaves_nobody_failed_or_waiting(kind, capacity):
    day = play_day(kind, replace(DEFAULT, capacity=capacity, other_controls=capacity / 75), range(80))
    assert {figure for _, figure in day.found} <= {"first"}


def test_each_kind_of_suspect_counts_for_its_share_of_changes():
    day = Day(Counter(struck=1000, near=100), Counter({("struck", "first"): 1, ("near", "first"): 1}))
    rate, bound = day.per_million("first")
    assert rate == pytest.approx(48.7 + 52.1, abs=0.1) and bound > 4 * rate


def test_a_flapping_service_does_not_keep_a_good_change_from_passing():
    """On about one day in fifty, the service is down so much that no build of the change passes."""
    assert count(WORLDS["flapping"], DEFAULT, range(400), "plain").undecided <= 12


def test_controls_that_wait_after_losses_do_not_multiply_the_deciding_builds():
    assert count(WORLDS["lost builds: flaky 50%"], DEFAULT, range(40), "gate").undecided == 0
