"""Decides, with no I/O, whether a pull request would land commits of another that were not cleared.

A commit is cleared by a queued change that brings it in, or by the merge of the pull request that holds it,
if nobody objects to that one. Until then it belongs to each pull request that has had it as its head,
whatever became of that one.
"""

from collections.abc import Mapping, Sequence, Set

from msgspec import Struct

from tollgate.forge.interface import Event, Pull, Ruling, Setup
from tollgate.forge.ownership import CommitOwners
from tollgate.forge.timeline import Stop

_REBASE = "rebase it to drop that commit, or with --force-rebase to take it over"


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
    # The squashes by hand that have cleared some of them, or the one that has failed to.
    merges: tuple[str, ...] = ()
    # If only a request is lacking: when one that was squashed by hand last changed unseen.
    unseen_at: float = 0
    # By number, those squashed by hand that were once stopped, and when. A person must confirm each.
    once_stopped: Mapping[int, float] = {}


class Other(Struct, frozen=True):
    """Another pull request that holds, or has held, some of the same commits."""

    pull: Pull
    commits: frozenset[str]
    # Those of its author and reviewers who may write.
    writers: Set[str]
    # By commit, as `commits_to_walk` names them: what it would bring to main. Empty if git can't tell.
    covers: Mapping[str, Sequence[str]]
    # Only where the forge's state does not tell: whether the gate has landed its head.
    is_landed_by_gate: bool | None
    # Only if it was merged here by hand, which any writer can claim: whether git bears that out.
    is_work_on_main: bool
    # Only then too: its last `/cancel`, or removal of the label.
    stop: Stop | None
    # And when it last changed while the gate could not see. Else 0.
    unseen_at: float
    # Only if it was asked for and can't be queued first: it waits for this one, or this one is queued.
    ruling: Ruling | None
    # It was closed while the two had the same head.
    was_a_duplicate: bool


class StackSnapshot(Struct, frozen=True):
    pull: Pull
    asked_at: float
    branch: str
    standing: Setup
    # What it would bring to main, newest first.
    covers: Sequence[str]
    # This has an entry for each of those commits, and for each of its own heads.
    owners_of: Mapping[str, CommitOwners]
    # By commit, the queued change that brings it in.
    bringers: Mapping[str, int]
    # The pull request that it has been waiting for.
    awaited: int | None
    # By number, all that `possible_owners` names.
    others: Mapping[int, Other] = {}


def possible_owners(seen: StackSnapshot) -> dict[str, list[int]]:
    """By commit that no queued change brings in, the other pull requests that it may belong to."""
    number = seen.pull.number
    own_heads = [each for id, each in seen.owners_of.items() if id == seen.pull.head or number in each.heads]
    return {
        commit: sorted(owners.heads - {number}) or _likely_owners(owners, number, own_heads)
        for commit in seen.covers
        if (owners := seen.owners_of[commit]).holders - {number} and commit not in seen.bringers
    }


def commits_to_walk(theirs: Pull, seen: StackSnapshot) -> set[str]:
    """Those of another pull request whose ancestors `decide` needs."""
    if refusers := {each.by for each in _refusals(theirs, seen.pull)}:
        return {theirs.head, *(each.commit for each in _opinions(theirs) if each.by in refusers)} - {""}
    # The forge lists only the commits that its target lacks.
    is_a_layer = theirs.state != "merged" and theirs.target != seen.branch
    return {theirs.head} - {""} if is_a_layer and _is_split_off(theirs, seen) else set()


def decide(seen: StackSnapshot) -> Beneath:
    others = {number: _Relation(seen, other) for number, other in seen.others.items()}
    merged_here = [each for each in others.values() if each.has_landed and each.theirs.target == seen.branch]
    landed = {commit for other in merged_here for commit in other.commits}
    for commit, numbers in possible_owners(seen).items():
        for number in numbers:
            other, was_head = others[number], number in seen.owners_of[commit].heads
            is_merged = other.has_landed and commit in other.commits
            if commit in landed and (is_merged or not was_head):
                continue
            if not is_merged and (obstacle := other.obstacle(commit, was_head=was_head)):
                merge = other.theirs.merged_as if other.theirs.target == seen.branch else ""
                in_vain = (merge,) if merge else ()
                return Beneath(obstacle=obstacle, number=number, is_pending=other.is_pending, merges=in_vain)
            if other.has_gone and (is_merged or not (was_head or other.is_ready)):
                return Beneath(obstacle=_ask_again(number))
    merges = tuple(filter(None, (each.theirs.merged_as for each in merged_here)))
    changes = ((seen.others[each.theirs.number].unseen_at, each.theirs.number) for each in merged_here)
    unseen_at, number = max(changes, default=(0, 0))
    if unseen_at > seen.asked_at:
        why = _ask_again(number, "may have been cancelled while the gate could not see")
        return Beneath(obstacle=why, merges=merges, unseen_at=unseen_at)
    stops = {each.theirs.number: seen.others[each.theirs.number].stop for each in merged_here}
    return Beneath(
        tuple(sorted(set(seen.bringers.values()))),
        covers=tuple(seen.covers),
        merges=merges,
        once_stopped={number: stop.at for number, stop in stops.items() if stop},
    )


