"""Takes each side build from its request to its result, in as many runs as that needs.

    asked ─> due ─> `PrepareSide` ─> planned ─> `Dispatch` ─> running ─> ended
              ^                                                  │
              └────────────── it gave way, or was lost ──────────┘

The executor knows which workers are spare, so it says when a run starts and when it must give way.
"""

import math
from collections.abc import Sequence
from itertools import islice
from typing import get_args

from tollgate.base.config import Config, Job
from tollgate.base.wording import duration
from tollgate.core import records as r
from tollgate.core.ci_runs import CI_MACHINE, Check, CiRun
from tollgate.core.effects import Dispatch, PrepareSide, Release, SideBuildRun
from tollgate.core.ledger import Ledger
from tollgate.core.model import MAX_SYMPTOMS, Seat, ShardResult, Symptom
from tollgate.core.side_builds.model import (
    GAVE_WAY,
    NEEDS_NO_JOB,
    SideBuild,
    SideEnding,
    SidePurpose,
    SideReason,
    SideRequest,
)
from tollgate.core.state import State

# Behind every other build. Someone is waiting for a try, so that comes first.
PRIORITIES: dict[SidePurpose, int] = {"try": 2 * 10**9, "advice": 3 * 10**9}
# Of each purpose, so many are merged and wait for workers at once.
MOST_READY = 32
MOST_LOSSES = 3
MOST_NAMED_CONFLICTS = 20
# One that has waited so long for workers is merged again, if main has moved.
FRESH_SECONDS = 60.0
LOOK_SECONDS = 10.0
LONGEST_WAIT_SECONDS = 24 * 3600.0
# A waiting job that does not vote keeps its change out of the archive, so only so many may wait.
MOST_WAITING = 1000
ASKED_AT_ONCE = 200
CROWDED_OUT = "no workers were spare, and later changes have taken its place"


