"""Takes the reports that a CI sends by `POST /v1/checks`, and finds the build that each is about."""

from typing import TypeVar, cast

from tollgate.api.schemas import CheckReceipt, CheckReport
from tollgate.base.config import Ci
from tollgate.base.errors import NotFound, TollgateError
from tollgate.ci import one_run, wording
from tollgate.ci.late_reports import LateReports
from tollgate.ci.tracker import CiListener, Tracker, link
from tollgate.core.ci_runs import Check, CheckState, CiRun
from tollgate.core.model import Build

REMEMBERED_BUILDS, REMEMBERED_TRIALS = 200_000, 100

T = TypeVar("T")


class Inbox:
    def __init__(self, ci: Ci, tracker: Tracker, late: LateReports, listener: CiListener) -> None:
        self._checks, self._tracker, self._listener = tuple(map(Check, ci.checks)), tracker, listener
        self._late = late
        # Both are by commit, oldest first.
        self._builds: dict[str, int] = {}
        self._trials: dict[str, CiRun] = {}

    def expect(self, commit: str, build: Build) -> None:
        _remember(self._builds, commit, build.id, REMEMBERED_BUILDS)
        # Nothing rests on a try's pass, so no later report on it may pause the gate.
        if not build.is_side_build:
            self._late.expect(build)

    def trial(self, commit: str) -> CiRun:
        """For `tollgate check`: what was reported on a commit of its own since the first call."""
        return _remember(self._trials, commit, CiRun(commit, "", self._checks), REMEMBERED_TRIALS)

    async def report(self, report: CheckReport) -> CheckReceipt:
        """It answers once the report is stored. Even a refusal needs a leader that still leads."""
        try:
            return await self._take(report)
        finally:
            await self._listener.stored()

    async def _take(self, report: CheckReport) -> CheckReceipt:
        commit, state = report.commit.lower(), cast(CheckState, report.state)
        check = Check(report.name, state, link(report.url or ""), run=report.run or "")
        build = self._builds.get(commit)
        if not build and commit not in self._trials and (earlier := await self._late.build_of(commit)):
            build = earlier.id
        tracked = self._tracker.builds.get(build or 0)
        if Check(check.name) not in self._checks:
            if tracked:
                tracked.stray = f"it reported {check.name!r}, which is not in ci.checks"
            raise TollgateError(
                f"{check.name!r} is not in ci.checks, which has {wording.names(self._checks)}"
            )
        if tracked and tracked.build.live and tracked.run.commit == commit:
            self._tracker.posted(tracked, check, report.tests or ())
            return CheckReceipt(build=build, counted=True)
        self._late.posted(commit, check)
        if commit in self._trials:
            self._trials[commit] = self._trials[commit].after(one_run.on_trial(self._trials[commit], check))
        elif not build:
            raise NotFound(
                f"no recent build has the commit {commit}: report the tip of a tollgate-ci/ branch"
            )
        return CheckReceipt(build=build, counted=False)


def _remember(table: dict[str, T], commit: str, value: T, most: int) -> T:
    if commit not in table and len(table) >= most:
        del table[next(iter(table))]
    return table.setdefault(commit, value)
