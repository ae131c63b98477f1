"""Checks that a change would bring exactly what was approved: at its approval, and before each merge."""

import asyncio
from collections.abc import Mapping, Sequence, Set

from tollgate.base.errors import Conflict, TollgateError
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.model import Change
from tollgate.core.state import State
from tollgate.git.commits import LandedChange, read_landings
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.merge.revert import hidden_conflict
from tollgate.git.merge.undone import UndoneWork
from tollgate.git.mirror.inspection import Inspected
from tollgate.git.mirror.mirror import Main, Mirror

READ_AT_ONCE = 200


class Coverage:
    def __init__(self, state: State, archive: Archive, mirror: Mirror, merger: Merger) -> None:
        self._state, self._archive, self._mirror, self._merger = state, archive, mirror, merger
        self._undone = UndoneWork(mirror, merger)
        self._lost = LostSquashes(state, archive, mirror, merger)

    async def inspect(
        self, commits: Sequence[str], main: Main, earlier: Mapping[str, Inspected]
    ) -> list[Inspected | TollgateError]:
        """As the mirror's, and it refuses a commit that an earlier squash would make land wrongly."""
        results = await self._mirror.inspect(commits, main, earlier)
        unlinked = await self._unlinked([each for each in results if isinstance(each, Inspected)], main)
        for place, (commit, found) in enumerate(zip(commits, results, strict=True)):
            if isinstance(found, Inspected | Conflict):
                # The conflict is that main has the commit, which may be as a squash.
                forks = found.forks if isinstance(found, Inspected) else {commit}
                brought = set(found.covers if isinstance(found, Inspected) else ())
                why = unlinked.get(commit) or await self._lost.objection(commit, brought, main)
                if why := why or await self._undone.objection(commit, forks, main):
                    results[place] = Conflict(why)
        return results

    async def _unlinked(self, found: Sequence[Inspected], main: Main) -> dict[str, str]:
        """Main may hold a squash that the history lacks, if it was amended, or forced off and put back."""
        mirror, ancestry, branch = self._mirror, self._mirror.ancestry, self._mirror.repo.branch
        if not found or (main.history == main.commit and mirror.repo.merge_method != "squash"):
            return {}
        since = await ancestry.below_all({each.base for each in found})
        graph, log = (
            await ancestry.between([main.history], since),
            await ancestry.between([main.commit], since),
        )
        # Only the history's commit for a squash has three parents, of which that squash is the first.
        linked = {parents[0] for commit, parents in graph.items() if len(parents) > 2 and commit not in log}
        others = [commit for commit, parents in log.items() if len(parents) == 1 and commit not in linked]
        squashes = {
            change: landed.commit
            for landed in await read_landings(mirror.git, others)
            for change in landed.changes
        }
        own = {change.id: squashes[change] for change in await on_record(self._archive, list(squashes))}
        refusals = {}
        for change in await self._archive.changes(sorted(own)):
            covers = set(change.covers)
            for each in found:
                shared = next((commit for commit in each.covers if commit in covers), None)
                if shared and not await ancestry.holds(each.commit, own[change.id]):
                    refusals[each.commit] = (
                        f"commit {shared[:12]} was squashed as change {change.id}, and {branch} has"
                        f" been rewritten since: merge {branch} into the branch, check the result, and"
                        " approve that commit"
                    )
        return refusals

    async def objection(self, change: Change, onto: Merged, main: Main, shared: Set[str]) -> str | None:
        """`main` is the state's main at the call. `shared` are the commits that the changes ahead bring."""
        held = (commit for commit in change.covers if commit not in shared)
        own = {change.commit, *(commit for commit in held if self._state.may_bring(change, commit))}
        landed_first = [change.after] if change.after and change.after not in change.needs else []
        await self._merger.require(change.commit)
        forks = {parent for commit in own for parent in self._mirror.objects.parents_of(commit)} - own
        branch = self._mirror.repo.branch
        if dropped := await self._merger.lacks(onto, forks.difference(shared), main.history):
            return (
                f"it would bring back commit {dropped[:12]}, which has been taken off {branch}:"
                f" rebase only its own commits onto {branch}, and approve the new commit"
            )
        for parent in await self._archive.changes(landed_first):
            if parent.merged_as and not await self._holds(onto, main, parent.merged_as, parent.commit):
                return (
                    f"it must land after change {parent.id}, which has been taken off {branch}:"
                    " approve it again, after that work or without the condition"
                )
        if why := await hidden_conflict(self._mirror, self._merger, change.commit, onto):
            return why
        if why := await self._lost.objection(change.commit, own, main, onto):
            return why
        return await self._undone.objection(change.commit, forks, main, onto, forks.intersection(shared))

    async def _holds(self, onto: Merged, main: Main, *either: str) -> bool:
        for commit in filter(self._mirror.has, either):
            if not await self._merger.lacks(onto, [commit], main.history):
                return True
        return False


