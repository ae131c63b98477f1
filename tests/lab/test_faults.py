import math

import pytest

from tollgate.base.errors import TollgateError
from tollgate.lab.bench.faults import cuttable, plan_faults
from tollgate.lab.bench.figures import longest_failover
from tollgate.lab.workloads.workload import Fault, Header, Workload
from tollgate.local.manifest import Shape

SHAPE = Shape(coordinators=3, store="etcd", workers=40, workers_per_machine=4)


def plan(*faults: Fault, shape: Shape = SHAPE):
    return plan_faults(Workload(Header(workload="faults"), faults), shape)


def test_faults_that_overlap_strike_different_victims():
    (_, first), (_, second) = plan(
        Fault(at=0, kind="kill", target="machine", share=0.5),
        Fault(at=9, kind="cut", target="machine", count=5, seconds=1),
    )
    assert len({*first, *second}) == 10


def test_any_coordinator_may_be_the_leader_that_is_cut():
    faults = plan(Fault(at=0, kind="cut", target="leader"), Fault(at=0, kind="kill", target="cell"))
    assert cuttable(faults) == ["coordinator-1", "coordinator-2", "coordinator-3"]


def test_a_fault_with_nothing_to_strike_is_refused():
    with pytest.raises(TollgateError, match="needs --store etcd"):
        plan(Fault(at=0, kind="kill", target="store"), shape=Shape())


@pytest.mark.parametrize(
    ("outages", "seconds"), [([], 20), ([(11, 27)], 3), ([(12, math.inf)], 2), ([(0, 5), (40, 50)], 20)]
)
def test_time_without_a_quorum_is_no_failover(outages, seconds):
    assert longest_failover([(9, 1), (10, 1), (30, 2), (99, 2)], outages) == seconds
