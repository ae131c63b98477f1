"""The worker's side of a reaper. Python is slow to start, so an idle reaper waits for the next job."""

import asyncio
import contextlib
import json
import os
import socket
import subprocess
import sys
from typing import NamedTuple

from tollgate.runtime.pipes import for_transport
from tollgate.worker.sandbox.sandbox import Launch
from tollgate.worker.shell import reaper


class _Reaper(NamedTuple):
    process: subprocess.Popen[bytes]
    line: socket.socket


_idle: list[_Reaper] = []


def _take() -> _Reaper:
    while _idle:
        if (found := _idle.pop()).process.poll() is None:
            return found
        found.line.close()
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        command = [sys.executable, "-I", "-S", reaper.__file__]
        process = subprocess.Popen(command, stdin=theirs.fileno(), cwd="/", start_new_session=True)
    ours.setblocking(False)
    return _Reaper(process, ours)


class JobProcess:
    """Starts `command` as `launch` says, if `check` passes there. The caller must always await `end`."""

    def __init__(
        self,
        launch: Launch,
        check: str,
        command: str,
        env: dict[str, str],
        lease_seconds: float,
        output: int,
        claims: int,
    ) -> None:
        self._reaper = _take()
        order = {
            "launcher": launch.launcher,
            "steps": launch.steps,
            "cwd": str(launch.checkout),
            "check": check,
            "command": command,
            "env": env,
            "lease_seconds": lease_seconds,
        }
        # An environment may be larger than one message, and a file would need room on a disk.
        read_end, write_end = os.pipe()
        with os.fdopen(read_end, "rb"):
            socket.send_fds(self._reaper.line, [reaper.RUN], [read_end, output, claims])
        text = json.dumps(order).encode()
        self._answer = asyncio.create_task(self._converse(write_end, text))

    async def reassure(self, every_seconds: float) -> None:
        """Returns once the job or its reaper has ended."""
        while not (await asyncio.wait([self._answer], timeout=every_seconds))[0]:
            self._tell(reaper.ALIVE)

    async def end(self, seconds: float) -> bytes | None:
        """Kills the job, and returns how it ended. None: the reaper failed, and the job may live on."""
        self._tell(reaper.KILL)
        await asyncio.wait([self._answer], timeout=seconds)
        if self._answer.done() and (answer := self._answer.result()):
            _idle.append(self._reaper)
            return answer
        self._reaper.process.kill()
        await self._answer
        await asyncio.to_thread(self._reaper.process.wait)
        self._reaper.line.close()
        return None

    def _tell(self, message: bytes) -> None:
        with contextlib.suppress(OSError):
            self._reaper.line.send(message)

    async def _converse(self, pipe: int, order: bytes) -> bytes:
        loop = asyncio.get_running_loop()
        transport, _ = await loop.connect_write_pipe(asyncio.Protocol, for_transport(pipe, "w"))
        transport.write(order)
        transport.close()
        with contextlib.suppress(OSError):
            return await loop.sock_recv(self._reaper.line, 16)
        return b""
