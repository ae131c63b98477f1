"""Lets one of a machine's processes fetch while the others wait for the result."""

import asyncio
import contextlib
import fcntl
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path

POLL_SECONDS = 0.02
FROZEN_SECONDS = 5.0


@contextlib.asynccontextmanager
async def machine_lock(path: Path) -> AsyncIterator[None]:
    """The holder shows signs of life. One that is frozen loses the lock, so it can't stall its neighbours."""
    descriptor = await _acquire(path)
    heartbeat = asyncio.create_task(_heartbeat(descriptor))
    try:
        yield
    finally:
        heartbeat.cancel()
        os.close(descriptor)


async def _acquire(path: Path) -> int:
    last_sign, since = None, time.monotonic()
    while True:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sign = os.fstat(descriptor).st_mtime_ns
            os.close(descriptor)
        else:
            os.utime(descriptor)
            return descriptor
        if sign != last_sign:
            last_sign, since = sign, time.monotonic()
        elif time.monotonic() - since > FROZEN_SECONDS:
            path.unlink(missing_ok=True)
        await asyncio.sleep(POLL_SECONDS)


async def _heartbeat(descriptor: int) -> None:
    while True:
        await asyncio.sleep(FROZEN_SECONDS / 10)
        os.utime(descriptor)
