"""Looks in a landing for all that a comparison of main with its approved commit showed.

A squash counts as a merge, so git's merge brings nothing of a squashed parent, even if main has undone it.
This goes by the text of lines that occur once. Someone may have moved a file, or written over a line.
"""

import os
import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import NamedTuple

from tollgate.audit import lines
from tollgate.audit.shell import Git

# As in git's merges.
_RENAMES = ("--find-renames", "-l7000")
_PATCH = ("--patch", "--unified=0", "--minimal")


class File(NamedTuple):
    mode: str
    id: str

    @property
    def exists(self) -> bool:
        return self.mode != "000000"

    @property
    def is_text(self) -> bool:
        return self.mode.startswith("100")


class _Span(NamedTuple):
    base: str
    approved: str
    landing: str


class SquashedWork:
    def __init__(self, git: Git) -> None:
        self._git = git
        # The files of a folder that has moved all ask the same.
        self._between = lru_cache(8)(self._list_commits)
        self._renames = lru_cache(32)(self._find_renames)

    def edits(self, old: str, new: str) -> dict[str, tuple[File, File]]:
        """By path: each file that differs, before and after."""
        fields = _fields(self._git.run("diff-tree", "-r", "-z", old, new))
        summaries = (summary.lstrip(":").split() for summary in fields[::2])
        return {
            path: (File(old_mode, old_id), File(new_mode, new_id))
            for path, (old_mode, new_mode, old_id, new_id, _) in zip(fields[1::2], summaries, strict=True)
        }

    def dropped(self, base: str, approved: str, landing: str) -> set[str]:
        """The files in which `landing` lacks some of what `approved` has done since `base`.

        Each has the name under which `landing` has it, if it does.
        """
        shown, landed = self.edits(base, approved), self.edits(approved, landing)
        span = _Span(base, approved, landing)
        deleted = {path for path, (_, wanted) in shown.items() if not wanted.exists}
        found = set(self._back_elsewhere(deleted - landed.keys(), span))
        for path in shown.keys() & landed.keys():
            (was, wanted), got = shown[path], landed[path][1]
            if deleted and not was.exists:
                sources = (old for old, new in self._renames(f"{approved} {base}\n".encode()) if new == path)
                was = shown[next(sources, path)][0]
            places = {path: got} if got.exists else self._moved_to(path, span)
            if all(self._lacks(path, was, wanted, file, span) for file in places.values()):
                found.update(places or [path])
        return found

    def came_back(self, base: str, approved: str, tips: Iterable[str]) -> bool:
        """Whether `tips` hold a commit that adds a file which `approved` has deleted since `base`."""
        deleted = {path for path, (_, wanted) in self.edits(base, approved).items() if not wanted.exists}
        return bool(deleted and deleted & self._added(self._list_commits(approved, *tips), "-m"))

    def _added(self, commits: bytes, *options: str) -> set[str]:
        names = ("--no-commit-id", "--name-only", "--diff-filter=A")
        return set(_fields(self._git.run("diff-tree", "--stdin", "-r", "-z", *names, *options, feed=commits)))

    def _back_elsewhere(self, deleted: set[str], span: _Span) -> Iterator[str]:
        """The files that were put back and then moved. A mere look-alike is not one."""
        if not deleted:
            return
        moved = {old for old, _ in self._renames(f"{span.approved} {span.base}\n".encode())}
        for path in (deleted - moved) & self._added(self._between(span.base, span.landing)):
            alike = self._renames(f"{span.landing} {span.base}\n".encode())
            for name in self._moved_to(path, span):
                if (path, name) in alike and not self._file(span.approved, name):
                    yield name

    def _lacks(self, path: str, was: File, wanted: File, got: File, span: _Span) -> bool:
        if not wanted.exists or was.id == got.id != wanted.id or was.mode == got.mode != wanted.mode:
            return True
        old, new, now = map(self._lines, (was, wanted, got))
        if lines.is_back(old, new, now):
            return True
        if not (missing := lines.once(new).difference(old, now)):
            return False
        # A later commit of the branch may have replaced a line of an earlier one.
        work = self._steps(path, span.base, span.approved)
        drafts = {line for gone, _ in work for line in gone if re.search(rb"\w", line)}
        removed = (lines.once(old) | drafts).difference(new)
        steps, total = self._steps(path, span.base, span.landing), self._diff(wanted, got)
        if lines.were_undone(missing, removed, steps, total):
            return True
        return lines.has_undone_words(missing, work + self._diff(was, wanted), steps + total, set(now))

    def _file(self, commit: str, path: str) -> File | None:
        entry = self._git.line("ls-tree", commit, "--", f":(literal){path}").split()
        return File(entry[0], entry[2]) if entry and entry[1] != "tree" else None

    def _lines(self, file: File) -> lines.Lines:
        return (self._git.run("cat-file", "blob", file.id) if file.is_text else b"").split(b"\n")

    def _diff(self, old: File, new: File) -> list[lines.Hunk]:
        if not (old.is_text and new.is_text):
            return []
        return lines.hunks(self._git.run("diff", *_PATCH, old.id, new.id, "--"))

    def _steps(self, path: str, base: str, tip: str) -> list[lines.Hunk]:
        """Each edit of the file under any of its names, newest first."""
        names = {path}.union(*self._moves(path, base, tip))
        return lines.hunks(self._log(names, base, tip, "--no-commit-id", *_PATCH, *_RENAMES))

    def _moved_to(self, path: str, span: _Span) -> dict[str, File]:
        moves, names = self._moves(path, span.base, span.landing), [path]
        for name in names:
            names += [new for old, new in moves if old == name and new not in names]
        return {name: file for name in names if (file := self._file(span.landing, name))}

    def _moves(self, path: str, base: str, tip: str) -> set[tuple[str, str]]:
        """The renames that lead to or from that path, and so on from their other ends."""
        moves, names = set[tuple[str, str]](), [path]
        for name in names:
            commits = self._log([name], base, tip, "-m", "--no-patch", "--diff-filter=AD")
            moves.update(move for move in self._renames(commits) if name in move)
            names += set().union(*moves).difference(names)
        return moves

    def _find_renames(self, commits: bytes) -> set[tuple[str, str]]:
        """A commit is compared with each parent, or with the one that follows it in its line."""
        options = ("--no-commit-id", "-m", "--name-status", *_RENAMES, "--diff-filter=R")
        fields = _fields(self._git.run("diff-tree", "--stdin", "-r", "-z", *options, feed=commits))
        return set(zip(fields[1::3], fields[2::3], strict=True))

    def _log(self, paths: Iterable[str], base: str, tip: str, *options: str) -> bytes:
        """What each commit between them did to those files."""
        names = (f":(literal){path}" for path in paths)
        return self._git.run(
            "diff-tree", "--stdin", "-r", *options, "--", *names, feed=self._between(base, tip)
        )

    def _list_commits(self, base: str, *tips: str) -> bytes:
        """Git's own `A..B` goes by dates."""
        older = set(self._git.lines("rev-list", base, "--"))
        ids = self._git.lines("rev-list", "--topo-order", "--stdin", feed="\n".join([*tips, ""]).encode())
        return "".join(f"{id}\n" for id in ids if id not in older).encode()


def _fields(output: bytes) -> list[str]:
    return list(map(os.fsdecode, output.split(b"\0")[:-1]))
