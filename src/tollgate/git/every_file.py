"""Makes a tree that has a base's contents, and against which every file shows in a diff.

A script that picks tests by names then runs them all. A check that compares contents still sees the truth,
since a path that really differs keeps the base's version, and any other differs as little as it can:

    a plain file      is executable                a symbolic link    has `./` before its target
    a script          has one more line break      a submodule        is left out
    another program   is not executable

A script stays executable for a job that checks its base out and runs it. See journal/every-file.md.
"""

import stat
from collections.abc import Callable, Iterator
from typing import Protocol

from tollgate.git.trees import ABSENT, EXECUTABLE, SUBMODULE, Entry, join_tree, parse_tree

# A larger file is not read, and differs only in its mode.
MOST_COPIED_BYTES = 2**20

# The entries that the base and the tested tree have at one path.
Pair = tuple[Entry, Entry]
# What the made tree has for each.
Made = dict[Pair, Entry]


class Store(Protocol):
    def size_of(self, id: bytes, /) -> int: ...
    def read(self, id: bytes, /) -> bytes: ...
    def read_tree(self, id: bytes, /) -> bytes: ...
    def write_blob(self, content: bytes, /) -> bytes: ...
    def write_tree(self, content: bytes, /) -> str: ...


class EveryFile:
    """Each folder is made once, so a later tree costs only what is new in it."""

    def __init__(self, store: Store, made: Made) -> None:
        """`made` is added to. All that it names must still be in the `store`."""
        self._store, self._made = store, made
        # It is set once `write` has run to its end.
        self.tree = ""

    def write(self, base: str, tree: str) -> Iterator[None]:
        """`base` and `tree` are ids of trees.

        It yields after each folder, so that the caller can share its event loop.
        """
        top = Entry(stat.S_IFDIR, bytes.fromhex(base)), Entry(stat.S_IFDIR, bytes.fromhex(tree))
        # A path may have more parts than Python's own stack has room for.
        stack = [top]
        while stack:
            if (folders := stack.pop()) not in self._made:
                inside = self._pairs_in(*folders)
                if unmade := [
                    each for each in inside.values() if _are_folders(each) and each not in self._made
                ]:
                    stack += [folders, *unmade]
                else:
                    self._made[folders] = self._write_folder(inside)
                yield
        self.tree = self._made[top].id.hex() or self._store.write_tree(b"")

    def _pairs_in(self, base: Entry, tested: Entry) -> dict[bytes, Pair]:
        before = self._entries(base)
        after = before if base == tested else self._entries(tested)
        return {name: (entry, after.get(name, ABSENT)) for name, entry in before.items()}

    def _write_folder(self, inside: dict[bytes, Pair]) -> Entry:
        if entries := {name: made for name, pair in inside.items() if (made := self._entry_for(pair)).id}:
            return Entry(stat.S_IFDIR, bytes.fromhex(self._store.write_tree(join_tree(entries))))
        return ABSENT

    def _entry_for(self, pair: Pair) -> Entry:
        base, tested = pair
        if base != tested and not _are_folders(pair):
            return base
        if base.mode == stat.S_IFREG:
            # Nearly all are such, and too many to remember.
            return Entry(EXECUTABLE, base.id)
        if pair not in self._made:
            self._made[pair] = near_copy(self._store, base, _is_script)
        return self._made[pair]

    def _entries(self, folder: Entry) -> dict[bytes, Entry]:
        return parse_tree(self._store.read_tree(folder.id))


def _are_folders(pair: Pair) -> bool:
    return pair[0].mode == pair[1].mode == stat.S_IFDIR


def _is_script(content: bytes) -> bool:
    return content.startswith(b"#!")


def near_copy(store: Store, entry: Entry, may_grow: Callable[[bytes], bool]) -> Entry:
    """Another version of a file that means the same. Unless its content `may_grow`, only its mode differs."""
    if entry.mode == SUBMODULE:
        return ABSENT
    if entry.mode == stat.S_IFLNK:
        target = store.read(entry.id)
        return Entry(entry.mode, store.write_blob((b"/." if target.startswith(b"/") else b"./") + target))
    if store.size_of(entry.id) <= MOST_COPIED_BYTES and may_grow(content := store.read(entry.id)):
        return Entry(entry.mode, store.write_blob(content + b"\n"))
    return Entry(entry.mode ^ stat.S_IXUSR, entry.id)
