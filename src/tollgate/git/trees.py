"""Parses and compares trees. A comparison costs as much as the difference, and can stop at any point."""

import functools
import re
import stat
from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from itertools import chain, islice
from typing import NamedTuple

EMPTY_TREE = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"
SUBMODULE = 0o160000
EXECUTABLE = stat.S_IFREG | stat.S_IXUSR
_ENTRY = re.compile(rb"[0-7]++ [^\0]++\0.{20}", re.S)
_SLICE = re.compile(rb"(?>(?:%s){1,5000})" % _ENTRY.pattern, re.S)
# A smaller tree is one slice for certain.
NARROW_BYTES = 2**16
# Parsing a slice costs about as much as so many searches in it.
SEARCHES_PER_PARSE = 30
COMPARED_FOLDERS, FEW_EDITS = 50_000, 4


class Entry(NamedTuple):
    # S_IFDIR, S_IFLNK, S_IFREG, EXECUTABLE or SUBMODULE.
    mode: int
    id: bytes

    @property
    def is_file(self) -> bool:
        return self.mode not in (stat.S_IFDIR, SUBMODULE)

    @property
    def folder_id(self) -> bytes:
        """It is empty for anything but a directory."""
        return self.id if self.mode == stat.S_IFDIR else b""


ABSENT = Entry(0, b"")


class Difference(NamedTuple):
    path: bytes
    name: bytes
    old: Entry
    new: Entry

    @property
    def is_directory(self) -> bool:
        """Whether it is a directory on every side that has it."""
        return all(stat.S_ISDIR(side.mode) for side in (self.old, self.new) if side.id)


class Listing:
    """One tree, parsed and rewritten a slice at a time, so that no step is long in a wide directory."""

    def __init__(self, content: bytes) -> None:
        self._slices = [found[0] for found in _SLICE.finditer(content)] or [b""]
        self._starts = [_place(found[0]) for each in self._slices[1:] if (found := _ENTRY.match(each))]
        self._parsed: dict[int, dict[bytes, Entry]] = {}
        self._edited: set[int] = set()
        self._found: dict[bytes, Entry] = {}

    def get(self, name: bytes) -> Entry:
        if self._parsed and not self._starts:
            return self._parsed[0].get(name, ABSENT)
        if not (entry := self._found.get(name)):
            found = (self._find(number, name) for number in dict.fromkeys(self._slices_for(name)))
            entry = next(filter(None, found), ABSENT)
            if len(self._found) <= SEARCHES_PER_PARSE:
                self._found[name] = entry
        return entry

    def items(self) -> Iterator[tuple[bytes, Entry]]:
        for number in range(len(self._slices)):
            yield from sorted(self._entries(number).items())

    def put(self, name: bytes, entry: Entry) -> None:
        """`ABSENT` removes the name."""
        self._found.pop(name, None)
        self._edited.update(numbers := self._slices_for(name))
        for number in numbers:
            self._entries(number).pop(name, None)
        if entry.id:
            as_file, as_folder = numbers
            self._entries(as_folder if stat.S_ISDIR(entry.mode) else as_file)[name] = entry

    def pieces(self) -> Iterator[bytes]:
        """Together they are the tree's content."""
        for number, content in enumerate(self._slices):
            yield join_tree(self._parsed[number]) if number in self._edited else content

    def _slices_for(self, name: bytes) -> tuple[int, int]:
        """The slices where that name would stand as a file, and as a directory."""
        return bisect_right(self._starts, name), bisect_right(self._starts, name + b"/")

    def _find(self, number: int, name: bytes) -> Entry | None:
        if number in self._parsed or len(self._found) > SEARCHES_PER_PARSE:
            return self._entries(number).get(name)
        content, start = self._slices[number], 0
        # The same bytes may stand in another name, or in an id.
        while (place := content.find(b" %s\0" % name, start)) >= 0:
            if not (around := _ENTRY.match(content, _last_boundary(content, start, place))):
                break
            if entry := by_name([around[0]]).get(name):
                return entry
            start = around.end()
        return None

    def _entries(self, number: int) -> dict[bytes, Entry]:
        if number not in self._parsed:
            self._parsed[number] = parse_tree(self._slices[number])
        return self._parsed[number]


def parse_tree(content: bytes) -> dict[bytes, Entry]:
    return by_name(_ENTRY.findall(content))


def join_tree(entries: Mapping[bytes, Entry]) -> bytes:
    """Git sorts a directory as if its name ended in a slash."""
    names = sorted(entries, key=lambda name: name + b"/" if stat.S_ISDIR(entries[name].mode) else name)
    return b"".join(b"%o %s\0%s" % (_written(entries[name].mode), name, entries[name].id) for name in names)


def _written(mode: int) -> int:
    return {stat.S_IFREG: 0o100644, EXECUTABLE: 0o100755}.get(mode, mode)


# A name, with its old and its new entry.
_Edit = tuple[bytes, Entry, Entry]


