"""Ties a change to its pull request, and says when the pull request no longer allows it."""

import asyncio
import re
import weakref
from collections.abc import Set
from typing import Protocol

from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import ForgeSettings
from tollgate.forge.connection import ForgeClock
from tollgate.forge.interface import Event, Judged, Pull
from tollgate.forge.timeline import Timeline

# Opens the note of a change that was withdrawn only because the forge had yet to clear it.
MAY_RETURN = "it may return once the forge clears it: "
_AFTER = "~after-"


class Approved(Protocol):
    """A change, from the gate's state or from its API."""

    id: int
    commit: str
    key: str
    pull: int | None
    approved_at: float
    asked_at: float | None
    urgent: bool
    retry_of: int | None
    first_key: str


def left_for_a_check(change: ChangeView) -> bool:
    return change.state == "withdrawn" and change.note.startswith(MAY_RETURN)


def key_after(key: str, earlier: int) -> str:
    """For the change that takes the place of an `earlier` one, if there is one."""
    return f"{key}{_AFTER}{earlier}" if earlier else key


def came_back_from(change: Approved) -> int:
    """The change in whose place it has returned after a check. Else 0."""
    match = re.search(rf"{_AFTER}([0-9]{{1,18}})$", change.key)
    return int(match[1]) if match else 0


class Terms:
    def __init__(self, forge: str, settings: ForgeSettings, branch: str, clock: ForgeClock) -> None:
        self._forge, self._settings, self.branch, self.clock = forge, settings, branch, clock

    def timeline(self, pull: Pull) -> Timeline:
        return Timeline(pull, self._settings)

    def key(self, pull: Pull, request: Event) -> str:
        return key_after(f"{self._forge}/{pull.number}/{request.id}", request.renewed_after)

    def is_by_token(self, change: Approved) -> bool:
        return not change.key.startswith(f"{self._forge}/")

    def number_of(self, change: Approved) -> int | None:
        """The pull request that the change was queued for. Format 1 has it only in the key."""
        match = re.fullmatch(rf"{self._forge}/([0-9]{{1,18}})/[^/]+", change.key)
        return change.pull or (int(match[1]) if match else None)

    def is_in_play(self, pull: Pull) -> bool:
        return pull.state == "open" and pull.target == self.branch

    def answers_commands_on(self, pull: Pull, gated: Set[str]) -> bool:
        """Each gate answers for its own branch, and the first of them for a branch that has none."""
        return self.branch == (pull.target if pull.target in gated else min(gated))

    def is_merged_here(self, pull: Pull) -> bool:
        return pull.state == "merged" and pull.target == self.branch

    def departure(self, pull: Pull, change: Approved) -> str:
        """Why the pull request no longer proposes the change's commit for the branch."""
        if pull.state == "merged":
            return (
                f"the pull request was merged into {pull.target} by hand, and {self.branch} differs from it"
            )
        if pull.state != "open":
            return "the pull request was closed"
        if pull.target != self.branch:
            return f"the target changed to {pull.target}"
        return f"{pull.head[:10]} was pushed after the approval" if pull.head != change.commit else ""

    def objection(self, judged: Judged, change: Approved) -> str:
        """Why a change that is still proposed must be withdrawn. What is only pending is no reason."""
        pull, ruling, key = judged.pull, judged.ruling, change.first_key or change.key
        if change.retry_of:
            # It rests on the requests that its wrong failure had ended.
            events = (
                replace(each, ended=0) if each.ended == change.retry_of else each for each in pull.events
            )
            pull = replace(pull, events=tuple(events))
        timeline = self.timeline(pull)
        signals = timeline.signals(ruling.mergers)
        if any(not signal.void for signal in signals):
            return ruling.refusal
        if not key.startswith(f"{self._forge}/"):
            reset = timeline.reset_since(self.asked_at(change), ruling.mergers)
            return reset or ruling.refusal or self.lacks_merger(judged)
        # Its own request counts even if the settings have changed since.
        for event in pull.events:
            if self.key(pull, event) == key:
                return timeline.void(event, ruling.mergers) or ruling.refusal
        return next(
            (each.void for each in reversed(signals) if not each.event.ended), "the approval was deleted"
        )

    def lacks_merger(self, judged: Judged) -> str:
        """For an approval by a token, which is nobody on the forge."""
        if judged.ruling.restricted and not self.timeline(judged.pull).is_vouched_for(judged.ruling.mergers):
            return "none of those who may merge into the branch has approved it"
        return ""

    def asked_at(self, change: Approved) -> float:
        """Before format 4 only the gate's time was stored."""
        return change.asked_at or self.clock.earliest(change.approved_at)


class Watched:
    """Which pull requests follow which change. A new leader finds that out again."""

    def __init__(self, terms: Terms) -> None:
        self._terms = terms
        self._locks: weakref.WeakValueDictionary[int, asyncio.Lock] = weakref.WeakValueDictionary()
        # By change id, the pull requests that have yet to be told of its ending.
        self.numbers: dict[int, set[int]] = {}
        # The latest change of each pull request. The key of one that a token approved does not lead to it.
        self.latest: dict[int, int] = {}
        # By pull request, the changes that have had news since its last reading began.
        self._unread: dict[int, set[int]] = {}

    def adopt(self, change: ChangeView) -> int | None:
        """Notes a change that was queued for a pull request, and returns that one's number."""
        if number := self._terms.number_of(change):
            self.latest[number] = max(change.id, self.latest.get(number, 0))
            if change.state == "queued":
                self.add(change.id, number)
        return number

    def add(self, change: int, number: int) -> None:
        self.numbers.setdefault(change, set()).add(number)

    def note_news(self, change: int, number: int) -> None:
        self.add(change, number)
        self._unread.setdefault(number, set()).add(change)

    def begin_reading(self, number: int) -> None:
        self._unread.pop(number, None)

    def discard(self, change: int, number: int) -> None:
        """A reading that began before the change's latest news does not count."""
        if change in self._unread.get(number, ()):
            return
        if rest := self.numbers.pop(change, set()) - {number}:
            self.numbers[change] = rest

    def by(self, number: int) -> list[int]:
        return [id for id, numbers in self.numbers.items() if number in numbers]

    def lock(self, number: int) -> asyncio.Lock:
        """Held while a pull request is read and written, so that nothing acts on an older reading."""
        return self._locks.setdefault(number, asyncio.Lock())
