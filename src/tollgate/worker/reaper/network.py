"""Connects a sealed job's network to the outside, and to the machine's services.

One process, the keeper, does both. It stays outside the sandbox, where the job can neither see nor signal it.
If it can't carry something, it ends, since a call that went unserved would pass for the job's own failure.
"""

import contextlib
import errno
import gc
import os
import resource
import select
import signal
import socket
import time
from functools import partial

from tollgate.worker.reaper.datagrams import TO_MANY, Datagrams
from tollgate.worker.reaper.inside import Inside
from tollgate.worker.reaper.interfaces import Link
from tollgate.worker.reaper.loop import Loop
from tollgate.worker.reaper.mounter import check, libc
from tollgate.worker.reaper.namespaces import join, owner_unless_ours
from tollgate.worker.reaper.outbound import ETHERNET_KINDS, Outbound
from tollgate.worker.reaper.packets import ICMP, ICMP_6, TCP, UDP, Fragments, parse, refusal
from tollgate.worker.reaper.relay import Relay
from tollgate.worker.reaper.services import Ports, abstract_services, port_services
from tollgate.worker.reaper.streams import Streams

ANSWER_SECONDS = 60
# A service that starts during a job gets its stand-in this much later at most.
POLL_SECONDS = 0.25
# What a job has sent just before its end gets this long to leave.
DRAIN_SECONDS, DRAIN_POLL_SECONDS = 2.0, 0.002
# These are for the descriptors that the loop does not hold.
SPARE_DESCRIPTORS = 48
READY, ENDING = b"ready", b"ending"
REMEDY = "With `sealed = false`, a job has the machine's own network"
CLONE_NEWIPC = 0x08000000
FRAME_BYTES, ETHERNET_BYTES = 2**17, 14
_LOOPBACKS_MAC = bytes(6)


class Network:
    """The network of the sandbox whose first process is `init`. The caller must always call `close`.

    `account` has the ids of the job's user and group, if that is not the worker's account. A try has
    `only_ports`: it reaches no other service of the machine, but for its name server.
    """

    def __init__(self, init: int, account: tuple[int, int] | None = None, only_ports: Ports = None) -> None:
        # What `close` has learnt, for the job's log.
        self.last_words = b""
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._keeper = os.fork()
            if not self._keeper:
                _keep_until_closed(theirs, init, account, only_ports)

    def why_not_ready(self) -> str | None:
        """Waits until it is ready, or has failed."""
        if not select.select([self._line], [], [], ANSWER_SECONDS)[0]:
            return f"it was not ready within {ANSWER_SECONDS} s"
        answer = self._line.recv(4096)
        return None if answer == READY else answer.decode(errors="replace") or "its keeper died"

    def close(self) -> bool:
        """Returns whether the keeper has served until now."""
        answer = b""
        with self._line, contextlib.suppress(OSError):
            self._line.shutdown(socket.SHUT_WR)
            if select.select([self._line], [], [], ANSWER_SECONDS)[0]:
                answer = self._line.recv(4096)
                select.select([self._line], [], [], DRAIN_SECONDS)
        # A keeper that the caller has reaped has no id any more.
        with contextlib.suppress(ChildProcessError):
            if not os.waitpid(self._keeper, os.WNOHANG)[0]:
                os.kill(self._keeper, signal.SIGKILL)
                os.waitpid(self._keeper, 0)
        if answer.startswith(ENDING):
            self.last_words = answer.removeprefix(ENDING)
            return True
        cause = answer.decode(errors="replace") or "its keeper died"
        self.last_words = f"[tollgate: the job's network failed: {cause}. {REMEDY}]\n".encode()
        return False


