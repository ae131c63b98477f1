"""Notices that a job writes or locks anything in its own copy of the home.

Any file or folder may serve as a lock, and there it would keep no other job out. The reaper imports this
module, which therefore needs only the standard library.
"""

import contextlib
import fcntl
import os
import stat
import struct
import time
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

LOOK_SECONDS = 0.05
# Looking takes at most this share of the time.
_SHARE = 0.05
# It is CLOCK_REALTIME_COARSE, which moves in ticks.
_CLOCK_OF_FILES, _LONGEST_TICK_MS = 5, 20
_DESCRIPTORS = Path("/proc/self/fd")


class HomeWatch:
    """Looks at the job's copies of `places`, but for the `shared` paths. Its first process is `init`.

    A write changes the time of its file or folder, and the first one also that of each folder above. So a
    look needs to enter only the folders that were the job's own from the start.
    """

    def __init__(self, places: Iterable[str], shared: Collection[str], init: int) -> None:
        # Without this, the mounts inside a place would end with the job, before the last look.
        self._namespace = os.open(f"/proc/{init}/ns/mnt", os.O_RDONLY)
        self._shared = set(map(Path, shared))
        # By real path. Each leads to the job's copy, and outlasts the job.
        self._descriptors: dict[Path, int] = {}
        for path in places:
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                self._descriptors[Path(path)] = os.open(f"/proc/{init}/root{path}", os.O_PATH)
        self._at_first: dict[Path, int] = {}
        self._began_ns = 0
        self.due = float("inf")

    def begin(self) -> None:
        """Call it while the job waits. What the sandbox and the worker have written so far does not count."""
        self._at_first = {path: facts.st_ctime_ns for _, path, facts in self._copies()}
        self._began_ns = time.time_ns()
        tick, self.due = time.clock_gettime_ns(_CLOCK_OF_FILES), 0.0
        for _ in range(_LONGEST_TICK_MS):
            if time.clock_gettime_ns(_CLOCK_OF_FILES) != tick:
                break
            time.sleep(0.001)

    def close(self) -> None:
        for descriptor in (self._namespace, *self._descriptors.values()):
            os.close(descriptor)

    def locked(self, descriptor: Path) -> Path | None:
        """For a `flock`, which may change no file. `descriptor` is the job's, under /proc."""
        path = descriptor.readlink()
        for each in (path, *path.parents):
            if each in self._shared:
                break
            if each in self._descriptors:
                return path
        return None

    def look(self) -> Path | None:
        began = time.thread_time()
        touched = (
            path
            for own, path, facts in self._copies()
            if self._has_changed(path, facts.st_ctime_ns)
            or (stat.S_ISREG(facts.st_mode) and _has_record_lock(own))
        )
        found = next(touched, None)
        self.due = time.monotonic() + max(LOOK_SECONDS, (time.thread_time() - began) / _SHARE)
        return found

    def _has_changed(self, path: Path, changed_ns: int) -> bool:
        """A folder's first change brings the sandbox's own mounts in it to light. The folder counts then."""
        if path in self._at_first or path in self._descriptors or path.parent in self._at_first:
            return changed_ns != self._at_first.get(path)
        return changed_ns >= self._began_ns

    def _copies(self) -> Iterator[tuple[Path, Path, os.stat_result]]:
        for path, descriptor in self._descriptors.items():
            yield from self._copies_at(_DESCRIPTORS / str(descriptor), path)

    def _copies_at(self, own: Path, machines: Path) -> Iterator[tuple[Path, Path, os.stat_result]]:
        """`own` stands for `machines`. The job may delete it meanwhile. Entries come before their folder."""
        if machines in self._shared:
            return
        with contextlib.suppress(OSError):
            before, facts = _changed_ns(machines), own.stat(follow_symlinks=own.parent == _DESCRIPTORS)
            # The machine may change its own file meanwhile, and the job may still see one that it replaced.
            if (
                facts.st_ctime_ns == before
                or facts.st_ctime_ns == _changed_ns(machines)
                or not facts.st_nlink
            ):
                return
            if stat.S_ISDIR(facts.st_mode):
                with contextlib.suppress(OSError, RecursionError):
                    for entry in own.iterdir():
                        yield from self._copies_at(entry, machines / entry.name)
            yield own, machines, facts


def _changed_ns(path: Path) -> int:
    with contextlib.suppress(OSError):
        return path.lstat().st_ctime_ns
    return 0


def _has_record_lock(file: Path) -> bool:
    follows = 0 if file.parent == _DESCRIPTORS else os.O_NOFOLLOW
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(file, os.O_RDONLY | os.O_NONBLOCK | follows))
        answer = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
        return int(struct.unpack_from("h", answer)[0]) != fcntl.F_UNLCK
    return False
