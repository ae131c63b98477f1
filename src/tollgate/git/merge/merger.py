"""Speculative merges. Most are routine and made many at a time, and few reach the disk."""

import contextlib
from collections.abc import Collection, Container, Sequence, Set
from dataclasses import dataclass, field
from weakref import WeakSet

from tollgate.git.command import GitFailed
from tollgate.git.merge.in_memory import FileMerge
from tollgate.git.merge.merge_base import MergeBases
from tollgate.git.merge.merge_process import Attempt
from tollgate.git.merge.merge_tree import (
    MOST_CONFLICTS,
    AttributeFiles,
    Attributes,
    Conflicted,
    MergeProcesses,
)
from tollgate.git.merge.routine import Outcome, RoutineMerges, Step
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.sidecar import SidecarLost

MOST_HEADS = 32
REMEMBERED_CONFLICTS = 10_000


@dataclass(eq=False)
class Merged:
    """A future of main. Once saved, its objects stay on disk for as long as someone holds this."""

    # Empty while it is only planned.
    tree: str
    # Its history is that of these commits together.
    heads: tuple[str, ...]
    # The latest `Main.history` in it.
    main: str
    generation: int
    attributes: Attributes = field(default_factory=Attributes)


@dataclass(eq=False)
class Planned:
    """A merge with one known base. `Merger.make` fills in its `future`, or its `conflict`, or neither."""

    onto: Merged
    base: str
    commit: str
    future: Merged
    is_saved: bool = False
    conflict: Conflicted | None = None
    # The next three fields mean what they do in an `Outcome`.
    files: tuple[FileMerge, ...] = ()
    damage: str = ""
    watched: bytes | None = None


class OnlyPlanned(Exception):
    """The question needs the future's tree."""


