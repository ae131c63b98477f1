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
from functools import partial
from pathlib import Path

from tollgate.worker.sandbox import sentinel
from tollgate.worker.sandbox.claims import EVERY_ADDRESS, MACHINE, Claims
from tollgate.worker.sandbox.namespaces import LINGER, furnish, greeter, line_to_init
from tollgate.worker.sandbox.ports import AddressWatch
from tollgate.worker.sandbox.signal_watch import SignalWatch

# From the worker. WAIT is followed by JSON: the file of claims, the names that the job needs to itself, and
# the lease. RUN comes after GO, with descriptors: a pipe with the job as JSON, and its output. DONE
# ends the turn, once the worker has deleted what the job left.
WAIT, RUN, ALIVE, KILL, DONE = b"w", b"r", b"a", b"k", b"d"
# To the worker, when it is the job's turn.
GO = b"g"
# To the worker, once a process of the job is seen to catch SIGTERM. A signal may then end in any status.
CATCHES = b"c"
# To the worker, once no process of the job is left.
PASSED, FAILED, SIGNALLED, INTERRUPTED, NOT_STARTED = b"p", b"f", b"s", b"i", b"n"
# It exited with status 0, after something outside it had told it to end.
ENDED_EARLY = b"e"
# Each may be followed by a name that the job should have to itself, a space, and why. Then a failure does not
# count. After this one, nothing does.
TAKEN = b"t"
# By exit status. A shell adds 128 to the signal that ended its command.
ENDINGS = {0: PASSED} | {
    status: SIGNALLED
    for number in (signal.SIGTERM, signal.SIGKILL, signal.SIGHUP)
    for status in (-number, 128 + number)
}
# What becomes of an ending if an outsider has told the job to end.
ONCE_TOLD = {PASSED: ENDED_EARLY, FAILED: SIGNALLED}
MESSAGE_BYTES = 8192
TURN_POLL_SECONDS = 0.05
FIRST_LOOK_SECONDS, LOOK_SECONDS = 0.1, 1.0
BUSY_SECONDS = 0.005
PR_SET_CHILD_SUBREAPER = 36
# Linux ignores this limit. Every process inherits it, even one that clears its variables.
RLIMIT_LOCKS = 10
GROUP_SECONDS = 1.0
# Enough to give back a lock or delete half a file. A job that ignores SIGTERM holds its worker this long.
GRACE_SECONDS = 3.0
GRACE_POLL_SECONDS = 0.001
# Says on its standard input that the launcher and the check have worked, and waits there until it is watched.
# Their failure blames no change.
CHECK = 'eval "$1" </dev/null && echo >&0 && read -r _'
SHELL = ("/bin/sh", "-c", f'{CHECK} && exec /bin/sh -c "$0" </dev/null')
# Without a `SignalWatch`, the job's shell gets a session of its own, with a sentinel in it. The outer shell
# waits for both, and then says on its standard input if the sentinel has told of a signal.
SENTINEL_TEXT = "TOLLGATE_SENTINEL"
AFTER_SENTINEL = f"""tollgate_told=$("$1" -I -S -c "${SENTINEL_TEXT}" $$ "$2" 3)
unset {SENTINEL_TEXT}; exec /bin/sh -c "$0" 3>&-"""
SHELL_WITH_SENTINEL = (
    "/bin/sh",
    "-c",
    f"""{CHECK} || exit
{{ tollgate_told=$(setsid --wait /bin/sh -c "$2" "$0" "$3" "$4" </dev/null 3>&1 >&4 4>&-); }} 4>&1
set -- $?; test -z "$tollgate_told" || echo >&0; exit $1""",
)
_SENTINEL = inspect.getsource(sentinel)


class Interrupted(Exception):
    """The worker asked for the job's end or fell silent, or another job was in the way."""


