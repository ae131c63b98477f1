"""Tells a job's connection to a loopback port from a person's or a coordinator's, with no password.

A job has the same account as they do, but a process namespace of its own. The processes that carry a sealed
job's traffic have an IPC namespace of their own.
"""

import contextlib
import os
import socket
import sys
from pathlib import Path

import psutil

Address = tuple[str, int]


def is_outside_sandboxes(client: Address, server: Address) -> bool:
    """False if that can't be shown, as for a client that has already closed its end."""
    if not (found := _find_socket(client, server)):
        return False
    uid, inode = found
    # Only a gate that root runs has jobs under another account, and only root can look into one.
    if os.geteuid() not in (0, uid):
        return True
    ours = _namespaces("self")
    # The client is most likely among the newest. Ids wrap round, so those are not always the highest.
    latest = int(Path("/proc/loadavg").read_text().split()[-1])
    newest_first = sorted(psutil.pids(), key=lambda pid: (pid > latest, -pid))
    return any(_holds(pid, inode, ours) for pid in newest_first)


def _find_socket(client: Address, server: Address) -> tuple[int, str] | None:
    """The account and inode of the client's end. An IPv6 socket may speak IPv4."""
    for table, family in (("tcp", socket.AF_INET), ("tcp6", socket.AF_INET6)):
        with contextlib.suppress(OSError), Path("/proc/net", table).open() as rows:
            ends = f" {_as_listed(client, family)} {_as_listed(server, family)} "
            for row in rows:
                # A closed socket stays listed, with no inode.
                if ends in row and (fields := row.split())[9] != "0":
                    return int(fields[7]), fields[9]
    return None


def _as_listed(address: Address, family: int) -> str:
    host, port = address[:2]
    packed = socket.inet_pton(family, f"::ffff:{host}" if family == socket.AF_INET6 and "." in host else host)
    words = (int.from_bytes(packed[at : at + 4], sys.byteorder) for at in range(0, len(packed), 4))
    return "".join(f"{word:08X}" for word in words) + f":{port:04X}"


def _namespaces(process: int | str) -> list[Path]:
    return [Path(f"/proc/{process}/ns/{kind}").readlink() for kind in ("pid", "ipc")]


def _holds(pid: int, inode: str, ours: list[Path]) -> bool:
    with contextlib.suppress(OSError):
        if _namespaces(pid) == ours:
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if descriptor.readlink().name == f"socket:[{inode}]":
                        return True
    return False
