"""Whether the forge still lets a queued change land. Twins, which share a head, share one change."""

from collections.abc import Sequence

from msgspec import Struct

from tollgate.forge.interface import Cancel, Commits, Forge, Judged, Pull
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
        return [await self.complete(each) for each in await self._forge.judge(numbers)] if numbers else []

    async def complete(self, judged: Judged) -> Judged:
        """Adds what earlier readings showed, and a `/cancel` on any twin."""
        pull, cancels = judged.pull, list[Cancel]()
        if self._terms.is_in_play(pull) and (twins := self._twins(pull.number, pull.head)):
            for twin in await self._forge.judge(twins):
                cancel = (await self._spent.recall(twin)).pull.last_cancel
                if cancel and cancel.head == pull.head and cancel.by in {pull.author, *twin.ruling.mergers}:
                    cancels.append(cancel)
        return await self._spent.recall(judged, cancels)

    async def is_ready(self, number: int) -> bool:
        """Whether it has been asked for, and the forge's own rules are met."""
        (judged,) = await self.judge([number])
        return self._is_asked_for(judged) and not judged.ruling.blocker

    async def weigh(self, change: Approved, own: Judged, *, reads_main: bool) -> Finding:
        """`own` is the pull request that queued it. Main can't be read while a landing waits."""
        terms, pull = self._terms, own.pull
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
        for twin in await self.judge(self._twins(pull.number, change.commit)):
            if self._is_asked_for(twin) and not terms.departure(twin.pull, change):
                if not twin.ruling.refusal:
                    return Finding(pending=twin.ruling.pending, pull=twin.pull)
                departure = twin.ruling.refusal
            elif (reset := twin.pull.last_reset) and reset.at >= int(terms.asked_at(change)):
                departure = reset.why
        return Finding(departure)

    def _twins(self, number: int, commit: str) -> list[int]:
        return [each for each, head in self._forge.heads.items() if head == commit and each != number]

    def _is_asked_for(self, judged: Judged) -> bool:
        return any(not each.void for each in self._spent.current_signals(judged))
