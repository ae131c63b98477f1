"""An admin's list of quarantined tests, and what `flakes` says about it."""

import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from msgspec.structs import replace

from tollgate.api.quarantine import (
    BROKEN_AFTER,
    MENDED_AFTER,
    QuarantinedView,
    QuarantineRequest,
    QuarantineView,
    Standing,
)
from tollgate.api.schemas import Flake, Flakes
from tollgate.base.errors import Conflict, TollgateError
from tollgate.base.wording import listed
from tollgate.coordinator.history.catalog import UNNAMED_TEST
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.merging.quarantined import QuarantinedTests
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.repeats import Repeats
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.quarantine.model import QuarantinedTest, Runs
from tollgate.core.quarantine.orders import DAY_SECONDS, usual_expiry
from tollgate.core.quarantine.own_files import OwnFiles
from tollgate.core.requests import Requests
from tollgate.runtime.tokens import Caller

NOT_UNDER_CI = "a gate with a [ci] table can't give its builds a list: quarantine the test in your CI"
MOST_SUGGESTED, MOST_FLAKES = 5, 10_000
# A test that has not flaked for so long has probably been mended.
SUGGESTED_FOR_SECONDS = 7 * DAY_SECONDS


def describe(order: QuarantinedTest, runs: Runs) -> QuarantinedView:
    standing, summary = _standing(runs)
    return QuarantinedView(
        test=order.test,
        reason=order.reason,
        by=order.by,
        since=order.since,
        until=order.until,
        files=order.files,
        own_files=str(OwnFiles.of(order.test, order.files)),
        passes=runs.passes,
        failures=runs.failures,
        standing=standing,
        summary=summary,
    )


def _standing(runs: Runs) -> tuple[Standing, str]:
    if runs.failures_in_a_row >= BROKEN_AFTER:
        return "broken", f"fails every time: its last {runs.failures_in_a_row:,} runs"
    if runs.passes_in_a_row >= MENDED_AFTER:
        return "mended", f"looks mended: its last {runs.passes_in_a_row:,} runs passed"
    if runs.failures:
        return "flaky", f"failed {runs.failures:,} of {runs.passes + runs.failures:,} runs"
    if runs.passes:
        return "passing", f"passed {runs.passes:,} of {runs.passes:,} runs, too few to tell"
    return "not_seen", "no job has reported a run"


@dataclass
class Quarantines:
    _engine: Engine
    _guard: AnswerGuard
    _history: HistoryQueries
    _main: QuarantinedTests
    _repeats: Repeats
    _require_orders: Callable[[], Awaitable[None]]
    _is_under_ci: bool

    async def add(self, request: QuarantineRequest, by: Caller) -> QuarantineView:
        async with self._guard.changing():
            if self._is_under_ci:
                raise Conflict(NOT_UNDER_CI)
            if request.test == UNNAMED_TEST:
                raise TollgateError("that stands for failures with no name: set the job's `test_output`")
            files = await self._main.files_for(request.test, request.paths)
            now = self._engine.now.time_of_day()
            until = usual_expiry(now) if request.expiry is None else request.expiry
            order = QuarantinedTest(
                test=request.test,
                reason=request.reason,
                by=by.name,
                since=now,
                until=until,
                files=files,
            )
            await self._repeats.vet_quarantine(by, order.test, order)
            self._engine.request(Requests.quarantine, order)
            await self._require_orders()
            return self._view()

    async def remove(self, test: str, by: Caller) -> QuarantineView:
        async with self._guard.changing():
            await self._repeats.vet_quarantine(by, test, None)
            self._engine.request(Requests.unquarantine, test, by.name)
            await self._require_orders()
            return self._view()

    async def show(self) -> QuarantineView:
        async with self._guard.confirmed():
            return self._view()

    def _view(self) -> QuarantineView:
        quarantine = self._engine.state.quarantine
        tests = [describe(order, quarantine.runs[test]) for test, order in sorted(quarantine.tests.items())]
        for each in tests:
            if missing := self._main.missing_on_main(each.files):
                each.missing_files, each.summary = missing, f"not excused, since main lacks {listed(missing)}"
        refusal = NOT_UNDER_CI if self._is_under_ci else None
        return QuarantineView(tests=tests, version=quarantine.version, refusal=refusal)

    async def flakes(self, limit: int) -> Flakes:
        async with self._guard.confirmed():
            found, view = await self._history.flakes(MOST_FLAKES), self._view()
            quarantined = {each.test: each for each in view.tests}
            for flake in found.flakes:
                names = _names_for(flake.test) if quarantined else ()
                flake.quarantine = next(filter(None, map(quarantined.get, names)), None)
            suggested = [] if view.refusal else _worth_a_quarantine(found.flakes, self._engine.now())
            for flake in suggested:
                flake.suggested = True
            return replace(found, flakes=found.flakes[:limit], suggested=suggested, quarantine=view)


def _names_for(test: str) -> list[str]:
    """Under pytest, a file's, a class's or a function's name stands for all of its tests."""
    stem = "".join(test.partition("[")[:2])
    return [test, *(test[: found.start()] for found in re.finditer(r"::|\[", stem) if ".py::" in test)]


def _worth_a_quarantine(flakes: list[Flake], now: float) -> list[Flake]:
    """The costliest first. One that is not proven flaky may have been a real break."""
    fit = [
        each
        for each in flakes
        if each.proven and each.wait_seconds > 0 and now - each.last_at < SUGGESTED_FOR_SECONDS
        if not (each.quarantine or each.test == UNNAMED_TEST)
    ]
    return sorted(fit, key=lambda each: -each.wait_seconds)[:MOST_SUGGESTED]
