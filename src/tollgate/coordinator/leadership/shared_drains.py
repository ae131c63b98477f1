"""Gates tell each other of their drains through the store, which no stop or cut from the cells can hide.

A gate places builds only on a recent reading, and a drain is confirmed once every older reading has run out.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from tollgate.coordinator.landing.branch_state import BranchState
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.storage.engine import Engine
from tollgate.pool.executor import Executor
from tollgate.pool.pool import Pool
from tollgate.runtime.idleness import rest
from tollgate.runtime.tasks import race
from tollgate.store.interface import StoreUnavailable, Term

LOOK_SECONDS = 1.0
# A reading lasts so long from its start.
READING_SECONDS = 2.5
# Or so long from its end, so that a slow store does not stop every build.
SLOW_READING_SECONDS = 0.25


class SharedDrains:
    def __init__(
        self, context: CoordinatorContext, term: Term, engine: Engine, takeover: Takeover, pool: Executor
    ) -> None:
        self._store, self._gate, self._sharing = context.store, context.config.gate, context.gates_on_workers
        self._term, self._engine, self._takeover = term, engine, takeover
        self._shared_pool = pool if context.config.tenant and isinstance(pool, Pool) else None
        self._saved: frozenset[str] | None = None
        self._saved_at = time.monotonic()
        self._saving = asyncio.Lock()

    async def load(self) -> None:
        """Call before the pool runs."""
        # What is there may be only a backup's row, which the next restore would replace. So it is saved anew.
        self._saved = None if await self._store.drains_of([self._gate]) else frozenset()
        await self._read()

    async def run(self) -> None:
        await race(_repeat(self._read), _repeat(self._save))

    async def until_known_to_all(self) -> None:
        await self._save()
        if self._shared_pool:
            await asyncio.sleep(self._saved_at + READING_SECONDS - time.monotonic())

    async def _read(self) -> None:
        if self._shared_pool:
            began = time.monotonic()
            # All gates ask the same, so that they can share an answer.
            drains = await self._store.drains_of(self._sharing())
            drains.pop(self._gate, None)
            lasts_until = max(began + READING_SECONDS, time.monotonic() + SLOW_READING_SECONDS)
            self._shared_pool.set_stored_drains(drains, lasts_until)

    async def _save(self) -> None:
        """A gate that runs alone does so too, since it may be stopped when the next is added."""
        # A restored state lacks the latest drains until it has caught up.
        if not self._takeover.may_answer or self._takeover.branch is BranchState.LOOKING:
            return
        async with self._saving:
            if (machines := frozenset(self._engine.state.drained)) != self._saved:
                await self._engine.stored()
                # A write that gets no answer may still have been made.
                self._saved = None
                await self._store.save_drains(self._term, machines)
                self._saved, self._saved_at = machines, time.monotonic()


async def _repeat(step: Callable[[], Awaitable[None]]) -> None:
    while True:
        await rest(LOOK_SECONDS)
        with contextlib.suppress(StoreUnavailable):
            await step()
