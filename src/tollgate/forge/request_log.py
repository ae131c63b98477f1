"""Keeps a request from counting again, once it was refused, taken back or overtaken by an ending.

The timeline is not enough: comments are edited and deleted, rights change, and it shows no ending.
"""

import asyncio
import time
from collections.abc import Callable, Sequence

from msgspec import Struct
from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import ForgeSettings
from tollgate.forge.interface import Event, Forge, Hint, Judged, Pull, Reset
from tollgate.forge.memory import Memory
from tollgate.forge.messages import voided_by
from tollgate.forge.ownership import FIRST_LOG_SECONDS, SAVE_SECONDS, Ownership
from tollgate.forge.terms import Terms
from tollgate.forge.timeline import IN_REVIEW, Signal, is_cancel, is_command, may_ask, objects


class _Row(Struct, frozen=True, omit_defaults=True):
    # By event id: why it is void, and the change that ended after it.
    void: dict[str, str] = {}
    ended: dict[str, int] = {}
    # Up to format 7, this had the changes that left only for a pending check.
    renewed: dict[str, int] = {}
    last_reset: Reset | None = None
    cancelled_at: float = 0
    # A head whose push the forge has not recorded, and the time of the last event when it was first seen.
    arrival: tuple[str, float] = ("", 0)
    # The last ending that the requests were compared with.
    ending: int = 0
    # Likewise, the last change that was withdrawn after its ending.
    called_off: int = 0
    # By writer, the last objection that a webhook told of, or that was made on a twin.
    objections: dict[str, Event] = {}
    # The last change that it ceased to propose, and the note that the change gets if it ends for that.
    departure: tuple[int, str] = (0, "")

    def marking(self, pull: Pull) -> Pull:
        events = [
            replace(
                each,
                void=self.void.get(each.id, ""),
                ended=self.ended.get(each.id) or self.renewed.get(each.id, 0),
            )
            for each in pull.events
        ]
        head, at = self.arrival
        if head == pull.head != pull.recorded_head:
            push = Event(id=head, kind="push", at=at, commit=head)
            events.insert(sum(each.at <= at for each in events), push)
        return replace(pull, events=tuple(events), last_reset=self.last_reset, cancelled_at=self.cancelled_at)

    def after_reading(self, judged: Judged, terms: Terms, account: str) -> "_Row":
        row, pull, mergers = self, judged.pull, judged.ruling.mergers
        if not terms.is_in_play(pull):
            commands = filter(is_command, pull.events if pull.state == "closed" else ())
            return replace(row, void={each.id: "the pull request was closed" for each in commands} | row.void)
        if pull.head not in (pull.recorded_head, row.arrival[0]):
            row = replace(row, arrival=(pull.head, pull.events[-1].at if pull.events else 0))
        timeline = terms.timeline(row.marking(pull))
        # A restore loses the rows, and leaves the gate's own answers.
        told = voided_by(account, pull) - row.ended.keys()
        told_void = dict.fromkeys(told, "it was refused or cancelled earlier: ask again")
        return replace(
            row,
            void=timeline.lasting_voids(mergers) | told_void | row.void,
            last_reset=max(filter(None, (timeline.last_reset(mergers), row.last_reset)), default=None),
            cancelled_at=timeline.cancelled_at(mergers) or row.cancelled_at,
        )

    def after_objections(self, objections: Sequence[Event]) -> "_Row":
        last = dict(self.objections)
        for each in objections:
            key = f"{each.by} in a review" if each.earliest else each.by
            if key not in last or _replaces(each, last[key]):
                last[key] = replace(each, text="/cancel" if is_cancel(each) else "")
        return replace(self, objections=last)


class _Ways(Struct):
    # By the forge's clock, since when reviews and the label have queued. None at a gate's first start.
    since: dict[str, float] | None = None


