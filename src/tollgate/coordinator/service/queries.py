"""Questions about the gate. None of them changes it."""

import asyncio
import contextlib
import math
from bisect import insort
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from tollgate.api.schemas import (
    BuildView,
    ChangePage,
    ChangeView,
    EventPage,
    Report,
    Status,
    Story,
    Trends,
)
from tollgate.base.config import Config
from tollgate.base.errors import NotFound, Unavailable
from tollgate.ci.wording import log_of
from tollgate.coordinator.history.catalog import CatalogError
from tollgate.coordinator.history.search import QueueText, Search
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.views import Views
from tollgate.coordinator.status.sides import run_view
from tollgate.coordinator.storage.archive import Archive, BuildRow
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.appeals.aftermath import is_unsaved
from tollgate.core.model import Change
from tollgate.core.requests import not_doomed
from tollgate.pool.executor import Executor
from tollgate.pool.pool import LogChunk
from tollgate.pool.roster import MachineSummary

STORY_BUILDS, STORY_BYTES, BUILDS_AT_ONCE = 100, 2**20, 10
# A page of events stops short of one of these until the origin has it. A landing takes its own along.
ENDINGS = ("rejected", "withdrawn", "arrived")
OF_APPEALS = ("upheld", "lapsed", "overturned", "called_off", "appeal_dropped")


