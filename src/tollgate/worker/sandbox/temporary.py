"""Keeps what a job leaves in the temporary folder from the jobs of other builds.

The folder stays shared, for its locks and services. So each folder that a job makes there gets a mark, as
does each file from `mktemp`, and what has a mark is deleted while no job runs. A job that meets another
build's files before then needs the machine. See journal/bugs/170-pass-on-anothers-leftovers.md.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import fcntl
import os
import stat
import struct
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from tollgate.worker.sandbox.claims import Claims
from tollgate.worker.sandbox.home_watch import CLOCK_OF_FILES, has_record_lock

# Java and Node share these by design, and name the files after a process or their content.
_TOOLS_OWN = ("hsperfdata_", "jest_", "node-compile-cache", "v8-compile-cache")
# Two runs of pytest may ask for the same number there. The loser takes the next.
_NUMBERED = "pytest-of-"
_SPARE_MARKS = 1000
_LONGEST_CALL_NS = 60 * 10**9
# Ends the name of a second mark, for a folder that another build has asked for too.
_SHARED = "+"
AT_CWD, _NO_FOLLOW, _BIRTH = -100, 0x100, 0x800
_libc = ctypes.CDLL(None)


class TemporaryFolder:
    """For one job. A path among its `variables` is the operator's choice, such as a cache, and so lasts."""

    def __init__(self, claims: Claims, variables: Iterable[str]) -> None:
        self._claims, self._run = claims, str(claims.team)
        self._folder, self._marks = claims.file.parents[1], claims.file.with_name("made")
        self._lasting = {self._top_of(Path(os.path.realpath(each))) for each in variables if each[:1] == "/"}
        # By thread: what its last call is about to make, and when it asked.
        self._expected: dict[Path, tuple[Path, int]] = {}
        self._own: set[str] = set()
        self._most_own = _SPARE_MARKS
        self._tops: set[Path] = set()
        # Folders that this job and another build's have both asked for.
        self._shared: set[Path] = set()

    def has_marks(self) -> bool:
        return bool(_entries(self._marks))

    def sweep(self) -> None:
        """No job may run meanwhile. A shard of the same start may have left something for this one."""
        tops = [top for top in _entries(self._folder) if self._maker(top)]
        for top in (top for top in tops if self._maker(top) != self._run and top not in self._lasting):
            for path, _ in reversed(list(self._marked([top], opens=True))):
                for each in (*filter(_is_no_folder, _entries(path)), path):
                    _delete(each)
        kept = {identity for _, identity in self._marked(tops)}
        self._unmark({mark.name.removesuffix(_SHARED) for mark in _entries(self._marks)} - kept)

    def before_making(self, thread: Path, start: int, name: str) -> Path | None:
        """`name` begins at the thread's descriptor `start`. Returns it if it holds another build's files."""
        self.mark_new()
        self._stop_expecting(thread)
        base = "root" if name.startswith("/") else "cwd" if start == AT_CWD else f"fd/{start}"
        as_seen = thread / base / name.lstrip("/")
        path = Path(os.path.realpath(as_seen.parent), as_seen.name)
        if not (top := self._top_of(path)) or top in self._lasting or top.name.startswith(_TOOLS_OWN):
            return None
        # A neighbour may have just made either, and not marked it yet.
        for each in filter(self._claims.is_announced, {top, path}):
            self._adopt(each, time.clock_gettime_ns(CLOCK_OF_FILES) - _LONGEST_CALL_NS)
        # The job may have mounted something else there.
        if not ((maker := self._maker(top)) or path == top) or not as_seen.parent.samefile(path.parent):
            return None
        self._tops.update([top] if maker else [])
        if not os.path.lexists(path):
            self._expected[thread] = path, time.clock_gettime_ns(CLOCK_OF_FILES)
            self._claims.announce(path, is_making=True)
        elif self._maker(path) not in (None, self._run):
            if _holds_data(path):
                return path
            self._share(path)
        return None

    def mark_new(self) -> None:
        """Call it soon after each call, before something else can take the name."""
        for thread, (path, asked_ns) in list(self._expected.items()):
            has_gone = not thread.exists()
            if self._adopt(path, asked_ns) or has_gone:
                self._stop_expecting(thread)
        if len(self._own) > self._most_own:
            self._look_at_own()

    def end(self) -> Path | None:
        """Once the job has gone. Returns a folder in which its files and another build's may have met."""
        self.mark_new()
        self._look_at_own()
        return next(filter(_holds_data, self._shared), None)

    def _adopt(self, path: Path, born_since_ns: int) -> bool:
        """Returns whether it has been made."""
        if not (identity := _identity(path, born_since_ns)):
            return False
        if self._mark(identity):
            self._own.add(identity)
        elif self._maker(path) not in (None, self._run):
            self._share(path)
        return True

    def _stop_expecting(self, thread: Path) -> None:
        if expected := self._expected.pop(thread, None):
            self._claims.announce(expected[0], is_making=False)

    def _look_at_own(self) -> None:
        entries = _entries(self._folder) if self._own else []
        found = self._marked(top for top in entries if top in self._tops or _identity(top) in self._own)
        left = {identity: path for path, identity in found if identity in self._own}
        self._shared.update(left[each] for each in left if (self._marks / (each + _SHARED)).is_symlink())
        self._unmark(self._own - left.keys())
        self._own, self._most_own = set(left), 2 * len(left) + _SPARE_MARKS
        self._tops.intersection_update(entries)

    def _marked(self, tops: Iterable[Path], *, opens: bool = False) -> Iterator[tuple[Path, str]]:
        """A folder comes before its entries. With `opens`, one that is read-only can then be emptied."""
        waiting = list(tops)
        while waiting:
            if (identity := _identity(path := waiting.pop())) and (self._marks / identity).is_symlink():
                yield path, identity
                with contextlib.suppress(OSError):
                    if opens and path.is_dir() and not os.access(path, os.R_OK | os.W_OK | os.X_OK):
                        path.chmod(stat.S_IRWXU)
                    with os.scandir(path) as entries:
                        waiting += [Path(each) for each in entries if each.is_dir(follow_symlinks=False)]

    def _top_of(self, path: Path) -> Path | None:
        return next((each for each in (path, *path.parents) if each.parent == self._folder), None)

    def _maker(self, path: Path) -> str | None:
        with contextlib.suppress(OSError):
            return (identity := _identity(path)) and str((self._marks / identity).readlink())
        return None

    def _share(self, folder: Path) -> None:
        if identity := _identity(folder):
            self._shared.add(folder)
            self._mark(identity + _SHARED)

    def _mark(self, name: str) -> bool:
        """A short link takes no room on a full disk."""
        with contextlib.suppress(OSError):
            self._marks.mkdir(exist_ok=True)
            (self._marks / name).symlink_to(self._run)
            return True
        return False

    def _unmark(self, identities: Iterable[str]) -> None:
        for name in (identity + end for identity in identities for end in ("", _SHARED)):
            with contextlib.suppress(OSError):
                (self._marks / name).unlink()


