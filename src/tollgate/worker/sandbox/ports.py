"""Keeps the jobs of a machine from each other's servers. They share its network, for its services' sake.

The kernel shows the reaper each address that a job binds, connects to or sends to. If another job has that
address, the call never returns: the job is stopped, and runs again once it has the address to itself. So no
result depends on what a program would have made of a refusal.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import fcntl
import math
import os
import re
import select
import socket
import struct
import time
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.sandbox.claims import PORTS, Claims, name_of

# A neighbour may bind an address between the look at it and the client's call, so it is looked at again.
RECHECK_SECONDS = 0.25


class _Calls(NamedTuple):
    """A processor's audit code, and its numbers for these system calls."""

    processor: int
    seccomp: int
    bind: int
    connect: int
    sendto: int


_BY_PROCESSOR = {
    "x86_64": _Calls(0xC000003E, 317, 49, 42, 44),
    "aarch64": _Calls(0xC00000B7, 277, 200, 203, 206),
}
_CALLS = _BY_PROCESSOR.get(os.uname().machine)
_LINUX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_NUMBER, _PROCESSOR, _SIXTH_ARGUMENT = 0, 4, 56
_NOTIFY, _ALLOW = 0x7FC00000, 0x7FFF0000
_SPEC_ALLOW, _NEW_LISTENER, _WAIT_KILLABLE = 4, 8, 32
_RECEIVE, _ANSWER, _CONTINUE = 0xC0502100, 0xC0182101, 1
_PR_SET_NO_NEW_PRIVS = 38
_LONGEST_ADDRESS = 128
# By the kernel's name for a socket's protocol.
_SOCKETS = {
    b"TCP": (socket.AF_INET, socket.SOCK_STREAM),
    b"TCPv6": (socket.AF_INET6, socket.SOCK_STREAM),
    b"UDP": (socket.AF_INET, socket.SOCK_DGRAM),
    b"UDPv6": (socket.AF_INET6, socket.SOCK_DGRAM),
}
_libc = ctypes.CDLL(None)


class Address(NamedTuple):
    # As `Claims` knows it.
    name: int
    family: int
    # For a Unix socket, its path.
    host: str

    def __str__(self) -> str:
        return f"port {self.name}" if self.name < PORTS else f"the socket {self.host!a}"


class AddressWatch:
    """Answers for the calls of one job. `listeners` are from `listen_to_calls`."""

    def __init__(self, listeners: list[int], claims: Claims) -> None:
        self.listeners = listeners
        # The first that another job had. This job must then be stopped, and has no result.
        self.taken: Address | None = None
        self._claims = claims
        # When to look again at each that the job has called, soonest first.
        self._called: dict[Address, float] = {}

    @property
    def due(self) -> float:
        """When `answer` must next be called, by the monotonic clock."""
        return next(iter(self._called.values()), math.inf)

    def answer(self) -> None:
        for listener in self.listeners:
            # It is also readable once the job has gone, and receiving would then block.
            (waiting := select.poll()).register(listener, select.POLLIN)
            if any(events & select.POLLIN for _, events in waiting.poll(0)):
                self._answer(listener)
        self.recheck(time.monotonic())

    def recheck(self, until: float = math.inf) -> None:
        while self._called and self.due <= until:
            del self._called[address := next(iter(self._called))]
            self._check_server(address)

    def _answer(self, listener: int) -> None:
        assert _CALLS
        # The caller may be interrupted or die at any moment.
        with contextlib.suppress(OSError):
            fcntl.ioctl(listener, _RECEIVE, call := bytearray(80))
            id, thread_id, number, descriptor, *arguments = struct.unpack_from("QI4xi12x6Q", call)
            place = arguments[3:] if number == _CALLS.sendto else arguments[:2]
            with contextlib.suppress(OSError, ValueError, OverflowError):
                if address := _read_address(thread := Path("/proc", str(thread_id)), *place):
                    if number == _CALLS.bind:
                        self._bind(address, thread / f"fd/{descriptor}")
                    else:
                        self._check_server(address)
                        self._called.pop(address, None)
                        self._called[address] = time.monotonic() + RECHECK_SECONDS
            if not self.taken:
                fcntl.ioctl(listener, _ANSWER, struct.pack("QqiI", id, 0, 0, _CONTINUE))

    def _bind(self, address: Address, its_socket: Path) -> None:
        protocol = os.getxattr(its_socket, "system.sockprotoname").rstrip(b"\0")
        if address.name < PORTS and protocol not in _SOCKETS:
            return
        family, kind = _SOCKETS.get(protocol, (socket.AF_UNIX, 0))
        if not self._claims.bind(address.name, its_socket.stat().st_ino, family, kind, address.host):
            self.taken = self.taken or address

    def _check_server(self, address: Address) -> None:
        if self._claims.is_served_by_another(address.name) and _is_this_machines(address):
            self.taken = self.taken or address


def listen_to_calls() -> list[int]:
    """Has this process and its descendants wait for an answer at each address. Empty if the kernel can't."""
    if not _CALLS or _LINUX < (5, 5):
        return []
    program = [
        *((_LOAD, 0, 0, _PROCESSOR), (_JUMP_IF_EQUAL, 0, 7, _CALLS.processor)),
        *(
            (_LOAD, 0, 0, _NUMBER),
            (_JUMP_IF_EQUAL, 4, 0, _CALLS.bind),
            (_JUMP_IF_EQUAL, 3, 0, _CALLS.connect),
        ),
        # A plain `send` is a `sendto` with an address of length 0.
        *((_JUMP_IF_EQUAL, 0, 3, _CALLS.sendto), (_LOAD, 0, 0, _SIXTH_ARGUMENT), (_JUMP_IF_EQUAL, 1, 0, 0)),
        *((_RETURN, 0, 0, _NOTIFY), (_RETURN, 0, 0, _ALLOW)),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    flags = _SPEC_ALLOW | _NEW_LISTENER | (_WAIT_KILLABLE if _LINUX >= (5, 19) else 0)
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    header = struct.pack("HP", len(program), ctypes.addressof(code))
    listener: int = _libc.syscall(_CALLS.seccomp, 1, flags, header)
    return [listener] if listener >= 0 else []


def _read_address(thread: Path, start: int, length: int) -> Address | None:
    """None for one that the kernel chooses, or that no other job could have."""
    with (thread / "mem").open("rb", 0) as memory:
        raw = os.pread(memory.fileno(), min(length, _LONGEST_ADDRESS), start)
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
