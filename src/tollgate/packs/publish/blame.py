"""Decides when trouble with another server becomes the fault of the change that leads there.

Blaming at once fails good changes in every short outage, and never blaming lets one change hold the queue.

    what happens                       origin's host, or one main needs    listed host     any other host
    it lacks an LFS object             a minute                            a minute        a minute
    it has no such repository          a minute, if it serves main's       ten minutes     a minute
    it refuses access                  never                               never           a minute
    it is down                         ten minutes, if it serves main's    ten minutes     ten minutes
    one answer takes too long          an hour                             an hour         ten minutes

A listed host was shown the operator's login, which may be why it refuses. If the gate keeps its login from a
repository, a refusal counts as "no such repository". What main itself needs is never a change's fault, but
for a missing LFS object.
"""

import asyncio
import contextlib
import socket
import time
import urllib.request
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.wording import duration
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.addresses import Address
from tollgate.runtime.logins import host_of, read_logins
from tollgate.runtime.tokens import Tokens

REFUSAL_SECONDS = 60.0
OUTAGE_SECONDS = 600.0
# These limit one request, however steadily its answer trickles in.
STRANGERS_ANSWER_SECONDS, ANSWER_SECONDS = 600.0, 3600.0
# A retry comes this soon. Of a longer time between two failed tries only a little counts, since the server
# may have been well for the rest.
RETRY_GAP_SECONDS = 45.0
LONGEST_GAP_SECONDS = 20.0
# Trouble that no change can be blamed for is shown as an outage once it has lasted this long.
SHOWN_AFTER_SECONDS = 5.0
# Retries come sooner than this, so an outage that no try has met for so long no longer matters.
FORGOTTEN_AFTER_SECONDS = 120.0
KEPT_TROUBLES = 1024
# A try that took this long to fail met a silent server. It counts as an outage of at most a minute, in case
# it was a long download.
SILENCE_SECONDS, LONGEST_SILENCE_SECONDS = 10.0, 60.0
PROBE_SECONDS = 2.0

Service = Literal["git", "lfs"]


class Down(Unavailable):
    """The server gave no usable answer."""


class Refused(Unavailable):
    """The server answered, and said no."""


class Denied(Refused):
    """It does not take the login, or wants one."""


class NoRepository(Refused):
    """Hosts say this too of one that the login may not read."""


class NoObject(Refused):
    """The LFS server serves the repository, and lacks this object."""

    def __init__(self, message: str, oid: str) -> None:
        super().__init__(message)
        self.oid = oid


class NeededServer(NamedTuple):
    """A server that a clone would ask."""

    address: Address
    service: Service
    # Raises unless it serves the gate now.
    probe: Callable[[], Awaitable[object]]


class Lasted(NamedTuple):
    """How long a trouble has lasted, for the next leader."""

    key: tuple[str, Service, str]
    seconds: float
    refused_seconds: float


@dataclass(slots=True)
class _Trouble:
    seen_at: float
    seconds: float = 0.0
    # Since the last failure that was not a refusal.
    refused_seconds: float = 0.0
    # Whether main needs its host. None until that has been asked.
    is_mains: bool | None = None
    # The last error, if only the operator can end the trouble.
    outage: str | None = None
    # Why the last try blamed the change, if it took long to find that out.
    slow_verdict: str | None = None


