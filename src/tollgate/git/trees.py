"""Parses and compares trees. A comparison costs as much as the difference, and can stop at any point."""

import functools
import re
import stat
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

SUBMODULE = 0o160000
EXECUTABLE = stat.S_IFREG | stat.S_IXUSR
_ENTRY = re.compile(rb"[0-7]+ [^\0]+\0.{20}", re.S)


class Entry(NamedTuple):
    # S_IFDIR, S_IFLNK, S_IFREG, EXECUTABLE or SUBMODULE.
    mode: int
    id: bytes

    @property
    def is_file(self) -> bool:
        return self.mode not in (stat.S_IFDIR, SUBMODULE)


ABSENT = Entry(0, b"")


class Difference(NamedTuple):
    path: bytes
    name: bytes
    old: Entry
    new: Entry

    @property
    def is_directory(self) -> bool:
        """On every side that has it."""
        return all(stat.S_ISDIR(side.mode) for side in (self.old, self.new) if side.id)


def split_tree(content: bytes) -> frozenset[bytes]:
    return frozenset(_ENTRY.findall(content))


def parse_tree(content: bytes) -> dict[bytes, Entry]:
    return by_name(_ENTRY.findall(content))


def join_tree(entries: Mapping[bytes, Entry]) -> bytes:
    """Git sorts a directory as if its name ended in a slash."""
    names = sorted(entries, key=lambda name: name + b"/" * stat.S_ISDIR(entries[name].mode))
    return b"".join(b"%o %s\0%s" % (entries[name].mode, name, entries[name].id) for name in names)


def differences(
    entries_of: Callable[[bytes], frozenset[bytes]], old: bytes, new: bytes
) -> Iterator[Difference]:
    """Every file and directory that differs, a directory before what it holds."""
    pending = [(b"", old, new)]
    while pending:
        prefix, *ids = pending.pop()
        before, after = (entries_of(id) if id else frozenset() for id in ids)
        removed, added = by_name(before - after), by_name(after - before)
        below = []
        for name in sorted(removed.keys() | added.keys()):
            sides = removed.get(name, ABSENT), added.get(name, ABSENT)
            yield Difference(prefix + name, name, *sides)
            old, new = (side.id if stat.S_ISDIR(side.mode) else b"" for side in sides)
            if old != new:
                below.append((prefix + name + b"/", old, new))
        pending += reversed(below)


def by_name(entries: Iterable[bytes]) -> dict[bytes, Entry]:
    parts = (entry.partition(b" ") for entry in entries)
    return {rest[:-21]: Entry(_mode(mode), rest[-20:]) for mode, _, rest in parts}


@functools.lru_cache(maxsize=64)
def _mode(text: bytes) -> int:
    """Old tools wrote modes such as 100664 and 040000, which git reads as the nearest of its own."""
    mode = int(text, 8) & 0o177777
    if stat.S_ISREG(mode):
        return mode & EXECUTABLE
    return stat.S_IFMT(mode) if stat.S_ISDIR(mode) or stat.S_ISLNK(mode) else SUBMODULE
