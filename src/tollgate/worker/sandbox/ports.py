"""Has the jobs of a machine take turns at a fixed port. They share its network, for its services' sake.

A job that finds its port taken would fail, or would test its neighbour's server and pass. So the kernel shows
the reaper each `bind`, and the reaper refuses one whose port another job is using. Unless the job then moves
on to another port, it is stopped, and runs again once it has the port to itself.

Jobs know of each other by locks on the bytes of one file. The reaper imports this module, which therefore
needs only the standard library.
"""

import contextlib
import ctypes
import errno
import fcntl
import math
import os
import re
import select
import socket
import struct
import time
from pathlib import Path

# A port's bytes in the file: one for a job that wants it to itself, one for its users, and one for deciding.
_RESERVED, _USED, _DECIDING = range(3)
# How long a neighbour that was just allowed a port takes to bind it.
SETTLE_SECONDS = 0.05
# How long a process that was refused a port gets to bind another.
MOVE_ON_SECONDS = 1.0

# By processor: its audit code, and the numbers of the system calls `seccomp` and `bind`.
_PROCESSORS = {"x86_64": (0xC000003E, 317, 49), "aarch64": (0xC00000B7, 277, 200)}
_LINUX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
_LOAD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_NOTIFY, _ALLOW = 0x7FC00000, 0x7FFF0000
_SPEC_ALLOW, _NEW_LISTENER, _WAIT_KILLABLE = 4, 8, 32
_RECEIVE, _ANSWER, _CONTINUE = 0xC0502100, 0xC0182101, 1
_PR_SET_NO_NEW_PRIVS = 38
# By the kernel's name for a socket's protocol.
_SOCKETS = {
    b"TCP": (socket.AF_INET, socket.SOCK_STREAM),
    b"TCPv6": (socket.AF_INET6, socket.SOCK_STREAM),
    b"UDP": (socket.AF_INET, socket.SOCK_DGRAM),
    b"UDPv6": (socket.AF_INET6, socket.SOCK_DGRAM),
}
_libc = ctypes.CDLL(None)


class Claims:
    """One job's locks. They last until every copy of `descriptor` is closed."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._used: set[int] = set()

    def reserve(self, port: int) -> bool:
        """Keeps new users out, and returns whether the old ones have gone. Call it until they have."""
        with contextlib.suppress(BlockingIOError):
            self._lock(fcntl.F_OFD_SETLK, fcntl.F_WRLCK, port, _RESERVED)
            return not (self._held_by_another(port, _USED) or _lingers(port))
        return False

    def use(self, family: int, kind: int, host: str, port: int) -> bool:
        """Returns False if the port is another job's for now."""
        self._lock(fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, port, _DECIDING)
        try:
            if port not in self._used and self._held_by_another(port, _RESERVED):
                return False
            # Jobs that each pick a free port will sometimes pick one that another has finished with.
            if self._held_by_another(port, _USED):
                time.sleep(SETTLE_SECONDS)
                if _is_bound(family, kind, host, port):
                    return False
            elif port not in self._used and kind == socket.SOCK_STREAM and _lingers(port):
                return False
            self._lock(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, port, _USED)
            self._used.add(port)
            return True
        finally:
            self._lock(fcntl.F_OFD_SETLK, fcntl.F_UNLCK, port, _DECIDING)

    def _held_by_another(self, port: int, purpose: int) -> bool:
        return self._lock(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, port, purpose) != fcntl.F_UNLCK

    def _lock(self, command: int, kind: int, port: int, purpose: int) -> int:
        request = struct.pack("hhqqq", kind, os.SEEK_SET, purpose << 16 | port, 1, 0)
        return int(struct.unpack_from("h", fcntl.fcntl(self._descriptor, command, request))[0])


