"""Keeps a request from counting again, once it was refused, taken back or overtaken by an ending.

The timeline is not enough: comments are edited and deleted, rights change, and it shows no ending.
"""

import asyncio
import time
from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import ForgeSettings
from tollgate.forge.interface import Cancel, Event, Forge, Judged, Pull, Reset
from tollgate.forge.memory import Memory
from tollgate.forge.messages import voided_by
from tollgate.forge.terms import Terms
from tollgate.forge.timeline import Signal, is_command, may_ask


class _Row(Struct, frozen=True, omit_defaults=True):
    # By event id: why it is void, and the change that ended after it.
    void: dict[str, str] = {}
    ended: dict[str, int] = {}
    last_reset: Reset | None = None
    last_cancel: Cancel | None = None
    # The ids of its twins' cancels that have been applied.
    heard: tuple[str, ...] = ()
    # A head whose push the forge has not recorded, and the time of the last event when it was first seen.
    arrival: tuple[str, float] = ("", 0)
    # The last ending that the requests were compared with.
    ending: int = 0


class _Ways(Struct):
    # By the forge's clock, since when reviews and the label have queued. None at a gate's first start.
    since: dict[str, float] | None = None


class Spent:
    def __init__(self, forge: Forge, terms: Terms, memory: Memory) -> None:
        self._forge, self._terms, self._memory = forge, terms, memory
        self._lock = asyncio.Lock()
        self._since: dict[str, float] = {}

    async def note_settings(self, settings: ForgeSettings) -> None:
        """What was no request when it was made does not become one."""
        ways = ["approval"] * (settings.queue_on == "review") + [f"label {settings.label or ''}".casefold()]
        known = (await self._memory.recall("progress", ["ways"], _Ways))["ways"].since
        now = int(self._forge.clock.earliest(time.time()))
        self._since = {way: 0 if known is None else known.get(way, now) for way in ways}
        if self._since != known:
            await self._memory.keep("progress", {"ways": _Ways(self._since)})

    def current_signals(self, judged: Judged) -> list[Signal]:
        """Those that were made with a gate in mind."""

        def since(event: Event) -> float:
            way = f"label {event.text}".casefold() if event.kind == "label" else event.kind
            return max(self._forge.standing.connected_at, self._since.get(way, 0))

        signals = self._terms.timeline(judged.pull).signals(judged.ruling.mergers)
        return [each for each in signals if each.event.at >= since(each.event)]

    async def recall(self, judged: Judged, twins_cancels: Sequence[Cancel] = ()) -> Judged:
        """Adds what earlier readings showed, and keeps what this one shows."""
        pull, mergers = judged.pull, judged.ruling.mergers
        async with self._lock:
            seen = row = await self._read(pull)
            if self._terms.is_in_play(pull):
                if pull.head not in (pull.recorded_head, row.arrival[0]):
                    seen = replace(seen, arrival=(pull.head, pull.events[-1].at if pull.events else 0))
                timeline = self._terms.timeline(_with(seen, pull))
                seen = replace(
                    seen,
                    void=timeline.lasting_voids(mergers) | self._told_void(pull) | row.void,
                    last_reset=max(
                        filter(None, (timeline.last_reset(mergers), row.last_reset)), default=None
                    ),
                    last_cancel=timeline.last_cancel(mergers) or row.last_cancel,
                )
                for cancel in twins_cancels:
                    seen = _hear(seen, pull, cancel)
            elif pull.state == "closed":
                refused = {each.id: "the pull request was closed" for each in pull.events if is_command(each)}
                seen = replace(row, void=refused | row.void)
            if seen != row:
                await self._write(pull, seen)
        return Judged(_with(seen, pull), judged.ruling)

    async def end(
        self, pull: Pull, change: ChangeView, cause: ChangeView, *, is_its_cause: bool = False
    ) -> Pull:
        """Spends the requests from before `cause` ended: the change itself, or the one that doomed it.

        Call it before the ending is told. The clocks agree only to a second or so. Within that, a request
        that is there already counts as the earlier, unless it came after the reading that caused the ending.
        """
        if (row := await self._read(pull)).ending != change.id:
            ended_at = self._forge.clock.latest(cause.ended_at or 0)
            now = pull if is_its_cause else (await self._forge.histories([pull.number]))[0].pull
            # A request for a later head is not about this commit.
            events = now.events if now.head == pull.head else pull.events
            earlier = {each.id: change.id for each in events if may_ask(each) and each.at <= ended_at}
            async with self._lock:
                row = await self._read(pull)
                await self._write(pull, row := replace(row, ended=earlier | row.ended, ending=change.id))
        return _with(row, pull)

    def _told_void(self, pull: Pull) -> dict[str, str]:
        """A restore loses the rows, and leaves the gate's own answers."""
        own = (
            each for each in pull.events if each.kind == "comment" and each.by == self._forge.standing.account
        )
        return {
            id: "it was refused or cancelled earlier: ask again"
            for each in own
            for id in voided_by(each.text)
        }

    async def _read(self, pull: Pull) -> _Row:
        (row,) = (await self._memory.recall("pull", [str(pull.number)], _Row)).values()
        return row

    async def _write(self, pull: Pull, row: _Row) -> None:
        await self._memory.keep("pull", {str(pull.number): row})


def _hear(row: _Row, pull: Pull, cancel: Cancel) -> _Row:
    """Within its second, a request that is there when the cancel is first heard counts as the earlier."""
    why = f"{cancel.by} cancelled it on #{cancel.number}, which has the same head"
    is_new = cancel.id not in row.heard
    earlier = (each for each in pull.events if may_ask(each) and each.at < cancel.at + is_new)
    return replace(
        row,
        void={each.id: why for each in earlier} | row.void,
        last_reset=max(filter(None, (Reset(cancel.at, why), row.last_reset))),
        heard=(*row.heard, cancel.id) if is_new else row.heard,
    )


def _with(row: _Row, pull: Pull) -> Pull:
    events = [
        replace(each, void=row.void.get(each.id, ""), ended=row.ended.get(each.id, 0)) for each in pull.events
    ]
    head, at = row.arrival
    if head == pull.head != pull.recorded_head:
        events.insert(sum(each.at <= at for each in events), Event(id=head, kind="push", at=at, commit=head))
    return replace(pull, events=tuple(events), last_reset=row.last_reset, last_cancel=row.last_cancel)
