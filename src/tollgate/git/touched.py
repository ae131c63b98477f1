"""Which jobs the difference between two trees calls for, by their `paths`.

A file counts under every name that it has on either side, so a rename counts under both. A folder is opened
only if the answer depends on what is in it, and each pair of folders is compared once.
"""

import stat
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from tollgate.base.config import Job
from tollgate.base.globs import Place
from tollgate.base.paths import JobMarks
from tollgate.git.trees import ABSENT, SUBMODULE, Compared, Entry
from tollgate.runtime.turns import Turns

REMEMBERED_FOLDERS = 50_000

_Pair = tuple[Place, bytes, bytes]


@dataclass(slots=True)
class _Folder:
    pair: _Pair
    edits: Iterator[tuple[bytes, Entry, Entry]]
    marks: int = 0


class Touched:
    def __init__(self, jobs: Sequence[Job], jobs_file: str | None, read_tree: Callable[[bytes], bytes]):
        self._rule, self._read_tree = JobMarks(jobs, jobs_file), read_tree
        self._globs = self._rule.globs
        self._known, self._compared = OrderedDict[_Pair, int](), Compared()

    async def jobs(self, *steps: tuple[str, str]) -> frozenset[str]:
        """The names of the jobs that these pairs of trees call for."""
        marks = 0
        for old, new in steps:
            if old != new and not self._rule.are_all(marks):
                marks |= await self._marks((self._globs.top, bytes.fromhex(old), bytes.fromhex(new)))
        return self._rule.names(marks)

    async def _marks(self, top: _Pair) -> int:
        if (marks := self._without_opening(top)) is not None:
            return marks
        folders, turns = [self._open(top)], Turns()
        while True:
            folder = folders[-1]
            if not self._rule.are_all(folder.marks) and (edit := next(folder.edits, None)):
                if inner := self._note(folder, *edit):
                    folders.append(self._open(inner))
                await turns.take()
                continue
            self._known[folders.pop().pair] = folder.marks
            if len(self._known) > REMEMBERED_FOLDERS:
                self._known.popitem(last=False)
            if not folders:
                return folder.marks
            folders[-1].marks |= folder.marks

    def _note(self, folder: _Folder, name: bytes, old: Entry, new: Entry) -> _Pair | None:
        """Returns the folder of that name, if it has to be opened."""
        place, modes = folder.pair[0], {old.mode, new.mode} - {ABSENT.mode}
        if modes != {stat.S_IFDIR}:
            folder.marks |= self._rule.or_all(self._globs.of_file(place, name))
        if modes.isdisjoint((stat.S_IFDIR, SUBMODULE)):
            return None
        inside = self._globs.inside(place, name)
        if SUBMODULE in modes:
            # Any of its files may have changed.
            folder.marks |= self._globs.marks_within(inside)
        before, after = old.folder_id, new.folder_id
        if before == after:
            return None
        marks = self._without_opening(pair := (inside, before, after))
        folder.marks |= marks or 0
        return pair if marks is None else None

    def _without_opening(self, pair: _Pair) -> int | None:
        if not pair[0].open:
            return self._rule.or_all(pair[0].marks)
        if pair in self._known:
            self._known.move_to_end(pair)
        return self._known.get(pair)

    def _open(self, pair: _Pair) -> _Folder:
        return _Folder(pair, iter(self._compared.edits(self._read_tree, *pair[1:])))
