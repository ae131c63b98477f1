"""The sessions that were ended before their time. The store lists them for every coordinator and gate."""

import asyncio
import hashlib
from collections.abc import Callable, Collection

from tollgate.runtime.shared_reads import SharedReads
from tollgate.runtime.tokens import Unauthorized
from tollgate.store.interface import Store, StoreUnavailable

LOOK_SECONDS = 5.0
# With no leader there is nothing to wait for, and `status` must say so soon.
LEADERLESS_LOOK_SECONDS = 1.0


class SignOuts:
    def __init__(self, store: Store, has_leader: Callable[[], bool] = lambda: True) -> None:
        self._store, self._has_leader = store, has_leader
        self._ended: Collection[str] = ()
        self._looks = SharedReads[Collection[str]]()

    async def add(self, token: str, expires_at: float) -> None:
        await self._store.sign_out(_id_of(token), expires_at)

    async def require_absent(self, token: str) -> None:
        """Raises `StoreUnavailable` unless the list can be read anew."""
        if (id := _id_of(token)) in self._ended or id in await self._looks.fresh("", self._look):
            raise Unauthorized("you have signed out: sign in again")

    async def _look(self) -> Collection[str]:
        try:
            async with asyncio.timeout(LOOK_SECONDS if self._has_leader() else LEADERLESS_LOOK_SECONDS):
                self._ended = await self._store.signed_out()
        except TimeoutError:
            raise StoreUnavailable("the store does not answer") from None
        return self._ended


def _id_of(token: str) -> str:
    """Without the signature, which has several spellings."""
    return hashlib.sha256(token.rpartition(".")[0].encode()).hexdigest()[:24]
