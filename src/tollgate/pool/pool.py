"""The leader's handle on the workers, for one term: the scheduler, wired to the cells and to time."""

import asyncio
import codecs
import math
import time
from collections import deque
from collections.abc import Iterable, Mapping

import aiohttp
from msgspec import Struct

from tollgate.base.config import Config
from tollgate.core.effects import Dispatch
from tollgate.core.model import Build, LabelLimit
from tollgate.packs.ticket import Ticket
from tollgate.pool.cells import Cells, News
from tollgate.pool.fairness import Fairness
from tollgate.pool.interface import PoolListener
from tollgate.pool.roster import MachineSummary
from tollgate.pool.scheduler import Scheduler
from tollgate.protocol.messages import LOG_CHUNK_BYTES, Gone, PoolDemand, Report, Synced
from tollgate.runtime.idleness import rest
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens

TICK_SECONDS, IDLE_TICK_SECONDS = 0.1, 1.0
# How long a new leader waits to hear from every cell before it goes on with those that answered.
ROLL_CALL_SECONDS = 2.0
NEWS_PER_BATCH = 1000
MOST_NAMED = 3


class LogChunk(Struct, frozen=True):
    text: str
    # The offset to ask for next.
    next: int
    # The shard has ended, and this is the last of its log.
    done: bool


