"""Builds of bare main that tell all ladders at once whether the test system works.

That takes a job which runs every test. Each is a sentry with no subject, and belongs to every whole ladder
that is open when it is planned. If it began before a ladder opened, its pass can be the early witness.
"""

import math
from collections import deque
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from tollgate.core.diffs import bases
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build
from tollgate.core.pauses import Pauses
from tollgate.core.rules import LADDERS_FROM
from tollgate.core.verdicts.ladder import MARGIN
from tollgate.core.verdicts.ladder_model import Ladder
from tollgate.core.verdicts.rungs import SLACK, STEP

# While less than this share of the pool is busy, all builds behind a broken change may hold it, and fail.
IDLE_BELOW = 0.1
AS_A_SENTRY = "tells whether the test system works"
AS_A_WITNESS = "will speed up the verdict if a new change fails"


class Watch:
    def __init__(self, ledger: Ledger, pauses: Pauses, shards: int, *, has_short_runs: bool) -> None:
        self._ledger, self._state, self._pauses, self._shards = ledger, ledger.state, pauses, shards
        self._has_short_runs, live = has_short_runs, self._state.live()
        self._followed_at = max((each.planned_at for each in live if each.why == AS_A_WITNESS), default=0.0)
        # The builds that no witness follows yet, oldest first.
        self._unfollowed = deque[Build]()
        for build in live:
            self.follow(build)

    @property
    def pool_is_idle(self) -> bool:
        workers = self._pauses.workers
        return workers // self._shards >= LADDERS_FROM and self._ledger.workers_wanted < IDLE_BELOW * workers

    def follow(self, build: Build) -> None:
        """In an idle pool, a witness follows each change's first build, in case that fails."""
        state = self._state
        may_serve = state.runs_all_tests and not (build.ci or self._has_short_runs)
        is_first = may_serve and build.change and state.changes[build.change].builds[0] == build.id
        if is_first and build.state == "running":
            self._unfollowed.append(build)

    def step(self) -> float:
        """Returns when to call it again."""
        state, now, run = self._state, self._ledger.now, self._state.trend.median_run_seconds
        # A clock that went back must not put the next one off.
        self._followed_at = min(self._followed_at, now)
        delay = SLACK * MARGIN * run
        while self._unfollowed and run and self._pauses.may_build:
            soonest = (self._unfollowed[0].started_at or 0) + delay
            if now < (due := max(soonest, self._followed_at + STEP * run)) <= now + delay:
                return due if self.pool_is_idle else math.inf
            change = state.changes.get(self._unfollowed.popleft().change or 0)
            is_wanted = self.pool_is_idle and self._followed_at < soonest and state.health != "red"
            if is_wanted and change and any(each.may_pass for each in state.builds_of(change)):
                self._followed_at = now
                self.start(len(state.queue), AS_A_WITNESS)
        return math.inf

    def start(self, priority: int, why: str = AS_A_SENTRY) -> None:
        ledger, state = self._ledger, self._state
        planned = ledger.planned(state.root, "main", self._shards, priority, why, bases.of_main(state))
        ledger.begin(replace(planned, purpose="sentry", fail_fast=False))

    def release(self, builds: Iterable[Build], still_open: Collection[Ladder]) -> None:
        """`builds` are those that a ladder which has ended had from here."""
        for build in builds:
            if build.why == AS_A_SENTRY and not any(build.id in ladder.builds for ladder in still_open):
                self._ledger.cancel(build, "its ladders have ended")
