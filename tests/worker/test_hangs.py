"""The limit that is learnt from passes, in run times of 2,100 s."""

import random

import pytest
from msgspec.structs import replace

from tests.worker.test_node import start
from tollgate.base.config import Job
from tollgate.core.health.hangs import UNLEARNT, RecentPasses, fixed_limit
from tollgate.core.thresholds import THRESHOLDS
from tollgate.worker.watchdog import Watchdog

RUN = 2100
JOB = Job(command="x")
LEARNT_ONLY = Job(command="x", hang_after_seconds=1)


def passes_of(count, stragglers=0.0, silent=False, seed=1):
    passes, chance = RecentPasses(), random.Random(seed)
    for _ in range(count):
        seconds = (
            RUN * chance.uniform(0.9, 1.1) * (chance.uniform(1.5, 3) if chance.random() < stragglers else 1)
        )
        passes.add(seconds, seconds if silent else 0.05 * RUN, THRESHOLDS)
    return passes


def test_stragglers_do_not_put_off_a_hang_and_are_not_taken_for_one():
    for seed in range(50):
        limit = passes_of(300, stragglers=0.03, seed=seed).limit
        assert 1.1 * RUN < limit.hung_at(LEARNT_ONLY, 0.5 * RUN) < 1.4 * RUN
        assert 0.15 * RUN < limit.silent_at(0) < 0.2 * RUN
        assert limit.hung_at(LEARNT_ONLY, 2.95 * RUN) > 3 * RUN


def test_a_job_that_prints_nothing_is_hung_only_well_past_its_longest_pass():
    passes = passes_of(300, silent=True)
    assert 1.5 * RUN < passes.limit.hung_at(LEARNT_ONLY, 0) < 1.8 * RUN


def test_one_long_silence_is_remembered_for_long_but_not_for_ever():
    passes = passes_of(10)
    passes.add(RUN, RUN / 2, THRESHOLDS)
    for expected in (RUN / 2, 1):
        for _ in range(THRESHOLDS.silence_span_passes):
            passes.add(RUN, 1, THRESHOLDS)
        assert passes.longest_silence == expected


def test_quick_passes_make_a_quiet_job_a_suspect_but_it_is_hung_only_after_an_hour():
    passes = RecentPasses()
    passes.add(1, 1, THRESHOLDS)
    assert passes.limit.silent_at(0) < 10
    for limit in (passes.limit, UNLEARNT):
        assert limit.hung_at(JOB, last_output=0) == 3600
        assert limit.hung_at(JOB, last_output=3500) == 3500 + 600
        assert limit.hung_at(JOB, last_output=0, timeout_factor=4) == 4 * 3600


def test_the_fixed_limit_leaves_room_for_a_longer_hang_after_seconds():
    assert fixed_limit(JOB) == fixed_limit(LEARNT_ONLY) == 7200
    assert fixed_limit(Job(command="x", hang_after_seconds=10_000)) == 20_000


@pytest.mark.parametrize(
    ("kind", "configured", "limit"), [("chain", None, 4 * 7200), ("main", None, 7200), ("chain", 60, 60)]
)
def test_a_retry_after_a_timeout_may_print_four_times_as_long(kind, configured, limit):
    order = start(1, timeout_seconds=configured)
    order = replace(order, patience=4, ticket=replace(order.ticket, kind=kind))
    assert Watchdog(order).fixed_limit == limit


@pytest.mark.parametrize("kind", ["chain", "main"])
def test_once_a_retry_has_passed_beyond_the_fixed_limit_every_build_may_run_as_long(kind):
    passes, order = passes_of(200), start(1)
    passes.add(9000, 60, THRESHOLDS)
    held, ticket = replace(order.held, limit=passes.limit), replace(order.ticket, kind=kind)
    assert Watchdog(replace(order, job=JOB, held=held, ticket=ticket)).fixed_limit == 1.2 * 9000
    assert fixed_limit(Job(command="x", timeout_seconds=60), 1, passes.limit) == 60


def test_so_it_may_if_the_job_only_seldom_selects_those_slow_tests():
    passes = RecentPasses()
    for seconds in (9000, *[RUN] * THRESHOLDS.recent_runs):
        passes.add(seconds, 60, THRESHOLDS)
    assert fixed_limit(JOB, 1, passes.limit) > 9000
