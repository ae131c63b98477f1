"""Posts to one webhook, again and again until it takes the message."""

import asyncio
import hashlib
import hmac
import string
import time
from collections.abc import Sequence
from urllib.parse import quote, urlsplit

import aiohttp
import msgspec
import structlog
from yarl import URL

from tollgate.api.schemas import Notice
from tollgate.base.config import Webhook
from tollgate.base.errors import TollgateError
from tollgate.coordinator.webhooks import slack
from tollgate.runtime.net import proxy_for
from tollgate.runtime.tokens import WEBHOOK_SECRET, Tokens

log = structlog.get_logger()

ANSWER_SECONDS = 10.0
FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS, LONGEST_ASKED_SECONDS = 0.25, 15.0, 600.0


class _NotTaken(TollgateError):
    def __init__(self, why: str, retry_after: str = "") -> None:
        super().__init__(why)
        self.rest_seconds = min(float(retry_after), LONGEST_ASKED_SECONDS) if retry_after.isdecimal() else 0


class Receiver:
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