class Merger:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._objects = mirror, mirror.objects
        self._git, self._routine = MergeProcesses(mirror), mirror.maintenance.sidecar(RoutineMerges)
        self.close = self._git.close
        self._saved: WeakSet[Merged] = WeakSet()
        mirror.maintenance.in_use["merges"] = lambda: [id for m in self._saved for id in (m.tree, *m.heads)]
        mirror.maintenance.in_use["attributes"] = lambda: [self._attributes.tree]
        # How many merges git had to make.
        self.by_git = 0
        self.forget()

    def forget(self) -> None:
        """Drops all that assumes an object to be on disk."""
        self._generation = self._mirror.generation
        self._forks, self._attributes = MergeBases(self._mirror), AttributeFiles(self._mirror)
        # A change that conflicts is tried again in each rebuild of the chain.
        self._conflicts: dict[tuple[FileMerge, ...], Conflicted] = {}
        self._routine.drop()

    def has(self, commit: str) -> bool:
        self._forget_if_dropped()
        return self._mirror.has_fetched(commit) or self._mirror.has(commit)

    def read_ahead(self, commits: Collection[str]) -> None:
        """Reads approved commits that are about to be planned.

        A plan meets any fault again, and reports it.
        """
        with contextlib.suppress(GitFailed):
            missing = self._mirror.unfetched(commits)
            self._objects.read_ahead(each for each in commits if each not in missing)

    async def require(self, commit: str) -> None:
        if not self.has(commit):
            await self._mirror.require([commit])

    def start_from(self, main: str, landed: Merged | None = None) -> Merged:
        """Takes a `Main.history`, and the future that it may have been."""
        merged = Merged(self._objects.tree_of(main), (main,), main, self._mirror.generation)
        if landed and (landed.tree, landed.generation) == (merged.tree, merged.generation):
            merged.attributes = landed.attributes
        return self._hold(merged)

    async def plan(
        self, onto: Merged, commit: str, main: str | None = None, *, shared: Set[str] | None = None
    ) -> Planned | None:
        """Plans a `merge`, onto a future that may itself be only planned. None if git must find the base."""
        self._check(onto)
        await self.require(commit)
        if main:
            await self._forks.follow(main)
        history = main or onto.main
        base = await self._forks.base(commit, history, shared if main else None)
        future = Merged("", (*_heads(onto, history), commit), history, onto.generation)
        return Planned(onto, base, commit, future) if base else None

    async def make(
        self, plans: Sequence[Planned], to_save: Container[Planned], watched: tuple[bytes, ...] = ()
    ) -> None:
        """Makes those that are routine. Each goes onto a saved future, or onto that of an earlier one."""
        numbers, tree_of = {each.future: number for number, each in enumerate(plans)}, self._objects.tree_of
        steps = []
        for each in plans:
            work_tree = each.onto.attributes.work_tree
            onto = numbers.get(each.onto, each.onto.tree), work_tree.path if work_tree else None
            sides = each.base, tree_of(each.base), each.commit, tree_of(each.commit)
            steps.append(Step(*onto, *sides, each in to_save, watched))
        for each, outcome in zip(plans, await self._run(steps), strict=False):
            self._check(future := each.future)
            future.tree, each.is_saved, each.files = outcome.tree, outcome.is_saved, outcome.files
            if not outcome.tree:
                each.conflict, each.damage = self._conflicts.get(outcome.files), outcome.damage
                continue
            if outcome.files:
                self.by_git += 1
            each.watched = outcome.watched
            # The heads of `onto` may have become fewer since the plan.
            future.heads = (*_heads(each.onto, future.main), each.commit)
            if not outcome.alters_attributes:
                future.attributes = each.onto.attributes
            if outcome.is_saved:
                self._hold(future)

    async def _run(self, steps: Sequence[Step]) -> list[Outcome]:
        with contextlib.suppress(SidecarLost):
            while steps:
                sweeps = self._mirror.maintenance.sweeps
                outcomes = await self._routine.call(RoutineMerges.run, steps, sweeps)
                # After a sweep the run is repeated, since it may have relied on objects that nobody held.
                if sweeps == self._mirror.maintenance.sweeps:
                    return outcomes
        return []

    async def merge(
        self, onto: Merged, commit: str, main: str | None = None, *, shared: Set[str] | None = None
    ) -> Merged | Conflicted:
        """Merges the approved `commit` into a saved future that lacks it, and saves the result.

        `main` is the present `Main.history`. All of it must be in `onto`'s tree already. Making it an
        ancestor gives the right merge base to a change that was written on top of a landing.
        `shared`: the commits of `commit` that `onto` holds and `main` does not. None if that is unknown.
        """
        history, squashes = main or onto.main, self._mirror.squashes
        heads, bases = _heads(onto, history), list[str]()
        if plan := await self.plan(onto, commit, main, shared=shared):
            had_attributes = onto.attributes.work_tree
            await self.make([plan], [plan])
            if plan.files and not (had_attributes or plan.conflict):
                await self._attributes.work_tree(onto.attributes, onto.tree)
                await self.make([plan], [plan])
            if plan.is_saved or plan.conflict:
                return plan.conflict or plan.future
            if plan.damage:
                self._objects.suspect = plan.damage
                raise GitFailed(f"the mirror can't be read: {plan.damage}")
            bases = [plan.base]
        elif squashes.is_history(history):
            bases = await squashes.stand_ins(await squashes.merge_bases(commit, heads, history), history)
        result = await self._merge_by_git(onto, commit, bases, heads)
        if isinstance(result, Conflicted):
            return self._remembered(result, plan.files) if plan and plan.files and result.paths else result
        attributes = self._attributes.after(onto.attributes, onto.tree, result)
        return self._hold(Merged(result, (*heads, commit), history, onto.generation, attributes))

    def _remembered(self, conflict: Conflicted, files: tuple[FileMerge, ...]) -> Conflicted:
        if len(self._conflicts) > REMEMBERED_CONFLICTS:
            self._conflicts.clear()
        return self._conflicts.setdefault(files, Conflicted(conflict.paths, files))

    async def lacks(self, onto: Merged, commits: Collection[str], main: str) -> str | None:
        """One of `commits` that is neither in `onto` nor in `main`, the present `Main.history`."""
        self._check(onto)
        await self._forks.follow(main)
        if doubtful := [commit for commit in commits if not self._forks.is_recent(commit, main)]:
            return next(
                iter(await self._mirror.ancestry.between(doubtful, [*onto.heads, main], limit=1)), None
            )
        return None

    async def fork_of(self, commit: str, main: str, ahead: Set[str] = frozenset()) -> str:
        """The merge base of an approved commit and a `Main.history`, which may be an earlier one.

        `ahead` are those of its ancestors that are to count as merged too.
        """
        await self.require(commit)
        if known := await self._forks.base(commit, main, shared=ahead):
            return known
        squashes = self._mirror.squashes
        if not (bases := await squashes.merge_bases(commit, [main, *ahead], main)):
            # Main was rewritten. The change can't be merged any more, so it counts as changing nothing.
            return commit
        # Several bases are merged into one, as git does.
        fork, *others = await squashes.stand_ins(bases, main)
        for other in others:
            if tree := (await self._attempt(self.start_from(main), fork, other)).tree:
                fork = self._objects.write_speculative(tree, [fork, other])
        return fork

    async def by_attributes_of(self, future: Merged, ours: str, theirs: str) -> str | Conflicted:
        """Git's merge of any two commits, with `future`'s attribute files. Returns the tree."""
        made = await self._attempt(future, ours, theirs)
        return made.tree if made.is_clean else Conflicted(made.conflicts[:MOST_CONFLICTS])

    async def from_base(self, base: str, onto: Merged, theirs: str) -> Attempt:
        """Git's merge of any commit into a future, as if `base` were their only merge base."""
        self.require_made(onto)
        write, tree_of = self._objects.write_speculative, self._objects.tree_of
        if tree_of(theirs) == onto.tree:
            return Attempt(True, onto.tree, ())
        root = [write(tree_of(base), [])]
        return await self._attempt(onto, write(onto.tree, root), write(tree_of(theirs), root))

    async def without_attributes(self, ours: str, theirs: str) -> Attempt:
        """Merges with no attribute files, since `merge=union` would hide the conflicts of edits."""
        self._forget_if_dropped()
        return await self._git.merge(ours, theirs, await self._attributes.none())

    async def _attempt(self, future: Merged, ours: str, theirs: str) -> Attempt:
        self.require_made(future)
        work_tree = await self._attributes.work_tree(future.attributes, future.tree)
        return await self._git.merge(ours, theirs, work_tree)

    def require_made(self, future: Merged) -> None:
        self._check(future)
        if not future.tree:
            raise OnlyPlanned

    def _hold(self, merged: Merged) -> Merged:
        self._check(merged)
        if len(merged.heads) > MOST_HEADS:
            merged.heads = (self._objects.write_speculative(merged.tree, merged.heads),)
        self._saved.add(merged)
        return merged

    def _forget_if_dropped(self) -> None:
        if self._generation != self._mirror.generation:
            self._saved.clear()
            self.forget()

    def _check(self, merged: Merged) -> None:
        self._forget_if_dropped()
        if merged.generation != self._generation:
            raise GitFailed("the mirror has dropped its merges")

    async def _require_tree(self, side: str) -> None:
        """Git 2.39 takes a missing root tree for an empty one, and the merge would delete every file."""
        await self._mirror.require_tree(side)

    async def _merge_by_git(
        self, onto: Merged, commit: str, bases: Sequence[str], heads: tuple[str, ...]
    ) -> str | Conflicted:
        """With no `bases`, git looks for them. Several are stand-ins, from which neither side descends."""
        self.require_made(onto)
        self.by_git += 1
        theirs = self._objects.tree_of(commit)
        # Git 2.39 can't be told a merge base, so our side is a commit with the base as its only parent.
        stand_in = self._objects.write_speculative(onto.tree, bases or heads)
        other = self._objects.write_speculative(theirs, bases) if len(bases) > 1 else commit
        await self._require_tree(onto.tree)
        result = await self.by_attributes_of(onto, stand_in, other)
        for side in (onto.tree, theirs):
            await self._require_tree(side)
        self._check(onto)
        return result


def _heads(onto: Merged, main: str) -> tuple[str, ...]:
    return onto.heads if main == onto.main else (*onto.heads, main)
