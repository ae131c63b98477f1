"""Finds the paths that a build's work touches and its plain diff hides, at a cost that depth does not raise.

A path is hidden if base and tree have the same version of it. The way from main to the tree is cut into
stretches, and each notes the version that it leaves of every path that it touches or alters. The last stretch
to note a path has the tree's version. So the answer for a tree follows from that for the stretch below it.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from tollgate.git.merge.folders import Folders, as_file
from tollgate.git.merge.selection import PATHS_PER_TURN, Touched, differing_files
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.trees import Entry
from tollgate.runtime.turns import Turns

REMEMBERED_MAINS, REMEMBERED_PATHS = 16, 100_000


class Stretch(NamedTuple):
    work: Sequence[Touched]
    leaves: Mapping[bytes, Entry]


@dataclass(eq=False)
class Hidden:
    """For one base, and the tree at the end of `stretch`."""

    paths: Set[bytes]
    stretch: Stretch
    below: "Hidden | None"
    known_work: Sequence[Touched] | None = None

    def work(self) -> Sequence[Touched]:
        """All the work so far, in order. Each has those of the paths that it touches, and few others."""
        if self.known_work is None:
            stretches, lower = list[Stretch](), self
            while lower.below:
                stretches.append(lower.stretch)
                lower = lower.below
            involved = (each for each in reversed(stretches) if not self.paths.isdisjoint(each.leaves))
            self.known_work = _only(self.paths, (work for each in involved for work in each.work))
        return self.known_work


NOTHING_HIDDEN = Hidden(frozenset(), Stretch((), {}), None, ())


class _Files(dict[bytes, Entry]):
    """A tree's version of each path that has been asked for."""

    def __init__(self, tree: Folders) -> None:
        self.tree = tree

    def __missing__(self, path: bytes) -> Entry:
        return self.setdefault(path, as_file(self.tree.entry(path)))


class HiddenPaths:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._objects, self._turns = mirror, mirror.objects, Turns()
        # By commit of main, the last used last.
        self._files: dict[str, _Files] = {}
        self._newest = ""

    async def of_landings(self, work: Sequence[Touched], main: str) -> Stretch:
        """The lowest stretch, which ends at the commit `main`."""
        leaves = dict[bytes, Entry]()
        if work:
            await self._look_up(work, await self._files_of(main), leaves)
        return Stretch(work, leaves)

    async def of_changes(self, work: Sequence[Touched], before: str, after: str) -> Stretch:
        """Between two trees. If a file has moved, a merge alters a path that its change does not touch."""
        old, new = bytes.fromhex(before), bytes.fromhex(after)
        leaves = {each.path: as_file(each.new) async for each in differing_files(self._objects, old, new)}
        await self._look_up(work, _Files(Folders(self._objects, new)), leaves)
        return Stretch(work, leaves)

    async def after(self, below: Hidden, stretch: Stretch, base: str) -> Hidden:
        """`stretch` begins at the tree that `below` is for. Both are compared with the commit `base`."""
        if not (leaves := stretch.leaves):
            return below
        files, paths = await self._files_of(base), {path for path in below.paths if path not in leaves}
        for some in _in_parts(leaves):
            paths.update([path for path in some if files[path] == leaves[path]])
            await self._turns.take()
        hidden = Hidden(below.paths if paths == below.paths else paths, stretch, below)
        if below.known_work is None:
            return hidden
        if paths <= below.paths:
            more = _only(paths, stretch.work)
            hidden.known_work = [*below.known_work, *more] if more else below.known_work
        return hidden

    async def _look_up(self, work: Sequence[Touched], files: _Files, leaves: dict[bytes, Entry]) -> None:
        for some in _in_parts(path for each in work for path in each.files):
            leaves.update({path: files[path] for path in some if path not in leaves})
            await self._turns.take()

    async def _files_of(self, commit: str) -> _Files:
        """Main moves a little at a time, so most of what is known of its last value holds for the next."""
        if (files := self._files.pop(commit, None)) is None:
            files = _Files(Folders(self._objects, bytes.fromhex(self._objects.tree_of(commit))))
            known = self._files.get(self._newest)
            if known and len(known) < REMEMBERED_PATHS and self._mirror.has(self._newest):
                files.update(known)
                async for each in differing_files(self._objects, known.tree.id, files.tree.id):
                    files[each.path] = as_file(each.new)
            self._newest = commit
        self._files[commit] = files
        if len(self._files) > REMEMBERED_MAINS:
            del self._files[next(iter(self._files))]
        return files


def _only(paths: Set[bytes], work: Iterable[Touched]) -> list[Touched]:
    return [
        each._replace(files={path: each.files[path] for path in sorted(common)})
        for each in work
        if (common := each.files.keys() & paths)
    ]


def _in_parts(paths: Iterable[bytes]) -> Iterator[list[bytes]]:
    rest = iter(paths)
    while part := list(islice(rest, PATHS_PER_TURN)):
        yield part
