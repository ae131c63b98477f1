"""A change that hangs one test and fails another gets its verdict, whichever ends its builds."""

import pytest
from msgspec.structs import replace

from tests.policy.traffic import RUN, Play, changes
from tollgate.lab.workloads.workload import Defect


@pytest.mark.parametrize("job", [{}, {"test_names": False}, {"keep_going": True}], ids=str)
@pytest.mark.parametrize("test", ["u16", "b"])
@pytest.mark.parametrize(("hangs_at", "fails_at"), [(0.02, 0.99), (0.6, 0.2)])
def test_a_change_that_hangs_and_fails_is_failed(job, test, hangs_at, fails_at):
    good, bad = changes(2, 0.5)
    defects = Defect(test="t16", at=hangs_at, kind="hang"), Defect(test=test, at=fails_at)
    play = Play([good, replace(bad, defects=defects)], workers=90, shards=2, **job)
    assert play.until((bad.at + 5 * 3600) / RUN).failed == [2]
