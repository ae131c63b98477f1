"""Carries a sealed job's TCP, UDP and pings to the outside, through ordinary sockets of the machine.

It implements no TCP. Each segment that the job sends out is turned round to a listener in the job's own
network, and that listener's answers are turned back. So the kernel has both ends of the connection, and its
bytes are copied to another. See journal/sealed-jobs.md.
"""

import contextlib
import errno
import itertools
import os
import select
import socket
import struct
import threading
from collections import OrderedDict
from typing import NamedTuple

from tollgate.worker.reaper.relay import in_background, join_ends, make_room_for_bursts, still_sending
from tollgate.worker.reaper.services import Ports, is_withheld

SYN, RST, ACK = 0x02, 0x04, 0x10
HOPS = 64
_PORTS = struct.Struct("!HH")
# ICMP's codes for a destination that can't be reached, under IPv4 and IPv6.
_UNREACHABLE = {errno.ENETUNREACH: (0, 0), errno.EHOSTUNREACH: (1, 3), errno.ECONNREFUSED: (3, 4)}
_PROHIBITED = (10, 1)
_PINGS = ((socket.IPPROTO_ICMP, 8), (socket.IPPROTO_ICMPV6, 128))

PACKET_BYTES = 2**16
LARGEST_DATAGRAM = 65507
ETHERNET_BYTES, ETHERNET_KINDS = 14, {4: b"\x08\x00", 6: b"\x86\xdd"}
# A connection has two. Beyond that many, the job's next one waits as for a busy server.
MOST_THREADS = 8192
# To the listener, each connection comes from a port that stands for it.
STAND_IN_PORTS = range(1024, 2**16)
# Beyond that many, the socket of the longest silence is closed.
MOST_UDP_FLOWS = 1024
# So many packets are passed on before anything else is looked at.
BURST = 64
# A router may forget a connection that has been silent for a few minutes.
KEEPALIVE_SECONDS = 60
Ends = tuple[bytes, int, bytes, int]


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

    def address_on(self, link: int) -> tuple[str, int] | tuple[str, int, int, int]:
        """An IPv6 address such as `fe80::1` needs its link. For any other, the kernel ignores that."""
        return self.address if self.family == socket.AF_INET else (*self.address, 0, link)

    @property
    def payload(self) -> bytes:
        """What a socket for datagrams takes."""
        return self.data[self.start + 8 :] if self.protocol == socket.IPPROTO_UDP else self.data[self.start :]

    def shortened(self) -> "Packet":
        """Returns as much of the packet as it takes to answer it, or to refuse it."""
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


class _Connection:
    def __init__(self, opening: Packet, port: int) -> None:
        self.opening, self.port = opening.shortened(), port
        # The machine's socket, from when it has connected until the listener's end is accepted.
        self.server: socket.socket | None = None
        self.is_connected = self.has_ended = False


def open_listener() -> socket.socket:
    """Listens in the calling thread's network."""
    if socket.has_dualstack_ipv6():
        return socket.create_server(
            ("::", 0), family=socket.AF_INET6, backlog=MOST_THREADS, dualstack_ipv6=True
        )
    return socket.create_server(("", 0), backlog=MOST_THREADS)


