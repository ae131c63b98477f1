"""Plans the builds of each appeal. They run only on workers that nothing else wants, and land nothing.

No policy hears of them. A new leader carries on from `State.appeals`.
"""

import heapq
import math

from tollgate.base.config import Config
from tollgate.base.wording import JOBS_EDITED
from tollgate.core import records as r
from tollgate.core.appeals.model import Appeal, is_returnable
from tollgate.core.appeals.returns import without_return
from tollgate.core.effects import Assemble
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build, Probe
from tollgate.core.stalls import usual_run_seconds
from tollgate.core.verdicts.partner_search import LAST, RESERVE

# A try has this many builds under way for each that has passed, the opening one included. So a broken tree
# wastes few, and a test that fails only at some times is met at three.
BUILDS_PER_PASS = 3
# Another build that has no workers after so long may want the very ones that rebuilds hold, though others
# are free: as in this gate's share of a pool, or on a CI that takes one build at a time.
UNPLACED_SECONDS = 10.0
# A CI may not stop a run that the gate has cancelled, so this share of its room is left to the queue.
CI_RESERVE = 0.5
# Once rebuilds have given way, none starts for this share of a run. Each start costs its workers a checkout.
REST_SHARE = 0.25
# Of rebuilds, in one step.
MOST_STARTS = 50
# An edit of the jobs ends every appeal, so many a second.
MOST_DROPS = 50


