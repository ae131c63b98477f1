"""Keeps the gate's calls within GitHub's limits. Every time is by GitHub's own clock."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator, Mapping
from email.utils import parsedate_to_datetime
from enum import IntEnum
from typing import Literal

from gidgethub.sansio import RateLimit

from tollgate.forge.interface import Deferred, ForgeError

HOUR = 3600
LIMITED = "the gate has reached one of GitHub's limits, so pull requests are served late"
Resource = Literal["core", "graphql"]


class Need(IntEnum):
    """The lower gives way first."""

    MINOR = 0
    PROGRESS = 1
    VITAL = 2


# Each `Need` has its own limit. GitHub allows 500 created items an hour and 80 a minute, and 180 writes a
# minute to one endpoint.
CREATED_AN_HOUR = (420, 460, 500)
CREATED_A_MINUTE = (50, 65, 75)
WRITES_A_MINUTE = (100, 130, 160)
# GitHub also limits the calls in a minute. An even pace keeps to that across a failover too.
SECONDS_A_QUERY, QUERY_BURST_SECONDS = 60 / 750, 3
# Minor calls may bring the use of a quota up to this share, evenly over its hour, from a small head start.
MINOR_SHARE, HEAD_START = 0.45, 0.1
PROGRESS_SHARE = 0.5
# Looks at single pull requests leave the rest of the points to landings, and to the listings that those need.
LOOK_SHARE = 0.85
# GitHub allows 60 s of query time a minute, and gives up on a query after 10 s.
BUSY_SHARE, BUSY_BURST_SECONDS, LONGEST_QUERY_SECONDS = 0.7, 10, 10
MOST_LOOKS_AT_ONCE = 4


class Limits:
    def __init__(self) -> None:
        self._skew = 0.0
        # An Enterprise Server has no limits unless its admins set them, and then it names none.
        self._quotas: dict[Resource, RateLimit] = {}
        self._created: deque[float] = deque()
        self._written: deque[float] = deque()
        self._quiet_until = self._next_query = self._busy_until = 0.0
        self._looks = asyncio.Semaphore(MOST_LOOKS_AT_ONCE)

    @property
    def now(self) -> float:
        return time.time() + self._skew

    def used(self, resource: Resource) -> int:
        quota = self._quotas.get(resource)
        return 0 if quota is None else quota.limit - quota.remaining

    def has_room(self, resource: Resource, need: Need) -> bool:
        evenly = MINOR_SHARE * min(1, HEAD_START + 1 - self._seconds_left(resource) / HOUR)
        return self._is_under(resource, (evenly, PROGRESS_SHARE, 1)[need])

    def require_welcome(self, resource: Resource | None) -> None:
        """Just before each request, as a refusal may have come while it waited for its turn."""
        if self.now < self._quiet_until:
            raise ForgeError("GitHub has asked the gate to slow down, so it waits before it calls again")
        if resource and not self._is_under(resource, 1):
            raise ForgeError(LIMITED)

    @contextlib.asynccontextmanager
    async def turn_for_a_look(self) -> AsyncIterator[None]:
        """Anyone can cause looks, and a new leader has hundreds. So they alone wait, and give way."""
        async with self._looks:
            while self._quotas and (seconds := self._busy_until - time.monotonic()) > 0:
                await asyncio.sleep(seconds)
            if not self._is_under("graphql", LOOK_SHARE):
                raise ForgeError(
                    "the rest of GitHub's quota is kept for landings, so pull requests are served late"
                )
            yield

    def admit(self, resource: Resource, need: Need, *, writes: bool, creates: bool) -> None:
        """Raises unless the call may be made now."""
        self.require_welcome(None)
        counts = [
            (writes, self._written, 60, WRITES_A_MINUTE),
            (creates, self._created, 60, CREATED_A_MINUTE),
            (creates, self._created, HOUR, CREATED_AN_HOUR),
        ]
        crowded = any(adds and self._within(times, span) >= most[need] for adds, times, span, most in counts)
        if not self.has_room(resource, need) or (self._quotas and crowded):
            raise (ForgeError if need == Need.VITAL else Deferred)(LIMITED)
        if writes:
            self._written.append(self.now)
        if creates:
            self._created.append(self.now)

    def query_delay(self) -> float:
        """Counts a query, and gives the seconds that it should wait."""
        now = time.monotonic()
        self._next_query = max(self._next_query, now - QUERY_BURST_SECONDS) + SECONDS_A_QUERY
        return max(0, self._next_query - now) if self._quotas else 0

    def note_query_time(self, seconds: float) -> None:
        now, cost = time.monotonic(), min(seconds, LONGEST_QUERY_SECONDS) / BUSY_SHARE
        self._busy_until = min(max(self._busy_until, now - BUSY_BURST_SECONDS) + cost, now + 60)

    def note(self, resource: Resource | None, status: int, headers: Mapping[str, str], body: bytes) -> None:
        """`resource` is None for a call of the App itself, which has a quota of its own."""
        if "date" in headers:
            self._skew = parsedate_to_datetime(headers["date"]).timestamp() - time.time()
        quota = RateLimit.from_http(headers)
        if quota is not None and resource:
            self._quotas[resource] = quota
        # On GraphQL a refusal can come with 200.
        opening = body[:300].lower()
        refused = status in (403, 429) or opening.startswith((b'{"errors"', b'{"data":null'))
        if (wait := headers.get("retry-after", "")).isdigit():
            self._quiet_until = self.now + int(wait) + 1
        elif refused and (status == 429 or b"rate limit" in opening) and (quota is None or quota.remaining):
            self._quiet_until = self.now + 61

    def _seconds_left(self, resource: Resource) -> float:
        quota = self._quotas.get(resource)
        return 0 if quota is None else quota.reset_datetime.timestamp() - self.now

    def _is_under(self, resource: Resource, share: float) -> bool:
        return self._seconds_left(resource) <= 0 or self.used(resource) < self._quotas[resource].limit * share

    def _within(self, times: deque[float], seconds: float) -> int:
        while times and times[0] < self.now - HOUR - 2:
            times.popleft()
        # GitHub's clock is known to the second.
        return sum(each >= self.now - seconds - 2 for each in times)
