"""Reads and writes single objects, which is far cheaper than starting git for each."""

import codecs
import contextlib
import functools
import re
import time
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import NamedTuple, Self

import pygit2
from pygit2.enums import RepositoryOpenFlag

from tollgate.base.config import Repo
from tollgate.git.command import GitFailed, read_loose, write_loose, write_stand_in
from tollgate.git.reader import TreeReader
from tollgate.git.signing import Signer
from tollgate.git.trees import Compared, Difference, differences

MOST_TEXT = 200
CACHED_OBJECTS = 1000
# Each rebuild of the chain asks the same of every queued commit.
CACHED_FACTS = 100_000
# Python has codecs of these names, which git does not know. They take quadratic time.
_NO_CHARACTER_SETS = ("punycode", "idna")
_DATE = re.compile(rb"\s*(\d{1,20}) [+-](\d\d)(\d\d)")
_LATEST_DATE = 253_402_200_000
_HEADER = re.compile(rb"^(tree|parent|author|committer|encoding) (.*)", re.M)


class Commit(NamedTuple):
    tree: str
    parents: tuple[str, ...]
    # Each as `NAME <EMAIL> SECONDS ZONE`.
    author: bytes
    committer: bytes
    encoding: str
    message: bytes

    @classmethod
    def parse(cls, content: bytes) -> Self:
        head, _, message = content.partition(b"\n\n")
        headers = _HEADER.findall(head)
        first = dict(reversed(headers))
        return cls(
            tree=first[b"tree"].decode(),
            parents=tuple(value.decode() for name, value in headers if name == b"parent"),
            author=first.get(b"author", b""),
            committer=first.get(b"committer", b""),
            encoding=first.get(b"encoding", b"utf-8").decode(errors="replace"),
            # Git shows nothing after a NUL.
            message=message.lstrip(b"\n").partition(b"\0")[0],
        )

    @property
    def committed_at(self) -> int:
        seconds = re.match(rb"\s*(\d{1,18})\b", self.committer.rpartition(b">")[2])
        return int(seconds[1]) if seconds else 0

    def decode(self, text: bytes) -> str:
        try:
            if codecs.lookup(self.encoding).name in _NO_CHARACTER_SETS:
                raise LookupError(self.encoding)
            # UTF-7 and others can give half a surrogate pair, which nothing can encode.
            return text.decode(self.encoding).encode(errors="replace").decode()
        except (LookupError, ValueError):
            return text.decode(errors="replace")


class _Facts(NamedTuple):
    tree: str
    parents: tuple[str, ...]
    is_own: bool


