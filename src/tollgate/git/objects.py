"""Reads and writes single objects in process, which is far cheaper than starting git."""

import contextlib
import functools
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import pygit2
from pygit2.enums import RepositoryOpenFlag

from tollgate.base.config import Repo
from tollgate.git.command import GitFailed, write_loose
from tollgate.git.trees import split_tree

MOST_TEXT = 200
# A new change's trees are read when it is approved, and again when it is first merged.
CACHED_TREES = 1000


class Objects:
    def __init__(self, git_dir: Path, repo: Repo) -> None:
        self._git_dir = git_dir
        self._committer = repo.committer_name, repo.committer_email
        self._opened: pygit2.Repository | None = None
        # The last error that damage may explain.
        self.suspect = ""
        self.read_tree = functools.lru_cache(CACHED_TREES)(self.read)
        self.entries_of = functools.lru_cache(CACHED_TREES)(lambda oid: split_tree(self.read_tree(oid)))

    def reopen(self) -> None:
        """Lets go of packs that have been deleted."""
        self._opened = None

    def kind(self, oid: str) -> str | None:
        """None if it is missing or unreadable."""
        with contextlib.suppress(GitFailed), self._repository() as repository, contextlib.suppress(KeyError):
            return repository.odb.read_header(oid)[0].name.lower()
        return None

    def ref(self, name: str) -> str | None:
        with self._repository() as repository:
            found = repository.references.get(name)
            return str(found.target) if found else None

    def commit(self, oid: str) -> pygit2.Commit:
        with self._repository() as repository:
            return repository[oid].peel(pygit2.Commit)

    def tree_of(self, commit: str) -> str:
        return str(self.commit(commit).tree_id)

    def parents_of(self, commit: str) -> list[str]:
        return [str(parent) for parent in self.commit(commit).parent_ids]

    def message_of(self, commit: str) -> str:
        found = self.commit(commit)
        return _decode(found.raw_message, found)

    def title_of(self, commit: str) -> str:
        return self.message_of(commit).strip().partition("\n")[0].strip()[:MOST_TEXT]

    def author_of(self, commit: str) -> tuple[str, str]:
        found = self.commit(commit)
        return _decode(found.author.raw_name, found), _decode(found.author.raw_email, found)

    def author_date_of(self, commit: str) -> bytes:
        """All that follows the address. libgit2 would rewrite some dates and time zones."""
        header = self.commit(commit).read_raw().partition(b"\nauthor ")[2].partition(b"\n")[0]
        return header.rpartition(b">")[2]

    def size_of(self, oid: bytes) -> int:
        with self._repository() as repository:
            return int(repository.odb.read_header(pygit2.Oid(raw=oid))[1])

    def read(self, oid: bytes) -> bytes:
        with self._repository() as repository:
            content: bytes = repository.odb.read(pygit2.Oid(raw=oid))[1]
            return content

    def write_tree(self, content: bytes) -> str:
        return write_loose(self._git_dir, "tree", content)

    def write_commit(
        self,
        tree: str | None,
        parents: Sequence[str],
        message: str,
        *,
        author: pygit2.Signature | None = None,
        at: int | None = None,
    ) -> str:
        """No `tree` means the empty one."""
        with self._repository() as repository:
            committer = pygit2.Signature(*self._committer, int(time.time()) if at is None else at, 0)
            root = tree or repository.TreeBuilder().write()
            unique = list(dict.fromkeys(parents))
            return str(repository.create_commit(None, author or committer, committer, message, root, unique))

    def write_authored(self, tree: str, parent: str, author: bytes, message: bytes) -> str:
        """`author` is a whole header's value. It and `message` are written as they are."""
        links = f"tree {tree}\nparent {parent}\n".encode()
        commit = b"%sauthor %s\ncommitter %s\n\n%s" % (links, author, self._signature().encode(), message)
        return write_loose(self._git_dir, "commit", commit)

    def write_speculative(self, tree: str, parents: Sequence[str]) -> str:
        """A commit that never leaves this mirror. Nothing that it names is looked up."""
        signature = f"Tollgate <tollgate@localhost> {int(time.time())} +0000"
        links = "".join(f"parent {parent}\n" for parent in dict.fromkeys(parents))
        commit = f"tree {tree}\n{links}author {signature}\ncommitter {signature}\n\nA speculative merge\n"
        return write_loose(self._git_dir, "commit", commit)

    def write_tag(self, name: str, commit: str, message: str) -> str:
        tagger = self._signature()
        return write_loose(
            self._git_dir, "tag", f"object {commit}\ntype commit\ntag {name}\ntagger {tagger}\n\n{message}\n"
        )

    def _signature(self) -> str:
        return "{} <{}> {} +0000".format(*self._committer, int(time.time()))

    @contextlib.contextmanager
    def _repository(self) -> Iterator[pygit2.Repository]:
        try:
            if self._opened is None:
                self._opened = pygit2.Repository(self._git_dir, RepositoryOpenFlag.NO_SEARCH)
            yield self._opened
        except (pygit2.GitError, OSError, KeyError, ValueError) as error:
            self.suspect = repr(error)
            raise GitFailed(f"the mirror can't read or write an object: {error}") from None


def _decode(text: bytes, commit: pygit2.Commit) -> str:
    try:
        return text.decode(commit.message_encoding or "utf-8")
    except (LookupError, ValueError):
        return text.decode(errors="replace")
