"""Queues a change again once it has won its appeal, or its check has ended, if it is still wanted."""

import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

import structlog

from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import ClassFull, Conflict, TollgateError, Unavailable
from tollgate.base.wording import NOT_REBUILT
from tollgate.coordinator.approvals.admission import Admission
from tollgate.coordinator.approvals.retry import still_approved
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.views import Views
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core import records as r
from tollgate.core.appeals.aftermath import is_unsaved
from tollgate.core.appeals.apply_appeals import may_be_followed
from tollgate.core.appeals.model import successor
from tollgate.core.appeals.pending import lately_upheld
from tollgate.core.appeals.returns import NO_PULL_REQUEST, ONLY_ONCE, key_in_place_of, require_returnable
from tollgate.core.model import Change, Confirmation
from tollgate.core.requests import Requests
from tollgate.forge.bridge import Bridge
from tollgate.forge.interface import VettedApproval
from tollgate.git.mirror.lost import Lost
from tollgate.runtime.idleness import rest
from tollgate.runtime.tasks import Background, race

log = structlog.get_logger()

LOOK_SECONDS = 0.5
# While the forge or the origin is away, or a check is pending, each try waits longer than the last.
FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS = 1.0, 60.0
# So many are on their way at once, and share their pushes.
MOST_AT_ONCE = 1000


