"""The sessions that were ended before their time. The store lists them for every coordinator and gate."""

import asyncio
import contextlib
import hashlib
import math
import time
from collections.abc import Collection

from tollgate.runtime.tokens import Unauthorized
from tollgate.store.interface import Store, StoreUnavailable

LOOK_SECONDS = 1.0


class SignOuts:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._ended: Collection[str] = ()
        self._look_at, self._looking = -math.inf, asyncio.Lock()

    async def add(self, token: str, expires_at: float) -> None:
        await self._store.sign_out(_id_of(token), expires_at)
        self._look_at = -math.inf

    async def require_absent(self, token: str, *, only_reads: bool) -> None:
        """A read goes by the last look, since `status` must answer while the store does not."""
        if not only_reads:
            self._ended = await self._store.signed_out()
        else:
            await self._look_if_due()
        if _id_of(token) in self._ended:
            raise Unauthorized("you have signed out: sign in again")

    async def _look_if_due(self) -> None:
        with contextlib.suppress(StoreUnavailable, TimeoutError):
            async with asyncio.timeout(LOOK_SECONDS), self._looking:
                if time.monotonic() >= self._look_at:
                    self._look_at = time.monotonic() + LOOK_SECONDS
                    self._ended = await self._store.signed_out()


def _id_of(token: str) -> str:
    """Without the signature, which has several spellings."""
    return hashlib.sha256(token.rpartition(".")[0].encode()).hexdigest()[:24]
