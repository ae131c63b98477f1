"""All that a client or a forge can ask of the leader. No answer leaves before the store has confirmed it."""

import asyncio
import contextlib
import copy
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping

from tollgate.api.schemas import (
    ApprovalRequest,
    BuildView,
    ChangePage,
    ChangeView,
    EventPage,
    Flakes,
    Report,
    Retried,
    RetryRequest,
    Status,
    Story,
    Trends,
    Workers,
)
from tollgate.base.config import Config
from tollgate.base.errors import Gone, NotFound, TollgateError, Unavailable
from tollgate.coordinator.approvals.admission import Admission
from tollgate.coordinator.approvals.retry import Retry
from tollgate.coordinator.approvals.reverts import Reverts
from tollgate.coordinator.history.search import Search
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.status.backlog import backlog
from tollgate.coordinator.status.delays import slow_now
from tollgate.coordinator.status.describe import describe_build, describe_change, main_failure, pause_reason
from tollgate.coordinator.status.forecast import Forecast
from tollgate.coordinator.storage.archive import Archive, BuildRow
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.main_health import likely_fix
from tollgate.core.model import Change
from tollgate.core.requests import LandingUnderWay
from tollgate.pool.pool import LogChunk, Pool
from tollgate.pool.roster import MachineSummary
from tollgate.runtime.tokens import Caller, Forbidden
from tollgate.store.interface import Term

CONFIRM_SECONDS = 5.0
# A withdrawal or a promotion waits this long for a push under way, and is then refused.
LANDING_SECONDS = 5.0
STORY_BUILDS = 100
# For what the gate does of its own accord.
THE_GATE = Caller("", "admin")

# With a forge connected: gives an approval's pull request, or raises if the forge's rules forbid it.
ApprovalCheck = Callable[[ApprovalRequest], Awaitable[int]]