class LostSquashes:
    """Refuses a child of a squash that main has lost, if main has that work in another form.

    Git knows nothing of a rewritten squash. It takes the child's undoing of its parent for no edit at all.
    """

    def __init__(self, state: State, archive: Archive, mirror: Mirror, merger: Merger) -> None:
        self._state, self._archive, self._mirror, self._merger = state, archive, mirror, merger
        # The changes that main has lost: their ids, and each by the commits that it covered.
        self._ids: Set[int] = frozenset()
        self._lost: dict[str, Change] = {}

    async def objection(
        self, commit: str, brought: Set[str], main: Main, onto: Merged | None = None
    ) -> str | None:
        """What to tell the author, if `commit`, which adds `brought`, must not be merged."""
        state, branch = self._state, self._mirror.repo.branch
        if not state.off_main or (main.history == main.commit and self._mirror.repo.merge_method != "squash"):
            return None
        if (ids := frozenset(state.off_main)) != self._ids:
            lost = await self._archive.changes(sorted(ids))
            self._ids, self._lost = ids, {c: each for each in lost for c in (each.commit, *each.covers)}
        shared = (self._lost.keys() & brought) - {commit}
        for parent in {self._lost[each].id: self._lost[each] for each in sorted(shared)}.values():
            fork = next(each for each in (parent.commit, *parent.covers) if each in shared)
            if await self._would_drop_edits(commit, fork, parent, main, onto):
                return (
                    f"commit {fork[:12]} was squashed as change {parent.id}, and {branch} has been rewritten"
                    f" since, so a merge would drop some of the edits on top of it: fetch, run"
                    f" `git rebase --onto origin/{branch} {fork[:12]}`, and approve that"
                )
        return None

    async def _would_drop_edits(
        self, commit: str, fork: str, parent: Change, main: Main, onto: Merged | None
    ) -> bool:
        """Whether it merges otherwise than it would right after its parent's commit `fork`."""
        merger = self._merger
        merger.require_made(onto := onto or merger.start_from(main.history))
        if await self._has_merged_new_form(commit, fork, parent, main):
            # What was approved then shows what it does to that.
            return False
        if not isinstance(direct := await merger.merge(onto, commit, main.history), Merged):
            return False
        if isinstance(in_turn := await merger.merge(onto, fork, main.history), Merged):
            in_turn = await merger.merge(in_turn, commit, main.history)
        return not isinstance(in_turn, Merged) or in_turn.tree != direct.tree

    async def _has_merged_new_form(self, commit: str, fork: str, parent: Change, main: Main) -> bool:
        """Whether it has merged a commit of main that has its parent's work."""
        mirror, merger = self._mirror, self._merger
        base = await merger.fork_of(commit, main.history)
        if not await mirror.ancestry.holds(main.commit, base):
            return False
        if isinstance(
            tree := await merger.by_attributes_of(merger.start_from(main.history), base, fork), str
        ):
            return tree == mirror.objects.tree_of(base)
        # Its author has resolved that conflict. Only the lost squash shows that the base is not older.
        squash = parent.merged_as
        return bool(
            squash and mirror.has(squash) and await mirror.ancestry.between([base], [fork, squash], limit=1)
        )


async def on_record(archive: Archive, named: Sequence[LandedChange]) -> set[LandedChange]:
    """Those that the record has as merged, under the same id and commit.

    That tells this gate's landings from another gate's, and from copies that a cherry-pick has made.
    """
    merged = set[tuple[int, str]]()
    for first in range(0, len(named), READ_AT_ONCE):
        changes = await archive.changes([each.id for each in named[first : first + READ_AT_ONCE]])
        merged.update((change.id, change.commit) for change in changes if change.state == "merged")
        await asyncio.sleep(0)
    return {each for each in named if (each.id, each.commit) in merged}
