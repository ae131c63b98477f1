"""Finds edits that an author's merge brought into a branch only because git knows nothing of squashes.

Say a stack's middle takes back an edit of its bottom, and the top merges main once the bottom is squashed.
From the real base the two cancel out, so git takes the bottom's edit from main again, without a conflict.
Against the gate's base that looks like the top's own undoing of the middle, which no diff shows its author.
"""

import asyncio
import re
from collections import Counter
from collections.abc import Set
from itertools import combinations

from tollgate.git.merge.folders import Folders
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.trees import Difference, differences
from tollgate.runtime.turns import Turns

# Of one branch. With more, any difference from git's result is put down to them.
MOST_MERGES = 100
MOST_FILE_BYTES = 2**20
_CONFLICT = re.compile(rb"(?ms)^<{7,} .*?(?:^>{7,} [^\n]*\n|\Z)")

# The files that git and the gate merge differently, each with whether git shows no conflict there.
_Unlike = dict[str, bool]


class BlindMerges:
    def __init__(self, mirror: Mirror, merger: Merger) -> None:
        self._mirror, self._merger, self._objects = mirror, merger, mirror.objects

    async def edits(
        self, commit: str, forks: Set[str], history: str, onto: str, bases: tuple[str, str]
    ) -> set[str]:
        """The files that would land in the tree `onto` with such edits. The real base comes first."""
        write, tree_of = self._objects.write_speculative, self._objects.tree_of
        roots = [[write(tree_of(base), [])] for base in bases]
        real, gates = ([write(tree, root) for tree in (onto, tree_of(commit))] for root in roots)
        if not (landing := await self._unlike(real, gates)):
            return set()
        # The gate is right to differ from git, unless a merge is the reason.
        own = await self._mirror.ancestry.between([commit], forks)
        merges = [(merge, [*pair]) for merge, parents in own.items() for pair in combinations(parents, 2)]
        if len(merges) > MOST_MERGES:
            return set(landing)
        for merge, pair in merges:
            found = await self._unlike(pair, await self._mirror.squashes.stand_ins(pair, history), merge)
            unseen = _unseen(found)
            # A file may have been moved since, so the paths need not agree.
            if unseen and (paths := unseen & landing.keys() or _unseen(landing)):
                return paths
        return set()

    async def _unlike(self, real: list[str], gates: list[str], made: str | None = None) -> _Unlike:
        """Merges both pairs. It leaves out the files that the commit `made` has as the gate would."""
        by_git = await self._merger.without_attributes(*real)
        by_gate = await self._merger.without_attributes(*gates)
        if not (by_git.tree and by_gate.tree):
            return {}
        trees = map(bytes.fromhex, (by_git.tree, by_gate.tree))
        own = Folders(self._objects, bytes.fromhex(self._objects.tree_of(made))) if made else None
        found, conflicts, turns = _Unlike(), set(by_git.conflicts), Turns()
        for file in differences(self._objects.read_tree, *trees):
            if not (file.is_directory or (own and own.entry(file.path) == file.new)):
                path = file.path.decode(errors="replace")
                found[path] = path not in conflicts or await self._differs_beside_conflicts(file)
            await turns.take()
        return found

    async def _differs_beside_conflicts(self, file: Difference) -> bool:
        sides = file.old, file.new
        if not all(side.id and side.is_file for side in sides):
            return False
        if file.old.mode != file.new.mode or any(
            self._objects.size_of(s.id) > MOST_FILE_BYTES for s in sides
        ):
            return True
        return await asyncio.to_thread(_differ, *(self._objects.read(side.id) for side in sides))


def _unseen(files: _Unlike) -> set[str]:
    return {path for path, is_unseen in files.items() if is_unseen}


def _differ(by_git: bytes, by_gate: bytes) -> bool:
    """Whether either has a line outside its conflicts that the other lacks altogether."""
    # Without markers, the whole file was in conflict.
    return bool(_CONFLICT.search(by_git)) and any(
        Counter(_CONFLICT.sub(b"", one).splitlines()) - Counter(other.splitlines())
        for one, other in ((by_git, by_gate), (by_gate, by_git))
    )