class Pool:
    def __init__(
        self,
        config: Config,
        tokens: Tokens,
        session: aiohttp.ClientSession,
        epoch: int,
        url: str,
        listener: PoolListener,
    ) -> None:
        self._listener = listener
        self._cells = Cells(config.cluster, tokens, session, epoch, url)
        self._scheduler = Scheduler(config, epoch, listener, self._cells.send)
        self._reconciler, self._roster = self._scheduler.reconciler, self._scheduler.roster
        self._fairness, self._drained = self._scheduler.fairness, set[str]()
        self._knows_drains_until = math.inf
        self._cell_names = tuple(config.cluster.cells)
        self._unheard_cells = set(self._cell_names)
        self._age_seconds, self._lease_seconds = 0.0, config.cluster.worker_lease_seconds
        self._announced: tuple[int, int, LabelLimit | None] | None = None
        # Under `repo.jobs_file`, this is the digest of main's jobs.
        self._followed = ""
        self._followed_config = config
        self._inbox: deque[tuple[str, News]] = deque()
        self._woken = asyncio.Event()
        self._results_due = asyncio.Event()

    @property
    def connected(self) -> bool:
        """Whether the leader is connected to any cell."""
        return self._cells.connected

    @property
    def knows_all_machines(self) -> bool:
        """Workers whose cell went down with the last leader have a lease in which to find another."""
        return self.connected and self._age_seconds >= self._lease_seconds

    @property
    def no_cell_serves(self) -> bool:
        return all(self._cells.problems.get(cell) or not self._cells.is_up(cell) for cell in self._cell_names)

    @property
    def live(self) -> int:
        return self._roster.live

    @property
    def busy(self) -> int:
        return self._roster.busy_in_service

    @property
    def notices(self) -> list[str]:
        """What an operator should know about cells and machines."""
        down = [] if self._unheard_cells else self._cells.down
        notices = [f"cell {cell} is down, or out of the leader's reach" for cell in down]
        notices += [f"cell {cell} {problem}" for cell, problem in self._cells.problems.items() if problem]
        notices += self._cells.refusals + self._roster.notices
        notices += self._fairness.notices if self._fairness else ()
        sick = self._roster.sick()
        for is_out, what in ((True, "out of service"), (False, "avoided")):
            found = [(machine.name, each.why) for machine, each in sick if each.out_of_service == is_out]
            notices += [f"machine {name} is {what}: {why}" for name, why in found[:MOST_NAMED]]
            if found[MOST_NAMED:]:
                notices.append(f"so are {len(found) - MOST_NAMED} more: see `tollgate machines`")
        return notices

    @property
    def why_no_tries(self) -> str | None:
        unfit = self._roster.without_seal
        if not unfit or len(unfit) < len(self._roster.workers):
            return None
        return f"a try must be sealed, and no worker can seal one: {next(iter(unfit)).report.why_unsealed}"

    def summary(self) -> list[MachineSummary]:
        return self._roster.summary()

    def follow_jobs(self, digest: str, of_main: Config) -> None:
        """Under `repo.jobs_file`, the pool is counted and shared out by main's jobs."""
        if digest != self._followed or of_main is not self._followed_config:
            self._followed, self._followed_config, self._announced = digest, of_main, None
            self._reconciler.follow_jobs(digest, of_main)
            if self._fairness:
                self._fairness.follow_jobs(of_main)
            self._woken.set()

    def adopt(self, builds: Iterable[Build]) -> None:
        """Call before `run`, with every waiting and running build. Whatever else workers hold is stopped."""
        self._reconciler.adopt(builds)

    def dispatch(self, dispatch: Dispatch, ticket: Ticket) -> None:
        """May be repeated, which gives a build that is still queued its new priority."""
        self._scheduler.dispatch(dispatch, ticket)
        self._woken.set()

    def release(self, build: int) -> None:
        self._scheduler.release(build)
        self._woken.set()

    def set_drained(self, machines: set[str]) -> None:
        """These finish what they hold, and get nothing new."""
        self._drained = machines
        self._roster.set_drained(machines | self._fairness.drained if self._fairness else machines)
        if self._fairness and self._fairness.drain(machines):
            self._send_demand(self._fairness.demand)
        self._woken.set()

    def set_stored_drains(self, by_gate: Mapping[str, frozenset[str]], lasts_until: float) -> None:
        """Takes the other gates' drains from the store.

        Past that monotonic time, no build is placed until the next call.
        """
        if self._fairness:
            self._fairness.set_stored_drains(by_gate)
        self._knows_drains_until = lasts_until
        self.set_drained(self._drained)

    async def read_log(self, build: int, shard: int, worker: str, offset: int) -> LogChunk:
        running = self._reconciler.running_on(build, shard, worker)
        holder = self._roster.workers.get(worker) if running else None
        data = await self._cells.read_log(build, shard, worker, offset, holder.cell if holder else None)
        done = not running and len(data) < LOG_CHUNK_BYTES
        # A character that the chunk cuts in two is left for the next one.
        text, used = codecs.utf_8_decode(data, "replace", done)
        return LogChunk(text, offset + used, done)

    async def run(self) -> None:
        await race(
            self._keep_time(),
            self._work(),
            self._acknowledge(),
            *(self._cells.dial(cell, self._heard) for cell in self._cell_names),
            *map(self._cells.watch, self._cell_names),
        )

    def _heard(self, cell: str, news: News) -> None:
        self._inbox.append((cell, news))
        self._woken.set()

    def _take_in(self, cell: str, news: News) -> None:
        if isinstance(news, Report):
            self._reconciler.heard(cell, news)
        elif isinstance(news, Gone):
            self._reconciler.gone(cell, news.worker, silent=news.silent)
        elif isinstance(news, Synced):
            self._unheard_cells.discard(cell)
            if self._fairness:
                self._cells.send_demand(cell, self._fairness.demand)
        elif isinstance(news, PoolDemand):
            if self._fairness:
                self._fairness.heard(cell, news)
                self.set_drained(self._drained)
        else:
            self._reconciler.cut(cell, silent=news.silent)
            if self._fairness:
                self._fairness.cut(cell)

    def _send_demand(self, demand: PoolDemand) -> None:
        for cell in self._cell_names:
            self._cells.send_demand(cell, demand)

    def _share(self, fairness: Fairness, time_of_day: float, seconds: float) -> None:
        scheduler = self._scheduler
        scheduler.reservations.tick(seconds)
        if fairness.revise(time_of_day, scheduler.held, scheduler.wanted, scheduler.reservations.reserved):
            self._send_demand(fairness.demand)
        # Until it has heard of them all, its part seems smaller than it is.
        if not self.knows_all_machines:
            return
        workers, among = fairness.to_give_up(seconds, self._scheduler.held)
        if workers:
            seats = self._reconciler.placements.by_worker
            builds = None if among is None else {seats[name][0].build for name in among & seats.keys()}
            self._listener.give_way(workers, builds)

    async def _keep_time(self) -> None:
        """Time is a count of ticks, so a stall of this process runs no worker's lease out."""
        while True:
            seconds = await rest(TICK_SECONDS, if_idle=IDLE_TICK_SECONDS)
            self._tick(time.time(), seconds)

    def _tick(self, time_of_day: float, seconds: float = TICK_SECONDS) -> None:
        self._age_seconds += seconds
        if self._age_seconds >= ROLL_CALL_SECONDS and not self._inbox:
            self._unheard_cells.clear()
        self._reconciler.tick(seconds, blind=not self._cells.connected)
        if self._fairness:
            self._share(self._fairness, time_of_day, seconds)
        self._announce()
        self._woken.set()

    def _announce(self) -> None:
        self._roster.revise_seats()
        limit = self._roster.label_limit()
        if self._fairness:
            limit = self._fairness.limit(limit)
        counts = (self._roster.live, self._roster.live_machines, limit)
        if not self._unheard_cells and counts != self._announced:
            self._announced = counts
            self._listener.pool_changed(*counts)

    async def _work(self) -> None:
        """Works in short batches, since the leader's lease and its API share this event loop."""
        while True:
            await self._woken.wait()
            self._woken.clear()
            if self._work_once():
                self._woken.set()
                await asyncio.sleep(0)

    def _work_once(self) -> bool:
        """Returns whether there is more to do."""
        for _ in range(min(len(self._inbox), NEWS_PER_BATCH)):
            self._take_in(*self._inbox.popleft())
        if self._announced is None:
            self._announce()
        may_place = self._announced is not None and time.monotonic() < self._knows_drains_until
        more_to_place = may_place and self._scheduler.place()
        if self._reconciler.has_results:
            self._results_due.set()
        return more_to_place or bool(self._inbox)

    async def _acknowledge(self) -> None:
        while True:
            await self._results_due.wait()
            self._results_due.clear()
            results = self._reconciler.take_results()
            await self._listener.stored()
            self._reconciler.acknowledge(results)
