"""Reads trees from a checkout's borrowed packs, and trusts none whose content does not hash to its id."""

import functools
import hashlib
import re
import stat
import sys
from pathlib import Path
from typing import NamedTuple

import pygit2

from tollgate.git.command import GitFailed

_ENTRY = re.compile(rb"([0-7]+) ([^\0]+)\0(.{20})", re.DOTALL)
_ENCODING = sys.getfilesystemencoding()
KEPT_TREES = 8192
SUBMODULE = 0o160000
EXECUTABLE = stat.S_IFREG | stat.S_IXUSR


class WrongContent(GitFailed):
    """What was read or written is not what its id names."""


class Entry(NamedTuple):
    # S_IFDIR, S_IFLNK, S_IFREG, EXECUTABLE or SUBMODULE.
    kind: int
    id: bytes

    @property
    def is_file(self) -> bool:
        return self.kind not in (stat.S_IFDIR, SUBMODULE)


def object_id(kind: bytes, content: bytes) -> bytes:
    found = hashlib.sha1(b"%s %d\0" % (kind, len(content)))
    found.update(content)
    return found.digest()


class Trees:
    def __init__(self, objects_dir: Path) -> None:
        self._objects_dir = str(objects_dir)
        self._recent: dict[bytes | None, dict[str, Entry]] = {None: {}}

    @functools.cached_property
    def _objects(self) -> pygit2.Odb:
        return pygit2.Odb(self._objects_dir)

    def close(self) -> None:
        """Libgit2 knows open packs by path, and would go on reading one that has been replaced."""
        self.__dict__.pop("_objects", None)

    def read(self, kind: bytes, id: bytes) -> bytes:
        try:
            content: bytes = self._objects.read(pygit2.Oid(id))[1]
        except (KeyError, ValueError, OSError, MemoryError, pygit2.GitError) as error:
            raise GitFailed(f"can't read {kind.decode()} {id.hex()}: {error}") from None
        if object_id(kind, content) != id:
            raise WrongContent(f"{id.hex()} is not the {kind.decode()} that it should be")
        return content

    def read_difference(self, one: bytes, other: bytes) -> None:
        """Reads the trees that `git diff` would. Given a wrong one, a job may find nothing to test."""
        pairs: list[tuple[bytes | None, bytes | None]] = [(one, other)]
        for old, new in pairs:
            before, after = self.entries(old), self.entries(new)
            for name in {name for name, _ in before.items() ^ after.items()}:
                if any(pair := (_subtree(before.get(name)), _subtree(after.get(name)))):
                    pairs.append(pair)

    def entries(self, tree: bytes | None) -> dict[str, Entry]:
        if tree and tree not in self._recent:
            if len(self._recent) > KEPT_TREES:
                self._recent = {None: {}}
            found = _ENTRY.findall(self.read(b"tree", tree))
            self._recent[tree] = {
                name.decode(_ENCODING, "surrogateescape"): Entry(_kind(mode), id) for mode, name, id in found
            }
        return self._recent[tree]


def _subtree(entry: Entry | None) -> bytes | None:
    return entry.id if entry and entry.kind == stat.S_IFDIR else None


@functools.lru_cache(maxsize=64)
def _kind(text: bytes) -> int:
    """Old tools wrote modes such as 100664 and 040000, which git reads as the nearest of its own."""
    mode = int(text, 8) & 0o177777
    if stat.S_ISREG(mode):
        return mode & EXECUTABLE
    return stat.S_IFMT(mode) if stat.S_ISDIR(mode) or stat.S_ISLNK(mode) else SUBMODULE
