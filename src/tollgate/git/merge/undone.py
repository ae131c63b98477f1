"""Refuses a branch on squashed work, unless git itself shows that none of that work would be missing.

A squashed commit counts as merged, so the branch lands without it. Yet whoever compares the branch with main
is shown that work as part of it: all that lies between the real merge base and the gate's. Content can't tell
a rewriting of that work from an undoing, so no line is interpreted. The branch lands if merging the work
again changes nothing, or if a plain `git merge` gives the gate's tree.

The branch is also refused if an author's merge brought edits into it only because git knows nothing of
squashes (`BlindMerges`).
"""

import asyncio
import re
from collections import Counter
from collections.abc import Collection, Set
from itertools import combinations
from typing import NamedTuple

from tollgate.base.wording import listed
from tollgate.git.commits import LandingCommit
from tollgate.git.merge.folders import Folders
from tollgate.git.merge.merge_base import MergeBases
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.trees import Difference, differences
from tollgate.runtime.turns import Turns

# So many merges of one branch are examined. With more, any difference from git's result is put down to them.
MOST_MERGES = 100
MOST_FILE_BYTES = 2**20
_CONFLICT = re.compile(rb"(?ms)^<{7,} .*?(?:^>{7,} [^\n]*\n|\Z)")

# The files that git and the gate merge differently, each with whether git shows no conflict there.
_Unlike = dict[str, bool]


class Advice:
    """Tells the author of a branch that can't land on its squashed parents what to do.

    Merging main into it would do, but git knows nothing of squashes, and drops a branch's undoing of its
    parent without a conflict. Moving the branch's own commits onto main keeps every one of their edits.
    """

    def __init__(self, mirror: Mirror, commit: str, forks: Set[str]) -> None:
        self._ancestry, self._branch = mirror.ancestry, mirror.repo.branch
        self._commit, self._forks = commit, forks

    async def for_missing_work(self, paths: Collection[str]) -> str:
        branch = self._branch
        cause = (
            f"it holds work that was squashed into {branch}, whose edits to {_names(paths)} have been undone"
            " since, or changed so that git can't find them"
        )
        again = f"merge {branch} into the branch, check the result, and approve that commit"
        if self._commit in self._forks:
            return f"{cause}. To land that work again, {again}"
        return f"{cause}: {await self._move()}. Or, to land that work again too, {again}"

    async def after_blind_merge(self, paths: Collection[str]) -> str:
        return (
            f"it merged {self._branch} when only part of its stack had been squashed, and that merge may have"
            f" undone edits to {_names(paths)}: once its parents have landed, {await self._move()}"
        )

    async def _move(self) -> str:
        main, forks = f"origin/{self._branch}", sorted(await self._ancestry.independent(self._forks))
        own = await self._ancestry.between([self._commit], forks)
        merges = sum(len(parents) > 1 for parents in own.values())
        if merges == len(own):
            return (
                f"repeat any edits of its merge commits on a new branch from {self._branch}, and approve that"
            )
        if len(forks) == 1:
            command = f"git rebase --onto {main} {forks[0][:12]}"
        else:
            # A rebase takes one upstream, and would also pick the commits of main that the branch has merged.
            commits = " ".join([self._commit[:12], "--not", *(fork[:12] for fork in forks)])
            pick = "git cherry-pick --topo-order --no-merges --keep-redundant-commits"
            command = f"git switch --detach {main} && {pick} {commits}"
        by_hand = ", repeat any edit that was made in a merge commit" if merges else ""
        return f"fetch, move its own commits onto {self._branch} with `{command}`{by_hand}, and approve that"


def _names(paths: Collection[str]) -> str:
    return listed([path[:200] for path in sorted(paths)])


class BlindMerges:
    """Finds edits that an author's merge brought into a branch only because git knows nothing of squashes.

    Say a stack's middle takes back an edit of its bottom, and the top merges main once the bottom is
    squashed. From the real base the two cancel out, so git takes the bottom's edit from main again, without a
    conflict. Against the gate's base that looks like the top's own undoing of the middle, which no diff shows
    its author.
    """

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


class _Bases(NamedTuple):
    """The two merge bases of a branch and main. The squashed work lies between them."""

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
        """Returns the queued commits that will become real ancestors of main."""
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


async def is_faithful(mirror: Mirror, merger: Merger, squash: LandingCommit, history: str | None) -> bool:
    """Tells a squash from a copy that has its trailers and its committer, but lacks some of its work.

    Merging a true squash's changes into its parent gives its tree. `history` has the earlier squashes.
    """
    parent = mirror.objects.parents_of(squash.commit)[0]
    before = await mirror.squashes.history_of(parent, history or parent)
    future = merger.start_from(before)
    # The last holds the others, unless the trailers are untrue.
    for commit in filter(mirror.has, (each.commit for each in squash.changes)):
        if not isinstance(merged := await merger.merge(future, commit, before), Merged):
            return False
        future = merged
    return future.tree == squash.tree
