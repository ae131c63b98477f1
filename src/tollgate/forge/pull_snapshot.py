"""One pull request and its changes at one moment, and what follows from them. Nothing here does I/O."""

from dataclasses import dataclass, field
from functools import cached_property

from tollgate.api.schemas import ChangeView
from tollgate.forge.interface import Pull, Ruling, Setup
from tollgate.forge.terms import Terms, awaits_check
from tollgate.forge.timeline import Signal


@dataclass(frozen=True, kw_only=True)
class PullSnapshot:
    terms: Terms
    standing: Setup
    pull: Pull
    ruling: Ruling
    # Those since the gate was connected, oldest first.
    signals: list[Signal]
    # Those that it has queued or follows, and the latest change of its head, whoever queued that.
    own: list[ChangeView]
    latest: ChangeView | None
    # The ids of those that were still queued at the last look.
    watched: list[int]
    # What keeps a request that stands from queuing it.
    obstacle: str = ""
    # The changes of the first landing that held its head, and whether main has undone that head.
    landed_with: list[ChangeView] = field(default_factory=list)
    is_undone: bool = False

    @property
    def to_weigh(self) -> list[ChangeView]:
        """The queued changes that it may no longer allow. It can object to a twin's without having asked."""
        objects = self.terms.timeline(self.pull).objections(self.terms.branch)
        found = {each.id: each for each in (*self.own, self.latest if objects else None) if each}
        return [each for each in found.values() if each.state == "queued"]

    @property
    def new_requests(self) -> list[Signal]:
        """One approval is sent, however many requests stand."""
        standing = (each for each in self.signals if not (each.void or self._has_landed(each, self.latest)))
        return [each for each in standing if not self.queued_by(each)]

    @property
    def awaits_check(self) -> bool:
        return bool(self.latest and awaits_check(self.latest, self.pull.number))

    def queued_by(self, signal: Signal) -> ChangeView | None:
        key = self.terms.key(self.pull, signal.event)
        return next((each for each in self.own if each.key == key), None)

    @property
    def may_be_carried(self) -> bool:
        has_own = self.latest and self.latest.state in ("queued", "merged")
        is_asked_for = any(not each.event.ended for each in self.signals)
        return self.pull.target == self.terms.branch and is_asked_for and not has_own

    @cached_property
    def carrier(self) -> ChangeView | None:
        """The change that landed its head after it was asked for. It was opened too late to have its own."""
        asked = [each for each in self.signals if not each.event.ended]
        for change in self.landed_with:
            if self.pull.head in change.covers and any(self._has_landed(each, change) for each in asked):
                return None if self.is_undone or self._is_reopened(change) else change
        return None

    @property
    def proposes_what_landed(self) -> bool:
        if not (self.latest and self.latest.state == "merged" and self.terms.is_in_play(self.pull)):
            return False
        return self._is_reopened(self.latest) or self.latest not in self.own

    @property
    def is_proposed_again(self) -> bool:
        """Whether its head was squashed and has been undone, so that its green status no longer holds."""
        return self.proposes_what_landed and self.is_undone

    @cached_property
    def changes(self) -> list[ChangeView]:
        """Its own, and a twin's that one of its requests has joined. Oldest first."""
        found = {each.id: each for each in (*self.own, *map(self._change_for, self.signals)) if each}
        return [found[id] for id in sorted(found)]

    def answer_to(self, signal: Signal) -> ChangeView | None:
        return self.carrier if self._has_landed(signal, self.carrier) else self._change_for(signal)

    @property
    def elsewhere(self) -> str:
        """Why it is not this gate's to land at all."""
        if self.pull.state != "open":
            return f"the pull request is {self.pull.state}"
        if self.pull.target == self.terms.branch:
            return ""
        return f"no gate lands on {self.pull.target}, only on {', '.join(sorted(self.standing.gated))}"

    @property
    def answers_commands(self) -> bool:
        return self.terms.answers_commands_on(self.pull, self.standing.gated)

    def _change_for(self, signal: Signal) -> ChangeView | None:
        if (change := self.queued_by(signal)) or not (latest := self.latest):
            return change
        if latest.state == "queued":
            return None if self.obstacle or signal.void else latest
        is_earlier = signal.event.at + 1 <= self.terms.clock.earliest(latest.ended_at or 0)
        if not self.terms.is_in_play(self.pull):
            before = self.pull.events[: self.pull.events.index(signal.event)]
            had_left = any(each.kind in ("close", "retarget") for each in before)
            return latest if is_earlier and not had_left and latest in self.own else None
        if self._has_landed(signal, latest):
            return None if signal.void else latest
        return latest if is_earlier and signal.is_only_ended else None

    def _is_reopened(self, landed: ChangeView) -> bool:
        landed_at = int(self.terms.clock.earliest(landed.ended_at or 0))
        closes = (each for each in self.pull.events if each.kind == "close")
        return self.pull.state == "open" and any(each.at >= landed_at for each in closes)

    def _has_landed(self, signal: Signal, change: ChangeView | None) -> bool:
        if not change or change.state != "merged":
            return False
        return signal.event.at <= self.terms.clock.latest(change.ended_at or 0)
