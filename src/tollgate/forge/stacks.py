"""Whether a pull request would land commits of another that were not cleared.

A commit is cleared by a queued change that brings it in, or by the merge of the pull request that holds it.
Until then it belongs to each pull request that has had it as its head, whatever became of that one.
"""

import time
from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.forge.claims import AT_ONCE, Claim, Claims
from tollgate.forge.grounds import Grounds
from tollgate.forge.interface import LOG_LAG_SECONDS, Commits, Event, Forge, GateService, History, Pull

MOST_KEPT = 5000


class Beneath(Struct, frozen=True):
    # The queued changes that bring in other pull requests' commits.
    needs: tuple[int, ...] = ()
    # Why it must wait, and for which pull request.
    obstacle: str = ""
    number: int = 0
    # That one only waits for a check, and could then land with it.
    is_pending: bool = False
    # The commits that it was found free to bring in.
    covers: tuple[str, ...] = ()
    # The squashes by hand that have cleared some of them.
    merges: tuple[str, ...] = ()


class _Other(Struct, frozen=True):
    """Another pull request that holds, or has held, some of the same commits."""

    pull: Pull
    commits: frozenset[str]
    has_landed: bool
    refusals: list[Event]
    # It was closed or retargeted since this one was asked for. That must not release what was taken back.
    has_gone: bool
    # It was only ever for other branches, and was open for one with no gate since this one was asked for.
    has_gone_as_a_layer: bool
    # It is a twin of this one, or this one was split off it and is still a part of it.
    is_above: bool
    # Its last head has been this one's too.
    was_a_twin: bool
    # It may land, but can't be queued first: it waits for this one in turn, or this one is queued.
    is_ready_partner: bool
    # It would be that, but for a check that has yet to end.
    is_pending_partner: bool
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
        # Pull requests that were asked for, each with the one beneath it that it waits for.
        self.held: dict[int, int] = {}
        # These no longer change.
        self._merged: dict[int, History] = {}
        self._duplicates: dict[tuple[int, int, str], bool] = {}
        self._first_asked: dict[tuple[int, int, str], float] = {}

    async def beneath(self, pull: Pull, asked_at: float, queued_as: int | None = None) -> Beneath:
        """By the heads that are known. If it is queued, only the changes ahead of it clear anything."""
        covers = await self._commits.covers(pull.head)
        while (found := await self._beneath(pull, covers, asked_at, queued_as)).obstacle:
            # A parent that has landed meanwhile is neither in the queue nor yet shown as merged.
            if (now := await self._commits.covers(pull.head)) == covers:
                break
            covers = now
        return found

    async def since_endings(self, pull: Pull, found: Beneath, asked_at: float) -> Beneath:
        """Only a request that comes after a change's ending can queue its commit again, even inside this."""
        changes = [
            each for each in await self._service.latest_of(found.covers[1:]) if each.pull != pull.number
        ]
        bringers = await self._service.bringers([each.commit for each in changes], None) if changes else {}
        for change in changes:
            is_later = self._forge.clock.latest(change.ended_at or 0) >= asked_at
            if is_later and change.state in ("failed", "withdrawn") and change.commit not in bringers:
                return Beneath(
                    obstacle=f"it holds the commit of change {change.id}, which has ended as {change.state}"
                    " since it was asked for: rebase it, or ask again if that commit is to land"
                )
        return replace(found, needs=tuple(sorted({*found.needs, *bringers.values()})))

    async def _beneath(
        self, pull: Pull, covers: Sequence[str], asked_at: float, queued_as: int | None
    ) -> Beneath:
        claims = await self._claims.of([*covers, *pull.past_heads, pull.head])
        found = await self._by_claims(pull, covers, claims, asked_at, queued_as)
        # A doubt withdraws nothing: what was queued before a gap had been seen before it too.
        if (
            found.obstacle
            or queued_as
            or (doubted := await self._with_doubts(pull, covers, claims)) == claims
        ):
            return found
        if not (worst := await self._by_claims(pull, covers, doubted, asked_at, None)).obstacle:
            return found
        other = f"#{worst.number}" if worst.number else "another pull request"
        why = f"it may be built on {other}, whose earlier commits the forge does not show"
        return Beneath(
            obstacle=f"{why}: rebase it to drop any of those, or with --force-rebase to keep all",
            number=worst.number,
        )

    async def _with_doubts(
        self, pull: Pull, covers: Sequence[str], claims: Mapping[str, Claim]
    ) -> dict[str, Claim]:
        """As if each commit beneath its head had been the head of those that may have had it so."""
        doubts = await self._claims.doubts(
            pull.number, {each: claims[each] for each in covers if each != pull.head}
        )
        above = {pull.number, *claims[pull.head].holders}
        return {
            commit: claim.joined(numbers, numbers)
            if (numbers := doubts.get(commit, set()) - above)
            else claim
            for commit, claim in claims.items()
        }

    async def _by_claims(
        self,
        pull: Pull,
        covers: Sequence[str],
        claims: Mapping[str, Claim],
        asked_at: float,
        queued_as: int | None,
    ) -> Beneath:
        shared = [each for each in covers if claims[each].holders - {pull.number}]
        bringers = await self._service.bringers(shared, queued_as) if shared else {}
        own_heads = [
            claim for each, claim in claims.items() if each == pull.head or pull.number in claim.heads
        ]
        owners = {
            each: sorted(claims[each].heads - {pull.number}) or _likely_owners(claims[each], pull, own_heads)
            for each in shared
            if each not in bringers
        }
        others = {
            history.pull.number: await self._describe(
                history, pull, claims, asked_at, is_queued=bool(queued_as)
            )
            for history in await self._read(sorted({number for each in owners.values() for number in each}))
        }
        merged_here = [
            each for each in others.values() if each.has_landed and each.pull.target == self._branch
        ]
        landed = {commit for other in merged_here for commit in other.commits}
        for commit, numbers in owners.items():
            for other in map(others.__getitem__, numbers):
                number, was_head = other.pull.number, other.pull.number in claims[commit].heads
                is_merged = other.has_landed and commit in other.commits
                if commit in landed and (is_merged or not was_head):
                    continue
                if not is_merged and (obstacle := await self._obstacle(pull, commit, claims[commit], other)):
                    return Beneath(obstacle=obstacle, number=number, is_pending=other.is_pending_partner)
                if other.has_gone and (is_merged or not (was_head or other.is_ready_partner)):
                    return Beneath(obstacle=_ask_again(other.pull))
        merges = tuple(filter(None, (each.pull.merged_as for each in merged_here)))
        return Beneath(tuple(sorted(set(bringers.values()))), covers=tuple(covers), merges=merges)

    async def _obstacle(self, pull: Pull, commit: str, claim: Claim, other: _Other) -> str:
        theirs = other.pull
        is_waiting = (theirs.state, theirs.target) == ("open", self._branch) and commit in other.commits
        if await self._belongs_to(other, pull, commit, claim):
            if other.has_gone_as_a_layer:
                return _ask_again(theirs)
            if is_waiting:
                return f"it is built on #{theirs.number}, which must be queued first"
            why = f"it is built on #{theirs.number} at {commit[:10]}, which was never cleared to land"
        elif _is_refused(other, commit, claim):
            why = f"a reviewer has requested changes to its commit {commit[:10]}, on #{theirs.number}"
        else:
            return ""
        return f"{why}: rebase it to drop that commit, or with --force-rebase to take it over"

    async def _belongs_to(self, other: _Other, pull: Pull, commit: str, claim: Claim) -> bool:
        theirs, is_open = other.pull, other.pull.state == "open"
        if (
            other.is_a_strangers
            or commit == pull.head
            or (other.is_ready_partner and commit in other.commits)
        ):
            return False
        # One that was deleted has no target, and no longer shows whether it was refused.
        if theirs.number not in claim.heads:
            return not theirs.target or (is_open and theirs.target == self._branch)
        was_for_branch = theirs.target in (self._branch, "") or self._has_left(theirs)
        is_a_layer = is_open and theirs.target not in self._forge.standing.gated
        if not (was_for_branch or is_a_layer or other.has_gone_as_a_layer):
            return False
        if is_open and theirs.head == commit:
            return True
        is_shared = other.was_a_twin and commit in other.commits
        return not (other.is_above or (is_shared and await self._was_a_duplicate(theirs, pull)))

    async def _was_a_duplicate(self, theirs: Pull, pull: Pull) -> bool:
        """Whether it was closed while the two had the same head."""
        closed_at = max((each.at for each in theirs.events if each.kind == "close"), default=0)
        if theirs.state != "closed" or closed_at < pull.opened_at:
            return False
        key, now = (theirs.number, pull.number, pull.head), time.monotonic()
        if key in self._duplicates:
            return self._duplicates[key]
        (pushes,) = await self._forge.pushes([pull], closed_at)
        found = any(each.before == theirs.head and each.at >= closed_at for each in pushes)
        if found or now > self._first_asked.setdefault(key, now) + LOG_LAG_SECONDS:
            self._duplicates[key] = found
        return found

    async def _describe(
        self, history: History, pull: Pull, claims: Mapping[str, Claim], asked_at: float, *, is_queued: bool
    ) -> _Other:
        theirs, commits = history.pull, frozenset({history.pull.head, *history.commits})
        refusals = [each for each in _refusals(theirs, pull) if await self._forge.may_write(each.by)]
        is_partner = is_queued or pull.number in self._awaited_by(theirs.number)
        was_theirs = theirs.number in claims[pull.head].heads or any(
            each.first == theirs.number and pull.number in each.heads for each in claims.values()
        )
        ruling = await self._grounds.ruling_if_asked_for(theirs.number) if is_partner else None
        return _Other(
            pull=theirs,
            commits=commits,
            has_landed=await self._has_landed(theirs, refusals),
            refusals=refusals,
            has_gone=self._has_gone(theirs, asked_at),
            has_gone_as_a_layer=self._has_gone_as_a_layer(theirs, pull, asked_at),
            is_above=pull.head == theirs.head or (was_theirs and await self._holds(history, pull.head)),
            was_a_twin=theirs.head in claims and pull.number in claims[theirs.head].heads,
            is_ready_partner=bool(ruling and not ruling.blocker),
            is_pending_partner=bool(ruling and ruling.pending and not ruling.refusal),
            is_a_strangers=theirs.number > pull.number
            and theirs.author != pull.author
            and not await self._forge.may_write(theirs.author),
        )

    async def _holds(self, history: History, commit: str) -> bool:
        """The forge lists only the commits that its target lacks, so git is asked about a layer."""
        theirs = history.pull
        if commit in history.commits or theirs.state == "merged" or theirs.target == self._branch:
            return commit in history.commits
        return commit in (await self._covers(theirs.head) or ())

    async def _covers(self, commit: str) -> Sequence[str] | None:
        """None if git can't tell, as for a commit that was purged."""
        try:
            return await self._commits.covers(commit)
        except Unavailable:
            raise
        except TollgateError:
            return None

    def _awaited_by(self, number: int) -> set[int]:
        awaited = set[int]()
        while (number := self.held.get(number, 0)) and number not in awaited:
            awaited.add(number)
        return awaited

    async def _has_landed(self, pull: Pull, refusals: Sequence[Event]) -> bool:
        # GitHub shows a squashed one as closed. Gitea takes the gate's word, even if a push has come since.
        is_the_gates_word = pull.merged_by == self._forge.standing.account and pull.target == self._branch
        if (pull.state == "closed" or is_the_gates_word) and pull.head:
            latest = await self._service.latest(pull.head)
            return bool(latest and latest.state == "merged")
        if pull.state != "merged" or pull.target == self._branch:
            return pull.state == "merged"
        # Another branch may have no rules, so being moved there and merged is no way round this one's.
        approvals = [each for each in pull.events if each.kind == "approval" and each.commit == pull.head]
        is_approved = any([await self._forge.may_write(each.by) for each in approvals if not each.dismissed])
        is_answered = all([await self._is_answered(each, pull) for each in refusals])
        return is_answered and (is_approved or not self._has_left(pull))

    async def _is_answered(self, refusal: Event, pull: Pull) -> bool:
        """Whether its writer's last review approves the head, or a correction that the head is built on."""
        last = _last_opinions(pull)[refusal.by]
        if last.kind != "approval" or last.dismissed:
            return False
        if last.commit == pull.head:
            return True
        # Once the refused commit is rewritten, its correction can't be told from a commit beneath its copy.
        is_merged = last.commit in (await self._covers(pull.head) or ())
        return is_merged and refusal.commit in (await self._covers(last.commit) or ())

    def _has_gone(self, pull: Pull, since: float) -> bool:
        return self._was_here(pull) and bool(_departures(pull, since))

    def _has_gone_as_a_layer(self, theirs: Pull, pull: Pull, since: float) -> bool:
        gated = self._forge.standing.gated
        is_a_layer = theirs.state == "open" and theirs.target not in gated
        if is_a_layer or theirs.state == "merged" or self._was_here(theirs):
            return False
        # Within one second the request came first only if it has had to wait.
        has_waited = self.held.get(pull.number) == theirs.number
        return any(
            (each.left or theirs.target) not in gated and (each.at > since or has_waited)
            for each in _departures(theirs, since)
        )

    def _was_here(self, pull: Pull) -> bool:
        return pull.target == self._branch or self._has_left(pull)

    def _has_left(self, pull: Pull) -> bool:
        return any(each.left == self._branch for each in pull.events)

    async def _read(self, numbers: Sequence[int]) -> list[History]:
        found = [self._merged[number] for number in numbers if number in self._merged]
        unknown = [number for number in numbers if number not in self._merged]
        for first in range(0, len(unknown), AT_ONCE):
            found += await self._forge.histories(unknown[first : first + AT_ONCE])
        self._merged |= {each.pull.number: each for each in found if each.pull.state == "merged"}
        while len(self._merged) > MOST_KEPT:
            del self._merged[next(iter(self._merged))]
        return found


