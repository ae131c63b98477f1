import zlib

import pytest

from tollgate.lab.truth import Fate, Truth
from tollgate.lab.workload import Approve, Defect, FlakeRate, Header, Workload


def truth(*defects, events=(), **header):
    owner = Approve(at=0, id="a", edits=((0, 0, 0),), defects=defects)
    return Truth(Workload(Header(workload="t", **{"flake_rate": 0} | header), (owner, *events)))


def test_a_defect_needs_its_partners_and_none_of_its_cures():
    world = truth(Defect(test="t", at=0.5, with_=("b",), unless=("c",)))
    assert [bool(world.firing(set(tree))) for tree in ("a", "b", "ab", "abc")] == [False, False, True, False]


def test_a_defect_stops_its_own_shard_at_its_time():
    world = truth(Defect(test="t", at=0.5))
    fates = world.build_fates(world.firing({"a"}), "tree", 1, 0)
    assert fates.pop(zlib.crc32(b"t") % 4) == Fate(False, 1050, "t")
    assert fates == [Fate(True, 2100, None)] * 3


def test_a_blind_job_names_no_test():
    world = truth(Defect(test="t", at=1), shards=1, test_names=False)
    assert world.shard_fate({"a"}, "tree", 1, 0, 0) == Fate(False, 2100, None)


def test_flakes_follow_the_rate_in_force_and_strike_one_shard():
    world = truth(events=(FlakeRate(at=100, rate=0.2),))

    def failures(at):
        return [sum(not f.passed for f in world.build_fates([], "tree", n, at)) for n in range(2000)]

    assert sum(failures(99)) == 0
    assert sum(failures(100)) == pytest.approx(400, rel=0.15)
    assert max(failures(100)) == 1
    assert failures(100) == failures(500)