class BindWatch:
    """Answers for the `bind` calls of one job. `listeners` are from `listen_to_binds`."""

    def __init__(self, listeners: list[int], claims: Claims) -> None:
        self.listeners = listeners
        self._claims = claims
        # By process: the port that it was first refused, and when its time to move on ends.
        self._refused: dict[str, tuple[int, float]] = {}

    @property
    def due(self) -> float:
        """When the job is to be stopped, by the monotonic clock."""
        return min((due for _, due in self._refused.values()), default=math.inf)

    @property
    def missed_port(self) -> int | None:
        return next((port for port, _ in self._refused.values()), None)

    def answer(self) -> None:
        for listener in self.listeners:
            # It is also readable once the job has gone, and receiving would then block.
            (waiting := select.poll()).register(listener, select.POLLIN)
            if any(events & select.POLLIN for _, events in waiting.poll(0)):
                self._answer(listener)

    def _answer(self, listener: int) -> None:
        # The caller may be interrupted or die at any moment.
        with contextlib.suppress(OSError):
            fcntl.ioctl(listener, _RECEIVE, call := bytearray(80))
            id, thread, descriptor, address = struct.unpack_from("QI20xQQ", call)
            allowed = True
            with contextlib.suppress(OSError, ValueError):
                allowed = self._allows(Path("/proc", str(thread)), descriptor, address)
            answer = (0, _CONTINUE) if allowed else (-errno.EADDRINUSE, 0)
            fcntl.ioctl(listener, _ANSWER, struct.pack("QqiI", id, 0, *answer))

    def _allows(self, thread: Path, descriptor: int, address: int) -> bool:
        protocol = os.getxattr(thread / f"fd/{descriptor}", "system.sockprotoname").rstrip(b"\0")
        if protocol not in _SOCKETS or not (thread / "ns/net").samefile("/proc/self/ns/net"):
            return True
        with (thread / "mem").open("rb", 0) as memory:
            name = os.pread(memory.fileno(), 24, address)
        family, kind = _SOCKETS[protocol]
        host = socket.inet_ntop(family, name[8:24] if family == socket.AF_INET6 else name[4:8])
        port = int.from_bytes(name[2:4])
        process = (thread / "status").read_bytes().partition(b"\nTgid:")[2].split()[0].decode()
        if not port or self._claims.use(family, kind, host, port):
            # One that only waited for its port may have clients that reached the neighbour meanwhile.
            if process in self._refused and self._refused[process][0] != port:
                del self._refused[process]
            return True
        self._refused.setdefault(process, (port, time.monotonic() + MOVE_ON_SECONDS))
        return False


def listen_to_binds() -> list[int]:
    """Has each `bind` of this process and its descendants wait for an answer. Empty if the kernel can't."""
    if os.uname().machine not in _PROCESSORS or _LINUX < (5, 5):
        return []
    processor, seccomp, bind = _PROCESSORS[os.uname().machine]
    program = [
        *((_LOAD, 0, 0, 4), (_JUMP_IF_EQUAL, 0, 3, processor)),
        *((_LOAD, 0, 0, 0), (_JUMP_IF_EQUAL, 0, 1, bind)),
        *((_RETURN, 0, 0, _NOTIFY), (_RETURN, 0, 0, _ALLOW)),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    flags = _SPEC_ALLOW | _NEW_LISTENER | (_WAIT_KILLABLE if _LINUX >= (5, 19) else 0)
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    listener: int = _libc.syscall(seccomp, 1, flags, struct.pack("HP", len(program), ctypes.addressof(code)))
    return [listener] if listener >= 0 else []


def _is_bound(family: int, kind: int, host: str, port: int, *, reuse: bool = False) -> bool:
    try:
        with socket.socket(family, kind) as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, reuse)
            probe.bind((host, port))
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False


def _lingers(port: int) -> bool:
    """After a server without SO_REUSEADDR has gone, its closed connections block the port for a minute."""
    families = (socket.AF_INET, socket.AF_INET6)
    if not any(_is_bound(family, socket.SOCK_STREAM, "", port, reuse=True) for family in families):
        return False
    rows = (
        line.split() for table in Path("/proc/net").glob("tcp*") for line in table.read_text().splitlines()
    )
    # The inode is 0 for a socket that no process has.
    return {row[9] for row in rows if row[1].endswith(f":{port:04X}")} == {"0"}
