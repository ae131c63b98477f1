"""All that the dashboard's front page shows, in one answer."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

import msgspec
from msgspec import Struct

from tollgate.api.schemas import ChangePage, ChangeView, Phase, Status, Trends
from tollgate.base.errors import Unavailable
from tollgate.coordinator.service.queries import Queries
from tollgate.core.model import ChangeState
from tollgate.pool.roster import MachineSummary

CHAIN_LENGTH, QUEUE_ROWS, ENDED_ROWS = 600, 20, 6
PART_SECONDS = 8.0

T = TypeVar("T")


class Square(Struct):
    """As much of a change as the chain shows. The whole would take four times the bytes."""

    id: int
    commit: str
    title: str
    author: str
    state: ChangeState
    phase: Phase | None
    position: int | None
    suspect: bool
    waiting_for: str | None
    approved_at: float
    building_since: float | None


class Front(Struct):
    """The front of the queue."""

    chain: list[Square]
    changes: list[ChangeView]
    total: int


class Overview(Struct, kw_only=True):
    """A part that can't be read is a sentence that says why."""

    status: Status
    queue: Front | str
    ended: ChangePage | str
    machines: list[MachineSummary] | str
    trends: Trends | str


async def overview(queries: Queries) -> Overview:
    status, queue, ended, machines, trends = await asyncio.gather(
        queries.status(),
        _or_why_not(_front(queries)),
        _or_why_not(queries.changes(limit=ENDED_ROWS, ended=True)),
        _or_why_not(queries.machines()),
        _or_why_not(queries.trends()),
    )
    return Overview(status=status, queue=queue, ended=ended, machines=machines, trends=trends)


async def _front(queries: Queries) -> Front:
    page = await queries.changes(limit=CHAIN_LENGTH)
    chain = msgspec.convert(page.changes, list[Square], from_attributes=True)
    for square in chain:
        # It stands in for a title. Ids don't compress, and would be half of the answer.
        square.commit = "" if square.title else square.commit
    return Front(chain, page.changes[:QUEUE_ROWS], page.total)


async def _or_why_not(part: Awaitable[T]) -> T | str:
    try:
        async with asyncio.timeout(PART_SECONDS):
            return await part
    except TimeoutError:
        return f"the leader could not read this in {PART_SECONDS:.0f} s"
    except Unavailable as error:
        return str(error)
