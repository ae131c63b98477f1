"""The arithmetic under blame."""

import numpy as np
import pytest

from tollgate.policy.scouted.evidence import product


@pytest.mark.parametrize(("length", "precision"), [(0, np.float64), (5, np.float64), (9, np.float32)])
def test_short_sums_avoid_the_kernel_that_reads_its_stack(length, precision):
    sums = product(np.ones((3, length), np.float32), np.full(length, 2, np.float32))
    assert (sums.tolist(), sums.dtype) == ([2 * length] * 3, precision)
