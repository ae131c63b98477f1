"""Keeps a leader's lease alive."""

import asyncio
import contextlib
from collections.abc import Callable

from tollgate.store.interface import Deposed, Store, StoreUnavailable, Term

RENEWALS_PER_LEASE = 4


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