class Worker:
    def __init__(self, line: socket.socket, signals: int) -> None:
        self.line = line
        self._signals = signals
        self._lease_seconds = self._deadline = math.inf

    def begin_lease(self, seconds: float) -> None:
        self._lease_seconds, self._deadline = seconds, time.monotonic() + seconds

    def listen(self, seconds: float | None, *others: int) -> tuple[bytes | None, list[int]]:
        """Its next message, or None if something else or the time came first. Exits if told to."""
        ready, _, _ = select.select([self.line.fileno(), self._signals, *others], [], [], seconds)
        if self._signals in ready and set(os.read(self._signals, 4096)) != {signal.SIGCHLD}:
            raise SystemExit
        if self.line.fileno() not in ready:
            return None, []
        message, descriptors, _, _ = socket.recv_fds(self.line, MESSAGE_BYTES, 2)
        if not message:
            raise SystemExit
        return message, descriptors

    def wait(self, until: float, *others: int) -> list[int]:
        """Like `listen`, within the lease. Returns the descriptors of a RUN."""
        message, descriptors = self.listen(max(min(self._deadline, until) - time.monotonic(), 0), *others)
        if message in (ALIVE, RUN):
            self.begin_lease(self._lease_seconds)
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


def attend(worker: Worker, addresses: AddressWatch, *others: int, until: float = math.inf) -> None:
    """Returns once something has happened."""
    worker.wait(min(addresses.due, until), *addresses.listeners, *others)
    addresses.answer()
    if addresses.taken:
        raise Interrupted


def wait_for(line: socket.socket, worker: Worker, addresses: AddressWatch) -> None:
    """The launcher itself may call an address, as a look-up of an account does."""
    while not select.select([line], [], [], 0)[0]:
        attend(worker, addresses, line.fileno())


def watch(job: int, worker: Worker, addresses: AddressWatch) -> bytes:
    began = time.monotonic()
    look_at = began + FIRST_LOOK_SECONDS
    while True:
        # A busy job always has another orphan to reap.
        attend_at = time.monotonic() + BUSY_SECONDS
        while (is_early := time.monotonic() < attend_at) and (child := os.waitpid(-1, os.WNOHANG))[0]:
            if child[0] == job:
                return ENDINGS.get(os.waitstatus_to_exitcode(child[1]), FAILED)
        if (now := time.monotonic()) >= look_at:
            look_at = now + min(now - began, LOOK_SECONDS)
            if any(map(catches_sigterm, descendants(os.getpid()))):
                worker.line.send(CATCHES)
                look_at = math.inf
        attend(worker, addresses, until=look_at if is_early else 0)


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


def ask_to_end(job: int, output: int, addresses: AddressWatch, *, is_isolated: bool) -> None:
    """Signals whole groups, which misses no fork, and spares the commands that a trap starts afterwards."""
    groups, deadline = set(groups_below(os.getpid())), time.monotonic() + GRACE_SECONDS
    addresses.is_ending = True
    if is_isolated:
        # This group is the sandbox, whose end kills everything in it.
        groups -= signal_groups([job], LINGER)
    # The worker may have died, and a job that printed to a pipe with no reader would die too.
    with Path(f"/proc/self/fd/{output}").open("rb"):
        signal_groups(groups, signal.SIGTERM)
        while (groups := signal_groups(groups, 0)) and time.monotonic() < deadline:
            select.select(addresses.listeners, [], [], GRACE_POLL_SECONDS)
            addresses.answer()
            with contextlib.suppress(ChildProcessError):
                while os.waitpid(-1, os.WNOHANG)[0] and time.monotonic() < deadline:
                    pass


def kill_all(job: int) -> None:
    """Each child that dies hands its own children up to the reaper, until there are none."""
    deadline = time.monotonic() + GROUP_SECONDS
    with contextlib.suppress(ChildProcessError):
        groups = signal_groups([job], signal.SIGKILL)
        while True:
            look_at = time.monotonic() + BUSY_SECONDS
            while os.waitpid(-1, os.WNOHANG)[0] and time.monotonic() < look_at:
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


