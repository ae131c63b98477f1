"""Tells all ladders at once whether the test system works. That takes a job which runs every test.

It offers them the queue's passes as witnesses, and starts builds of bare main. Each of those is a sentry with
no subject, and belongs to every ladder that is climbing when it is planned. Its pass is a witness too.
"""

import math
from collections import deque
from collections.abc import Iterable

from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.diffs import bases
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build, Change
from tollgate.core.pauses import Pauses
from tollgate.core.rules import LADDERS_FROM
from tollgate.core.verdicts import controls
from tollgate.core.verdicts.ladder import MARGIN, lacks
from tollgate.core.verdicts.ladder_model import Witness
from tollgate.core.verdicts.rungs import LATE, SLACK, STEP

# While less than this share of the pool is busy, all builds behind a broken change may hold it, and fail.
IDLE_BELOW = 0.1
# So they may when approvals stop. A pool of so many builds then hardly feels ten more.
AMPLE_FROM = 200
AS_A_SENTRY = "tells whether the test system works"
AS_A_WITNESS = "will speed up the verdict if a new change fails"


class Watch:
    def __init__(self, ledger: Ledger, pauses: Pauses, shards: int, *, has_short_runs: bool) -> None:
        self._ledger, self._state, self._pauses, self._shards = ledger, ledger.state, pauses, shards
        self._has_short_runs, live = has_short_runs, self._state.live()
        self._followed_at = max((each.planned_at for each in live if each.why == AS_A_WITNESS), default=0.0)
        # The builds that no witness follows yet, oldest first.
        self._unfollowed = deque[Build]()
        # The pass that began last. It may be early enough for a ladder that has yet to open.
        self._latest: Witness | None = None
        for build in live:
            self.follow(build)

    @property
    def pool_is_idle(self) -> bool:
        workers = self._pauses.workers
        return workers // self._shards >= LADDERS_FROM and self._ledger.workers_wanted < IDLE_BELOW * workers

    def is_worth_opening_at(self, failed: Build) -> bool:
        """Before a second failure. An idle pool can afford to, and a late failure has no time to lose."""
        state, test = self._state, failed.failure and failed.failure.test
        is_late = failed.seconds > LATE * state.trend.median_run_seconds > 0
        return is_late and self.pool_is_idle and bool(test) and test not in state.flaky_tests

    @property
    def _lacks_witnesses(self) -> bool:
        """Whether the queue may give none, and the pool can afford them."""
        state, workers = self._state, self._pauses.workers
        has_room = workers // self._shards >= AMPLE_FROM and 2 * self._ledger.workers_wanted < workers
        since = self._ledger.now - STEP * state.trend.median_run_seconds
        is_lull = has_room and bool(state.queue) and state.changes[state.queue[-1]].approved_at < since
        return (self.pool_is_idle or is_lull) and state.health != "red"

    def follow(self, build: Build) -> None:
        """A witness may follow each build of a change that has yet to pass, in case that fails."""
        may_serve = self._state.runs_all_tests and not (build.ci or self._has_short_runs)
        if may_serve and build.change and (build.purpose, build.state) == ("queue", "running"):
            self._unfollowed.append(build)

    def step(self) -> float:
        """Returns when to call it again."""
        state, now, run = self._state, self._ledger.now, self._state.trend.median_run_seconds
        # A clock that went back must not put the next one off.
        self._followed_at = min(self._followed_at, now)
        delay = SLACK * MARGIN * run
        while self._unfollowed and run and self._pauses.may_build:
            soonest = (self._unfollowed[0].first_started_at or 0) + delay
            if now < (due := max(soonest, self._followed_at + STEP * run)) <= now + delay:
                return due if self._lacks_witnesses else math.inf
            change = state.changes.get(self._unfollowed.popleft().change or 0)
            if change and self._followed_at < soonest and self._lacks_witnesses and self._is_untested(change):
                self._followed_at = now
                self.start(len(state.queue), AS_A_WITNESS)
        return math.inf

    def _is_untested(self, change: Change) -> bool:
        own = self._state.builds_of(change)
        return any(each.may_pass for each in own) and all(each.state != "passed" for each in own)

    def start(self, priority: int, why: str = AS_A_SENTRY) -> None:
        ledger, state = self._ledger, self._state
        planned = ledger.planned(state.root, "main", self._shards, priority, why, bases.of_main(state))
        ledger.begin(replace(planned, purpose="sentry", fail_fast=False))

    def release(self, sentries: Iterable[Build]) -> None:
        for build in sentries:
            if build.why == AS_A_SENTRY and not controls.may_decide(self._state, build):
                self._ledger.cancel(build, "its ladders have ended")

    def opened(self, candidate: int) -> None:
        if self._latest and self._state.runs_all_tests:
            self._offer(self._latest, [candidate])

    def ended(self, build: Build, candidates: Iterable[int]) -> list[int]:
        """Returns those to whose ladders it has become a witness."""
        if not self._is_witness(build):
            return []
        self._release_witnesses()
        witness = Witness.of(build)
        if not self._latest or self._latest.started_index < witness.started_index:
            self._latest = witness
        return self._offer(witness, candidates)

    def forget(self) -> None:
        self._latest = None

    def _release_witnesses(self) -> None:
        """Those that follow only changes which have passed."""
        state = self._state
        if not (
            witnesses := [each for each in state.live() if each.why == AS_A_WITNESS]
            if self.pool_is_idle
            else []
        ):
            return
        tried = (state.builds_of(state.changes[id]) for id in state.queue)
        untested = (each[0].planned_at for each in tried if each and all(b.state != "passed" for b in each))
        needed_from = min(untested, default=math.inf) + MARGIN * state.trend.median_run_seconds
        for build in witnesses:
            if build.planned_at < needed_from and not controls.may_decide(state, build):
                self._ledger.cancel(build, "no new change has failed")

    def _is_witness(self, build: Build) -> bool:
        """A control is none, since it may reach the test system at another time than the queue's builds."""
        is_whole_pass = build.state == "passed" and not (build.only or build.focus or build.lost_shards)
        is_whole_pass &= (build.purpose == "queue" and build.kind != "main") or build.is_shared_sentry
        # On a team's own CI, only a control is sure to use no cached results.
        if build.ci:
            return False
        return self._state.runs_all_tests and is_whole_pass and build.job == self._state.job

    def _offer(self, witness: Witness, candidates: Iterable[int]) -> list[int]:
        ladders = self._state.ladders
        climbing = (id for id in candidates if id in ladders and ladders[id].is_climbing)
        for id in (takers := [id for id in climbing if lacks(ladders[id], witness)]):
            self._ledger.write(r.Witnessed(self._ledger.now, id, witness))
        return takers
