"""Keeps the jobs of a machine from each other's servers. They share its network, for its services' sake.

The kernel shows the reaper each address that a job binds, connects to or sends to. If another job has that
address, the call never returns: the job is stopped, and runs again once it has the address to itself. So no
result depends on what a program would have made of a refusal. A lock in a job's own copy of the home would
exclude nobody, so a job that writes or locks there needs the whole machine. So does one whose addresses
can't be seen. A job that switches to another account is stopped too, if that could not reach its checkout.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import fcntl
import math
import os
import re
import select
import signal
import socket
import struct
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

from tollgate.worker.sandbox.claims import MACHINE, PORTS, Claims, name_of
from tollgate.worker.sandbox.home_watch import HomeWatch
from tollgate.worker.sandbox.unseen_ports import ENGINE_PORTS, is_engines_socket, may_give_its_ring_addresses

# A neighbour may bind an address between the look at it and the client's call, so it is looked at again.
RECHECK_SECONDS = 0.25
# In place of a name: the job needs a checkout that its other accounts can reach.
OTHER_ACCOUNTS = -1


class _Calls(NamedTuple):
    """A processor's audit code, and its numbers for these system calls."""

    processor: int
    seccomp: int
    bind: int
    connect: int
    sendto: int
    sendmsg: int
    sendmmsg: int
    flock: int
    # `setuid`, `setreuid` and `setresuid`, which take one, two and three ids.
    switches: tuple[int, ...]


_BY_PROCESSOR = {
    "x86_64": _Calls(0xC000003E, 317, 49, 42, 44, 46, 307, 73, (105, 113, 117)),
    "aarch64": _Calls(0xC00000B7, 277, 200, 203, 206, 211, 269, 32, (146, 145, 147)),
}
_CALLS = _BY_PROCESSOR.get(os.uname().machine)
# The same on every processor.
_IO_URING_SETUP = 425
_LINUX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_NUMBER, _PROCESSOR, _FIRST_ARGUMENT, _SIXTH_ARGUMENT = 0, 4, 16, 56
_ROOT, _UNCHANGED = 0, 2**32 - 1
_NOTIFY, _ALLOW = 0x7FC00000, 0x7FFF0000
_SPEC_ALLOW, _NEW_LISTENER, _WAIT_KILLABLE = 4, 8, 32
_RECEIVE, _ANSWER, _CONTINUE = 0xC0502100, 0xC0182101, 1
_PR_SET_NO_NEW_PRIVS = 38
_LONGEST_ADDRESS = 128
_MOST_MESSAGES, _MESSAGE_HEADER_BYTES = 1024, 64
# By the kernel's name for a socket's protocol.
_SOCKETS = {
    b"TCP": (socket.AF_INET, socket.SOCK_STREAM),
    b"TCPv6": (socket.AF_INET6, socket.SOCK_STREAM),
    b"UDP": (socket.AF_INET, socket.SOCK_DGRAM),
    b"UDPv6": (socket.AF_INET6, socket.SOCK_DGRAM),
}
_libc = ctypes.CDLL(None)
T = TypeVar("T")


class Address(NamedTuple):
    # As `Claims` knows it.
    name: int
    family: int
    # For a Unix socket, its path.
    host: str

    def __str__(self) -> str:
        return f"port {self.name}" if self.name < PORTS else f"the socket {self.host!a}"