class Compared:
    """What recent pairs of folders differ in. Each future that holds a change has the same pairs again."""

    def __init__(self) -> None:
        self._edits = OrderedDict[tuple[bytes, bytes], list[_Edit]]()

    def edits(self, read_tree: Callable[[bytes], bytes], old: bytes, new: bytes) -> Iterable[_Edit]:
        if (known := self._edits.pop((old, new), None)) is None:
            rest = _edits(read_tree, old, new)
            if len(known := list(islice(rest, FEW_EDITS + 1))) > FEW_EDITS:
                return chain(known, rest)
        self._edits[old, new] = known
        if len(self._edits) > COMPARED_FOLDERS:
            self._edits.popitem(last=False)
        return known


def differences(
    read_tree: Callable[[bytes], bytes],
    old: bytes,
    new: bytes,
    *,
    closed: Container[bytes] = (),
    compared: Compared | None = None,
) -> Iterator[Difference]:
    """All that differs, a directory before what it holds. It opens none whose new id is `closed`."""
    pending, edits = [(b"", old, new)], compared.edits if compared else _edits
    while pending:
        prefix, old, new = pending.pop()
        below = []
        for name, was, now in edits(read_tree, old, new):
            yield Difference(prefix + name, name, was, now)
            old, new = was.folder_id, now.folder_id
            if old != new and new not in closed:
                below.append((prefix + name + b"/", old, new))
        pending += reversed(below)


def _edits(read_tree: Callable[[bytes], bytes], old: bytes, new: bytes) -> Iterator[_Edit]:
    for before, after in _unlike_slices(old and read_tree(old), new and read_tree(new)):
        removed, added = by_name(before), by_name(after)
        for name in sorted(removed | added):
            yield name, removed.get(name, ABSENT), added.get(name, ABSENT)


def _unlike_slices(before: bytes, after: bytes) -> Iterator[tuple[set[bytes], set[bytes]]]:
    """`unlike_entries`, a range of names at a time, so that no step is long in a wide directory."""
    if len(before) < NARROW_BYTES > len(after):
        yield unlike_entries(before, after)
        return
    contents, starts = (before, after), [0, 0]
    while any(ends := [_slice_end(*each) for each in zip(contents, starts, strict=True)]):
        pieces = [content[start:end] for content, start, end in zip(contents, starts, ends, strict=True)]
        if pieces[0] and after.startswith(pieces[0], starts[1]):
            starts = [start + len(pieces[0]) for start in starts]
            continue
        if all(end in (0, len(content)) for end, content in zip(ends, contents, strict=True)):
            yield unlike_entries(*pieces)
            return
        slices = [_ENTRY.findall(piece) for piece in pieces]
        if unfinished := [side for side in (0, 1) if 0 < ends[side] < len(contents[side])]:
            shorter = min(unfinished, key=lambda side: _place(slices[side][-1]))
            longer = slices[1 - shorter]
            del longer[bisect_right(longer, _place(slices[shorter][-1]), key=_place) :]
        starts = [start + sum(map(len, entries)) for start, entries in zip(starts, slices, strict=True)]
        old, new = map(set, slices)
        yield old - new, new - old


def unlike_entries(before: bytes, after: bytes) -> tuple[set[bytes], set[bytes]]:
    """The entries that only the first of two trees has, and only the second. It parses no others."""
    removed, added, left, right = set[bytes](), set[bytes](), 0, 0
    while (old := _ENTRY.match(before, left)) and (new := _ENTRY.match(after, right)):
        if old[0] == new[0]:
            alike = _last_boundary(before, left, left + common_bytes(before, left, after, right)) - left
            left, right = left + alike, right + alike
            continue
        places = (b"", b"") if old[0][:-20] == new[0][:-20] else (_place(old[0]), _place(new[0]))
        if places[0] <= places[1]:
            removed.add(old[0])
            left = old.end()
        if places[0] >= places[1]:
            added.add(new[0])
            right = new.end()
    removed.update(_ENTRY.findall(before, left))
    added.update(_ENTRY.findall(after, right))
    return removed - added, added - removed


def common_bytes(before: bytes, left: int, after: bytes, right: int) -> int:
    """How many are the same, from these two places on."""
    least, most = 0, len(before) - left
    tried = most
    while least < most:
        if after.startswith(before[left + least : left + tried], right + least):
            least = tried
        else:
            most = tried - 1
        tried = (least + most + 1) // 2
    return least


def _last_boundary(content: bytes, start: int, limit: int) -> int:
    """Where the last entry ends that lies whole between the boundary `start` and `limit`."""
    found = _SLICE.match(content, start, limit)
    return found.end() if found else start


def _slice_end(content: bytes, start: int) -> int:
    """0 if no entry begins there."""
    found = _SLICE.match(content, start)
    return found.end() if found else 0


def _place(entry: bytes) -> bytes:
    mode, _, rest = entry.partition(b" ")
    return rest[:-21] + b"/" if stat.S_ISDIR(_mode(mode)) else rest[:-21]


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
