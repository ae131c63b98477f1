"""Reads and writes the few parts of IP packets that the keeper needs."""

import errno
import socket
import struct
from typing import NamedTuple

TCP, UDP, ICMP, ICMP_6 = 6, 17, 1, 58
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
HOPS = 64
# The keeper's own packets have this for their id and flags, or under IPv6 for their flow label.
_OWN_4, _OWN_6 = b"tg\0\0", b"\x60\x07tg"
_FRAGMENT_6, _FRAGMENT_BYTES = 44, 2**15
_PORTS = struct.Struct("!HH")
# ICMP's codes for a destination that can't be reached, under IPv4 and IPv6.
_UNREACHABLE = {errno.ENETUNREACH: (0, 0), errno.EHOSTUNREACH: (1, 3), errno.ECONNREFUSED: (3, 4)}
_PROHIBITED = (10, 1)
_PINGS = ((ICMP, 8), (ICMP_6, 128))
# A datagram's fragments follow each other closely, so one this far back has lost a part.
_MOST_UNFINISHED = 64


class Ends(NamedTuple):
    """A ping's id stands for its sender's port."""

    source: bytes
    source_port: int
    target: bytes
    target_port: int

    @property
    def family(self) -> int:
        return socket.AF_INET if len(self.source) == 4 else socket.AF_INET6

    @property
    def back(self) -> "Ends":
        return Ends(self.target, self.target_port, self.source, self.source_port)

    @property
    def address(self) -> tuple[str, int]:
        return socket.inet_ntop(self.family, self.target), self.target_port

    def address_on(self, link: int) -> tuple[str, int] | tuple[str, int, int, int]:
        """An IPv6 address such as `fe80::1` needs its link. For any other, the kernel ignores that."""
        return self.address if self.family == socket.AF_INET else (*self.address, 0, link)

    @property
    def is_on_link(self) -> bool:
        return len(self.target) == 16 and self.target.startswith(b"\xfe\x80")

    @property
    def is_to_group(self) -> bool:
        return self.target[0] >= 224 if len(self.target) == 4 else self.target[0] == 0xFF


class Packet(NamedTuple):
    """What it carries begins at `start`."""

    data: bytes
    protocol: int
    ends: Ends
    start: int

    @property
    def is_datagram(self) -> bool:
        return self.protocol == UDP or (self.protocol, self.data[self.start]) in _PINGS

    @property
    def payload(self) -> bytes:
        """What a socket for datagrams takes."""
        return self.data[self.start + 8 :] if self.protocol == UDP else self.data[self.start :]

    @property
    def is_whole(self) -> bool:
        """ICMP quotes only the start of a long datagram."""
        return self._number(4, 2) == len(self.data) - self.start

    @property
    def is_the_keepers(self) -> bool:
        return self.data[4:8] == _OWN_4 if self.ends.family == socket.AF_INET else self.data[:4] == _OWN_6

    @property
    def flags(self) -> int:
        return self.data[self.start + 13]

    @property
    def sequence(self) -> int:
        return self._number(4, 4)

    @property
    def acknowledged(self) -> int:
        return self._number(8, 4)

    def _number(self, offset: int, size: int) -> int:
        return int.from_bytes(self.data[self.start + offset : self.start + offset + size])


def parse(data: bytes) -> Packet:
    if data[0] >> 4 == 4:
        protocol, source, target, start = data[9], data[12:16], data[16:20], (data[0] & 15) * 4
    else:
        protocol, source, target, start = data[6], data[8:24], data[24:40], 40
    if protocol in (TCP, UDP):
        source_port, target_port = _PORTS.unpack_from(data, start)
    else:
        source_port, target_port = int.from_bytes(data[start + 4 : start + 6]), 0
    return Packet(data, protocol, Ends(source, source_port, target, target_port), start)


class Fragments:
    """Joins those of one kernel, which sends them in order."""

    def __init__(self) -> None:
        self._unfinished: dict[bytes, bytes] = {}

    def whole(self, data: bytes) -> bytes | None:
        """Returns the packet that this one is or completes. The lengths in its IP header may be wrong."""
        if data[0] >> 4 == 4:
            if not (place := int.from_bytes(data[6:8]) & 0x3FFF):
                return data
            start, key, offset = (data[0] & 15) * 4, data[4:6] + data[12:20], (place & 0x1FFF) * 8
            header, is_last = data[:start], not place & 0x2000
        elif data[6] != _FRAGMENT_6:
            return data
        else:
            start, key, offset = 48, data[8:40] + data[44:48], int.from_bytes(data[42:44]) & ~7
            header, is_last = data[:6] + data[40:41] + data[7:40], not data[43] & 1
        if len(before := self._unfinished.pop(key, b"")) != offset:
            return None
        if is_last:
            return header + before + data[start:]
        if len(self._unfinished) >= _MOST_UNFINISHED:
            del self._unfinished[next(iter(self._unfinished))]
        self._unfinished[key] = before + data[start:]
        return None


