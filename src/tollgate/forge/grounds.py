"""Whether the forge still lets a queued change land. Twins, which share a head, share one change."""

from collections.abc import Sequence

from msgspec import Struct

from tollgate.forge.interface import Commits, Forge, Judged, Pull
from tollgate.forge.spent import Spent
from tollgate.forge.terms import Approved, Terms


class Finding(Struct, frozen=True):
    # Why it must be withdrawn, and why it must wait.
    refusal: str = ""
    pending: str = ""
    # The open pull request that stands behind it.
    pull: Pull | None = None


class Grounds:
    def __init__(self, forge: Forge, terms: Terms, spent: Spent, commits: Commits) -> None:
        self._forge, self._terms, self._spent, self._commits = forge, terms, spent, commits

    async def judge(self, numbers: Sequence[int]) -> list[Judged]:
        return (
            [await self._spent.recall(each) for each in await self._forge.judge(numbers)] if numbers else []
        )

    async def weigh(self, change: Approved, own: Judged, *, reads_main: bool) -> Finding:
        """`own` is the pull request that queued it. Main can't be read while a landing waits."""
        terms, pull = self._terms, own.pull
        sharing = [n for n, head in self._forge.heads.items() if head == change.commit and n != pull.number]
        twins = [each for each in await self.judge(sharing) if not terms.departure(each.pull, change)]
        if refusal := next(filter(None, (terms.twins_objection(each, change) for each in twins)), ""):
            return Finding(refusal)
        if not (departure := terms.departure(pull, change)):
            return Finding(terms.objection(own, change), own.ruling.pending, pull)
        if pull.state != "open" and reads_main:
            # If it was merged by hand, that ends the change.
            await self._commits.confirm_main()
        # Squashed or rebased by hand, its work is on main and its commit is not. Those built on it need that.
        if (pull.state, pull.target) == ("merged", terms.branch) and await self._commits.adds_nothing(
            change.commit
        ):
            return Finding()
        for twin in twins:
            if any(not each.void for each in self._spent.current_signals(twin)) and not twin.ruling.refusal:
                return Finding(pending=twin.ruling.pending, pull=twin.pull)
        return Finding(departure)
