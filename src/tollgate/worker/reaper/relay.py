"""Passes on what a job sends to the machine's own addresses, unless a server of the job takes it.

A stand-in listens in the job's network wherever a service of the machine does, so the job can't bind there.
Any other call is refused by the job's kernel, and the job hears of that only if the machine refuses it too.
"""

import contextlib
import errno
import socket
from collections import Counter
from functools import partial

from tollgate.worker.reaper.datagrams import (
    DATAGRAM_BYTES,
    Datagrams,
    carrier_socket,
    make_room_for_bursts,
    packed_host,
)
from tollgate.worker.reaper.inside import Inside
from tollgate.worker.reaper.interfaces import Link
from tollgate.worker.reaper.packets import TCP, UDP, Ends, Packet, opening_behind, parse, refusal
from tollgate.worker.reaper.services import DOCKER_PORTS, WITHHELD_PORTS, Ports, Service, is_withheld
from tollgate.worker.reaper.streams import Streams, caller_from, reset_on_close

IP_PKTINFO = 8
# While a service keeps so many calls waiting, the job's next ones wait in its stand-in's backlog.
MOST_CONNECTING = 32
_WAYS_TO_SHARE = (socket.SO_REUSEADDR, socket.SO_REUSEPORT)


class Relay:
    def __init__(self, streams: Streams, datagrams: Datagrams, inside: Inside, only_ports: Ports) -> None:
        self._streams, self._loop, self._datagrams = streams, streams.loop, datagrams
        self._inside, self._only_ports = inside, only_ports
        self._offered: set[Service] = set()
        self._stand_ins: dict[Service, socket.socket] = {}
        self._connecting = Counter[socket.socket]()
        # The refused calls that wait for the machine's answer, or are being joined to it.
        self._waiting: set[Ends] = set()

    def offer(self, services: set[Service]) -> None:
        """Stands in for exactly these, from now on."""
        for service in self._stand_ins.keys() - services:
            self._loop.close(self._stand_ins.pop(service))
        # A service on every address comes before one on a single address, which it covers.
        for service in sorted(
            services - self._offered, key=lambda each: each.address[0] not in ("0.0.0.0", "::")
        ):
            self._loop.make_room()
            stand_in = self._inside.run(partial(socket.socket, service.family, service.kind))
            if _listen_as(service, stand_in):
                self._stand_ins[service] = stand_in
                serve = self._pass_datagram if service.kind == socket.SOCK_DGRAM else self._accept
                self._loop.watch(stand_in, partial(serve, stand_in))
        self._offered = services

    def _accept(self, stand_in: socket.socket, _: int) -> bool:
        def join(error: int) -> None:
            self._connecting -= Counter([stand_in])
            if stand_in.fileno() >= 0:
                self._loop.watch(stand_in, partial(self._accept, stand_in))
            if not error:
                self._streams.join(job, machine)
                return
            self._streams.sending.remove(job)
            reset_on_close(job)
            self._loop.close(job)
            self._loop.close(machine)

        job, source = stand_in.accept()
        target = job.getsockname()
        if job.family == socket.AF_UNIX:
            machine = socket.socket(job.family, job.type)
        else:
            machine, target = caller_from(job.family, self._on_machine(source)), self._on_machine(target)
        self._loop.watch(job)
        self._streams.sending.add(job)
        self._connecting[stand_in] += 1
        if self._connecting[stand_in] >= MOST_CONNECTING:
            self._loop.watch(stand_in)
        self._loop.connect(machine, target, join)
        return True

    def _link_of(self, address: tuple[object, ...]) -> Link:
        """Only an address such as `fe80::1` names one."""
        links = self._inside.links
        return next((each for each in links if address[3:] == (each.in_job,)), links[0])

    def _on_machine(self, address: tuple[object, ...]) -> tuple[object, ...]:
        return (*address[:3], self._link_of(address).on_machine) if address[3:] else address

    def _pass_datagram(self, stand_in: socket.socket, _: int) -> bool:
        payload, extras, _, source = stand_in.recvmsg(DATAGRAM_BYTES, 256)
        facts = {level: data for level, _, data in extras}
        called = (
            facts[socket.IPPROTO_IP][4:8] if socket.IPPROTO_IP in facts else facts[socket.IPPROTO_IPV6][:16]
        )
        ends = Ends(packed_host(source[0]), source[1], called, stand_in.getsockname()[1])
        if not ends.is_to_group:
            self._datagrams.send(UDP, ends, payload, self._link_of(source), is_local=True)
        return True

    def take_refusal(self, refused: Packet) -> None:
        """The job's kernel has no socket for a call. Its caller hears of that only through `deliver`."""
        link = self._inside.links[0]
        if refused.ends.is_on_link:
            # Nothing tells which link the call was on.
            for each in self._inside.links:
                if refused.ends.target in each.addresses:
                    self._inside.deliver(refused.data, each)
            return
        if refused.protocol == TCP:
            self._call_again(opening_behind(refused), link)
            return
        asked = parse(refused.data[refused.start + 8 :])
        # It may be an answer of the machine, to a socket that the job has closed.
        if asked.protocol != UDP or asked.is_the_keepers:
            self._inside.deliver(refused.data, link)
        elif asked.is_whole:
            self._datagrams.send(UDP, asked.ends, asked.payload, link, is_local=True)
        else:
            self._inside.limits_met.add("a long datagram to a port that no socket of the machine has")
            self._inside.deliver(refused.data, link)

    def _call_again(self, opening: Packet, link: Link) -> None:
        ends = opening.ends

        def refuse(error: int) -> None:
            self._inside.deliver(refusal(opening, error), link)

        def answer(error: int) -> None:
            # The machine may give a call the very port that it calls, and so connect it to itself.
            if error or machine.getsockname()[:2] == ends.address:
                self._waiting.remove(ends)
                reset_on_close(machine)
                self._loop.close(machine)
                if error != errno.ETIMEDOUT:
                    refuse(error or errno.ECONNREFUSED)
                return
            job = self._inside.run(partial(socket.socket, ends.family))
            self._loop.watch(job)
            if self._bind_beside_stand_ins(job, ends, link):
                # Two sockets that call each other are connected, though neither listens.
                self._loop.connect(job, ends.back.address_on(link.in_job), partial(join, job))
            else:
                refuse(errno.ECONNREFUSED)
                join(job, errno.EADDRINUSE)

        def join(job: socket.socket, error: int) -> None:
            self._waiting.remove(ends)
            if error:
                self._loop.close(job)
                self._loop.close(machine)
            else:
                self._streams.join(job, machine)

        if ends.target_port in DOCKER_PORTS:
            self._inside.limits_met.add("a call to Docker's port")
        is_the_keepers = ends.back in self._waiting
        is_barred = is_withheld(ends.family, ends.address, self._only_ports)
        if is_the_keepers or is_barred or ends.target_port in WITHHELD_PORTS:
            refuse(errno.ECONNREFUSED)
        elif ends not in self._waiting:
            self._waiting.add(ends)
            machine = caller_from(ends.family, ends.back.address_on(link.on_machine))
            self._loop.connect(machine, ends.address_on(link.on_machine), answer)

    def _bind_beside_stand_ins(self, job: socket.socket, ends: Ends, link: Link) -> bool:
        """A service that had just started may have got a stand-in since the job called it."""
        sharing = [
            stand_in
            for (family, kind, address, _), stand_in in self._stand_ins.items()
            if family != socket.AF_UNIX and (kind, address[1]) == (socket.SOCK_STREAM, ends.target_port)
        ]
        job.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for each in (job, *sharing):
                each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
                stack.callback(each.setsockopt, socket.SOL_SOCKET, socket.SO_REUSEPORT, 0)
            job.bind(ends.address_on(link.in_job))
            return True
        return False


def _listen_as(service: Service, stand_in: socket.socket) -> bool:
    """It can't at an address that the job has taken, or does not have."""
    stand_in.setblocking(False)
    try:
        if service.kind == socket.SOCK_DGRAM:
            make_room_for_bursts(stand_in)
            stand_in.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
            if service.family == socket.AF_INET6:
                stand_in.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
            _bind_as(service, stand_in, [way for way in _WAYS_TO_SHARE if _is_shared(service, way)])
        else:
            _bind_as(service, stand_in, [socket.SO_REUSEADDR])
            stand_in.listen(socket.SOMAXCONN)
    except OSError:
        stand_in.close()
        return False
    return True


def _is_shared(service: Service, way: int) -> bool:
    """The kernel tells that only to one who tries."""
    with carrier_socket(service.family) as probe, contextlib.suppress(OSError):
        _bind_as(service, probe, [way])
        return True
    return False


def _bind_as(service: Service, end: socket.socket, options: list[int]) -> None:
    for option in options:
        end.setsockopt(socket.SOL_SOCKET, option, 1)
    if service.family == socket.AF_INET6:
        end.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, service.is_ipv6_only)
    end.bind(service.address)
