"""Starting, finding and stopping the processes of a local cluster."""

import asyncio
import contextlib
import errno
import io
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from tollgate.base.errors import TollgateError
from tollgate.local.manifest import Node

STOP_SECONDS = 15.0
BOOT = Path("/proc/sys/kernel/random/boot_id").read_text()[:8]
# For a process that has ended, psutil raises the second if its id has just gone to another.
GONE = (psutil.NoSuchProcess, FileNotFoundError)


class Launch(NamedTuple):
    # A command that runs the one after it, or nothing.
    launcher: list[str]
    arguments: list[str]
    log: str
    # It begins once the processes of these have ended.
    after: list[Node]


def spawn(launches: Sequence[Launch], record: Callable[[list[int]], None]) -> None:
    """Runs each as a daemon that outlives the caller.

    None begins before `record` has returned with their pids. If it raises, or the caller dies, they end.
    """
    theirs, ours = os.pipe()
    with os.fdopen(ours, "wb", buffering=0) as go_ahead:
        with os.fdopen(theirs, "rb"):
            done = subprocess.run(
                [sys.executable, "-P", "-m", "tollgate.cli.launch", str(theirs)],
                input=msgspec.json.encode(launches),
                capture_output=True,
                start_new_session=True,
                pass_fds=[theirs],
            )
        if done.returncode:
            why = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            raise TollgateError(f"can't start the processes: {why}")
        record(msgspec.json.decode(done.stdout, type=list[int]))
        with contextlib.suppress(BrokenPipeError):
            go_ahead.write(b"." * len(launches))


def last_words(node: Node) -> str:
    with Path(node.log).open("rb") as log:
        log.seek(max(0, log.seek(0, os.SEEK_END) - 1000))
        return log.read().decode(errors="replace").strip().rpartition("\n")[2].removeprefix("Error: ")


def found_its_port_taken(node: Node) -> bool:
    return f"[Errno {errno.EADDRINUSE}]" in last_words(node)


def birth(pid: int) -> str:
    """The boot and the clock tick at which the process began. No later owner of the pid has the same."""
    return f"{BOOT}:{int(fields[19])}" if (fields := _stat(pid)) else ""


def _stat(pid: int) -> list[bytes]:
    """The kernel's fields after the name, or none if the process has gone."""
    try:
        with io.FileIO(f"/proc/{pid}/stat") as file:
            return file.read(4096).rpartition(b")")[2].split()
    except OSError:
        return []


def find(node: Node) -> psutil.Process | None:
    """The node's process, unless it has ended or its pid now belongs to another."""
    if node.pid is None or not node.born or birth(node.pid) != node.born:
        return None
    with contextlib.suppress(*GONE, psutil.AccessDenied):
        if _alive(process := psutil.Process(node.pid)):
            return process
    return None


def find_by_log(nodes: Iterable[Node]) -> list[psutil.Process]:
    """Every process that was started as one of these nodes, whether or not its pid is on record."""
    logs, found = {node.log for node in nodes}, []
    for pid in psutil.pids():
        stderr = Path(f"/proc/{pid}/fd/2")
        with contextlib.suppress(OSError, psutil.Error):
            # In a container, the same path is another file.
            if str(log := stderr.readlink()) in logs and stderr.samefile(log):
                process = psutil.Process(pid)
                if {"tollgate", "tollgate.cli.launch"} & set(process.cmdline()):
                    found.append(process)
    return found


def listens(node: Node) -> bool:
    """Whether the node's own process has its port. It must be on the caller's network."""
    with contextlib.suppress(*GONE, psutil.AccessDenied):
        if process := find(node):
            return any(each.status == psutil.CONN_LISTEN for each in process.net_connections("tcp"))
    return False


def send(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(*GONE, psutil.AccessDenied):
            process.send_signal(number)


async def terminate(processes: Sequence[psutil.Process]) -> None:
    """Asks them to stop, then kills what is left of them and of everything that they had started."""
    family = with_descendants(processes)
    send(processes, signal.SIGTERM)
    send(family, signal.SIGCONT)
    await wait_gone(processes)
    await kill(with_descendants(family))


async def kill(processes: Sequence[psutil.Process]) -> None:
    send(processes, signal.SIGKILL)
    if left := await wait_gone(processes):
        pids = ", ".join(str(process.pid) for process in left)
        raise TollgateError(f"can't stop process {pids}: is its disk stuck, or is it another account's?")


async def freeze(roots: Sequence[psutil.Process]) -> list[psutil.Process]:
    """Stops them and all that they have started, and returns that family once none of it runs.

    One signal is not enough: a child may be born after the family was listed, and a signal takes a moment.
    """
    stopped: list[psutil.Process] = []
    while True:
        send(roots := with_descendants(roots), signal.SIGSTOP)
        if set(roots) == set(stopped):
            return roots
        stopped = [process for process in roots if _status(process) != psutil.STATUS_RUNNING]
        await asyncio.sleep(0.005)


async def wait_gone(processes: Sequence[psutil.Process]) -> Sequence[psutil.Process]:
    """Returns those that did not end in time."""
    deadline = time.monotonic() + STOP_SECONDS
    while (processes := list(filter(_alive, processes))) and time.monotonic() < deadline:
        await asyncio.sleep(0.02)
    return processes


def _alive(process: psutil.Process) -> bool:
    with contextlib.suppress(*GONE):
        ended = _status(process) in (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
        # A process is listed as ended with its first thread, and keeps its ports until the last has gone.
        return process.is_running() and not (ended and process.num_threads() <= 1)
    return False


def _status(process: psutil.Process) -> str:
    try:
        return str(process.status())
    except GONE:
        return str(psutil.STATUS_DEAD)


def with_descendants(roots: Sequence[psutil.Process]) -> list[psutil.Process]:
    """One pass over the process table. `Process.children` makes one per root, and there may be thousands."""
    family = list(filter(_alive, roots))
    if not family:
        return []
    known = {process.pid for process in family}
    children: dict[int, list[tuple[int, bytes]]] = {}
    for pid in set(psutil.pids()) - known:
        if fields := _stat(pid):
            children.setdefault(int(fields[1]), []).append((pid, fields[19]))
    for parent in family:
        for pid, began in children.pop(parent.pid, ()):
            with contextlib.suppress(*GONE, psutil.AccessDenied):
                child = psutil.Process(pid)
                # The id may have gone to another process since the pass.
                if _stat(pid)[19:20] == [began]:
                    family.append(child)
    return family
