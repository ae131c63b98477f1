"""gidgethub's client, with the gate's deadline, certificates, limits and errors."""

import asyncio
import contextlib
import time
from collections.abc import Iterator, Mapping
from contextvars import ContextVar
from typing import Any

import aiohttp
import gidgethub.abc
import msgspec
from yarl import URL

from tollgate.base.config import GitHub, Security
from tollgate.forge.connection import ForgeClock, forge_context
from tollgate.forge.github.limits import Limits, Resource
from tollgate.forge.interface import ForgeError, ForgeRefused
from tollgate.runtime.net import proxy_for

TIMEOUT = aiohttp.ClientTimeout(total=30, sock_connect=5)
# GitHub allows 100 calls at once.
MOST_AT_ONCE = 4
MOST_AT_ONCE_FOR_LANDING = 20
_is_for_landing = ContextVar("is_for_landing", default=False)


@contextlib.contextmanager
def for_landing() -> Iterator[None]:
    """The calls made inside do not queue behind the others, of which a new leader has hundreds."""
    token = _is_for_landing.set(True)
    try:
        yield
    finally:
        _is_for_landing.reset(token)


def addresses(url: str) -> tuple[str, str]:
    """Of the REST API and of GraphQL, for the site that people open."""
    site = URL(url)
    host = (site.host or "").removeprefix("www.").removeprefix("api.")
    if host == "github.com" or host.endswith(".ghe.com"):
        return f"https://api.{host}", f"https://api.{host}/graphql"
    return f"{site.origin()}/api/v3", f"{site.origin()}/api/graphql"


class Client(gidgethub.abc.GitHubAPI):
    def __init__(self, settings: GitHub, security: Security, session: aiohttp.ClientSession) -> None:
        rest, self.graphql_url = addresses(settings.url)
        # A reply that has not changed costs no quota.
        self.replies: dict[str, Any] = {}
        super().__init__("tollgate", base_url=rest, cache=self.replies)
        self._session, self._tls = session, forge_context(security)
        self._slots = asyncio.Semaphore(MOST_AT_ONCE)
        self._landing_slots = asyncio.Semaphore(MOST_AT_ONCE_FOR_LANDING)
        self.limits, self.clock = Limits(), ForgeClock()

    async def _request(
        self, method: str, url: str, headers: Mapping[str, str], body: bytes = b""
    ) -> tuple[int, Mapping[str, str], bytes]:
        as_app = headers.get("authorization", "").startswith("bearer ")
        resource: Resource | None = "graphql" if url == self.graphql_url else None if as_app else "core"
        async with self._landing_slots if _is_for_landing.get() else self._slots:
            if resource == "graphql":
                await asyncio.sleep(self.limits.query_delay())
            self.limits.require_welcome(resource)
            sent_at = time.time()
            async with self._session.request(
                method,
                url,
                headers=headers,
                data=body,
                ssl=self._tls,
                proxy=proxy_for(URL(url)),
                timeout=TIMEOUT,
                allow_redirects=False,
            ) as response:
                reply = await response.read()
        self.clock.note(response.headers, sent_at)
        if resource == "graphql":
            self.limits.note_query_time(time.time() - sent_at)
        self.limits.note(resource, response.status, response.headers, reply)
        return response.status, response.headers, reply

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    @contextlib.contextmanager
    def explaining(self, call: str) -> Iterator[None]:
        try:
            yield
        except (aiohttp.ClientError, TimeoutError) as error:
            why = str(error) or "timed out"
            raise ForgeError(f"GitHub at {self.base_url} does not answer: {why}") from None
        except (gidgethub.HTTPException, gidgethub.BadGraphQLRequest) as error:
            code, said = int(error.status_code), str(error)[:300]
            if 300 <= code < 400:
                said = "it has moved, so correct `url` or `repo` under [github]"
            limited = "rate limit" in said.lower() or "retry-after" in getattr(error, "headers", ())
            raise ForgeRefused(
                f"GitHub refused {call} with {code}: {said}", 429 if limited else code
            ) from None
        except gidgethub.GitHubException as error:
            raise ForgeError(f"GitHub refused {call}: {str(error)[:300]}") from None
        except (ValueError, msgspec.ValidationError) as error:
            raise ForgeError(f"the reply to {call} is not one that the gate knows: {error}") from None
