"""An approval on its way into the queue, and the lines in which it waits for each step."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import TollgateError
from tollgate.core.model import Change, Membership
from tollgate.forge.interface import VettedApproval
from tollgate.git.mirror.inspection import Inspected

# A batch costs the host about the same whatever its size: up to a second, for a walk of the whole tree.
BATCH = 1000
# A change costs as much as the commits that it covers, and each of a stack covers all beneath it. So a batch
# takes changes that cover more than LIGHT only up to this sum, and the lighter ones pass the rest.
HEAVY_COMMITS = 10_000
LIGHT = 50


class Renewal(NamedTuple):
    """What a retry approves again. Unless it names that change, it rests on that change's request."""

    change: Change
    is_named: bool


@dataclass(eq=False)
class Applicant:
    vetted: VettedApproval
    # See `VettedApproval.since`.
    since: int
    # It may be older than any withdrawal.
    is_undated: bool
    # The ended change in whose place the gate queues it.
    replaces: Change | None
    renews: Renewal | None = None
    member: Membership | None = None
    # The change, and whether this request made it.
    answer: asyncio.Future[tuple[Change, bool]] = field(default_factory=asyncio.Future)
    # The changes that its `after` and `needs` name, as far as they exist.
    named: dict[int, Change] = field(default_factory=dict)
    # The change that its commit is already queued as, under another key.
    queued_as: Change | None = None
    # Why it can't be compared with the origin's main. A repeat of a known key is answered all the same.
    obstacle: TollgateError | None = None
    # In a crowd, these are read ahead of its batch. They only order it, and spare work.
    covers: tuple[str, ...] | None = None
    inspected: Inspected | None = None
    # A large change's paths are set once it has been checked.
    paths: tuple[str, ...] | None = None
    is_set_aside: bool = False

    @property
    def request(self) -> ApprovalRequest:
        return self.vetted.request

    def accept(self, change: Change, *, created: bool) -> None:
        if not self.answer.done():
            self.answer.set_result((change, created))

    def refuse(self, error: TollgateError) -> None:
        if not self.answer.done():
            self.answer.set_exception(error)


class Line:
    def __init__(self) -> None:
        self._waiting: list[Applicant] = []
        self._joined = asyncio.Event()

    def __len__(self) -> int:
        return len(self._waiting)

    @property
    def has_heavy(self) -> bool:
        return any(map(_weight, self._waiting))

    def join(self, applicants: list[Applicant]) -> None:
        self._waiting += applicants
        self._joined.set()

    async def until_joined(self) -> None:
        while not self._waiting:
            self._joined.clear()
            await self._joined.wait()

    async def take(self) -> list[Applicant]:
        await self.until_joined()
        return self.take_ready()

    def take_ready(self, *, besides: Sequence[Applicant] = ()) -> list[Applicant]:
        """The next batch, or what fits `besides` its first members. No child passes its parent."""
        room, weight = BATCH - len(besides), sum(map(_weight, besides))
        batch, left, passed = list[Applicant](), list[Applicant](), set[str]()
        for each in self._waiting:
            if _weight(each):
                may_go = weight < HEAVY_COMMITS
            else:
                may_go = not passed or (each.covers is not None and passed.isdisjoint(each.covers))
            if may_go and len(batch) < room:
                batch.append(each)
                weight += _weight(each)
            else:
                left.append(each)
                passed.add(each.request.commit)
        self._waiting = left
        return batch


def _weight(applicant: Applicant) -> int:
    covered = len(applicant.covers or ())
    return covered if covered > LIGHT else 0
