"""Main's first-parent line as git shows it, and what plain git makes of a merge onto it.

A commit that was forced off main stays on the line, before the one that took its place.
"""

import hashlib
import re
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import unquote

from verification.library import ATTRIBUTES, Files, Gitlink
from verification.origin import git

# Blob ids by path. In a difference, None is a deleted file.
Tree = dict[str, str | None]
# Each forced push, with the commit that it dropped.
Dropped = Sequence[tuple[str, str]]


@dataclass
class Commit:
    id: str
    tree: str
    parents: list[str]
    author: str
    # From the trailers: (change, approved commit, key), and the build.
    changes: list[tuple[int, str, str]]
    build: int | None
    difference: Tree
    # As git parses them.
    sign_offs: str = ""


@dataclass
class Merge:
    tree: str
    # None if the merge is clean.
    conflicts: list[str] | None


class History:
    def __init__(self, bundle: Path, scratch: Path, branch: str = "main", dropped: Dropped = ()) -> None:
        git(Path(), "clone", "--bare", f"--branch={branch}", str(bundle), str(scratch))
        # A bare repository reads no attributes from its trees. No client changes them.
        (scratch / "info").mkdir(exist_ok=True)
        (scratch / "info/attributes").write_text(ATTRIBUTES)
        self._repo = scratch
        options = ["--first-parent", "--reverse", "--raw", "--no-abbrev", "--no-renames"]
        fields = "%x00%H%n%T%n%P%n%an%n%(trailers:key=Signed-off-by,separator=%x2C)%n%B%x01"
        for forced, secret in dropped:
            git(scratch, "replace", "--graft", forced, secret)
        log = git(scratch, "log", *options, f"--format={fields}", branch, "--")
        self.line = [_commit(entry) for entry in log.split("\0")[1:]]
        for forced, _ in dropped:
            git(scratch, "replace", "--delete", forced)
        # Merges take a squash as if its approved commit were its second parent.
        for commit in self.line:
            if squashed := [each for _, each, _ in commit.changes if each not in commit.parents]:
                git(scratch, "replace", "--graft", commit.id, *commit.parents, *squashed)

    def _join(self, tree: str, *parents: str) -> str:
        identity = ["-c", "user.name=checker", "-c", "user.email=checker@example.com"]
        return git(self._repo, *identity, "commit-tree", tree, *(f"-p{parent}" for parent in parents))

    def merge(self, index: int, commits: list[str]) -> Merge:
        """Merges the commits one by one onto that commit of the line, up to the first conflict."""
        tip, tree = self.line[index].id, self.line[index].tree
        for commit in commits:
            options = ["--write-tree", "--name-only", "--no-messages"]
            try:
                tree = git(self._repo, "merge-tree", *options, tip, commit)
            except subprocess.CalledProcessError as error:
                tree, *paths = error.stdout.split()
                return Merge(tree, paths)
            tip = self._join(tree, tip, commit)
        return Merge(tree, None)


def _commit(entry: str) -> Commit:
    header, raw = entry.split("\1")
    commit, tree, parents, author, sign_offs, message = header.split("\n", 5)
    trailers = re.findall(r"^Tollgate-Change: (\d+) (\w+) (\S+)$", message, re.M)
    build = re.search(r"^Tollgate-Build: (\d+)$", message, re.M)
    files = re.findall(r"^:\d+ \d+ \w+ (\w+) (\w)\t(.*)$", raw, re.M)
    return Commit(
        commit,
        tree,
        parents.split(),
        author,
        [(int(change), approved, unquote(key)) for change, approved, key in trailers],
        int(build[1]) if build else None,
        {path: None if status == "D" else blob for blob, status, path in files},
        sign_offs,
    )


def _blob_id(text: str) -> str:
    if isinstance(text, Gitlink):
        return text
    content = text.encode()
    return hashlib.sha1(f"blob {len(content)}\0".encode() + content).hexdigest()


def blobs(files: Files) -> Tree:
    return {path: None if text is None else _blob_id(text) for path, text in files.items()}


def is_unbuildable(tree: Tree) -> bool:
    """It names a submodule's commit, or LFS content, that does not exist."""
    return any("/missing" in path for path, blob in tree.items() if blob)


def forbidden(tree: Tree) -> list[str]:
    """The files that the host keeps off main."""
    return [path for path, blob in tree.items() if blob and "/forbidden-" in path]


def folders(paths) -> set[str]:
    return {path.partition("/")[0] for path in paths}


def is_broken(tree: Tree, selected: set[str] | None = None) -> bool:
    """The rule of job.sh, without its flakes, for all top-level folders or only some."""
    return is_unbuildable(tree) or any(
        "/broken-" in path
        or "/hang-" in path
        or (re.search("(^|/)left-", path) and tree.get(path.replace("left-", "right-")))
        for path, blob in tree.items()
        if blob and (selected is None or path.partition("/")[0] in selected)
    )
