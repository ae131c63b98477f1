"""Keeps the position and the expected time on each queued pull request near the truth.

A forge keeps every status ever set. Each landing moves the whole queue up, so setting them all each time
would cost the square of the queue's length. Instead one is set again once it is wrong by a fifth.
"""

import time

from tollgate.forge.interface import Desk, Forge
from tollgate.forge.messages import Messages, stage
from tollgate.forge.reconciler import Reconciler
from tollgate.views import ChangeView

PAGE = 1000
DRIFT = 0.2
LEAST_DRIFT_SECONDS = 120
# The front of the queue comes first. The rest have their turn in the next rounds.
MOST_STATUSES_A_ROUND = 50


class Ticker:
    def __init__(self, forge: Forge, desk: Desk, messages: Messages, reconciler: Reconciler) -> None:
        self._forge, self._desk, self._messages, self._reconciler = forge, desk, messages, reconciler
        # By change id: the change and the pause as they were when its status was last set.
        self._shown: dict[int, tuple[ChangeView, str | None]] = {}
        self._warned: set[int] = set()

    async def read_queue(self) -> list[ChangeView]:
        """The queued changes that have a pull request. One may be missed while the queue moves."""
        watched, queue = self._reconciler.watched, list[ChangeView]()
        while page := (await self._desk.changes(None, len(queue), PAGE, False)).changes:
            queue += page
        for change in queue:
            if number := self._reconciler.number_of(change):
                watched.setdefault(change.id, number)
        return [change for change in queue if change.id in watched]

    def news(self, queue: list[ChangeView]) -> list[int]:
        """The pull requests whose change has left the queue, or has come under suspicion."""
        queued = {change.id for change in queue}
        suspects = {change.id for change in queue if change.suspect} - self._warned
        self._warned = (self._warned & queued) | suspects
        self._shown = {id: shown for id, shown in self._shown.items() if id in queued}
        watched = self._reconciler.watched
        return [number for id, number in watched.items() if id not in queued or id in suspects]

    async def show(self, queue: list[ChangeView]) -> None:
        paused = (await self._desk.status()).paused
        stale = [change.id for change in queue if self._outdated(change, paused)]
        for id in stale[:MOST_STATUSES_A_ROUND]:
            async with self._reconciler.turn(self._reconciler.watched.get(id, 0)):
                # Read again, or this could overwrite the status of its ending.
                change = await self._desk.change(id)
                if change.state == "queued":
                    await self._forge.set_status(change.commit, self._messages.progress(change, paused))
                    self._shown[id] = (change, paused)

    def _outdated(self, change: ChangeView, paused: str | None) -> bool:
        if change.id not in self._shown:
            return True
        shown, shown_pause = self._shown[change.id]
        if (stage(shown), shown_pause is None) != (stage(change), paused is None):
            return True
        position, expected_at = change.position or 0, change.expected_at or 0
        slack_seconds = max(LEAST_DRIFT_SECONDS, DRIFT * (expected_at - time.time()))
        late = not paused and abs(expected_at - (shown.expected_at or 0)) > slack_seconds
        return late or abs(position - (shown.position or 0)) > DRIFT * position
