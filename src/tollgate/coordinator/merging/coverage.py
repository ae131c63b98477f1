"""Checks that a change would bring exactly what was approved: at its approval, and before each merge."""

from collections.abc import Mapping, Sequence, Set

from tollgate.base.errors import Conflict, TollgateError
from tollgate.coordinator.merging.lost_squashes import LostSquashes
from tollgate.coordinator.merging.trailers import on_record
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.model import Change
from tollgate.core.state import State
from tollgate.git.commits import read_landings
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.merge.revert import hidden_conflict
from tollgate.git.merge.undone import UndoneWork
from tollgate.git.mirror.inspection import Inspected
from tollgate.git.mirror.mirror import Main, Mirror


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
