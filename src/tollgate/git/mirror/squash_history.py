"""The private history by which git merges as if each squash had its approved commit as a second parent.

A squashed change is no ancestor of main. Merged with main itself, a child of that change would conflict
with its parent's lines, or lose its undoing of them. So from the first squash on, each landing also writes a
commit with main's tree, whose parents are the landing, the previous such commit, and what was squashed:

    main      M ──── S1 ──── S2
               \\       \\       \\
    history     `────── H1 ──── H2
                       /       /
    approved          A ───── B

The newest is the parent of the fence, so it is pushed in the same step as main, and any coordinator finds it.

That tells git what main holds, but not that S1 holds A. For a branch that has merged S1 it would take both as
merge bases, so the gate works the bases out itself.
"""

import asyncio
from collections.abc import Collection, Sequence
from itertools import combinations

from tollgate.git.mirror.ancestry import Ancestry
from tollgate.git.objects import Objects

_MESSAGE = "Tollgate's history of squashed changes\n"
COMMITS_PER_TURN = 200
# Merge bases may have several merge bases in turn, and are followed to this depth. Below that, git goes by
# the commits' real parents.
MOST_LEVELS = 20


def extend(objects: Objects, history: str, landing: str, *squashed: str) -> str:
    return _write(objects, landing, [history, *squashed])


def recorded(objects: Objects, fence: str) -> str | None:
    return next(iter(objects.parents_of(fence)), None)


def _write(objects: Objects, main: str, others: list[str]) -> str:
    # Dated as main is, so that every coordinator writes the same commit.
    at = objects.commit(main).committed_at
    return objects.write_commit(objects.tree_of(main), [main, *others], _MESSAGE, at=at)


class Squashes:
    """Wherever it takes a `history`, any other commit stands for a main without squashes."""

    def __init__(self, ancestry: Ancestry, objects: Objects) -> None:
        self._ancestry, self._objects = ancestry, objects

    def is_history(self, commit: str) -> bool:
        found = self._objects.commit(commit)
        return found.message == _MESSAGE.encode() and len(found.parents) > 1

    async def history_of(self, commit: str, history: str) -> str:
        """What to merge against in place of `commit`, which may be older or newer than `history`'s main."""
        if not (held := (await self._divide(history, commit))[1]):
            return commit
        return held if self._objects.parents_of(held)[0] == commit else _write(self._objects, commit, [held])

    async def since(self, commit: str, history: str) -> dict[str, str]:
        """The squashes that `commit` lacks, by their approved commits."""
        parents = map(self._objects.parents_of, (await self._divide(history, commit))[0])
        return {each[-1]: each[0] for each in parents}

    async def merge_bases(self, commit: str, heads: Sequence[str], history: str) -> list[str]:
        """The merge bases of `commit` and of `heads`, which include `history`."""
        return await self.latest(await self._ancestry.merge_bases(commit, heads), history)

    async def latest(self, commits: Collection[str], history: str) -> list[str]:
        """Those that no other contains, as it is or squashed."""
        left = sorted(await self._ancestry.independent(commits) if len(commits) > 1 else commits)
        for commit in list(left):
            if commit in left and len(left) > 1 and (held := (await self._divide(history, commit))[1]):
                left = [each for each in left if each == commit or not await self._ancestry.holds(held, each)]
        return left

    async def stand_ins(self, bases: Sequence[str], history: str, levels: int = MOST_LEVELS) -> list[str]:
        """Git merges several bases into one. These have their trees, and the right bases for that merge."""
        if len(bases) < 2 or not levels:
            return list(bases)
        parents: dict[str, list[str]] = {base: [] for base in bases}
        for pair in combinations(bases, 2):
            common: set[str] = set()
            for one, other in (pair, pair[::-1]):
                common.update(await self._ancestry.merge_bases(one, [await self.history_of(other, history)]))
            below = await self.stand_ins(await self.latest(common, history), history, levels - 1)
            for base in pair:
                parents[base] += below
        return [self._objects.write_speculative(self._objects.tree_of(base), parents[base]) for base in bases]

    async def _divide(self, history: str, commit: str) -> tuple[list[str], str | None]:
        """The history's commits whose landings `commit` lacks, and the newest of the others."""
        if not self.is_history(history):
            return [], None
        newest, lacked = self._objects.parents_of(history)[0], list[str]()
        outside = {} if newest == commit else await self._ancestry.between([newest], [commit])
        while self.is_history(history):
            landing, earlier, *_ = self._objects.parents_of(history)
            if landing not in outside:
                return lacked, history
            lacked.append(history)
            history = earlier
            if len(lacked) % COMMITS_PER_TURN == 0:
                await asyncio.sleep(0)
        return lacked, None
