"""Carries a job's UDP and pings, to the machine's services and to the outside alike.

Each socket of the job gets one of the machine, for as long as it is open. That one is not connected, since an
answer may come from any address. The machine chooses its port, so that two jobs never have the same.
"""

import contextlib
import errno
import select
import socket
import sys
from typing import NamedTuple

from tollgate.worker.reaper.inside import Inside
from tollgate.worker.reaper.interfaces import Link
from tollgate.worker.reaper.loop import Loop
from tollgate.worker.reaper.packets import UDP, Ends, datagram, parse, refusal
from tollgate.worker.reaper.services import CARRIERS_SEND_BUFFER, Ports, is_withheld

DATAGRAM_BYTES, BURST_BYTES = 2**16, 2**23
# The sockets that the job has closed are looked for once there are so many, and again whenever they double.
FIRST_SWEEP = 256
# With this option, a socket that is not connected learns of refusals too.
_TELL_OF_ERRORS: dict[int, tuple[int, int]] = {
    socket.AF_INET: (socket.IPPROTO_IP, 11),
    socket.AF_INET6: (socket.IPPROTO_IPV6, 25),
}
# A datagram that meets one of these is lost, as it may be on any network.
_MERE_LOSSES = (errno.EAGAIN, errno.ENOBUFS, errno.EMSGSIZE)
TO_MANY = "multicast or broadcast beyond the job"


class _Sender(NamedTuple):
    protocol: int
    host: bytes
    port: int
    # If not, the machine chooses the address that it sends from.
    keeps_host: bool


def make_room_for_bursts(receiver: socket.socket) -> None:
    """It gets as much as the machine allows any socket."""
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BURST_BYTES)


def carrier_socket(family: int, protocol: int = UDP) -> socket.socket:
    """Returns a socket for datagrams that no job takes for a service."""
    carrier = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, protocol)
    # The kernel doubles the size.
    carrier.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CARRIERS_SEND_BUFFER // 2)
    return carrier


class Datagrams:
    def __init__(self, loop: Loop, inside: Inside, only_ports: Ports) -> None:
        self._loop, self._inside, self._only_ports = loop, inside, only_ports
        self._carriers: dict[_Sender, socket.socket] = {}
        self._sweep_at = FIRST_SWEEP

    def send(self, protocol: int, ends: Ends, payload: bytes, link: Link, *, is_local: bool) -> None:
        keeps_host = is_local or ends.source not in link.usual_sources
        sender = _Sender(protocol, ends.source, ends.source_port, keeps_host)
        if is_withheld(ends.family, ends.address, self._only_ports):
            self._refuse(protocol, ends, payload, link, errno.ECONNREFUSED)
            return
        carrier = self._carriers.get(sender) or self._open(sender, ends, link)
        while True:
            try:
                carrier.sendto(payload, ends.address_on(link.on_machine))
                return
            except OSError as error:
                if error.errno == errno.EACCES and ends.family == socket.AF_INET:
                    self._inside.limits_met.add(TO_MANY)
                # The error may be an earlier datagram's.
                if not self._pass_errors_on(sender, carrier, link):
                    self._refuse(protocol, ends, payload, link, error.errno)
                    return

    def sweep(self) -> None:
        in_use = self._inside.datagram_ports()
        for sender in [each for each in self._carriers if each.port not in in_use]:
            self._loop.close(self._carriers.pop(sender))
        self._sweep_at = max(FIRST_SWEEP, 2 * len(self._carriers))

    def _open(self, sender: _Sender, ends: Ends, link: Link) -> socket.socket:
        if len(self._carriers) >= self._sweep_at:
            self.sweep()
        self._carriers[sender] = carrier = carrier_socket(ends.family, sender.protocol)
        carrier.setsockopt(*_TELL_OF_ERRORS[ends.family], 1)
        if ends.family == socket.AF_INET6:
            carrier.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
        make_room_for_bursts(carrier)
        if sender.keeps_host:
            # The machine may have lost the address since the job began.
            with contextlib.suppress(OSError):
                carrier.bind(ends._replace(source_port=0).back.address_on(link.on_machine))
        self._loop.watch(carrier, lambda events: self._pass_answer_on(sender, carrier, link, events))
        return carrier

    def _pass_answer_on(self, sender: _Sender, carrier: socket.socket, link: Link, events: int) -> bool:
        if events & select.EPOLLERR:
            self._pass_errors_on(sender, carrier, link)
        try:
            payload, (host, port, *_) = carrier.recvfrom(DATAGRAM_BYTES)
        except OSError:
            return False
        ends = Ends(packed_host(host), port, sender.host, sender.port)
        self._inside.deliver(datagram(sender.protocol, ends, payload), link)
        return True

    def _pass_errors_on(self, sender: _Sender, carrier: socket.socket, link: Link) -> bool:
        """Returns whether there was one that an earlier datagram had met on its way."""
        found = False
        with contextlib.suppress(BlockingIOError):
            while True:
                payload, [(_, _, facts)], _, target = carrier.recvmsg(64, 256, socket.MSG_ERRQUEUE)
                # The others are from the machine itself, and the call that met them has failed already.
                if facts[4] > 1:
                    ends, found = Ends(sender.host, sender.port, packed_host(target[0]), target[1]), True
                    self._refuse(
                        sender.protocol, ends, payload, link, int.from_bytes(facts[:4], sys.byteorder)
                    )
        return found

    def _refuse(self, protocol: int, ends: Ends, payload: bytes, link: Link, error: int | None) -> None:
        if error not in _MERE_LOSSES:
            self._inside.deliver(refusal(parse(datagram(protocol, ends, payload[:64])), error), link)


def packed_host(host: str) -> bytes:
    """An address of IPv4 is returned as such, even from a socket of IPv6."""
    plain = host.removeprefix("::ffff:") if "." in host else host.partition("%")[0]
    return socket.inet_pton(socket.AF_INET6 if ":" in plain else socket.AF_INET, plain)