class Blame:
    def __init__(self, tokens: Tokens, main_needs: Callable[[], Awaitable[Sequence[NeededServer]]]) -> None:
        self._tokens = tokens
        self._main_needs = main_needs
        # A trouble goes by address, service and missing object. The longest unseen is first.
        self._troubles: dict[tuple[str, Service, str], _Trouble] = {}
        # These are the troubles that a download has met.
        self._undelivered: set[tuple[str, Service, str]] = set()
        # Until when each that took too long counts as doing so again, and the verdict.
        self._too_slow: dict[tuple[str, Service], tuple[float, str]] = {}

    @property
    def outage(self) -> str | None:
        """The latest trouble that will never be a change's fault."""
        since = time.monotonic() - FORGOTTEN_AFTER_SECONDS
        recent = (each for each in reversed(self._troubles.values()) if each.seen_at > since)
        return next((each.outage for each in recent if each.outage), None)

    @property
    def lasted(self) -> list[Lasted]:
        since = time.monotonic() - OUTAGE_SECONDS
        recent = ((key, each) for key, each in self._troubles.items() if each.seen_at > since)
        return [Lasted(key, each.seconds, each.refused_seconds) for key, each in recent]

    def resume(self, lasted: Sequence[Lasted]) -> None:
        """Goes on from an earlier leader's count."""
        for key, seconds, refused_seconds in lasted:
            self._troubles[key] = _Trouble(time.monotonic(), seconds, refused_seconds)

    @contextlib.asynccontextmanager
    async def asking(self, need: NeededServer, *, confirms: bool = False) -> AsyncIterator[None]:
        """Turns Down or Refused into Unbuildable, once it is the change's fault.

        A server that `confirms` its content may still fail to deliver it, so that ends no such trouble.
        """
        address, service = need.address, need.service
        key = str(address), service, ""
        await self._repeat_verdict(need)
        began = time.monotonic()
        try:
            async with self._within_time(need):
                yield
        except (Down, Refused) as error:
            cause = _explained(address, await _sharpened(address, error))
            if not confirms:
                self._undelivered.add(key)
            raise await self._judge(address, service, cause, began) from None
        self._undelivered &= self._troubles.keys() - (set() if confirms else {key})
        if key not in self._undelivered:
            self._troubles.pop(key, None)

    @contextlib.asynccontextmanager
    async def _within_time(self, need: NeededServer) -> AsyncIterator[None]:
        key, began = (str(need.address), need.service), time.monotonic()
        self._too_slow = {each: found for each, found in self._too_slow.items() if found[0] > began}
        if key in self._too_slow:
            raise Unbuildable(self._too_slow[key][1])

        async def stop_when_overdue() -> None:
            await asyncio.sleep(STRANGERS_ANSWER_SECONDS)
            while not await self._is_overdue(need, began):
                await asyncio.sleep(STRANGERS_ANSWER_SECONDS)
            limit.reschedule(asyncio.get_running_loop().time())

        try:
            async with asyncio.timeout(None) as limit:
                watch = asyncio.create_task(stop_when_overdue())
                try:
                    yield
                finally:
                    watch.cancel()
        except TimeoutError:
            if not limit.expired():
                raise
            verdict = (
                f"{need.address} was still answering one request after {duration(time.monotonic() - began)}"
            )
            # A change fails only after several tries, and each would take as long.
            self._too_slow[key] = time.monotonic() + OUTAGE_SECONDS, verdict
            raise Unbuildable(verdict) from None

    async def _is_overdue(self, need: NeededServer, began: float) -> bool:
        with contextlib.suppress(Unavailable):
            if need.address.url and not _is_among(
                need.address, need.service, needs := await self._main_needs()
            ):
                is_strangers = not (need.address.trusted or _on_host(need.address, needs))
                return is_strangers or time.monotonic() - began >= ANSWER_SECONDS
        return False

    async def _repeat_verdict(self, need: NeededServer) -> None:
        """A change fails only after several tries, and each would wait for a silent server to time out."""
        trouble = self._troubles.get((str(need.address), need.service, ""))
        if trouble and trouble.slow_verdict and time.monotonic() < trouble.seen_at + FORGOTTEN_AFTER_SECONDS:
            verdict = Unbuildable(trouble.slow_verdict)
            try:
                with contextlib.suppress(TollgateError):
                    await asyncio.wait_for(need.probe(), PROBE_SECONDS)
            except TimeoutError:
                raise verdict from None

    async def _judge(
        self, address: Address, service: Service, error: Down | Refused, began: float
    ) -> Exception:
        if not address.url:
            return Unbuildable(str(error)) if isinstance(error, Refused) else error
        trouble = self._note((str(address), service, getattr(error, "oid", "")), error, began)
        if isinstance(error, Refused) and (problem := read_logins(self._tokens).problem):
            trouble.outage = f"{problem}. So the gate can't tell why {error}"
            return Unavailable(trouble.outage)
        if isinstance(error, Denied) and address.trusted:
            # Only the operator can renew the login.
            trouble.outage = str(error) if trouble.seconds >= SHOWN_AFTER_SECONDS else None
            return error
        refuses = isinstance(error, Refused) and trouble.refused_seconds >= REFUSAL_SECONDS
        is_overdue = refuses or trouble.seconds >= OUTAGE_SECONDS
        # What is missing may yet prove to be the change's fault, on any host.
        is_missing = isinstance(error, NoObject) or (isinstance(error, NoRepository) and not is_overdue)
        trouble.outage = None if is_missing else await self._outage_of_main(address, error, trouble)
        if not (is_overdue and await self._is_the_changes(address, service, error, trouble)):
            return error
        trouble.outage = None
        verdict = f"{error} (tried for {duration(trouble.seconds)})"
        trouble.slow_verdict = verdict if trouble.seen_at - began >= SILENCE_SECONDS else None
        return Unbuildable(verdict)

    def _note(self, key: tuple[str, Service, str], error: Down | Refused, began: float) -> _Trouble:
        now = time.monotonic()
        silence = min(now - began, LONGEST_SILENCE_SECONDS) if isinstance(error, Down) else 0.0
        trouble = self._troubles[key] = self._troubles.pop(key, _Trouble(now - silence))
        is_retry = began - trouble.seen_at <= RETRY_GAP_SECONDS
        seconds = now - trouble.seen_at if is_retry else now - began + LONGEST_GAP_SECONDS
        trouble.seen_at, trouble.slow_verdict = now, None
        trouble.seconds += seconds
        trouble.refused_seconds = trouble.refused_seconds + seconds if isinstance(error, Refused) else 0.0
        if len(self._troubles) > KEPT_TROUBLES:
            del self._troubles[next(iter(self._troubles))]
        return trouble

    async def _outage_of_main(self, address: Address, error: Exception, trouble: _Trouble) -> str | None:
        if trouble.is_mains is None and trouble.seconds >= SHOWN_AFTER_SECONDS:
            try:
                trouble.is_mains = bool(_on_host(address, await self._main_needs()))
            except Unavailable as mains_own:
                return str(mains_own)
        return str(error) if trouble.is_mains else None

    async def _is_the_changes(
        self, address: Address, service: Service, error: Down | Refused, trouble: _Trouble
    ) -> bool:
        """Whether a trouble that has lasted one of the two limits is the change's fault."""
        if isinstance(error, NoObject):
            return True
        on_host = _on_host(address, await self._main_needs())
        if not on_host:
            return not address.trusted or trouble.seconds >= OUTAGE_SECONDS
        peers = [need for need in on_host if need.service == service]
        is_down_for_long = isinstance(error, Down) and trouble.seconds >= OUTAGE_SECONDS
        if not (isinstance(error, NoRepository) or is_down_for_long) or _is_among(address, service, peers):
            return False
        # A host may have no LFS server at all. If main needs none there, git shows that the login works.
        for need in peers or on_host:
            with contextlib.suppress(TollgateError):
                await need.probe()
                return True
        return False


