"""Main's first-parent line as git shows it, and an own model of what its trees should be."""

import hashlib
import re
import tempfile
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import unquote

from verification.origin import Files, git

# Blob ids by path. In a difference, None is a deleted file.
Tree = dict[str, str | None]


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


def read(bundle: Path) -> list[Commit]:
    """Oldest first."""
    with tempfile.TemporaryDirectory() as folder:
        git(Path(), "clone", "--bare", "--branch=main", str(bundle), folder)
        options = ["--first-parent", "--reverse", "--raw", "--no-abbrev", "--no-renames"]
        log = git(Path(folder), "log", *options, "--format=%x00%H%n%T%n%P%n%an%n%B%x01", "main")
    return [_commit(entry) for entry in log.split("\0")[1:]]


def _commit(entry: str) -> Commit:
    header, raw = entry.split("\1")
    commit, tree, parents, author, message = header.split("\n", 4)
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
    )


def _object_id(kind: str, content: bytes) -> str:
    return hashlib.sha1(f"{kind} {len(content)}\0".encode() + content).hexdigest()


def blobs(files: Files) -> Tree:
    return {path: None if text is None else _object_id("blob", text.encode()) for path, text in files.items()}


def tree_id(tree: Tree) -> str:
    entries: dict[str, bytes] = {}
    folders: dict[str, Tree] = {}
    for path, blob in tree.items():
        name, _, rest = path.partition("/")
        if blob and rest:
            folders.setdefault(name, {})[rest] = blob
        elif blob:
            entries[name] = f"100644 {name}\0".encode() + bytes.fromhex(blob)
    for name, folder in folders.items():
        entries[f"{name}/"] = f"40000 {name}\0".encode() + bytes.fromhex(tree_id(folder))
    return _object_id("tree", b"".join(entries[name] for name in sorted(entries)))


def is_broken(tree: Tree) -> bool:
    """The rule of job.sh, without its flakes."""
    return any(
        blob and ("/broken-" in path or ("/left-" in path and tree.get(path.replace("/left-", "/right-"))))
        for path, blob in tree.items()
    )