def run(
    worker: Worker, outsiders: SignalWatch, claims: Claims, widest_name: int, order: int, output: int
) -> bytes:
    line, its_input = line_to_init()
    with line, os.fdopen(order, "rb") as file, contextlib.ExitStack() as stack:
        given = json.load(file)
        stack.callback(os.close, output)
        addresses = AddressWatch(claims, unseen_ports=given["unseen_ports"])
        stack.callback(addresses.close)
        shell, environment = [*SHELL, given["command"], given["check"]], given["env"]
        if not outsiders.is_available:
            ancestor = 1 if given["steps"] else os.getpid()
            shell = [*SHELL_WITH_SENTINEL, given["command"], given["check"]]
            shell += [AFTER_SENTINEL, os.path.realpath(sys.executable), str(ancestor)]
            environment[SENTINEL_TEXT] = _SENTINEL
        launch = partial(
            subprocess.Popen,
            [*given["launcher"], *shell],
            stdin=its_input.fileno(),
            stdout=output,
            stderr=output,
            cwd=given["cwd"],
            env=environment,
            start_new_session=True,
        )
        with its_input:
            is_watched, is_closed = bool(given["steps"]) and widest_name != MACHINE, given["is_closed"]
            calls = {
                "clients": is_watched and widest_name < EVERY_ADDRESS,
                "servers": is_watched,
                "accounts": is_closed,
            }
            with marking(given["mark"]):
                job = addresses.start(launch, **calls, sudo=not given["steps"])
        ending = INTERRUPTED
        try:
            if given["steps"]:
                wait_for(line, worker, addresses)
                watch_home = (
                    partial(addresses.watch_home, *given["own"]) if is_watched and given["own"] else None
                )
                furnish(line, given["steps"], output, watch_home)
            wait_for(line, worker, addresses)
            if not greeter(line):
                return NOT_STARTED
            addresses.begin()
            with contextlib.suppress(ConnectionError):
                line.send(b"\n")
            ending = watch(job.pid, worker, addresses)
            addresses.look_last()
        except Interrupted:
            ending = INTERRUPTED
        finally:
            if ending == INTERRUPTED:
                with contextlib.suppress(OSError):
                    ask_to_end(job.pid, output, addresses, is_isolated=bool(given["steps"]))
            kill_all(job.pid)
            # Or Popen would later wait for this id, which by then may be another job's.
            job.wait()
            if outsiders.end() or sentinel_has_told(line):
                ending = ONCE_TOLD.get(ending, ending)
        return with_needs(ending, addresses, widest_name)


def with_needs(ending: bytes, addresses: AddressWatch, widest_name: int) -> bytes:
    if addresses.taken:
        name, why = addresses.taken
        return TAKEN + f"{name} {why}".encode()
    if addresses.lost_a_socket_file():
        return ending + b"%d the job failed, and another may have deleted its socket" % MACHINE
    if widest_name < EVERY_ADDRESS and addresses.missed_a_call():
        return (
            ending
            + b"%d the job failed, and a signal cut short a call that was being watched" % EVERY_ADDRESS
        )
    return ending


def serve(
    worker: Worker, outsiders: SignalWatch, claims_file: str, names: list[int], lease_seconds: float
) -> None:
    """Waits for the job's turn, and holds it until the worker is done."""
    worker.begin_lease(lease_seconds)
    with contextlib.closing(Claims(Path(claims_file))) as claims:
        ending = INTERRUPTED
        with contextlib.suppress(Interrupted):
            while not claims.take_turn(names):
                worker.wait(time.monotonic() + TURN_POLL_SECONDS)
            worker.line.send(GO)
            while not (descriptors := worker.wait(math.inf)):
                pass
            ending = run(worker, outsiders, claims, max(names, default=0), *descriptors)
        worker.line.send(ending)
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
