"""Whose turn it is to take a free place in a class. It has no I/O and no clock, so the simulator uses it too.

A place that comes free is kept for one waiting commit, so asking more often gains nothing. The owners take
turns, and so do the authors that one owner's requests name. One author's commits go in order of arrival.

None of this is stored, and the cap does not rest on it. A new leader's line forms as people ask again.
"""

import heapq
import itertools
import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

# A client is told to ask again within this range. It is a second later for so many commits that are ahead,
# which bounds the requests that a long line makes.
SOONEST_SECONDS, LATEST_SECONDS, AHEAD_PER_SECOND = 2, 30, 20
# A client rests for up to twice what it was told. One that is this much later still has given up.
GRACE_SECONDS = 6
# A place stays with a request that is being checked for so long at most.
CHECKING_SECONDS = 120
# Further commits are refused without a position in the line, so that a flood can't fill the leader's memory.
MOST_OF_AN_AUTHOR, MOST_OF_AN_OWNER = 2_000, 20_000


@dataclass(eq=False, slots=True)
class Ticket:
    """One commit's position in the line."""

    commit: str
    owner: str
    # Only the request says so. It divides the owner's own turns, and nobody else's.
    author: str
    since: float
    # The approver who was last refused.
    asked_by: str = ""
    # Rises among one author's tickets.
    number: int = 0
    expires_at: float = math.inf
    refusals: int = 0
    # A request has been let through on it, and has yet to be answered.
    is_in_use: bool = False
    # The pull requests that wait on it. They are called when it is their turn, so it does not expire.
    pulls: set[int] = field(default_factory=set)

    @property
    def is_held(self) -> bool:
        return bool(self.refusals) or not self.is_in_use


Tickets = OrderedDict[str, Ticket]