def _departures(pull: Pull, since: float) -> list[Event]:
    return [each for each in pull.events if each.kind in ("close", "retarget") and each.at + 1 > since]


def _ask_again(theirs: Pull) -> str:
    why = f"it is built on #{theirs.number}, which was closed or moved since it was asked for"
    return f"{why}: rebase it, or ask again if that work is to land"


def _likely_owners(claim: Claim, pull: Pull, own_heads: Sequence[Claim]) -> list[int]:
    """Of a commit that was no other's head: the older holders that are not built on this one."""
    above = {
        number
        for head in own_heads
        for number in head.holders
        # One that had the commit first is still beneath this one after merging it.
        if (number, head.first) != (claim.first, pull.number)
    }
    return sorted(number for number in claim.holders - above if number < pull.number)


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


def _last_opinions(pull: Pull) -> dict[str, Event]:
    return {each.by: each for each in pull.events if each.kind in ("approval", "rejection")}


def _is_refused(other: _Other, commit: str, claim: Claim) -> bool:
    """A refusal is about the commit that was reviewed, and goes on to the head until it is answered."""
    if other.pull.number not in claim.heads:
        return bool(other.refusals)
    last = _last_opinions(other.pull)
    is_head = commit == other.pull.head
    return any(each.commit == commit or (is_head and each == last[each.by]) for each in other.refusals)
