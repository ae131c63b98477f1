"""A day on which approvals go on long after a slow change has landed."""

from benchmarks.selective import Day, slow_runs_lost


def test_a_slow_changes_tests_do_not_spread_to_the_end_of_the_day():
    day = Day(workers=60, rate=0.7, changes=240, slow_change="c030", broken_share=0.12)
    assert slow_runs_lost(day, seed=2) < 1
