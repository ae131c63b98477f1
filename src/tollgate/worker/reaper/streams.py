"""Copies between the job's end of each connection and the machine's, with whatever a Unix socket carries."""

import array
import contextlib
import errno
import os
import select
import socket
import struct
from collections.abc import Callable

from tollgate.worker.reaper.loop import Loop

# It holds the largest message that a Unix socket takes by default.
_buffer = memoryview(bytearray(2**18))
_ROOM_FOR_FILES = socket.CMSG_SPACE(253 * 4)
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_CUT = int(socket.MSG_CTRUNC | socket.MSG_TRUNC)
IP_BIND_ADDRESS_NO_PORT = 24


class _Direction:
    def __init__(self, source: socket.socket, target: socket.socket) -> None:
        self.source, self.target = source, target
        # What has been read and not yet sent. Nothing more is read meanwhile.
        self.data: bytes | memoryview = b""
        self.files = array.array("i")
        self.has_ended = self.ends_in_reset = False

    def end(self) -> None:
        self.has_ended, self.data = True, b""
        self.close_files()

    def close_files(self) -> None:
        while self.files:
            os.close(self.files.pop())


class _Stream:
    def __init__(self, streams: "Streams", job: socket.socket, machine: socket.socket) -> None:
        self._streams = streams
        self.out, self.back = _Direction(job, machine), _Direction(machine, job)
        self._sides = [
            (job, self.out, self.back, lambda events: self._serve(self.out, self.back, events)),
            (machine, self.back, self.out, lambda events: self._serve(self.back, self.out, events)),
        ]

    def _serve(self, reading: _Direction, writing: _Direction, events: int) -> None:
        if writing.data:
            self._send(writing, reading)
        if not (reading.data or reading.has_ended):
            self._receive(reading, writing, has_hung_up=bool(events & select.EPOLLHUP))
        self.watch()

    def watch(self) -> None:
        is_over = self.out.has_ended and self.back.has_ended
        for end, reading, writing, handler in self._sides:
            if is_over:
                self._streams.loop.close(end)
            else:
                reads = 0 if reading.data or reading.has_ended else select.EPOLLIN
                self._streams.loop.watch(end, handler, reads | (select.EPOLLOUT if writing.data else 0))
        if self.out.has_ended:
            self._streams.sending.discard(self.out.source)
        if is_over:
            self._streams.open.remove(self)
            self._sides = []

    def _receive(self, way: _Direction, opposite: _Direction, *, has_hung_up: bool) -> None:
        try:
            size, extras, flags, _ = way.source.recvmsg_into([_buffer], _ROOM_FOR_FILES)
        except BlockingIOError:
            return
        except OSError:
            size, extras, flags, way.ends_in_reset = 0, [], 0, True
        if flags & _CUT:
            raise OSError(errno.EMSGSIZE, "a message of a Unix socket did not fit, or its files did not")
        if size:
            way.data = _buffer[:size]
            for _, _, files in extras:
                way.files.frombytes(files)
            self._send(way, opposite)
            way.data = bytes(way.data)
            return
        way.end()
        if way.ends_in_reset:
            reset_on_close(way.target)
        else:
            with contextlib.suppress(OSError):
                way.target.shutdown(socket.SHUT_WR)
        if way.ends_in_reset or has_hung_up:
            opposite.end()

    def _send(self, way: _Direction, opposite: _Direction) -> None:
        extras = [(socket.SOL_SOCKET, socket.SCM_RIGHTS, way.files)] if way.files else []
        try:
            way.data = way.data[way.target.sendmsg([way.data], extras) :]
            way.close_files()
        except BlockingIOError:
            pass
        except OSError as error:
            # What the target said before it left is still passed on. The kernel reports a reset only once.
            opposite.ends_in_reset = error.errno != errno.EPIPE
            way.end()


class Streams:
    def __init__(self, loop: Loop) -> None:
        self.loop = loop
        self.open: set[_Stream] = set()
        # The ends of the job's connections on which it has not yet said all.
        self.sending: set[socket.socket] = set()
        self._carriers: set[int] = set()

    def join(self, job: socket.socket, machine: socket.socket) -> None:
        for end in (job, machine):
            end.setblocking(False)
            if end.family != socket.AF_UNIX:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sending.add(job)
        self.open.add(stream := _Stream(self, job, machine))
        stream.watch()

    def hand_over(self, line: socket.socket, carry: Callable[[], None]) -> None:
        """Frees the descriptors of all open connections, which a new process will `carry`.

        Each needs two here and one in the job, and each of the job's processes has a limit of its own.
        """
        ends = {way.source for stream in self.open for way in (stream.out, stream.back)}
        if not (carrier := os.fork()):
            self.loop.keep_only({line, *ends})
            self.sending &= ends
            carry()
            os._exit(0)
        self._carriers.add(carrier)
        self.sending -= ends
        for stream in list(self.open):
            stream.out.end()
            stream.back.end()
            stream.watch()

    def check_carriers(self) -> None:
        for carrier in list(self._carriers):
            ended, status = os.waitpid(carrier, os.WNOHANG)
            self._carriers.discard(ended)
            if status:
                raise ChildProcessError("a process that carried its connections died")


def reset_on_close(end: socket.socket) -> None:
    end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)


def caller_from(family: int, source: tuple[object, ...] | None) -> socket.socket:
    """Returns a TCP socket of the machine that calls from that address. The machine chooses the port."""
    caller = socket.socket(family)
    if family == socket.AF_INET6:
        caller.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    if source:
        caller.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        # The machine may have lost the address since the job began.
        with contextlib.suppress(OSError):
            caller.bind((source[0], 0, *source[2:]))
    return caller
