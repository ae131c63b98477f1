"""Stands between a worker and its job, so that no process of the job outlives either.

It is run as a script, imports no library but the standard one, and runs one job after another. Its standard
input is a socket to the worker, who sends a sign of life now and then. The job is stopped on request, when
that socket closes, as it does however the worker dies, or when it stays silent for a lease. It gets SIGTERM,
and SIGKILL after a grace. As a subreaper, the reaper also inherits the daemons that a job leaves behind.
"""

import contextlib
import ctypes
import inspect
import json
import math
import os
import resource
import select
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from tollgate.worker.reaper import sentinel as sentinel_module
from tollgate.worker.reaper.host_lock import HostLock
from tollgate.worker.reaper.namespaces import (
    LINGER,
    SocketMount,
    line_to_init,
    mount_socket,
    next_sender,
    set_up_sandbox,
)
from tollgate.worker.reaper.network import Network
from tollgate.worker.reaper.open_watch import OpenWatch
from tollgate.worker.reaper.signal_watch import SignalWatch

# The worker sends these. WAIT is followed by JSON: the host's lock, whether the job must be alone, and the
# lease. RUN comes after GO, with descriptors: a pipe with the job as JSON, its output, and a socket for
# `send_files`. DONE ends the turn, once the worker has deleted what the job left.
WAIT, RUN, ALIVE, KILL, DONE = b"w", b"r", b"a", b"k", b"d"
# The reaper answers each ALIVE with this, so that the worker notices if it freezes.
AWAKE = b"y"
# The worker sends this while the job runs. It is followed by a `SocketMount` as JSON.
MOUNT_SOCKET = b"m"
# The reaper sends this when it is the job's turn.
GO = b"g"
# The reaper sends this once a process of the job is seen to catch SIGTERM. A signal may then end in any
# status.
CATCHES = b"c"
# The reaper sends this before the outcome, if the job may have opened the file that was to be watched.
OPENED = b"b"
# The reaper sends one of these once no process of the job is left.
PASSED, FAILED, SIGNALLED, INTERRUPTED, NOT_STARTED = b"p", b"f", b"s", b"i", b"n"
# It exited with status 0, after something outside it had told it to end.
ENDED_EARLY = b"e"
# The keeper of its network ended first, and the job may have failed or skipped tests for that.
CUT_OFF = b"o"
# This maps the job's exit status to its outcome. A shell adds 128 to the signal that ended its command.
OUTCOMES = {0: PASSED} | {
    status: SIGNALLED
    for number in (signal.SIGTERM, signal.SIGKILL, signal.SIGHUP)
    for status in (-number, 128 + number)
}
# What becomes of an outcome if an outsider has told the job to end.
ONCE_TOLD = {PASSED: ENDED_EARLY, FAILED: SIGNALLED}
MESSAGE_BYTES = 8192
TURN_POLL_SECONDS = 0.05
FIRST_POLL_SECONDS, POLL_SECONDS = 0.1, 1.0
BUSY_SECONDS = 0.005
PR_SET_CHILD_SUBREAPER = 36
# Linux ignores this limit. Every process inherits it, even one that clears its variables.
RLIMIT_LOCKS = 10
GROUP_SECONDS = 1.0
# This is enough to give back a lock or delete half a file. A job that ignores SIGTERM holds its worker this
# long.
GRACE_SECONDS = 3.0
GRACE_POLL_SECONDS = 0.001
# Says on its standard input that the launcher and the check have worked, and waits there until it is watched.
# Their failure blames no change.
CHECK = 'eval "$1" </dev/null && echo >&0 && read -r _'
# As on a hosted CI, the first command that fails ends the job.
RUN_COMMAND = 'exec /bin/sh -ec "$0"'
SHELL = ("/bin/sh", "-c", f"{CHECK} && {RUN_COMMAND} </dev/null")
# Without a `SignalWatch`, the job's shell gets a session of its own, with a sentinel in it. The outer shell
# waits for both, and then says on its standard input if the sentinel has told of a signal.
SENTINEL_TEXT = "TOLLGATE_SENTINEL"
AFTER_SENTINEL = f"""tollgate_told=$("$1" -I -S -c "${SENTINEL_TEXT}" $$ "$2" 3)
unset {SENTINEL_TEXT}; {RUN_COMMAND} 3>&-"""
SHELL_WITH_SENTINEL = (
    "/bin/sh",
    "-c",
    f"""{CHECK} || exit
{{ tollgate_told=$(setsid --wait /bin/sh -c "$2" "$0" "$3" "$4" </dev/null 3>&1 >&4 4>&-); }} 4>&1
set -- $?; test -z "$tollgate_told" || echo >&0; exit $1""",
)
_SENTINEL = inspect.getsource(sentinel_module)


