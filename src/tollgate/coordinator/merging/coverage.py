"""Checks, before each merge, that it would bring exactly what was approved."""

from collections.abc import Set

from tollgate.coordinator.storage.archive import Archive
from tollgate.core.model import Change
from tollgate.core.state import State
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.merge.undone import UndoneWork
from tollgate.git.mirror.mirror import Main, Mirror


class Coverage:
    def __init__(self, state: State, archive: Archive, mirror: Mirror, merger: Merger) -> None:
        self._state, self._archive, self._mirror, self._merger = state, archive, mirror, merger
        self.undone = UndoneWork(mirror, merger)

    async def objection(self, change: Change, onto: Merged, main: Main, shared: Set[str]) -> str | None:
        """`main` is the state's main at the call. `shared` are the commits that the changes ahead bring."""
        held = (commit for commit in change.covers if commit not in shared)
        own = {change.commit, *(commit for commit in held if self._state.may_bring(change, commit))}
        landed_first = [change.after] if change.after and change.after not in change.needs else []
        await self._mirror.require([change.commit])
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
        return await self.undone.at_merge(change.commit, forks, onto, main)

    async def _holds(self, onto: Merged, main: Main, *either: str) -> bool:
        for commit in filter(self._mirror.has, either):
            if not await self._merger.lacks(onto, [commit], main.history):
                return True
        return False
