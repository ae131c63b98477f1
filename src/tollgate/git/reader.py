"""Reads objects through one long-lived git, and trusts none whose content does not hash to its id.

A library would map the packs into this process, which a damaged index or a truncated pack then crashes.
"""

import contextlib
import hashlib
import io
import socket
import subprocess
import time
import weakref
from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import GitFailed, environment, read_loose

# So many fit in the smallest socket buffer, so asking never waits for the answers to be read.
IDS_AT_ONCE = 64
MOST_BYTES = 2**30
# Damage can send git round a loop.
SILENCE_SECONDS = 60.0
CACHED_TREE_BYTES = 32 * 2**20
SMALL_BYTES = 2**16
RENEW_SECONDS = 60.0


class WrongContent(GitFailed):
    """What was read or written is not what its id names."""


class Header(NamedTuple):
    kind: bytes
    size: int


def object_id(kind: bytes, content: bytes) -> bytes:
    found = hashlib.sha1(b"%s %d\0" % (kind, len(content)))
    found.update(content)
    return found.digest()


class ObjectReader:
    """Only one thread at a time may use it. Git starts at the first question, and again after any fault."""

    def __init__(self, git_dir: Path, env: Mapping[str, str] | None = None) -> None:
        self._git_dir = git_dir
        self._env = env
        self._git: _CatFile | None = None

    def close(self) -> None:
        """Stops git, which also lets go of packs that have been deleted."""
        if self._git:
            self._git.stop()
        self._git = None

    def headers(self, ids: Sequence[bytes]) -> list[Header | None]:
        """A missing object has None."""
        found = []
        for first in range(0, len(ids), IDS_AT_ONCE):
            with self._asking(b"info", batch := ids[first : first + IDS_AT_ONCE]) as answers:
                found += [_header(answers) for _ in batch]
        return found

    def sizes(self, ids: Sequence[bytes]) -> list[int]:
        """Raises WrongContent if one is missing."""
        sizes = []
        for first in range(0, len(ids), IDS_AT_ONCE):
            with self._asking(b"info", batch := ids[first : first + IDS_AT_ONCE]) as answers:
                for id in batch:
                    if not (header := _header(answers)):
                        raise WrongContent(f"can't read object {id.hex()}")
                    sizes.append(header.size)
        return sizes

    def read(self, ids: Sequence[bytes], kind: bytes | None = None) -> list[bytes]:
        """Their contents. Raises WrongContent unless each is there, whole, and of that `kind`."""
        contents = []
        for first in range(0, len(ids), IDS_AT_ONCE):
            with self._asking(b"contents", batch := ids[first : first + IDS_AT_ONCE]) as answers:
                for id in batch:
                    if not (header := _header(answers)) or header.size > MOST_BYTES:
                        raise WrongContent(f"can't read object {id.hex()}")
                    contents.append(answers.read(header.size + 1)[:-1])
                    if object_id(kind or header.kind, contents[-1]) != id:
                        raise WrongContent(f"{id.hex()} is not the object that it should be")
        return contents

    def read_small(self, ids: Sequence[bytes], kind: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Each id with its content. A large one is left out, to be read alone when it is needed."""
        small = [id for id, size in zip(ids, self.sizes(ids), strict=True) if size <= SMALL_BYTES]
        return zip(small, self.read(small, kind), strict=True)

    @contextlib.contextmanager
    def _asking(self, command: bytes, ids: Sequence[bytes]) -> Iterator[io.BufferedReader]:
        try:
            self._git = self._git or _CatFile(self._git_dir, self._env or environment())
        except OSError as error:
            raise GitFailed(f"can't run git: {error}") from None
        try:
            self._git.socket.sendall(b"".join(b"%s %s\n" % (command, id.hex().encode()) for id in ids))
            yield self._git.answers
        except BaseException as error:
            # The answers that are left would be taken for those to the next question.
            self.close()
            if isinstance(error, OSError):
                raise WrongContent(f"git failed while reading object {ids[0].hex()}: {error}") from None
            raise


class TreeReader(ObjectReader):
    """It remembers the last trees, and asks git only for one that is packed."""

    def __init__(self, git_dir: Path) -> None:
        super().__init__(git_dir)
        self._trees, self._tree_bytes = OrderedDict[bytes, bytes](), 0
        self._renewed_at = time.monotonic()

    def renew(self) -> None:
        """Closes it now and then, for an owner that is not told when packs are deleted."""
        if time.monotonic() > self._renewed_at + RENEW_SECONDS:
            self._renewed_at = time.monotonic()
            self.close()

    def read_tree(self, id: bytes) -> bytes:
        if (content := self._trees.get(id)) is not None:
            self._trees.move_to_end(id)
            return content
        self._remember(id, content := read_loose(self._git_dir, "tree", id) or self.read([id], b"tree")[0])
        return content

    def read_ahead(self, trees: Iterable[bytes]) -> None:
        """Packed trees share their waits for git."""
        for id, content in self.read_small(
            [id for id in dict.fromkeys(trees) if id not in self._trees], b"tree"
        ):
            self._remember(id, content)

    def _remember(self, id: bytes, tree: bytes) -> None:
        self._trees[id] = tree
        self._tree_bytes += len(tree)
        while self._tree_bytes > CACHED_TREE_BYTES:
            self._tree_bytes -= len(self._trees.popitem(last=False)[1])

    def read_all(self, ids: Sequence[bytes], most_bytes: int) -> dict[bytes, tuple[bytes, bytes]] | None:
        """The kind and content of each. None if they are larger than that together, or one is missing."""
        found = {id: (b"tree", self._trees[id]) for id in ids if id in self._trees}
        others = [id for id in ids if id not in found]
        headers = list(filter(None, self.headers(others)))
        size = sum(each.size for each in headers) + sum(len(content) for _, content in found.values())
        if len(headers) < len(others) or size > most_bytes:
            return None
        for id, header, content in zip(others, headers, self.read(others), strict=True):
            found[id] = header.kind, content
        return found


class _CatFile:
    def __init__(self, git_dir: Path, env: Mapping[str, str]) -> None:
        # Unlike a pipe, a socket has a timeout.
        self.socket, theirs = socket.socketpair()
        with theirs, contextlib.ExitStack() as stack:
            stack.enter_context(self.socket).settimeout(SILENCE_SECONDS)
            self.answers = stack.enter_context(self.socket.makefile("rb"))
            command = ["git", f"--git-dir={git_dir}", "cat-file", "--batch-command"]
            ends = theirs.fileno()
            process = subprocess.Popen(
                command, stdin=ends, stdout=ends, stderr=subprocess.DEVNULL, env=env, start_new_session=True
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            self.stop = weakref.finalize(self, stack.pop_all().close)


def _header(answers: io.BufferedReader) -> Header | None:
    match answers.readline().split():
        case [_, b"missing"]:
            return None
        case [_, kind, size] if size.isdigit():
            return Header(kind, int(size))
    raise BrokenPipeError("it gave no answer")