class Interrupted(Exception):
    """The worker asked for the job's end or fell silent."""


class Worker:
    def __init__(self, line: socket.socket, signals: int) -> None:
        self.line = line
        self._signals = signals
        # Those that it has asked for, and that are not yet made.
        self.socket_mounts: list[SocketMount] = []
        self._lease_seconds = self._deadline = math.inf

    def begin_lease(self, seconds: float) -> None:
        self._lease_seconds, self._deadline = seconds, time.monotonic() + seconds

    def listen(self, seconds: float | None, *others: int) -> tuple[bytes | None, list[int]]:
        """Returns the worker's next message, or None if something else or the time came first.

        Exits if told to.
        """
        ready, _, _ = select.select([self.line.fileno(), self._signals, *others], [], [], seconds)
        if self._signals in ready and set(os.read(self._signals, 4096)) != {signal.SIGCHLD}:
            raise SystemExit
        if self.line.fileno() not in ready:
            return None, []
        message, descriptors, _, _ = socket.recv_fds(self.line, MESSAGE_BYTES, 3)
        if not message:
            raise SystemExit
        if message == ALIVE:
            with contextlib.suppress(OSError):
                self.line.send(AWAKE, socket.MSG_DONTWAIT)
        return message, descriptors

    def wait(self, until: float, *others: int) -> list[int]:
        """Does what `listen` does, but only within the lease. Returns the descriptors of a RUN."""
        message, descriptors = self.listen(max(min(self._deadline, until) - time.monotonic(), 0), *others)
        if message in (ALIVE, RUN):
            self.begin_lease(self._lease_seconds)
        if message and message.startswith(MOUNT_SOCKET):
            self.socket_mounts.append(SocketMount(*json.loads(message.removeprefix(MOUNT_SOCKET))))
        if message == KILL or time.monotonic() >= self._deadline:
            raise Interrupted
        return descriptors

    def wait_until_done(self) -> None:
        while (seconds := self._deadline - time.monotonic()) > 0:
            message, descriptors = self.listen(seconds)
            for descriptor in descriptors:
                os.close(descriptor)
            if message == DONE:
                return
            if message == ALIVE:
                self.begin_lease(self._lease_seconds)


def wait_for(line: socket.socket, worker: Worker) -> None:
    while not select.select([line], [], [], 0)[0]:
        worker.wait(math.inf, line.fileno())


def watch(job: int, top: int, init: int, worker: Worker) -> bytes:
    """All the job's processes descend from `top`. `init` is the first one of its sandbox, if it has one."""
    began = time.monotonic()
    poll_at = began + FIRST_POLL_SECONDS
    while True:
        # A busy job always has another orphan to reap.
        attend_at = time.monotonic() + BUSY_SECONDS
        while (is_early := time.monotonic() < attend_at) and (child := os.waitpid(-1, os.WNOHANG))[0]:
            if child[0] == job:
                return OUTCOMES.get(os.waitstatus_to_exitcode(child[1]), FAILED)
        if (now := time.monotonic()) >= poll_at:
            poll_at = now + min(now - began, POLL_SECONDS)
            if any(map(catches_sigterm, descendants(top))):
                worker.line.send(CATCHES)
                poll_at = math.inf
        while worker.socket_mounts:
            mount_socket(init, worker.socket_mounts.pop())
        worker.wait(poll_at if is_early else 0)


def catches_sigterm(process: int) -> bool:
    with contextlib.suppress(OSError, IndexError):
        caught = Path(f"/proc/{process}/status").read_bytes().partition(b"\nSigCgt:")[2].split()[0]
        return bool(int(caught, 16) >> (signal.SIGTERM - 1) & 1)
    return False


