"""Compares two trees in process. The cost follows the difference, and the caller may stop at any point."""

import re
import stat
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

_ENTRY = re.compile(rb"[0-7]+ [^\0]+\0.{20}", re.S)


class Entry(NamedTuple):
    mode: int
    id: bytes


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


def by_name(entries: frozenset[bytes]) -> dict[bytes, Entry]:
    parts = (entry.partition(b" ") for entry in entries)
    return {rest[:-21]: Entry(int(mode, 8), rest[-20:]) for mode, _, rest in parts}
