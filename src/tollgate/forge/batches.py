"""Reads several pull requests at once, so that one which can't be read does not hide the rest."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Generic, TypeVar

from tollgate.forge.interface import Forge, ForgeError

T = TypeVar("T")

LONGEST_GATHER_SECONDS = 7.5


async def gather_callers(forge: Forge, sync_seconds: float) -> None:
    """While the quota is short, callers go on at one beat, so that a busier gate makes no more queries."""
    if not forge.has_spare_quota:
        await asyncio.sleep(-time.monotonic() % min(sync_seconds / 2, LONGEST_GATHER_SECONDS))


async def read_each(
    read: Callable[[Sequence[int]], Awaitable[list[T]]], numbers: Sequence[int]
) -> dict[int, T | ForgeError]:
    """Reads them in one batch. If that fails, it reads each by itself."""

    async def read_one(number: int) -> T | ForgeError:
        try:
            return (await read([number]))[0]
        except ForgeError as error:
            return error

    if len(numbers) > 1:
        with contextlib.suppress(ForgeError):
            return dict(zip(numbers, await read(numbers), strict=True))
    return dict(zip(numbers, await asyncio.gather(*map(read_one, numbers)), strict=True))


class SharedReads(Generic[T]):
    """Callers that wait for the same turn share a batch. No reading is older than the call that gets it."""

    _batch: asyncio.Task[dict[int, T | ForgeError]]

    def __init__(
        self,
        read: Callable[[Sequence[int]], Awaitable[list[T]]],
        turn: Callable[[], AbstractAsyncContextManager[None]],
        most: int,
    ) -> None:
        self._read, self._turn, self._most = read, turn, most
        # Those of `_batch`, for as long as more may join it.
        self._open: list[int] = []

    async def read(self, number: int) -> T:
        if not 0 < len(self._open) < self._most or self._batch.done():
            self._open = []
            self._batch = asyncio.create_task(self._read_in_turn(self._open))
        awaited, batch = self._open, self._batch
        awaited.append(number)
        try:
            found = (await asyncio.shield(batch))[number]
        finally:
            awaited.remove(number)
            if not awaited:
                batch.cancel()
        if isinstance(found, ForgeError):
            raise found
        return found

    async def _read_in_turn(self, numbers: list[int]) -> dict[int, T | ForgeError]:
        async with self._turn():
            if self._open is numbers:
                self._open = []
            return await read_each(self._read, [*dict.fromkeys(numbers)])
