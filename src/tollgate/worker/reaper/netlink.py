"""Asks the kernel about sockets, and sets interfaces up."""

import os
import socket
import struct
from collections.abc import Iterator

ROUTING, SOCKETS, FIREWALL = 0, 4, 12
LIST, ONCE, CREATE, UNANSWERED = 0x301, 0x005, 0x405, 0x401
_ERROR, _DONE = 2, 3
_HEADER = struct.Struct("=IHHII")
_ATTRIBUTE = struct.Struct("=HH")


def ask(
    subject: int, kind: int, flags: int, body: bytes, extras: dict[int, bytes] | None = None
) -> list[bytes]:
    """Returns the messages of the answer."""
    return ask_all(subject, [(kind, flags, body + packed(extras or {}))])


def ask_all(subject: int, requests: list[tuple[int, int, bytes]]) -> list[bytes]:
    """Sends them as one batch, in which only one may ask for an answer."""
    batch = (
        _HEADER.pack(_HEADER.size + len(body), kind, flags, 0, 0) + body for kind, flags, body in requests
    )
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, subject) as kernel:
        kernel.send(b"".join(batch))
        return list(_answers(kernel))


def packed(extras: dict[int, bytes]) -> bytes:
    each = (_ATTRIBUTE.pack(_ATTRIBUTE.size + len(value), key) + value for key, value in extras.items())
    return b"".join(attribute.ljust(_aligned(len(attribute)), b"\0") for attribute in each)


def attributes(data: bytes) -> dict[int, bytes]:
    found = {}
    while data:
        length, number = _ATTRIBUTE.unpack_from(data)
        found[number], data = data[_ATTRIBUTE.size : length], data[_aligned(length) :]
    return found


def _answers(kernel: socket.socket) -> Iterator[bytes]:
    while True:
        data = kernel.recv(2**16)
        while data:
            length, kind, *_ = _HEADER.unpack_from(data)
            message, data = data[_HEADER.size : length], data[_aligned(length) :]
            if kind not in (_ERROR, _DONE):
                yield message
            elif error := -struct.unpack_from("=i", message)[0]:
                raise OSError(error, os.strerror(error), "netlink")
            else:
                return


def _aligned(length: int) -> int:
    return (length + 3) & ~3
