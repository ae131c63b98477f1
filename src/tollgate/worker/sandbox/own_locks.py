"""Notices a lock that a job takes in its own copy of the home, where it would keep no other job out.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import fcntl
import itertools
import os
import re
import stat
import struct
import time
from collections.abc import Iterator, Mapping
from pathlib import Path, PurePath
from typing import NamedTuple

# A lock in one of these folders guards files that are as much the job's own. A missing name costs only time.
TOOLS = frozenset(
    {"git", "gnupg", "pki", "chromium", "google-chrome", "mozilla", "cypress"}
    | {
        "uv",
        "pipx",
        "pyenv",
        "conda",
        "mamba",
        "virtualenv",
        "pypoetry",
        "hatch",
        "pdm",
        "ipython",
        "jupyter",
    }
    | {"npm", "nvm", "pnpm", "yarn", "bun", "deno", "volta", "asdf", "mise", "sdkman"}
    | {"gradle", "m2", "ivy2", "sbt", "android", "konan", "kotlin", "java", "dotnet", "nuget", "conan2"}
    | {"cargo", "rustup", "go", "gem", "bundle", "composer", "cabal", "stack", "opam", "julia", "pub-cache"}
    | {"swiftpm", "ansible", "gcloud", "azure", "kube", "helm", "pulumi"}
)
LOOK_SECONDS = 0.05
# Far enough for `.local/state/app/db.lock`, and short of the files of installed packages.
DEEPEST = 4
# A folder with more entries holds data, and the job's calls would wait for each look at it.
LARGEST_FOLDER = 2000
# A lock holds a process id or the like. A larger file of such a name lists a project's dependencies.
LARGEST_LOCK_BYTES = 128
# What a job makes and then deletes is a download or a work folder if it is larger than this.
MOST_BYTES_GIVEN_BACK, MOST_ENTRIES_GIVEN_BACK = 1024, 8
# Looking takes at most this share of the time.
_SHARE = 0.05
# It is CLOCK_REALTIME_COARSE, which lags behind the usual clock.
_CLOCK_OF_FILES, _LONGEST_TICK_MS = 5, 20
_DESCRIPTORS = Path("/proc/self/fd")
_TOOLS_FOLDER = re.compile(r"\.(?:config/|local/(?:share/|state/)?)?([^/]+)")
_ALSO_A_TOOLS = re.compile(r"(^go|^\.git(config|-credentials)\.lock|(^|/)(\.git|node_modules))(/|$)")
# A job finds these empty, though it has deleted nothing.
_EMPTIED = re.compile(r"(\.ssh|\.config/(gh|glab-cli|tea))(/|$)")
_NAMED_A_LOCK = re.compile(r"(?i)(?<![a-z])(locks?|lck|lockfile|lockdir|mutex|pid)(?![a-z])")


class _Place(NamedTuple):
    # Its name in the home, and its real path.
    name: PurePath
    path: Path
    # It leads to the job's own copy, and outlasts the job for a last look.
    descriptor: int

    @property
    def view(self) -> Path:
        return _DESCRIPTORS / str(self.descriptor)


class _Change(NamedTuple):
    """Something that the job has made, written or deleted."""

    path: Path
    size: int
    # More than one look has found it, so it is not the draft of a file that is being replaced.
    was_held: bool


class OwnLocks:
    """Looks at the job's own copies of `places`: the home, and where its hidden links lead, by their names.

    The job's first process is `init`, and has not yet gone on. The kernel could show each `mkdir`, `open` and
    `fcntl`, but every build and database would pay for that.
    """

    def __init__(self, places: Mapping[str, str], init: int) -> None:
        # Without this, the mounts inside a place would end with the job, before the last look.
        self._namespace = os.open(f"/proc/{init}/ns/mnt", os.O_RDONLY)
        self._made: dict[Path, _Change] = {}
        self._deleted: dict[Path, _Change] = {}
        # When the sandbox made each of its own copies.
        self._copied_ns: dict[Path, int] = {}
        self._places = []
        for name, path in places.items():
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                descriptor = os.open(f"/proc/{init}/root{path}", os.O_PATH)
                self._places.append(_Place(PurePath(name), Path(path), descriptor))
        self.due = 0.0
        self._began_ns = time.clock_gettime_ns(_CLOCK_OF_FILES)
        # The sandbox may have copied a lock's file within this tick of that clock.
        for _ in range(_LONGEST_TICK_MS):
            if not self.look():
                break
            time.sleep(0.001)
            self._began_ns = time.clock_gettime_ns(_CLOCK_OF_FILES)
        self._copied_ns, self._made = {own: _changed_ns(own) for own in self._made}, {}

    def close(self) -> None:
        os.close(self._namespace)
        for place in self._places:
            os.close(place.descriptor)

    def locked(self, descriptor: Path) -> Path | None:
        """For a `flock`, which may change no file. `descriptor` is the job's, under /proc."""
        path = descriptor.readlink()
        for place in self._places:
            if path.is_relative_to(place.path) and not _is_a_tools(
                place.name / (name := path.relative_to(place.path))
            ):
                # An overlay may give a file the inode of the machine's, but never its folder's device.
                folder = name if descriptor.is_dir() else name.parent
                with contextlib.suppress(FileNotFoundError):
                    if (place.view / folder).samefile(place.path / folder):
                        continue
                return path
        return None

    def look(self) -> Path | None:
        began = time.thread_time()
        locks = (lock for each in self._places for lock in self._locks_at(each.view, each.name, each.path))
        found = next(locks, None)
        self.due = time.monotonic() + max(LOOK_SECONDS, (time.thread_time() - began) / _SHARE)
        return found

    def given_back(self) -> Path | None:
        """Once the job has ended. An installer leaves what it makes, and a lock of any name is put back."""
        for own, deleted in self._deleted.items():
            if deleted.was_held and _is_token(own):
                return deleted.path
        gone = {own for own in self._made if not os.path.lexists(own)}
        sizes: dict[Path, list[int]] = {}
        for own in gone:
            outermost = [own, *itertools.takewhile(gone.__contains__, own.parents)][-1]
            sizes.setdefault(outermost, []).append(self._made[own].size)
        for own, within in sizes.items():
            is_small = len(within) <= MOST_ENTRIES_GIVEN_BACK and sum(within) <= MOST_BYTES_GIVEN_BACK
            if is_small and self._made[own].was_held:
                return self._made[own].path
        return None

    def _locks_at(self, own: Path, name: PurePath, machines: Path) -> Iterator[Path]:
        """`own` has that `name` in the home, and stands for `machines`. The job may delete it meanwhile."""
        with contextlib.suppress(OSError):
            if _is_a_tools(name):
                return
            facts = own.stat(follow_symlinks=own.parent == _DESCRIPTORS)
            # A cache has the machine's own time, and so has whatever the job has left alone.
            newer_ns = facts.st_ctime_ns - _changed_ns(machines)
            if newer_ns > 0 and facts.st_ctime_ns != self._copied_ns.get(own):
                size = facts.st_size if stat.S_ISREG(facts.st_mode) else 0
                self._made[own] = _Change(machines, size, was_held=own in self._made)
            if newer_ns > 0 and _is_lock(own, name, facts, is_new=facts.st_ctime_ns >= self._began_ns):
                yield machines
            elif newer_ns and stat.S_ISDIR(facts.st_mode) and len(name.parts) < DEEPEST:
                entries = os.listdir(own)  # noqa: PTH208
                if len(entries) > LARGEST_FOLDER and name.parts:
                    return
                for entry in entries:
                    yield from self._locks_at(own / entry, name / entry, machines / entry)
                for entry in set(os.listdir(machines)).difference(entries):  # noqa: PTH208
                    if not (_is_a_tools(name / entry) or _EMPTIED.match(str(name))):
                        was_held = own / entry in self._deleted
                        self._deleted[own / entry] = _Change(machines / entry, 0, was_held)


