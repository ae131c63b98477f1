"""Turns a request to revert a merged change into an approval like any other."""

import asyncio
import itertools

from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Conflict
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.model import Change
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.revert import write_revert
from tollgate.git.mirror.mirror import Mirror

# A stacked change's parents are looked for among so many approvals before it.
NEIGHBOURS = 2000


class Reverts:
    def __init__(self, archive: Archive, assembler: Assembler, mirror: Mirror, merger: Merger) -> None:
        self._archive, self._assembler, self._mirror, self._merger = archive, assembler, mirror, merger
        # Held until the approval is answered, so that two requests make one revert.
        self.lock = asyncio.Lock()

    async def prepare(self, change: Change, author: str) -> ApprovalRequest:
        """While a revert of it is queued, this repeats that approval."""
        if change.state != "merged":
            remedy = "withdraw it instead" if change.state == "queued" else "there is nothing to revert"
            raise Conflict(f"change {change.id} is {change.state}, not merged: {remedy}")
        for attempt in itertools.count(1):
            key = f"tollgate-revert-{change.id}-{attempt}"
            if not (earlier := (await self._archive.by_keys([key])).get(key)):
                break
            if earlier.state == "queued":
                return ApprovalRequest(commit=earlier.commit, key=key)
        parents, main = await self._parents(change), self._assembler.require_main()
        commit = await write_revert(self._mirror, self._merger, main, change, parents)
        return ApprovalRequest(commit=commit, key=key, author=author)

    async def _parents(self, change: Change) -> list[str]:
        """A change's `needs` forgets those that have merged."""
        if not (below := set(change.covers[1:])):
            return []
        earlier = await self._archive.changes(range(max(1, change.id - NEIGHBOURS), change.id))
        return [each.commit for each in earlier if each.state == "merged" and each.commit in below]
