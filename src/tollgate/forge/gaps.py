"""Where a pull request may have had heads that the gate can never learn, and which commits those may be.

Gitea erases earlier pushes at a force push or a change of target, and its log of pushes leaves out private
forks and users who hide their activity. The doubt is kept to the work of the same people from that time.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from msgspec import Struct

from tollgate.forge.interface import History, Making, Pull, Push
from tollgate.forge.memory import Memory

MOST_KEPT = 500


class Sighting(Struct, frozen=True):
    """Of a commit, the first."""

    # By the forge's clock.
    at: float
    making: Making


class Gap(Struct, frozen=True):
    number: int
    # By the forge's clock.
    since: float
    until: float
    # Its head afterwards, and those who made its commits.
    head: str
    people: frozenset[str]

    def may_hide(self, seen: Sighting) -> bool:
        return seen.at >= self.since and seen.making.at <= self.until and bool(seen.making.by & self.people)


class _Row(Struct, frozen=True):
    gaps: tuple[Gap, ...] = ()


class Gaps:
    def __init__(self, memory: Memory, was_head: Callable[[int, str], Awaitable[bool]]) -> None:
        """`was_head` tells whether a pull request is known to have had a commit as its head."""
        self._memory, self._was_head, self._lock = memory, was_head, asyncio.Lock()

    async def all(self) -> tuple[Gap, ...]:
        return (await self._memory.recall("progress", ["gaps"], _Row))["gaps"].gaps

    async def note(self, history: History, log: Sequence[Push], since: float) -> None:
        number, erasure = history.pull.number, _last_erasure(history.pull, since)
        if not (history.makings and erasure and erasure.at >= since):
            return
        people = frozenset(each for making in history.makings.values() for each in making.by)
        async with self._lock:
            old = await self.all()
            others = tuple(each for each in old if (each.number, each.until) != (number, erasure.at))
            if any(erasure.before in (each.before, each.after) for each in log):
                # The log may have been late, or have failed, when this gap was noted.
                new = others
            elif others != old or await self._was_head(number, erasure.before):
                new = old
            else:
                new = (*old, Gap(number, since, erasure.at, history.pull.head, people))[-MOST_KEPT:]
            if new != old:
                await self._memory.keep("progress", {"gaps": _Row(new)})


def _last_erasure(pull: Pull, since: float) -> Push | None:
    """With the head that it found."""
    head = pull.head
    # A newer one's branch may have been pushed before `since`, so an empty log is no sign of a hidden one.
    is_telling = pull.opened_at < since or bool(pull.fork)
    for event in reversed(pull.events):
        if (event.kind == "retarget" and is_telling) or (event.kind == "push" and event.before):
            return Push(event.at, event.before or head, head)
        if event.kind == "push":
            head = event.commit
    return None
