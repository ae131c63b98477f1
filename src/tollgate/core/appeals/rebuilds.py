"""Plans the builds of each appeal. They run only on workers that nothing else wants, and land nothing.

While a verdict is pending, those are the builds that `proofs` wants. No policy hears of them.
A new leader carries on from `State.appeals`.
"""

import heapq
import math
import operator
from functools import partial
from itertools import chain, filterfalse, islice

from tollgate.base.config import Config
from tollgate.base.wording import LIST_LOST
from tollgate.core import records as r
from tollgate.core.appeals.model import Appeal, is_returnable
from tollgate.core.appeals.pending import lapses_at, overdue_seconds, overdue_verdicts
from tollgate.core.appeals.proofs import OUT_OF_TIME, PendingProof
from tollgate.core.appeals.returns import without_return
from tollgate.core.effects import Assemble
from tollgate.core.explain.partner_search import LAST, RESERVE
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build, Probe, Purpose
from tollgate.core.quarantine.lists import with_list_of

# A round has this many builds under way for each that has passed, the opening one included. So a broken tree
# wastes few, and a test that fails only at some times is met at three.
BUILDS_PER_PASS = 3
# Another build that has no workers after so long may want the very ones that rebuilds hold, though others
# are free: as in this gate's share of a pool, or on a CI that takes one build at a time.
UNPLACED_SECONDS = 10.0
# A CI may not stop a run that the gate has cancelled, so this share of its room is left to the queue.
CI_RESERVE = 0.5
# Once rebuilds have given way, none starts for this share of a run. Each start costs its workers a checkout.
REST_SHARE = 0.25
# So many rebuilds start in one step.
MOST_STARTS = 50
# The proofs of overdue verdicts get one build each even in a full pool, up to one in so many of its builds.
OVERDUE_ONE_IN = 10
WHY: dict[Purpose, str] = {
    "rebuild": "It builds the failed tree again, in case the verdict was wrong",
    "proof": "It builds the failed tree again, to confirm the verdict",
    "proof_control": "It runs the failed change's tests without it, to confirm the verdict",
}