def sentinel_has_told(line: socket.socket) -> bool:
    with contextlib.suppress(OSError):
        return bool(line.recv(1, socket.MSG_DONTWAIT))
    return False


def children() -> list[int]:
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                found.append(int(stat.parent.name))
    return found


def descendants(parent: int) -> Iterator[int]:
    """A storm can't afford a scan of the machine for each job."""
    with contextlib.suppress(OSError):
        for listing in Path(f"/proc/{parent}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for child in map(int, listing.read_bytes().split()):
                    yield child
                    yield from descendants(child)


def groups_below(parent: int) -> Iterator[int]:
    for process in descendants(parent):
        with contextlib.suppress(OSError):
            yield os.getpgid(process)


def signal_groups(groups: Iterable[int], number: int) -> set[int]:
    """Returns those that still have a process."""
    reached = set()
    for group in groups:
        with contextlib.suppress(OSError):
            os.killpg(group, number)
            reached.add(group)
    return reached


def ask_to_end(job: int, top: int, output: int) -> None:
    """Signals whole groups, which misses no fork, and spares the commands that a trap starts afterwards."""
    groups, deadline = set(groups_below(top)), time.monotonic() + GRACE_SECONDS
    if top == job:
        # This group is the sandbox, whose end kills everything in it.
        groups -= signal_groups([job], LINGER)
    # The worker may have died, and a job that printed to a pipe with no reader would die too.
    with Path(f"/proc/self/fd/{output}").open("rb"):
        signal_groups(groups, signal.SIGTERM)
        while (groups := signal_groups(groups, 0)) and time.monotonic() < deadline:
            time.sleep(GRACE_POLL_SECONDS)
            with contextlib.suppress(ChildProcessError):
                while os.waitpid(-1, os.WNOHANG)[0] and time.monotonic() < deadline:
                    pass


def kill_all(job: int) -> None:
    """Each child that dies hands its own children up to the reaper, until there are none."""
    deadline = time.monotonic() + GROUP_SECONDS
    with contextlib.suppress(ChildProcessError):
        groups = signal_groups([job], signal.SIGKILL)
        while True:
            poll_at = time.monotonic() + BUSY_SECONDS
            while os.waitpid(-1, os.WNOHANG)[0] and time.monotonic() < poll_at:
                pass
            # Most jobs are only that group. Waiting for it spares a scan of every process on the machine.
            if not (groups := signal_groups(groups, 0)) or time.monotonic() > deadline:
                for child in children():
                    os.kill(child, signal.SIGKILL)
            time.sleep(0.001)


@contextlib.contextmanager
def marking(number: int) -> Iterator[None]:
    """What starts meanwhile has that number for its `RLIMIT_LOCKS`, unless the machine allows less."""
    before = resource.getrlimit(RLIMIT_LOCKS)
    with contextlib.suppress(ValueError):
        resource.setrlimit(RLIMIT_LOCKS, (number, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(RLIMIT_LOCKS, before)


def start(
    given: dict[str, Any], its_input: socket.socket, output: int, *, needs_sentinel: bool
) -> subprocess.Popen[bytes]:
    shell, environment = [*SHELL, given["command"], given["check"]], given["env"]
    if needs_sentinel:
        ancestor = 1 if given["steps"] else os.getpid()
        shell = [*SHELL_WITH_SENTINEL, given["command"], given["check"]]
        shell += [AFTER_SENTINEL, os.path.realpath(sys.executable), str(ancestor)]
        environment = environment | {SENTINEL_TEXT: _SENTINEL}
    with its_input, marking(given["mark"]):
        return subprocess.Popen(
            [*given["launcher"], *shell],
            stdin=its_input.fileno(),
            stdout=output,
            stderr=output,
            cwd=given["cwd"],
            env=environment,
            start_new_session=True,
        )


def is_ready(network: Network | None, output: int) -> bool:
    if why := network and network.why_not_ready():
        os.write(output, f"[tollgate: can't give the job a network of its own: {why}]\n".encode())
    return not why


def send_files(init: int, line: socket.socket) -> bool:
    """Gives the worker the sandbox's root, and its namespace, without which the mounts end with the job."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        held = []
        for name in ("root", "ns/mnt"):
            held.append(os.open(f"/proc/{init}/{name}", os.O_RDONLY))
            stack.callback(os.close, held[-1])
        return bool(socket.send_fds(line, [b"f"], held))
    return False


def run(
    worker: Worker,
    outsiders: SignalWatch,
    afterwards: contextlib.ExitStack,
    job_spec: int,
    output: int,
    files_line: int,
) -> bytes:
    """The caller closes `afterwards` once it has sent the outcome, since a watch is slow to end."""
    line, its_input = line_to_init()
    with line, os.fdopen(job_spec, "rb") as file, contextlib.ExitStack() as stack:
        given = json.load(file)
        stack.callback(os.close, output)
        to_worker = stack.enter_context(socket.socket(fileno=files_line))
        if opens := given["watched"] and OpenWatch(given["watched"]):
            afterwards.callback(opens.close)
        job = start(given, its_input, output, needs_sentinel=not outsiders.is_available)
        # Outside a sandbox, the job's orphans become this process's children.
        outcome, top, network = INTERRUPTED, job.pid if given["steps"] else os.getpid(), None
        init, worker.socket_mounts = 0, []
        try:
            if given["steps"]:
                wait_for(line, worker)
                if not (init := next_sender(line)):
                    return NOT_STARTED
                if given["has_own_network"]:
                    with marking(given["mark"]):
                        network = Network(init, given["account"], given["only_ports"])
                if not (set_up_sandbox(init, given["steps"], output) and is_ready(network, output)):
                    return NOT_STARTED
                if not send_files(init, to_worker):
                    return NOT_STARTED
                with contextlib.suppress(ConnectionError):
                    line.send(b"\n")
            wait_for(line, worker)
            if not next_sender(line):
                return NOT_STARTED
            if opens:
                opens.begin()
            with contextlib.suppress(ConnectionError):
                line.send(b"\n")
            outcome = watch(job.pid, top, init, worker)
        except Interrupted:
            outcome = INTERRUPTED
        finally:
            if outcome == INTERRUPTED:
                with contextlib.suppress(OSError):
                    ask_to_end(job.pid, top, output)
            if network:
                # Its connections then end, and the keeper knows when all is sent.
                signal_groups([job.pid], signal.SIGKILL)
                outcome = outcome if network.close() else CUT_OFF
            kill_all(job.pid)
            # Without this, Popen would later wait for this id, which by then may be another job's.
            job.wait()
            if network and network.last_words and select.select([], [output], [], GROUP_SECONDS)[1]:
                with contextlib.suppress(OSError):
                    os.write(output, b"\n" + network.last_words)
            if outsiders.end() or sentinel_has_told(line):
                outcome = ONCE_TOLD.get(outcome, outcome)
        if opens and opens.was_opened():
            worker.line.send(OPENED)
        return outcome


def serve(worker: Worker, outsiders: SignalWatch, lock: str, alone: bool, lease_seconds: float) -> None:
    """Waits for the job's turn, and holds it until the worker is done."""
    worker.begin_lease(lease_seconds)
    with contextlib.closing(HostLock(Path(lock))) as host, contextlib.ExitStack() as afterwards:
        outcome = INTERRUPTED
        with contextlib.suppress(Interrupted):
            while not host.try_turn(alone=alone):
                worker.wait(time.monotonic() + TURN_POLL_SECONDS)
            worker.line.send(GO)
            while not (descriptors := worker.wait(math.inf)):
                pass
            outcome = run(worker, outsiders, afterwards, *descriptors)
        worker.line.send(outcome)
        afterwards.close()
        worker.wait_until_done()


def main() -> None:
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError("this kernel has no subreapers")
    signals, wakeup = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(wakeup)
    for number in (signal.SIGCHLD, signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    with socket.socket(fileno=0) as line, contextlib.suppress(ConnectionError):
        worker, outsiders = Worker(line, signals), SignalWatch()
        while True:
            message, descriptors = worker.listen(None)
            # These came too late for their turn.
            for descriptor in descriptors:
                os.close(descriptor)
            if message and message.startswith(WAIT):
                serve(worker, outsiders, *json.loads(message.removeprefix(WAIT)))


if __name__ == "__main__":
    # It was started from an archive in memory, and has imported all that it needs.
    os.close(int(Path(sys.argv[0]).name))
    main()
