"""Reads several pull requests, so that one which can't be read does not hide the rest."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from tollgate.forge.interface import ForgeError

T = TypeVar("T")


async def read_each(
    read: Callable[[Sequence[int]], Awaitable[list[T]]], numbers: Sequence[int]
) -> dict[int, T | ForgeError]:
    """In one batch. If that fails, each by itself."""

    async def read_one(number: int) -> T | ForgeError:
        try:
            return (await read([number]))[0]
        except ForgeError as error:
            return error

    if len(numbers) > 1:
        with contextlib.suppress(ForgeError):
            return dict(zip(numbers, await read(numbers), strict=True))
    return dict(zip(numbers, await asyncio.gather(*map(read_one, numbers)), strict=True))