class AddressWatch:
    """Answers for the calls of one job, which `start` starts."""

    def __init__(self, claims: Claims, *, unseen_ports: bool = True) -> None:
        self.listeners: list[int] = []
        # The name that this job needs to itself, and why. It must then be stopped, and has no result.
        self.taken: tuple[int, str] | None = None
        # The job is being stopped, and may use any account to clear up.
        self.is_ending = False
        self._claims, self._unseen_ports = claims, unseen_ports
        self._home: HomeWatch | None = None
        # When to look again at each that the job has called, soonest first.
        self._called: dict[Address, float] = {}
        self._socket_files: set[int] = set()
        # For each port that the job has bound: its descriptor, and the socket's inode.
        self._servers: dict[int, tuple[Path, int]] = {}
        # The kernel numbers a job's calls in turn, so a gap is one that a signal has cut short.
        self._last_id: int | None = None
        self._missed_a_call = self._is_alone = False
        # The filter stays on this thread, the job's parent, which makes the first and the last call.
        self._thread = ThreadPoolExecutor(1)

    def start(
        self,
        launch: Callable[[], T],
        *,
        clients: bool,
        servers: bool = True,
        accounts: bool = False,
        sudo: bool = False,
    ) -> T:
        """Watches what the job calls, what it binds or locks, and whether it leaves root's account.

        With `sudo`, the job may gain privileges. The kernel then shows its calls only to root.
        """
        self.listeners = self._thread.submit(_listen_to_calls, clients, servers, accounts, sudo).result()
        self._mark()
        return self._thread.submit(launch).result()

    def watch_home(self, places: list[str], shared: list[str], init: int) -> None:
        self._home = HomeWatch(places, shared, init)

    def begin(self) -> None:
        """The job's own command comes next."""
        if self._home:
            self._home.begin()

    def close(self) -> None:
        self._stop_watching_home()
        for listener in self.listeners:
            os.close(listener)
        self._thread.shutdown()

    def missed_a_call(self) -> bool:
        """A signal can end a call that waits for its answer. Python then takes a `connect` for made."""
        self._mark()
        return self._missed_a_call

    def lost_a_socket_file(self) -> bool:
        """Most servers delete the file before they bind it, and so before they can be stopped."""
        return any(map(self._claims.was_wanted_by_another, self._socket_files))

    def _mark(self) -> None:
        if self.listeners:
            call: Future[None] = self._thread.submit(_make_idle_call)
            while not call.done():
                select.select(self.listeners, [], [], 0.001)
                self.answer()

    @property
    def due(self) -> float:
        """When `answer` must next be called, by the monotonic clock."""
        return min(self._next_recheck, self._home.due if self._home else math.inf)

    @property
    def _next_recheck(self) -> float:
        return next(iter(self._called.values()), math.inf)

    def answer(self) -> None:
        for listener in self.listeners:
            # It is also readable once the job has gone, and receiving would then block.
            (waiting := select.poll()).register(listener, select.POLLIN)
            if any(events & select.POLLIN for _, events in waiting.poll(0)):
                self._answer(listener)
        self.recheck(time.monotonic())

    def look_last(self) -> None:
        """Once the job has ended by itself."""
        self.recheck(math.inf)

    def recheck(self, until: float) -> None:
        if self._home and self._home.due < until:
            self._need_machine_for(self._home.look())
        while self._called and self._next_recheck <= until:
            del self._called[address := next(iter(self._called))]
            self._check_server(address)

    def _answer(self, listener: int) -> None:
        # The caller may be interrupted or die at any moment.
        with contextlib.suppress(OSError):
            fcntl.ioctl(listener, _RECEIVE, call := bytearray(80))
            id, thread_id, number, descriptor, *arguments = struct.unpack_from("QI4xi12x6Q", call)
            thread = Path("/proc", str(thread_id))
            earlier, self.taken = self.taken, None
            with contextlib.suppress(OSError, ValueError, OverflowError):
                try:
                    self._judge(thread, number, descriptor, arguments)
                except PermissionError:
                    # A program such as ssh-agent hides itself from an ordinary account, and serves no test.
                    if os.geteuid() in (0, (thread / "mem").stat().st_uid):
                        self._need_machine("this worker may not read which addresses the job uses")
            # A stopped job needs its other calls to clear up, unless it has a lock that keeps nobody out.
            is_held = self.taken or (earlier and earlier[0] == MACHINE)
            self.taken = earlier or self.taken
            # The reaper's own call must return in any case.
            if not is_held or Path(f"/proc/self/task/{thread_id}").exists():
                fcntl.ioctl(listener, _ANSWER, struct.pack("QqiI", id, 0, 0, _CONTINUE))
            self._missed_a_call |= self._last_id not in (None, id - 1)
            self._last_id = id

    def _judge(self, thread: Path, number: int, descriptor: int, arguments: list[int]) -> None:
        assert _CALLS
        if number in _CALLS.switches:
            why = "the job switches to another account, which needs a way into the checkout"
            self.taken = None if self.is_ending else (OTHER_ACCOUNTS, why)
        elif number == _CALLS.flock:
            if self._home:
                self._need_machine_for(self._home.locked(thread / f"fd/{descriptor}"))
        elif number == _IO_URING_SETUP:
            if may_give_its_ring_addresses(thread):
                self._lose_sight("io_uring")
        elif number in (_CALLS.sendmsg, _CALLS.sendmmsg):
            count = min(arguments[1] & _UNCHANGED, _MOST_MESSAGES) if number == _CALLS.sendmmsg else 1
            for target in _read_targets(thread, arguments[0], count):
                self._call(target)
        elif address := _read_address(thread, *(arguments[3:] if number == _CALLS.sendto else arguments[:2])):
            if number == _CALLS.bind:
                self._bind(address, thread / f"fd/{descriptor}")
            else:
                if address.name in ENGINE_PORTS or is_engines_socket(thread, address.host):
                    self._lose_sight("a container engine")
                self._call(address)

    def _lose_sight(self, means: str) -> None:
        if self._unseen_ports:
            self._need_machine(f"the job uses {means}, whose ports can't be watched (see unseen_ports)")

    def _call(self, address: Address) -> None:
        self._check_server(address)
        self._called.pop(address, None)
        if not self._serves(address):
            self._called[address] = time.monotonic() + RECHECK_SECONDS

    def _serves(self, address: Address) -> bool:
        """Then no neighbour can be about to bind it, though one may pick it once it is free again."""
        with contextlib.suppress(KeyError, OSError):
            its_socket, inode = self._servers[address.name]
            return its_socket.stat().st_ino == inode
        return False

    def _need_machine_for(self, lock: Path | None) -> None:
        if lock:
            self._need_machine(
                f"the job uses its own {str(lock)[:300]!a}, where a lock keeps no other job out"
                " (see locks_in_home)"
            )

    def _need_machine(self, why: str) -> None:
        self._stop_watching_home()
        self._is_alone = self._is_alone or self._claims.take_machine()
        if not self._is_alone:
            self.taken = MACHINE, why

    def _stop_watching_home(self) -> None:
        if self._home:
            self._home.close()
        self._home = None

    def _bind(self, address: Address, its_socket: Path) -> None:
        protocol = os.getxattr(its_socket, "system.sockprotoname").rstrip(b"\0")
        if address.name < PORTS and protocol not in _SOCKETS:
            return
        family, kind = _SOCKETS.get(protocol, (socket.AF_UNIX, 0))
        if not self._claims.bind(address.name, inode := its_socket.stat().st_ino, family, kind, address.host):
            self._stop_at(address)
        elif address.name < PORTS:
            self._servers[address.name] = its_socket, inode
        elif family == socket.AF_UNIX and address.host.startswith("/"):
            self._socket_files.add(address.name)

    def _check_server(self, address: Address) -> None:
        if self._claims.is_served_by_another(address.name) and _is_this_machines(address):
            self._stop_at(address)

    def _stop_at(self, address: Address) -> None:
        self.taken = self.taken or (address.name, f"another job on this machine has {address}")


