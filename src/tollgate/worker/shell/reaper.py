"""Stands between a worker and its job, so that no process of the job outlives either.

It is run as a script, imports no library but the standard one, and runs one job after another. Its standard
input is a socket to the worker, who sends a sign of life now and then. The job is killed on request, when
that socket closes, as it does however the worker dies, or when it stays silent for a lease. As a subreaper,
the reaper also inherits the daemons that a job leaves behind.
"""

import contextlib
import ctypes
import json
import os
import select
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

if __name__ == "__main__":
    sys.path.append(str(Path(__file__).parents[3]))

from tollgate.worker.sandbox.namespaces import furnish, line_to_init
from tollgate.worker.sandbox.ports import BindWatch, Claims, listen_to_binds

# From the worker. RUN comes with descriptors: a pipe with the job as JSON, its output, and its port claims.
RUN, ALIVE, KILL = b"r", b"a", b"k"
# To the worker, once no process of the job is left.
PASSED, FAILED, INTERRUPTED, NOT_STARTED = b"p", b"f", b"i", b"n"
# Followed by the port's number.
PORT_TAKEN = b"t"
PR_SET_CHILD_SUBREAPER = 36
GROUP_SECONDS = 1.0
# Says on its standard input that the launcher and the check have worked. Their failure blames no change.
SHELL = ("/bin/sh", "-c", '(eval "$1") </dev/null && echo >&0 && exec /bin/sh -c "$0" </dev/null')


def listen(
    worker: socket.socket, signals: int, seconds: float | None, *others: int
) -> tuple[bytes | None, list[int]]:
    """The worker's next message, or None if something else or the time came first. Exits if told to."""
    ready, _, _ = select.select([worker.fileno(), signals, *others], [], [], seconds)
    if signals in ready and set(os.read(signals, 4096)) != {signal.SIGCHLD}:
        raise SystemExit
    if worker.fileno() not in ready:
        return None, []
    message, descriptors, _, _ = socket.recv_fds(worker, 1, 3)
    if not message:
        raise SystemExit
    return message, descriptors


def watch(job: int, worker: socket.socket, signals: int, lease_seconds: float, binds: BindWatch) -> bytes:
    deadline = time.monotonic() + lease_seconds
    while True:
        seconds = max(min(deadline, binds.due) - time.monotonic(), 0)
        message, _ = listen(worker, signals, seconds, *binds.listeners)
        binds.answer()
        if message == ALIVE:
            deadline = time.monotonic() + lease_seconds
        if message == KILL or time.monotonic() >= min(deadline, binds.due):
            return INTERRUPTED
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            if child[0] == job:
                return PASSED if child[1] == 0 else FAILED


def children() -> list[int]:
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                found.append(int(stat.parent.name))
    return found


def kill_all(job: int) -> None:
    """Each child that dies hands its own children up to the reaper, until there are none."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(job, signal.SIGKILL)
    # Most jobs are only that group. Waiting for it spares a scan of every process on the machine.
    deadline = time.monotonic() + GROUP_SECONDS
    with contextlib.suppress(ChildProcessError):
        while time.monotonic() < deadline:
            if not os.waitpid(-job, os.WNOHANG)[0]:
                time.sleep(0.001)
    with contextlib.suppress(ChildProcessError):
        while True:
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
            for child in children():
                os.kill(child, signal.SIGKILL)
            time.sleep(0.002)


def start(
    given: dict[str, Any], its_input: socket.socket, output: int
) -> tuple[subprocess.Popen[bytes], list[int]]:
    """Also returns the listener to its `bind` calls, if it is isolated and the kernel has one."""
    ours, theirs = socket.socketpair()
    with ours:
        with its_input, theirs:
            job = subprocess.Popen(
                [*given["launcher"], *SHELL, given["command"], given["check"]],
                stdin=its_input.fileno(),
                stdout=output,
                stderr=output,
                cwd=given["cwd"],
                env=given["env"],
                start_new_session=True,
                preexec_fn=(lambda: socket.send_fds(theirs, [b"."], listen_to_binds()))
                if given["steps"]
                else None,
            )
        return job, socket.recv_fds(ours, 1, 1)[1]


def run(worker: socket.socket, signals: int, order: int, output: int, claims: int) -> bytes:
    line, its_input = line_to_init()
    with line, os.fdopen(order, "rb") as file, contextlib.ExitStack() as descriptors:
        given = json.load(file)
        job, listeners = start(given, its_input, output)
        for descriptor in (output, claims, *listeners):
            descriptors.callback(os.close, descriptor)
        binds = BindWatch(listeners, Claims(claims))
        try:
            if given["steps"]:
                furnish(line, given["steps"], output)
            ending = watch(job.pid, worker, signals, given["lease_seconds"], binds)
        finally:
            kill_all(job.pid)
            # Or Popen would later wait for this id, which by then may be another job's.
            job.wait()
        if binds.missed_port:
            return PORT_TAKEN + b"%d" % binds.missed_port
        return ending if ending == INTERRUPTED or line.recv(1) else NOT_STARTED


def main() -> None:
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError("this kernel has no subreapers")
    signals, wakeup = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(wakeup)
    for number in (signal.SIGCHLD, signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    with socket.socket(fileno=0) as worker, contextlib.suppress(ConnectionError):
        while True:
            message, descriptors = listen(worker, signals, None)
            if message == RUN:
                worker.send(run(worker, signals, *descriptors))


if __name__ == "__main__":
    main()
