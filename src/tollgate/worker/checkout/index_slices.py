"""Visits each file that one slice of git's index names. The index must have version 2.

Python needs a process for each core, so this is also a script, and imports only the standard library.
"""

import hashlib
import marshal
import os
import re
import stat
import struct
import sys
from collections.abc import Container
from itertools import groupby

# An entry has 62 bytes of facts, then its path, and then one to eight NULs up to a multiple of eight bytes.
ENTRY = rb".{56}(?>(?:.{7}[^\0])*).{8}"
_ENTRIES = re.compile(ENTRY, re.S)
# It begins with the ctime and the mtime, each in seconds and nanoseconds.
_TIME, _SIZE, _BLOB, _PATH = struct.Struct("!II"), slice(36, 40), slice(40, 60), 62
SECOND = 10**9
# Files that get their times within one tick of the kernel's clock share a ctime, so few need asking for it.
BATCH = 32
READ_BYTES = 2**20

# Its first byte, its end, and the number of its first entry.
Slice = tuple[int, int, int]
# A folder, and the first and last time of some of its files.
Run = tuple[bytes, int, int]


def touched(root: int, index: int, part: Slice, second: int | None) -> list[bytes]:
    """The files that got their times in that `second`, and whose ctime is no longer the index's.

    Without a `second` it looks at all of them, and also lists those that differ from their blobs.
    """
    paths, in_doubt = [], second.to_bytes(4) if second else b""
    for entry in _read(index, part):
        if entry.startswith(in_doubt):
            path = entry[_PATH:].rstrip(b"\0")
            try:
                found = os.lstat(path, dir_fd=root)
                is_same = divmod(found.st_ctime_ns, SECOND) == _TIME.unpack_from(entry)
                if is_same and not second and stat.S_ISREG(found.st_mode):
                    is_same = read_blob(path, root, found.st_size)[0] == entry[_BLOB]
            except OSError:
                is_same = False
            if not is_same:
                paths.append(path)
    return paths


def read_blob(path: str | bytes, parent: int, size: int) -> tuple[bytes, bytes]:
    """The id that git would give the file, and its last chunk."""
    digest, chunk = hashlib.sha1(b"blob %d\0" % size), b""
    file = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=parent)
    try:
        while size and (chunk := os.read(file, min(size, READ_BYTES))):
            digest.update(chunk)
            size -= len(chunk)
    finally:
        os.close(file)
    return digest.digest(), chunk


def set_times(
    root: int, index: int, part: Slice, start_ns: int, step_ns: int, late: Container[bytes], delay_ns: int
) -> tuple[list[Run], int]:
    """Each file is `step_ns` newer than the last. Returns the runs, and the size of all the files."""
    entries = _read(index, part)
    paths = [entry[_PATH:].rstrip(b"\0") for entry in entries]
    numbered = enumerate(paths, part[2] + 1)
    times = [start_ns + number * step_ns + (delay_ns if path in late else 0) for number, path in numbered]
    stamps: list[bytes] = []
    for first in range(0, len(paths), BATCH):
        stamps += _set_batch(root, paths[first : first + BATCH], times[first : first + BATCH])
    with os.fdopen(os.open(f"/proc/self/fd/{index}", os.O_WRONLY), "wb") as file:
        file.seek(part[0])
        file.write(b"".join([stamp + entry[16:] for stamp, entry in zip(stamps, entries, strict=True)]))
    runs, first = [], 0
    for folder, files in groupby([path.rpartition(b"/")[0] for path in paths]):
        its_times = times[first : (first := first + len(list(files)))]
        runs.append((folder, min(its_times), max(its_times)))
    return runs, sum(struct.unpack(f"!{len(entries)}I", b"".join([entry[_SIZE] for entry in entries])))


def _set_batch(root: int, paths: list[bytes], times: list[int]) -> list[bytes]:
    """Returns the ctime and mtime of each, as the index holds them."""
    for path, time in zip(paths, times, strict=True):
        os.utime(path, ns=(time, time), dir_fd=root, follow_symlinks=False)
    first, last = os.lstat(paths[0], dir_fd=root), os.lstat(paths[-1], dir_fd=root)
    # Some file systems round the times that they are given.
    if (first.st_ctime_ns, first.st_mtime_ns, last.st_mtime_ns) == (last.st_ctime_ns, times[0], times[-1]):
        ctime = _packed(last.st_ctime_ns)
        return [ctime + _TIME.pack(time // SECOND, time % SECOND) for time in times]
    found = (os.lstat(path, dir_fd=root) for path in paths)
    return [_packed(each.st_ctime_ns) + _packed(each.st_mtime_ns) for each in found]


def _packed(time_ns: int) -> bytes:
    return _TIME.pack(*divmod(time_ns, SECOND))


def _read(index: int, part: Slice) -> list[bytes]:
    return _ENTRIES.findall(os.pread(index, part[1] - part[0], part[0]))


if __name__ == "__main__":
    name, arguments = marshal.load(sys.stdin.buffer)
    marshal.dump(globals()[name](*arguments), sys.stdout.buffer)