class Rebuilds:
    def __init__(self, config: Config, ledger: Ledger) -> None:
        self._ledger, self._state = ledger, ledger.state
        self._reserve = CI_RESERVE if config.ci else RESERVE
        self._rest_until = 0.0
        # Each change maps to its live builds, oldest first, with any that were kept from before its verdict.
        self._live: dict[int, list[Build]] = {}
        for build in self._state.live():
            if build.is_of_appeal or build.is_kept:
                self._live.setdefault(build.subject or build.change or 0, []).append(build)
        # Each change whose verdict is pending maps to when its proof may next want a build, oldest first.
        self._pending: dict[int, float] = {}
        # The same changes map to when they failed, and to when they lapse. Each step goes through them all.
        self._failed_at: dict[int, float] = {}
        self._lapses_at: dict[int, float] = {}
        # As of this step, the proofs of these do not wait for spare workers.
        self._overdue: list[int] = []
        # One heap has each appeal's next round with its change, and the other when its time is up.
        self._rounds: list[tuple[float, int]] = []
        self._deadlines: list[tuple[float, int]] = []
        # Each change that has its deadline there maps to the round that was scheduled last.
        self._scheduled: dict[int, float] = {}
        # The rounds of these changes have begun, and may lack builds. Those that have passed once come first.
        self._trying: dict[int, None] = {}
        self._opening: dict[int, None] = {}
        # These failed under a quarantine list that is lost, so no build can repeat theirs.
        self._outdated: list[int] = []
        self._state.indexes.changed_appeals.update(self._state.appeals, self._live)
        # Spare builds hold so many workers. Those that the pool can't hold, as of this report, get none.
        self._held, self._oversized = 0, ledger.oversized

    def step(self, workers: int, free_workers: int, *, may_start: bool) -> float | None:
        """Call it after everything else has been planned. Returns when to call it again."""
        self._follow_news()
        if self._oversized is not self._ledger.oversized:
            self._count_held()
        now = self._ledger.now
        while self._deadlines and self._deadlines[0][0] <= now:
            if (id := heapq.heappop(self._deadlines)[1]) in self._pending or self._is_promising(id):
                heapq.heappush(self._deadlines, (now + self._state.thresholds.appeal_grace_seconds, id))
            else:
                self.give_up(id, "")
        if min(self._lapses_at.values(), default=math.inf) <= now:
            for id in [each for each, at in self._lapses_at.items() if at <= now]:
                self.give_up(id, OUT_OF_TIME)
        while self._outdated:
            self.give_up(self._outdated.pop(), LIST_LOST)
        while self._rounds and self._rounds[0][0] <= now:
            self._opening[heapq.heappop(self._rounds)[1]] = None
        crowded_at = next(iter(self._ledger.unplaced.values()), math.inf) + UNPLACED_SECONDS
        most_overdue = max(1, workers // self._shards // OVERDUE_ONE_IN)
        overdue = filterfalse(self._waits_for_a_larger_pool, overdue_verdicts(self._state, now))
        self._overdue = [*islice(overdue, most_overdue)]
        # A new leader has yet to count its workers, and no other build could use these.
        if workers:
            self._give_way(free_workers if now < crowded_at else 0)
        for id in self._overdue if may_start else ():
            if id not in self._live and self._pending.get(id, math.inf) <= now:
                self._start_for_verdict(id, 1)
        if may_start and now < crowded_at:
            # A pool with room for one build has no reserve.
            reserve = min(int(self._reserve * workers), max(0, workers - self._shards))
            self._start_some(free_workers - reserve)
        return self._next_moment(crowded_at if self._live and crowded_at > now else math.inf)

    def give_up(self, id: int, why: str) -> None:
        """Ends an appeal that no build can win or lose any more. A pending verdict is not left to stand."""
        state, now = self._state, self._ledger.now
        if (appeal := state.appeals.get(id)) and not appeal.is_won:
            is_pending = state.changes[id].confirmation == "pending"
            self._ledger.write(
                r.Lapsed(now, id, why or OUT_OF_TIME) if is_pending else r.AppealDropped(now, id, why)
            )
            self._follow_news()

    @property
    def _shards(self) -> int:
        return self._ledger.job_sets.shards(self._state.job)

    def _next_moment(self, crowded_at: float) -> float | None:
        heaps = (self._rounds, self._deadlines)
        for heap in heaps:
            while heap and heap[0][1] not in self._state.appeals:
                heapq.heappop(heap)
        rested_at = self._rest_until if self._rest_until > self._ledger.now else math.inf
        drop_at = self._ledger.now + 1 if self._outdated else math.inf
        overdue = map(partial(operator.add, overdue_seconds(self._state)), self._failed_at.values())
        proofs = filter(partial(operator.lt, self._ledger.now), chain(overdue, self._pending.values()))
        moment = min(
            [
                crowded_at,
                rested_at,
                drop_at,
                *self._lapses_at.values(),
                *proofs,
                *(heap[0][0] for heap in heaps if heap),
            ]
        )
        return moment if moment < math.inf else None

    def _follow_news(self) -> None:
        stirred = self._state.indexes.changed_appeals
        if stirred:
            while stirred:
                for id in sorted(stirred):
                    stirred.discard(id)
                    self._follow(id)
            self._count_held()

    def _count_held(self) -> None:
        self._oversized = self._ledger.oversized
        self._held = sum(build.shards for build in self._spare_builds())

    def _spare_builds(self) -> list[Build]:
        live = (build for builds in self._live.values() for build in builds)
        return [build for build in live if build.is_spare and build.id not in self._oversized]

    def _waits_for_a_larger_pool(self, id: int) -> bool:
        return any(each.id in self._oversized for each in self._live.get(id, ()))

    def _width(self, id: int) -> int:
        """Its builds each take the room of so many of main's, since they keep the verdict's jobs."""
        appeal = self._state.appeals[id]
        if not self._state.can_run(appeal.job):
            return 1
        of_controls = self._ledger.job_sets.shards(appeal.control_job) if appeal.control_job else 0
        return math.ceil(max(appeal.shards, of_controls, 1) / self._shards)

    def _follow(self, id: int) -> None:
        """Acts on news of one appeal: cancels its needless builds, and ends it or lines up its next ones."""
        state, ledger, appeal = self._state, self._ledger, self._state.appeals.get(id)
        is_pending = id in state.indexes.pending_appeals
        if appeal and appeal.rounds and id not in self._scheduled:
            self._adopt(id, appeal)
        for build in self._live.pop(id, ()):
            if build.live and appeal and _is_wanted(build, appeal, is_pending=is_pending):
                self._live.setdefault(id, []).append(build)
            elif build.live:
                ledger.cancel(build, "its result could no longer confirm or overturn the verdict")
        self._trying.pop(id, None)
        if not is_pending:
            for table in (self._pending, self._failed_at, self._lapses_at):
                table.pop(id, None)
        if not appeal:
            self._opening.pop(id, None)
            self._scheduled.pop(id, None)
        elif appeal.is_won:
            # For one that may return, the forge is asked first.
            if not is_returnable(state.changes[id]):
                ledger.write(without_return(state, id, ledger.now))
        elif is_pending:
            self._pending[id] = -math.inf
            self._failed_at[id], self._lapses_at[id] = state.changes[id].ended_at or 0, lapses_at(state, id)
            if ending := PendingProof(state, state.changes[id], appeal).ending(ledger.now):
                ledger.write(ending)
        elif appeal.opening:
            self._trying[id] = None
        elif appeal.rounds and id not in self._live:
            self._schedule(id, appeal)

    def _is_promising(self, id: int) -> bool:
        """A round whose tree has passed gets its time once more, since the verdict is likely to be wrong."""
        appeal, limits = self._state.appeals.get(id), self._state.thresholds
        if not (appeal and appeal.opening):
            return False
        has_fallen = appeal.passes_lacking(limits) >= limits.passes_to_overturn + limits.fall_a_round
        return not has_fallen and self._ledger.now < appeal.rounds[-1] + 2 * limits.appeal_grace_seconds

    def _adopt(self, id: int, appeal: Appeal) -> None:
        state = self._state
        self._scheduled[id] = 0
        # However late a restore comes, the last round has yet to run.
        last_due = max(appeal.rounds[-1], state.restored_at)
        heapq.heappush(self._deadlines, (last_due + state.thresholds.appeal_grace_seconds, id))
        if id not in self._live and (suspect := state.candidates.get(appeal.suspect or 0)):
            ahead = state.builds_of(state.candidates[suspect.parent or 0])
            own = (*state.chain_builds(suspect), *(each for each in ahead if each.subject == id))
            self._live[id] = [each for each in own if each.is_kept]

    def _schedule(self, id: int, appeal: Appeal) -> None:
        if appeal.rounds[0] <= self._ledger.now:
            self._opening[id] = None
        elif self._scheduled.get(id) != appeal.rounds[0]:
            heapq.heappush(self._rounds, (appeal.rounds[0], id))
        self._scheduled[id] = appeal.rounds[0]

    def _give_way(self, free_workers: int) -> None:
        held = self._held
        if held > max(0, free_workers):
            overdue = [each for id in self._overdue for each in self._live.get(id, [])[:1]]
            # The builds of pending verdicts are the last to go.
            builds = sorted(self._spare_builds(), key=lambda b: (b.change not in self._pending, b.id))
            builds = [each for each in builds if each not in overdue]
            while builds and held > free_workers:
                held -= (build := builds.pop()).shards
                self._ledger.cancel(build, "the queue needs its workers")
                self._rest_until = self._ledger.now + REST_SHARE * self._state.usual_run_seconds
            self._follow_news()

    def _start_some(self, free_workers: int) -> None:
        room = min(MOST_STARTS, (free_workers - self._held) // self._shards)
        is_resting = self._ledger.now < self._rest_until
        # People wait for a pending verdict, so its proof rests only while the queue may want its workers.
        for id, due in () if is_resting and self._state.queue else self._pending.items():
            if room <= 0:
                break
            if due <= self._ledger.now and (width := self._width(id)) <= room:
                room -= width * self._start_for_verdict(id, room // width)
        for waiting in () if is_resting else (self._trying, self._opening):
            too_wide = []
            while waiting and room > 0:
                if not self._lacks_a_build(id := next(iter(waiting))):
                    del waiting[id]
                elif (width := self._width(id)) <= room:
                    self._start(id, "rebuild")
                    room -= width
                else:
                    del waiting[id]
                    too_wide.append(id)
            waiting.update(dict.fromkeys(too_wide))

    def _start_for_verdict(self, id: int, room: int) -> int:
        """Starts what a pending verdict needs, and returns how many builds that was."""
        state, appeal = self._state, self._state.appeals[id]
        purposes: list[Purpose]
        if appeal.opening:
            purposes, wake_at = ["rebuild"] * self._lacking_in_round(id, appeal), None
        else:
            proof = PendingProof(state, state.changes[id], appeal)
            purposes, wake_at = proof.wanted(self._ledger.now)
        for purpose in purposes[:room]:
            self._start(id, purpose)
        self._pending[id] = -math.inf if len(purposes) > room else wake_at or math.inf
        return len(purposes[:room])

    def _lacks_a_build(self, id: int) -> bool:
        appeal = self._state.appeals.get(id)
        if not appeal or appeal.is_won:
            return False
        if not appeal.opening:
            return id not in self._live and appeal.rounds[0] <= self._ledger.now
        return self._lacking_in_round(id, appeal) > 0

    def _lacking_in_round(self, id: int, appeal: Appeal) -> int:
        """How many more to start. No more run than the score lacks, so a win waits for the slow ones."""
        live = sum(each.purpose == "rebuild" for each in self._live.get(id, ()))
        return (
            min(BUILDS_PER_PASS * (1 + appeal.round_passes), appeal.passes_lacking(self._state.thresholds))
            - live
        )

    def _start(self, id: int, purpose: Purpose) -> None:
        state, ledger = self._state, self._ledger
        change, appeal = state.changes[id], state.appeals[id]
        if not state.quarantine.knows(appeal.quarantine):
            self._outdated.append(id)
            return
        candidate, build, is_control = state.next_candidate, state.next_build, purpose == "proof_control"
        probe = Probe(
            0, change.failed_on, also_selects=change.commit if is_control else None, is_bare=is_control
        )
        job = appeal.control_job if is_control and appeal.control_job else appeal.job
        # The verdict's jobs may have been edited away, perhaps to mend them. Today's then judge its tree.
        job = job if state.can_run(job) else state.job
        ledger.write(r.Extended(ledger.now, candidate, state.root_id, id, probe=probe))
        planned = r.Planned(
            at=ledger.now,
            build=build,
            kind="scout",
            candidate=candidate,
            base=appeal.base,
            job=job,
            shards=appeal.shards if job == appeal.job else ledger.job_sets.shards(job),
            fail_fast=True,
            priority=0 if id in self._overdue else LAST + 1,
            why=WHY[purpose],
            purpose=purpose,
            is_uncached=is_control or appeal.opening is not None,
        )
        ledger.write(with_list_of(appeal, planned, without=id if is_control else None))
        ledger.effects.append(Assemble(candidate))
        self._live.setdefault(id, []).append(state.builds[build])
        self._held += state.builds[build].shards


def _is_wanted(build: Build, appeal: Appeal, *, is_pending: bool) -> bool:
    if appeal.is_won:
        return False
    return build.is_uncached == bool(appeal.opening) if build.purpose == "rebuild" else is_pending