class SideBuilds:
    """Any report may be late or repeated. Those about a run take its id, as the executor knows it."""

    def __init__(self, config: Config, ledger: Ledger) -> None:
        self._ledger, self._state, self._table = ledger, ledger.state, ledger.state.side_builds
        # Those that need a run, in turn, and those that are being merged or wait for workers.
        self._due: dict[SidePurpose, dict[int, None]] = {each: {} for each in get_args(SidePurpose)}
        self._ready: dict[SidePurpose, set[int]] = {each: set() for each in get_args(SidePurpose)}
        self._looked_at = -math.inf
        for side in [*self._table.live.values()]:
            if side.purpose == "try" and (why := config.why_no_tries):
                self._end(side, "cancelled", note=why)
            elif not side.run:
                self._due[side.purpose][side.id] = None
            elif side.state == "waiting":
                # Workers begin before their seats are on record, and no run may start twice.
                self._interrupt(side, "the leader changed before it started")
            elif bool(side.run.ci) != bool(config.ci):
                self._interrupt(side, "the gate has moved between workers and a CI")
            else:
                self._settle(side)

    def _at(self, now: float) -> float:
        self._ledger.now = now
        return now

    def ask(self, now: float, request: SideRequest) -> SideBuild:
        self._ledger.write(r.SideAsked(self._at(now), id := self._state.next_build, request))
        self._due[request.purpose][id] = None
        return self._table.live[id]

    def cancel(self, now: float, id: int, why: str) -> None:
        self._at(now)
        if side := self._table.live.get(id):
            self._end(side, "cancelled", note=why)

    # The answers to `PrepareSide`.

    def assembled(
        self,
        now: float,
        id: int,
        base: str,
        tree: str,
        jobs: Sequence[Job] | None,
        edited: tuple[str, ...] = (),
    ) -> None:
        """`jobs` are those that it is to run. None: a team's CI runs it."""
        if not (side := self._unplanned(now, id)):
            return
        shard_jobs = (CI_MACHINE,) if jobs is None else tuple(j.name for j in jobs for _ in range(j.shards))
        if not shard_jobs:
            self._end(side, "cancelled", note=NEEDS_NO_JOB)
            return
        run, digest, priority = self._state.next_build, self._state.job, PRIORITIES[side.purpose]
        self._ledger.write(r.SidePlanned(now, id, run, base, tree, digest, shard_jobs, priority, edited))
        aside = SideBuildRun(tuple(jobs or ()), side.purpose == "try")
        self._ledger.effects.append(
            Dispatch(run, tree, len(shard_jobs), side.losses + 1, priority, is_hint=True, side_build=aside)
        )

    def conflicted(self, now: float, id: int, paths: Sequence[str], note: str = "") -> None:
        if side := self._unplanned(now, id):
            self._end(side, "failed", "conflict", note, tuple(paths[:MOST_NAMED_CONFLICTS]))

    def broke_jobs_file(self, now: float, id: int, how: str) -> None:
        if side := self._unplanned(now, id):
            self._end(side, "failed", "jobs_file", how)

    def not_assembled(self, now: float, id: int, why: str) -> None:
        """For good, as when its commit is gone."""
        if side := self._unplanned(now, id):
            self._end(side, "lost", note=why)

    def _unplanned(self, now: float, id: int) -> SideBuild | None:
        self._at(now)
        return side if (side := self._table.live.get(id)) and not side.run else None

    # The executor's reports.

    def __contains__(self, run: int) -> bool:
        return run in self._table.of_run

    def _of(self, now: float, run: int) -> SideBuild:
        self._at(now)
        return self._table.live[self._table.of_run[run]]

    def started(self, now: float, run: int, seats: Sequence[Seat], ci: CiRun | None = None) -> bool:
        """Whether these seats are the run's."""
        side = self._of(now, run)
        if side.state == "waiting" and len(seats) == len(side.shard_jobs):
            self._ledger.write(r.SideStarted(now, side.id, tuple(seats), ci))
            self._ready[side.purpose].discard(side.id)
        return side.run is not None and side.run.seats == tuple(seats)

    def check_reported(self, now: float, run: int, check: Check) -> None:
        side = self._of(now, run)
        if side.run and side.run.ci and side.run.ci.after(check) != side.run.ci:
            self._ledger.write(r.SideCheckReported(now, side.id, check))

    def symptom_seen(self, now: float, run: int, symptom: Symptom) -> None:
        side = self._of(now, run)
        if side.run and side.state == "running" and symptom.test and symptom.shard in side.run.shard_numbers:
            known = side.run.symptoms
            if symptom not in known and len(known) < MAX_SYMPTOMS:
                self._ledger.write(r.SideSymptomSeen(now, side.id, symptom))

    def shard_ended(self, now: float, run: int, result: ShardResult) -> None:
        side = self._of(now, run)
        if (
            side.run
            and side.state == "running"
            and result.shard in side.run.shard_numbers
            and (side.run.seat(result.shard).worker, side.tree) == (result.worker, result.tree)
            and all(earlier.shard != result.shard for earlier in side.run.results)
        ):
            self._ledger.write(r.SideShardEnded(now, side.id, result))
            self._settle(side)

    def lost(self, now: float, run: int, why: str) -> None:
        side = self._of(now, run)
        if side.run and side.run.failure and side.purpose == "try":
            # Its other shards could no longer make it pass.
            self._fail(side, side.run.failure, f"not every shard ran to its end: {why}")
        elif why == GAVE_WAY:
            self._interrupt(side, why)
        elif side.losses + 1 < MOST_LOSSES:
            self._interrupt(side, why, was_lost=True)
        else:
            self._end(side, "lost", note=f"{MOST_LOSSES} runs were lost. The last: {why}")

    def _settle(self, side: SideBuild) -> None:
        """Every shard runs to its end, so that all failures are told at once."""
        if side.run and not side.run.unfinished:
            if failure := side.run.failure:
                self._fail(side, failure)
            else:
                self._end(side, "passed")

    def _fail(self, side: SideBuild, failure: ShardResult, note: str = "") -> None:
        self._end(side, "failed", "timeout" if failure.outcome == "timeout" else "tests", note)

    def _interrupt(self, side: SideBuild, why: str, *, was_lost: bool = False) -> None:
        self._let_go(side)
        self._ledger.write(r.SideInterrupted(self._ledger.now, side.id, why, was_lost))
        self._due[side.purpose][side.id] = None

    def _end(
        self,
        side: SideBuild,
        state: SideEnding,
        reason: SideReason | None = None,
        note: str = "",
        conflicts: tuple[str, ...] = (),
    ) -> None:
        self._let_go(side)
        self._ledger.write(r.SideEnded(self._ledger.now, side.id, state, reason, note, conflicts))

    def _let_go(self, side: SideBuild) -> None:
        self._due[side.purpose].pop(side.id, None)
        self._ready[side.purpose].discard(side.id)
        if side.run:
            self._ledger.effects.append(Release(side.run.id))

    # Planning.

    def step(self, now: float, *, may_start: bool) -> float | None:
        """Returns when to call it again."""
        if not self._table.live:
            return None
        if abs(self._at(now) - self._looked_at) >= LOOK_SECONDS:
            self._looked_at = now
            for side in [each for each in self._table.live.values() if each.state == "waiting"]:
                self._review(side, now)
        for purpose, due in self._due.items() if may_start else ():
            while due and len(self._ready[purpose]) < MOST_READY and not self._is_early(next(iter(due))):
                del due[id := next(iter(due))]
                self._ready[purpose].add(id)
                self._ledger.effects.append(PrepareSide(id))
        return self._looked_at + LOOK_SECONDS

    def _is_early(self, id: int) -> bool:
        """It could take the workers that its change's own build is about to ask for."""
        change = self._state.changes.get(self._table.live[id].change or 0)
        builds = self._state.builds_of(change) if change and change.state == "queued" else ()
        return any(each.state == "waiting" for each in builds)

    def _review(self, side: SideBuild, now: float) -> None:
        state, run = self._state, side.run
        if now - side.asked_at > LONGEST_WAIT_SECONDS:
            self._end(side, "cancelled", note=f"no workers were spare for {duration(LONGEST_WAIT_SECONDS)}")
        elif run and now - run.planned_at >= FRESH_SECONDS:
            is_stale = run.job != state.job or (not side.onto and run.base != state.main)
            # One that no worker can take must not keep the others from their turn.
            if is_stale or self._due[side.purpose]:
                self._interrupt(side, side.note)


