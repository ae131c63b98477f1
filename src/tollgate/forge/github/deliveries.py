"""The webhooks that GitHub failed to deliver. It never sends one again, but lists them for three days."""

import contextlib

from tollgate.forge.github import wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.interface import ForgeRefused

PATH = "/app/hook/deliveries"
# What the others tell of can still be read from the pull request.
_ERASING = {("issue_comment", "edited"), ("issue_comment", "deleted"), ("pull_request", "synchronize")}


class Deliveries:
    def __init__(self, api: GitHubApi) -> None:
        self._api = api
        # By id, so that neither the next listing nor one that was cut short has them read again.
        self._read: dict[int, wire.Delivery | None] = {}

    async def failed(self, since: float) -> list[wire.Delivery]:
        ids = []
        try:
            listing = self._api.list_as_app(f"{PATH}?status=failure&per_page=100", wire.Attempt)
            async with contextlib.aclosing(listing):
                async for attempt in listing:
                    if attempt.delivered_at.timestamp() < since:
                        break
                    if (attempt.event, attempt.action) in _ERASING:
                        ids.append(attempt.id)
            for id in ids:
                if id not in self._read:
                    self._read[id] = (await self._api.as_app(f"{PATH}/{id}", wire.Attempt)).request.payload
        except ForgeRefused as error:
            # The App has no webhook, or the oldest has just expired.
            if error.code != 404:
                raise
            await self._api.get(self._api.repo, wire.Numbered)
        self._read = {id: self._read[id] for id in ids if id in self._read}
        return [*filter(None, self._read.values())]
