"""Questions to the audit's copy of the origin."""

import contextlib
import os
import tempfile
import time
import weakref
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import msgspec

from tollgate.audit.evidence import Event
from tollgate.audit.shell import Git
from tollgate.base.errors import TollgateError
from tollgate.runtime.folders import remove_folder

_GATES, _FENCE = "refs/tollgate/branches/", "/@fence"
_TRAILER = "%(trailers:key={},valueonly,unfold,separator=%x2C)"
_FORMAT = "--format=" + "%x00".join(
    ("%H %T %P", "%cn <%ce>", *map(_TRAILER.format, ("Tollgate-Change", "Tollgate-Build")))
)
EMPTY_TREE = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"
LONGEST_PATH = 4095


class Commit(NamedTuple):
    id: str
    tree: str
    parents: list[str]
    committer: str
    # From its trailers: each change's id and commit, and the build's id.
    changes: list[tuple[str, ...]]
    build: str


class Origin:
    def __init__(self, git: Git) -> None:
        self._git, self._attributes = git, AttributeTree(git)

    @contextmanager
    def with_second_parents(self, seconds: Sequence[tuple[Commit, str]]) -> Iterator["Origin"]:
        """The same repository, in which git takes each of those commits to have that further parent."""
        with tempfile.NamedTemporaryFile(prefix="tollgate-audit-") as grafts:
            grafts.write(_lines(f"{commit.id} {commit.parents[0]} {second}" for commit, second in seconds))
            grafts.flush()
            yield Origin(Git(self._git.folder, grafts=Path(grafts.name))) if seconds else self

    def present(self, ids: Iterable[str]) -> set[str]:
        answers = self._git.lines("cat-file", "--batch-check", feed=_lines(ids))
        return {answer.split()[0] for answer in answers if answer.split()[1] == "commit"}

    def commits(self, ids: Iterable[str]) -> dict[str, Commit]:
        """Those of `ids` that the origin has, in that order."""
        present = self.present(wanted := list(dict.fromkeys(ids)))
        feed = _lines(id for id in wanted if id in present)
        return self._log("--no-walk=unsorted", "--stdin", feed=feed) if present else {}

    def line(self, tip: str, since: str | None) -> dict[str, Commit]:
        """The first-parent line of `tip`, newest first, without what `since` holds."""
        older = self.ancestors(since) if since else frozenset()
        return self.commits(
            id for id in self._git.lines("rev-list", "--first-parent", tip, "--") if id not in older
        )

    def ancestors(self, commit: str) -> frozenset[str]:
        """With itself. Git's own `A..B` goes by dates, and is wrong where those are out of order."""
        return frozenset(self.graph([commit]))

    def graph(self, tips: Iterable[str]) -> dict[str, list[str]]:
        """The parents of every commit that those lead to."""
        rows = self._git.lines("rev-list", "--parents", "--stdin", feed=_lines(self.present(tips)))
        return {id: parents for id, *parents in map(str.split, rows)}

    def gated_branches(self) -> list[str]:
        refs = self._git.lines("for-each-ref", "--format=%(refname)", _GATES)
        return [ref.removeprefix(_GATES).removesuffix(_FENCE) for ref in refs if ref.endswith(_FENCE)]

    def endings(self, branch: str) -> list[Event]:
        """The ended changes that the gate of `branch` has written to the origin."""
        fence = self._git.attempt("log", "-1", "--format=%b", _GATES + branch + _FENCE, "--").stdout
        try:
            newest = msgspec.json.decode(fence or b"{}").get("endings")
            bodies = self._git.run("log", "--format=%b", newest, "--") if newest else b""
            return [each["change"] for batch in msgspec.json.Decoder().decode_lines(bodies) for each in batch]
        except msgspec.DecodeError as error:
            raise TollgateError(f"the origin's fence for {branch} can't be read: {error}") from None

    def beyond(self, tip: str, commit: str) -> frozenset[str]:
        """The commits of `commit` that `tip` lacks."""
        return self.ancestors(commit) - self.ancestors(tip)

    def descendants(self, commit: str, tip: str) -> list[str]:
        """Those that `tip` holds, parents first."""
        found = {commit: None}
        for row in self._git.lines("rev-list", "--parents", "--topo-order", "--reverse", tip, "--"):
            id, *parents = row.split()
            if not found.keys().isdisjoint(parents):
                found[id] = None
        return list(found)[1:]

    def edited_paths(self, old: str, new: str) -> set[bytes]:
        return set(self._git.run("diff-tree", "-r", "-z", "--name-only", old, new).split(b"\0")[:-1])

    def commit_tree(self, tree: str, parents: Iterable[str]) -> str:
        """`tree` may be a commit that has it."""
        links = (f"-p{parent}" for parent in dict.fromkeys(parents))
        return self._git.line("commit-tree", "--no-gpg-sign", "-maudit", *links, f"{tree}^{{tree}}")

    def merge_anyhow(self, ours: str, theirs: str) -> str:
        """The tree, with any conflicts marked in it. Our own, if git gives up."""
        return self._git.attempt("merge-tree", "--write-tree", ours, theirs).stdout[:40].decode() or ours

    def merge_bases(self, one: str, other: str) -> list[str]:
        return self._git.attempt("merge-base", "--all", one, other).stdout.decode().split()

    def holds(self, tip: str, commit: str) -> bool:
        return self._git.attempt("merge-base", "--is-ancestor", commit, tip).returncode == 0

    def index(self, tip: str) -> None:
        """Each merge walks all that landed since its change forked. This makes those walks far cheaper."""
        self._git.attempt("commit-graph", "write", "--stdin-commits", feed=_lines([tip]))

    def merge_each(self, pairs: Sequence[tuple[str, str]]) -> list[str | None]:
        """The tree that each merge gives, or None for a conflict. Our side's `.gitattributes` count."""
        runs = self._attributes.visit([ours for ours, _ in pairs])
        return [tree for run in runs for tree in self._merge_alike(pairs[run])]

    def _merge_alike(self, pairs: Sequence[tuple[str, str]]) -> list[str | None]:
        feed = _lines(f"{ours} {theirs}" for ours, theirs in pairs)
        options = ("--stdin", "--name-only", "--no-messages", "--allow-unrelated-histories")
        try:
            output = self._git.run(*self._attributes.options, "merge-tree", *options, feed=feed)
        except TollgateError as error:
            # Git aborts on some tangles of renames. What it can't merge is a conflict.
            if "merge-ort.c:" not in str(error):
                raise
            return [None] if len(pairs) == 1 else [self._merge_alike([pair])[0] for pair in pairs]
        # Each answer is: 1 if clean, the tree, the conflicted paths, and an empty field.
        answers = [answer.split(b"\0") for answer in output.split(b"\0\0")[:-1]]
        return [answer[1].decode() if answer[0] == b"1" else None for answer in answers]

    def merge_series(self, series: Sequence[tuple[str, Sequence[str]]]) -> list[str | None]:
        """As `merge_each`, for a commit and several that are merged into it one after another.

        Every series takes its next step in the same process, so only the longest adds processes.
        """
        trees: list[str | None] = [None] * len(series)
        tips = {place: onto for place, (onto, _) in enumerate(series)}
        step = 0
        while tips:
            pairs = [(tip, series[place][1][step]) for place, tip in tips.items()]
            step, unfinished = step + 1, {}
            for place, pair, tree in zip(tips, pairs, self.merge_each(pairs), strict=True):
                trees[place] = tree
                if tree and step < len(series[place][1]):
                    unfinished[place] = (tree, *pair)
            tips = dict(zip(unfinished, self._commit_each(unfinished.values()), strict=True))
        return trees

    def _commit_each(self, commits: Collection[tuple[str, ...]]) -> list[str]:
        """Each is given as a tree and its parents."""
        who = f"audit <audit@localhost> {int(time.time())} +0000"
        with tempfile.TemporaryDirectory(prefix="tollgate-audit-") as folder:
            files = [Path(folder, str(number)) for number in range(len(commits))]
            for file, (tree, *parents) in zip(files, commits, strict=True):
                head = (f"tree {tree}", *(f"parent {parent}" for parent in parents))
                file.write_bytes(_lines([*head, f"author {who}", f"committer {who}", "", "audit"]))
            options = ("-w", "-t", "commit", "--no-filters", "--stdin-paths")
            return self._git.lines("hash-object", *options, feed=_lines(map(str, files)))

    def _log(self, *arguments: str, feed: bytes = b"") -> dict[str, Commit]:
        commits = {}
        for line in self._git.run("log", "--no-show-signature", _FORMAT, *arguments, feed=feed).split(b"\n")[
            :-1
        ]:
            head, committer, changes, build = line.decode(errors="replace").split("\0")
            id, tree, *parents = head.split()
            named = [tuple(change.split()[:2]) for change in changes.split(",") if change]
            commits[id] = Commit(id, tree, parents, committer, named, build)
        return commits


