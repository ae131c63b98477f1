"""Job logs, kept on the cell's disk for as long as the retention settings allow."""

import asyncio
import contextlib
import os
import shutil
import time
from pathlib import Path
from typing import Annotated

import msgspec
from aiohttp import web

from tollgate.base.config import Name, Retention
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.gates import DEFAULT_GATE
from tollgate.protocol.messages import LOG_CHUNK_BYTES, NO_SUCH_LOG
from tollgate.runtime.disk_watch import is_full
from tollgate.runtime.folders import make_folder
from tollgate.runtime.net import gate_in, json_response
from tollgate.runtime.tokens import Tokens

Number = Annotated[int, msgspec.Meta(ge=0, le=2**53)]
BLOCK_BYTES = 4096
BUILDS_PER_FOLDER = 1000
SWEEP_SECONDS = 3600
# A sweep leaves this share of the budget free, and the next is due once that much was written.
SLACK = 0.1


class Address(msgspec.Struct):
    build: Number
    shard: Number
    worker: Name
    offset: Number
    gate: Name


class LogStore:
    def __init__(self, folder: Path, retention: Retention, tokens: Tokens) -> None:
        self._folder = folder
        self._retention = retention
        self._tokens = tokens
        self._unswept_bytes = 0
        self._sweep_due = asyncio.Event()

    async def append(self, request: web.Request) -> web.Response:
        """Writes the body at `offset` unless that leaves a gap. Answers with the offset to send next."""
        self._tokens.require(request.headers.get("Authorization"), "worker")
        path, offset = self._locate(request)
        data = await request.read()
        if offset + len(data) > self._retention.log_bytes_per_shard:
            raise TollgateError("this log is longer than retention.log_bytes_per_shard")
        try:
            size = await asyncio.to_thread(_write, path, offset, data)
        except OSError as error:
            self._sweep_due.set()
            raise Unavailable(f"this cell can't store logs: {error.strerror}") from None
        self._unswept_bytes += len(data) + (0 if offset else BLOCK_BYTES)
        if self._unswept_bytes > self._retention.log_bytes_per_cell * SLACK:
            self._sweep_due.set()
        return json_response(size)

    async def read(self, request: web.Request) -> web.Response:
        self._tokens.require(request.headers.get("Authorization"), "cluster")
        data = await asyncio.to_thread(_read, *self._locate(request))
        return web.Response(status=NO_SUCH_LOG) if data is None else web.Response(body=data)

    def sweep_soon(self) -> None:
        self._sweep_due.set()

    async def keep_tidy(self) -> None:
        while True:
            self._unswept_bytes = 0
            self._sweep_due.clear()
            await asyncio.to_thread(self.sweep)
            await asyncio.sleep(1)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._sweep_due.wait(), SWEEP_SECONDS)

    def sweep(self) -> None:
        """Deletes what is too old, and the oldest of the rest until it fits the budget and the disk."""
        logs = []
        for path in self._folder.glob("*/*.log"):
            with contextlib.suppress(OSError):
                stat = path.stat()
                logs.append((stat.st_mtime, stat.st_size + BLOCK_BYTES, str(path)))
        budget, used = self._retention.log_bytes_per_cell, sum(size for _, size, _ in logs)
        # If something else has filled the disk, deleting logs would only lose them.
        if logs and is_full(self._folder) and used > SLACK * shutil.disk_usage(self._folder).total:
            budget = min(budget, used)
        room = budget * (1 - SLACK)
        oldest = time.time() - self._retention.log_days * 86400
        for written_at, size, name in sorted(logs, reverse=True):
            room -= size
            if room < 0 or written_at < oldest:
                with contextlib.suppress(OSError):
                    Path(name).unlink()
                    Path(name).parent.rmdir()

    def _locate(self, request: web.Request) -> tuple[Path, int]:
        given = {**request.query, **request.match_info, "gate": gate_in(request)}
        at = msgspec.convert(given, Address, strict=False)
        suffix = "" if at.gate == DEFAULT_GATE else f".{at.gate}"
        folder = self._folder / f"{at.build // BUILDS_PER_FOLDER}{suffix}"
        return folder / f"{at.build}.{at.shard}.{at.worker}.log", at.offset


def _write(path: Path, offset: int, data: bytes) -> int:
    make_folder(path.parent)
    with path.open("ab") as file:
        if offset > (size := file.seek(0, os.SEEK_END)):
            return size
        # Only a repeat is truncated, since that costs as much as the write, even when it cuts nothing.
        if offset < size:
            file.truncate(offset)
        file.write(data)
    return offset + len(data)


def _read(path: Path, offset: int) -> bytes | None:
    try:
        with path.open("rb") as file:
            file.seek(min(offset, file.seek(0, os.SEEK_END)))
            return file.read(LOG_CHUNK_BYTES)
    except FileNotFoundError:
        return None
