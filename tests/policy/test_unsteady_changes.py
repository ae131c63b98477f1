"""A change whose own test fails most runs gets no more chances to land in a ladder than in turn."""

import pytest

from benchmarks.unsteady_changes import CASES, failed_after


@pytest.mark.parametrize("case", ["ladder", "one shard", "declared"])
@pytest.mark.parametrize("seed", [3, 5])
def test_a_lucky_rung_does_not_land_a_change_that_fails_nine_runs_in_ten(case, seed):
    assert failed_after(0.9, seed, **CASES[case])