class GateService:
    def __init__(
        self,
        config: Config,
        term: Term,
        engine: Engine,
        archive: Archive,
        admission: Admission,
        pool: Pool,
        history: HistoryQueries,
        reverts: Reverts,
        *,
        takeover: Takeover,
        lander: Lander,
        pins: QueuePins,
        notices: Callable[[], list[str]],
        stall: Callable[[], str | None],
        vet: ApprovalCheck | None,
    ) -> None:
        self._config, self._term, self._archive, self._admission, self._pool = (
            config,
            term,
            archive,
            admission,
            pool,
        )
        self._history, self._reverts = history, reverts
        self._engine, self._gate, self._state = engine, engine.gate, engine.state
        self._takeover, self._lander, self._pins, self._notices = takeover, lander, pins, notices
        self._stall = stall
        self.forecast = Forecast(engine.gate)
        self._may_answer, self._outcome_known = takeover.may_answer, lander.outcome_known
        self._vet = vet

    @contextlib.asynccontextmanager
    async def _confirmed(self, *, caught_up: bool = True) -> AsyncIterator[None]:
        """A refusal is confirmed too: a deposed leader would give wrong ones."""
        if self._engine.trouble:
            raise Unavailable(self._engine.trouble)
        if caught_up and not self._may_answer.is_set():
            if self._takeover.refusal:
                raise Unavailable(self._takeover.refusal)
            async with self._promptly("the new leader is catching up with the origin"):
                await self._may_answer.wait()
        refusal = None
        try:
            yield
        except Unavailable:
            raise
        except TollgateError as error:
            refusal = error
        async with self._promptly("the store does not answer"):
            await self._engine.stored()
        if refusal:
            raise refusal

    async def _confirm(self) -> None:
        async with self._confirmed():
            pass

    @contextlib.asynccontextmanager
    async def _promptly(self, otherwise: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(CONFIRM_SECONDS):
                yield
        except TimeoutError:
            raise Unavailable(self._engine.trouble or otherwise) from None

    async def _change(self, id: int) -> Change:
        await self._until_saved(change := await self._find(id))
        return change

    async def _find(self, id: int) -> Change:
        for change in await self._archive.changes([id]):
            return change
        if any(first <= id < end for first, end in self._state.lost_ids):
            raise Gone(f"if there was a change {id}, it did not land, and the rest was lost in a restore")
        raise NotFound(f"there is no change {id}")

    async def _until_saved(self, *changes: Change) -> None:
        """An ending is told only once the origin has it, so that a restore can't take it back."""
        await self._pins.until_saved(change.id for change in changes if change.state != "queued")

    async def _build(self, id: int) -> BuildRow:
        for row in await self._archive.builds([id]):
            return row
        raise NotFound(f"there is no build {id}, or it decided nothing and is no longer kept")

    def _view(self, change: Change) -> ChangeView:
        view = describe_change(self._config, self._gate, self.forecast, change, self._engine.now())
        view.stalled = self._stall() if change.state == "queued" else None
        return view

    async def _between_landings(self, request: Callable[[], None]) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LANDING_SECONDS):
                while True:
                    with contextlib.suppress(LandingUnderWay):
                        return request()
                    if not self._lander.call_off_landing():
                        await self._outcome_known.wait()
        return request()

    async def approve(
        self, request: ApprovalRequest, by: Caller = THE_GATE, pull: int | None = None
    ) -> tuple[ChangeView, bool]:
        """An admin's approval is not vetted. It is held to a pull request only if it names one."""
        if self._vet and by.right != "admin" and not await self.by_key(request.key):
            pull = await self._vet(request)
        return await self._admit(request, by.name, pull)

    async def approve_pull_request(self, request: ApprovalRequest, by: str, pull: int) -> ChangeView:
        """For the forge's bridge, which has just applied the forge's rules. `by` is a person there."""
        return (await self._admit(request, by, pull))[0]

    def hold(self, changes: Mapping[int, str], outage: str) -> None:
        self._gate.pauses.forge_answered(changes, outage)
        self._engine.wake()

    async def _admit(self, request: ApprovalRequest, by: str, pull: int | None) -> tuple[ChangeView, bool]:
        async with self._confirmed():
            change, created = await self._admission.submit(request, by, pull)
            await self._until_saved(change)
            return self._view(change), created

    async def retry(self, request: RetryRequest, by: Caller) -> Retried:
        retry = Retry(request, self._state, self._archive, self._history)
        async with self._confirmed():
            await retry.choose()
            return await retry.approve(lambda approval, pull: self.approve(approval, by, pull))

    async def revert(self, id: int, by: Caller) -> tuple[ChangeView, bool]:
        if self._vet and by.right != "admin":
            raise Forbidden("a revert skips the forge's review, so it needs an admin: or open a pull request")
        async with self._reverts.turn:
            async with self._confirmed():
                request = await self._reverts.prepare(await self._change(id), by.name)
            return await self.approve(request, by)

    async def change(self, id: int) -> ChangeView:
        if id not in self._state.changes and id < self._state.next_change:
            # An archived change is final, so it may be read while the term is being confirmed.
            archived, _ = await asyncio.gather(self._archive.changes([id]), self._confirm())
            if archived and id not in self._state.changes:
                await self._until_saved(*archived)
                return self._view(archived[0])
        async with self._confirmed():
            return self._view(await self._change(id))

    async def by_key(self, key: str) -> ChangeView | None:
        async with self._confirmed():
            change = (await self._archive.by_keys([key])).get(key)
            await self._until_saved(*filter(None, [change]))
            return self._view(change) if change else None

    async def withdraw(
        self, id: int, note: str = "withdrawn on request", by: Caller = THE_GATE
    ) -> ChangeView:
        async with self._confirmed():
            change = await self._find(id)
            if change.state in ("merged", "failed"):
                await self._until_saved(change)
            await self._between_landings(
                lambda: self._gate.requests.withdraw(self._engine.now(), change, note, by.name)
            )
            await self._pins.require_saved(id)
            return self._view(change)

    async def promote(self, id: int, *, urgent: bool, by: Caller = THE_GATE) -> ChangeView:
        async with self._confirmed():
            change, promote = await self._change(id), self._gate.requests.promote
            await self._between_landings(
                lambda: promote(self._engine.now(), change, urgent=urgent, by=by.name)
            )
            return self._view(change)

    async def pause(self, reason: str, by: Caller = THE_GATE) -> Status:
        async with self._confirmed():
            self._gate.requests.pause(self._engine.now(), reason or "paused by an admin", by.name)
            # Once this is answered, main stays put: let a push that is under way finish first.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LANDING_SECONDS):
                    if self._state.landing and not self._lander.call_off_landing():
                        await self._outcome_known.wait()
            return self._status()

    async def resume(self, by: Caller = THE_GATE) -> Status:
        async with self._confirmed():
            self._gate.requests.resume(self._engine.now(), by.name)
            return self._status()

    async def take_over(self) -> Status:
        self._takeover.take_over()
        self._lander.read_main()
        async with self._confirmed():
            return self._status()

    async def status(self) -> Status:
        async with self._confirmed(caught_up=False):
            return self._status()

    def _status(self) -> Status:
        state, fix = self._state, likely_fix(self._state)
        running = sum(state.builds[id].state == "running" for id in state.live_builds)
        return Status(
            leader=self._term.name,
            paused=self._takeover.refusal or pause_reason(self._config, self._gate),
            stalled=self._stall(),
            paused_by=pause.by if (pause := self._gate.pauses.find("deadly_builds", "admin")) else "",
            window=self._gate.policy.window,
            queued=len(state.queue),
            backlog=backlog(self._gate, self.forecast, self._engine.now()),
            workers=Workers(live=self._pool.live, busy=self._pool.busy),
            epoch=self._term.epoch,
            policy=self._config.queue.policy,
            branch=self._config.repo.branch,
            main=state.main or None,
            main_health=state.health,
            main_failure=main_failure(self._config, state),
            likely_fix=fix.id if fix else None,
            builds_running=running,
            builds_waiting=len(state.live_builds) - running,
            run_seconds=state.trend.run_seconds,
            notices=self._notices(),
            other_gate=self._takeover.refusal,
            api=self._config.cluster.coordinators,
        )

    async def changes(
        self,
        author: str | None = None,
        offset: int = 0,
        limit: int = 100,
        ended: bool | None = False,
        query: str = "",
    ) -> ChangePage:
        """With `ended` as None, the queued ones come first and the ended ones follow."""
        async with self._confirmed():
            search, state = Search.parse(query, author or ""), self._state
            queued = [] if ended else [state.changes[id] for id in state.queue]
            if search.narrows:
                queued = list(filter(search.matches, queued))
            page = ChangePage(
                changes=list(map(self._view, queued[offset : offset + limit])), total=len(queued)
            )
            if ended is not False:
                skipped, room = max(0, offset - len(queued)), limit - len(page.changes)
                ids, total, page.unindexed = await self._history.search(search, skipped, room)
                # One may have ended since it was listed as queued.
                listed = {view.id for view in page.changes}
                found = await self._archive.changes([id for id in ids if id not in listed])
                await self._until_saved(*found)
                page.changes += map(self._view, found)
                page.total += total
            return page

    async def flakes(self, limit: int) -> Flakes:
        async with self._confirmed():
            return await self._history.flakes(limit)

    async def report(self, days: int, limit: int) -> Report:
        async with self._confirmed():
            now = self._engine.now()
            delays = slow_now(self._gate, pause_reason(self._config, self._gate), now)
            return await self._history.report(now, days, limit, delays)

    async def story(self, id: int) -> Story:
        async with self._confirmed():
            change = await self._change(id)
            view = self._view(change)
            ids = sorted({*change.builds[-STORY_BUILDS:], *filter(None, [change.build])})
            builds = [describe_build(self._config, row) for row in await self._archive.builds(ids)]
            causes = list(map(self._view, await self._archive.changes(view.because_of)))
            return Story(change=view, builds=builds, causes=causes, evidence=list(view.evidence))

    async def build(self, id: int) -> BuildView:
        async with self._confirmed():
            return describe_build(self._config, await self._build(id))

    async def log(self, id: int, shard: int, offset: int) -> LogChunk:
        async with self._confirmed():
            build = (await self._build(id)).build
            if shard not in build.shard_numbers:
                has = ", ".join(map(str, build.only)) or f"0 to {build.shards - 1}"
                raise NotFound(f"build {id} has shards {has}")
        if not build.seats:
            return LogChunk("", offset, done=not build.live)
        return await self._pool.read_log(id, shard, build.seat(shard).worker, offset)

    async def machines(self) -> list[MachineSummary]:
        async with self._confirmed():
            return self._pool.summary()

    async def drain(self, machine: str, *, drained: bool, by: Caller = THE_GATE) -> None:
        async with self._confirmed():
            if machine not in {*self._state.drained, *(each.name for each in self._pool.summary())}:
                raise NotFound(f"no machine is named {machine!r}")
            self._gate.requests.drain(self._engine.now(), machine, drained=drained, by=by.name)

    async def events(self, after: int, limit: int) -> EventPage:
        async with self._confirmed():
            events = await self._archive.events(after, limit)
            ended = (event["change"] for event in events if event["type"] in ("rejected", "withdrawn"))
            await self._pins.until_saved(ended)
            return EventPage(events=events, next=events[-1]["index"] if events else after)

    async def trends(self) -> Trends:
        async with self._confirmed():
            trend = self._state.trend
            return Trends(period_seconds=trend.period_seconds, periods=list(map(copy.copy, trend.periods)))
