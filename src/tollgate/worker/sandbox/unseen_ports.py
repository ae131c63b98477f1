"""Knows the ways in which a job can bind or call an address with no system call that shows it.

The reaper imports this module, which therefore needs only the standard library.
"""

import os
import re
from pathlib import Path

ENGINE_PORTS = (2375, 2376)
_ENGINE_SOCKET = re.compile(r"(docker|podman|containerd)[^/]*\.sock$")
# Libuv makes a ring in every program that uses it, and gives it no address. These have it built in.
_LIBUV = re.compile(rb"(?m)/(libuv\.so|libnode\.so|uvloop/|(node|nodejs|electron|cmake|ctest)$)")


def is_engines_socket(thread: Path, path: str) -> bool:
    """One that is hidden from the job is no socket there."""
    return bool(_ENGINE_SOCKET.search(path)) and Path(f"{thread}/root{os.path.realpath(path)}").is_socket()


def may_give_its_ring_addresses(thread: Path) -> bool:
    return not _LIBUV.search((thread / "maps").read_bytes())
