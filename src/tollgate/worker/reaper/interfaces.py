"""Gives a job's network the settings, interfaces, addresses and routes of the machine's.

So the machine's names and addresses lead to the job's own servers, as they do in a clone.
"""

import contextlib
import fcntl
import io
import os
import socket
import struct
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.reaper import netlink as netlink_module

TUN = Path("/dev/net/tun")
# With packets this large, few pass through Python.
MTU, QUEUE_PACKETS = 65520, 4096
NEW_LINK, GET_LINK, NEW_ADDRESS, GET_ADDRESS, NEW_ROUTE, GET_ROUTE = 16, 18, 20, 22, 24, 26
LINK_MAC, LINK_MTU, LINK_QUEUE = 1, 4, 13
ROUTE_TARGET, ROUTE_LINK, ROUTE_GATEWAY, ROUTE_METRIC, ROUTE_SOURCE = 1, 4, 5, 6, 7
# An address itself, its local end, and its broadcast address.
ADDRESS_PARTS = (1, 2, 4)
TUNSETIFF, TUNSETPERSIST, IFF_TAP, IFF_NO_PI, IFF_UP, IFF_NOARP = 0x400454CA, 0x400454CB, 2, 0x1000, 1, 0x80
MAIN_TABLE, BOOT, UNICAST, ON_LINK, GLOBAL_SCOPE = 254, 3, 1, 4, 0
LOOPBACK = 1
ADDRESS_FLAGS, READY_AT_ONCE, WITHOUT_ROUTE = 8, 2, 0x200
_LINK, _ADDRESS, _ROUTE = struct.Struct("=2xHiII"), struct.Struct("=BBBBi"), struct.Struct("=BB2xBBBBI")
# Reserved for documentation. Only the route to them is looked up.
_FAR_AWAY: dict[int, str] = {socket.AF_INET: "198.51.100.1", socket.AF_INET6: "2001:db8::1"}
# For an interface that has none, as on a VPN.
_STAND_IN_MAC = bytes.fromhex("9a559a559a55")
_SETTINGS = Path("/proc/sys/net")
_MAY_PING = "ipv4/ping_group_range"


class Link(NamedTuple):
    """An interface of the job. Without ARP, each frame on its `tap` is from and to `mac`."""

    tap: io.FileIO
    mac: bytes
    in_job: int
    on_machine: int
    addresses: set[bytes]
    # The job's kernel gives a call one of these if the job has chosen none. The machine then chooses its own.
    usual_sources: set[bytes]


class _Address(NamedTuple):
    family: int
    prefix: int
    scope: int
    link: int
    parts: dict[int, bytes]


class _Route(NamedTuple):
    family: int
    prefix: int
    link: int
    parts: dict[int, bytes]


class Interfaces:
    """Make it in the machine's network, and call `imitate` in the job's."""

    def __init__(self) -> None:
        self._addresses = list(_addresses())
        # This leaves out the many that only lead to a container.
        reachable = [each for each in self._addresses if each.scope == GLOBAL_SCOPE and each.link != LOOPBACK]
        links = {each.link for each in reachable}
        defaults = [
            _default_route(family, own)
            for family in _FAR_AWAY
            if (own := [each.link for each in reachable if each.family == family])
        ]
        self._routes = [*defaults, *(each for each in _routes() if each.link in links)]
        self._links = {link: _name_and_mac(link) for link in [*(each.link for each in defaults), *links]}
        self._links = self._links or {0: ("eth0", _STAND_IN_MAC)}
        names = ["all", "default", "lo", *(name for name, _ in self._links.values())]
        self._settings = _read(_setting_names())
        self._ipv6_switches = _read(f"ipv6/conf/{name}/disable_ipv6" for name in names)

    def imitate(self) -> list[Link]:
        """The first is the main one."""
        lowest, highest = map(int, self._settings[_MAY_PING].split())
        if lowest <= os.getgid() <= highest:
            # An ordinary account can name no other group, and so only this takes effect.
            _write({_MAY_PING: b"%d %d" % (os.getgid(), os.getgid())})
        # An address that the kernel makes by itself can't be bound at first.
        _write(self._settings | {"ipv6/conf/default/addr_gen_mode": b"1"})
        # The kernel puts a tunnel such as `tunl0` into every network.
        present = {name for _, name in socket.if_nameindex()}
        links = [
            self._make_link(f"tap{number}" if name in present else name, mac, number)
            for number, (name, mac) in self._links.items()
        ]
        _write(self._ipv6_switches)
        in_job = {LOOPBACK: LOOPBACK} | {each.on_machine: each.in_job for each in links}
        for each in self._addresses:
            if each.link in in_job:
                # The machine may have no route to an address's subnet, so a link gets only those that it has.
                flags = READY_AT_ONCE if each.link == LOOPBACK else READY_AT_ONCE | WITHOUT_ROUTE
                address = _ADDRESS.pack(each.family, each.prefix, 0, each.scope, in_job[each.link])
                _create(NEW_ADDRESS, address, each.parts | {ADDRESS_FLAGS: _number(flags)})
        for family, prefix, link, parts in self._routes:
            flags = ON_LINK if ROUTE_GATEWAY in parts else 0
            route = _ROUTE.pack(family, prefix, MAIN_TABLE, BOOT, GLOBAL_SCOPE, UNICAST, flags)
            # The kernel refuses some that it made on the machine. A default route then covers them.
            with contextlib.suppress(OSError) if prefix else contextlib.nullcontext():
                _create(NEW_ROUTE, route, parts | {ROUTE_LINK: _number(in_job[link])})
        return links

    def _make_link(self, name: str, mac: bytes, on_machine: int) -> Link:
        tap = io.FileIO(os.open(TUN, os.O_RDWR | os.O_NONBLOCK), "r+")
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", os.fsencode(name), IFF_TAP | IFF_NO_PI))
        # It then goes with its network. Deleting each at the keeper's end would hold up the job's result.
        fcntl.ioctl(tap, TUNSETPERSIST, 1)
        link, flags = socket.if_nametoindex(name), IFF_UP | IFF_NOARP
        sizes = {LINK_MAC: mac, LINK_MTU: _number(MTU), LINK_QUEUE: _number(QUEUE_PACKETS)}
        _ask(NEW_LINK, netlink_module.ONCE, _LINK.pack(0, link, flags, flags), sizes)
        addresses = {each.parts[ADDRESS_PARTS[0]] for each in self._addresses if each.link == on_machine}
        defaults = [each for each in self._routes if each.link == on_machine and not each.prefix]
        return Link(
            tap, mac, link, on_machine, addresses, {each.parts.get(ROUTE_SOURCE, b"") for each in defaults}
        )