def _make_idle_call() -> None:
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    _libc.bind(-1, None, 0)
    signal.pthread_sigmask(signal.SIG_SETMASK, blocked)


def _listen_to_calls(clients: bool, servers: bool, accounts: bool, sudo: bool) -> list[int]:
    """Has this thread and what it starts wait for an answer at each address. Empty if the kernel can't."""
    if not (_CALLS and _LINUX >= (5, 5) and (clients or servers or accounts)):
        return []
    notify, allow = (_RETURN, 0, 0, _NOTIFY), (_RETURN, 0, 0, _ALLOW)
    program = [
        (_LOAD, 0, 0, _PROCESSOR),
        (_JUMP_IF_EQUAL, 1, 0, _CALLS.processor),
        allow,
        (_LOAD, 0, 0, _NUMBER),
    ]
    calling = [_CALLS.connect, _CALLS.sendmsg, _CALLS.sendmmsg]
    for number in [_CALLS.bind, _CALLS.flock, _IO_URING_SETUP] * servers + calling * clients:
        program += [(_JUMP_IF_EQUAL, 0, 1, number), notify]
    checks = []
    for argument, number in enumerate(_CALLS.switches if accounts else ()):
        # Make, for one, sets the ids that it has already.
        checks += [(_LOAD, 0, 0, _FIRST_ARGUMENT + 8 * argument), (_JUMP_IF_EQUAL, 2, 0, _ROOT)]
        checks += [(_JUMP_IF_EQUAL, 1, 0, _UNCHANGED), notify]
        program += [(_JUMP_IF_EQUAL, 0, len(checks) + 1, number), *checks, allow]
    if clients:
        # A plain `send` is a `sendto` with an address of length 0.
        program += [(_JUMP_IF_EQUAL, 0, 3, _CALLS.sendto), (_LOAD, 0, 0, _SIXTH_ARGUMENT)]
        program += [(_JUMP_IF_EQUAL, 1, 0, 0), notify]
    program.append(allow)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    flags = _SPEC_ALLOW | _NEW_LISTENER | (_WAIT_KILLABLE if _LINUX >= (5, 19) else 0)
    if not sudo:
        _libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    header = struct.pack("HP", len(program), ctypes.addressof(code))
    listener: int = _libc.syscall(_CALLS.seccomp, 1, flags, header)
    return [listener] if listener >= 0 else []


