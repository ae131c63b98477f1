"""Gives builds to a team's CI, for one term: each is put on record, and then pushed as a branch of its own.

  prepare ─> queue ─> record ─> push ─> the CI ─> forge or inbox ─> tracker ──> core
                                                                                 │
                                          cancel the run, delete the branch <─ release

The record comes first, so a new leader knows every commit on which a report can count.
"""

import asyncio
import contextlib
import functools
import heapq
import math
from collections.abc import Callable, Iterable, Sequence

import structlog

from tollgate.base.config import Ci
from tollgate.base.errors import Unavailable
from tollgate.ci.branches import Branch, Branches
from tollgate.ci.cancels import Cancels, run_command
from tollgate.ci.inbox import Inbox
from tollgate.ci.late_reports import RECENT_BUILDS, LateReports
from tollgate.ci.preparer import Prepared, Preparer
from tollgate.ci.tracker import CiListener, Tracked, Tracker
from tollgate.core.ci_runs import CI_MACHINE, DEFECTIVE, REFUSED, Check, CiRun
from tollgate.core.losses import ci_losses
from tollgate.core.model import Build
from tollgate.core.side_builds.model import GAVE_WAY
from tollgate.core.state import State
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.git.commits import LandingCommit, read_landings
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import Origin, PushRefused
from tollgate.pool.executor import ReadyBuild
from tollgate.pool.pool import LogChunk
from tollgate.pool.roster import MachineSummary
from tollgate.runtime.tasks import Background, race

log = structlog.get_logger()

IDLE_SECONDS = 0.2
RETRY_SECONDS = 1.0
# A push that got no answer, or the last leader's, may arrive late. So sweeps start often, and grow rarer.
FIRST_SWEEP_SECONDS, LAST_SWEEP_SECONDS = 2.0, 60.0
# A listing may come from a replica that lacks the last pushes.
LAG_SECONDS = 10.0
DRY_RUN = "a dry run pushes nothing, so the CI gets no builds"


