"""Finds where the machine's own services listen.

A sealed job's servers are in a network of their own, and so are never among them.
"""

import contextlib
import errno
import ipaddress
import os
import socket
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.reaper import netlink as netlink_module
from tollgate.worker.reaper.silent_mounts import answering

SOCK_DIAG_BY_FAMILY, INET_DIAG_SKMEMINFO, INET_DIAG_SKV6ONLY = 20, 7, 11
UNIX_DIAG_NAME, UNIX_DIAG_SHOW_NAME = 0, 1
LISTENING, UNCONNECTED = 10, 7
_REQUEST, _UNIX_REQUEST = struct.Struct("=BBBxI48x"), struct.Struct("=B3xI4xI8x")
_SOCKET, _UNIX_SOCKET = struct.Struct("=4x2s2x16s48x"), struct.Struct("=xB14x")
_SEND_BUFFER = struct.Struct("=12xI")
# The sockets that carry jobs' datagrams are told from services by this size, which any account may read.
CARRIERS_SEND_BUFFER = 200_006
DNS_PORT = 53
# Docker's and sccache's, which would run the job's programs outside its seal.
DOCKER_PORTS = (2375, 2376)
WITHHELD_PORTS = (*DOCKER_PORTS, 4226)
ACCEPTS_CONNECTIONS = 1 << 16
# The few that clouds keep outside the link's own addresses.
OTHER_CREDENTIAL_SERVERS = (
    "fd00:ec2::254",
    "fd00:ec2::23",
    "fd20:ce::254",
    "100.100.100.200",
    "168.63.129.16",
)
# The only ones of the machine that a job may reach. None: all.
Ports = Sequence[int] | None


class Service(NamedTuple):
    family: int
    kind: int
    address: tuple[str, int] | bytes
    is_ipv6_only: bool = False


class Listener(NamedTuple):
    name: bytes
    kind: int
    inode: bytes


def port_services(only_ports: Ports = None) -> set[Service]:
    found = set()
    for family in (socket.AF_INET, socket.AF_INET6):
        for host, port, is_ipv6_only in _bound(family, socket.IPPROTO_TCP, LISTENING):
            if port not in WITHHELD_PORTS:
                found.add(Service(family, socket.SOCK_STREAM, (host, port), is_ipv6_only))
        for host, port, is_ipv6_only in _bound(family, socket.IPPROTO_UDP, UNCONNECTED):
            found.add(Service(family, socket.SOCK_DGRAM, (host, port), is_ipv6_only))
    if only_ports is None:
        return found
    return {each for each in found if each.address[1] in (DNS_PORT, *only_ports)}


def is_withheld(family: int, address: tuple[str, int], only_ports: Ports) -> bool:
    """Whether a job with `only_ports` must not reach that address.

    A cloud hands out the machine's credentials on its link.
    """
    if only_ports is None or address[1] == DNS_PORT:
        return False
    host = ipaddress.ip_address(address[0])
    host = getattr(host, "ipv4_mapped", None) or host
    if host.is_link_local or host.is_multicast or str(host) in OTHER_CREDENTIAL_SERVERS:
        return True
    return address[1] not in only_ports and (host.is_loopback or _is_the_machines(family, address))


def _is_the_machines(family: int, address: tuple[str, int]) -> bool:
    """Only from one of its own addresses can a socket of the machine be connected. That sends nothing."""
    with socket.socket(family, socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((address[0], 0))
            probe.connect(address)
        except OSError as error:
            return error.errno not in (errno.EADDRNOTAVAIL, errno.ENETUNREACH, errno.EINVAL)
    return True


def _working_folders() -> set[Path]:
    folders = set()
    for process in (entry for entry in _entries(Path("/proc")) if entry.name.isdecimal()):
        with contextlib.suppress(OSError):
            folders.add(Path(process, "cwd").readlink())
    return folders


def abstract_services() -> set[Service]:
    """Unix sockets that have no file belong to a network, as ports do."""
    found, request = set(), _UNIX_REQUEST.pack(socket.AF_UNIX, 1 << LISTENING, UNIX_DIAG_SHOW_NAME)
    for message in netlink_module.ask(
        netlink_module.SOCKETS, SOCK_DIAG_BY_FAMILY, netlink_module.LIST, request
    ):
        name = netlink_module.attributes(message[_UNIX_SOCKET.size :]).get(UNIX_DIAG_NAME, b"")
        if name.startswith(b"\0"):
            found.add(Service(socket.AF_UNIX, _UNIX_SOCKET.unpack_from(message)[0], name))
    return found


def socket_files() -> set[Path]:
    """The kernel knows those of this network. Another container's are found if they are in /run."""
    bound = {Path(os.fsdecode(name)) for name, *_ in unix_listeners() if not name.startswith(b"@")}
    names = {*answering(name for name in bound if name.is_absolute())}
    # Some servers bind a passing name, and then link the socket into its place beside that.
    folders = {Path("/run"), *(name.parent for name in names if not os.path.lexists(name))}
    folders |= {Path(entry) for entry in _entries(Path("/run")) if entry.is_dir(follow_symlinks=False)}
    if relative := {name for name in bound if not name.is_absolute()}:
        names |= {folder / name for folder in _working_folders() for name in relative}
    # Clients may know a socket by a link there, such as /tmp/mysql.sock.
    names |= {Path(entry) for entry in _entries(Path("/tmp")) if entry.is_symlink()}
    for folder in folders:
        names |= {Path(entry) for entry in _entries(folder) if not (entry.is_dir() or entry.is_file())}
    return set(filter(_is_socket, answering(names)))


def socket_files_stamp() -> set[Listener]:
    """It changes whenever a service of this network binds a file, and is far quicker than `socket_files`."""
    return {each for each in unix_listeners() if not each.name.startswith(b"@")}


def _entries(folder: Path) -> list[os.DirEntry[str]]:
    with contextlib.suppress(OSError):
        return [entry for each in answering([folder]) for entry in answering(os.scandir(each))]
    return []


def _is_socket(path: Path) -> bool:
    with contextlib.suppress(OSError):
        return path.is_socket()
    return False


def unix_listeners(process: str = "self") -> Iterator[Listener]:
    """Yields the Unix sockets that listen in the network of that process."""
    for line in Path(f"/proc/{process}/net/unix").read_bytes().split(b"\n")[1:]:
        if len(fields := line.split(maxsplit=7)) == 8:
            kind = int(fields[4], 16)
            if int(fields[3], 16) & ACCEPTS_CONNECTIONS or kind == socket.SOCK_DGRAM:
                yield Listener(fields[7], kind, fields[6])


def _bound(family: int, protocol: int, state: int) -> Iterator[tuple[str, int, bool]]:
    """Each socket's address and port, and whether it refuses IPv4. /proc/net/tcp is far slower."""
    request = _REQUEST.pack(family, protocol, 1 << INET_DIAG_SKMEMINFO - 1, 1 << state)
    for message in netlink_module.ask(
        netlink_module.SOCKETS, SOCK_DIAG_BY_FAMILY, netlink_module.LIST, request
    ):
        port, address = _SOCKET.unpack_from(message)
        host = socket.inet_ntop(family, address[:4] if family == socket.AF_INET else address)
        extras = netlink_module.attributes(message[_SOCKET.size :])
        if _SEND_BUFFER.unpack_from(extras[INET_DIAG_SKMEMINFO])[0] != CARRIERS_SEND_BUFFER:
            yield host, int.from_bytes(port), extras.get(INET_DIAG_SKV6ONLY) == b"\1"