class Rebuilds:
    def __init__(self, config: Config, ledger: Ledger) -> None:
        self._ledger, self._state, self._shards = ledger, ledger.state, config.shards
        self._reserve = CI_RESERVE if config.ci else RESERVE
        self._rest_until = 0.0
        # By change, oldest first.
        self._live: dict[int, list[Build]] = {}
        for build in self._state.live():
            if build.purpose == "rebuild":
                self._live.setdefault(build.change or 0, []).append(build)
        # A heap of each appeal's next round with its change, and one of when its time is up.
        self._rounds: list[tuple[float, int]] = []
        self._deadlines: list[tuple[float, int]] = []
        # By change that has its deadline there: the round that was scheduled last.
        self._scheduled: dict[int, float] = {}
        # The changes whose round has begun, and that may lack builds. Those that have passed once come first.
        self._trying: dict[int, None] = {}
        self._opening: dict[int, None] = {}
        # The changes that failed under other jobs, so that no build could overturn their verdicts.
        self._outdated: list[int] = []
        self._drop_at = 0.0
        self._state.indexes.stirred_appeals.update(self._state.appeals, self._live)
        self._held = 0

    def step(self, workers: int, free_workers: int, *, may_start: bool) -> float | None:
        """Call it after everything else has been planned. Returns when to call it again."""
        self._follow_news()
        now, state = self._ledger.now, self._state
        while self._deadlines and self._deadlines[0][0] <= now:
            if (appeal := state.appeals.get(id := heapq.heappop(self._deadlines)[1])) and not appeal.is_won:
                self._ledger.write(r.AppealDropped(now, id))
                self._follow_news()
        if self._outdated and self._drop_at <= now:
            self._drop_outdated()
        while self._rounds and self._rounds[0][0] <= now:
            self._opening[heapq.heappop(self._rounds)[1]] = None
        crowded_at = next(iter(self._ledger.unplaced.values()), math.inf) + UNPLACED_SECONDS
        self._give_way(free_workers if now < crowded_at else 0)
        if may_start and self._rest_until <= now < crowded_at:
            # A pool with room for one build has no reserve.
            reserve = min(int(self._reserve * workers), max(0, workers - self._shards))
            self._start_some(free_workers - reserve)
        return self._next_moment(crowded_at if self._live else math.inf)

    def _drop_outdated(self) -> None:
        for id in self._outdated[-MOST_DROPS:]:
            if (appeal := self._state.appeals.get(id)) and not appeal.is_won:
                self._ledger.write(r.AppealDropped(self._ledger.now, id, JOBS_EDITED))
        del self._outdated[-MOST_DROPS:]
        self._drop_at = self._ledger.now + 1
        self._follow_news()

    def _next_moment(self, crowded_at: float) -> float | None:
        heaps = (self._rounds, self._deadlines)
        for heap in heaps:
            while heap and heap[0][1] not in self._state.appeals:
                heapq.heappop(heap)
        rested_at = self._rest_until if self._rest_until > self._ledger.now else math.inf
        drop_at = self._drop_at if self._outdated else math.inf
        moment = min([crowded_at, rested_at, drop_at, *(heap[0][0] for heap in heaps if heap)])
        return moment if moment < math.inf else None

    def _follow_news(self) -> None:
        stirred = self._state.indexes.stirred_appeals
        if stirred:
            while stirred:
                for id in sorted(stirred):
                    stirred.discard(id)
                    self._follow(id)
            self._held = sum(build.shards for builds in self._live.values() for build in builds)

    def _follow(self, id: int) -> None:
        state, ledger, appeal = self._state, self._ledger, self._state.appeals.get(id)
        for build in self._live.pop(id, ()):
            if build.live and appeal and build.id >= appeal.first_build:
                self._live.setdefault(id, []).append(build)
            elif build.live:
                ledger.cancel(build, "its result could no longer overturn the verdict")
        self._trying.pop(id, None)
        if appeal and appeal.rounds and id not in self._scheduled:
            self._scheduled[id] = 0
            heapq.heappush(self._deadlines, (appeal.rounds[-1] + state.thresholds.appeal_grace_seconds, id))
            if appeal.job != state.job:
                self._outdated.append(id)
        if not appeal:
            self._opening.pop(id, None)
            self._scheduled.pop(id, None)
        elif appeal.is_won:
            # For one that may return, the forge is asked first.
            if not is_returnable(state.changes[id]):
                ledger.write(without_return(state, id, ledger.now))
        elif appeal.opening:
            self._trying[id] = None
        elif appeal.rounds and id not in self._live:
            self._schedule(id, appeal)

    def _schedule(self, id: int, appeal: Appeal) -> None:
        if appeal.rounds[0] <= self._ledger.now:
            self._opening[id] = None
        elif self._scheduled.get(id) != appeal.rounds[0]:
            heapq.heappush(self._rounds, (appeal.rounds[0], id))
        self._scheduled[id] = appeal.rounds[0]

    def _give_way(self, free_workers: int) -> None:
        held = self._held
        if held > max(0, free_workers):
            builds = sorted((each for builds in self._live.values() for each in builds), key=lambda b: b.id)
            while builds and held > free_workers:
                held -= (build := builds.pop()).shards
                self._ledger.cancel(build, "the queue needs its workers")
            self._rest_until = self._ledger.now + REST_SHARE * usual_run_seconds(self._state)
            self._follow_news()

    def _start_some(self, free_workers: int) -> None:
        room = min(MOST_STARTS, (free_workers - self._held) // self._shards)
        for waiting in (self._trying, self._opening):
            while waiting and room > 0:
                if self._lacks_a_build(id := next(iter(waiting))):
                    self._start(id, self._state.appeals[id])
                    room -= 1
                else:
                    del waiting[id]

    def _lacks_a_build(self, id: int) -> bool:
        appeal, live = self._state.appeals.get(id), len(self._live.get(id, ()))
        if not appeal or appeal.is_won or appeal.job != self._state.job:
            return False
        if not appeal.opening:
            return not live and appeal.rounds[0] <= self._ledger.now
        passes = len(appeal.passes)
        return live < min(
            BUILDS_PER_PASS * (1 + passes), appeal.passes_needed(self._state.thresholds) - passes
        )

    def _start(self, id: int, appeal: Appeal) -> None:
        state, ledger = self._state, self._ledger
        candidate, build = state.next_candidate, state.next_build
        probe = Probe(0, state.changes[id].failed_on)
        ledger.write(r.Extended(ledger.now, candidate, state.root_id, id, probe=probe))
        ledger.write(
            r.Planned(
                at=ledger.now,
                build=build,
                kind="scout",
                candidate=candidate,
                base=appeal.base,
                job=appeal.job,
                shards=appeal.shards,
                fail_fast=True,
                priority=LAST + 1,
                why="It builds the failed tree again, in case the verdict was wrong",
                purpose="rebuild",
                is_uncached=appeal.opening is not None,
            )
        )
        ledger.effects.append(Assemble(candidate))
        self._live.setdefault(id, []).append(state.builds[build])
        self._held += appeal.shards
