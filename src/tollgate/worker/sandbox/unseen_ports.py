"""Knows the ways in which a job can bind or call an address with no system call that shows it.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import os
import re
from pathlib import Path

ENGINE_PORTS = (2375, 2376)
_ENGINE_SOCKET = re.compile(r"(docker|podman|containerd)[^/]*\.sock$")
# Libuv makes a ring in every program that uses it, and gives it no address. Many have it built in, under any
# name. There it is known by a variable that it reads.
_LIBUV_VARIABLE = b"UV_USE_IO_URING"
_CODE_FILES = re.compile(rb"(?m)^\S+ r-x[^/\n]+/(.+)")
_READ_BYTES = 2**20
_MOST_REMEMBERED_FILES = 4096
_has_libuv: dict[tuple[int, ...], bool] = {}


def is_engines_socket(thread: Path, path: str) -> bool:
    """One that is hidden from the job is no socket there."""
    return bool(_ENGINE_SOCKET.search(path)) and Path(f"{thread}/root{os.path.realpath(path)}").is_socket()


def may_give_its_ring_addresses(thread: Path) -> bool:
    maps = (thread / "maps").read_bytes()
    # Under `chroot`, the names there begin with that of the root.
    root = f"{(thread / 'root').readlink()}/".lstrip("/")
    names = (os.fsdecode(name).removeprefix(root) for name in _CODE_FILES.findall(maps))
    # The first leads to the program even if it has been deleted.
    files = [thread / "exe", *(thread / "root" / name for name in names)]
    return not (b"/libuv.so" in maps or any(map(_holds_libuv, files)))


def _holds_libuv(file: Path) -> bool:
    with contextlib.suppress(OSError):
        facts = file.stat()
        if (version := (facts.st_dev, facts.st_ino, facts.st_ctime_ns)) not in _has_libuv:
            if len(_has_libuv) >= _MOST_REMEMBERED_FILES:
                _has_libuv.clear()
            _has_libuv[version] = file.is_file() and _contains(file, _LIBUV_VARIABLE)
        return _has_libuv[version]
    return False


def _contains(file: Path, word: bytes) -> bool:
    with file.open("rb", 0) as content:
        starts = range(0, file.stat().st_size, _READ_BYTES)
        return any(word in os.pread(content.fileno(), _READ_BYTES + len(word), at) for at in starts)
