"""Makes a tree that has a base's contents, and against which every file shows in a diff.

A script that picks tests by names then runs them all. A check that compares contents still sees the truth,
since a path that really differs keeps the base's version, and any other differs as little as it can:

    a plain file      is executable                a symbolic link    has `./` before its target
    a script          has one more line break      a submodule        is left out
    another program   is not executable

A script stays executable for a job that checks its base out and runs it. See journal/every-file.md.
"""

import stat
from collections.abc import Generator
from typing import Protocol

from tollgate.git.trees import ABSENT, EXECUTABLE, SUBMODULE, Entry, join_tree, parse_tree

# A larger file is not read, and differs only in its mode.
MOST_COPIED_BYTES = 2**20

# It yields after each folder, so that the caller can share its event loop.
Writing = Generator[None, None, Entry]


class Store(Protocol):
    def size_of(self, id: bytes, /) -> int: ...
    def read(self, id: bytes, /) -> bytes: ...
    def read_tree(self, id: bytes, /) -> bytes: ...
    def write_blob(self, content: bytes, /) -> bytes: ...
    def write_tree(self, content: bytes, /) -> str: ...


class EveryFile:
    """Each folder is made once, so a later tree costs only what is new in it."""

    def __init__(self, store: Store, made: dict[Entry, Entry]) -> None:
        """`made` is added to. All that it names must still be in the `store`."""
        self._store, self._made = store, made
        # It is set once `write` has run to its end.
        self.tree = ""

    def write(self, base: str, tree: str) -> Generator[None]:
        """Both are ids of trees."""
        made = yield from self._unlike(*(Entry(stat.S_IFDIR, bytes.fromhex(each)) for each in (base, tree)))
        self.tree = made.id.hex() or self._store.write_tree(b"")

    def _unlike(self, base: Entry, tested: Entry) -> Writing:
        if base == tested:
            if base not in self._made:
                self._made[base] = yield from self._altered(base)
            return self._made[base]
        if base.mode == tested.mode == stat.S_IFDIR:
            return (yield from self._folder(self._entries(base), self._entries(tested)))
        return base

    def _altered(self, entry: Entry) -> Writing:
        if entry.mode == stat.S_IFDIR:
            return (yield from self._folder(entries := self._entries(entry), entries))
        return near_copy(self._store, entry, only_scripts=True)

    def _folder(self, base: dict[bytes, Entry], tested: dict[bytes, Entry]) -> Writing:
        entries = {}
        for name, entry in base.items():
            if entry.mode == stat.S_IFREG and entry == tested.get(name):
                # Nearly all are such, and too many to remember.
                entries[name] = Entry(EXECUTABLE, entry.id)
            elif (made := (yield from self._unlike(entry, tested.get(name, ABSENT)))).id:
                entries[name] = made
        yield
        return (
            Entry(stat.S_IFDIR, bytes.fromhex(self._store.write_tree(join_tree(entries))))
            if entries
            else ABSENT
        )

    def _entries(self, folder: Entry) -> dict[bytes, Entry]:
        return parse_tree(self._store.read_tree(folder.id))


def near_copy(store: Store, entry: Entry, *, only_scripts: bool = False) -> Entry:
    """Another version of a file that means the same. With `only_scripts`, any other keeps its content."""
    if entry.mode == SUBMODULE:
        return ABSENT
    if entry.mode == stat.S_IFLNK:
        target = store.read(entry.id)
        return Entry(entry.mode, store.write_blob((b"/." if target.startswith(b"/") else b"./") + target))
    if store.size_of(entry.id) <= MOST_COPIED_BYTES:
        content = store.read(entry.id)
        if content.startswith(b"#!") or not only_scripts:
            return Entry(entry.mode, store.write_blob(content + b"\n"))
    return Entry(entry.mode ^ stat.S_IXUSR, entry.id)
