"""Loopback ports that stay free while a node is down, though many clusters start at once."""

import fcntl
import itertools
import os
import random
import socket
import tempfile
from pathlib import Path

from tollgate.base.errors import TollgateError

# Browsers refuse port 10080, and many below it.
FIRST, LAST = 10_081, 32_000
# The kernel picks from this range for outgoing connections. It usually lies above `LAST`.
EPHEMERAL = Path("/proc/sys/net/ipv4/ip_local_port_range")


def cursor_file() -> Path:
    return Path(tempfile.gettempdir()) / f"tollgate-ports-{os.getuid()}"


def reserve_ports(count: int = 1) -> int:
    """The first of `count` consecutive free ports.

    All of a user's clusters share one cursor, so no port is handed out twice before the range wraps.
    Other programs know nothing of it: `LocalCluster.up` recovers from that.
    """
    with os.fdopen(os.open(cursor_file(), os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b") as cursor:
        fcntl.flock(cursor, fcntl.LOCK_EX)
        start = int.from_bytes(cursor.read(2)) or random.randrange(FIRST, LAST)
        ports = itertools.chain(range(start, LAST), range(FIRST, start))
        # A client that dials an ephemeral port before its node listens may be given that very port.
        low, high = map(int, EPHEMERAL.read_text().split())
        for port in sorted(ports, key=lambda port: low - count < port <= high):
            if all(map(_is_free, range(port, port + count))):
                cursor.seek(0)
                cursor.write((port + count).to_bytes(2))
                return port
    raise TollgateError(f"no free port between {FIRST} and {LAST}")


def reserve_url(count: int = 1, scheme: str = "http") -> str:
    return f"{scheme}://127.0.0.1:{reserve_ports(count)}"


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True
