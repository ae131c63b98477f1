"""Visits each file that one slice of git's index names. The index must have version 2.

Python needs a process for each core, so this is also a script, and imports only the standard library.
"""

import marshal
import os
import re
import struct
import sys
from collections.abc import Container

# An entry has 62 bytes of facts, then its path, and then one to eight NULs up to a multiple of eight bytes.
ENTRY = rb".{56}(?:.{7}[^\0])*+.{8}"
_ENTRIES = re.compile(ENTRY, re.S)
_TIME, _SIZE, _PATH = struct.Struct("!II"), slice(36, 40), 62
_SECOND = 10**9
# Files that get their times within one tick of the kernel's clock share a ctime, so few need asking for it.
BATCH = 32

# Its first byte, its end, and the number of its first entry.
Slice = tuple[int, int, int]
# A folder, and the first and last time of some files that follow each other in it.
Run = tuple[bytes, int, int]


def touched_folders(root: int, index: int, part: Slice) -> set[bytes]:
    """Those with a file whose ctime is not the index's. Git itself looks only at whole seconds."""
    folders = set()
    for entry in _read(index, part):
        path = entry[_PATH:].rstrip(b"\0")
        try:
            if _TIME.pack(*divmod(os.lstat(path, dir_fd=root).st_ctime_ns, _SECOND)) == entry[:8]:
                continue
        except OSError:
            pass
        folders.add(path.rpartition(b"/")[0])
    return folders


def set_times(
    root: int, index: int, part: Slice, start_ns: int, step_ns: int, late: Container[bytes], delay_ns: int
) -> tuple[list[Run], int]:
    """Each file is `step_ns` newer than the last. Returns the runs, and the size of all the files."""
    entries, size = _read(index, part), 0
    rewritten: list[bytes] = []
    runs: list[Run] = []
    at = start_ns + part[2] * step_ns
    for first in range(0, len(entries), BATCH):
        batch = entries[first : first + BATCH]
        paths, times = [entry[_PATH:].rstrip(b"\0") for entry in batch], []
        for path in paths:
            at += step_ns
            times.append(time := at + delay_ns if path in late else at)
            os.utime(path, ns=(time, time), dir_fd=root, follow_symlinks=False)
            folder = path.rpartition(b"/")[0]
            if runs and runs[-1][0] == folder and runs[-1][2] == time - step_ns:
                runs[-1] = folder, runs[-1][1], time
            else:
                runs.append((folder, time, time))
        for entry, stamp in zip(batch, _stamps(root, paths, times), strict=True):
            rewritten += stamp, entry[16:]
            size += int.from_bytes(entry[_SIZE])
    with os.fdopen(os.open(f"/proc/self/fd/{index}", os.O_WRONLY), "wb") as file:
        file.seek(part[0])
        file.write(b"".join(rewritten))
    return runs, size


def _stamps(root: int, paths: list[bytes], times: list[int]) -> list[bytes]:
    """The ctime and mtime of each, as the index holds them."""
    first, last = (os.lstat(paths[end], dir_fd=root) for end in (0, -1))
    # Some file systems round the times that they are given.
    if (first.st_ctime_ns, first.st_mtime_ns, last.st_mtime_ns) == (last.st_ctime_ns, times[0], times[-1]):
        ctime = _packed(last.st_ctime_ns)
        return [ctime + _TIME.pack(*divmod(time, _SECOND)) for time in times]
    found = (os.lstat(path, dir_fd=root) for path in paths)
    return [_packed(each.st_ctime_ns) + _packed(each.st_mtime_ns) for each in found]


def _packed(time_ns: int) -> bytes:
    return _TIME.pack(*divmod(time_ns, _SECOND))


def _read(index: int, part: Slice) -> list[bytes]:
    return _ENTRIES.findall(os.pread(index, part[1] - part[0], part[0]))


if __name__ == "__main__":
    name, arguments = marshal.load(sys.stdin.buffer)
    marshal.dump(globals()[name](*arguments), sys.stdout.buffer)
