"""The webhooks that GitHub failed to deliver. It never sends one again, but lists them for three days."""

import contextlib
import math
import time

from tollgate.forge.github import wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.interface import ForgeRefused, Pull
from tollgate.runtime.tasks import both

PATH = "/app/hook/deliveries"
PAGE = 100
# GitHub says that a delivery may take a few minutes to be listed.
LAG_SECONDS = 1800
# What the others tell of can still be read from the pull request.
_ERASING = {
    ("issue_comment", "edited"),
    ("issue_comment", "deleted"),
    ("pull_request_review", "edited"),
    ("pull_request", "synchronize"),
}


class Deliveries:
    def __init__(self, api: GitHubApi) -> None:
        self._api = api
        # By id, when each recent failure happened, so that it is read once.
        self._seen: dict[int, float] = {}
        # Each is kept with the time of its reading. A later call's `since` shows that it was taken.
        self._untaken: dict[int, tuple[float, wire.Delivery | None]] = {}
        # When the last webhook came for each pull request. What came before this leader is an outage window.
        self._arrivals: dict[int, float] = {}
        self._began_at, self._has_log = time.time(), False

    def note_arrival(self, delivery: wire.Delivery) -> int:
        """Returns the pull request that it is about, or 0."""
        issue, repository = delivery.issue, delivery.repository
        subject = delivery.pull_request or (issue if issue and issue.pull_request else None)
        if not (subject and repository and self._api.is_own(repository.full_name)):
            return 0
        self._arrivals[subject.number] = time.time()
        return subject.number

    def is_awaited(self, pull: Pull, seconds: float) -> bool:
        """Whether it has changed within that time, and no event, webhook or listed failure is as recent."""
        clock, changed_at = self._api.clock, pull.reading.updated_at.timestamp()
        heard_at = clock.latest(self._arrivals.get(pull.number, self._began_at))
        known_until = max(heard_at, *self._seen.values(), *(each.at + 1 for each in pull.events), 0)
        return (
            self._has_log and known_until < changed_at and clock.earliest(time.time()) < changed_at + seconds
        )

    async def failed(self, since: float) -> list[wire.Delivery]:
        """Those that were not yet listed at that moment."""
        self._seen = {id: at for id, at in self._seen.items() if at >= since - LAG_SECONDS}
        self._untaken = {id: each for id, each in self._untaken.items() if each[0] >= since - 1}
        self._arrivals = {each: at for each, at in self._arrivals.items() if at > time.time() - LAG_SECONDS}
        try:
            # The filter takes codes from 400 to 599, and GitHub does not say which a failed connection gets.
            filtered, latest = await both(
                self._unseen("status=failure&", since), self._unseen("", since, PAGE)
            )
            self._has_log = True
            # Oldest first, so that an error leaves none unread behind those that have been seen.
            for attempt in reversed((latest | filtered).values()):
                if (attempt.event, attempt.action) in _ERASING:
                    payload = await self._payload(attempt.id)
                    self._untaken[attempt.id] = self._api.clock.latest(time.time()), payload
                self._seen[attempt.id] = attempt.delivered_at.timestamp()
        except ForgeRefused as error:
            await self._require_gone(error)
            self._has_log = False
        return [payload for _, payload in self._untaken.values() if payload]

    async def _payload(self, id: int) -> wire.Delivery | None:
        try:
            return (await self._api.as_app(f"{PATH}/{id}", wire.Attempt)).request.payload
        except ForgeRefused as error:
            await self._require_gone(error)
            return None

    async def _require_gone(self, error: ForgeRefused) -> None:
        """The App has no webhook, or a delivery has just expired. A proxy may answer 404 to everything."""
        if error.code != 404:
            raise error
        await self._api.get(self._api.repo, wire.Numbered)

    async def _unseen(self, query: str, since: float, most: float = math.inf) -> dict[int, wire.Attempt]:
        """Latest first. It stops at a page's worth of known ones, for a gate that no webhook reaches."""
        found, listed, known = dict[int, wire.Attempt](), 0, 0
        listing = self._api.list_as_app(f"{PATH}?{query}per_page={PAGE}", wire.Attempt)
        async with contextlib.aclosing(listing):
            async for attempt in listing:
                if attempt.delivered_at.timestamp() < since - LAG_SECONDS:
                    break
                is_new = attempt.id not in self._seen and not 200 <= attempt.status_code < 300
                if is_new:
                    found[attempt.id] = attempt
                listed, known = listed + 1, 0 if is_new else known + 1
                if listed == most or known == PAGE:
                    break
        return found