def in_fragments(data: bytes, number: int) -> list[bytes]:
    """The longest packets of IPv6 exceed even the loopback's MTU. `number` tells them apart."""
    if len(data) <= 2**16:
        return [data]
    fragments, body = [], data[40:]
    for offset in range(0, len(body), _FRAGMENT_BYTES):
        part, has_more = body[offset : offset + _FRAGMENT_BYTES], offset + _FRAGMENT_BYTES < len(body)
        header = data[:4] + struct.pack("!HB", 8 + len(part), _FRAGMENT_6) + data[7:40]
        fragments.append(header + struct.pack("!BxHI", data[6], offset | has_more, number % 2**32) + part)
    return fragments


def turned(packet: Packet, source_port: int, target_port: int) -> bytes:
    """The same TCP segment, from its target to its source. Swapping addresses changes no checksum."""
    start, ends, header = packet.start, packet.ends, bytearray(packet.data[: packet.start + 18])
    at = 12 if len(ends.source) == 4 else 8
    header[at : at + 2 * len(ends.source)] = ends.target + ends.source
    _PORTS.pack_into(header, start, source_port, target_port)
    change = ends.source_port + ends.target_port - source_port - target_port
    header[start + 16 :] = ((int.from_bytes(header[start + 16 :]) + change) % 0xFFFF).to_bytes(2)
    return bytes(header) + memoryview(packet.data)[start + 18 :]


def datagram(protocol: int, ends: Ends, payload: bytes) -> bytes:
    if protocol != UDP:
        ping = payload[:2] + bytes(2) + (ends.source_port or ends.target_port).to_bytes(2) + payload[6:]
        return _packet(ends, protocol, ping, checksum_at=2)
    header = struct.pack("!HHHH", ends.source_port, ends.target_port, 8 + len(payload), 0)
    return _packet(ends, UDP, header + payload, checksum_at=6)


def refusal(asked: Packet, error: int | None) -> bytes:
    """What makes the sender's call fail as the machine's own has."""
    back = asked.ends.back
    if asked.protocol == TCP and error in (errno.ECONNREFUSED, errno.ECONNRESET):
        numbers = (0, (asked.sequence + 1) % 2**32, 5 << 4, RST | ACK)
        reset = struct.pack("!HHIIBB6x", back.source_port, back.target_port, *numbers)
        return _packet(back, TCP, reset, checksum_at=16)
    code_4, code_6 = _UNREACHABLE.get(error or 0, _PROHIBITED)
    quoted = bytes(6) + asked.data[: asked.start + 64]
    if back.family == socket.AF_INET:
        return _packet(back, ICMP, bytes([3, code_4]) + quoted, checksum_at=2)
    return _packet(back, ICMP_6, bytes([1, code_6]) + quoted, checksum_at=2)


def opening_behind(reset: Packet) -> Packet:
    """Returns as much of the segment that `reset` refuses as it takes to refuse it in another way."""
    ends = reset.ends.back
    segment = struct.pack("!HHI12x", ends.source_port, ends.target_port, (reset.acknowledged - 1) % 2**32)
    return parse(_packet(ends, TCP, segment, checksum_at=16))


def _packet(ends: Ends, protocol: int, body: bytes, *, checksum_at: int) -> bytes:
    addresses = ends.source + ends.target
    covered = b"" if protocol == ICMP else addresses + struct.pack("!HH", protocol, len(body))
    body = body[:checksum_at] + _checksum(covered + body) + body[checksum_at + 2 :]
    if ends.family == socket.AF_INET6:
        return _OWN_6 + struct.pack("!HBB", len(body), protocol, HOPS) + addresses + body
    header = struct.pack("!BxH4sBB", 0x45, 20 + len(body), _OWN_4, HOPS, protocol)
    return header + _checksum(header + addresses) + addresses + body


def _checksum(data: bytes) -> bytes:
    """The sum of 16-bit words with carries is the remainder of the whole number by 0xFFFF."""
    return (0xFFFF - int.from_bytes(data + bytes(len(data) % 2)) % 0xFFFF).to_bytes(2)
