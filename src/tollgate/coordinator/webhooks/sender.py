"""Takes each receiver through the feed at its own pace. Nothing else in the gate waits for this."""

import asyncio
import hashlib
from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import NoReturn

import aiohttp

from tollgate.api.schemas import ChangeView, Notice, PauseView, WebhookView
from tollgate.base.config import Config
from tollgate.base.errors import TollgateError
from tollgate.coordinator.faults import Faults
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.webhooks.feed import Feed
from tollgate.coordinator.webhooks.news import Item
from tollgate.coordinator.webhooks.receiver import Receiver
from tollgate.core.records import Record
from tollgate.forge.tls import forge_context
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens

ITEMS_AT_ONCE = 100
RETRY_SECONDS = 0.25


class Sender:
    def __init__(self, config: Config, tokens: Tokens, feed: Feed, gate_id: Callable[[float], str]) -> None:
        self._config, self._feed, self._gate_id = config, feed, gate_id
        self._receivers = [Receiver(each, tokens) for each in config.webhooks]

    async def load(self) -> None:
        if self._receivers:
            await self._feed.load([each.name for each in self._receivers])

    def observe(self, records: Sequence[Record]) -> None:
        if self._receivers:
            self._feed.observe(records)

    def trimmable(self, through: int) -> int:
        """How far the record may be trimmed."""
        return min(through, self._feed.saved_index) if self._receivers else through

    def views(self) -> list[WebhookView]:
        return [
            WebhookView(each.settings.host, self._feed.behind(each.name), each.error, each.failing_since)
            for each in self._receivers
        ]

    async def run(self, queries: Queries, faults: Faults) -> None:
        if not self._receivers:
            await self._feed.forget()
            await asyncio.Event().wait()
        connector = aiohttp.TCPConnector(ssl=forge_context(self._config.security), limit=0)
        async with aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar()) as session:

            async def serve(receiver: Receiver) -> NoReturn:
                await race(self._tell_of_outage(session, receiver), self._feed.is_open.wait())
                while True:
                    try:
                        with faults.contained(f"the webhook to {receiver.settings.host}"):
                            await self._send_some(session, queries, receiver)
                    except TollgateError:
                        await asyncio.sleep(RETRY_SECONDS)

            await race(self._feed.run(), *map(serve, self._receivers))

    async def _tell_of_outage(self, session: aiohttp.ClientSession, receiver: Receiver) -> None:
        item = await asyncio.shield(self._feed.outage)
        if item.event in receiver.settings.events:
            await receiver.deliver(session, [self._notice(item, None)])
        await self._feed.is_open.wait()

    async def _send_some(self, session: aiohttp.ClientSession, queries: Queries, receiver: Receiver) -> None:
        items, events = await self._feed.next_for(receiver.name, ITEMS_AT_ONCE), receiver.settings.events
        changes = await queries.for_webhooks(
            [each.change for each in items if each.change and each.event in events]
        )
        # A restore could undo an ending that the API still shows as queued. All that follows waits for it.
        hidden = {id for id, change in changes.items() if change.state == "queued"}
        ready = list(takewhile(lambda item: item.change not in hidden, items))
        notices, done = list[Notice](), 0
        for count, item in enumerate(ready, 1):
            if item.event in events:
                notices.append(self._notice(item, changes[item.change] if item.change else None))
            if len(notices) == receiver.most_notices or count == len(ready):
                if notices:
                    await receiver.deliver(session, notices)
                self._feed.advance(receiver.name, count - done)
                await asyncio.sleep(receiver.gap_seconds if notices else 0)
                notices, done = [], count
        if hidden:
            await asyncio.sleep(RETRY_SECONDS)

    def _prefix(self, item: Item) -> str:
        """The origin knows nothing of a gate's own pauses, so another store may have used the same index."""
        if item.pause and item.is_dated:
            return hashlib.sha256(f"{self._config.gate} {item.pause.since}".encode()).hexdigest()[:16]
        return self._gate_id(item.at)

    def _notice(self, item: Item, change: ChangeView | None) -> Notice:
        config = self._config
        return Notice(
            id=f"{self._prefix(item)}-{item.event}-{_subject(item)}",
            event=item.event,
            at=item.at,
            gate=config.gate,
            branch=config.repo.branch,
            url=f"{config.dashboard_url.rstrip('/')}/#/"
            + (f"changes/{change.id}" if change else "flakes" if item.quarantine else ""),
            change=change,
            pause=PauseView.of(item.pause, item.pause.detail, item.event == "paused") if item.pause else None,
            still_paused=item.still_paused if item.event == "resumed" else None,
            quarantine=item.quarantine,
        )


def _subject(item: Item) -> str:
    if item.quarantine:
        # It goes by the order, which a restore brings back as it was.
        return hashlib.sha256(f"{item.quarantine.since} {item.quarantine.test}".encode()).hexdigest()[:16]
    if not item.pause:
        return str(item.change)
    return f"{item.pause.id}-inherited" if item.is_inherited else str(item.pause.id)
