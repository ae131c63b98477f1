"""Connects a sealed job's network to the outside, and to the machine's services.

One process, the keeper, does both. It stays outside the sandbox, where the job can neither see nor signal it.
The job gets one interface, which looks like the machine's main one. So the machine's name and address lead to
the job's own servers, as they do in a clone.
"""

import contextlib
import fcntl
import gc
import os
import resource
import select
import signal
import socket
import struct
import sys
import threading
import time
from concurrent.futures.thread import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.reaper import netlink as netlink_module
from tollgate.worker.reaper.mounter import check, libc
from tollgate.worker.reaper.namespaces import join, owner_unless_ours
from tollgate.worker.reaper.outbound import Outbound, open_listener
from tollgate.worker.reaper.relay import Relay, is_sending, listen_as
from tollgate.worker.reaper.services import Ports, abstract_services, port_services

TUN = Path("/dev/net/tun")
# With packets this large, few pass through Python.
MTU, QUEUE_PACKETS = 65520, 4096
NEW_LINK, GET_LINK, NEW_ADDRESS, GET_ADDRESS, NEW_ROUTE, GET_ROUTE = 16, 18, 20, 22, 24, 26
LINK_MAC, LINK_MTU, LINK_QUEUE, ROUTE_TARGET, ROUTE_LINK, ROUTE_GATEWAY = 1, 4, 13, 1, 4, 5
# An address itself, its local end, and its broadcast address.
ADDRESS_PARTS = (1, 2, 4)
TUNSETIFF, IFF_TAP, IFF_NO_PI, IFF_UP, IFF_NOARP = 0x400454CA, 0x2, 0x1000, 0x1, 0x80
MAIN_TABLE, BOOT, UNICAST, ON_LINK, GLOBAL_SCOPE = 254, 3, 1, 4, 0
LOOPBACK, READY_AT_ONCE = 1, 2
_LINK, _ADDRESS, _ROUTE = struct.Struct("=2xHiII"), struct.Struct("=BBBBi"), struct.Struct("=BB2xBBBBI")
# Reserved for documentation. Only the route to them is looked up.
_FAR_AWAY: dict[int, str] = {socket.AF_INET: "198.51.100.1", socket.AF_INET6: "2001:db8::1"}
# For a machine whose main interface has none, as on a VPN.
_STAND_IN_MAC = bytes.fromhex("9a559a559a55")
# A new network would have the kernel's defaults. A container lets any account bind any port.
_SETTINGS = ("ipv4/ip_unprivileged_port_start", "ipv4/ip_local_port_range", "core/somaxconn")
_MAY_PING = "ipv4/ping_group_range"

ANSWER_SECONDS = 60
# A service that starts during a job is reached this much later at most.
POLL_SECONDS = 0.25
# What a job has sent just before its end gets this long to leave.
DRAIN_SECONDS, DRAIN_POLL_SECONDS = 2.0, 0.002
STACK_BYTES = 2**18
READY, ENDING = b"ready", b"ending"
CLONE_NEWIPC = 0x08000000


class _Address(NamedTuple):
    family: int
    prefix: int
    scope: int
    link: int
    parts: dict[int, bytes]


class MainInterface:
    """Make it in the machine's network, and call `imitate` in the job's."""

    def __init__(self) -> None:
        self._addresses: list[_Address] = []
        self._gateways: dict[int, bytes | None] = {}
        everyone = _addresses()
        for family in _FAR_AWAY:
            route, own = _default_route(family), [each for each in everyone if each.family == family]
            links = [each.link for each in own if each.scope == GLOBAL_SCOPE]
            if links := [link for link in links if _number(link) == route.get(ROUTE_LINK)] or links:
                self._addresses += [each for each in own if each.link == links[0]]
                self._gateways[family] = route.get(ROUTE_GATEWAY)
        self._name, self.mac, self.link = "eth0", _STAND_IN_MAC, 0
        if self._addresses:
            self.link = link = self._addresses[0].link
            [facts] = netlink_module.ask(
                netlink_module.ROUTING, GET_LINK, netlink_module.ONCE, _LINK.pack(0, link, 0, 0)
            )
            mac = netlink_module.attributes(facts[_LINK.size :]).get(LINK_MAC, b"")
            self._name = socket.if_indextoname(link)
            self.mac = mac if len(mac) == len(_STAND_IN_MAC) and any(mac) else _STAND_IN_MAC
        self._settings = [(name, Path("/proc/sys/net", name).read_text()) for name in (*_SETTINGS, _MAY_PING)]
        lowest, highest = map(int, self._settings[-1][1].split())
        # An address that the kernel makes by itself can't be bound at first.
        self._settings.append(("ipv6/conf/default/addr_gen_mode", "1"))
        if lowest <= os.getgid() <= highest:
            # An ordinary account can name no other group, and so only this takes effect.
            self._settings.insert(0, (_MAY_PING, f"{os.getgid()} {os.getgid()}"))

    def imitate(self) -> int:
        """Returns the descriptor that has the job's frames. Without ARP, each is from and to `mac`."""
        for name, value in self._settings:
            # A container's /proc/sys is read-only.
            with contextlib.suppress(OSError):
                Path("/proc/sys/net", name).write_text(value)
        tap = os.open(TUN, os.O_RDWR)
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", self._name.encode(), IFF_TAP | IFF_NO_PI))
        link, flags = socket.if_nametoindex(self._name), IFF_UP | IFF_NOARP
        sizes = {LINK_MAC: self.mac, LINK_MTU: _number(MTU), LINK_QUEUE: _number(QUEUE_PACKETS)}
        netlink_module.ask(
            netlink_module.ROUTING, NEW_LINK, netlink_module.ONCE, _LINK.pack(0, link, flags, flags), sizes
        )
        for each in self._addresses:
            address = _ADDRESS.pack(each.family, each.prefix, READY_AT_ONCE, each.scope, link)
            # If the settings are read-only, the kernel has made the link's own address already.
            with contextlib.suppress(FileExistsError):
                netlink_module.ask(
                    netlink_module.ROUTING, NEW_ADDRESS, netlink_module.CREATE, address, each.parts
                )
        for family, gateway in self._gateways.items():
            route = _ROUTE.pack(family, 0, MAIN_TABLE, BOOT, GLOBAL_SCOPE, UNICAST, ON_LINK if gateway else 0)
            way = {ROUTE_LINK: _number(link)} | ({ROUTE_GATEWAY: gateway} if gateway else {})
            netlink_module.ask(netlink_module.ROUTING, NEW_ROUTE, netlink_module.CREATE, route, way)
        return tap


