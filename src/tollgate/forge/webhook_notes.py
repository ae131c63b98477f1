"""Keeps what only a webhook may show: an erased `/cancel`, or a past head. Neither can clear a commit."""

import asyncio
import time

from msgspec import Struct

from tollgate.forge.claims import FIRST_LOG_SECONDS, SAVE_SECONDS, Claims
from tollgate.forge.interface import Forge, Hint
from tollgate.forge.memory import Memory
from tollgate.forge.request_log import RequestLog


class _Progress(Struct, frozen=True):
    # By the forge's clock: every webhook that was lost before then has been made up for.
    since: float = 0


class WebhookNotes:
    def __init__(self, forge: Forge, requests: RequestLog, claims: Claims, memory: Memory) -> None:
        self._forge, self._requests, self._claims, self._memory = forge, requests, claims, memory
        self._lock = asyncio.Lock()
        self._since = self._saved = 0.0

    async def note(self, hint: Hint) -> None:
        for number, cancels in hint.cancels.items():
            await self._requests.note_objections(number, cancels)
        await self._claims.note_heads(hint.heads)
        await self._claims.spells.note_changes(hint.unseen)

    async def catch_up(self) -> None:
        """On the webhooks that the forge could not deliver."""
        async with self._lock:
            began = self._forge.clock.earliest(time.time())
            if not self._since:
                progress = await self._memory.one("progress", "webhooks", _Progress)
                self._since = progress.since or began - FIRST_LOG_SECONDS
            for hint in await self._forge.missed(self._since):
                await self.note(hint)
            if began > self._saved + SAVE_SECONDS:
                await self._memory.keep("progress", {"webhooks": _Progress(began)})
                self._saved = began
            self._since = began
