"""Which records are news, and what they say."""

from collections.abc import Iterator
from typing import Self

from msgspec import Struct

from tollgate.api.schemas import QuarantineNotice
from tollgate.base.config import WebhookEvent
from tollgate.core import records as r
from tollgate.core.model import Landing, Pause
from tollgate.core.pausing.pauses import PASSING, STOPS
from tollgate.core.state import State

_NEWSWORTHY = (
    *(r.LandingIntended, r.Landed, r.Arrived, r.Rejected, r.Withdrawn, r.Recovered),
    *(r.Upheld, r.Lapsed, r.Overturned, r.Paused, r.Resumed, r.PauseChanged),
    *(r.Quarantined, r.Unquarantined),
)
# A pause of the gate's own is news once it has lasted this long.
LASTING_SECONDS = 10.0
# An admin's has records of its own, and the others are no trouble of the gate.
_UNTOLD = ("admin", "pull_request", "dry_run", "backup")


def is_newsworthy(record: r.Record) -> bool:
    return isinstance(record, _NEWSWORTHY) or (
        isinstance(record, r.Approved) and bool(record.approval.retry_of)
    )


class Item(Struct, frozen=True, omit_defaults=True):
    event: WebhookEvent
    at: float
    change: int = 0
    pause: Pause | None = None
    # Another pause holds after this one has ended.
    still_paused: bool = False
    # Another gate gave the pause its id, which an earlier pause of this one may have had too.
    is_inherited: bool = False
    # The notice's id goes by when the pause began. Releases up to 0.5.0 may have sent it under another.
    is_dated: bool = False
    quarantine: QuarantineNotice | None = None


class News(Struct):
    """What must be remembered from one record to the next."""

    # The changes of the last landing that was intended.
    landing: list[int]
    # Those whose end will be news, and those that have yet to last.
    pauses: list[Pause]
    young: list[Pause] = []
    # The ids of the pauses that a take-over brought.
    inherited: list[int] = []
    # The changes whose proof has lapsed, until their overturn.
    lapsed: list[int] = []

    @classmethod
    def after(cls, state: State) -> Self:
        landing = _own_changes(state.landing) if state.landing else []
        lapsed = [id for id in state.appeals if state.changes[id].lapsed]
        return cls(landing, [each for each in state.pauses if each.kind == "admin"], lapsed=lapsed)

    def read(self, index: int, record: r.Record, *, took_over: bool = False) -> Iterator[Item]:
        """`index` is that of its event."""
        yield from self.lasting(record.at)
        match record:
            case r.LandingIntended():
                self.landing = _own_changes(record.landing)
            case r.Landed():
                yield from (Item("merged", record.at, id) for id in self.landing)
            case r.Arrived():
                yield Item("merged", record.at, record.change)
            case r.Rejected():
                yield Item("failed", record.at, record.change)
            case r.Withdrawn():
                yield Item("withdrawn", record.at, record.change)
            case r.Recovered() if (ending := record.ending.change.state) != "queued":
                yield Item(ending, record.ending.change.ended_at or record.at, record.change)
                if record.ending.change.upheld_by:
                    yield Item("confirmed", record.at, record.change)
                if record.ending.change.confirmation == "overturned":
                    yield Item("overturned", record.at, record.change)
            case r.Upheld():
                yield Item("confirmed", record.at, record.change)
            case r.Lapsed():
                self.lapsed.append(record.change)
            case r.Overturned():
                yield self._overturn(record.at, record.change)
            case r.Approved() if record.overturns or record.approval.retry_of in self.lapsed:
                yield self._overturn(record.at, record.approval.retry_of or 0)
            case r.Paused() if record.kind == "admin":
                id, since = record.first_id or index, record.first_at or record.at
                self.pauses.append(
                    Pause("admin", record.reason, None, record.by, id, since, until=record.until)
                )
                if took_over and record.first_id:
                    self.inherited.append(id)
                yield Item("paused", record.at, pause=self.pauses[-1], is_inherited=id in self.inherited)
            case r.Resumed():
                ended = [each for each in self.pauses if each.kind == "admin" and each.id in record.ids]
                yield from self._end(ended, record.at)
            case r.PauseChanged():
                yield from self._follow(index, record)
            case r.Quarantined() | r.Unquarantined():
                yield _of_quarantine(record)

    def _overturn(self, at: float, change: int) -> Item:
        self.lapsed = [id for id in self.lapsed if id != change]
        return Item("overturned", at, change)

    def lasting(self, now: float) -> Iterator[Item]:
        # A new leader's clock may be behind.
        while self.young and abs(now - (self.young[0].since or 0)) >= LASTING_SECONDS:
            self.pauses.append(self.young.pop(0))
            yield Item("paused", now, pause=self.pauses[-1], is_dated=True)

    def _follow(self, index: int, record: r.PauseChanged) -> Iterator[Item]:
        holding = record.holding or ([Pause(record.kind, record.reason or "")] if record.kind else [])
        kinds, ranked = {each.kind for each in holding}, list(STOPS)
        over = set(ranked) - kinds - {"admin"}
        if record.kind in PASSING:
            over.clear()
        elif record.kind and (record.holding is None or kinds & PASSING):
            # Only those that would be more pressing are known to have ended.
            over.intersection_update(ranked[: ranked.index(record.kind)])
        self.young = [each for each in self.young if each.kind not in over]
        for pause in holding:
            if pause.kind not in (*PASSING, *_UNTOLD, *(each.kind for each in self.pauses + self.young)):
                # An outage may be told before a restore gives this record another index.
                id = round(record.at * 1000) if pause.kind == "origin" else pause.id or index
                self.young.append(Pause(pause.kind, pause.detail, id=id, since=record.at))
        yield from self._end([each for each in self.pauses if each.kind in over], record.at)

    def _end(self, pauses: list[Pause], at: float) -> Iterator[Item]:
        for pause in pauses:
            self.pauses.remove(pause)
            if is_inherited := pause.kind == "admin" and pause.id in self.inherited:
                self.inherited.remove(pause.id)
            yield Item(
                "resumed",
                at,
                pause=pause,
                still_paused=bool(self.pauses),
                is_inherited=is_inherited,
                is_dated=pause.kind != "admin",
            )


def _of_quarantine(record: r.Quarantined | r.Unquarantined) -> Item:
    order = record.order
    told = QuarantineNotice(
        test=order.test, reason=order.reason, since=order.since, until=order.until, by=order.by
    )
    if isinstance(record, r.Quarantined):
        return Item("quarantined", record.at, quarantine=told)
    told.by, told.expired = record.by, record.expired
    return Item("unquarantined", record.at, quarantine=told)


def _own_changes(landing: Landing) -> list[int]:
    """Its sequels get records of their own."""
    return [id for step in landing.steps for id in step.changes]
