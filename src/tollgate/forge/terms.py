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

# Up to format 7, the key of a change that had returned after a check ended so.
_AFTER_A_CHECK = re.compile(r"(.*?)(?:~after-([0-9]{1,18}))?", re.S)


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
    first_change: int
    left_for_check: bool


def left_for_a_check(change: ChangeView) -> bool:
    """For a check of its own, and not with a change beneath it."""
    return change.left_for_check and not change.reason


def awaits_check(change: ChangeView, number: int) -> bool:
    """Whether it is that pull request's, and returns once a check has ended."""
    return change.left_for_check and change.may_return and change.pull == number


def heeds_objections(change: Approved) -> bool:
    """Whether it has returned in the place of an admin's approval of some pull request's head."""
    return bool(change.retry_of and change.asked_at and not change.pull)


def request_of(change: Approved) -> tuple[str, int]:
    """The key of the request that the change rests on, and the first change which that request queued."""
    match = _AFTER_A_CHECK.fullmatch(change.first_key or change.key)
    assert match
    return match[1], int(match[2] or change.first_change or change.retry_of or change.id)


class Terms:
    def __init__(self, forge: str, settings: ForgeSettings, branch: str, clock: ForgeClock) -> None:
        self._forge, self._settings, self.branch, self.clock = forge, settings, branch, clock

    def timeline(self, pull: Pull) -> Timeline:
        return Timeline(pull, self._settings)

    def key(self, pull: Pull, request: Event) -> str:
        return f"{self._forge}/{pull.number}/{request.id}"

    def number_of(self, change: Approved) -> int | None:
        """The pull request that the change was queued for. Format 1 has it only in the key."""
        return change.pull or self.number_in(change.key)

    def number_in(self, key: str) -> int | None:
        match = re.fullmatch(rf"{self._forge}/([0-9]{{1,18}})/[^/]+", key)
        return int(match[1]) if match else None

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
        (key, first), ruling = request_of(change), judged.ruling
        # The endings of the changes in whose place it stands have not spent their requests.
        events = (replace(each, ended=0) if each.ended >= first else each for each in judged.pull.events)
        pull = replace(judged.pull, events=tuple(events))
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

    def taking_back(self, judged: Judged, change: Approved) -> str:
        """What a person has done to the request that the change rests on, as with a `/cancel`. Else empty.

        It is for one that is out of the queue, or that an admin queued. Other rules may be met by the time
        that it would return, but not after a check: whatever would have withdrawn it then still does.
        """
        pull, ruling = judged.pull, judged.ruling
        if not self.number_of(change):
            return self.timeline(pull).reset_since(self.asked_at(change), ruling.mergers)
        if departure := self.departure(pull, change):
            # A push mostly brings a fix, and its approval will take the place of a failed change.
            return departure if change.left_for_check or not self.is_in_play(pull) else ""
        if not (change.left_for_check or ruling.is_draft):
            ruling = replace(ruling, refusal="")
        return self.objection(Judged(pull, ruling), change)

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
        self.latest[number] = max(change, self.latest.get(number, 0))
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
