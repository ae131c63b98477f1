"""A worker's two logs: a shard's output, which goes to the cell, and its own account of what it ran."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from tollgate.protocol.connection import LINK_ERRORS, jittered
from tollgate.protocol.messages import LOG_CHUNK_BYTES
from tollgate.runtime.folders import make_folder
from tollgate.worker.secrets.masking import Mask

EXCERPT_BYTES = 2000
GAP_NOTE = "\n[tollgate: {} bytes left out here, to stay within retention.log_bytes_per_shard]\n"
GAP_NOTE_BYTES = len(GAP_NOTE) + 20
SHIP_SECONDS = 0.25
RETRY_SECONDS = 1.0

# Stores bytes at an offset, and returns the offset to send next.
Upload = Callable[[int, bytes], Awaitable[int]]

ROTATE_BYTES = 4 * 2**20


class JobLog:
    """A shard's log: masked, bounded, and sent to the worker's cell as it grows.

    A log that is too long keeps its start and its end. The end is held back until the job is over.
    """

    def __init__(self, limit: int, mask: Mask | None = None) -> None:
        self._mask = mask or Mask()
        self._kept = bytearray()
        self._tail = bytearray()
        self._overflow = 0
        self._limit = limit
        self._tail_limit = limit // 4
        self._head_limit = max(limit - self._tail_limit - GAP_NOTE_BYTES, 0)
        self._grew = asyncio.Event()
        self._closed = asyncio.Event()

    def write(self, data: bytes) -> None:
        self._keep(self._mask.feed(data))

    def _keep(self, data: bytes) -> None:
        room = max(self._head_limit - len(self._kept), 0)
        self._kept += data[:room]
        self._tail += data[room:]
        self._overflow += max(len(data) - room, 0)
        del self._tail[: max(len(self._tail) - self._tail_limit, 0)]
        self._grew.set()

    def close(self) -> None:
        if self._closed.is_set():
            return
        self._keep(self._mask.end())
        if left_out := self._overflow - len(self._tail):
            self._kept += GAP_NOTE.format(left_out).encode()
        self._kept += self._tail
        del self._kept[self._limit :]
        self._closed.set()
        self._grew.set()

    def excerpt(self) -> str:
        return self._kept[-EXCERPT_BYTES:].decode(errors="replace")

    async def ship(self, upload: Upload) -> None:
        """Returns once the log is closed and a cell has all of it."""
        offset = 0
        while offset < len(self._kept) or not self._closed.is_set():
            if offset >= len(self._kept):
                await self._gather()
                continue
            try:
                offset = await upload(offset, bytes(self._kept[offset : offset + LOG_CHUNK_BYTES]))
            except LINK_ERRORS:
                await asyncio.sleep(jittered(RETRY_SECONDS))

    async def _gather(self) -> None:
        self._grew.clear()
        await self._grew.wait()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SHIP_SECONDS):
                await self._closed.wait()


class RunLog:
    """A worker's own account of what it ran, against which an audit can check the gate's record."""

    def __init__(self, folder: Path, worker: str) -> None:
        self._path = folder / "ran.jsonl"
        self._worker = worker

    def note(self, event: str, **facts: object) -> None:
        line = msgspec.json.encode(
            {"v": 1, "event": event, "worker": self._worker, "at": time.time(), **facts}
        )
        make_folder(self._path.parent)
        with self._path.open("ab") as file:
            file.write(line + b"\n")
            # Never between a start and its end.
            full = event != "start" and file.tell() > ROTATE_BYTES
        if full:
            self._path.replace(self._path.with_suffix(".jsonl.1"))
