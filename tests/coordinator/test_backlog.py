"""Where the queue is heading. Two builds run at once, and each takes ten minutes."""

import itertools

import pytest

from tests.stories.story import Story
from tollgate.coordinator.status.backlog import backlog
from tollgate.coordinator.status.forecast import Forecast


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