def _lines(lines: Iterable[str]) -> bytes:
    return "".join(f"{line}\n" for line in lines).encode()


class AttributeTree:
    """A work tree that holds only one commit's `.gitattributes`, which is all that a merge reads there."""

    def __init__(self, git: Git) -> None:
        self._git, self._folder = git, Path(tempfile.mkdtemp(prefix="tollgate-audit-"))
        weakref.finalize(self, remove_folder, self._folder)
        # Put before a git command, these run it in this work tree.
        self.options = ("-C", str(self._folder), f"--git-dir={git.folder}", "--work-tree=.")
        self._commit = ""

    def visit(self, commits: Sequence[str]) -> Iterator[slice]:
        """Cuts `commits` into runs with the same files, and puts those in place before it yields each."""
        first = 0
        for place, changes in enumerate(self._changes(commits)):
            if changes and place:
                yield slice(first, place)
                first = place
            # Deletions come first.
            for summary, path in sorted(changes, key=lambda change: not change[0].endswith(b"D")):
                self._write(Path(os.fsdecode(path)), *summary.decode().split()[1:4:2])
            self._commit = commits[place]
        if commits:
            yield slice(first, len(commits))

    def _changes(self, commits: Sequence[str]) -> list[list[tuple[bytes, bytes]]]:
        """For each commit, how its files differ from those of the one before it."""
        start = self._commit or self._git.line("commit-tree", "--no-gpg-sign", "-m", "audit", EMPTY_TREE)
        feed = "".join(f"{new} {old}\n" for old, new in zip([start, *commits], commits, strict=False))
        options = ("--stdin", "--always", "-r", "-z", "--no-renames", "--", ":(glob)**/.gitattributes")
        fields = iter(self._git.run("diff-tree", *options, feed=feed.encode()).split(b"\0")[:-1])
        changes: list[list[tuple[bytes, bytes]]] = []
        for field in fields:
            if field.startswith(b":"):
                changes[-1].append((field, next(fields)))
            else:
                changes.append([])
        return changes

    def _write(self, path: Path, mode: str, blob: str) -> None:
        if ".." in path.parts or path.is_absolute() or len(bytes(path)) > LONGEST_PATH:
            return
        # With the folder's own path before it, one that git can open might be too long.
        root = os.open(self._folder, os.O_RDONLY)
        try:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(path, dir_fd=root)
            # Git does not follow a link of that name.
            if mode.startswith("100"):
                for folder in reversed(path.parents):
                    with contextlib.suppress(FileExistsError):
                        os.mkdir(folder, dir_fd=root)
                with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600, dir_fd=root), "wb") as file:
                    file.write(self._git.run("cat-file", "blob", blob))
                return
            # A file may take the name of a folder that is now empty.
            with contextlib.suppress(OSError):
                for folder in path.parents:
                    os.rmdir(folder, dir_fd=root)
        finally:
            os.close(root)
