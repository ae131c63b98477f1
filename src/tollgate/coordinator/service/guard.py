"""No answer leaves before the store has confirmed it, and no ending is told before the origin has it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass

from tollgate.base.errors import Conflict, Gone, NotFound, TollgateError, Unavailable
from tollgate.coordinator.landing.held_orders import HeldOrder
from tollgate.coordinator.landing.outbox import Outbox
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.model import Change
from tollgate.core.pausing.wording import pause_in_words
from tollgate.runtime.turns import thin_out

CONFIRM_SECONDS = 5.0
# After a restart, the status waits this long for the comparison with the origin. Then it gives only a reason.
COMPARISON_SECONDS = 2.0
CATCHING_UP = "the new leader is catching up with the origin, and must compare its store with that first"
HELD = "Nothing lands until this order is carried out or shown to an admin: repeat it"
NOT_HELD = "This order was not kept: repeat it"


@dataclass
class AnswerGuard:
    _engine: Engine
    _archive: Archive
    _takeover: Takeover
    _outbox: Outbox

    @contextlib.asynccontextmanager
    async def confirmed(
        self, *, caught_up: bool = True, order: HeldOrder | None = None
    ) -> AsyncIterator[None]:
        """Holds the answer back until a write to the store has shown that this process still leads.

        A refusal waits too, since a deposed leader would give wrong ones.
        """
        if self._engine.trouble:
            raise Unavailable(self._engine.trouble)
        if caught_up and not self._takeover.may_answer:
            await self._until_caught_up(order)
        if not self._takeover.loaded.is_set():
            # Until then, even a marked backup looks current.
            async with self._promptly("the store does not answer"):
                await self._takeover.loaded.wait()
        refusal = None
        try:
            yield
        except Unavailable:
            raise
        except TollgateError as error:
            refusal = error
        async with self._promptly("the store does not answer"):
            await self._engine.stored()
        await thin_out()
        if refusal:
            raise refusal

    async def _until_caught_up(self, order: HeldOrder | None) -> None:
        if refusal := self._takeover.refusal:
            raise Unavailable(refusal)
        try:
            async with self._promptly(CATCHING_UP):
                await self._takeover.until_may_answer()
        except Unavailable as waiting:
            # It caught up just as the time ran out, and a landing may have begun.
            if self._takeover.may_answer:
                return
            pauses = self._engine.view.pauses
            outage = pauses.find("origin")
            reason = f"{waiting} ({pauses.in_words(outage)})" if outage else str(waiting)
            async with self._promptly("the store does not answer"):
                if order and await self._takeover.hold(order):
                    raise Unavailable(f"{reason}. {HELD}") from None
            raise Unavailable(f"{reason}. {NOT_HELD}" if order else reason) from None

    @contextlib.asynccontextmanager
    async def changing(self, order: HeldOrder | None = None) -> AsyncIterator[None]:
        """As `confirmed`, for a request that would change the gate. If it gets no turn, `order` is kept."""
        async with self.confirmed(order=order):
            if backup := self._engine.view.pauses.find("backup"):
                raise Conflict(pause_in_words(backup))
            yield

    def posting(self) -> contextlib.AbstractAsyncContextManager[None]:
        """Guards a webhook, since what may be a copy of a live gate must not speak in that gate's name."""
        return self.confirmed(caught_up=False) if self._takeover.is_refused_newcomer else self.changing()

    async def briefly_until_compared(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(COMPARISON_SECONDS):
                await self._takeover.until_compared()

    async def confirm(self) -> None:
        async with self.confirmed():
            pass

    @contextlib.asynccontextmanager
    async def _promptly(self, otherwise: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(CONFIRM_SECONDS):
                yield
        except TimeoutError:
            raise Unavailable(self._engine.trouble or otherwise) from None

    async def saved_change(self, id: int) -> Change:
        await self.until_saved(change := await self.find_change(id))
        return change

    async def settled_change(self, id: int) -> Change:
        """Raises while the origin lacks the change's ending, which the caller's answer would give away."""
        change = await self.saved_change(id)
        if id in self._engine.state.unsaved:
            raise Unavailable(f"the origin has yet to take the ending of change {id}: try again")
        return change

    async def find_change(self, id: int) -> Change:
        for change in await self._archive.changes([id]):
            return change
        if any(first <= id < end for first, end in self._engine.state.lost_ids):
            raise Gone(f"if there was a change {id}, it did not land, and the rest was lost in a restore")
        raise NotFound(f"there is no change {id}")

    async def until_saved(self, *changes: Change) -> None:
        """An ending is told only once the origin has it. If this wait is in vain, `Views` hides it."""
        await self.until_endings_saved(change.id for change in changes if not change.is_queued)

    async def until_endings_saved(self, ids: Iterable[int]) -> None:
        await self._outbox.until_saved(ids)
