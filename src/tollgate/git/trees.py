"""Parses and compares trees. A comparison costs as much as the difference, and can stop at any point."""

import functools
import re
import stat
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

SUBMODULE = 0o160000
EXECUTABLE = stat.S_IFREG | stat.S_IXUSR
_ENTRY = re.compile(rb"[0-7]+ [^\0]+\0.{20}", re.S)
_SLICE = re.compile(rb"(?:%s){1,5000}+" % _ENTRY.pattern, re.S)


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


class Listing:
    """One tree, parsed and rewritten a slice at a time, so that no step is long in a wide directory."""

    def __init__(self, content: bytes) -> None:
        self._slices = [found[0] for found in _SLICE.finditer(content)] or [b""]
        self._starts = [_place(found[0]) for each in self._slices[1:] if (found := _ENTRY.match(each))]
        self._parsed: dict[int, dict[bytes, Entry]] = {}
        self._edited: set[int] = set()

    def get(self, name: bytes) -> Entry:
        found = (self._entries(number).get(name) for number in self._slices_for(name))
        return next(filter(None, found), ABSENT)

    def items(self) -> Iterator[tuple[bytes, Entry]]:
        for number in range(len(self._slices)):
            yield from sorted(self._entries(number).items())

    def put(self, name: bytes, entry: Entry) -> None:
        """`ABSENT` removes the name."""
        self._edited.update(numbers := self._slices_for(name))
        for number in numbers:
            self._entries(number).pop(name, None)
        if entry.id:
            self._entries(numbers[stat.S_ISDIR(entry.mode)])[name] = entry

    def pieces(self) -> Iterator[bytes]:
        """Together they are the tree's content."""
        for number, content in enumerate(self._slices):
            yield join_tree(self._parsed[number]) if number in self._edited else content

    def _slices_for(self, name: bytes) -> tuple[int, int]:
        """As a file, and as a directory."""
        return bisect_right(self._starts, name), bisect_right(self._starts, name + b"/")

    def _entries(self, number: int) -> dict[bytes, Entry]:
        if number not in self._parsed:
            self._parsed[number] = parse_tree(self._slices[number])
        return self._parsed[number]


def parse_tree(content: bytes) -> dict[bytes, Entry]:
    return by_name(_ENTRY.findall(content))


def join_tree(entries: Mapping[bytes, Entry]) -> bytes:
    """Git sorts a directory as if its name ended in a slash."""
    names = sorted(entries, key=lambda name: name + b"/" * stat.S_ISDIR(entries[name].mode))
    return b"".join(b"%o %s\0%s" % (_written(entries[name].mode), name, entries[name].id) for name in names)


def _written(mode: int) -> int:
    return mode | (0o644 if stat.S_ISREG(mode) else 0)


def differences(read_tree: Callable[[bytes], bytes], old: bytes, new: bytes) -> Iterator[Difference]:
    """Every file and directory that differs, a directory before what it holds."""
    pending = [(b"", old, new)]
    while pending:
        prefix, *ids = pending.pop()
        below = []
        for before, after in _unlike_slices(*(read_tree(id) if id else b"" for id in ids)):
            removed, added = by_name(before - after), by_name(after - before)
            for name in sorted(removed.keys() | added.keys()):
                sides = removed.get(name, ABSENT), added.get(name, ABSENT)
                yield Difference(prefix + name, name, *sides)
                old, new = (side.id if stat.S_ISDIR(side.mode) else b"" for side in sides)
                if old != new:
                    below.append((prefix + name + b"/", old, new))
        pending += reversed(below)


def _unlike_slices(before: bytes, after: bytes) -> Iterator[tuple[set[bytes], set[bytes]]]:
    """The entries of two trees, a range of names at a time, so that no step is long in a wide directory."""
    contents, starts = (before, after), [0, 0]
    while any(ends := [_slice_end(*each) for each in zip(contents, starts, strict=True)]):
        pieces = [content[start:end] for content, start, end in zip(contents, starts, ends, strict=True)]
        if pieces[0] and after.startswith(pieces[0], starts[1]):
            starts = [start + len(pieces[0]) for start in starts]
            continue
        slices = [_ENTRY.findall(piece) for piece in pieces]
        if unfinished := [side for side in (0, 1) if 0 < ends[side] < len(contents[side])]:
            shorter = min(unfinished, key=lambda side: _place(slices[side][-1]))
            longer = slices[1 - shorter]
            del longer[bisect_right(longer, _place(slices[shorter][-1]), key=_place) :]
        starts = [start + sum(map(len, entries)) for start, entries in zip(starts, slices, strict=True)]
        yield set(slices[0]), set(slices[1])


def _slice_end(content: bytes, start: int) -> int:
    """0 if no entry begins there."""
    found = _SLICE.match(content, start)
    return found.end() if found else 0


def _place(entry: bytes) -> bytes:
    mode, _, rest = entry.partition(b" ")
    return rest[:-21] + b"/" * stat.S_ISDIR(_mode(mode))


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
