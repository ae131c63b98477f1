"""Reads from the forge, git and the queue all that `stacks.decide` needs to know about a pull request."""

import time
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from tollgate.forge import stacks
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.interface import LOG_LAG_SECONDS, Commits, Forge, History, Pull, Ruling, ServiceForBridge
from tollgate.forge.ownership import AT_ONCE, Ownership, covers_if_known
from tollgate.forge.stacks import Beneath, Other, StackSnapshot

MOST_KEPT = 5000


@dataclass
class StackReader:
    _forge: Forge
    _service: ServiceForBridge
    _commits: Commits
    _ownership: Ownership
    _eligibility: Eligibility
    _branch: str

    def __post_init__(self) -> None:
        # Pull requests that were asked for, each with the one beneath it that it waits for.
        self.held: dict[int, int] = {}
        # These no longer change.
        self._merged: dict[int, History] = {}
        self._duplicates: dict[tuple[int, int, str], bool] = {}
        self._first_asked: dict[tuple[int, int, str], float] = {}

    async def beneath(self, pull: Pull, asked_at: float, queued_as: int | None = None) -> Beneath:
        """It goes by the known heads. If it is queued, only the changes ahead of it clear anything."""
        covers = await self._commits.covers(pull.head)
        while (found := stacks.decide(await self._snapshot(pull, covers, asked_at, queued_as))).obstacle:
            # A parent that has landed meanwhile is neither in the queue nor yet shown as merged.
            if (now := await self._commits.covers(pull.head)) == covers:
                break
            covers = now
        stops = {f"#{number} at {at}": number for number, at in found.once_stopped.items()}
        if stops and (
            unanswered := await self._ownership.outages.unanswered(pull.number, [*stops], asked_at)
        ):
            why = (
                f"it is built on #{stops[unanswered[0]]}, which was cancelled once and then merged by hand:"
                " if its commits are to enter main's history, comment /merge, and otherwise rebase this"
            )
            return Beneath(obstacle=why, merges=found.merges)
        return found

    async def _snapshot(
        self, pull: Pull, covers: Sequence[str], asked_at: float, queued_as: int | None
    ) -> StackSnapshot:
        owners_of = await self._ownership.of([*covers, *pull.past_heads, pull.head])
        shared = [each for each in covers if owners_of[each].holders - {pull.number}]
        bringers = await self._service.bringers(shared, queued_as) if shared else {}
        standing, awaited = self._forge.standing, self.held.get(pull.number)
        seen = StackSnapshot(pull, asked_at, self._branch, standing, covers, owners_of, bringers, awaited)
        histories = await self._histories(sorted(set().union(*stacks.possible_owners(seen).values())))
        others = {each.pull.number: await self._other(each, seen, bool(queued_as)) for each in histories}
        return replace(seen, others=others)

    async def _other(self, history: History, seen: StackSnapshot, is_queued: bool) -> Other:
        theirs, is_landed = history.pull, None
        is_here = theirs.target == self._branch
        # GitHub shows a squashed one as closed. Gitea takes the gate's word, even if a push has come since.
        is_the_gates_word = is_here and theirs.merged_by == seen.standing.account
        if (theirs.state == "closed" or is_the_gates_word) and theirs.head:
            latest = await self._service.latest(theirs.head)
            is_landed = bool(latest and latest.state == "merged")
        kinds = ("rejection", "approval") if theirs.state == "merged" and not is_here else ("rejection",)
        people = {each.by for each in theirs.events if each.kind in kinds}
        is_by_hand = is_here and theirs.state == "merged" and is_landed is None
        if theirs.number > seen.pull.number and theirs.author != seen.pull.author:
            people.add(theirs.author)
        is_partner = is_queued or seen.pull.number in self._awaited_by(theirs.number)
        was_a_twin = theirs.head in seen.owners_of and seen.pull.number in seen.owners_of[theirs.head].heads
        walked = stacks.commits_to_walk(theirs, seen)
        if is_by_hand:
            await self._ownership.note_comments(theirs)
        return Other(
            pull=theirs,
            commits=frozenset({theirs.head, *history.commits}),
            writers={each for each in people if await self._forge.may_write(each)},
            covers={each: await covers_if_known(self._commits, each) or () for each in walked},
            is_landed_by_gate=is_landed,
            is_work_on_main=is_by_hand and await self._is_work_on_main(history, seen),
            stop=await self._eligibility.last_stop(theirs) if is_by_hand else None,
            unseen_at=await self._ownership.outages.changed_at([theirs.number]) if is_by_hand else 0,
            ruling=await self._ruling_if_asked_for(theirs) if is_partner else None,
            was_a_duplicate=was_a_twin and await self._was_a_duplicate(theirs, seen.pull),
        )

    async def _ruling_if_asked_for(self, pull: Pull) -> Ruling | None:
        latest = await self._service.latest(pull.head) if pull.head else None
        return await self._eligibility.ruling_if_asked_for(pull.number, latest)

    async def _is_work_on_main(self, history: History, seen: StackSnapshot) -> bool:
        """That of its head, and of each commit that is built on, which a later one may have undone."""
        theirs, beneath = history.pull, set[str]()
        tips, commits = {theirs.head}, {theirs.head, *history.commits}
        for commit in seen.covers:
            if commit in commits and commit not in beneath:
                tips.add(commit)
                beneath.update(await self._commits.covers(commit))
        return all([await self._commits.has_work_of(each, theirs.merged_as) for each in tips])

    async def _was_a_duplicate(self, theirs: Pull, pull: Pull) -> bool:
        closed_at = max((each.at for each in theirs.events if each.kind == "close"), default=0)
        if theirs.state != "closed" or closed_at < pull.opened_at or theirs.head == pull.head:
            return False
        key, now = (theirs.number, pull.number, pull.head), time.monotonic()
        if key in self._duplicates:
            return self._duplicates[key]
        (pushes,) = await self._forge.pushes([pull], closed_at)
        found = any(each.before == theirs.head and each.at >= closed_at for each in pushes)
        if found or now > self._first_asked.setdefault(key, now) + LOG_LAG_SECONDS:
            self._duplicates[key] = found
        return found

    def _awaited_by(self, number: int) -> set[int]:
        awaited = set[int]()
        while (number := self.held.get(number, 0)) and number not in awaited:
            awaited.add(number)
        return awaited

    async def _histories(self, numbers: Sequence[int]) -> list[History]:
        found = [self._merged[number] for number in numbers if number in self._merged]
        unknown = [number for number in numbers if number not in self._merged]
        for first in range(0, len(unknown), AT_ONCE):
            found += await self._forge.histories(unknown[first : first + AT_ONCE])
        self._merged |= {each.pull.number: each for each in found if self._is_settled(each.pull)}
        while len(self._merged) > MOST_KEPT:
            del self._merged[next(iter(self._merged))]
        return found

    def _is_settled(self, pull: Pull) -> bool:
        """One that was merged here by hand can still be cancelled."""
        is_by_hand = pull.target == self._branch and pull.merged_by != self._forge.standing.account
        return pull.state == "merged" and not is_by_hand