def _addresses() -> list[_Address]:
    found = []
    for message in netlink_module.ask(
        netlink_module.ROUTING, GET_ADDRESS, netlink_module.LIST, _ADDRESS.pack(0, 0, 0, 0, 0)
    ):
        family, prefix, _, scope, link = _ADDRESS.unpack_from(message)
        parts = netlink_module.attributes(message[_ADDRESS.size :])
        if link != LOOPBACK:
            kept = {key: parts[key] for key in ADDRESS_PARTS if key in parts}
            found.append(_Address(family, prefix, scope, link, kept))
    return found


def _default_route(family: int) -> dict[int, bytes]:
    target = socket.inet_pton(family, _FAR_AWAY[family])
    question = _ROUTE.pack(family, 8 * len(target), 0, 0, 0, 0, 0)
    with contextlib.suppress(OSError):
        [route] = netlink_module.ask(
            netlink_module.ROUTING, GET_ROUTE, netlink_module.ONCE, question, {ROUTE_TARGET: target}
        )
        return netlink_module.attributes(route[_ROUTE.size :])
    return {}


def _number(value: int) -> bytes:
    return value.to_bytes(4, sys.byteorder)


class Network:
    """The network of the sandbox whose first process is `init`. The caller must always call `close`.

    `account` has the ids of the job's user and group, if that is not the worker's account. A try has
    `only_ports`: it reaches no other service of the machine, but for its name server.
    """

    def __init__(self, init: int, account: tuple[int, int] | None = None, only_ports: Ports = None) -> None:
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
        has_lasted = False
        with self._line, contextlib.suppress(OSError):
            self._line.shutdown(socket.SHUT_WR)
            if select.select([self._line], [], [], ANSWER_SECONDS)[0]:
                has_lasted = self._line.recv(4096) == ENDING
                select.select([self._line], [], [], DRAIN_SECONDS)
        # A keeper that the caller has reaped has no id any more.
        with contextlib.suppress(ChildProcessError):
            if not os.waitpid(self._keeper, os.WNOHANG)[0]:
                os.kill(self._keeper, signal.SIGKILL)
                os.waitpid(self._keeper, 0)
        return has_lasted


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
        threading.stack_size(STACK_BYTES)
        # A connection that went unserved would pass for the job's own failure.
        threading.excepthook = lambda _: os._exit(1)
        _keep(line, init, account, only_ports)
    except Exception as error:
        line.send(str(error).encode(errors="replace")[:4096])
    finally:
        os._exit(1)


def _keep(line: socket.socket, init: int, account: tuple[int, int] | None, only_ports: Ports) -> None:
    network, interface = os.open(f"/proc/{init}/ns/net", os.O_RDONLY), MainInterface()
    if (owner := owner_unless_ours(network)) is not None:
        join(owner)
    # By that, the git server of `up` knows a job's connection.
    check(libc.unshare(CLONE_NEWIPC), "unshare")
    # Only this thread is in the job's network.
    inside = ThreadPoolExecutor(1)
    inside.submit(join, network).result()
    relay = Relay(lambda services: inside.submit(listen_as, services).result())
    # Such a service would take the job for the worker.
    lasting = set() if account or only_ports is not None else abstract_services()
    tap = inside.submit(interface.imitate).result()
    relay.offer(lasting | port_services(only_ports))
    outbound = Outbound(tap, interface.mac, interface.link, inside.submit(open_listener).result(), only_ports)
    if account:
        # The machine's sockets are then the job's own to a firewall.
        libc.setfsgid(account[1])
        libc.setfsuid(account[0])
    line.send(READY)

    events, poll_at = select.poll(), time.monotonic() + POLL_SECONDS
    for each in (line, relay, outbound):
        events.register(each, select.POLLIN)
    while line.fileno() not in (ready := dict(events.poll(POLL_SECONDS * 1000))):
        for part in (relay, outbound):
            if part.fileno() in ready:
                part.serve()
        if time.monotonic() >= poll_at:
            relay.offer(lasting | port_services(only_ports))
            poll_at = time.monotonic() + POLL_SECONDS

    events.unregister(line)
    line.send(ENDING)
    give_up_at = time.monotonic() + DRAIN_SECONDS
    while (events.poll(0) or is_sending()) and time.monotonic() < give_up_at:
        relay.serve()
        outbound.serve()
        events.poll(DRAIN_POLL_SECONDS * 1000)
