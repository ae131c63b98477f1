"""How a process of nodes talks with its machine's switchboard. Both ends are always of one release."""

import asyncio
import contextlib
import socket
import struct
from collections.abc import AsyncIterator
from typing import TypeVar

import msgspec

from tollgate.protocol.messages import Message

T = TypeVar("T")
NUMBER = struct.Struct("i")
MOST_NAME_BYTES = 256
# This lease holds until a cell has named the real one.
FIRST_LEASE_SECONDS = 10.0


class Attached(Message, frozen=True, kw_only=True):
    """The machine has a cell, to which every node must now report."""

    cell: str
    lease_seconds: float


class Detached(Message, frozen=True):
    pass


class Ping(Message, frozen=True):
    """The switchboard sends this to see whether a process is alive. The process sends it back."""


class Rendezvous:
    """Passes new channels to the switchboard. Make it before forking: it has no name for a job to find."""

    def __init__(self) -> None:
        self.inside, self._outside = socket.socketpair(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)

    def connect(self, name: str) -> socket.socket:
        """Raises `OSError` if too many are waiting already."""
        ours, theirs = socket.socketpair()
        with theirs, ours:
            socket.send_fds(self._outside, [name.encode()], [theirs.fileno()])
            return ours.dup()

    def admit(self) -> tuple[str, socket.socket]:
        # socket.recv_fds ignores its flags, so jobs would inherit the channel.
        name, ((_, _, descriptor),), _, _ = self.inside.recvmsg(
            MOST_NAME_BYTES, socket.CMSG_LEN(NUMBER.size), socket.MSG_CMSG_CLOEXEC
        )
        return name.decode(), socket.socket(fileno=NUMBER.unpack(descriptor)[0])

    def close(self) -> None:
        self.inside.close()
        self._outside.close()


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def over(cls, end: socket.socket) -> "Channel":
        return cls(*await asyncio.open_unix_connection(sock=end))

    def send(self, message: Message) -> None:
        if not self._writer.is_closing():
            data = msgspec.msgpack.encode(message)
            self._writer.write(NUMBER.pack(len(data)) + data)

    async def messages(self, decoder: msgspec.msgpack.Decoder[T]) -> AsyncIterator[T]:
        """Yields each message, until either end closes the channel."""
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                (size,) = NUMBER.unpack(await self._reader.readexactly(NUMBER.size))
                data = await self._reader.readexactly(size)
                if self._writer.is_closing():
                    return
                yield decoder.decode(data)

    def close(self) -> None:
        self._writer.transport.abort()
