"""The worker's side of a keeper. Python is slow to start, so an idle keeper waits for the next job."""

import asyncio
import contextlib
import json
import os
import socket
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from tollgate.worker import keeper


class _Keeper(NamedTuple):
    process: subprocess.Popen[bytes]
    line: socket.socket


_idle: list[_Keeper] = []


def _take(env: Mapping[str, str]) -> _Keeper:
    while _idle:
        if (found := _idle.pop()).process.poll() is None:
            return found
        found.line.close()
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        command = [sys.executable, "-I", "-S", keeper.__file__]
        process = subprocess.Popen(command, stdin=theirs.fileno(), cwd="/", env=env, start_new_session=True)
    ours.setblocking(False)
    return _Keeper(process, ours)


class KeptJob:
    """Starts `command`, with `env` and `extra_env`. Whatever follows, the caller must await `end`."""

    def __init__(
        self,
        command: str,
        cwd: Path,
        env: dict[str, str],
        extra_env: dict[str, str],
        user: str | None,
        lease_seconds: float,
        output: int,
    ) -> None:
        self._keeper = _take(env)
        order = {"command": command, "cwd": str(cwd.absolute()), "env": env | extra_env, "user": user}
        # An environment may be larger than one message.
        with os.fdopen(os.memfd_create("job"), "w+b") as file:
            file.write(json.dumps(order | {"lease_seconds": lease_seconds}).encode())
            file.seek(0)
            socket.send_fds(self._keeper.line, [keeper.RUN], [file.fileno(), output])
        self._answer = asyncio.create_task(self._listen())

    async def reassure(self, every_seconds: float) -> None:
        """Returns once the job or its keeper has ended."""
        while not (await asyncio.wait([self._answer], timeout=every_seconds))[0]:
            self._tell(keeper.ALIVE)

    async def end(self, seconds: float) -> bytes | None:
        """Kills the job, and returns how it ended. None: the keeper failed, and the job may live on."""
        self._tell(keeper.KILL)
        await asyncio.wait([self._answer], timeout=seconds)
        if self._answer.done() and (answer := self._answer.result()):
            _idle.append(self._keeper)
            return answer
        self._keeper.process.kill()
        await self._answer
        await asyncio.to_thread(self._keeper.process.wait)
        self._keeper.line.close()
        return None

    def _tell(self, message: bytes) -> None:
        with contextlib.suppress(OSError):
            self._keeper.line.send(message)

    async def _listen(self) -> bytes:
        with contextlib.suppress(OSError):
            return await asyncio.get_running_loop().sock_recv(self._keeper.line, 1)
        return b""
