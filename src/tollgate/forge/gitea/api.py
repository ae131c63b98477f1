"""Calls to Gitea's HTTP API, as the gate's account."""

import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from tollgate.base.config import Gitea, Security
from tollgate.base.errors import TollgateError
from tollgate.forge.connection import ForgeClock, forge_context
from tollgate.forge.gitea.wire import Identity
from tollgate.forge.interface import ForgeError, ForgeRefused
from tollgate.runtime.net import proxy_for
from tollgate.runtime.tokens import Tokens

T = TypeVar("T")
Item = TypeVar("Item")

TOKEN_FILE = "gitea"
TIMEOUT = aiohttp.ClientTimeout(total=30, sock_connect=5)
PAGE = 50
MOST_PAGES = 10_000
# In a filtered list, this many empty pages in a row are taken for its end, unless more is known to come.
EMPTY_PAGES = 4


class _Complaint(msgspec.Struct):
    message: str


class Unwritable(ForgeError):
    """Gitea's reply is empty, or broken JSON, if it would have a commit with an impossible date."""


class Moved(ForgeRefused):
    def __init__(self, message: str, code: int, location: str) -> None:
        super().__init__(message, code)
        self.location = location


def segment(name: str) -> str:
    return quote(name, safe="")


class GiteaApi:
    def __init__(
        self, settings: Gitea, security: Security, tokens: Tokens, session: aiohttp.ClientSession
    ) -> None:
        self._url, self._tokens, self._session = str(URL(settings.url)).rstrip("/"), tokens, session
        self.repo = f"/repos/{settings.repo}"
        self._tls = forge_context(security)
        self.clock = ForgeClock()
        # Unknown until the settings have been read.
        self.version = ""
        self.identity: Identity | None = None

    def is_own(self, repository: Identity) -> bool:
        if own := self.identity:
            return (repository.id, repository.created_at) == (own.id, own.created_at)
        return f"/repos/{repository.full_name}".casefold() == self.repo.casefold()

    async def send(self, method: str, path: str, body: object = None) -> bytes:
        try:
            headers = {"Authorization": f"token {self._tokens.own(TOKEN_FILE)}"}
        except TollgateError as error:
            raise ForgeError(str(error)) from None
        url, sent_at = URL(f"{self._url}/api/v1{path}", encoded=True), time.time()
        try:
            async with self._session.request(
                method,
                url,
                json=body,
                headers=headers,
                ssl=self._tls,
                proxy=proxy_for(url),
                timeout=TIMEOUT,
                allow_redirects=False,
            ) as response:
                reply = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise ForgeError(f"Gitea at {self._url} does not answer: {str(error) or 'timed out'}") from None
        if response.status >= 300:
            said = response.reason
            with contextlib.suppress(msgspec.DecodeError):
                said = msgspec.json.decode(reply, type=_Complaint).message[:300] or said
            if moved := response.headers.get("Location"):
                said = f"it is at {moved} now, so correct `url` or `repo` under [gitea]"
            why = f"Gitea refused {method} {url.path} with {response.status}: {said}"
            raise Moved(why, response.status, moved) if moved else ForgeRefused(why, response.status)
        self.clock.note(response.headers, sent_at)
        return reply

    async def get(self, path: str, kind: type[T]) -> T:
        return _decode(await self.send("GET", path), kind, path)

    async def find(self, path: str, kind: type[T], within: str = "") -> T | None:
        """None if there is no such thing."""
        return await self.unless_refused(lambda: self.get(path, kind), 404, within=within)

    async def unless_refused(
        self, read: Callable[[], Awaitable[T]], *codes: int, within: str = ""
    ) -> T | None:
        """None if it is refused with one of these codes, while the repository and `within` answer."""
        # An outage may end between a refusal and the answer that confirms it.
        for _ in range(2):
            try:
                return await read()
            except ForgeRefused as error:
                await self.confirm(error, *codes)
            if within:
                await self.send("GET", within)
        return None

    async def confirm(self, refusal: ForgeRefused, *codes: int) -> None:
        """Raises unless the refusal has one of these codes and is about the thing that was asked for.

        A repository that the token can no longer see answers 404 to everything, and so may a proxy while
        Gitea is down. That must not pass for a deleted pull request or a lack of rights.
        """
        if refusal.code not in codes:
            raise refusal
        await self.send("GET", self.repo)

    async def all(self, path: str, kind: type[list[Item]]) -> list[Item]:
        """The list in one reply."""
        reply = await self.send("GET", path)
        return [] if reply.strip() == b"null" else _decode(reply, kind, path)

    @property
    def pages_every_list(self) -> bool:
        """Version 1.25 sends all of a list if no page is named. Later ones send only the first page."""
        return not self.version.startswith("1.25.")

    async def filtered(self, path: str, kind: type[list[Item]], empty_pages: int = EMPTY_PAGES) -> list[Item]:
        """A list that Gitea filters after cutting it into pages, so that an empty page is not its end."""
        if not self.pages_every_list:
            return await self.all(path, kind)
        found, empty = list[Item](), 0
        for page in _pages(path, PAGE):
            found += (items := await self.all(page, kind))
            if (empty := 0 if items else empty + 1) == empty_pages:
                break
        return found

    async def paged(
        self, path: str, kind: type[T], items: Callable[[T], list[Item] | None], size: int = PAGE
    ) -> AsyncIterator[Item]:
        """Reads up to the first empty page: a short one is not the last, if the server's limit is lower."""
        for page in _pages(path, size):
            if not (found := items(await self.get(page, kind))):
                return
            for item in found:
                yield item


def _pages(path: str, size: int) -> Iterator[str]:
    for page in range(1, MOST_PAGES):
        yield f"{path}{'&' if '?' in path else '?'}page={page}&limit={size}"
    raise ForgeError(f"Gitea's list at {path} does not end")


def _decode(reply: bytes, kind: type[T], path: str) -> T:
    try:
        return msgspec.json.decode(reply, type=kind)
    except msgspec.DecodeError as error:
        if reply[:1] in (b"", b"[", b"{") and not isinstance(error, msgspec.ValidationError):
            raise Unwritable(f"Gitea could not write its reply to {path}") from None
        raise ForgeError(f"the reply to {path} is not Gitea 1.25's: {error}") from None