@dataclass
class Queries:
    _config: Config
    _engine: Engine
    _guard: AnswerGuard
    _views: Views
    _archive: Archive
    _history: HistoryQueries
    _pool: Executor
    _queue_text: QueueText = field(default_factory=QueueText)

    async def status(self) -> Status:
        await self._guard.briefly_until_compared()
        async with self._guard.confirmed(caught_up=False):
            return self._views.status()

    async def change(self, id: int) -> ChangeView:
        state = self._engine.state
        if id not in state.changes and id not in state.unsaved and id < state.next_change:
            # An archived change is final, so it may be read while the term is being confirmed.
            archived, _ = await asyncio.gather(self._archive.changes([id]), self._guard.confirm())
            if archived and id not in state.changes:
                await self._guard.until_saved(*archived)
                return self._views.change(archived[0])
        async with self._guard.confirmed():
            return self._views.change(await self._guard.saved_change(id))

    async def for_webhooks(self, ids: Sequence[int]) -> dict[int, ChangeView]:
        """It does not hurry the origin to take an ending. A backup that is only looked at tells nobody."""
        async with self._guard.posting():
            return {each.id: self._views.change(each) for each in await self._archive.changes(ids)}

    async def by_key(self, key: str) -> ChangeView | None:
        async with self._guard.confirmed():
            change = (await self._archive.by_keys([key])).get(key)
            await self._guard.until_saved(*filter(None, [change]))
            return self._views.change(change) if change else None

    async def latest(self, commit: str) -> ChangeView | None:
        """The change of this very commit that is queued, or else the last to end that is indexed."""
        return next(iter(await self.latest_of([commit])), None)

    async def latest_of(self, commits: Sequence[str]) -> list[ChangeView]:
        """`latest`, for each that has one."""
        async with self._guard.confirmed():
            ids = await self._latest_ids(commits)
            return [self._views.change(await self._guard.saved_change(id)) for id in ids]

    async def _latest_ids(self, commits: Sequence[str]) -> list[int]:
        state = self._engine.state
        holders = ((commit, id) for commit in commits for id in state.holders.get(commit, ()))
        queued = {commit: id for commit, id in holders if state.changes[id].commit == commit}
        others = [commit for commit in commits if commit not in queued]
        return [*queued.values(), *(await self._history.last_endings_of(others) if others else ())]

    async def bringers(self, commits: Sequence[str], ahead_of: int | None) -> dict[str, int]:
        """By commit, the first queued change that holds it and may land."""
        async with self._guard.confirmed():
            state = self._engine.state
            ids = {id for commit in commits for id in state.holders.get(commit, ())}
            places = {each.id: each.place for each in not_doomed(state, map(state.changes.__getitem__, ids))}
            last = state.changes[ahead_of].place if ahead_of in state.changes else math.inf
            ahead = {
                commit: [id for id in state.holders.get(commit, ()) if places.get(id, last) < last]
                for commit in commits
            }
            return {commit: min(found, key=places.__getitem__) for commit, found in ahead.items() if found}

    async def changes(
        self,
        author: str | None = None,
        offset: int = 0,
        limit: int = 100,
        ended: bool | None = False,
        query: str = "",
        *,
        exact_author: bool = False,
    ) -> ChangePage:
        """With `ended` as None, the queued ones come first and the ended ones follow."""
        async with self._guard.confirmed():
            search, state = Search.parse(query, author or "", is_whole_name=exact_author), self._engine.state
            queued = [] if ended else await self._shown_as_queued(search)
            page = ChangePage(
                changes=list(map(self._views.change, queued[offset : offset + limit])), total=len(queued)
            )
            if ended is not False:
                skipped, room = max(0, offset - len(queued)), limit - len(page.changes)
                # One may have ended since it was counted as queued.
                counted = [change.id for change in queued]
                ids, total, page.unindexed = await self._history.search(search, skipped, room, counted)
                found = await self._archive.changes(ids)
                await self._guard.until_saved(*found)
                page.changes += (self._views.change(each) for each in found if each.id not in state.unsaved)
                page.total += total - sum(each.id in state.unsaved for each in found)
            return page

    async def _shown_as_queued(self, search: Search) -> list[Change]:
        state, hidden = self._engine.state, await self._hidden_endings()
        if search.narrows:
            changes = self._queue_text.matching(search, state.changes)
        else:
            changes = list(map(state.changes.__getitem__, state.queue))
        for change in filter(search.matches, hidden):
            insort(changes, change, key=lambda each: each.place)
        return changes

    async def _hidden_endings(self) -> list[Change]:
        state = self._engine.state
        archived = await self._archive.changes([id for id in state.unsaved if id not in state.changes])
        changes = [state.changes[id] for id in state.unsaved if id in state.changes]
        return changes + [each for each in archived if each.id in state.unsaved]

    async def report(self, days: int, limit: int) -> Report:
        async with self._guard.confirmed():
            now, pauses = self._engine.now(), self._engine.state.past_pauses
            return await self._history.report(now, days, limit, self._views.delays(), pauses)

    async def story(self, id: int) -> Story:
        async with self._guard.confirmed():
            change = await self._guard.saved_change(id)
            view = self._views.change(change)
            builds = await self._builds_of(change)
            causes = list(map(self._views.change, await self._archive.changes(view.because_of)))
            return Story(
                change=view,
                builds=builds,
                causes=causes,
                evidence=list(view.evidence),
                held_up_by=self._views.hold_up(view),
                approved_again_as=await self._later_approval(change) if view.is_out else None,
            )

    async def _builds_of(self, change: Change) -> list[BuildView]:
        """The deciding one, and as many of the latest as fit."""
        ids = [*dict.fromkeys([*filter(None, [change.build]), *reversed(change.builds[-STORY_BUILDS:])])]
        builds, room = list[BuildView](), STORY_BYTES
        while ids and room > 0:
            found = [self._views.build(row) for row in await self._archive.builds(ids[:BUILDS_AT_ONCE])]
            builds, ids = builds + found, ids[BUILDS_AT_ONCE:]
            room -= len(msgspec.json.encode(found))
        return sorted(builds, key=lambda each: each.id)

    async def _later_approval(self, change: Change) -> int | None:
        # The page must load without the catalog too.
        with contextlib.suppress(CatalogError):
            return next((id for id in await self._latest_ids([change.commit]) if id > change.id), None)
        return None

    async def build(self, id: int) -> BuildView:
        async with self._guard.confirmed():
            if (side := self._engine.state.side_builds.with_run(id)) and (
                view := run_view(self._config, side)
            ):
                return view
            return self._views.build(await self._build(id))

    async def log(self, id: int, shard: int, offset: int) -> LogChunk:
        async with self._guard.confirmed():
            side = self._engine.state.side_builds.with_run(id)
            build = side.run if side and side.run else (await self._build(id)).build
            if shard not in build.shard_numbers:
                has = ", ".join(map(str, build.only)) or f"0 to {build.shards - 1}"
                raise NotFound(f"build {id} has shards {has}")
        if build.ci:
            text = log_of(build.ci, has_ended=not build.live)
            return LogChunk(text[offset:], max(offset, len(text)), done=not build.live)
        if not build.seats:
            return LogChunk("", offset, done=not build.live)
        return await self._pool.read_log(id, shard, build.seat(shard).worker, offset)

    async def machines(self) -> list[MachineSummary]:
        async with self._guard.confirmed():
            machines = self._pool.summary()
            if self._engine.view.pauses.find("backup"):
                return machines
            # A drained one is listed before its workers report, and would look idle.
            if not (self._pool.knows_all_machines or all(each.workers for each in machines)):
                raise Unavailable("the leader has yet to hear from a drained machine: try again")
            return machines

    async def events(self, after: int, limit: int) -> EventPage:
        async with self._guard.confirmed():
            events = await self._archive.events(after, limit)
            ended = {n: each["change"] for n, each in enumerate(events) if each["type"] in ENDINGS}
            revised = {n: each["change"] for n, each in enumerate(events) if each["type"] in OF_APPEALS}
            await self._guard.until_endings_saved([*ended.values(), *revised.values()])
            state = self._engine.state
            hidden = [n for n, id in ended.items() if id in state.unsaved]
            hidden += (n for n, id in revised.items() if is_unsaved(state, id))
            shown = events[: min(hidden, default=None)]
            last = shown[-1]["index"] if shown else after
            return EventPage(events=shown, next=last, held_back=len(shown) < len(events))

    async def trends(self) -> Trends:
        async with self._guard.confirmed():
            hidden = await self._hidden_endings()
            trend = self._engine.state.trend
            return Trends(period_seconds=trend.period_seconds, periods=trend.periods_without(hidden))

    async def _build(self, id: int) -> BuildRow:
        for row in await self._archive.builds([id]):
            return row
        raise NotFound(f"there is no build {id}, or it decided nothing and is no longer kept")