def _keep_until_closed(
    line: socket.socket, init: int, account: tuple[int, int] | None, only_ports: Ports
) -> None:
    """Runs in a new process, and ends that process."""
    try:
        os.setsid()
        signal.set_wakeup_fd(-1)
        for number in (signal.SIGCHLD, signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            signal.signal(number, signal.SIG_DFL)
        # The caller's pipes and locks must end with the caller. None of its objects may close a new file.
        gc.freeze()
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        nothing = os.open(os.devnull, os.O_RDWR)
        for descriptor in map(int, os.listdir("/proc/self/fd")):  # noqa: PTH208
            if descriptor not in (line.fileno(), nothing):
                os.dup2(nothing, descriptor, inheritable=False)
        _Keeper(line, init, account, only_ports).serve()
    except Exception as error:
        line.send(str(error).encode(errors="replace")[:4096])
    finally:
        os._exit(1)


class _Keeper:
    def __init__(
        self, line: socket.socket, init: int, account: tuple[int, int] | None, only_ports: Ports
    ) -> None:
        self._line, self._only_ports = line, only_ports
        # Such a service would take the job for the worker.
        self._has_abstract_sockets = not account and only_ports is None
        self._most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._has_ended = False
        network = os.open(f"/proc/{init}/ns/net", os.O_RDONLY)
        if (owner := owner_unless_ours(network)) is not None:
            join(owner)
        # By that, the git server of `up` knows a job's connection.
        check(libc.unshare(CLONE_NEWIPC), "unshare")
        self._inside, self._loop, self._fragments = Inside(network), Loop(), Fragments()
        if account:
            # The machine's sockets are then the job's own to a firewall.
            libc.setfsgid(account[1])
            libc.setfsuid(account[0])
        self._streams = Streams(self._loop)
        self._datagrams = Datagrams(self._loop, self._inside, only_ports)
        self._outbound = Outbound(self._streams, self._inside, only_ports)
        self._relay = Relay(self._streams, self._datagrams, self._inside, only_ports)
        self._loop.make_room = self._make_room
        self._loop.watch(line, self._note_the_end)
        for link in self._inside.links:
            self._loop.watch(link.tap, partial(self._take_frame, link))

    def serve(self) -> None:
        self._offer_services()
        self._line.send(READY)
        poll_at = time.monotonic() + POLL_SECONDS
        while not self._has_ended:
            self._loop.turn(POLL_SECONDS)
            if time.monotonic() >= poll_at:
                self._streams.check_carriers()
                self._offer_services()
                poll_at = time.monotonic() + POLL_SECONDS
        self._streams.check_carriers()
        limits = sorted(self._inside.limits_met)
        notes = "".join(f"[tollgate: a seal does not carry {each}. {REMEDY}]\n" for each in limits)
        self._line.send(ENDING + notes.encode())
        self._drain()

    def _offer_services(self) -> None:
        self._inside.divert_refusals()
        abstract = abstract_services() if self._has_abstract_sockets else set()
        self._relay.offer(abstract | port_services(self._only_ports))

    def _note_the_end(self, _: int) -> None:
        self._has_ended = True
        self._loop.watch(self._line)

    def _drain(self) -> None:
        give_up_at = time.monotonic() + DRAIN_SECONDS
        while (self._loop.turn(0) or self._streams.sending) and time.monotonic() < give_up_at:
            self._loop.turn(DRAIN_POLL_SECONDS)

    def _make_room(self) -> None:
        room = self._most_descriptors - SPARE_DESCRIPTORS
        if len(self._loop.ends) >= room:
            self._datagrams.sweep()
            if self._streams.open and len(self._loop.ends) > room // 2:
                self._streams.hand_over(self._line, self._carry_what_is_open)
            if len(self._loop.ends) >= room:
                raise OSError(f"it needs more than the worker's limit of {self._most_descriptors} open files")

    def _carry_what_is_open(self) -> None:
        while self._streams.open and not self._has_ended:
            self._loop.turn(POLL_SECONDS)
        self._drain()

    def _take_frame(self, link: Link, _: int) -> bool:
        frame = os.read(link.tap.fileno(), FRAME_BYTES)
        is_ip = frame[ETHERNET_BYTES - 2 : ETHERNET_BYTES] in ETHERNET_KINDS.values()
        if not (is_ip and (data := self._fragments.whole(frame[ETHERNET_BYTES:]))):
            return True
        packet = parse(data)
        if frame.startswith(_LOOPBACKS_MAC):
            self._relay.take_refusal(packet)
        elif packet.ends.is_to_group:
            if packet.protocol == UDP:
                self._inside.limits_met.add(TO_MANY)
        elif packet.protocol == TCP:
            self._outbound.take(packet, link)
        elif packet.is_datagram:
            self._datagrams.send(packet.protocol, packet.ends, packet.payload, link, is_local=False)
        elif packet.protocol not in (ICMP, ICMP_6):
            self._inside.limits_met.add("any protocol but TCP, UDP and ping")
            self._inside.deliver(refusal(packet, errno.EPERM), link)
        return True
