"""A work tree that holds only one commit's `.gitattributes`, which is all that a merge reads there."""

import contextlib
import os
import tempfile
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path

from tollgate.audit.shell import Git
from tollgate.runtime.folders import remove_folder

EMPTY_TREE = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"
LONGEST_PATH = 4095


class AttributeTree:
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
