"""A host may serve fetches from replicas that lag, or copy refs one by one. Only pushes reach its primary.

So a fetch that shows anything but what this leader already knows is believed only if the primary agrees.
"""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple

from tollgate.git.mirror.fetcher import NotOnOrigin
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.push import values_for_a_push

# How long one read waits for the host's fetches to show what it has taken.
CATCH_UP_SECONDS = 5.0
POLL_SECONDS = 0.25
# The same for the check of a host, which has no later turn.
CHECK_SECONDS = 15.0


class Lagging(OriginDown):
    """Pushing again would only give the replicas more to copy."""


class Tips(NamedTuple):
    main: str
    fence: str | None


class Replicas:
    def __init__(self, mirror: Mirror, is_set_back: Callable[[str | None], bool]) -> None:
        """`is_set_back` says whether a fence, or the lack of one, is older than this leader's own."""
        self._mirror, self._is_set_back = mirror, is_set_back
        # These are the tips that were last believed or pushed.
        self._known: Tips | None = None
        self._has_pushed_unseen = False
        # Whether the last fetch was older than that.
        self.lag = False

    def push_begins(self) -> None:
        self._has_pushed_unseen = True

    def pushed(self, fence: str | None, main: str | None) -> None:
        assert self._known
        self._know(Tips(main or self._known.main, fence))

    async def refresh(self, *, pins: bool) -> Tips:
        """With `pins`, it waits until a fetch is current. Without, the primary's word is enough."""
        deadline = time.monotonic() + CATCH_UP_SECONDS
        while True:
            main = await self._mirror.refresh(pins=pins)
            shown, self.lag = Tips(main.commit, self._mirror.ref(self._mirror.fence_ref)), False
            if self._believes(shown):
                return self._know(shown)
            taken, is_late = await self._ask_primary(shown), time.monotonic() >= deadline
            if taken == shown:
                # The list of refs that a push is shown may lag too. If it does, the repair's lease fails.
                if is_late or not (shown.fence and self._is_set_back(shown.fence)):
                    return self._know(shown)
            elif taken == self._known:
                self._mirror.has_lagged = True
                if not pins and all(map(self._mirror.has, filter(None, taken))):
                    self.lag = True
                    return self._know(taken)
            elif taken.fence == shown.fence and await self._has_only_gained(shown):
                # Pushes from outside may follow each other faster than the replica does.
                return self._know(shown)
            if is_late:
                raise Lagging("the origin's fetches lag behind its pushes: waiting for them to catch up")
            await asyncio.sleep(POLL_SECONDS)

    async def peek_fence(self) -> str | None:
        """Returns the origin's fence right now.

        The primary lists all its refs, so it is asked only on a host that has lagged.
        """
        mirror = self._mirror
        if not mirror.has_lagged:
            return await mirror.peek_fence()
        fence = (await values_for_a_push(mirror, [mirror.fence_ref])).get(mirror.fence_ref)
        if fence and not mirror.has(fence):
            raise Lagging("the origin's fence has moved, and is being read: try again")
        return fence

    def _believes(self, shown: Tips) -> bool:
        return shown == self._known and not self._has_pushed_unseen

    def _know(self, tips: Tips) -> Tips:
        self._known, self._has_pushed_unseen = tips, False
        return tips

    async def _ask_primary(self, shown: Tips) -> Tips:
        mirror = self._mirror
        try:
            values = await values_for_a_push(mirror, [mirror.branch, mirror.fence_ref])
        except OriginDown:
            # A coordinator that can't push must still follow main, though never backwards.
            if self._is_set_back(shown.fence) or not await self._holds_known_main(shown):
                raise
            return shown
        return Tips(values.get(mirror.branch, ""), values.get(mirror.fence_ref))

    async def _has_only_gained(self, shown: Tips) -> bool:
        if not self._known or shown.main == self._known.main or self._is_set_back(shown.fence):
            return False
        return await self._holds_known_main(shown)

    async def _holds_known_main(self, shown: Tips) -> bool:
        if not (known := self._known):
            return True
        return self._mirror.has(known.main) and await self._mirror.ancestry.holds(shown.main, known.main)


async def fetch_just_pushed(mirror: Mirror, commit: str) -> None:
    """Raises what is wrong with it. On a host that has lagged, it gets time to reach the replica."""
    deadline = time.monotonic() + (CATCH_UP_SECONDS if mirror.has_lagged else 0)
    while problem := (await mirror.fetch([commit])).get(commit):
        if not isinstance(problem, NotOnOrigin) or time.monotonic() >= deadline:
            raise problem
        await asyncio.sleep(POLL_SECONDS)


async def until_shown(mirror: Mirror, ref: str, commit: str) -> bool:
    """Whether fetches come to show what was just pushed."""
    deadline = time.monotonic() + CHECK_SECONDS
    while await mirror.peek(ref) != commit:
        if time.monotonic() >= deadline:
            return False
        await asyncio.sleep(POLL_SECONDS)
    return True
