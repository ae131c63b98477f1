"""What the jobs of a machine are using, and whose turn it is. They say so by locks on the bytes of one file.

Only a reaper holds them, so they end with its job, whatever becomes of the worker. The reaper imports this
module, which therefore needs only the standard library.
"""

import array
import contextlib
import errno
import fcntl
import hashlib
import os
import socket
import struct
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

# A name is a port, a number from `name_of`, all of those, or the whole machine, which every job uses.
PORTS = 2**16
EVERY_ADDRESS, MACHINE = 2**46, 2**47
# A name's bytes in the file: one for a job that wants it to itself, one for its users, and one for deciding.
# Two more ranges mark each socket that a job has bound, by its inode, and each job that wants the whole
# machine, by when it asked.
_RESERVED, _USED, _DECIDING, _SOCKET, _IN_LINE = range(5)
# How long a neighbour that was just allowed a port takes to bind it, and how long one may take to decide.
SETTLE_SECONDS = 0.05
DECIDE_SECONDS = 2.0
# Closed connections block a port for a minute, which may begin a little after its server has gone.
LINGER_SECONDS = 120
_LISTENING = "0A"
# Where the file says when any job last ended.
_LAST_END = 8 * PORTS


def name_of(socket_address: bytes) -> int:
    return PORTS + int.from_bytes(hashlib.sha256(socket_address).digest()[:5])