class CiExecutor:
    no_cell_serves, knows_all_machines = False, True

    def __init__(
        self,
        ci: Ci,
        state: State,
        listener: CiListener,
        mirror: Mirror,
        origin: Origin,
        holds_branch: Callable[[], bool],
        preparer: Preparer,
        late: LateReports,
    ) -> None:
        self._state, self._listener, self._mirror, self._holds_branch = state, listener, mirror, holds_branch
        self.live = ci.max_builds if origin.takes_pushes else 0
        self.why_no_tries = None if self.live else DRY_RUN
        self._branches = Branches(ci, mirror, origin)
        self._tracker = Tracker(ci, listener, self._repeats)
        self.late, self.inbox = late, Inbox(ci, self._tracker, late, listener)
        self._preparer, self._tasks = preparer, Background()
        self._preparing: dict[int, asyncio.Task[None]] = {}
        self._cancels = Cancels()
        if ci.cancel_command:
            self._cancels.ways.append(functools.partial(run_command, ci.cancel_command))
        self._queued: dict[int, Prepared] = {}
        # Each keeps the room that its first run had.
        self._to_repeat: dict[int, Prepared] = {}
        # The CI gets these alone, so that no push of this gate can cause the loss that fails a change.
        self._last_tries = set[int]()
        self._woken = asyncio.Event()
        self._sweep_at, self._sweep_seconds = 0.0, FIRST_SWEEP_SECONDS
        self._trouble: str | None = None

    def read_from(self, forge: ForgeChecks) -> None:
        self._tracker.forge, self.late.forge, forge.on_unwatched = forge, forge, self.late.heard
        self._cancels.ways.append(lambda branch: forge.cancel(branch.commit))

    @property
    def busy(self) -> int:
        return len(self._tracker.builds)

    @property
    def _room(self) -> int:
        takes_only_one = self._last_tries or self._tracker.crowding.takes_only_one
        most = min(self.live, 1) if takes_only_one else self.live
        return 0 if self._listener.now() < self._tracker.rest_until else most - self.busy

    @property
    def notices(self) -> list[str]:
        notices = [*filter(None, [self._trouble]), *self._tracker.notices, *self._cancels.notices]
        notices += self._tracker.crowding.notices
        if kept := self._branches.undeletable:
            notices.append(
                f"can't delete {len(kept)} branch(es) of ended builds: {next(iter(kept.values()))}"
            )
        return notices if self.live else [DRY_RUN]

    def adopt(self, builds: Iterable[Build]) -> None:
        for build in self._state.builds.values():
            if build.ci:
                self.inbox.expect(build.ci.commit, build)
        for build in builds if self.live else ():
            side = self._state.side_builds.with_run(build.id) if build.is_side_build else None
            if build.ci and (tree := (side or self._state.candidates[build.candidate]).tree):
                self.inbox.expect(build.ci.commit, build)
                self._track(build, tree).is_adopted = True
                self._note_last_try(build)

    def _note_last_try(self, build: Build) -> None:
        if not build.is_side_build and ci_losses.may_be_last_try(self._state, build):
            self._last_tries.add(build.id)

    def _track(self, build: Build, tree: str) -> Tracked:
        tracked = Tracked(build, tree, hang_seconds=ci_losses.hang_seconds(self._state, build))
        self._tracker.builds[build.id] = tracked
        return tracked

    async def start(self, builds: Sequence[ReadyBuild], steps: Sequence[tuple[str, str]]) -> None:
        for each in builds:
            if each.build.state == "waiting" and each.build.id not in self._preparing:
                self._note_last_try(each.build)
                self._prepare(self._queued, each.build, each.dispatch.tree)
        self._woken.set()

    def _repeats(self, tracked: Tracked) -> bool:
        if must := ci_losses.must_repeat(self._state, tracked.build):
            self._prepare(self._to_repeat, tracked.build, tracked.tree)
        return must

    def _prepare(self, queue: dict[int, Prepared], build: Build, tree: str) -> None:
        async def prepare() -> None:
            queue[build.id] = await self._preparer.prepare(build, tree)
            self._woken.set()

        self._preparing[build.id] = self._tasks.start(prepare())

    def release(self, build: int) -> None:
        if preparing := self._preparing.pop(build, None):
            preparing.cancel()
        self._queued.pop(build, None)
        self._to_repeat.pop(build, None)
        self._last_tries.discard(build)
        # Otherwise its push, or a sweep, has yet to tell whether there is a branch.
        if (tracked := self._tracker.drop(build)) and tracked.pushed_at < math.inf:
            self._retire(tracked.run)
        self._woken.set()

    def _retire(self, run: CiRun) -> None:
        self._branches.unwanted[run.branch] = None
        if run.having("expected", "running"):
            self._cancels.add(Branch(run.branch, run.commit), has_begun=run.has_begun)

    def summary(self) -> list[MachineSummary]:
        return []

    def set_drained(self, machines: set[str]) -> None:
        """The CI chooses its machines."""

    async def read_log(self, build: int, shard: int, worker: str, offset: int) -> LogChunk:
        """Only a build from the time when the gate had workers gets here. Its log went with the cells."""
        return LogChunk("", offset, done=True)

    async def run(self) -> None:
        self._listener.pool_changed(self.live, 1)
        await race(
            self._keep_pushing(),
            self._tracker.run(),
            self._cancels.run(),
            self._tasks.run(),
            self.late.run(self._landings_before_a_restore),
        )

    async def _landings_before_a_restore(self) -> list[LandingCommit]:
        while self.live and not self._holds_branch():
            await asyncio.sleep(IDLE_SECONDS)
        if not (self._state.skipped_builds and (main := self._mirror.ref(self._mirror.branch))):
            return []
        walk = ("--first-parent", f"--max-count={RECENT_BUILDS}", "--since=30.days")
        return await read_landings(self._mirror.git, [main], *walk)

    async def _keep_pushing(self) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(IDLE_SECONDS):
                    await self._woken.wait()
            self._woken.clear()
            # Until then, the branches may be those of another gate's builds.
            if not (self.live and self._holds_branch()):
                continue
            try:
                if self._listener.now() >= self._sweep_at:
                    await self._sweep()
                self._stop_tries_in_the_way()
                if self._branches.unwanted or self._to_repeat or (self._queued and self._room > 0):
                    await self._push()
                    self._woken.set()
                self._trouble = None
            except Unavailable as error:
                log.warning("can't push builds to the CI", error=str(error))
                self._trouble = f"can't push builds to the CI: {error}"
                self._sweep_at, self._sweep_seconds = 0.0, FIRST_SWEEP_SECONDS
                await asyncio.sleep(RETRY_SECONDS)

    def _stop_tries_in_the_way(self) -> None:
        """The newest go first. A build that has ended gives its room up in a moment."""
        builds = [each.build for each in self._tracker.builds.values()]
        if tries := [each for each in builds if each.is_side_build and each.live]:
            waiting = sum(not each.build.is_side_build for each in self._queued.values())
            lacking = waiting - self._room - sum(not each.live for each in builds) if waiting else 0
            for build in tries[::-1][: max(0, lacking)]:
                self._listener.build_lost(build.id, GAVE_WAY, None)

    async def _sweep(self) -> None:
        on_origin = await self._branches.on_origin()
        # This shows that it still led after the listing, so none of those is a later leader's.
        await self._listener.stored()
        wanted = {each.run.branch: each for each in self._tracker.builds.values()}
        for stray in self._branches.sweep(on_origin, wanted):
            self._cancels.add(stray, has_begun=False)
        for name, tracked in wanted.items():
            self._compare(tracked, is_there=on_origin.get(name) == tracked.run.commit)
        self._sweep_at = self._listener.now() + self._sweep_seconds
        self._sweep_seconds = min(2 * self._sweep_seconds, LAST_SWEEP_SECONDS)

    def _compare(self, tracked: Tracked, *, is_there: bool) -> None:
        build, run, now = tracked.build, tracked.run, self._listener.now()
        if tracked.pushed_at == math.inf and is_there:
            self._tracker.watch(tracked, now if run.earlier else min(build.started_at or 0, now))
        elif tracked.pushed_at == math.inf:
            self._listener.build_lost(build.id, f"its push to {run.branch} did not arrive", None)
        elif not (is_there or run.has_begun) and now > tracked.pushed_at + LAG_SECONDS:
            self._listener.build_lost(build.id, f"someone deleted or moved {run.branch}", None)

    async def _push(self) -> None:
        # The batch is filled as late as it can be, and still rides in the push of a landing.
        await self._mirror.pace.until_free(sooner=0.3)
        batch = self._next_batch()
        await self._listener.stored()
        self._tracker.note_push(batch)
        errors = await self._branches.push([Branch(each.run.branch, each.run.commit) for each in batch])
        pushed_at = self._listener.now()
        for tracked in batch:
            id, error = tracked.build.id, errors.get(tracked.run.branch)
            if isinstance(error, PushRefused):
                self._refused(tracked, str(error))
            elif not error and id in self._tracker.builds:
                self._tracker.watch(tracked, pushed_at)
            elif not error:
                self._retire(tracked.run)
        # The sweep that follows shows whether such a push happened.
        if unknown := next((each for each in errors.values() if not isinstance(each, PushRefused)), None):
            raise unknown

    def _refused(self, tracked: Tracked, why: str) -> None:
        """Nothing tells a hook's objection to a tree from that hook's outage, so this blames nobody."""
        id, name = tracked.build.id, tracked.run.checks[0].name
        self._listener.check_reported(id, Check(name, "error", said=REFUSED))
        self._listener.build_lost(id, why, None)
        if not tracked.build.is_side_build:
            self._tracker.count_loss()
        # Someone's branch may be in the way.
        self._sweep_at = 0.0

    def _next_batch(self) -> list[Tracked]:
        due = [self._to_repeat.pop(id) for id in [*self._to_repeat][: self._branches.room]]
        room = min(self._room, self._branches.room - len(due))
        wanted = self._last_tries & self._queued.keys() or self._queued
        first = heapq.nsmallest(room, wanted, lambda id: (self._queued[id].build.priority, id))
        return [*filter(None, map(self._put_on_record, [*due, *map(self._queued.pop, first)]))]

    def _put_on_record(self, ready: Prepared) -> Tracked | None:
        """Returns it if it is to be pushed."""
        build = ready.build
        if ready.trouble:
            self._listener.build_lost(build.id, ready.trouble, None)
            return None
        try:
            run = self._branches.prepare(ready)
        except Unavailable as error:
            self._listener.build_lost(build.id, f"its commit could not be made: {error}", None)
            return None
        if build.ci and self._tracker.drop(build.id):
            self._retire(build.ci)
        if not self._listener.sent_to_ci(build.id, run):
            self._listener.build_lost(build.id, "its first run no longer counts", None)
            return None
        self.inbox.expect(run.commit, build)
        tracked = self._track(build, ready.tree)
        if not ready.defect:
            return tracked
        self._listener.check_reported(build.id, Check(run.checks[0].name, "error", said=DEFECTIVE))
        self._listener.build_aborted(build.id, ready.defect, CI_MACHINE)
        return None