def _changed_ns(path: Path) -> int:
    with contextlib.suppress(OSError):
        return path.lstat().st_ctime_ns
    return 0


def _is_token(path: Path) -> bool:
    with contextlib.suppress(OSError):
        if stat.S_ISDIR((facts := path.lstat()).st_mode):
            return not any(path.iterdir())
        return facts.st_size <= MOST_BYTES_GIVEN_BACK
    return False


def _is_a_tools(name: PurePath) -> bool:
    folder = _TOOLS_FOLDER.match(str(name))
    return bool(folder and folder[1].lower() in TOOLS) or bool(_ALSO_A_TOOLS.search(str(name)))


def _is_lock(path: Path, name: PurePath, facts: os.stat_result, *, is_new: bool) -> bool:
    is_named = is_new and bool(_NAMED_A_LOCK.search(str(name)))
    if stat.S_ISDIR(facts.st_mode):
        return is_named and not any(path.iterdir())
    if is_named and facts.st_size <= LARGEST_LOCK_BYTES:
        return True
    return stat.S_ISREG(facts.st_mode) and _has_record_lock(path)


def _has_record_lock(file: Path) -> bool:
    descriptor = os.open(
        file, os.O_RDONLY | os.O_NONBLOCK | (0 if file.parent == _DESCRIPTORS else os.O_NOFOLLOW)
    )
    try:
        answer = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
    finally:
        os.close(descriptor)
    return int(struct.unpack_from("h", answer)[0]) != fcntl.F_UNLCK
