"""No answer leaves before the store has confirmed it, and no ending is told before the origin has it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass

from tollgate.base.errors import Gone, NotFound, TollgateError, Unavailable
from tollgate.coordinator.landing.branch_state import BranchState
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.model import Change

CONFIRM_SECONDS = 5.0


@dataclass
class AnswerGuard:
    _engine: Engine
    _archive: Archive
    _takeover: Takeover
    _pins: QueuePins

    @contextlib.asynccontextmanager
    async def confirmed(self, *, caught_up: bool = True) -> AsyncIterator[None]:
        """A refusal is confirmed too: a deposed leader would give wrong ones."""
        if self._engine.trouble:
            raise Unavailable(self._engine.trouble)
        if caught_up and not self._takeover.may_answer:
            if self._takeover.branch is BranchState.REFUSED:
                raise Unavailable(self._takeover.refusal)
            async with self._promptly("the new leader is catching up with the origin"):
                await self._takeover.until_may_answer()
        refusal = None
        try:
            yield
        except Unavailable:
            raise
        except TollgateError as error:
            refusal = error
        async with self._promptly("the store does not answer"):
            await self._engine.stored()
        if refusal:
            raise refusal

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

    async def find_change(self, id: int) -> Change:
        for change in await self._archive.changes([id]):
            return change
        if any(first <= id < end for first, end in self._engine.state.lost_ids):
            raise Gone(f"if there was a change {id}, it did not land, and the rest was lost in a restore")
        raise NotFound(f"there is no change {id}")

    async def until_saved(self, *changes: Change) -> None:
        """An ending is told only once the origin has it, so that a restore can't take it back."""
        await self.until_endings_saved(change.id for change in changes if change.state != "queued")

    async def until_endings_saved(self, ids: Iterable[int]) -> None:
        await self._pins.until_saved(ids)
