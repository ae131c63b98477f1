"""The first days of `benchmarks/sweep.py`."""

import pytest

from benchmarks.sweep import complaint


@pytest.mark.parametrize("seed", range(1, 41))
def test_a_random_day_ends_in_time_and_fails_no_good_change(seed):
    assert complaint(seed) is None