class _Relation:
    """How another pull request stands to the one that is asked for."""

    def __init__(self, seen: StackSnapshot, other: Other) -> None:
        self._seen, self._other, self.theirs, self.commits = seen, other, other.pull, other.commits
        self._refusals = [each for each in _refusals(other.pull, seen.pull) if each.by in other.writers]
        self._has_left = any(each.left == seen.branch for each in other.pull.events)
        self._was_here = other.pull.target == seen.branch or self._has_left
        self._is_a_layer = other.pull.state == "open" and other.pull.target not in seen.standing.gated
        self._departures = [
            each
            for each in other.pull.events
            if each.kind in ("close", "retarget") and each.at + 1 > seen.asked_at
        ]
        # A close or a move since this one was asked for must not release what was taken back.
        self.has_gone = self._was_here and bool(self._departures)
        self.has_landed = self._has_landed()
        self.is_ready = bool(other.ruling and not other.ruling.blocker)
        self.is_pending = bool(other.ruling and other.ruling.pending and not other.ruling.refusal)

    def obstacle(self, commit: str, *, was_head: bool) -> str:
        theirs = self.theirs
        if self._owns(commit, was_head=was_head):
            if self._has_gone_as_a_layer():
                return _ask_again(theirs.number)
            if (theirs.state, theirs.target) == ("open", self._seen.branch) and commit in self.commits:
                return f"it is built on #{theirs.number}, which must be queued first"
            why = f"it is built on #{theirs.number} at {commit[:10]}, which was never cleared to land"
        elif any(not was_head or self._refuses(each, commit) for each in self._refusals):
            why = f"a reviewer has requested changes to its commit {commit[:10]}, on #{theirs.number}"
        else:
            return ""
        return f"{why}: {_REBASE}"

    def _owns(self, commit: str, *, was_head: bool) -> bool:
        theirs, pull, is_open = self.theirs, self._seen.pull, self.theirs.state == "open"
        # Anyone could open one to stop a pull request.
        is_a_strangers = theirs.number > pull.number and theirs.author not in {
            pull.author,
            *self._other.writers,
        }
        if is_a_strangers or commit == pull.head or (self.is_ready and commit in self.commits):
            return False
        # One that was deleted has no target, and no longer shows whether it was refused.
        if not was_head:
            return not theirs.target or (is_open and theirs.target == self._seen.branch)
        if theirs.target and not (self._was_here or self._is_a_layer or self._has_gone_as_a_layer()):
            return False
        if is_open and theirs.head == commit:
            return True
        holds_this = pull.head in self.commits or pull.head in self._covers(theirs.head)
        is_above = pull.head == theirs.head or (_is_split_off(theirs, self._seen) and holds_this)
        return not (is_above or (self._other.was_a_duplicate and commit in self.commits))

    def _has_gone_as_a_layer(self) -> bool:
        """It was only ever for other branches, and open for one with no gate since this one was asked for."""
        seen, theirs = self._seen, self.theirs
        if self._is_a_layer or theirs.state == "merged" or self._was_here:
            return False
        # Within one second the request came first only if it has had to wait.
        return any(
            (each.left or theirs.target) not in seen.standing.gated
            and (each.at > seen.asked_at or seen.awaited == theirs.number)
            for each in self._departures
        )

    def _has_landed(self) -> bool:
        theirs = self.theirs
        if self._other.is_landed_by_gate is not None:
            return self._other.is_landed_by_gate
        if theirs.state != "merged" or not all(map(self._is_answered, self._refusals)):
            return False
        if theirs.target == self._seen.branch:
            return self._other.is_work_on_main and (not self._other.stop or self._other.stop.may_be_lifted)
        # Another branch may have no rules, so being moved there and merged is no way round this one's.
        is_approved = any(
            (each.kind, each.commit, each.dismissed) == ("approval", theirs.head, False)
            for each in theirs.events
            if each.by in self._other.writers
        )
        return is_approved or not self._has_left

    def _refuses(self, refusal: Event, commit: str) -> bool:
        """Until it is answered, it goes on to each later head, which may be a copy of the refused commit."""
        is_earlier = commit != self.theirs.head and commit in self._covers(refusal.commit)
        is_accepted = self._is_answered(refusal) or commit in self._covers(self._approved_after(refusal))
        return commit == refusal.commit or not (is_earlier or is_accepted)

    def _is_answered(self, refusal: Event) -> bool:
        """Whether its writer's last review approves the head, or a correction that the head is built on."""
        head, approved = self.theirs.head, self._approved_after(refusal)
        # Once the refused commit is rewritten, its correction can't be told from a commit beneath its copy.
        return approved == head or (
            approved in self._covers(head) and refusal.commit in self._covers(approved)
        )

    def _approved_after(self, refusal: Event) -> str:
        last = [each for each in _opinions(self.theirs) if each.by == refusal.by][-1]
        return last.commit if last.kind == "approval" and not last.dismissed else ""

    def _covers(self, commit: str) -> Sequence[str]:
        return self._other.covers.get(commit, ())


def _ask_again(number: int, why: str = "was closed or moved since it was asked for") -> str:
    return f"it is built on #{number}, which {why}: rebase it, or ask again if that work is to land"


def _is_split_off(theirs: Pull, seen: StackSnapshot) -> bool:
    """Whether this one's head has been the other's, or an earlier head of it was the other's commit first."""
    return theirs.number in seen.owners_of[seen.pull.head].heads or any(
        each.first == theirs.number and seen.pull.number in each.heads for each in seen.owners_of.values()
    )


def _likely_owners(owners: CommitOwners, own: int, own_heads: Sequence[CommitOwners]) -> list[int]:
    """Of a commit that was no other's head: the older holders that are not built on this one."""
    above = {
        number
        for head in own_heads
        for number in head.holders
        # One that had the commit first is still beneath this one after merging it.
        if (number, head.first) != (owners.first, own)
    }
    return sorted(number for number in owners.holders - above if number < own)


def _opinions(pull: Pull) -> list[Event]:
    return [each for each in pull.events if each.kind in ("approval", "rejection")]


def _refusals(theirs: Pull, pull: Pull) -> list[Event]:
    """The requests for changes that stand. Approving a later commit does not clear the refused one."""
    opinions, found = _opinions(theirs), []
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
