"""Merges two trees in memory, where no judgement is needed. Everything else is left to git.

A name is merged trivially if only one side touched it, or if it is a directory in all three trees. Renames
can't matter then: each of git's rules for them needs a name that one side removed and the other touched.
A file that both sides edited is merged only as git has already merged those same three versions,
at the same path and under the same attribute files.
"""

import bisect
import contextlib
import re
from collections import OrderedDict
from collections.abc import Callable, Iterable
from itertools import chain
from typing import NamedTuple

from tollgate.git.reader import object_id
from tollgate.git.trees import unlike_entries

ATTRIBUTES = b".gitattributes"
# A larger change would hold up the merges behind it.
MOST_DIRECTORIES = 200
MOST_ENTRIES = 50_000
MOST_TREE_BYTES = 2**20
MOST_COMPARED_AHEAD = 200
CACHED_ENTRIES = 500_000
REMEMBERED = 100_000
# This limits the memory for the files that git has merged.
REMEMBERED_FILE_BYTES = 2**26

# `MODE NAME<NUL>ID`, as it stands in a tree. Git rewrites any other mode when it merges.
_ENTRY = re.compile(rb"((?:40000|100644|100755|120000|160000) ([^\0]+)\0.{20})", re.S)
_DIRECTORY, _FILE = b"40000 ", b"100"

Path = tuple[bytes, ...]
# A directory's entries go by name, in git's order.
Entries = dict[bytes, bytes]
# One name's entries in the base, in ours and in theirs.
Versions = tuple[bytes, bytes, bytes]
# All that git's merge of a file depends on: its path, its versions, and our attribute files above it.
FileMerge = tuple[Path, Versions, tuple[bytes, ...]]


class Draft(NamedTuple):
    """A directory that is not on disk yet."""

    id: bytes
    entries: Entries
    content: bytes


Drafts = dict[Path, Draft]


class NeedsGit(Exception):
    def __init__(self, files: list[FileMerge] | None = None) -> None:
        # If these are all that stood in the way, `learn` can take them from git's result.
        self.files = files or []