def _identity(path: Path, born_since_ns: int = 0) -> str | None:
    """It follows a renaming. Unlike an inode's number, it never passes to another file."""
    facts = ctypes.create_string_buffer(256)
    if not hasattr(_libc, "statx") or _libc.statx(AT_CWD, bytes(path), _NO_FOLLOW, _BIRTH, facts):
        return None
    known, mode, inode, seconds, nanoseconds = struct.unpack_from("I24xH2xQ40xqI", facts)
    born_ns = seconds * 10**9 + nanoseconds
    is_fit = known & _BIRTH and born_ns >= born_since_ns and not stat.S_ISLNK(mode)
    return f"{inode}-{born_ns}" if is_fit else None


def _entries(folder: Path) -> list[Path]:
    with contextlib.suppress(OSError):
        return list(folder.iterdir())
    return []


def _is_no_folder(path: Path) -> bool:
    return os.path.islink(path) or not os.path.isdir(path)  # noqa: PTH112, PTH114


def _holds_data(folder: Path) -> bool:
    """Empty files are locks, and in a folder of folders each job takes its own."""
    for entry in [] if folder.parent.name.startswith(_NUMBERED) else _entries(folder):
        with contextlib.suppress(OSError):
            if stat.S_ISREG((facts := entry.lstat()).st_mode) and facts.st_size:
                return True
    return False


def _delete(path: Path) -> None:
    """It spares a socket or a lock that a program outside the jobs is using, and a folder with entries."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        if stat.S_ISDIR(mode := path.lstat().st_mode):
            path.rmdir()
            return
        if stat.S_ISSOCK(mode) and b" %s\n" % bytes(path) in Path("/proc/net/unix").read_bytes():
            return
        if stat.S_ISREG(mode) and os.access(path, os.R_OK):
            stack.callback(os.close, file := os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW))
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if has_record_lock(path):
                return
        path.unlink()
