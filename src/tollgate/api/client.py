"""A client of the API that outlasts a failover."""

import asyncio
import contextlib
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, Self

import aiohttp
import msgspec

from tollgate.base.errors import ClassFull, TollgateError, TooMany, Unavailable, Undated
from tollgate.runtime.net import client_session

# An event that the sender of a request knew of, and the status if that is too old to act on.
SEEN_HEADER = "Tollgate-Seen"
# A repeat has this too: the date of its first copy, which may have been carried out.
FIRST_SEEN_HEADER = "Tollgate-First-Seen"
# It is older than every order, so the gate only answers it with a date.
NO_DATE = "0"
# A field of a 503. The order is in force, and its confirmation only waits for a push that is under way.
BEHIND_A_PUSH = "behind_a_push"

# A request that is this late makes us ask whether its coordinator is alive at all.
SUSPECT_SECONDS = 0.5
PROBE_SECONDS = 1.0
ATTEMPT_SECONDS = 90.0
# More wait their turn, which costs none of their patience. These fill a leader's batches.
MOST_REQUESTS = 500
# An order that was held up by a landing has this long for a push of its own.
AFTER_A_PUSH_SECONDS = 10.0
# A gate that sends `Retry-After` is at work, so a request waits this long for its turn, even past patience.
LONGEST_TURN_SECONDS = 600.0
LONGEST_REST_SECONDS = 60
NO_ANSWER = (aiohttp.ClientError, TimeoutError)

Query = Mapping[str, str | int | None]


class Reply(NamedTuple):
    """One attempt's outcome. `status` is 0 if there was no answer: the request may still have been done."""

    url: str
    status: int
    body: bytes
    # What its `Retry-After` asks for.
    rest_seconds: int = 0

    def json(self) -> Any:
        try:
            return msgspec.json.decode(self.body)
        except msgspec.DecodeError:
            raise TollgateError(
                f"{self.url} answered {self.status} without JSON: is it a coordinator?"
            ) from None

    def result(self) -> Any:
        """The decoded answer. Raises `ApiError` for an error."""
        if self.status >= 300:
            raise ApiError(self)
        return self.json()

    @property
    def is_held(self) -> bool:
        """Its class has no place for it. It is for the caller to say whether to wait."""
        return self.status == ClassFull.status and self.is_gates_error and "class" in self.json()

    @property
    def definite(self) -> bool:
        if self.is_held or (
            self.status == TooMany.status and self.is_gates_error and "under_way" in self.json()
        ):
            return True
        return self.status not in (0, 408, 429, 502, 503, 504) and (self.status < 500 or self.is_gates_error)

    @property
    def is_gates_error(self) -> bool:
        """And not the page of a proxy in between."""
        with contextlib.suppress(TollgateError):
            return isinstance(body := self.json(), dict) and "error" in body
        return False

    @property
    def error(self) -> str:
        with contextlib.suppress(TollgateError, KeyError, TypeError):
            return str(self.json()["error"])
        return f"{self.url}: {self.status or 'no answer'}: {self.body[:200].decode(errors='replace')}"


class ApiError(TollgateError):
    def __init__(self, reply: Reply) -> None:
        super().__init__(reply.error)
        self.status = reply.status
        self.is_refusal = reply.status < 500 and reply.is_gates_error


class NoAnswer(Unavailable):
    """No coordinator could be reached."""


