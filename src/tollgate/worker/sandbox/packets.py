"""Reads and writes the few kinds of IP packet that `outbound.py` deals in.

The reaper imports this module, which therefore needs only the standard library.
"""

import errno
import socket
import struct
from typing import NamedTuple

SYN, RST, ACK = 0x02, 0x04, 0x10
HOPS = 64
_PORTS = struct.Struct("!HH")
# ICMP's codes for a destination that can't be reached, under IPv4 and IPv6.
_UNREACHABLE = {errno.ENETUNREACH: (0, 0), errno.EHOSTUNREACH: (1, 3), errno.ECONNREFUSED: (3, 4)}
_PROHIBITED = (10, 1)
_PINGS = ((socket.IPPROTO_ICMP, 8), (socket.IPPROTO_ICMPV6, 128))


class Packet(NamedTuple):
    """One with TCP, UDP or a ping, which begins at `start`. A ping's id stands for its source port."""

    data: bytes
    protocol: int
    source: bytes
    target: bytes
    start: int
    source_port: int
    target_port: int

    @property
    def family(self) -> int:
        return socket.AF_INET if len(self.source) == 4 else socket.AF_INET6

    @property
    def ends(self) -> tuple[bytes, int, bytes, int]:
        return self.source, self.source_port, self.target, self.target_port

    @property
    def address(self) -> tuple[str, int]:
        return socket.inet_ntop(self.family, self.target), self.target_port

    @property
    def payload(self) -> bytes:
        """What a socket for datagrams takes."""
        return self.data[self.start + 8 :] if self.protocol == socket.IPPROTO_UDP else self.data[self.start :]

    def shortened(self) -> "Packet":
        """Enough to answer it, or to refuse it."""
        return self._replace(data=self.data[: self.start + 64])

    @property
    def flags(self) -> int:
        return self.data[self.start + 13]

    @property
    def sequence(self) -> int:
        return int.from_bytes(self.data[self.start + 4 : self.start + 8])


def parse(data: bytes) -> Packet | None:
    """None for any other protocol, a fragment, or a packet to a group."""
    if data[0] >> 4 == 4:
        protocol, source, target, start = data[9], data[12:16], data[16:20], (data[0] & 15) * 4
        is_plain = target[0] < 224 and not int.from_bytes(data[6:8]) & 0x3FFF
    else:
        protocol, source, target, start = data[6], data[8:24], data[24:40], 40
        is_plain = target[0] != 0xFF
    if is_plain and (protocol, data[start]) in _PINGS:
        return Packet(data, protocol, source, target, start, int.from_bytes(data[start + 4 : start + 6]), 0)
    if not is_plain or protocol not in (socket.IPPROTO_TCP, socket.IPPROTO_UDP):
        return None
    return Packet(data, protocol, source, target, start, *_PORTS.unpack_from(data, start))


def turned(packet: Packet, source_port: int, target_port: int) -> bytes:
    """The same TCP segment, from its target to its source. Swapping addresses changes no checksum."""
    start, header = packet.start, bytearray(packet.data[: packet.start + 18])
    at = 12 if len(packet.source) == 4 else 8
    header[at : at + 2 * len(packet.source)] = packet.target + packet.source
    _PORTS.pack_into(header, start, source_port, target_port)
    change = packet.source_port + packet.target_port - source_port - target_port
    header[start + 16 :] = ((int.from_bytes(header[start + 16 :]) + change) % 0xFFFF).to_bytes(2)
    return bytes(header) + memoryview(packet.data)[start + 18 :]


def datagram_for(asked: Packet, payload: bytes) -> bytes:
    if asked.protocol != socket.IPPROTO_UDP:
        pong = payload[:2] + bytes(2) + asked.source_port.to_bytes(2) + payload[6:]
        return _answer(asked, asked.protocol, pong, checksum_at=2)
    header = struct.pack("!HHHH", asked.target_port, asked.source_port, 8 + len(payload), 0)
    return _answer(asked, socket.IPPROTO_UDP, header + payload, checksum_at=6)


def refusal(asked: Packet, error: int | None) -> bytes:
    """What makes the sender's call fail as the machine's own has."""
    if asked.protocol == socket.IPPROTO_TCP and error in (errno.ECONNREFUSED, errno.ECONNRESET):
        numbers = (0, (asked.sequence + 1) % 2**32, 5 << 4, RST | ACK)
        reset = struct.pack("!HHIIBB6x", asked.target_port, asked.source_port, *numbers)
        return _answer(asked, socket.IPPROTO_TCP, reset, checksum_at=16)
    code_4, code_6 = _UNREACHABLE.get(error or 0, _PROHIBITED)
    quoted = bytes(6) + asked.shortened().data
    if asked.family == socket.AF_INET:
        return _answer(asked, socket.IPPROTO_ICMP, bytes([3, code_4]) + quoted, checksum_at=2)
    return _answer(asked, socket.IPPROTO_ICMPV6, bytes([1, code_6]) + quoted, checksum_at=2)


def _answer(asked: Packet, protocol: int, body: bytes, *, checksum_at: int) -> bytes:
    addresses = asked.target + asked.source
    covered = b"" if protocol == socket.IPPROTO_ICMP else addresses + struct.pack("!HH", protocol, len(body))
    body = body[:checksum_at] + _checksum(covered + body) + body[checksum_at + 2 :]
    if asked.family == socket.AF_INET6:
        return struct.pack("!IHBB", 6 << 28, len(body), protocol, HOPS) + addresses + body
    header = struct.pack("!BxH4xBB", 0x45, 20 + len(body), HOPS, protocol)
    return header + _checksum(header + addresses) + addresses + body


def _checksum(data: bytes) -> bytes:
    """The sum of 16-bit words with carries is the remainder of the whole number by 0xFFFF."""
    return (0xFFFF - int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF).to_bytes(2)