def _is_among(address: Address, service: Service, needs: Sequence[NeededServer]) -> bool:
    same = (need.address for need in needs if need.service == service)
    return any(
        (each.repository or str(each)) == (address.repository or str(address))
        and _site(each) == _site(address)
        for each in same
    )


def _site(address: Address) -> object:
    return address.url and host_of(address.url)


def _explained(address: Address, error: Down | Refused) -> Down | Refused:
    if not (address.unlisted and address.url) or isinstance(error, NoObject):
        return error
    line = str(address.url.with_user(None)).rstrip("/").removesuffix("/info/lfs")
    why = f"{address} refuses access" if isinstance(error, Denied) else str(error)
    return (Down if isinstance(error, Down) else NoRepository)(
        f"the gate signs in only where main or its operator says. If this repository is private, an operator"
        f" must add the line {line} to {address.unlisted}. Without a login, {why}"
    )


def _on_host(address: Address, needs: Sequence[NeededServer]) -> list[NeededServer]:
    assert address.url
    return [need for need in needs if need.address.url and host_of(need.address.url) == host_of(address.url)]


async def _sharpened(address: Address, error: Down | Refused) -> Down | Refused:
    """A misspelt host is not a server that is down. But behind a proxy, no outside name may be known."""
    if isinstance(error, Down) and address.url and not urllib.request.getproxies().keys() - {"no"}:
        try:
            await asyncio.get_running_loop().getaddrinfo(address.url.raw_host, None)
        except socket.gaierror as answer:
            if answer.errno == socket.EAI_NONAME:
                return Refused(f"there is no host named {address.url.host}: {error}")
    return error
