"""What to tell the author of a branch that can't land on its squashed parents.

Merging main into it would do, but git knows nothing of squashes, and drops a branch's undoing of its parent
without a conflict. Moving the branch's own commits onto main keeps every one of their edits.
"""

from collections.abc import Collection, Set

from tollgate.base.wording import listed
from tollgate.git.mirror.mirror import Mirror


class Advice:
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
        by_hand = ", repeat any edit that was made in a merge commit" * bool(merges)
        return f"fetch, move its own commits onto {self._branch} with `{command}`{by_hand}, and approve that"


def _names(paths: Collection[str]) -> str:
    return listed([path[:200] for path in sorted(paths)])
