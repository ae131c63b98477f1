"""Whether a pull request would land commits of another that were not cleared.

A commit is cleared by a queued change that brings it in, or by the merge of the pull request that holds it.
Until then it belongs to each pull request that has had it as its head, whatever became of that one.
"""

from collections.abc import Mapping, Sequence

from msgspec import Struct

from tollgate.forge.claims import AT_ONCE, Claim, Claims
from tollgate.forge.grounds import Grounds
from tollgate.forge.interface import Commits, Event, Forge, GateService, History, Pull

MOST_KEPT = 5000


class Beneath(Struct, frozen=True):
    # The queued changes that bring in other pull requests' commits.
    needs: tuple[int, ...] = ()
    # Why it must wait, and for which pull request.
    obstacle: str = ""
    number: int = 0


class _Other(Struct, frozen=True):
    """Another pull request that holds, or has held, some of the same commits."""

    pull: Pull
    commits: frozenset[str]
    has_landed: bool
    refusals: list[Event]
    # It holds this one's head, so it is a twin of this one or is built on it.
    is_above: bool
    # Each has merged the other's branch, and nothing else holds that one back. One must go first.
    is_ready_partner: bool
    # It came later, from someone else who may not write. Anyone could open one to stop a pull request.
    is_a_strangers: bool


