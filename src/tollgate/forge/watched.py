"""Which pull requests follow which change. A new leader finds that out again."""

import asyncio
import weakref

from tollgate.api.schemas import ChangeView
from tollgate.forge.terms import Terms


class Watched:
    def __init__(self, terms: Terms) -> None:
        self._terms = terms
        self._locks: weakref.WeakValueDictionary[int, asyncio.Lock] = weakref.WeakValueDictionary()
        # By change id, the pull requests that have yet to be told of its ending.
        self.numbers: dict[int, set[int]] = {}
        # The latest change of each pull request. The key of one that a token approved does not lead to it.
        self.latest: dict[int, int] = {}

    def adopt(self, change: ChangeView) -> int | None:
        """Notes a change that was queued for a pull request, and returns that one's number."""
        if number := self._terms.number_of(change):
            self.latest[number] = max(change.id, self.latest.get(number, 0))
            if change.state == "queued":
                self.add(change.id, number)
        return number

    def add(self, change: int, number: int) -> None:
        self.numbers.setdefault(change, set()).add(number)

    def discard(self, change: int, number: int) -> None:
        if rest := self.numbers.pop(change, set()) - {number}:
            self.numbers[change] = rest

    def by(self, number: int) -> list[int]:
        return [id for id, numbers in self.numbers.items() if number in numbers]

    def lock(self, number: int) -> asyncio.Lock:
        """Held while a pull request is read and written, so that nothing acts on an older reading."""
        return self._locks.setdefault(number, asyncio.Lock())
