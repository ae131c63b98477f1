"""The trees that one checkout reads from its borrowed packs."""

import stat
import sys
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from tollgate.git.reader import ObjectReader
from tollgate.git.trees import Entry, parse_tree
from tollgate.packs.declarations import parse_pointer
from tollgate.worker.cache.repository import Loan

_ENCODING = sys.getfilesystemencoding()
KEPT_TREES = 8192
# Checking a blob holds all of it in memory.
LARGEST_CHECKED_BLOB = 16 * 2**20


class Difference(NamedTuple):
    # The entries that the second tree adds or changes.
    added: set[Entry]
    # The LFS pointers that only the first has, by path.
    removed_pointers: dict[str, bytes]


class Trees:
    """Every read raises WrongContent unless the object hashes to its id."""

    def __init__(self, loan: Loan) -> None:
        self._recent: dict[bytes | None, dict[str, Entry]] = {None: {}}
        self._reader = ObjectReader(loan.git_dir, loan.environment())

    def close(self) -> None:
        self._reader.close()

    def commit(self, id: str) -> bytes:
        return self._reader.read([bytes.fromhex(id)], b"commit")[0]

    def blob(self, id: bytes) -> bytes:
        return self._reader.read([id], b"blob")[0]

    def entries(self, tree: bytes | None) -> dict[str, Entry]:
        if tree not in self._recent:
            self.read_ahead([tree])
        return self._recent[tree]

    def read_ahead(self, trees: Iterable[bytes | None]) -> None:
        """Saves a round trip for each."""
        missing = [tree for tree in trees if tree and tree not in self._recent]
        if len(self._recent) > KEPT_TREES:
            self._recent = {None: {}}
        for tree, content in zip(missing, self._reader.read(missing, b"tree"), strict=True):
            self._recent[tree] = {
                name.decode(_ENCODING, "surrogateescape"): entry
                for name, entry in parse_tree(content).items()
            }

    def read_difference(self, one: bytes, other: bytes | None) -> Difference:
        """Reads the objects that `git diff` would. Given a wrong one, a job may find nothing to test."""
        added: set[Entry] = set()
        removed: dict[str, Entry] = {}
        # Each pair of trees is read once, under the first of its paths.
        level: dict[tuple[bytes | None, bytes | None], str] = {(one, other): ""}
        while level:
            self.read_ahead({tree for pair in level for tree in pair})
            below: dict[tuple[bytes | None, bytes | None], str] = {}
            for (old, new), path in level.items():
                before, after = self.entries(old), self.entries(new)
                for name in sorted({name for name, _ in before.items() ^ after.items()}):
                    if name in after:
                        added.add(after[name])
                    if name in before:
                        removed[path + name] = before[name]
                    if any(pair := (_subtree(before.get(name)), _subtree(after.get(name)))):
                        below.setdefault(pair, f"{path}{name}/")
            level = below
        pointers = self._check_blobs({entry.id for entry in added | {*removed.values()} if entry.is_file})
        return Difference(added, {path: pointers[id] for path, (_, id) in removed.items() if id in pointers})

    def _check_blobs(self, ids: set[bytes]) -> dict[bytes, bytes]:
        """Returns the contents of those that are LFS pointers."""
        batches, total = defaultdict[int, list[bytes]](list), 0
        for id, header in zip(ids, self._reader.headers(list(ids)), strict=True):
            if (size := header.size if header else 0) <= LARGEST_CHECKED_BLOB:
                total += size
                batches[total // LARGEST_CHECKED_BLOB].append(id)
        read = (zip(batch, self._reader.read(batch, b"blob"), strict=True) for batch in batches.values())
        return {id: blob for batch in read for id, blob in batch if parse_pointer(blob)}

    def tree_of(self, commit: str) -> bytes:
        return bytes.fromhex(self.commit(commit)[len("tree ") :][:40].decode())

    def entry_at(self, tree: bytes, path: str) -> Entry | None:
        found: Entry | None = Entry(stat.S_IFDIR, tree)
        for name in path.split("/"):
            found = self.entries(_subtree(found)).get(name)
        return found


def _subtree(entry: Entry | None) -> bytes | None:
    return entry.id if entry and entry.mode == stat.S_IFDIR else None