class Client:
    """Sends a request again, unchanged, after no answer or a 503, for up to `patience` seconds."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        tls_ca: str | None = None,
        patience: float = 20,
        *,
        dates_requests: bool = False,
    ) -> None:
        """`dates_requests` costs a round trip, and makes a copy harmless however late a proxy delivers it."""
        self.urls = [url.rstrip("/") for url in urls]
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        if dates_requests:
            self._headers[SEEN_HEADER] = NO_DATE
        self._patience = patience
        self._session = client_session(tls_ca)
        self._under_way = asyncio.Semaphore(MOST_REQUESTS)
        self._current: str | None = None
        self._probes: dict[str, asyncio.Task[bool]] = {}
        self._watches: dict[str, asyncio.Task[None]] = {}
        self._late = Counter[str]()
        # When a probe of each last ran out of time, and when each last answered a request.
        self._silent_at: dict[str, float] = {}
        self._heard_at = dict.fromkeys(self.urls, 0.0)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        await self._session.close()

    async def call(self, method: str, path: str, body: object = None, query: Query | None = None) -> Any:
        """The decoded answer. Raises `ApiError` for an error, and `Unavailable` when out of patience."""
        return (await self.request(method, path, body, query)).result()

    async def get(self, path: str, **query: str | int | None) -> Any:
        return await self.call("GET", path, query=query)

    async def request(
        self,
        method: str,
        path: str,
        body: object = None,
        query: Query | None = None,
        on_attempt: Callable[[Reply], None] = lambda reply: None,
    ) -> Reply:
        """The first definite answer, whatever its status."""
        async with self._under_way:
            return await self._until_definite(method, path, body, query or {}, on_attempt)

    async def _until_definite(
        self, method: str, path: str, body: object, query: Query, on_attempt: Callable[[Reply], None]
    ) -> Reply:
        deadline, last_turn = time.monotonic() + self._patience, time.monotonic() + LONGEST_TURN_SECONDS
        url = self._current = self._current or await self._first_alive()
        failures: list[Reply] = []
        of_a_repeat: dict[str, str] = {}
        inherited = self._headers.get(SEEN_HEADER)
        while True:
            sent_with = self._headers.get(SEEN_HEADER)
            reply = await self._attempt(url, method, path, body, query, self._headers | of_a_repeat)
            # An earlier request's date is outdated by that very order, which this one may mean to undo.
            was_outdated = sent_with == inherited and reply.status == Undated.status
            if sent_with and sent_with != NO_DATE and not was_outdated:
                of_a_repeat.setdefault(FIRST_SEEN_HEADER, sent_with)
            if reply.status == Undated.status and self._learns_from(reply, sent_with):
                continue
            on_attempt(reply)
            if reply.definite:
                self._current = url
                return reply
            if reply.rest_seconds and self._patience:
                if time.monotonic() >= (max(deadline, last_turn) if reply.is_gates_error else deadline):
                    raise Unavailable(reply.error)
                # Those that were refused together must not come back together.
                await asyncio.sleep(reply.rest_seconds * random.uniform(1, 2))
                if reply.is_gates_error:
                    deadline = max(deadline, min(time.monotonic() + self._patience, last_turn))
                    continue
            failures.append(reply)
            if reply.is_gates_error and reply.json().get(BEHIND_A_PUSH):
                deadline = max(deadline, time.monotonic() + AFTER_A_PUSH_SECONDS)
            rounds, partial_round = divmod(len(failures), len(self.urls))
            if not partial_round:
                if time.monotonic() >= deadline:
                    # A coordinator's own reason says more than a refused connection.
                    best = max(failures[-len(self.urls) :], key=lambda each: each.status)
                    raise (Unavailable if best.status else NoAnswer)(best.error)
                await asyncio.sleep(min(0.05 * rounds, 0.5))
            url = self.urls[(self.urls.index(url) + 1) % len(self.urls)]

    def _learns_from(self, undated: Reply, sent_with: str | None) -> bool:
        if undated.is_gates_error and "index" in undated.json():
            self._headers[SEEN_HEADER] = str(undated.json()["index"])
        return self._headers.get(SEEN_HEADER) != sent_with

    async def _attempt(
        self, url: str, method: str, path: str, body: object, query: Query, headers: Mapping[str, str]
    ) -> Reply:
        exchange = asyncio.create_task(self._exchange(url, method, path, body, query, headers))
        try:
            if not (await asyncio.wait([exchange], timeout=SUSPECT_SECONDS))[0]:
                with self._watching(url) as silence:
                    await asyncio.wait([exchange, silence], return_when=asyncio.FIRST_COMPLETED)
            return exchange.result() if exchange.done() else Reply(url, 0, b"it is paused or cut off")
        finally:
            exchange.cancel()

    @contextlib.contextmanager
    def _watching(self, url: str) -> Iterator[asyncio.Task[None]]:
        """Gives a task that ends once `url` does not answer. Late requests share it, so waiting is free."""

        async def until_silent() -> None:
            while await asyncio.shield(self._probe(url)):
                await asyncio.sleep(SUSPECT_SECONDS)

        if url not in self._watches or self._watches[url].done():
            self._watches[url] = asyncio.create_task(until_silent())
        self._late[url] += 1
        try:
            yield self._watches[url]
        finally:
            self._late[url] -= 1
            if not self._late[url]:
                self._watches.pop(url).cancel()

    async def _exchange(
        self, url: str, method: str, path: str, body: object, query: Query, headers: Mapping[str, str]
    ) -> Reply:
        try:
            async with (
                asyncio.timeout(ATTEMPT_SECONDS),
                self._session.request(
                    method,
                    url + path,
                    data=None if body is None else msgspec.json.encode(body),
                    params={name: value for name, value in query.items() if value is not None},
                    headers=headers,
                    allow_redirects=False,
                ) as response,
            ):
                self._heard_at[url] = time.monotonic()
                asked = response.headers.get(aiohttp.hdrs.RETRY_AFTER, "")
                rest = int(min(float(asked), LONGEST_REST_SECONDS)) if asked.isdecimal() else 0
                return Reply(url, response.status, await response.read(), rest)
        except NO_ANSWER as error:
            return Reply(url, 0, (str(error) or "timed out").encode())

    async def _first_alive(self) -> str:
        """Keeps the first request from waiting in a paused coordinator, which would act on it much later."""
        probes = {self._probe(url): url for url in self.urls} if len(self.urls) > 1 else {}
        while probes:
            done, _ = await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
            for probe in done:
                url = probes.pop(probe)
                if probe.result():
                    return url
        return self.urls[0]

    def _probe(self, url: str) -> asyncio.Task[bool]:
        """Whether `url` answers at all. Requests that wait on one coordinator share one probe."""

        async def answers() -> bool:
            # With nowhere else to go, a slow coordinator is worth waiting for.
            patient = 10 * PROBE_SECONDS
            silent = {each for each, at in self._silent_at.items() if time.monotonic() - at < 3 * patient}
            limit = PROBE_SECONDS if set(self.urls) - silent - {url} else patient
            try:
                async with asyncio.timeout(limit), self._session.get(f"{url}/healthz"):
                    return True
            except TimeoutError:
                # It is only busy. To send all our requests again, on new connections, would bury it.
                if time.monotonic() - self._heard_at[url] < limit:
                    return True
                self._silent_at[url] = time.monotonic()
                return False
            except NO_ANSWER:
                return False

        if url not in self._probes or self._probes[url].done():
            self._probes[url] = asyncio.create_task(answers())
        return self._probes[url]
