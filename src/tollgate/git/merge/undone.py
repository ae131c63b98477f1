"""Refuses a branch on squashed work, unless git itself shows that none of that work would be missing.

A squashed commit counts as merged, so the branch lands without it. Yet whoever compares the branch with main
is shown that work as part of it: all that lies between the real merge base and the gate's. Content can't tell
a rewriting of that work from an undoing, so no line is interpreted. The branch lands if merging the work
again changes nothing, or if a plain `git merge` gives the gate's tree.
"""

from collections.abc import Collection, Set
from typing import NamedTuple

from tollgate.git.merge.advice import Advice
from tollgate.git.merge.blind_merges import BlindMerges
from tollgate.git.merge.merge_base import MergeBases
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.trees import differences
from tollgate.runtime.turns import Turns


class _Bases(NamedTuple):
    """Of a branch and main. The squashed work lies between them."""

    real: str
    gates: str


class UndoneWork:
    def __init__(self, mirror: Mirror, merger: Merger) -> None:
        self._mirror, self._merger, self._objects = mirror, merger, mirror.objects
        self._real, self._blind = MergeBases(mirror), BlindMerges(mirror, merger)

    async def objection(
        self,
        commit: str,
        forks: Set[str],
        main: Main,
        onto: Merged | None = None,
        ahead: Set[str] = frozenset(),
    ) -> str | None:
        """What to tell the author, if `commit` must not be merged into `onto`, or else into main.

        `forks` are the commits from which its own hang, and `ahead` those of them that queued changes bring.
        """
        unsquashed = self._unsquashed(ahead)
        if main.history == main.commit and ahead == unsquashed:
            return None
        await self._real.follow(main.commit)
        squashed = {each for each in forks - unsquashed if not self._real.is_recent(each, main.commit)}
        # Only a branch that has merged something hangs from several commits.
        has_merged = len(forks) > 1 and main.history != main.commit
        if not (squashed or has_merged):
            return None
        if (bases := await self._bases(commit, main, ahead)).real == bases.gates:
            return None
        self._merger.require_made(onto := onto or self._merger.start_from(main.history))
        advice = Advice(self._mirror, commit, forks)
        if has_merged and (paths := await self._blind.edits(commit, forks, main.history, onto.tree, bases)):
            return await advice.after_blind_merge(paths)
        if not squashed:
            return None
        if not (paths := await self._missing(bases, onto)) or await self._git_agrees(commit, bases, onto):
            return None
        squashed.intersection_update(await self._mirror.squashes.latest(forks, main.history))
        if await self._has_parents(commit, squashed, bases.real, main, onto, ahead):
            return None
        return await advice.for_missing_work(paths)

    def _unsquashed(self, queued: Set[str]) -> Set[str]:
        """Those that will become real ancestors of main."""
        return frozenset() if self._mirror.repo.merge_method == "squash" else queued

    async def _bases(self, commit: str, main: Main, ahead: Set[str]) -> _Bases:
        gates, unsquashed = await self._merger.fork_of(commit, main.history, ahead), self._unsquashed(ahead)
        real = await self._real.base(commit, main.commit, unsquashed)
        return _Bases(real or await self._merger.fork_of(commit, main.commit, unsquashed), gates)

    async def _missing(self, bases: _Bases, onto: Merged) -> set[str]:
        """The files that merging the squashed work again would change, or find in conflict."""
        again = await self._merger.from_base(bases.real, onto, bases.gates)
        if not again.tree:
            return {"files that git can't merge"}
        paths, turns = set(again.conflicts), Turns()
        for each in differences(self._objects.read_tree, *map(bytes.fromhex, (onto.tree, again.tree))):
            if not each.is_directory:
                paths.add(each.path.decode(errors="replace"))
            await turns.take()
        return paths

    async def _git_agrees(self, commit: str, bases: _Bases, onto: Merged) -> bool:
        """The branch may have taken that work back itself, or have come to the same text as main."""
        by_git = await self._merger.from_base(bases.real, onto, commit)
        return by_git.is_clean and by_git == await self._merger.from_base(bases.gates, onto, commit)

    async def _has_parents(
        self, commit: str, squashed: Set[str], since: str, main: Main, onto: Merged, ahead: Set[str]
    ) -> bool:
        """Whether `onto` has the changes that brought the commits `squashed`, whole as they were approved.

        The branch may be on an earlier commit of its parent, which a later one has corrected.
        """
        squashes = await self._mirror.squashes.since(since, main.history)
        queued = await self._queued(onto, main)
        # A merge or a push from outside has a place among these too, under the history before it.
        changes, parents = [*reversed(squashes), *queued], set[str]()
        for fork in squashed:
            later = await self._mirror.ancestry.between(changes, [fork], "--ancestry-path")
            parents.add(next((each for each in changes if each == fork or each in later), fork))
        tip = self._objects.write_speculative(self._objects.tree_of(commit), [commit, *sorted(parents)])
        bases = await self._bases(tip, main, ahead | (parents & {*queued}))
        # A parent that has merged main no longer shows the work that had been squashed by then.
        if bases.real != since:
            merged = await self._mirror.squashes.history_of(bases.real, main.history)
            if await self._missing(_Bases(since, await self._merger.fork_of(commit, merged)), onto):
                return False
        # Git's merge of the same work twice is not always clean, but nothing has come after this one.
        if changes and parents == {changes[-1]}:
            return True
        return not await self._missing(bases, onto)

    async def _queued(self, onto: Merged, main: Main) -> Collection[str]:
        """The approved commits that `onto` has and main has not, in order."""
        graph, heads = await self._mirror.ancestry.between(onto.heads, [main.history]), list(onto.heads)
        # The first head is a value of main, or else stands for all the heads before the second.
        while heads[0] in graph:
            heads[:1] = graph[heads[0]]
        return [head for head in heads if head in graph]
