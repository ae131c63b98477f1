"""Gives the files of a checkout the times of a fresh clone: all of them new, in the order of their paths.

Make compares files with each other, and with what earlier jobs left outside the checkout. So a file that has
changed must be newer than the last job, and so must each file after it. See journal/file-times.md.
"""

import contextlib
import hashlib
import marshal
import mmap
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from tollgate.packs.format import DIGEST_BYTES
from tollgate.worker.checkout import index_slices
from tollgate.worker.checkout.index_slices import ENTRY, Run, Slice

# Fewer don't repay the start of a process.
FILES_PER_PROCESS = 20_000
MOST_PROCESSES = 8
_VERSION_2, _HEADER_BYTES = b"DIRC\0\0\0\2", 12
# What it takes git to hash files again, and `touched` to look at one.
_NS_PER_FILE, _NS_PER_BYTE, _NS_PER_STAT = 10_000, 2, 5000
# Read once, since another release may be installed over this one while it runs.
_PROGRAM = Path(index_slices.__file__).read_text()
T = TypeVar("T")

# This is longer than a tick of the kernel's clock.
TICK_SECONDS = 0.025
_by_device: dict[int, bool] = {}


class Dated(NamedTuple):
    # When each folder would have got its last entry, by path. The root's is "".
    folders: dict[str, int]
    # How long git would take to compare all the files' contents.
    hashing_ns: int
    # The processor time of `touched`. In a storm every worker checks out at once, so no core is spare.
    stat_ns: int


class IndexedFiles:
    """The files that `index` names in the open work tree `root`. Use it in a thread."""

    def __init__(self, index: Path, root: int, lock: int) -> None:
        self._index = index
        self._root = root
        self._lock = lock

    def touched(self, second: int | None) -> set[str]:
        """Those that got their times in that `second`, and have been changed in any way since.

        With None, any that has been changed, by its content too. That includes LFS files and converted ones.
        """
        with self._opened() as (index, _):
            found = self._in_slices(index, index_slices.touched, second)
        return {os.fsdecode(path) for paths in found for path in paths}

    def set_times(self, start_ns: int, end_ns: int, late: set[str]) -> Dated:
        """Spreads them evenly, with `late` after the others. The index then has the new times too."""
        with self._opened() as (index, count):
            step_ns = max((end_ns - start_ns) // (count * (2 if late else 1) + 1), 1)
            arguments = start_ns, step_ns, set(map(os.fsencode, late)), count * step_ns
            done = self._in_slices(index, index_slices.set_times, *arguments)
            end = os.fstat(index).st_size - DIGEST_BYTES
            os.pwrite(index, hashlib.sha1(os.pread(index, end, 0)).digest(), end)
        folders = _folder_times([run for runs, _ in done for run in runs], start_ns)
        hashing_ns = count * _NS_PER_FILE + sum(size for _, size in done) * _NS_PER_BYTE
        return Dated(folders, hashing_ns, count * _NS_PER_STAT)

    @contextlib.contextmanager
    def _opened(self) -> Iterator[tuple[int, int]]:
        """Yields the index, and how many entries it has."""
        with os.fdopen(os.open(self._index, os.O_RDWR | os.O_NOFOLLOW), "rb", 0) as file:
            header = file.read(_HEADER_BYTES)
            if not header.startswith(_VERSION_2):
                raise OSError(f"{self._index} is not an index of version 2")
            yield file.fileno(), int.from_bytes(header[len(_VERSION_2) :])

    def _in_slices(self, index: int, visit: Callable[..., T], *arguments: Any) -> list[T]:
        content = os.pread(index, os.fstat(index).st_size, 0)
        count = int.from_bytes(content[len(_VERSION_2) : _HEADER_BYTES])
        processes = min(count // FILES_PER_PROCESS, len(os.sched_getaffinity(0)), MOST_PROCESSES)
        if processes < 2:
            return [visit(self._root, index, part, *arguments) for part in _slices(content, count, 1)]

        def in_process(part: Slice) -> Any:
            done = subprocess.run(
                [sys.executable, "-I", "-S", "-c", _PROGRAM],
                input=marshal.dumps((visit.__name__, (self._root, index, part, *arguments))),
                capture_output=True,
                pass_fds=[self._root, index, self._lock],
                cwd="/",
                check=False,
            )
            if done.returncode:
                why = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
                raise OSError(f"can't visit the files: {why or f'status {done.returncode}'}")
            return marshal.loads(done.stdout)

        with ThreadPoolExecutor(processes) as threads:
            return list(threads.map(in_process, _slices(content, count, processes)))


def _slices(content: bytes, count: int, parts: int) -> Iterator[Slice]:
    start, size = _HEADER_BYTES, count // parts + 1
    for first in range(0, count, size):
        entries = re.compile(rb"(?:%s){%d}+" % (ENTRY, min(size, count - first)), re.S)
        if not (found := entries.match(content, start)):
            raise OSError("the index is cut short")
        yield start, found.end(), first
        start = found.end()


def _folder_times(runs: list[Run], start_ns: int) -> dict[str, int]:
    """A clone makes a folder just before the first file below it."""
    times = {"": start_ns}
    for name, first_ns, last_ns in sorted(runs, key=lambda run: run[1]):
        folder = below = os.fsdecode(name)
        is_new = folder not in times
        while is_new:
            below = below.rpartition("/")[0]
            is_new, times[below] = below not in times, first_ns
        times[folder] = last_ns
    return times


def times_show_edits(folder: Path) -> bool:
    """Whether the file system's times show every edit. If they don't, each checkout hashes all its files.

    On tmpfs, a write to a mapped page that was read first changes neither mtime nor ctime.
    """
    try:
        if (device := folder.stat().st_dev) not in _by_device:
            _by_device[device] = _mapped_write_shows(folder)
    except OSError:
        return False
    return _by_device[device]


def _mapped_write_shows(folder: Path) -> bool:
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(b"a")
        with mmap.mmap(file.fileno(), 1) as page:
            letter, before = page[0], os.fstat(file.fileno()).st_ctime_ns
            time.sleep(TICK_SECONDS)
            page[0] = letter + 1
            return os.fstat(file.fileno()).st_ctime_ns != before
