"""The trees that one checkout reads from its borrowed packs."""

import stat
import sys
from collections.abc import Iterable

from tollgate.git.reader import ObjectReader
from tollgate.git.trees import Entry, parse_tree
from tollgate.worker.cache.loan import Loan

_ENCODING = sys.getfilesystemencoding()
KEPT_TREES = 8192
# Checking a blob holds all of it in memory.
LARGEST_CHECKED_BLOB = 16 * 2**20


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

    def read_difference(self, one: bytes, other: bytes) -> set[Entry]:
        """Reads the objects that `git diff` would, and returns the entries that `other` adds or changes.

        Given a wrong one, a job may find nothing to test.
        """
        added, removed = set(), set()
        level: set[tuple[bytes | None, bytes | None]] = {(one, other)}
        while level:
            self.read_ahead({tree for pair in level for tree in pair})
            below = set()
            for old, new in level:
                before, after = self.entries(old), self.entries(new)
                names = {name for name, _ in before.items() ^ after.items()}
                added |= {after[name] for name in names if name in after}
                removed |= {before[name] for name in names if name in before}
                below |= {(_subtree(before.get(name)), _subtree(after.get(name))) for name in names}
            level = below - {(None, None)}
        self._check_blobs({entry.id for entry in added | removed if entry.is_file})
        return added

    def _check_blobs(self, ids: set[bytes]) -> None:
        for id in ids:
            if not (header := self._reader.header(id)) or header.size <= LARGEST_CHECKED_BLOB:
                self.blob(id)

    def entry_at(self, tree: bytes, path: str) -> Entry | None:
        found: Entry | None = Entry(stat.S_IFDIR, tree)
        for name in path.split("/"):
            found = self.entries(_subtree(found)).get(name)
        return found


def _subtree(entry: Entry | None) -> bytes | None:
    return entry.id if entry and entry.mode == stat.S_IFDIR else None
