"""Checks, before each merge, that it would bring exactly what was approved."""

from collections.abc import Set

from tollgate.core.model import Change
from tollgate.core.state import State
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.merge.undone import UndoneWork
from tollgate.git.mirror.mirror import Main, Mirror


class Coverage:
    def __init__(self, state: State, mirror: Mirror, merger: Merger) -> None:
        self._state, self._mirror, self._merger = state, mirror, merger
        self.undone = UndoneWork(mirror, merger)

    async def objection(self, change: Change, onto: Merged, main: Main, shared: Set[str]) -> str | None:
        """`main` is the state's main at the call. `shared` are the commits that the changes ahead bring."""
        held = (commit for commit in change.covers if commit not in shared)
        own = {change.commit, *(commit for commit in held if self._state.may_bring(change, commit))}
        await self._mirror.require([change.commit])
        forks = {parent for commit in own for parent in self._mirror.objects.parents_of(commit)} - own
        if dropped := await self._merger.lacks(onto, forks.difference(shared), main.history):
            branch = self._mirror.repo.branch
            return (
                f"it would bring back commit {dropped[:12]}, which has been taken off {branch}:"
                f" rebase only its own commits onto {branch}, and approve the new commit"
            )
        return await self.undone.at_merge(change.commit, forks, onto, main)