class RequestLog:
    def __init__(self, forge: Forge, terms: Terms, memory: Memory) -> None:
        self._forge, self._terms, self._memory = forge, terms, memory
        self._lock, self._since = asyncio.Lock(), dict[str, float]()

    async def note_settings(self, settings: ForgeSettings) -> None:
        """What was no request when it was made does not become one."""
        label = f"label {settings.label or ''}".casefold()
        ways = ["approval", label] if settings.queue_on == "review" else [label]
        known = (await self._memory.one("progress", "ways", _Ways)).since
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

    async def note_objections(self, number: int, objections: Sequence[Event]) -> None:
        """Those that its own timeline may not show. Whether they count is decided at each look."""
        if objections:
            await self._update(number, lambda row: row.after_objections(objections))

    async def with_objections(self, pull: Pull) -> Pull:
        events = [*pull.events]
        shown = {(each.id.replace(IN_REVIEW, ""), each.by) for each in events if is_cancel(each)}
        for noted in (await self._read(pull.number)).objections.values():
            if noted.by_id and (noted.id, noted.by) not in shown:
                noted = replace(noted, by=await self._forge.login_of(noted.by_id) or noted.by)
            if (noted.id, noted.by) not in shown and not any(_may_be(each, noted) for each in pull.events):
                events.insert(sum(not _is_later(each, noted) for each in events), noted)
        return replace(pull, events=tuple(events))

    async def recall(self, judged: Judged) -> Judged:
        """Adds what earlier readings showed, and keeps what this one shows."""
        account = self._forge.standing.account
        row = await self._update(
            judged.pull.number, lambda row: row.after_reading(judged, self._terms, account)
        )
        return Judged(row.marking(judged.pull), judged.ruling)

    async def note_departure(self, number: int, change: int, note: str) -> None:
        """If the change is withdrawn for that, nothing is taken back from a twin."""
        await self._update(number, lambda row: replace(row, departure=(change, note)))

    async def note_ending(
        self, pull: Pull, change: ChangeView, cause: ChangeView, *, is_its_cause: bool = False
    ) -> Pull:
        """Voids the requests from before `cause` ended: the change itself, or the one that doomed it.

        If it was withdrawn after that, so are the requests from before its withdrawal.
        Call it before the ending is told. The clocks agree only to a second or so. Within that, a request
        that is there already counts as the earlier, unless it came after the reading that caused the ending.
        """
        owner = self._terms.number_of(change) or pull.number
        if owner != pull.number and (await self._read(owner)).departure == (change.id, change.note):
            return pull
        row, called_off = await self._read(pull.number), change.id if change.called_off_at else 0
        if (row.ending, row.called_off) != (change.id, called_off):
            ended_at = self._forge.clock.latest(change.called_off_at or cause.ended_at or 0)
            now = pull if is_its_cause else (await self._forge.histories([pull.number]))[0].pull
            # A request for a later head is not about this commit.
            events = now.events if now.head == pull.head else pull.events
            earlier = {each.id: change.id for each in events if may_ask(each) and each.at <= ended_at}
            row = await self._update(
                pull.number,
                lambda row: replace(row, ended=earlier | row.ended, ending=change.id, called_off=called_off),
            )
        return row.marking(pull)

    async def _read(self, number: int) -> _Row:
        return await self._memory.one("pull", str(number), _Row)

    async def _update(self, number: int, change: Callable[[_Row], _Row]) -> _Row:
        async with self._lock:
            return await self._memory.update("pull", str(number), _Row, change)


def _may_be(shown: Event, noted: Event) -> bool:
    """An objection's webhook may give no time. The timeline knows better, for as long as it shows it."""
    return objects(shown) and shown.by == noted.by and not noted.twin and 0 < noted.earliest <= shown.at


def _replaces(new: Event, old: Event) -> bool:
    """Webhooks may come in any order."""
    return new.earliest > old.earliest if new.earliest != old.earliest else _is_later(new, old)


def _is_later(one: Event, other: Event) -> bool:
    """Within one second only ids that are numbers give the order."""
    if one.at == other.at and one.id.isdecimal() and other.id.isdecimal():
        return int(one.id) > int(other.id)
    return one.at > other.at


class _Progress(Struct, frozen=True):
    # By the forge's clock: every webhook that was lost before then has been made up for.
    since: float = 0


class WebhookNotes:
    """Keeps what only a webhook may show: an erased `/cancel`, or a past head. Neither can clear a commit."""

    def __init__(self, forge: Forge, requests: RequestLog, ownership: Ownership, memory: Memory) -> None:
        self._forge, self._requests, self._ownership, self._memory = forge, requests, ownership, memory
        self._lock = asyncio.Lock()
        self._since = self._saved = 0.0

    async def note(self, hint: Hint) -> None:
        for number, cancels in hint.cancels.items():
            await self._requests.note_objections(number, cancels)
        await self._ownership.note_heads(hint.heads)
        await self._ownership.outages.note_changes(hint.unseen)

    async def catch_up(self) -> None:
        """Makes up for the webhooks that the forge could not deliver."""
        async with self._lock:
            began = self._forge.clock.earliest(time.time())
            if not self._since:
                progress = await self._memory.one("progress", "webhooks", _Progress)
                self._since = progress.since or began - FIRST_LOG_SECONDS
            for hint in await self._forge.missed(self._since):
                await self.note(hint)
            if began > self._saved + SAVE_SECONDS:
                await self._memory.keep("progress", {"webhooks": _Progress(began)})
                self._saved = began
            self._since = began
