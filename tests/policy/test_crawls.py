"""Days on which the queue could crawl, each beside the same day without its trouble."""

import pytest

from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.lab.workloads.workload import Defect, Fault


@pytest.mark.parametrize("count", [0, 8])
def test_a_verdict_comes_between_short_outages(count):
    outages = [
        Fault(at=1.3 * RUN * (number + 1), kind="sour", target="machine", share=1, seconds=0.3 * RUN)
        for number in range(count)
    ]
    traffic = changes(12, 2, {2: defect(0.5), 6: defect(0.5)})
    play = Play(traffic + outages, workers=400, keep_going=True, run_spread=0.15)
    assert play.until(10).failed == [2, 6]


@pytest.mark.parametrize("tests", [1, 8])
def test_many_pairs_are_found_within_six_runs(tests):
    broken = {n: Defect(test=f"c{n}/t", at=0.6, with_=(f"c{n - 9}",), tests=tests) for n in range(12, 61, 4)}
    play = Play(changes(60, 200, broken), keep_going=False, order="shuffled", suite_tests=1500)
    assert play.until(6).failed == list(broken)