class TrivialMerges:
    def __init__(
        self, read_tree: Callable[[bytes], bytes], write_file: Callable[[bytes, bytes], None]
    ) -> None:
        """`write_file` takes an id and its content."""
        self._read_tree, self._write_file = read_tree, write_file
        self._trees: dict[bytes, Entries] = {}
        self._cached_entries = 0
        self._differences: dict[tuple[bytes, bytes], list[tuple[bytes, bytes, bytes]]] = {}
        # Each result's entry and content, the last used last.
        self._files, self._file_bytes = OrderedDict[FileMerge, tuple[bytes, bytes | None]](), 0

    def merge(self, base: bytes, ours: bytes, theirs: bytes, drafts: Drafts) -> tuple[bytes, Drafts]:
        """Takes tree ids, and the parts of `ours` that are not on disk. Returns the same of the result."""
        made: Drafts = {}
        unknown: list[FileMerge] = []
        directories = size = 0

        def merge_directory(
            path: Path, rules: tuple[bytes, ...], base: bytes, ours: bytes, theirs: bytes
        ) -> bytes:
            nonlocal directories, size
            draft = drafts.get(path)
            entries = (draft.entries if draft and draft.id == ours else self._entries(ours)).copy()
            rules, misplaced = (*rules, entries.get(ATTRIBUTES, b"")), []
            changed = self._difference(base, theirs)
            directories, size = directories + 1, size + len(entries) + len(changed)
            if directories > MOST_DIRECTORIES or size > MOST_ENTRIES:
                raise NeedsGit
            for name, old, new in changed:
                versions = old, (mine := entries.get(name, b"")), new
                if mine == old:
                    entries[name] = new
                elif old[:6] == mine[:6] == new[:6] == _DIRECTORY:
                    merged = merge_directory((*path, name), rules, old[-20:], mine[-20:], new[-20:])
                    entries[name] = old[:-20] + merged
                elif not all(each.startswith(_FILE) for each in versions):
                    raise NeedsGit
                elif (file := ((*path, name), versions, rules)) in self._files:
                    entries[name] = self._recall(file)
                else:
                    unknown.append(file)
                if not new:
                    del entries[name]
                elif not old or old.startswith(_DIRECTORY) != new.startswith(_DIRECTORY):
                    misplaced.append(name)
            if not entries:
                raise NeedsGit
            if misplaced:
                entries = _put_in_place(entries, misplaced)
            content = b"".join(entries.values())
            made[path] = Draft(object_id(b"tree", content), entries, content)
            return made[path].id

        tree = merge_directory((), (), base, ours, theirs)
        if unknown:
            raise NeedsGit(unknown)
        return tree, drafts | made

    def entry_at(self, tree: bytes, drafts: Drafts, path: Path) -> bytes:
        """Empty if the tree has nothing there."""
        entry = _DIRECTORY + tree
        for depth, name in enumerate(path):
            if not entry.startswith(_DIRECTORY):
                return b""
            draft, id = drafts.get(path[:depth]), entry[-20:]
            entry = (draft.entries if draft and draft.id == id else self._entries(id)).get(name, b"")
        return entry

    def compare_ahead(
        self, pairs: Iterable[tuple[bytes, bytes]], read_ahead: Callable[[Iterable[bytes]], None]
    ) -> None:
        """Compares the bases and trees of many merges a level at a time, so that their reads go together."""
        room = MOST_COMPARED_AHEAD
        while pairs := [each for each in dict.fromkeys(pairs) if each not in self._differences][:room]:
            read_ahead(chain(*pairs))
            room, below = room - len(pairs), list[tuple[bytes, bytes]]()
            for pair in pairs:
                with contextlib.suppress(NeedsGit):
                    below += self._folders_in(*pair)
            pairs = below

    def may_alter_attributes(self, base: bytes, theirs: bytes) -> bool:
        """False is certain. It opens no directory that only one side has, so that gives True."""
        pairs = [(base, theirs)]
        for pair in pairs:
            try:
                changed = self._difference(*pair)
            except NeedsGit:
                return True
            if len(pairs) > MOST_DIRECTORIES or any(
                name == ATTRIBUTES or old.startswith(_DIRECTORY) != new.startswith(_DIRECTORY)
                for name, old, new in changed
            ):
                return True
            pairs += self._folders_in(*pair)
        return False

    def _folders_in(self, base: bytes, theirs: bytes) -> list[tuple[bytes, bytes]]:
        """Returns the folders that both trees have, and that differ."""
        changed = self._difference(base, theirs)
        return [(old[-20:], new[-20:]) for _, old, new in changed if old[:6] == new[:6] == _DIRECTORY]

    def _recall(self, file: FileMerge) -> bytes:
        self._files.move_to_end(file)
        entry, content = self._files[file]
        if content is not None:
            # A sweep may have taken it.
            self._write_file(entry[-20:], content)
        return entry

    def learn(self, files: list[FileMerge], tree: bytes, read_made: Callable[[bytes], bytes | None]) -> None:
        """`tree` is what git made of the merge that raised with these `files`.

        `read_made` gives a file's content, or None if it came from the origin.
        """
        for file in files:
            entry = tree
            with contextlib.suppress(NeedsGit, KeyError):
                for name in file[0]:
                    entry = self._entries(entry[-20:])[name]
                self._files[file] = entry, (content := read_made(entry[-20:]))
                self._file_bytes += len(content or b"")
        while len(self._files) > REMEMBERED or self._file_bytes > REMEMBERED_FILE_BYTES:
            self._file_bytes -= len(self._files.popitem(last=False)[1][1] or b"")

    def keep(self, id: bytes, entries: Entries) -> None:
        """Saves reading this tree from disk."""
        if self._cached_entries > CACHED_ENTRIES:
            self._trees, self._cached_entries = {}, 0
        if id not in self._trees:
            self._cached_entries += len(entries)
        self._trees[id] = entries

    def _entries(self, id: bytes) -> Entries:
        if id not in self._trees:
            self.keep(id, _parse(self._read_tree(id)))
        return self._trees[id]

    def _difference(self, base: bytes, theirs: bytes) -> list[tuple[bytes, bytes, bytes]]:
        """Each name that differs, with its two entries. An entry that is absent is empty."""
        if (base, theirs) not in self._differences:
            if len(self._differences) > REMEMBERED:
                self._differences.clear()
            old, before, after = self._entries(base), self._read_tree(base), self._read_tree(theirs)
            if len(after) > MOST_TREE_BYTES:
                raise NeedsGit
            removed, added = (_parse(b"".join(side)) for side in unlike_entries(before, after))
            changed = [(name, old.get(name, b""), added.get(name, b"")) for name in removed | added]
            # The sizes disagree if their tree has a name twice, or something that is no entry.
            if sum(len(now) - len(was) for _, was, now in changed) != len(after) - len(before):
                raise NeedsGit
            self._differences[base, theirs] = changed
        return self._differences[base, theirs]


def _parse(content: bytes) -> Entries:
    if len(content) > MOST_TREE_BYTES:
        raise NeedsGit
    entries = {name: entry for entry, name in _ENTRY.findall(content)}
    if sum(map(len, entries.values())) != len(content):
        raise NeedsGit
    return entries


def _put_in_place(entries: Entries, misplaced: list[bytes]) -> Entries:
    """The other names are in order. Sorting them all would be a third of a merge's cost."""
    moving = [(name, entries.pop(name)) for name in misplaced]
    ordered = list(entries.items())
    for item in moving:
        bisect.insort(ordered, item, key=_place)
    return dict(ordered)


def _place(item: tuple[bytes, bytes]) -> bytes:
    name, entry = item
    return name + b"/" if entry.startswith(_DIRECTORY) else name