class Outbound:
    """Its thread must be in the machine's network. `tap` and `listener` are in the job's.

    `mac` and `link` are of the machine's interface that the job's imitates.
    """

    def __init__(
        self, tap: int, mac: bytes, link: int, listener: socket.socket, only_ports: Ports = None
    ) -> None:
        self._link, self._only_ports = link, only_ports
        self._tap, self._mac, self._listener = tap, mac, listener
        self._listeners_port = listener.getsockname()[1]
        # One that has ended stays until its port is needed, since the job may still be reading.
        self._by_ends: dict[Ends, _Connection] = {}
        self._by_port: dict[int, _Connection] = {}
        self._ports = itertools.cycle(STAND_IN_PORTS)
        self._flows: OrderedDict[Ends, socket.socket] = OrderedDict()
        self._askers: dict[int, tuple[Packet, socket.socket]] = {}
        self._ready = select.epoll()
        os.set_blocking(tap, False)
        listener.setblocking(False)
        for each in (tap, listener):
            self._ready.register(each, select.EPOLLIN)

    def fileno(self) -> int:
        """It is readable when `serve` has work."""
        return self._ready.fileno()

    def serve(self) -> None:
        for descriptor, _ in self._ready.poll(0):
            with contextlib.suppress(BlockingIOError):
                for _ in range(BURST):
                    if descriptor == self._tap:
                        self._take(os.read(self._tap, PACKET_BYTES))
                    elif descriptor == self._listener.fileno():
                        self._accept()
                    elif descriptor in self._askers:
                        self._return_datagram(*self._askers[descriptor])

    def _give(self, packet: bytes) -> None:
        os.writev(self._tap, [self._mac * 2 + ETHERNET_KINDS[packet[0] >> 4], packet])

    def _take(self, frame: bytes) -> None:
        is_ip = frame[ETHERNET_BYTES - 2 : ETHERNET_BYTES] in ETHERNET_KINDS.values()
        if not (is_ip and (packet := parse(frame[ETHERNET_BYTES:]))):
            return
        if packet.protocol != socket.IPPROTO_TCP:
            self._send_datagram(packet)
        elif packet.source_port != self._listeners_port:
            self._take_jobs_segment(packet)
        elif connection := self._by_port.get(packet.target_port):
            opening = connection.opening
            self._give(turned(packet, opening.target_port, opening.source_port))

    def _take_jobs_segment(self, packet: Packet) -> None:
        connection = self._by_ends.get(packet.ends)
        is_opening = packet.flags & (SYN | ACK) == SYN
        is_repeated = (
            connection and connection.opening.sequence == packet.sequence and not connection.has_ended
        )
        if is_opening and not is_repeated:
            self._open(packet)
        elif connection and connection.is_connected:
            self._give(turned(packet, connection.port, self._listeners_port))
            # The job gave up before the machine's socket had connected.
            if packet.flags & RST and connection.server and packet.sequence == _after(connection.opening):
                connection.server.close()
                connection.server, connection.has_ended = None, True

    def _open(self, opening: Packet) -> None:
        if threading.active_count() >= MOST_THREADS:
            return
        for port in itertools.islice(self._ports, len(STAND_IN_PORTS)):
            if not (earlier := self._by_port.get(port)) or earlier.has_ended:
                if earlier and self._by_ends.get(earlier.opening.ends) is earlier:
                    del self._by_ends[earlier.opening.ends]
                self._by_port[port] = self._by_ends[opening.ends] = connection = _Connection(opening, port)
                in_background(self._connect, connection, opening)
                return

    def _connect(self, connection: _Connection, opening: Packet) -> None:
        """The job's own call waits meanwhile, and ends as this one does."""
        server = _kept_alive(socket.socket(opening.family))
        is_refused = is_withheld(opening.family, opening.address, self._only_ports)
        if error := errno.ECONNREFUSED if is_refused else server.connect_ex(opening.address_on(self._link)):
            server.close()
            connection.has_ended = True
            if error != errno.ETIMEDOUT:
                self._give(refusal(opening, error))
            return
        connection.server = server
        connection.is_connected = True
        self._give(turned(opening, connection.port, self._listeners_port))

    def _accept(self) -> None:
        with contextlib.suppress(ConnectionError):
            client, (_, port, *_) = self._listener.accept()
            if (connection := self._by_port.get(port)) and (server := connection.server):
                connection.server = None
                in_background(_carry, connection, still_sending(client), server)
            else:
                client.close()

    def _send_datagram(self, packet: Packet) -> None:
        try:
            if not (sender := self._flows.get(packet.ends)):
                sender = self._begin_flow(packet)
            self._flows.move_to_end(packet.ends)
            sender.send(packet.payload)
        except BlockingIOError:
            pass
        except OSError as error:
            self._give(refusal(packet, error.errno))

    def _begin_flow(self, packet: Packet) -> socket.socket:
        """The machine chooses the port, so that two jobs never have the same."""
        if is_withheld(packet.family, packet.address, self._only_ports):
            raise OSError(errno.ECONNREFUSED, "a try does not reach the machine's services")
        if len(self._flows) >= MOST_UDP_FLOWS:
            with self._flows.popitem(last=False)[1] as oldest:
                del self._askers[oldest.fileno()]
        sender = socket.socket(packet.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, packet.protocol)
        sender.connect(packet.address_on(self._link))
        make_room_for_bursts(sender)
        self._flows[packet.ends], self._askers[sender.fileno()] = sender, (packet.shortened(), sender)
        self._ready.register(sender, select.EPOLLIN)
        return sender

    def _return_datagram(self, asked: Packet, sender: socket.socket) -> None:
        try:
            answer = datagram_for(asked, sender.recv(LARGEST_DATAGRAM))
        except BlockingIOError:
            raise
        except OSError as error:
            answer = refusal(asked, error.errno)
        self._flows.move_to_end(asked.ends)
        self._give(answer)


def _kept_alive(server: socket.socket) -> socket.socket:
    """The job's own keepalives are answered inside its network, and so never leave the machine."""
    server.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        server.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_SECONDS)
    return server


def _after(opening: Packet) -> int:
    return (opening.sequence + 1) % 2**32


def _carry(connection: _Connection, client: socket.socket, server: socket.socket) -> None:
    with client, server:
        join_ends(client, server)
    connection.has_ended = True