class Advisor:
    """Asks for a side build of each approved change, for each job with `voting = false`.

    It is the change on main as that was at its approval, so its result stays the same however the queue goes
    on, and it may come after the verdict. See journal/jobs-by-paths.md.
    """

    def __init__(self, state: State, sides: SideBuilds) -> None:
        self._state, self._sides = state, sides
        # The changes that may lack a request, and the job definitions under which that was worked out.
        self._due: dict[int, None] = {}
        self._job = ""
        self._withdrawn: list[int] = []

    def note(self, record: r.Approved | r.Withdrawn) -> None:
        if isinstance(record, r.Approved):
            self._due[record.approval.id] = None
        else:
            self._withdrawn.append(record.change)

    def step(self, now: float, config: Config) -> float | None:
        """`config` has main's jobs. Call it before any landing can begin. Returns when to call it again."""
        state = self._state
        for withdrawn in filter(None, map(state.changes.get, self._withdrawn)):
            for each in withdrawn.advice:
                self._sides.cancel(now, each.side, "the change was withdrawn")
        self._withdrawn.clear()
        if not (jobs := [job.name for job in config.jobs if not job.voting]):
            self._due.clear()
            return None
        if self._job != state.job:
            self._job, self._due = state.job, dict.fromkeys(state.queue)
        if not self._due:
            return None
        for id in [*islice(self._due, ASKED_AT_ONCE)]:
            del self._due[id]
            if (change := state.changes.get(id)) and change.state == "queued":
                for job in (job for job in jobs if all(each.job != job for each in change.advice)):
                    request = SideRequest(
                        purpose="advice", commit=change.commit, onto=state.main, jobs=(job,), change=id
                    )
                    self._sides.ask(now, request)
        self._make_room(now)
        return now if self._due else None

    def _make_room(self, now: float) -> None:
        if len(live := self._state.side_builds.live) > MOST_WAITING:
            waiting = [id for id, each in live.items() if (each.purpose, each.state) == ("advice", "waiting")]
            for id in waiting[:-MOST_WAITING]:
                self._sides.cancel(now, id, CROWDED_OUT)