class Stacks:
    def __init__(
        self,
        forge: Forge,
        service: GateService,
        commits: Commits,
        claims: Claims,
        grounds: Grounds,
        branch: str,
    ) -> None:
        self._forge, self._service, self._commits, self._claims = forge, service, commits, claims
        self._grounds, self._branch = grounds, branch
        # These no longer change.
        self._merged: dict[int, History] = {}

    async def beneath(self, pull: Pull, queued_as: int | None = None) -> Beneath:
        """By the heads that are known. If it is queued, only the changes ahead of it clear anything."""
        covers = await self._commits.covers(pull.head)
        while (found := await self._beneath(pull, covers, queued_as)).obstacle:
            # A parent that has landed meanwhile is neither in the queue nor yet shown as merged.
            if (now := await self._commits.covers(pull.head)) == covers:
                break
            covers = now
        return found

    async def _beneath(self, pull: Pull, covers: Sequence[str], queued_as: int | None) -> Beneath:
        claims = await self._claims.of([*covers, *pull.past_heads, pull.head])
        shared = [each for each in covers if claims[each].holders - {pull.number}]
        bringers = await self._service.bringers(shared, queued_as) if shared else {}
        own_heads = (
            claim for each, claim in claims.items() if each == pull.head or pull.number in claim.heads
        )
        built_on_it = {number for claim in own_heads for number in claim.holders}
        # A commit that was never seen as a head may have been one. The oldest holder is its likely owner.
        owners = {
            each: sorted(claims[each].heads - {pull.number})
            or sorted(number for number in claims[each].holders - built_on_it if number < pull.number)
            for each in shared
            if each not in bringers
        }
        others = {
            history.pull.number: await self._describe(history, pull, claims)
            for history in await self._read(sorted({number for each in owners.values() for number in each}))
        }
        landed = {commit for other in others.values() if other.has_landed for commit in other.commits}
        for commit, numbers in owners.items():
            for other in map(others.__getitem__, numbers):
                was_head = other.pull.number in claims[commit].heads
                if commit in (other.commits if other.has_landed else ()) or (
                    commit in landed and not was_head
                ):
                    continue
                if obstacle := self._obstacle(pull, commit, claims[commit], other):
                    return Beneath(obstacle=obstacle, number=other.pull.number)
        return Beneath(tuple(sorted(set(bringers.values()))))

    def _obstacle(self, pull: Pull, commit: str, claim: Claim, other: _Other) -> str:
        theirs = other.pull
        is_waiting = (theirs.state, theirs.target) == ("open", self._branch) and commit in other.commits
        if self._belongs_to(other, pull, commit, claim):
            if is_waiting:
                return f"it is built on #{theirs.number}, which must be queued first"
            why = f"it is built on #{theirs.number} at {commit[:10]}, which was never cleared to land"
        elif _is_refused(other, commit, claim):
            why = f"a reviewer has requested changes to its commit {commit[:10]}, on #{theirs.number}"
        else:
            return ""
        return f"{why}: rebase it to drop that commit, or with --force-rebase to take it over"

    def _belongs_to(self, other: _Other, pull: Pull, commit: str, claim: Claim) -> bool:
        theirs, is_open = other.pull, other.pull.state == "open"
        if (
            other.is_a_strangers
            or commit == pull.head
            or (other.is_ready_partner and commit in other.commits)
        ):
            return False
        if theirs.number not in claim.heads:
            return is_open and theirs.target == self._branch
        # One that was deleted has no target.
        was_for_branch = theirs.target in (self._branch, "") or any(
            each.kind == "retarget" for each in theirs.events
        )
        is_a_layer = is_open and theirs.target not in self._forge.standing.gated
        if not (was_for_branch or is_a_layer):
            return False
        if is_open and theirs.head == commit:
            return True
        # Otherwise two that have both had it as their head would wait for each other.
        return not (other.is_above or (pull.number in claim.heads and pull.number < theirs.number))

    async def _describe(self, history: History, pull: Pull, claims: Mapping[str, Claim]) -> _Other:
        theirs, commits = history.pull, frozenset({history.pull.head, *history.commits})
        refusals = [each for each in _refusals(theirs, pull) if await self._forge.may_write(each.by)]
        heads = (claims[each].heads for each in commits if each in claims)
        is_partner = (
            any(pull.number in each and theirs.number not in each for each in heads)
            and pull.head not in commits
        )
        return _Other(
            pull=theirs,
            commits=commits,
            has_landed=await self._has_landed(theirs, refusals),
            refusals=refusals,
            is_above=pull.head in commits,
            is_ready_partner=is_partner and await self._grounds.is_ready(theirs.number),
            is_a_strangers=theirs.number > pull.number
            and theirs.author != pull.author
            and not await self._forge.may_write(theirs.author),
        )

    async def _has_landed(self, pull: Pull, refusals: Sequence[Event]) -> bool:
        if pull.state == "closed" and pull.head:
            # GitHub shows a squashed one as closed.
            latest = await self._service.latest(pull.head)
            return bool(latest and latest.state == "merged")
        if pull.state != "merged" or pull.target == self._branch:
            return pull.state == "merged"
        # Another branch may have no rules, so being moved there and merged is no way round this one's.
        approvals = [each for each in pull.events if each.kind == "approval" and each.commit == pull.head]
        is_approved = any([await self._forge.may_write(each.by) for each in approvals])
        return not refusals and (is_approved or not any(each.kind == "retarget" for each in pull.events))

    async def _read(self, numbers: Sequence[int]) -> list[History]:
        found = [self._merged[number] for number in numbers if number in self._merged]
        unknown = [number for number in numbers if number not in self._merged]
        for first in range(0, len(unknown), AT_ONCE):
            found += await self._forge.histories(unknown[first : first + AT_ONCE])
        self._merged |= {each.pull.number: each for each in found if each.pull.state == "merged"}
        while len(self._merged) > MOST_KEPT:
            del self._merged[next(iter(self._merged))]
        return found


def _refusals(theirs: Pull, pull: Pull) -> list[Event]:
    """The requests for changes that stand. Approving a later commit does not clear the refused one."""
    opinions = [each for each in theirs.events if each.kind in ("approval", "rejection")]
    found = []
    for index, review in enumerate(opinions):
        later = [each for each in opinions[index + 1 :] if each.by == review.by]
        # Gitea marks a review as dismissed once its writer gives another.
        is_lifted = (review.dismissed and not later) or any(each.commit == review.commit for each in later)
        is_overruled = pull.head in (review.commit, theirs.head) and any(
            (each.kind, each.by, each.commit) == ("approval", review.by, pull.head) and each.at > review.at
            for each in (*pull.events, *later)
        )
        if review.kind == "rejection" and not (is_lifted or is_overruled):
            found.append(review)
    return found


def _is_refused(other: _Other, commit: str, claim: Claim) -> bool:
    """A refusal is about the commit that was reviewed, and goes on to the head until it is answered."""
    if other.pull.number not in claim.heads:
        return bool(other.refusals)
    last = {each.by: each for each in other.pull.events if each.kind in ("approval", "rejection")}
    is_head = commit == other.pull.head
    return any(each.commit == commit or (is_head and each == last[each.by]) for each in other.refusals)