class Turns:
    """The line of one class."""

    def __init__(self, cap: int, queued: Callable[[], int]) -> None:
        self.cap, self.queued = cap, queued
        self.tickets: dict[str, Ticket] = {}
        # Those for which a place is kept, by commit. The others are by owner and by author, next first.
        self._placed: dict[str, Ticket] = {}
        self._waiting = OrderedDict[str, OrderedDict[str, Tickets]]()
        self._of_owner = Counter[str]()
        self._expiries: list[tuple[float, int, Ticket]] = []
        self._serial = itertools.count()

    def ask(
        self,
        now: float,
        commit: str,
        owner: str,
        author: str = "",
        *,
        entering: int = 0,
        is_pull: bool = False,
    ) -> bool:
        """Whether the commit may be queued now, after `entering` others that are not yet counted.

        Follow it with `leave`, `refuse` or `end_turn`.
        """
        self._settle(now)
        if not (
            ticket := self.tickets.get(commit) or self._join(Ticket(commit, owner, author, now), is_pull)
        ):
            return False
        self._settle(now)
        if self.queued() + entering >= self.cap or not (commit in self._placed or self._take_over(ticket)):
            return False
        ticket.is_in_use = True
        self._expire(ticket, now + CHECKING_SECONDS)
        return True

    def refuse(self, now: float, commit: str, pull: int | None = None) -> int:
        """Keeps its position. Returns in how many seconds it should ask again."""
        if not (ticket := self.tickets.get(commit)):
            return LATEST_SECONDS
        ticket.refusals += 1
        ticket.pulls.update(filter(None, [pull]))
        return self._put_down(now, ticket)

    def end_turn(self, now: float, commit: str, *, is_queued: bool) -> None:
        """For a request that ended in another way, as a repeat or an error does.

        It gives up any place, or asking for ever would keep that from everyone. It keeps a mere position.
        """
        if ticket := self.tickets.get(commit):
            if ticket.pulls or (ticket.refusals and commit not in self._placed and not is_queued):
                self._put_down(now, ticket)
            else:
                self.leave(commit)

    def _put_down(self, now: float, ticket: Ticket) -> int:
        seconds = min(SOONEST_SECONDS + self._ahead_of(ticket) // AHEAD_PER_SECOND, LATEST_SECONDS)
        ticket.is_in_use = False
        self._expire(ticket, now + 2 * seconds + GRACE_SECONDS)
        return seconds

    def leave(self, commit: str) -> None:
        if ticket := self.tickets.pop(commit, None):
            if not self._placed.pop(commit, None):
                self._take_out(ticket)
            self._of_owner[ticket.owner] -= 1
            if not self._of_owner[ticket.owner]:
                del self._of_owner[ticket.owner]

    def give_way(self, commit: str, beneath: Iterable[str]) -> bool:
        """Whether it must wait for a commit that it is built on, which was refused and still waits.

        That one gets its place if it has none, so a stack's top never keeps its bottom out.
        `beneath` is newest first.
        """
        parents = [each for each in map(self.tickets.get, beneath) if each and each.is_held]
        if lowest := next((each for each in reversed(parents) if each.commit not in self._placed), None):
            self._hand_over(self.tickets[commit], lowest)
        return bool(parents)

    def due(self, now: float) -> list[Ticket]:
        """Those whose turn it is, and that have yet to come for it."""
        self._settle(now)
        has_room = self.queued() < self.cap
        return [each for each in self._placed.values() if has_room and not each.is_in_use]

    def is_due(self, now: float, commit: str) -> bool:
        """Also for one that has no position, or no longer has one."""
        self._settle(now)
        return commit not in self.tickets or (commit in self._placed and self.queued() < self.cap)

    def held(self, now: float) -> tuple[int, float]:
        """How many commits wait their turn, and for how many seconds the first of them has."""
        self._settle(now)
        since = next((each.since for each in self.tickets.values() if each.is_held), now)
        return len(self.tickets) - sum(not each.is_held for each in self._placed.values()), now - since

    def _settle(self, now: float) -> None:
        """Drops those that have given up, and shares the free places out."""
        while self._expiries and self._expiries[0][0] <= now:
            ticket = heapq.heappop(self._expiries)[2]
            if self.tickets.get(ticket.commit) is ticket and not ticket.pulls:
                if ticket.expires_at <= now:
                    self.leave(ticket.commit)
                else:
                    heapq.heappush(self._expiries, (ticket.expires_at, next(self._serial), ticket))
        free = self.cap - self.queued() if self._waiting else 0
        while self._waiting and len(self._placed) < free:
            owner, authors = next(iter(self._waiting.items()))
            author, tickets = next(iter(authors.items()))
            self._waiting.move_to_end(owner)
            authors.move_to_end(author)
            self._place(next(iter(tickets.values())))

    def _expire(self, ticket: Ticket, at: float) -> None:
        """A later time is found when the earlier one comes, so asking again adds nothing to the heap."""
        if at < ticket.expires_at:
            heapq.heappush(self._expiries, (at, next(self._serial), ticket))
        ticket.expires_at = at

    def _join(self, ticket: Ticket, is_pull: bool) -> Ticket | None:
        """A pull request does not ask again, so it always gets a position."""
        is_full = self._of_owner[ticket.owner] >= MOST_OF_AN_OWNER
        if not is_pull and (is_full or len(self._lane(ticket)) >= MOST_OF_AN_AUTHOR):
            return None
        self._of_owner[ticket.owner] += 1
        self.tickets[ticket.commit] = ticket
        self._line_up(ticket)
        return ticket

    def _lane(self, ticket: Ticket) -> Tickets:
        authors = self._waiting.get(ticket.owner)
        return (authors and authors.get(ticket.author)) or Tickets()

    def _line_up(self, ticket: Ticket) -> None:
        lane = self._waiting.setdefault(ticket.owner, OrderedDict()).setdefault(ticket.author, Tickets())
        ticket.number = next(reversed(lane.values())).number + 1 if lane else 0
        lane[ticket.commit] = ticket

    def _take_out(self, ticket: Ticket) -> None:
        authors = self._waiting[ticket.owner]
        del authors[ticket.author][ticket.commit]
        if not authors[ticket.author]:
            del authors[ticket.author]
        if not authors:
            del self._waiting[ticket.owner]

    def _place(self, ticket: Ticket) -> None:
        self._take_out(ticket)
        self._placed[ticket.commit] = ticket

    def _hand_over(self, giver: Ticket, taker: Ticket) -> None:
        self._line_up(self._placed.pop(giver.commit))
        self._place(taker)

    def _take_over(self, ticket: Ticket) -> bool:
        """A commit that was asked for only once may never come back. Its author can use the place instead."""
        for each in self._placed.values():
            may_be_gone = each.refusals <= 1 and not (each.is_in_use or each.pulls)
            if may_be_gone and (each.owner, each.author) == (ticket.owner, ticket.author):
                self._hand_over(each, ticket)
                return True
        return False

    def _ahead_of(self, ticket: Ticket) -> int:
        """An estimate, which takes every other author to have as many waiting."""
        if ticket.commit in self._placed:
            return 0
        own = ticket.number - next(iter(self._lane(ticket).values())).number + 1
        return min(own * len(self._waiting) * len(self._waiting[ticket.owner]), len(self.tickets))
