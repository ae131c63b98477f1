"""How often the pool loses a worker with no notice under a build, whatever the build holds.

It is learnt from the builds of trees that have landed, so a tree that takes workers down can't hide in it.
"""

import math
from collections.abc import Iterable

from msgspec import Struct

from tollgate.core.model import Build

# No pool is taken to lose a smaller share of its runs, since preemptions may have only just begun.
# A fifth of the workers an hour costs 37% of the 35-minute runs on four workers.
LEAST_SHARE_LOST = 0.4
# A run is taken to last so long until a build has passed.
GUESSED_RUN_SECONDS = 1800.0


def seconds_run(build: Build, now: float) -> float:
    started_at = build.first_started_at
    return 0.0 if started_at is None else max(0.0, (build.ended_at or now) - started_at)


def seconds_unharmed(build: Build, now: float) -> float:
    """For how long every one of its shards has been seen to last."""
    seconds = seconds_run(build, now)
    first_tries = (lost.lost_at - lost.started_at for lost in build.lost_shards)
    return min((max(first, seconds - first) for first in first_tries), default=seconds)


class LossRate(Struct, gc=False):
    losses: float = 0.0
    seconds: float = 0.0

    def learn(self, builds: Iterable[Build], now: float, recent_runs: int) -> None:
        """Counts these builds in. A build's weight fades over about `recent_runs` later ones."""
        kept = 1 - 1 / recent_runs
        for build in builds:
            if build.started_at is not None and not build.only:
                self.losses = self.losses * kept + len(build.died_on)
                self.seconds = self.seconds * kept + seconds_run(build, now)

    def chance_within(self, seconds: float, run_seconds: float | None) -> float:
        """The chance that the build of a harmless tree is lost in its first `seconds`."""
        runs = min(1.0, seconds / (run_seconds or GUESSED_RUN_SECONDS))
        learnt = 1 - math.exp(-seconds * self.losses / self.seconds) if self.seconds else 0.0
        return max(learnt, 1 - (1 - LEAST_SHARE_LOST) ** runs)
