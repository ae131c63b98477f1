"""A pass stays open to doubt. What the CI says of its commit later voids it, and may pause the gate.

Such a report comes by request or webhook. In case it was lost, the forge is read again just before the
landing, and ever more rarely until the build's timeout. See journal/checks-from-the-forge.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from tollgate.base.config import Ci
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.ci import one_run
from tollgate.ci.tracker import CiListener, link
from tollgate.core.ci_runs import Check, CiRun
from tollgate.core.model import Build
from tollgate.core.state import State
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import CheckResult, of_one_job, outcome
from tollgate.git.commits import LandingCommit

log = structlog.get_logger()

RECENT_BUILDS, LOADED_AT_ONCE = 10_000, 250
RETRY_SECONDS, LOADING_SECONDS = 2.0, 5.0

# Those that exist, from the state or the archive.
FindBuilds = Callable[[Sequence[int]], Awaitable[list[Build]]]
# Main's latest, newest first. It waits until a restore or a take-over has brought their builds back.
FindLandings = Callable[[], Awaitable[list[LandingCommit]]]


class _Pass(NamedTuple):
    build: Build
    run: CiRun


class LateReports:
    def __init__(self, ci: Ci, state: State, listener: CiListener, find_builds: FindBuilds) -> None:
        self._ci, self._state, self._listener, self._find_builds = ci, state, listener, find_builds
        self.forge: ForgeChecks | None = None
        # By commit, oldest first.
        self._recent: dict[str, Build] = {}
        # When each was last read. Infinite once its pass has paused the gate.
        self._read_at: dict[str, float] = {}
        # Passes to read again at the next turn.
        self._doubted: set[str] = set()
        self._loaded = asyncio.Event()

    def expect(self, build: Build) -> None:
        self._recent |= _by_commit([build])
        while len(self._recent) > RECENT_BUILDS:
            del self._recent[oldest := next(iter(self._recent))]
            self._read_at.pop(oldest, None)
            self._doubted.discard(oldest)

    async def build_of(self, commit: str) -> Build | None:
        try:
            if commit not in self._recent:
                await asyncio.wait_for(self._loaded.wait(), LOADING_SECONDS)
        except TimeoutError:
            raise Unavailable("the last leader's builds are still being read: try again") from None
        return self._recent.get(commit)

    def heard(self, commit: str, result: CheckResult) -> None:
        """Takes a result from the forge. Where that lists the runs, each one's pass has been waited for."""
        if result.state == "failed" and result.doubt:
            # Only a reading tells whether that run counts.
            if self._pass_on(commit):
                self._doubted.add(commit)
        elif result.state == "failed" or (result.state == "passed" and not result.run):
            self.posted(commit, Check(result.name, result.state, link(result.url)))

    def posted(self, commit: str, late: Check) -> None:
        if not (passed := self._pass_on(commit)) or all(each.name != late.name for each in passed.run.checks):
            return
        if reason := one_run.second_ending(passed.build.id, passed.run.check(late.name), late):
            log.warning("the CI has contradicted a pass", reason=reason)
            self._listener.pause(reason)
            self._listener.pass_contradicted(passed.build.id, one_run.as_second_run(late))
            self._read_at[commit] = float("inf")
        elif (vetted := one_run.vetted(passed.run, late)).state == "error" and late.run:
            self._keep_from_landing(passed.build, vetted)

    async def all_stand(self, builds: Sequence[Build]) -> bool:
        """Asked just before these passes land. A forge that can't be read may hold any result."""
        for build in builds:
            assert build.ci
            doubts = build.ci.having("failed", "error") or await self._read(build.ci.commit)
            if doubts is None:
                await asyncio.sleep(RETRY_SECONDS)
                return False
            if doubts:
                self._keep_from_landing(build, doubts[0])
                return False
        return not any(each.ci and each.ci.commit in self._doubted for each in builds)

    async def run(self, find_landings: FindLandings | None = None) -> None:
        await self._load()
        while find_landings and not await self._load_recovered(find_landings):
            await asyncio.sleep(RETRY_SECONDS)
        self._loaded.set()
        if not self.forge:
            await asyncio.Event().wait()
        while forge := self.forge:
            for commit in [*filter(self._is_due, reversed(self._recent))]:
                await forge.until_spare_turn()
                await self._read(commit)
            await asyncio.sleep(forge.poll_seconds)

    async def _load(self) -> None:
        """The last leader's, which the archive may have taken."""
        state, ids, end = self._state, list[int](), self._state.next_build
        for first_skipped, first in [*reversed(state.skipped_builds), (0, 1)]:
            ids, end = [*range(max(first, end - RECENT_BUILDS + len(ids)), end), *ids], first_skipped
        while ids:
            try:
                builds = await self._find_builds(ids[-LOADED_AT_ONCE:])
            except Unavailable:
                await asyncio.sleep(RETRY_SECONDS)
            else:
                self._recent = _by_commit(builds) | self._recent
                del ids[-LOADED_AT_ONCE:]

    async def _load_recovered(self, find_landings: FindLandings) -> bool:
        """Their ids are among those that were skipped. A backup may have one from before it passed."""
        try:
            landings = await find_landings()
            for first in range(0, len(landings), LOADED_AT_ONCE):
                landed = {
                    each.build: each.changes[-1].id for each in landings[first : first + LOADED_AT_ONCE]
                }
                builds = [
                    each for each in await self._find_builds(sorted(landed)) if each.change == landed[each.id]
                ]
                found = _by_commit([_as_passed(each, self._listener.now()) for each in builds])
                self._recent = found | self._recent | found
        except TollgateError:
            return False
        return True

    def _pass_on(self, commit: str) -> _Pass | None:
        if not ((build := self._recent.get(commit)) and build.ci):
            return None
        if build.ci.earlier and build.ci.earlier.commit == commit:
            return _Pass(build, build.ci.earlier)
        return _Pass(build, build.ci) if build.state == "passed" else None

    def _is_due(self, commit: str) -> bool:
        """Whenever its age has doubled, until a reading has come after its timeout."""
        build = self._recent[commit]
        passed_at, now = build.ended_at or 0, self._listener.now()
        age_when_read = self._read_at.get(commit, passed_at) - passed_at
        is_recent = (
            age_when_read < self._ci.timeout_seconds and now - passed_at < 3 * self._ci.timeout_seconds
        )
        stands = build.state == "passed" and bool(build.ci and build.ci.has_passed)
        return commit in self._doubted or (stands and is_recent and now - passed_at >= 2 * age_when_read)

    async def _read(self, commit: str) -> list[Check] | None:
        """The checks that no longer pass. None if the forge can't be read."""
        if not self.forge:
            return []
        doubted = self._doubted & {commit}
        self._doubted -= doubted
        if (histories := await self.forge.read_again(commit)) is None:
            self._doubted |= doubted
            return None
        self._read_at[commit] = max(self._read_at.get(commit, 0), self._listener.now())
        for history in histories:
            for result in history:
                self.heard(commit, result)
        return [
            Check(each.name, "error", link(each.url), each.said)
            for each in (outcome(of_one_job(history)) for history in histories)
            if each.state != "passed"
        ]

    def _keep_from_landing(self, build: Build, late: Check) -> None:
        change = self._state.changes.get(build.change or 0)
        if build.kind == "chain" and change and change.state == "queued":
            self._listener.pass_contradicted(build.id, late)


def _as_passed(landed: Build, now: float) -> Build:
    if landed.state == "passed" or not landed.ci:
        return landed
    run = replace(landed.ci, checks=tuple(Check(each.name, "passed") for each in landed.ci.checks))
    return replace(landed, state="passed", ended_at=landed.ended_at or now, ci=run)


def _by_commit(builds: Sequence[Build]) -> dict[str, Build]:
    return {run.commit: each for each in builds if each.ci for run in (each.ci.earlier, each.ci) if run}
