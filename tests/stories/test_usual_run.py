"""The usual run sets the gaps between a proof's builds, and the times of a verdict's rebuilds."""

from tollgate.core.progress.trend import Trend
from tollgate.core.thresholds import Thresholds


def test_a_run_is_assumed_only_until_one_has_passed_however_quickly():
    limits = Thresholds()
    assert Trend().usual_run_seconds(limits) == limits.assumed_run_seconds
    assert Trend(run_seconds=0.0).usual_run_seconds(limits) == limits.least_run_seconds
