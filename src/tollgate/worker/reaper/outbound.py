"""Carries a sealed job's TCP to the outside, through ordinary sockets of the machine.

It implements no TCP. Each segment that the job sends out is turned round to a listener in the job's own
network, and that listener's answers are turned back. So the kernel has both ends of the connection, and its
bytes are copied to another. See journal/sealed-jobs.md.
"""

import errno
import itertools
import os
import socket
import time

from tollgate.worker.reaper.inside import Inside
from tollgate.worker.reaper.interfaces import Link
from tollgate.worker.reaper.packets import ACK, FIN, RST, SYN, Ends, Packet, refusal, turned
from tollgate.worker.reaper.services import Ports, is_withheld
from tollgate.worker.reaper.streams import Streams, caller_from

ETHERNET_KINDS = {4: b"\x08\x00", 6: b"\x86\xdd"}
# To the listener, each connection comes from a port that stands for it.
STAND_IN_PORTS = range(1024, 2**16)
# A router may forget a connection that has been silent for a few minutes.
KEEPALIVE_SECONDS = 60
# The most that the kernel allows. The job's own count then decides when a silent server is given up.
MOST_PROBES = 127


class _Connection:
    def __init__(self, opening: Packet, link: Link, port: int, machine: socket.socket) -> None:
        self.opening, self.link, self.port, self.machine = opening, link, port, machine
        self.is_connected = self.is_accepted = self.has_ended = False
        # The ports of the ends that have said all.
        self.finished: set[int] = set()
        # What the listener last acknowledged, and when.
        self.acknowledged, self.heard_at = -1, 0.0

    def note(self, segment: Packet) -> None:
        if segment.flags & FIN:
            self.finished.add(segment.ends.source_port)
        self.has_ended |= bool(segment.flags & RST) or len(self.finished) == 2

    def give(self, packet: bytes) -> None:
        os.writev(self.link.tap.fileno(), [self.link.mac * 2 + ETHERNET_KINDS[packet[0] >> 4], packet])


class Outbound:
    def __init__(self, streams: Streams, inside: Inside, only_ports: Ports) -> None:
        self._streams, self._loop, self._only_ports = streams, streams.loop, only_ports
        self._listener = inside.run(_open_listener)
        self._listeners_port = self._listener.getsockname()[1]
        # One that has ended stays until its port is needed, since its last segments may be repeated.
        self._by_ends: dict[Ends, _Connection] = {}
        self._by_port: dict[int, _Connection] = {}
        self._ports = itertools.cycle(STAND_IN_PORTS)
        self._listener.setblocking(False)
        self._loop.watch(self._listener, self._accept)

    def take(self, segment: Packet, link: Link) -> None:
        if segment.ends.source_port != self._listeners_port:
            self._take_jobs_segment(segment, link)
        elif connection := self._by_port.get(segment.ends.target_port):
            connection.note(segment)
            connection.acknowledged, connection.heard_at = segment.acknowledged, time.monotonic()
            ends = connection.opening.ends
            connection.give(turned(segment, ends.target_port, ends.source_port))

    def _take_jobs_segment(self, segment: Packet, link: Link) -> None:
        connection = self._by_ends.get(segment.ends)
        is_opening = segment.flags & (SYN | ACK) == SYN
        is_repeated = (
            connection and connection.opening.sequence == segment.sequence and not connection.has_ended
        )
        if is_opening and not is_repeated:
            self._open(segment, link)
        elif connection and connection.is_connected:
            connection.note(segment)
            is_probe = segment.flags == ACK and (segment.sequence + 1) % 2**32 == connection.acknowledged
            if not is_probe or _probe_likewise(connection):
                connection.give(turned(segment, connection.port, self._listeners_port))
            # The job gave up before the machine's socket had connected.
            is_given_up = (
                segment.flags & RST and segment.sequence == (connection.opening.sequence + 1) % 2**32
            )
            if is_given_up and not connection.is_accepted:
                connection.is_connected = False
                self._loop.close(connection.machine)

    def _open(self, opening: Packet, link: Link) -> None:
        """The job's own call waits meanwhile, and ends as the machine's does."""

        def answer(error: int) -> None:
            if not error:
                connection.is_connected = True
                connection.give(turned(opening, port, self._listeners_port))
                return
            self._loop.close(machine)
            connection.has_ended = True
            if error != errno.ETIMEDOUT:
                connection.give(refusal(opening, error))

        ports = itertools.islice(self._ports, len(STAND_IN_PORTS))
        port = next((each for each in ports if each not in self._by_port or self._by_port[each].has_ended), 0)
        if not port:
            raise OSError(f"the job has {len(STAND_IN_PORTS)} connections to the outside")
        if (earlier := self._by_port.get(port)) and self._by_ends.get(earlier.opening.ends) is earlier:
            del self._by_ends[earlier.opening.ends]
        ends = opening.ends
        source = None if ends.source in link.usual_sources else ends.back.address_on(link.on_machine)
        machine = caller_from(ends.family, source)
        _keep_alive(machine, KEEPALIVE_SECONDS)
        self._by_port[port] = self._by_ends[ends] = connection = _Connection(opening, link, port, machine)
        if is_withheld(ends.family, ends.address, self._only_ports):
            answer(errno.ECONNREFUSED)
        else:
            self._loop.connect(machine, ends.address_on(link.on_machine), answer)

    def _accept(self, _: int) -> bool:
        job, (_, port, *_rest) = self._listener.accept()
        if (connection := self._by_port.get(port)) and connection.is_connected and not connection.is_accepted:
            connection.is_accepted = True
            self._streams.join(job, connection.machine)
        else:
            job.close()
        return True


def _open_listener() -> socket.socket:
    if socket.has_dualstack_ipv6():
        return socket.create_server(("::", 0), family=socket.AF_INET6, backlog=2**16, dualstack_ipv6=True)
    return socket.create_server(("", 0), backlog=2**16)


def _probe_likewise(connection: _Connection) -> bool:
    """Has the machine send a keepalive, as the job just has. Returns whether the server still answers."""
    # It may have ended, or been handed over.
    if (machine := connection.machine).fileno() < 0:
        return True
    unanswered = machine.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)[3]
    # One may just be on its way.
    if unanswered > 1:
        return False
    machine.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, MOST_PROBES)
    _keep_alive(machine, min(max(round(time.monotonic() - connection.heard_at), 1), KEEPALIVE_SECONDS))
    return True


def _keep_alive(machine: socket.socket, seconds: int) -> None:
    machine.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPINTVL, socket.TCP_KEEPIDLE):
        machine.setsockopt(socket.IPPROTO_TCP, option, seconds)
