"""Reads trees from a checkout's borrowed packs, and trusts none whose content does not hash to its id."""

import contextlib
import functools
import hashlib
import re
import stat
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from tollgate.git.command import GitFailed
from tollgate.worker.cache.loan import Loan

_ENTRY = re.compile(rb"([0-7]+) ([^\0]+)\0(.{20})", re.DOTALL)
_ENCODING = sys.getfilesystemencoding()
# So many fit in the smallest pipe, so asking never waits for the answers to be read.
IDS_AT_ONCE = 96
MOST_BYTES = 2**30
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
    """Reads through a git process, since a damaged pack index can crash libgit2, and the worker with it."""

    def __init__(self, loan: Loan) -> None:
        self._recent: dict[bytes | None, dict[str, Entry]] = {None: {}}
        self._git = subprocess.Popen(
            ["git", f"--git-dir={loan.git_dir}", "cat-file", "--batch"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env=loan.environment(),
        )

    def close(self) -> None:
        with contextlib.suppress(BrokenPipeError), self._git:
            self._git.kill()

    def commit(self, id: str) -> bytes:
        [content] = self._read(b"commit", [bytes.fromhex(id)])
        return content

    def blob(self, id: bytes) -> bytes:
        [content] = self._read(b"blob", [id])
        return content

    def entries(self, tree: bytes | None) -> dict[str, Entry]:
        if tree not in self._recent:
            self.read_ahead([tree])
        return self._recent[tree]

    def read_ahead(self, trees: Iterable[bytes | None]) -> None:
        """Saves a round trip for each."""
        missing = [tree for tree in trees if tree and tree not in self._recent]
        if len(self._recent) > KEPT_TREES:
            self._recent = {None: {}}
        for tree, content in zip(missing, self._read(b"tree", missing), strict=True):
            self._recent[tree] = {
                name.decode(_ENCODING, "surrogateescape"): Entry(_kind(mode), id)
                for mode, name, id in _ENTRY.findall(content)
            }

    def read_difference(self, one: bytes, other: bytes) -> set[Entry]:
        """Reads the trees that `git diff` would, and returns the entries that `other` adds or changes.

        Given a wrong tree, a job may find nothing to test.
        """
        added = set()
        level: set[tuple[bytes | None, bytes | None]] = {(one, other)}
        while level:
            self.read_ahead({tree for pair in level for tree in pair})
            below = set()
            for old, new in level:
                before, after = self.entries(old), self.entries(new)
                names = {name for name, _ in before.items() ^ after.items()}
                added |= {after[name] for name in names if name in after}
                below |= {(_subtree(before.get(name)), _subtree(after.get(name))) for name in names}
            level = below - {(None, None)}
        return added

    def _read(self, kind: bytes, ids: Sequence[bytes]) -> Iterator[bytes]:
        questions, answers = self._git.stdin, self._git.stdout
        assert questions and answers
        for first in range(0, len(ids), IDS_AT_ONCE):
            batch = ids[first : first + IDS_AT_ONCE]
            questions.write("".join(f"{id.hex()}\n" for id in batch).encode())
            questions.flush()
            for id in batch:
                # `ID KIND SIZE`, or `ID missing`, or nothing if git has died.
                size = answers.readline().rpartition(b" ")[2].strip()
                if not size.isdigit() or int(size) > MOST_BYTES:
                    raise WrongContent(f"can't read {kind.decode()} {id.hex()}")
                if object_id(kind, content := answers.read(int(size) + 1)[:-1]) != id:
                    raise WrongContent(f"{id.hex()} is not the {kind.decode()} that it should be")
                yield content


def _subtree(entry: Entry | None) -> bytes | None:
    return entry.id if entry and entry.kind == stat.S_IFDIR else None


@functools.lru_cache(maxsize=64)
def _kind(text: bytes) -> int:
    """Old tools wrote modes such as 100664 and 040000, which git reads as the nearest of its own."""
    mode = int(text, 8) & 0o177777
    if stat.S_ISREG(mode):
        return mode & EXECUTABLE
    return stat.S_IFMT(mode) if stat.S_ISDIR(mode) or stat.S_ISLNK(mode) else SUBMODULE
