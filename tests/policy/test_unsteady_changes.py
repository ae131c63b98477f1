"""A change whose own test fails most runs gets no more chances in a large pool than in a small one."""

import pytest

from benchmarks.unsteady_changes import CASES, failed_after, play


@pytest.mark.parametrize("case", ["large pool", "one shard", "declared"])
@pytest.mark.parametrize("seed", [3, 5])
def test_a_lucky_run_does_not_land_a_change_that_fails_nine_runs_in_ten(case, seed):
    assert failed_after(0.9, seed, **CASES[case])


@pytest.mark.parametrize(("case", "in_turn"), [("hangs", 0.65), ("small pool, short runs", 0.81)])
def test_a_change_that_fails_seven_runs_in_ten_lands_no_more_often_than_in_turn(case, in_turn):
    landed = [failed_after(0.7, seed, **CASES[case]) is None for seed in range(30)]
    assert sum(landed) <= in_turn * len(landed)


@pytest.mark.parametrize("case", ["large pool", "small pool", "classic"])
def test_a_change_that_fails_half_of_its_runs_lands_or_gets_its_verdict(case):
    days = [play(0.5, seed, **CASES[case]) for seed in range(6)]
    assert all(each.has_landed or each.minutes for each in days)