def _read(thread: Path, start: int, length: int) -> bytes:
    with (thread / "mem").open("rb", 0) as memory:
        return os.pread(memory.fileno(), length, start)


def _read_targets(thread: Path, headers: int, count: int) -> set[Address]:
    raw = _read(thread, headers, count * _MESSAGE_HEADER_BYTES)
    places = {struct.unpack_from("QI", raw, at) for at in range(0, len(raw) - 11, _MESSAGE_HEADER_BYTES)}
    return set(filter(None, (_read_address(thread, *place) for place in places if all(place))))


def _read_address(thread: Path, start: int, length: int) -> Address | None:
    """None for one that the kernel chooses, or that no other job could have."""
    raw = _read(thread, start, min(length, _LONGEST_ADDRESS))
    family, rest = int.from_bytes(raw[:2], "little"), raw[2:]
    if family == socket.AF_UNIX and rest[:1] not in (b"", b"\0"):
        return _socket_file(thread, os.fsdecode(rest.partition(b"\0")[0]))
    if not (rest and (thread / "ns/net").samefile("/proc/self/ns/net")):
        return None
    if family == socket.AF_UNIX:
        return Address(name_of(rest), family, "@" + os.fsdecode(rest.strip(b"\0")))
    if family in (socket.AF_INET, socket.AF_INET6) and (port := int.from_bytes(rest[:2])):
        return Address(
            port, family, socket.inet_ntop(family, raw[8:24] if family == socket.AF_INET6 else raw[4:8])
        )
    return None


def _socket_file(thread: Path, name: str) -> Address:
    """One path may lead each job to a folder of its own."""
    path = Path(os.path.normpath((thread / "cwd").readlink() / name))
    folder = (thread / "root" / path.parent.relative_to("/")).stat()
    return Address(
        name_of(b"%d %d %s" % (folder.st_dev, folder.st_ino, bytes(path))), socket.AF_UNIX, str(path)
    )


def _is_this_machines(address: Address) -> bool:
    if address.family == socket.AF_UNIX:
        return True
    try:
        with socket.socket(address.family, socket.SOCK_DGRAM) as probe:
            probe.bind((address.host, 0))
    except OSError:
        return False
    return True