@dataclass
class Returns:
    _engine: Engine
    _guard: AnswerGuard
    _views: Views
    _archive: Archive
    _history: HistoryQueries
    _admission: Admission
    _forced_off: Callable[[int], Awaitable[Lost]]
    _bridge: Bridge | None
    # Each change maps to when it is tried next, and to how long the wait before that is.
    _put_off: dict[int, tuple[float, float]] = field(default_factory=dict)
    _aside: Background = field(default_factory=Background)
    _on_their_way: set[int] = field(default_factory=set)
    # It has each pull request's change that waits for a parent or a check, by what that was last told.
    _layers: dict[tuple[int, Confirmation, str], Change] = field(default_factory=dict)
    # The forge hears the news of these once the origin has it.
    _untold: dict[int, Change] = field(default_factory=dict)

    def observe(self, records: Sequence[r.Record]) -> None:
        kinds = (r.Upheld, r.Overturned, r.CalledOff, r.AppealDropped)
        ids = [each.change for each in records if isinstance(each, kinds)]
        ids += filter(None, (each.approval.retry_of for each in records if isinstance(each, r.Approved)))
        self._tell_authors(filter(None, map(self._engine.state.changes.get, ids)))
        saved = {id for each in records if isinstance(each, r.AftermathsSaved) for id in each.aftermaths}
        self._tell_authors([self._untold.pop(id) for id in sorted(saved & self._untold.keys())])

    def tell_inherited(self) -> None:
        """The last leader may have gone between a confirmation or an overturn and the telling of it."""
        state = self._engine.state
        self._tell_authors(lately_upheld(state))
        self._tell_authors(
            each
            for each in state.changes.values()
            if each.confirmation == "overturned"
            or each.retried_as
            or each.no_return in NOT_REBUILT
            or ((each.reason == "parent" or each.left_for_check) and each.no_return)
        )

    def _tell_authors(self, changes: Iterable[Change]) -> None:
        for change in changes:
            if self._bridge and is_unsaved(self._engine.state, change.id):
                self._untold[change.id] = change
            elif self._bridge and change.pull:
                self._bridge.follow(change.id, change.pull)
            elif self._bridge:
                self._bridge.look_at_head(change.commit)

    def _tell_layers(self) -> None:
        """Tells the changes that failed for a parent. No record names them when that parent has news."""
        state = self._engine.state
        waiting = (state.changes[id] for id, appeal in state.appeals.items() if not appeal.tree)
        layers = {(each.id, each.confirmation, each.no_return): each for each in waiting if each.pull}
        known = self._layers | layers
        self._tell_authors(known[each] for each in layers.keys() ^ self._layers.keys())
        self._layers = layers

    async def run(self) -> None:
        await race(self._look(), self._aside.run())

    async def _look(self) -> NoReturn:
        while True:
            await rest(LOOK_SECONDS)
            if self._bridge:
                self._tell_layers()
            for change in self._due()[: MOST_AT_ONCE - len(self._on_their_way)]:
                self._on_their_way.add(change.id)
                self._aside.start(self._serve(change))

    def _due(self) -> list[Change]:
        state, now = self._engine.state, time.monotonic()
        won = state.indexes.won_appeals
        self._put_off = {id: times for id, times in self._put_off.items() if id in won}
        ready = (
            won
            - state.untraced
            - self._on_their_way
            - (self._bridge.returns.asleep if self._bridge else set())
        )
        return [state.changes[id] for id in sorted(ready) if self._put_off.get(id, (0, 0))[0] <= now]

    async def _serve(self, change: Change) -> None:
        """Queues the change, or records why it stays out, or puts it off."""
        try:
            async with self._guard.changing():
                with self._engine.faults.contained(f"the return of change {change.id}"):
                    await self._queue_or_decline(change)
        except TollgateError as error:
            log.info("a change can't return yet", change=change.id, why=str(error))
            last_wait = self._put_off.get(change.id, (0, 0))[1]
            wait = min(2 * last_wait or FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS)
            # Any later, it would lose its place in the line of its class.
            wait = error.retry_seconds if isinstance(error, ClassFull) else wait
            self._put_off[change.id] = time.monotonic() + wait, wait
        self._on_their_way.remove(change.id)

    async def _queue_or_decline(self, failed: Change) -> None:
        # Its pin tells the origin of the overturn, so no crash may undo the passes.
        await self._engine.stored()
        await self._guard.settled_change(failed.id)
        try:
            await self._queue(failed)
        except (Unavailable, ClassFull):
            raise
        except TollgateError as obstacle:
            self._engine.request(Requests.decline_return, failed.id, str(obstacle))

    async def _queue(self, failed: Change) -> None:
        require_returnable(state := self._engine.state, failed)
        # Whatever it left for, it returns only behind the changes that have its parents' work now.
        since, followed = state.index, {id: id for id in failed.needs} | state.appeals[failed.id].parents
        if failed.pull and not self._bridge:
            raise Conflict(NO_PULL_REQUEST)
        if await self._archive.by_keys([key := key_in_place_of(failed)]):
            raise Conflict(ONLY_ONCE)
        bringers = await self._archive.changes([*filter(None, followed.values())])
        last = {each.id: await self._last_successor(each) for each in bringers}
        parents = {id: last[bringer] for id, bringer in followed.items() if bringer in last}
        bridge, beneath, asked_at = self._bridge, list[int](), None
        if bridge:
            beneath, asked_at = await bridge.returns.vet(self._views.change(failed))
        await self._history.require_changes_from(failed.id)
        landed = await self._history.merged_in(set(failed.covers))
        request = ApprovalRequest(
            commit=failed.commit,
            key=key,
            author=failed.author,
            title=None if failed.title_given is False else failed.title,
            ref=failed.ref,
            after=parents.get(failed.after or 0, failed.after),
        )
        within = still_approved(failed, landed, await self._forced_off(failed.id))
        vetted = VettedApproval(
            request, failed.by, failed.pull, (*parents.values(), *beneath), within, asked_at, since
        )
        change, _ = await self._admission.submit(vetted, replaces=failed)
        if bridge:
            bridge.adopt(self._views.change(change))

    async def _last_successor(self, parent: Change) -> int:
        """The change that has its work now. That may have failed in turn, and be about to return."""
        while later := await self._archive.changes([*filter(None, [successor(parent)])]):
            parent = later[0]
        if may_be_followed(self._engine.state, parent):
            raise Unavailable(f"it depends on change {parent.id}, which may yet return")
        if not (parent.is_queued or parent.has_merged):
            raise Conflict(f"it depends on change {parent.id}, which has ended as {parent.state}")
        return parent.id
