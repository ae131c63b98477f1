"""Runs coroutines side by side, wakes those that wait, and lets several share one answer."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, Generic, TypeVar

T = TypeVar("T")
U = TypeVar("U")

# The longest that a read waits for the one before it, while it gathers readers.
GATHER_SECONDS = 0.5

Fetch = Callable[[], Awaitable[T]]


async def race(*contenders: Coroutine[Any, Any, T]) -> T:
    """The result or the exception of the first to end, once the others have been cancelled and are gone."""
    tasks = [asyncio.create_task(contender) for contender in contenders]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return next(task for task in tasks if task in done).result()


async def all_of(work: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Like `asyncio.gather`, but the first exception cancels the rest."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def both(first: Coroutine[Any, Any, T], second: Coroutine[Any, Any, U]) -> tuple[T, U]:
    results: list[Any] = await all_of([first, second])
    return results[0], results[1]


def shared_task(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Starts a task that several may await, each under a shield.

    If all who waited have left, its exception is not logged as a fault.
    """
    task = asyncio.create_task(work)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return task


class Background:
    """Tasks that outlast whoever starts them. Unlike a `TaskGroup`, it raises a task's own exception."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()
        self._failures = asyncio.Queue[BaseException]()

    def start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._ended)
        return task

    async def run(self) -> None:
        """Ends when a task raises, or when it is cancelled. The other tasks end with it."""
        try:
            raise await self._failures.get()
        finally:
            await self.close()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _ended(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (failure := task.exception()):
            self._failures.put_nowait(failure)


class Notifier:
    """Wakes those who are waiting just now. Unlike an `Event` it keeps no state, so wait in a loop."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self) -> None:
        await self._event.wait()


class SharedReads(Generic[T]):
    """Readers who ask the same thing share one answer, so that one more of them costs no more work."""

    def __init__(self) -> None:
        self._gathering: dict[str, asyncio.Task[T]] = {}
        self._under_way: dict[str, asyncio.Task[T]] = {}
        # Each read is kept with the time at which it was asked for.
        self._recent: dict[str, tuple[float, asyncio.Task[T]]] = {}

    async def fresh(self, key: str, fetch: Fetch[T]) -> T:
        """From a read that begins after this call, and so reflects every earlier answer of the gate."""
        return await asyncio.shield(self._next(key, fetch))

    async def recent(self, key: str, fetch: Fetch[T], seconds: float) -> T:
        """Answers from a read that began at most so long ago. The last reply to each key is kept."""
        now = time.monotonic()
        if key not in self._recent or self._recent[key][0] < now - seconds:
            self._recent[key] = now, self._next(key, fetch)
        return await asyncio.shield(self._recent[key][1])

    def _next(self, key: str, fetch: Fetch[T]) -> asyncio.Task[T]:
        if key not in self._gathering:
            self._gathering[key] = shared_task(self._read(key, fetch))
        return self._gathering[key]

    async def _read(self, key: str, fetch: Fetch[T]) -> T:
        if before := self._under_way.get(key):
            await asyncio.wait([before], timeout=GATHER_SECONDS)
        own = self._under_way[key] = self._gathering.pop(key)
        try:
            return await fetch()
        finally:
            if self._under_way.get(key) is own:
                del self._under_way[key]
