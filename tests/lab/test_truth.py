import math
import zlib

import pytest

from tollgate.base.errors import TollgateError
from tollgate.lab.workloads.truth import Fate, Truth
from tollgate.lab.workloads.workload import Approve, Defect, FlakeRate, Header, Workload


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


def attempts(world, count=400, tree="tree", **sickness):
    """The fate of the only shard, in each attempt."""
    return [world.shard_fate({"a"}, tree, attempt, 0, 0, **sickness) for attempt in range(count)]


def span(fates):
    shares = [fate.seconds / 2100 for fate in fates]
    return pytest.approx((min(shares), max(shares)), abs=0.03)


def test_jitter_moves_a_failure_but_never_past_the_end():
    assert span(attempts(truth(Defect(test="t", at=0.5), shards=1, jitter=0.2))) == (0.4, 0.6)
    assert span(attempts(truth(Defect(test="t", at=0.9), shards=1, jitter=0.4))) == (0.54, 1)


def test_a_shuffled_test_fails_at_any_moment():
    assert span(attempts(truth(Defect(test="t", at=0.5), shards=1, order="shuffled"))) == (0, 1)


def test_a_moving_test_changes_shard_with_the_tree_and_not_with_the_attempt():
    world = truth(Defect(test="t", at=0.5), sharding="moving")

    def failing(tree, attempt):
        return [fate.passed for fate in world.build_fates(world.firing({"a"}), tree, attempt, 0)].index(False)

    assert {failing(f"tree{number}", 1) for number in range(50)} == {0, 1, 2, 3}
    assert len({failing("tree", attempt) for attempt in range(50)}) == 1


def test_a_job_that_keeps_going_names_each_failure_once_and_runs_its_full_length():
    defects = Defect(test="late", at=0.5), Defect(test="early", at=0.1), Defect(test="early", at=0.2)
    (fate,) = attempts(truth(*defects, shards=1, keep_going=True), 1)
    assert fate == Fate(False, 2100, "early", ((210, "early"), (1050, "late")))


def test_a_compile_error_stops_every_shard_whatever_the_order():
    world = truth(Defect(test="b", at=0.1, kind="build"), keep_going=True, order="shuffled")
    assert [fate[:3] for fate in world.build_fates(world.firing({"a"}), "t", 1, 0)] == [(False, 210, "b")] * 4


def test_a_hang_goes_silent_and_hides_what_would_have_failed_after_it():
    defects = (
        Defect(test="before", at=0.1),
        Defect(test="h", at=0.2, kind="hang"),
        Defect(test="after", at=0.3),
    )
    (fate,) = attempts(truth(*defects, shards=1, keep_going=True), 1)
    assert fate == Fate(False, math.inf, "before", ((210, "before"),), silent_from=420, stuck_from=420)


def test_a_defect_with_a_chance_spares_the_other_builds():
    fates = attempts(truth(Defect(test="t", at=0.5, chance=0.3), shards=1), 2000)
    assert sum(not fate.passed for fate in fates) == pytest.approx(600, rel=0.1)


def test_stragglers_take_up_to_three_times_as_long():
    late = [fate for fate in attempts(truth(shards=1, stragglers=0.2), 2000) if fate.seconds > 2100]
    assert len(late) == pytest.approx(400, rel=0.15)
    assert span(late) == (1.5, 3)


def test_a_sick_machine_slows_a_job_or_fails_it_with_no_name():
    world = truth(Defect(test="t", at=0.5), shards=1)
    assert attempts(world, 1, sickness=["slow"]) == [Fate(False, 3150, "t")]
    assert attempts(world, 1, sickness=["sour"]) == [Fate(False, 105)]


def test_a_rerun_tells_only_of_its_own_tests_and_of_compile_errors():
    world = truth(Defect(test="t", at=0.5), Defect(test="u", at=0.5), rerun_minutes=3)
    assert world.rerun(world.firing({"a"}), "tree", 1, ["t", "sound"]) == (180, ["t"])
    flakes = sum(len(world.rerun([], "tree", attempt, ["flaky/1"])[1]) for attempt in range(2000))
    assert flakes == pytest.approx(200, rel=0.2)
    with pytest.raises(TollgateError, match="at most 10"):
        world.rerun([], "tree", 1, list("abcdefghijk"))
    world = truth(Defect(test="b", at=0.1, kind="build"), rerun_minutes=3)
    assert world.rerun(world.firing({"a"}), "tree", 1, ["sound"]) == (180, ["b"])


def test_a_broad_defect_fails_the_same_tests_each_time_and_a_shuffle_changes_the_first():
    broad = Defect(test="t", at=0.5, tests=30)
    fixed = attempts(truth(broad, shards=1, keep_going=True), 50)
    shuffled = attempts(truth(broad, shards=1, keep_going=True, order="shuffled"), 50)
    (names,) = {frozenset(test for _, test in fate.named) for fate in fixed + shuffled}
    assert len(names) == 30
    assert len({fate.test for fate in fixed}) == 1
    assert len({fate.test for fate in shuffled}) > 15


def test_nothing_fails_during_startup_and_failed_tests_may_shorten_the_run():
    world = truth(Defect(test="t", at=0, length=0.5), shards=1, keep_going=True, startup=0.1)
    assert attempts(world, 1) == [Fate(False, 210 + 945, "t", ((210, "t"),))]


def test_a_parallel_job_goes_silent_only_when_every_process_is_stuck_or_done():
    def fate(hung_tests):
        defects = Defect(test="h", at=0.1, kind="hang", tests=hung_tests), Defect(test="t", at=0.9)
        return attempts(truth(*defects, shards=1, keep_going=True, processes=3), 1)[0]

    assert 210 <= (stuck_from := fate(2).stuck_from) < 2100
    assert fate(2) == Fate(False, math.inf, "t", ((1890, "t"),), silent_from=2100, stuck_from=stuck_from)
    assert (fate(100).named, fate(100).silent_from < 420) == ((), True)
