"""The policy's sense of time: how long a run takes, and up to when failures have been heard of."""

import math
import statistics

from tollgate.core.state_view import StateView

from experiments.whole_queue_blame.inference.rates import Rates
from experiments.whole_queue_blame.inference.table import Moment
from experiments.whole_queue_blame.tuning import Tuning


class Clock:
    def __init__(self, state: StateView, rates: Rates, tuning: Tuning) -> None:
        self._state, self._rates, self._tuning = state, rates, tuning
        # In seconds: the usual length of a pass, and the length past which a build is a straggler.
        self.run, self.straggling = tuning.least_pause_seconds, math.inf
        self._heard_until = self._deaf_until = -math.inf
        self._read_at: float | None = None
        self._measure(0.0)

    def is_deaf(self, now: float) -> bool:
        """Results from during a failover or a freeze may still be on their way."""
        return now < self._deaf_until <= now + self._tuning.gap * self.run

    def read(self, now: float) -> Moment:
        self._measure(now)
        gap = self._tuning.gap * self.run
        last = self._last_news(now) if self._read_at is None else self._read_at
        if self._rates.passes and (now - last > gap or self._read_at is None):
            self._deaf_until, self._heard_until = now + gap, last
        if not self.is_deaf(now):
            self._heard_until = now - 2 * self._rates.delay.value * self.run
        self._read_at = now
        return Moment(now, self.run, self._heard_until)

    def _last_news(self, now: float) -> float:
        """About when the last leader stopped hearing."""
        ends = (
            build.ended_at for build in self._state.builds.values() if build.state in ("passed", "failed")
        )
        return max((at for at in ends if at and at < now), default=now)

    def _measure(self, now: float) -> None:
        passes, tuning = self._rates.passes, self._tuning
        if passes:
            run = statistics.median(passes)
        else:
            # Until a build has passed, the oldest running one is taken to be half done.
            starts = (build.started_at for build in self._state.live() if build.started_at is not None)
            run = 2 * (now - min(starts, default=now))
        self.run = max(run, tuning.least_pause_seconds)
        if len(passes) >= tuning.fewest_passes:
            spread = statistics.median(abs(seconds - run) for seconds in passes)
            self.straggling = (1 + tuning.straggler_margin) * run + tuning.straggler_deviations * spread