def _name_and_mac(link: int) -> tuple[str, bytes]:
    [facts] = _ask(GET_LINK, netlink_module.ONCE, _LINK.pack(0, link, 0, 0))
    mac = netlink_module.attributes(facts[_LINK.size :]).get(LINK_MAC, b"")
    return socket.if_indextoname(link), mac if len(mac) == len(_STAND_IN_MAC) and any(mac) else _STAND_IN_MAC


def _addresses() -> Iterator[_Address]:
    for message in _ask(GET_ADDRESS, netlink_module.LIST, _ADDRESS.pack(0, 0, 0, 0, 0)):
        family, prefix, _, scope, link = _ADDRESS.unpack_from(message)
        if family in _FAR_AWAY:
            yield _Address(family, prefix, scope, link, _parts(message[_ADDRESS.size :], *ADDRESS_PARTS))


def _routes() -> Iterator[_Route]:
    """Yields those that decide which of its addresses the machine calls from, but for the default ones."""
    for message in _ask(GET_ROUTE, netlink_module.LIST, bytes(_ROUTE.size)):
        family, prefix, table, _, _, kind, _ = _ROUTE.unpack_from(message)
        if family in _FAR_AWAY and prefix and (table, kind) == (MAIN_TABLE, UNICAST):
            kept = (ROUTE_TARGET, ROUTE_LINK, ROUTE_GATEWAY, ROUTE_METRIC, ROUTE_SOURCE)
            parts = _parts(message[_ROUTE.size :], *kept)
            yield _Route(family, prefix, int.from_bytes(parts.get(ROUTE_LINK, b""), sys.byteorder), parts)


def _default_route(family: int, links: list[int]) -> _Route:
    """A job has one even if the machine has none, since the machine's other tables may have a way."""
    target = socket.inet_pton(family, _FAR_AWAY[family])
    question = _ROUTE.pack(family, 8 * len(target), 0, 0, 0, 0, 0)
    with contextlib.suppress(OSError):
        [route] = _ask(GET_ROUTE, netlink_module.ONCE, question, {ROUTE_TARGET: target})
        parts = _parts(route[_ROUTE.size :], ROUTE_LINK, ROUTE_GATEWAY, ROUTE_SOURCE)
        if (link := int.from_bytes(parts[ROUTE_LINK], sys.byteorder)) in links:
            return _Route(family, 0, link, parts)
    return _Route(family, 0, links[0], {})


def _setting_names() -> Iterator[str]:
    """A new network would have the kernel's defaults. A key of the machine stays there."""
    for group in ("core", "ipv4", "ipv6", "mptcp", "unix"):
        with contextlib.suppress(FileNotFoundError):
            for entry in list(os.scandir(_SETTINGS / group)):
                if entry.is_file() and not entry.name.endswith("_key"):
                    yield f"{group}/{entry.name}"


def _read(names: Iterable[str]) -> dict[str, bytes]:
    """It leaves out those that this network lacks, or hides."""
    found = {}
    for name in names:
        with contextlib.suppress(OSError), io.FileIO(f"{_SETTINGS}/{name}") as file:
            found[name] = file.read(4096)
    return found


def _write(settings: dict[str, bytes]) -> None:
    for name, value in settings.items():
        if _read([name]).get(name, value) != value:
            # A container's /proc/sys is read-only.
            with contextlib.suppress(OSError):
                (_SETTINGS / name).write_bytes(value)


def _parts(data: bytes, *kept: int) -> dict[int, bytes]:
    return {key: value for key, value in netlink_module.attributes(data).items() if key in kept}


def _ask(kind: int, flags: int, body: bytes, extras: dict[int, bytes] | None = None) -> list[bytes]:
    return netlink_module.ask(netlink_module.ROUTING, kind, flags, body, extras)


def _create(kind: int, body: bytes, extras: dict[int, bytes]) -> None:
    """The kernel has made some by itself."""
    with contextlib.suppress(FileExistsError):
        _ask(kind, netlink_module.CREATE, body, extras)


def _number(value: int) -> bytes:
    return value.to_bytes(4, sys.byteorder)
