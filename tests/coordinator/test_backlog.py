"""Where the queue is heading. Two builds run at once, and each takes ten minutes."""

import itertools
import re

import pytest

from tests.stories.story import Story
from tollgate.coordinator.status.backlog import backlog
from tollgate.coordinator.status.delays import slow_now
from tollgate.coordinator.status.forecast import Forecast, Range
from tollgate.coordinator.status.progress import HoldUps
from tollgate.core.progress.trend import Period


def after_rounds(first, approvals_a_round, rounds=4):
    gate, names = Story(workers=4), map(chr, itertools.count(0x100))
    forecast = Forecast(gate.world.gate)
    gate.world.state.trend.run_seconds = 600
    gate.approve(*itertools.islice(names, first))
    for _ in range(rounds):
        forecast.observe(gate.world.now)
        gate.play(rounds=1)
        gate.approve(*itertools.islice(names, approvals_a_round))
    forecast.observe(gate.world.now)
    return gate, lambda: backlog(gate.world.gate, forecast, gate.world.now)


def test_a_backlog_that_drains_clears_when_it_was_said_to():
    gate, outlook = after_rounds(30, 0)
    said, began = outlook(), gate.world.now
    gate.play()
    assert said.direction == "shrinking"
    assert said.clears_at - began == pytest.approx(gate.world.now - began, rel=0.25)
    assert outlook() is None


def test_approvals_that_go_on_put_the_clearing_off_or_prevent_it():
    none, few, many = (after_rounds(30 - 4 * each, each)[1]() for each in (0, 1, 6))
    assert few.clears_at > none.clears_at + 3600
    assert (many.direction, many.clears_at) == ("growing", None)
    assert "will not clear" in many.summary


def test_a_pause_has_no_estimate_and_the_trend_keeps_the_queues_length():
    gate, outlook = after_rounds(30, 0)
    gate.withdraw(gate.world.state.head.commit)
    gate.pause()
    assert outlook().clears_at is None and "until the pause ends" in outlook().summary
    whole = gate.world.state.trend.since(0)
    assert (whole.approved, whole.merged, whole.withdrawn, whole.queued) == (30, 8, 1, 21)


@pytest.mark.parametrize("endings", [30, 37, 40, 42])
def test_a_backlog_that_stays_level_is_not_said_to_clear_though_the_forecast_is_hopeful(endings):
    gate, _ = after_rounds(103, 0, rounds=0)
    trend, now = gate.world.state.trend, gate.world.now + 6000
    trend.periods = [Period(int(now) - at, approved=18 + at % 2, merged=endings // 2) for at in (900, 301)]
    forecast = Forecast(gate.world.gate)
    forecast.expect = lambda *_: Range(now + 700, now + 900, now + 1000)

    said = backlog(gate.world.gate, forecast, now)

    assert (said.direction, said.clears_at) == ("steady", None)


def test_a_level_backlog_needs_as_long_as_it_was_said_to():
    gate, outlook = after_rounds(30, 2, rounds=6)
    said, began = outlook(), gate.world.now
    gate.play()
    assert (said.direction, said.clears_at) == ("steady", None)
    hours = float(re.search(r"needs about ([\d.]+)h", said.summary)[1])
    assert hours * 3600 == pytest.approx(gate.world.now - began, rel=0.25)


def test_a_stall_has_no_estimate():
    gate, _ = after_rounds(30, 0)
    said = backlog(gate.world.gate, Forecast(gate.world.gate), gate.world.now, stalled=True)
    assert said.clears_at is None and "stalled" in said.summary


def test_a_window_that_is_longer_than_the_queue_is_not_blamed():
    gate = Story(workers=40)
    gate.approve("A", "B")
    gate.change("B").approved_at -= 100
    gate.wait(50)
    assert gate.world.gate.policy.window > 2
    delays = slow_now(gate.world.gate, HoldUps(gate.world.gate), None, gate.world.now)
    assert {each.cause for each in delays} == {"tests", "turn"}


def test_runs_without_an_ending_do_not_multiply_the_clearing_time():
    gate, outlook = after_rounds(60, 0, rounds=12)
    before = outlook().clears_at - gate.world.now
    gate.wait(1800)
    assert outlook().clears_at - gate.world.now == pytest.approx(before, rel=0.25)


def test_time_that_went_to_failures_is_not_taken_for_the_pace_of_good_changes():
    gate, outlook = after_rounds(200, 0, rounds=12)
    before = outlook().clears_at - gate.world.now
    period = max(gate.world.state.trend.periods, key=lambda each: each.merged)
    period.merged, period.failed = 0, period.merged
    assert before / 2 < outlook().clears_at - gate.world.now < 0.75 * before


def test_a_wait_in_a_pause_is_not_laid_at_the_rebuild_that_follows_it():
    gate = Story()
    gate.pause()
    gate.approve(*"ABC")
    gate.play(rounds=1)
    gate.wait(60_000)
    gate.promote("C")
    delays = slow_now(gate.world.gate, HoldUps(gate.world.gate), gate.paused, gate.world.now)
    assert delays[0].cause == "paused" and delays[0].share > 0.9


def test_nor_once_the_pause_has_ended_even_under_another_leader():
    gate = Story()
    gate.pause()
    gate.approve(*"ABCDEFGH")
    gate.play(rounds=1)
    gate.promote("H")
    gate.play(rounds=1)
    gate.wait(60_000)
    gate.promote("G")
    gate.resume()
    gate.fail_over()
    delays = slow_now(gate.world.gate, HoldUps(gate.world.gate), gate.paused, gate.world.now)
    assert (delays[0].cause, delays[0].summary) == ("paused", "Merging was paused") and delays[0].share > 0.9


def test_a_backlog_that_has_only_grown_since_the_queue_was_empty_is_not_shrinking():
    gate = Story()
    gate.world.state.trend.run_seconds = 600
    gate.pause()
    gate.approve(*"ABCDEFGHIJKLMNO")
    gate.play(rounds=3)
    gate.wait(6000)
    gate.resume()
    gate.play()
    for name in "XYZ":
        gate.wait(60)
        gate.approve(name)
    assert backlog(gate.world.gate, Forecast(gate.world.gate), gate.world.now).direction != "shrinking"
