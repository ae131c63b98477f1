"""Gives a job's network one interface, which looks like the machine's main one.

So the machine's name and address lead to the job's own servers, as they do in a clone. The reaper imports
this module, which therefore needs only the standard library.
"""

import contextlib
import fcntl
import os
import socket
import struct
import sys
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.sandbox import netlink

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


class _Address(NamedTuple):
    family: int
    prefix: int
    scope: int
    link: int
    parts: dict[int, bytes]


class Uplink:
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
        self._name, self.mac = "eth0", _STAND_IN_MAC
        if self._addresses:
            link = self._addresses[0].link
            [facts] = netlink.ask(netlink.ROUTING, GET_LINK, netlink.ONCE, _LINK.pack(0, link, 0, 0))
            mac = netlink.attributes(facts[_LINK.size :]).get(LINK_MAC, b"")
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
        netlink.ask(netlink.ROUTING, NEW_LINK, netlink.ONCE, _LINK.pack(0, link, flags, flags), sizes)
        for each in self._addresses:
            address = _ADDRESS.pack(each.family, each.prefix, READY_AT_ONCE, each.scope, link)
            # If the settings are read-only, the kernel has made the link's own address already.
            with contextlib.suppress(FileExistsError):
                netlink.ask(netlink.ROUTING, NEW_ADDRESS, netlink.CREATE, address, each.parts)
        for family, gateway in self._gateways.items():
            route = _ROUTE.pack(family, 0, MAIN_TABLE, BOOT, GLOBAL_SCOPE, UNICAST, ON_LINK if gateway else 0)
            way = {ROUTE_LINK: _number(link)} | ({ROUTE_GATEWAY: gateway} if gateway else {})
            netlink.ask(netlink.ROUTING, NEW_ROUTE, netlink.CREATE, route, way)
        return tap


def _addresses() -> list[_Address]:
    found = []
    for message in netlink.ask(netlink.ROUTING, GET_ADDRESS, netlink.LIST, _ADDRESS.pack(0, 0, 0, 0, 0)):
        family, prefix, _, scope, link = _ADDRESS.unpack_from(message)
        parts = netlink.attributes(message[_ADDRESS.size :])
        if link != LOOPBACK:
            kept = {key: parts[key] for key in ADDRESS_PARTS if key in parts}
            found.append(_Address(family, prefix, scope, link, kept))
    return found


def _default_route(family: int) -> dict[int, bytes]:
    target = socket.inet_pton(family, _FAR_AWAY[family])
    question = _ROUTE.pack(family, 8 * len(target), 0, 0, 0, 0, 0)
    with contextlib.suppress(OSError):
        [route] = netlink.ask(netlink.ROUTING, GET_ROUTE, netlink.ONCE, question, {ROUTE_TARGET: target})
        return netlink.attributes(route[_ROUTE.size :])
    return {}


def _number(value: int) -> bytes:
    return value.to_bytes(4, sys.byteorder)
