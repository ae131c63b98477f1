"""Keeps the leader's lease alive, even under overload.

Overload must not be taken for a fault, since another leader would get the same load, and would start cold.
A loop that is stuck still lets the lease go.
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
        worked, seconds = time.clock_gettime(self._loops_clock), self._lease_seconds / LOOKS_PER_LEASE
        await asyncio.sleep(seconds)
        is_working = time.clock_gettime(self._loops_clock) - worked >= LEAST_WORKING_SHARE * seconds
        if is_working and (renewal := self._last_renewal()):
            term, at = renewal
            if HELPED_FROM < (time.monotonic() - at) / self._lease_seconds < HELPED_UNTIL:
                with contextlib.suppress(Unavailable):
                    await store.renew(term)
