"""The worker's side of a reaper. Python is slow to start, so an idle reaper waits for the next job."""

import asyncio
import contextlib
import io
import json
import os
import signal
import socket
import subprocess
import sys
import zipfile
from pathlib import Path
from typing import NamedTuple

from tollgate.base.config import Job
from tollgate.protocol.connection import BEATS_PER_LEASE
from tollgate.runtime.descriptors import for_transport, open_memory_file
from tollgate.runtime.tasks import race
from tollgate.worker.reaper import reaper
from tollgate.worker.reaper.namespaces import SocketMount
from tollgate.worker.sandbox.sandbox import Launch

# A reaper that has answered nothing for this long, and for a lease, is frozen. It is silent while it starts
# or ends a job, which a busy machine can draw out.
FROZEN_SECONDS = 30.0


class _Reaper(NamedTuple):
    process: subprocess.Popen[bytes]
    line: socket.socket


def _zipped_program() -> bytes:
    """Read once, since another release may be installed over this one while it runs."""
    script = Path(reaper.__file__)
    root, archive = script.parents[3], io.BytesIO()
    with zipfile.ZipFile(archive, "w") as program:
        program.writestr("__main__.py", script.read_bytes())
        for module in (
            *root.glob("tollgate/worker/reaper/*.py"),
            *(each / "__init__.py" for each in script.parents[1:3]),
        ):
            program.writestr(str(module.relative_to(root)), module.read_bytes())
    return archive.getvalue()


_PROGRAM = _zipped_program()
_idle: list[_Reaper] = []


def _take() -> _Reaper:
    while _idle:
        if (found := _idle.pop()).process.poll() is None:
            return found
        found.line.close()
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs, os.fdopen(open_memory_file("reaper"), "wb") as program:
        program.write(_PROGRAM)
        program.flush()
        # The last word is for whoever lists the processes.
        command = [sys.executable, "-I", "-S", f"/proc/self/fd/{program.fileno()}", reaper.__file__]
        process = subprocess.Popen(
            command, stdin=theirs.fileno(), pass_fds=[program.fileno()], cwd="/", start_new_session=True
        )
    ours.setblocking(False)
    return _Reaper(process, ours)


class JobProcess:
    """Asks for a turn on the host. The caller must always await `close`."""

    def __init__(self, lock: Path, lease_seconds: float, *, alone: bool) -> None:
        self._reaper = _take()
        self._has_turn = asyncio.Event()
        self._is_over = self.catches_sigterm = self.has_opened = False
        self._unanswered_seconds = 0.0
        self._tell(reaper.WAIT + json.dumps([str(lock), alone, lease_seconds]).encode())
        self._answer = asyncio.create_task(self._listen())
        self._heartbeat = asyncio.create_task(self._reassure(lease_seconds))
        self._is_reusable = False

    async def turn(self) -> bool:
        """Returns False if the reaper gave up first."""
        await race(self._has_turn.wait(), self.ended())
        return self._has_turn.is_set()

    async def start(
        self,
        launch: Launch,
        check: str,
        job: Job,
        env: dict[str, str],
        output: int,
        files_line: socket.socket,
        *,
        mark: int,
        watched: Path | None,
    ) -> None:
        """Runs `job` as `launch` says, if `check` passes in its shell.

        `has_opened` then tells whether the job has opened `watched`, which `check` must open too.
        """
        job_spec = {
            "launcher": launch.launcher,
            "steps": launch.steps,
            "mark": mark,
            "has_own_network": launch.has_own_network,
            "account": launch.account,
            "only_ports": launch.only_ports,
            "cwd": "/" if launch.steps else str(launch.checkout),
            "check": check,
            "watched": watched and str(watched),
            "command": job.command,
            "env": env,
        }
        # An environment may be larger than one message, and a file would need room on a disk.
        read_end, write_end = os.pipe()
        with os.fdopen(read_end, "rb"), contextlib.suppress(OSError):
            socket.send_fds(self._reaper.line, [reaper.RUN], [read_end, output, files_line.fileno()])
        loop = asyncio.get_running_loop()
        transport, _ = await loop.connect_write_pipe(asyncio.Protocol, for_transport(write_end, "w"))
        transport.write(json.dumps(job_spec).encode())
        transport.close()

    def mount_socket(self, what: SocketMount) -> None:
        self._tell(reaper.MOUNT_SOCKET + json.dumps(what).encode())

    async def ended(self) -> None:
        """Returns once the job or its reaper has."""
        await asyncio.wait([self._answer])

    def was_signalled(self) -> bool:
        """Whether a signal has ended the job, the keeper of its network, or its reaper."""
        job_was = self._answer.done() and self._answer.result().startswith((reaper.SIGNALLED, reaper.CUT_OFF))
        return job_was or self._reaper.process.poll() is not None

    async def end(self, seconds: float) -> bytes:
        """Stops the job, and returns how it ended. Empty: the reaper failed, and the job may live on."""
        if not self._is_over:
            self._is_over = True
            self._tell(reaper.KILL)
            try:
                await asyncio.wait([self._answer], timeout=reaper.GRACE_SECONDS + seconds)
            finally:
                self._is_reusable = self._answer.done() and bool(self._answer.result())
                if not self._is_reusable:
                    self._kill_reaper()
            if not self._is_reusable:
                await self.ended()
                await asyncio.to_thread(self._reaper.process.wait)
                self._reaper.line.close()
        return await self._answer

    async def close(self, seconds: float) -> None:
        """Ends the job, and gives up its turn."""
        try:
            await self.end(seconds)
        finally:
            self._heartbeat.cancel()
            if self._is_reusable:
                self._tell(reaper.DONE)
                _idle.append(self._reaper)

    def _tell(self, message: bytes) -> None:
        with contextlib.suppress(OSError):
            self._reaper.line.send(message)

    async def _reassure(self, lease_seconds: float) -> None:
        """The silence is counted in beats, so a stall of this process or its machine adds only one."""
        while self._answer.done() or self._unanswered_seconds <= max(lease_seconds, FROZEN_SECONDS):
            await asyncio.sleep(beat := lease_seconds / BEATS_PER_LEASE)
            self._tell(reaper.ALIVE)
            self._unanswered_seconds += beat
        self._kill_reaper()

    def _kill_reaper(self) -> None:
        """A child that is stuck in the job's mounts holds the host's lock and the line too."""
        if self._reaper.process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._reaper.process.pid, signal.SIGKILL)

    async def _listen(self) -> bytes:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while True:
                answer = await loop.sock_recv(self._reaper.line, reaper.MESSAGE_BYTES)
                self._unanswered_seconds = 0.0
                if answer == reaper.GO:
                    self._has_turn.set()
                elif answer == reaper.CATCHES:
                    self.catches_sigterm = True
                elif answer == reaper.OPENED:
                    self.has_opened = True
                elif answer != reaper.AWAKE:
                    return answer
        return b""