class Objects:
    def __init__(self, git_dir: Path, repo: Repo) -> None:
        self._git_dir = git_dir
        self._committer = repo.committer_name, repo.committer_email
        self._signer = Signer(repo.signing_key) if repo.signing_key else None
        self._reader, self._compared = TreeReader(git_dir), Compared()
        # It only reads refs. `reader.py` says why it must open no pack.
        self._refs: pygit2.Repository | None = None
        # The last error that damage may explain.
        self.suspect = ""
        self.commit = functools.lru_cache(CACHED_OBJECTS)(self._read_commit)
        self._known_facts: dict[str, _Facts] = {}

    def close(self) -> None:
        """Lets go of the repository's files, until the next read."""
        self._reader.close()
        self._refs = None

    def kind(self, oid: str) -> str | None:
        """None only if git says that it is missing."""
        if not re.fullmatch("[0-9a-fA-F]{40}", oid):
            return None
        return self.kinds([oid])[0]

    def kinds(self, oids: Sequence[str]) -> list[str | None]:
        """Does what `kind` does, for ids that are well formed. Many share one wait for git."""
        ids = list(map(bytes.fromhex, oids))
        with self._noting_damage():
            try:
                headers = self._reader.headers(ids)
            except GitFailed:
                # Git may have been killed while it was idle.
                headers = self._reader.headers(ids)
        return [header.kind.decode() if header else None for header in headers]

    def ref(self, name: str) -> str | None:
        with self._noting_damage():
            if self._refs is None:
                self._refs = pygit2.Repository(self._git_dir, RepositoryOpenFlag.NO_SEARCH)
            found = self._refs.references.get(name)
            return str(found.target) if found else None

    def read_ahead(self, commits: Iterable[str]) -> None:
        """Reads what `tree_of` and `parents_of` will need. Many share each wait for git."""
        ids = [bytes.fromhex(each) for each in dict.fromkeys(commits) if each not in self._known_facts]
        with self._noting_damage():
            for id, content in self._reader.read_small(ids, b"commit"):
                self._learn(id.hex(), Commit.parse(content))

    def tree_of(self, commit: str) -> str:
        return self._facts(commit).tree

    def parents_of(self, commit: str) -> list[str]:
        return list(self._facts(commit).parents)

    def message_of(self, commit: str) -> str:
        found = self.commit(commit)
        return found.decode(found.message)

    def title_of(self, commit: str) -> str:
        found = self.commit(commit)
        return found.decode(found.message.lstrip().partition(b"\n")[0]).strip()[:MOST_TEXT]

    def author_of(self, commit: str) -> str:
        found = self.commit(commit)
        return found.decode(found.author.partition(b"<")[0].strip())

    def author_address_of(self, commit: str) -> str:
        found = self.commit(commit)
        return found.decode(found.author.partition(b"<")[2].partition(b">")[0].strip())[:MOST_TEXT]

    def is_own(self, commit: str) -> bool:
        """Whether its committer has the gate's address."""
        return self._facts(commit).is_own

    def author_date_of(self, commit: str) -> bytes:
        """All that follows the address. Now, if that is past the year 9999, or its zone is a day or more."""
        date = self.commit(commit).author.rpartition(b">")[2]
        # Gitea can't show a branch whose tip has such a date, and the gate needs that to read its rules.
        if parts := _DATE.match(date):
            seconds, hours, minutes = map(int, parts.groups())
            if seconds > _LATEST_DATE or hours + minutes // 60 >= 24:
                return b" %d +0000" % time.time()
        return date

    def target_of(self, tag: str) -> str:
        return self.read(bytes.fromhex(tag)).removeprefix(b"object ")[:40].decode()

    def size_of(self, *oids: bytes) -> int:
        """The size of all these objects together."""
        with self._noting_damage():
            return sum(self._reader.sizes(oids))

    def read(self, oid: bytes) -> bytes:
        with self._noting_damage():
            return self._reader.read([oid])[0]

    def read_tree(self, oid: bytes) -> bytes:
        try:
            return self._reader.read_tree(oid)
        except GitFailed:
            with self._noting_damage():
                raise

    def differences(self, old: bytes, new: bytes) -> Iterator[Difference]:
        return differences(self.read_tree, old, new, compared=self._compared)

    def write_blob(self, content: bytes) -> bytes:
        return bytes.fromhex(write_loose(self._git_dir, "blob", content))

    def write_tree(self, content: bytes) -> str:
        return write_loose(self._git_dir, "tree", content)

    def write_commit(
        self, tree: str | None, parents: Sequence[str], message: str, *, at: int | None = None
    ) -> str:
        """No `tree` means the empty one. Raises if the tree or a parent is missing."""
        tree = tree or self.write_tree(b"")
        self.size_of(*map(bytes.fromhex, (tree, *parents)))
        signature = self._signature(at)
        return self._write_commit(tree, parents, signature, signature, message.encode(errors="replace"))

    def write_base(self, tree: str, parent: str, selects: str, at: float) -> str:
        """A commit for a job to compare with. The caller has just read both, so neither is looked up."""
        signature, message = self._signature(int(at)), f"A base that selects {selects}\n"
        return self._write_commit(tree, [parent], signature, signature, message.encode())

    def write_authored(self, tree: str, parent: str, author: bytes, message: bytes) -> str:
        """`author` is a whole header's value. It and `message` are written as they are."""
        return self._write_commit(tree, [parent], author, self._signature(), message)

    def reword(self, commit: str, message: bytes) -> str:
        """A copy of one of the gate's own commits, with another message."""
        old = self.commit(commit)
        return self._write_commit(old.tree, old.parents, old.author, old.committer, message)

    def signed(self, commit: str) -> str:
        """A signed copy of a commit that the gate has just written. Without a key, the commit itself."""
        if not self._signer:
            return commit
        oid = bytes.fromhex(commit)
        content = read_loose(self._git_dir, "commit", oid) or self.read(oid)
        return write_loose(self._git_dir, "commit", self._signer.sign(content))

    def write_speculative(self, tree: str, parents: Sequence[str]) -> str:
        return write_stand_in(self._git_dir, tree, parents)

    def write_tag(self, name: str, commit: str, message: str) -> str:
        tagger = self._signature().decode()
        return write_loose(
            self._git_dir, "tag", f"object {commit}\ntype commit\ntag {name}\ntagger {tagger}\n\n{message}\n"
        )

    def _read_commit(self, oid: str) -> Commit:
        with self._noting_damage():
            id = bytes.fromhex(oid)
            content = read_loose(self._git_dir, "commit", id) or self._reader.read([id], b"commit")[0]
            return Commit.parse(content)

    def _facts(self, oid: str) -> _Facts:
        return self._known_facts.get(oid) or self._learn(oid, self.commit(oid))

    def _learn(self, oid: str, commit: Commit) -> _Facts:
        if len(self._known_facts) >= CACHED_FACTS:
            self._known_facts = dict(islice(self._known_facts.items(), CACHED_FACTS // 2, None))
        is_own = f"<{self._committer[1]}>".encode() in commit.committer
        facts = self._known_facts[oid] = _Facts(commit.tree, commit.parents, is_own)
        return facts

    def _write_commit(
        self, tree: str, parents: Sequence[str], author: bytes, committer: bytes, message: bytes
    ) -> str:
        links = f"tree {tree}\n" + "".join(f"parent {parent}\n" for parent in dict.fromkeys(parents))
        content = b"%sauthor %s\ncommitter %s\n\n%s" % (links.encode(), author, committer, message)
        return write_loose(self._git_dir, "commit", content)

    def _signature(self, at: int | None = None) -> bytes:
        return "{} <{}> {} +0000".format(*self._committer, int(time.time()) if at is None else at).encode()

    @contextlib.contextmanager
    def _noting_damage(self) -> Iterator[None]:
        try:
            yield
        except (GitFailed, pygit2.GitError, OSError, KeyError, ValueError) as error:
            self.suspect = repr(error)
            raise GitFailed(f"the mirror can't be read: {error}") from None
