"""Carries a sealed job's TCP, UDP and pings to the outside, through ordinary sockets of the machine.

It implements no TCP. Each segment that the job sends out is turned round to a listener in the job's own
network, and that listener's answers are turned back. So the kernel has both ends of the connection, and its
bytes are copied to another. See journal/sealed-jobs.md.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import errno
import itertools
import os
import select
import socket
import threading
from collections import OrderedDict

from tollgate.worker.sandbox.packets import ACK, RST, SYN, Packet, datagram_for, parse, refusal, turned
from tollgate.worker.sandbox.relay import in_background, join_ends, make_room_for_bursts, still_sending
from tollgate.worker.sandbox.services import Ports, is_withheld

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
Ends = tuple[bytes, int, bytes, int]


class _Connection:
    def __init__(self, opening: Packet, port: int) -> None:
        self.opening, self.port = opening.shortened(), port
        # The machine's socket, from when it has connected until the listener's end is accepted.
        self.server: socket.socket | None = None
        self.is_connected = self.has_ended = False


def open_listener() -> socket.socket:
    """In the calling thread's network."""
    if socket.has_dualstack_ipv6():
        return socket.create_server(
            ("::", 0), family=socket.AF_INET6, backlog=MOST_THREADS, dualstack_ipv6=True
        )
    return socket.create_server(("", 0), backlog=MOST_THREADS)


class Outbound:
    """Its thread must be in the machine's network. `tap` and `listener` are in the job's."""

    def __init__(self, tap: int, mac: bytes, listener: socket.socket, only_ports: Ports = None) -> None:
        self._only_ports = only_ports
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
        server = socket.socket(opening.family)
        is_refused = is_withheld(opening.family, opening.address, self._only_ports)
        if error := errno.ECONNREFUSED if is_refused else server.connect_ex(opening.address):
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
        sender.connect(packet.address)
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


def _after(opening: Packet) -> int:
    return (opening.sequence + 1) % 2**32


def _carry(connection: _Connection, client: socket.socket, server: socket.socket) -> None:
    with client, server:
        join_ends(client, server)
    connection.has_ended = True
