"""A leader that can't do its work makes way for a coordinator that can. One that is only slow stays."""

import asyncio
import math
import time
from collections.abc import Sequence
from typing import NoReturn

from tollgate.coordinator.leadership.condition import Condition
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.making_way import (
    Stranded,
    peer_passes,
    peers_of,
    works,
)
from tollgate.protocol.cell_status import cell_status
from tollgate.protocol.version import PROTOCOL
from tollgate.runtime.idleness import rest
from tollgate.runtime.tasks import race

REACH_PATH = "/internal/reach"
CELL_SECONDS = 2.0
CHECK_SECONDS = 1.0
RETRY_SECONDS = 0.2
# A new leader has yet to connect to anything.
STRANDED_CHECKS = 3
# The leader makes way if it fails to pass one test of its fitness while a peer passes so many in a row, over
# at least this long. A slow or unsteady origin is so for both, and gives no such lead.
PEERS_LEAD, LEAD_SECONDS = 8, 2.0
# If its own test has only had no answer yet, one slow request may explain that.
SILENT_LEAD_SECONDS = 20.0
# If its loop is swamped, that may explain any test that failed by a timeout.
SWAMPED_LEAD_SECONDS = 300.0
CANT_FETCH, CANT_PUSH = "can't fetch from the origin", "can't push to the origin"


async def why_unfit(context: CoordinatorContext, name: str) -> str | None:
    """What would keep this coordinator from leading. It waits for as long as the origin takes."""
    if context.disk.problem:
        return context.disk.problem
    cells = (_reaches_cell(context, name, url) for url in context.config.cluster.cells.values())
    reads_store, fetches, pushes, *reached = await asyncio.gather(
        # Of several packets, since a link that loses large ones still renews a lease.
        works(context.store.get([f"probe/{number:0100}" for number in range(50)])),
        # A fetch and not a peek, so that a leader with a broken mirror makes way too.
        works(context.mirror.probe()),
        works(context.mirror.require_push_access()),
        *cells,
    )
    if not reads_store:
        return "can't use the store"
    if not (fetches and pushes):
        return CANT_PUSH if fetches else CANT_FETCH
    return None if context.config.ci or any(reached) else "has no cell that it reaches and that reaches it"


async def _reaches_cell(context: CoordinatorContext, name: str, url: str) -> bool:
    """Both ways, as far as the cell knows."""
    status = await cell_status(context.session, url, CELL_SECONDS)
    if status is None or status.protocol != PROTOCOL:
        return False
    return context.config.cluster.coordinators[name] not in status.out_of_reach


async def make_way(context: CoordinatorContext, name: str, leader: Condition) -> None:
    """Raises `Stranded`. If the other coordinators are no better off, the leader stays."""
    peers, checks = peers_of(context, name), 0
    while True:
        await rest(CHECK_SECONDS, if_idle=CHECK_SECONDS * (1 if checks else STRANDED_CHECKS))
        checks = checks + 1 if leader.own_problem or leader.is_cut_off() else 0
        if peers and checks >= STRANDED_CHECKS:
            contest = _Contest(context, leader)
            await race(contest.prove_fit(name), *(contest.follow(*peer) for peer in peers.items()))
        elif not peers and context.mirror.push_trouble:
            # No other push may come to show that the trouble is over.
            await works(context.mirror.require_push_access())


class _Contest:
    """It ends when the leader passes one test, or a peer has a clear lead."""

    def __init__(self, context: CoordinatorContext, leader: Condition) -> None:
        self._context, self._leader = context, leader
        # Of the leader's last failed test.
        self._why, self._failed_from = "", -math.inf
        # By peer: when the first of its present run of passes ended.
        self._passing_since: dict[str, float] = {}

    async def prove_fit(self, name: str) -> None:
        while True:
            began = time.monotonic()
            if not (problem := self._leader.own_problem or await why_unfit(self._context, name)):
                return
            self._why, self._failed_from = problem, began
            await asyncio.sleep(RETRY_SECONDS if self._passing_since else CHECK_SECONDS)

    async def follow(self, peer: str, url: str) -> NoReturn:
        passes = 0
        while True:
            if not await is_fit(self._context, url):
                passes = 0
                self._passing_since.pop(peer, None)
                await asyncio.sleep(CHECK_SECONDS)
                continue
            passes, since = passes + 1, self._passing_since.setdefault(peer, time.monotonic())
            # A test that began earlier may have met an outage that is over.
            has_failed = self._failed_from > since
            lead_seconds = LEAD_SECONDS if has_failed else SILENT_LEAD_SECONDS
            is_sure = has_failed and self._why in (self._context.disk.problem, CANT_FETCH, CANT_PUSH)
            if self._leader.load.is_swamped and not is_sure:
                lead_seconds = SWAMPED_LEAD_SECONDS
            if passes >= PEERS_LEAD and time.monotonic() - since >= lead_seconds:
                why = self._why or "gets no answer from the origin or the store"
                raise Stranded(f"this coordinator {why}, and {peer} is fit to lead")
            await asyncio.sleep(RETRY_SECONDS)


async def is_fit(context: CoordinatorContext, url: str, commits: Sequence[str] = ()) -> bool:
    """With `commits`, that coordinator must fetch them too."""
    return await peer_passes(context, url + REACH_PATH, "POST" if commits else "GET", list(commits) or None)