class Claims:
    """One job's locks. The file's content says when a job last had each port, or was refused each socket."""

    def __init__(self, file: Path) -> None:
        self._descriptor = os.open(file, os.O_RDWR | os.O_CREAT, 0o600)
        self._used: set[int] = set()
        self._has_all = self._is_first = False
        self._asked_at = time.monotonic_ns() // 10**4
        self._began_ns = 0

    def close(self) -> None:
        for name in self._used:
            if name < PORTS:
                self._stamp(name)
        with contextlib.suppress(OSError):
            os.pwrite(self._descriptor, time.time_ns().to_bytes(8), _LAST_END)
        os.close(self._descriptor)

    def take_turn(self, names: Sequence[int]) -> bool:
        """Returns whether the job may start, with `names` to itself. Call it until it may."""
        if MACHINE in names and not self._leads_the_line():
            return False
        # In order, so that no two jobs wait for each other.
        for name in sorted(names):
            if not self._try_lock(fcntl.F_WRLCK, _RESERVED, name) or self._held_by_another(_USED, name):
                return False
        self._has_all, self._began_ns = max(names, default=0) >= EVERY_ADDRESS, time.time_ns()
        if names and not self._has_all and self._held_by_another(_RESERVED, EVERY_ADDRESS):
            return False
        if any(_lingers(port) for port in self._recent_ports(range(PORTS) if self._has_all else names)):
            return False
        self._try_lock(fcntl.F_RDLCK, _USED, MACHINE)
        if waits := self._held_by_another(_RESERVED, MACHINE):
            self._try_lock(fcntl.F_UNLCK, _USED, MACHINE)
        return not waits

    def _leads_the_line(self) -> bool:
        """A build needs all its shards, so none may be overtaken for ever."""
        self._try_lock(fcntl.F_RDLCK, _IN_LINE, self._asked_at)
        ahead = self._lock(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, _IN_LINE, 0, self._asked_at)
        self._is_first |= ahead == fcntl.F_UNLCK
        return self._is_first

    def take_machine(self) -> bool:
        """Returns whether the job has been alone since it began. If so, it stays alone."""
        return (
            self._try_lock(fcntl.F_WRLCK, _RESERVED, MACHINE)
            and not self._held_by_another(_USED, MACHINE)
            and int.from_bytes(os.pread(self._descriptor, 8, _LAST_END)) < self._began_ns
        )

    def bind(self, name: int, inode: int, family: int, kind: int, host: str) -> bool:
        """Returns False if the name is another job's for now."""
        with self._deciding(name) as decides:
            self._try_lock(fcntl.F_RDLCK, _USED, name)
            if not (self._has_all or (decides and self._is_free(name, family, kind, host))):
                if name >= PORTS:
                    self._stamp(name)
                return False
            self._try_lock(fcntl.F_RDLCK, _SOCKET, inode)
            self._used.add(name)
            if name < PORTS:
                self._stamp(name)
            return True

    def was_wanted_by_another(self, name: int) -> bool:
        """Whether a job was refused this socket since this one began."""
        refused_at = int.from_bytes(os.pread(self._descriptor, 4, _place_of(name)), sys.byteorder)
        return refused_at >= self._began_ns // 10**9

    def is_served_by_another(self, name: int) -> bool:
        """Whether a client of this name may reach another job."""
        if self._has_all or not self._held_by_another(_USED, name):
            return False
        return name >= PORTS or any(self._held_by_another(_SOCKET, inode) for inode in _servers_at(name))

    def _is_free(self, name: int, family: int, kind: int, host: str) -> bool:
        is_new = name not in self._used
        if is_new and any(self._held_by_another(_RESERVED, each) for each in (name, EVERY_ADDRESS)):
            return False
        if self._held_by_another(_USED, name):
            if name >= PORTS:
                return False
            # Jobs that each pick a free port will sometimes pick one that another has finished with.
            time.sleep(SETTLE_SECONDS)
            return not _is_bound(family, kind, host, name)
        return not (is_new and kind == socket.SOCK_STREAM and self._recent_ports([name]) and _lingers(name))

    @contextlib.contextmanager
    def _deciding(self, name: int) -> Iterator[bool]:
        give_up_at = time.monotonic() + DECIDE_SECONDS
        while not (held := self._try_lock(fcntl.F_WRLCK, _DECIDING, name)) and time.monotonic() < give_up_at:
            time.sleep(0.005)
        try:
            yield held
        finally:
            self._try_lock(fcntl.F_UNLCK, _DECIDING, name)

    def _stamp(self, name: int) -> None:
        # The disk may be full.
        with contextlib.suppress(OSError):
            os.pwrite(self._descriptor, struct.pack("I", int(time.time())), _place_of(name))

    def _recent_ports(self, names: Sequence[int]) -> list[int]:
        """Those that a job had lately. Any other that lingers is no neighbour's doing."""
        if not names:
            return []
        times, now = array.array("I", os.pread(self._descriptor, 4 * PORTS, 0)), time.time()
        return [name for name in names if name < len(times) and 0 <= now - times[name] < LINGER_SECONDS]

    def _held_by_another(self, purpose: int, name: int) -> bool:
        return self._lock(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, purpose, name) != fcntl.F_UNLCK

    def _try_lock(self, kind: int, purpose: int, name: int) -> bool:
        try:
            self._lock(fcntl.F_OFD_SETLK, kind, purpose, name)
        except BlockingIOError:
            return False
        return True

    def _lock(self, command: int, kind: int, purpose: int, name: int, count: int = 1) -> int:
        first, count = (0, name) if (purpose, name) == (_USED, EVERY_ADDRESS) else (name, count)
        request = struct.pack("hhqqq", kind, os.SEEK_SET, purpose << 48 | first, count, 0)
        return int(struct.unpack_from("h", fcntl.fcntl(self._descriptor, command, request))[0])


def _place_of(name: int) -> int:
    """Of its time in the file."""
    return 4 * (name if name < PORTS else PORTS + name % PORTS)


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
    # The inode is 0 for a socket that no process has.
    rows = (row for table in ("tcp", "tcp6") for row in _rows(table))
    return {inode for its_port, _, inode in rows if its_port == port} == {0}


def _servers_at(port: int) -> Iterator[int]:
    """The inodes of the sockets that take connections or datagrams there."""
    for table in ("tcp", "tcp6", "udp", "udp6"):
        for its_port, state, inode in _rows(table):
            # Listeners come first, and the rest is slow to read.
            if table.startswith("tcp") and state != _LISTENING:
                break
            if its_port == port:
                yield inode


def _rows(table: str) -> Iterator[tuple[int, str, int]]:
    """The local port, state and inode of each socket."""
    with contextlib.suppress(FileNotFoundError), Path("/proc/net", table).open() as lines:
        next(lines)
        for row in map(str.split, lines):
            yield int(row[1][-4:], 16), row[3], int(row[9])
