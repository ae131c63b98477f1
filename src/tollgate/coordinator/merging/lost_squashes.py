"""Refuses a child of a squash that main has lost, if main has that work in another form.

Git knows nothing of a rewritten squash. It takes the child's undoing of its parent for no edit at all.
"""

from collections.abc import Set

from tollgate.coordinator.storage.archive import Archive
from tollgate.core.model import Change
from tollgate.core.state import State
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror


class LostSquashes:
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
