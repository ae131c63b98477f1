"""The keeper's hold on the job's network. The keeper's main thread stays in the machine's.

The machine may serve an address that no socket has, as by a NAT rule. So whenever the job's kernel refuses a
call to one of its own addresses, a firewall rule sends that refusal to the keeper, which asks the machine.
"""

import contextlib
import itertools
import socket
import struct
import sys
from collections.abc import Callable
from concurrent.futures.thread import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from tollgate.worker.reaper import netlink as netlink_module
from tollgate.worker.reaper.interfaces import Interfaces, Link
from tollgate.worker.reaper.namespaces import join
from tollgate.worker.reaper.netlink import packed
from tollgate.worker.reaper.packets import ACK, ICMP, ICMP_6, RST, TCP, in_fragments

Result = TypeVar("Result")
# The rule lets a packet with this mark pass.
FROM_THE_KEEPER = 1
# Each refusal's protocol, and what its header has at which offset. Only a closed port resets with sequence 0.
_REFUSALS = {TCP: {13: bytes([RST | ACK]), 4: bytes(4)}, ICMP: {0: bytes([3, 3])}, ICMP_6: {0: bytes([1, 4])}}
_BEGIN, _END, _NEW_TABLE, _NEW_CHAIN, _NEW_RULE = 0x10, 0x11, 0xA00, 0xA03, 0xA06
_BATCH, _NETDEV, _NAME, _NESTED = struct.pack("!2xH", 10), struct.pack("B3x", 5), b"tollgate\0", 0x8000
_MARK, _PROTOCOL, _TRANSPORT_HEADER, _EQUAL, _UNEQUAL = 3, 16, 2, 0, 1
_REGISTER = (1).to_bytes(4)


class Inside:
    def __init__(self, network: int) -> None:
        interfaces = Interfaces()
        self._thread = ThreadPoolExecutor(1)
        self.run(lambda: join(network))
        self.links = self.run(interfaces.imitate)
        self._diverted: set[int] = set()
        _give_the_machine_something_to_track()
        self._raw = self.run(_raw_sockets)
        self._numbers = itertools.count()
        # What the job has tried that a seal does not carry.
        self.limits_met: set[str] = set()

    def run(self, work: Callable[[], Result]) -> Result:
        return self._thread.submit(work).result()

    def divert_refusals(self) -> None:
        """Call it now and then, since the machine may get its first NAT rule while the job runs.

        A refusal of a datagram then comes too late for the sender's very next call. So those are left alone
        on a machine that tracks no connection, and thus translates none.
        """
        wanted = {TCP, ICMP, ICMP_6} if _tracks_connections() else {TCP}
        if new := wanted - self._diverted:
            self.run(lambda: _divert_refusals(new, self.links[0].in_job))
            self._diverted |= new

    def deliver(self, packet: bytes, link: Link) -> None:
        """Hands the job a packet, which may be from any address."""
        if packet[0] >> 4 == 4:
            self._raw[0].sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
            return
        target = socket.inet_ntop(socket.AF_INET6, packet[24:40]), 0, 0, link.in_job
        for fragment in in_fragments(packet, next(self._numbers)):
            self._raw[1].sendto(fragment, target)

    def datagram_ports(self) -> set[int]:
        """Returns those that a socket of the job has, for UDP or for pings."""
        return self.run(_datagram_ports)


def _give_the_machine_something_to_track() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as own, contextlib.suppress(OSError):
        own.bind(("127.0.0.1", 0))
        own.connect(own.getsockname())
        own.send(b"")


def _tracks_connections() -> bool:
    with contextlib.suppress(FileNotFoundError):
        return int(Path("/proc/sys/net/netfilter/nf_conntrack_count").read_bytes()) > 0
    return False


def _datagram_ports() -> set[int]:
    ports = set()
    for table in ("udp", "udp6", "icmp", "icmp6"):
        with contextlib.suppress(FileNotFoundError):
            rows = Path("/proc/thread-self/net", table).read_bytes().splitlines()[1:]
            ports |= {int(row.split()[1][-4:], 16) for row in rows}
    return ports


def _raw_sockets() -> list[socket.socket]:
    families = (socket.AF_INET, socket.AF_INET6) if Path("/proc/sys/net/ipv6").exists() else (socket.AF_INET,)
    sockets = [socket.socket(family, socket.SOCK_RAW, socket.IPPROTO_RAW) for family in families]
    for each in sockets:
        each.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, FROM_THE_KEEPER)
    return sockets


def _divert_refusals(protocols: set[int], link: int) -> None:
    """In the words of nft, each rule is like `icmp code port-unreachable meta mark != 1 fwd to eth0`."""
    hook = packed({1: bytes(4), 2: bytes(4), 3: b"lo\0"})
    changes = [
        (_NEW_TABLE, {1: _NAME}),
        (_NEW_CHAIN, {1: _NAME, 3: _NAME, 4 | _NESTED: hook, 7: b"filter\0"}),
    ]
    for protocol in protocols:
        steps = _step("meta", {1: _REGISTER, 2: _PROTOCOL.to_bytes(4)}) + _compare(_EQUAL, bytes([protocol]))
        for offset, value in _REFUSALS[protocol].items():
            place = {2: _TRANSPORT_HEADER.to_bytes(4), 3: offset.to_bytes(4), 4: len(value).to_bytes(4)}
            steps += _step("payload", {1: _REGISTER} | place) + _compare(_EQUAL, value)
        steps += _step("meta", {1: _REGISTER, 2: _MARK.to_bytes(4)})
        steps += _compare(_UNEQUAL, FROM_THE_KEEPER.to_bytes(4, sys.byteorder))
        steps += _step("immediate", {1: _REGISTER, 2 | _NESTED: packed({1: link.to_bytes(4, sys.byteorder)})})
        steps += _step("fwd", {1: _REGISTER})
        changes.append((_NEW_RULE, {1: _NAME, 2: _NAME, 4 | _NESTED: steps}))
    batch = [(kind, netlink_module.UNANSWERED, _NETDEV + packed(parts)) for kind, parts in changes]
    batch[-1] = batch[-1][0], netlink_module.CREATE, batch[-1][2]
    try:
        netlink_module.ask_all(netlink_module.FIREWALL, [(_BEGIN, 1, _BATCH), *batch, (_END, 1, _BATCH)])
    except OSError as error:
        raise OSError(f"the kernel needs the modules nf_tables and nft_fwd_netdev: {error}") from error


def _step(name: str, parts: dict[int, bytes]) -> bytes:
    return packed({1 | _NESTED: packed({1: f"{name}\0".encode(), 2 | _NESTED: packed(parts)})})


def _compare(relation: int, value: bytes) -> bytes:
    return _step("cmp", {1: _REGISTER, 2: relation.to_bytes(4), 3 | _NESTED: packed({1: value})})
