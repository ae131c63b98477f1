"""Keeps the position and the expected time on each queued pull request near the truth.

A forge keeps every status ever set. Each landing moves the whole queue up, so setting them all each time
would cost the square of the queue's length. Instead one is set again once it is wrong by a fifth.
"""

import contextlib
import time
from collections.abc import Hashable
from dataclasses import dataclass

from tollgate.api.schemas import ChangeView
from tollgate.forge.interface import Forge, ForgeRefused, ServiceForBridge
from tollgate.forge.messages import Messages, stage
from tollgate.forge.terms import Watched

PAGE = 1000
DRIFT = 0.2
LEAST_DRIFT_SECONDS = 120
# The front of the queue comes first. The rest have their turn in the next rounds.
MOST_STATUSES_A_ROUND = 50


@dataclass
class Ticker:
    _forge: Forge
    _service: ServiceForBridge
    _messages: Messages
    _watched: Watched
    # This is `OutageWindows.unconfirmed`.
    _unconfirmed: dict[int, int]

    def __post_init__(self) -> None:
        # Each id maps to the change and the gist of its status, as they were when that was last set.
        self._shown: dict[int, tuple[ChangeView, Hashable]] = {}
        self._warned: set[int] = set()
        # A token queued these changes. An admin's retry has not been compared with its pull request yet.
        self._adopted: set[int] = set()
        # Each of the latest changes to end maps to its pull request, while a cause may yet be found.
        self._ended: dict[int, int] = {}
        # Each change maps to its `because_of` and `passes_alone`, as they were when last looked at.
        self._causes: dict[int, tuple[tuple[int, ...], bool]] = {}

    async def read_queue(self) -> list[ChangeView]:
        """The queued changes that have a pull request. One may be missed while the queue moves."""
        watched, queue = self._watched.numbers, list[ChangeView]()
        while page := (await self._service.changes(None, len(queue), PAGE, False)).changes:
            queue += page
        for change in queue:
            if change.id not in watched:
                self._adopted.add(change.id)
            self._watched.adopt(change)
        return [change for change in queue if change.id in watched]

    def news(self, queue: list[ChangeView]) -> list[int]:
        """The pull requests whose change was just adopted, has left the queue, or has become a suspect."""
        queued = {change.id for change in queue}
        suspects = {change.id for change in queue if change.suspect} - self._warned
        self._warned = (self._warned & queued) | suspects
        self._shown = {id: shown for id, shown in self._shown.items() if id in queued}
        watched = self._watched.numbers
        self._ended = {id: min(numbers) for id, numbers in watched.items() if id not in queued} | self._ended
        changed, self._adopted = suspects | self._adopted, set()
        return [
            each for id, numbers in watched.items() if id not in queued or id in changed for each in numbers
        ]

    def follow(self, change: int, number: int) -> None:
        self._ended[change] = number

    async def late_news(self) -> list[int]:
        """The pull requests about whose failure the search for a partner has learnt something."""
        numbers = []
        for id, number in list(self._ended.items()):
            change = await self._service.change(id)
            cause = (change.because_of, change.passes_alone)
            # The first look may come after a guess was told and taken back.
            if change.reason == "tests" and cause != self._causes.get(id):
                numbers.append(number)
            self._causes[id] = cause
            if change.state != "queued" and not change.searching:
                del self._ended[id], self._causes[id]
        return numbers

    async def show(self, queue: list[ChangeView]) -> None:
        paused = (await self._service.status()).paused
        stale = [change for change in queue if self._outdated(change, paused)]
        stale.sort(key=self._is_minor)
        for id in [change.id for change in stale[:MOST_STATUSES_A_ROUND]]:
            # One that is being looked at may be waiting for its pin. It has its turn in the next round.
            if (lock := self._watched.lock(min(self._watched.numbers.get(id, {0})))).locked():
                continue
            async with lock:
                # Read again, or this could overwrite the status of its ending.
                change = await self._service.change(id)
                if change.state == "queued":
                    gist = self._gist(change, paused)
                    await self._tell(change, paused)
                    self._shown[id] = (change, gist)

    async def _tell(self, change: ChangeView, paused: str | None) -> None:
        status = self._messages.progress(change, paused, minor=self._is_minor(change))
        if (number := self._unconfirmed.get(change.id)) is not None:
            status = self._messages.unconfirmed(change)
        await self._forge.set_status(change.commit, status)
        if number:
            # A status notifies nobody. A pull request that is locked must not hold up the rest.
            with contextlib.suppress(ForgeRefused):
                await self._forge.comment(number, status.detail)
                self._unconfirmed[change.id] = 0

    def _gist(self, change: ChangeView, paused: str | None) -> Hashable:
        return stage(change), change.overdue, paused is None, change.id in self._unconfirmed

    def _is_minor(self, change: ChangeView) -> bool:
        """The first status is the answer to an approval, and an early warning is worth more than a place."""
        return change.id in self._shown and self._shown[change.id][0].suspect == change.suspect

    def _outdated(self, change: ChangeView, paused: str | None) -> bool:
        shown, gist = self._shown.get(change.id, (change, None))
        if gist != self._gist(change, paused):
            return True
        position, expected_at = change.position or 0, change.expected_at or 0
        slack_seconds = max(LEAST_DRIFT_SECONDS, DRIFT * (expected_at - time.time()))
        late = not paused and abs(expected_at - (shown.expected_at or 0)) > slack_seconds
        return late or abs(position - (shown.position or 0)) > DRIFT * position
