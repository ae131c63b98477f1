"""Keeps the leader's lease alive, even under overload.

Overload must not be taken for a fault, since another leader would get the same load, and would start cold.
A loop that is stuck still lets the lease go.

Nothing tells a slow step from an endless one until it ends. A step is stored only then, so every leader would
repeat one that outlasts its lease. So a process that has come through such a step allows longer for the next.
"""

import asyncio
import contextlib
import math
import threading
import time
from collections.abc import Callable
from typing import NoReturn

from tollgate.base.config import Config
from tollgate.base.errors import Unavailable
from tollgate.runtime.idleness import rest, stretched
from tollgate.store.connect import open_store
from tollgate.store.interface import Deposed, Store, StoreUnavailable, Term

RENEWALS_PER_LEASE = 4

# The loop is swamped once it has worked for this share of so many seconds. It counts as such for a while
# more, since the others take that long to see it answer again.
BUSY_SHARE, BUSY_SECONDS, LINGERS_SECONDS = 0.5, 3.0, 10.0
LOOKS_PER_LEASE = 8
# A thread renews the lease once the loop has not done so for this share of one. After so many whole leases it
# takes the loop to be going round in circles, and stops.
HELPED_FROM, HELPED_UNTIL = 0.4, 15
# After a longer stretch of work, it helps for this multiple of that. It goes back to the usual once so many
# times that stretch have passed, by when each other coordinator has had its try.
PATIENCE_FACTOR, REMEMBERED_FACTOR = 3, 20
# A loop that gets less of a core than this is stuck, and not busy.
LEAST_WORKING_SHARE = 0.05


async def keep_lease(
    store: Store, term: Term, lease_seconds: float, renewed: Callable[[], object] = lambda: None
) -> None:
    """Ends only by raising Deposed. A renewal does not wait for the last one's answer: on a busy leader
    that takes many turns of the event loop, each of them long. A loop that hangs still lets the lease go.
    """
    unanswered = asyncio.Semaphore(RENEWALS_PER_LEASE)

    async def renew() -> None:
        with contextlib.suppress(StoreUnavailable):
            await store.renew(term)
            renewed()
        unanswered.release()

    try:
        async with asyncio.TaskGroup() as renewals:
            while True:
                await asyncio.sleep(lease_seconds / RENEWALS_PER_LEASE)
                await unanswered.acquire()
                renewals.create_task(renew())
    except* Deposed as errors:
        raise errors.exceptions[0] from None


class LoopLoad:
    """Measures how busy the event loop is that runs it."""

    def __init__(self) -> None:
        self._swamped_at = -math.inf

    @property
    def is_swamped(self) -> bool:
        return time.monotonic() - self._swamped_at < LINGERS_SECONDS

    async def run(self) -> NoReturn:
        while True:
            worked = time.thread_time()
            await asyncio.sleep(BUSY_SECONDS)
            if time.thread_time() - worked >= BUSY_SHARE * BUSY_SECONDS:
                self._swamped_at = time.monotonic()


class LeaseHelper:
    """A thread that renews the lease while the loop is too busy to. One that is stuck still lets it go."""

    def __init__(self, config: Config, last_renewal: Callable[[], tuple[Term, float] | None]) -> None:
        self._config, self._last_renewal = config, last_renewal
        self._lease_seconds = config.cluster.lease_seconds
        self._loops_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._stopped, self._may_be_needed = threading.Event(), threading.Event()
        # The loop has worked for so long without renewing its lease.
        self._stretch_seconds = 0.0
        # This is the longest such stretch that has ended lately, and when it may be forgotten.
        self._longest_stretch = (0.0, 0.0)

    async def run(self) -> None:
        # A lone coordinator has nobody to lose its lease to.
        if len(self._config.cluster.coordinators) > 1:
            threading.Thread(target=lambda: asyncio.run(self._help()), name="lease", daemon=True).start()
        try:
            while True:
                # The loop of an idle gate is never too busy, so the thread sleeps until that is stirred.
                is_idle = stretched(self._lease_seconds, if_idle=math.inf) > self._lease_seconds
                (self._may_be_needed.clear if is_idle else self._may_be_needed.set)()
                await rest(self._lease_seconds, if_idle=math.inf)
        finally:
            self._stopped.set()
            self._may_be_needed.set()

    async def _help(self) -> None:
        # A store's connections belong to one loop.
        store = await open_store(self._config)
        try:
            while self._may_be_needed.wait() and not self._stopped.is_set():
                await self._look(store)
        finally:
            await store.close()

    async def _look(self, store: Store) -> None:
        worked, began = time.clock_gettime(self._loops_clock), time.monotonic()
        await asyncio.sleep(self._lease_seconds / LOOKS_PER_LEASE)
        now, renewal = time.monotonic(), self._last_renewal()
        is_working = time.clock_gettime(self._loops_clock) - worked >= LEAST_WORKING_SHARE * (now - began)
        if not renewal or (overdue := now - renewal[1]) <= HELPED_FROM * self._lease_seconds:
            self._end_stretch(now)
        elif is_working:
            self._stretch_seconds += now - began
            if overdue < self._patience_seconds(now):
                with contextlib.suppress(Unavailable):
                    await store.renew(renewal[0])
                self._stretch_seconds += time.monotonic() - now

    def _end_stretch(self, now: float) -> None:
        seconds, self._stretch_seconds = self._stretch_seconds, 0.0
        if PATIENCE_FACTOR * seconds > self._patience_seconds(now):
            self._longest_stretch = seconds, now + REMEMBERED_FACTOR * seconds

    def _patience_seconds(self, now: float) -> float:
        seconds, until = self._longest_stretch
        return max(HELPED_UNTIL * self._lease_seconds, PATIENCE_FACTOR * seconds if now < until else 0)
