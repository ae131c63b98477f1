"""Takes each receiver through the feed at its own pace. Nothing else in the gate waits for this."""

import asyncio
import hashlib
import hmac
import string
import time
from collections.abc import Callable, Sequence
from itertools import takewhile
from typing import NoReturn
from urllib.parse import quote, urlsplit

import aiohttp
import msgspec
import structlog
from yarl import URL

from tollgate.api.schemas import ChangeView, Notice, PauseView, WebhookView
from tollgate.base.config import Config, Webhook
from tollgate.base.errors import TollgateError
from tollgate.coordinator.faults import Faults
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.webhooks import slack
from tollgate.coordinator.webhooks.feed import Feed
from tollgate.coordinator.webhooks.news import Item
from tollgate.core.records import Record
from tollgate.forge.connection import forge_context
from tollgate.runtime.net import proxy_for
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import WEBHOOK_SECRET, Tokens

log = structlog.get_logger()

ANSWER_SECONDS = 10.0
FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS, LONGEST_ASKED_SECONDS = 0.25, 15.0, 600.0

ITEMS_AT_ONCE = 100
RETRY_SECONDS = 0.25


class _NotTaken(TollgateError):
    def __init__(self, why: str, retry_after: str = "") -> None:
        super().__init__(why)
        self.rest_seconds = min(float(retry_after), LONGEST_ASKED_SECONDS) if retry_after.isdecimal() else 0


class Receiver:
    """Posts to one webhook, again and again until it takes the message."""

    def __init__(self, settings: Webhook, tokens: Tokens) -> None:
        self.settings, self._tokens = settings, tokens
        self.name = hashlib.sha256(f"{settings.format} {settings.url}".encode()).hexdigest()[:16]
        self._is_slack = settings.format == "slack"
        self.most_notices = slack.MOST_NOTICES if self._is_slack else 1
        self.gap_seconds = slack.GAP_SECONDS if self._is_slack else 0
        self.error: str | None = None
        self.failing_since: float | None = None

    async def deliver(self, session: aiohttp.ClientSession, notices: Sequence[Notice]) -> None:
        body = msgspec.json.encode(slack.message(notices) if self._is_slack else notices[0])
        rest = FIRST_RETRY_SECONDS
        while True:
            try:
                await self._post(session, body)
            except _NotTaken as error:
                if str(error) != self.error:
                    log.warning("a webhook fails", host=self.settings.host, error=str(error))
                self.error, self.failing_since = str(error), self.failing_since or time.time()
                await asyncio.sleep(max(rest, error.rest_seconds))
                rest = min(2 * rest, LONGEST_RETRY_SECONDS)
            else:
                self.error = self.failing_since = None
                return

    def _signature(self, body: bytes) -> str:
        return "sha256=" + hmac.new(self._tokens.own(WEBHOOK_SECRET).encode(), body, "sha256").hexdigest()

    async def _post(self, session: aiohttp.ClientSession, body: bytes) -> None:
        """No error quotes the library or the answer, since either may hold the secret address."""
        url, login = _as_written(self.settings.url), _login(URL(self.settings.url))
        try:
            headers = {"Content-Type": "application/json", "Tollgate-Signature": self._signature(body)}
            async with (
                asyncio.timeout(ANSWER_SECONDS),
                session.post(
                    url, data=body, headers=headers | login, proxy=proxy_for(url), allow_redirects=False
                ) as answer,
            ):
                # Its body is not read, since that may be slow or damaged.
                status, retry_after = answer.status, answer.headers.get("Retry-After", "")
        except TollgateError as error:
            raise _NotTaken(str(error)) from None
        except TimeoutError:
            raise _NotTaken(f"it gave no answer in {ANSWER_SECONDS:.0f} s") from None
        except aiohttp.ClientConnectorError as error:
            raise _NotTaken(f"can't connect: {error.os_error}") from None
        except aiohttp.ClientError as error:
            raise _NotTaken(f"the exchange broke off ({type(error).__name__})") from None
        if not 200 <= status < 300:
            raise _NotTaken(f"it answers with status {status}", retry_after)


def _as_written(address: str) -> URL:
    """Without its login. `URL` alone would undo escapes, which a signed address must keep."""
    target = urlsplit(address)._replace(scheme="", netloc="", fragment="").geturl()
    return URL(f"{URL(address).origin()}{quote(target, safe=string.punctuation)}", encoded=True)


def _login(url: URL) -> dict[str, str]:
    if not (url.user or url.password):
        return {}
    return {"Authorization": aiohttp.encode_basic_auth(url.user or "", url.password or "")}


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
        # A restore could undo what the API does not show yet. All that follows waits for it.
        ready = list(takewhile(lambda item: _is_shown(item, changes.get(item.change)), items))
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
        if len(ready) < len(items):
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


def _is_shown(item: Item, change: ChangeView | None) -> bool:
    if not change:
        return True
    if item.event == "confirmed":
        return change.confirmation != "pending"
    if item.event == "overturned":
        return change.confirmation == "overturned"
    return change.state != "queued"
