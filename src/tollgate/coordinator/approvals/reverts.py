"""Turns a request to revert a merged change into an approval like any other."""

import asyncio
import itertools

from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import Conflict, NotFound
from tollgate.coordinator.approvals.past_changes import PastChanges
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.kept_commits import KeptCommits
from tollgate.core.model import REVERT_KEY_PREFIX, Change
from tollgate.core.state import State
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.revert import write_revert
from tollgate.git.mirror.mirror import Main, Mirror

# A stacked change's parents are looked for among so many approvals before it.
NEIGHBOURS = 2000


class Reverts:
    def __init__(
        self,
        state: State,
        archive: Archive,
        history: HistoryQueries,
        assembler: Assembler,
        mirror: Mirror,
        merger: Merger,
        kept: KeptCommits,
    ) -> None:
        self._state, self._archive, self._history = state, archive, history
        self._assembler, self._mirror, self._merger, self._kept = assembler, mirror, merger, kept
        # Held until the approval is answered, so that two requests make one revert.
        self.lock = asyncio.Lock()

    async def last(self, change: Change) -> Change:
        if not (reverts := await self._reverts_of(change)):
            raise NotFound(f"nobody has asked to revert change {change.id}")
        return max(reverts, key=lambda each: each.id)

    async def prepare(self, change: Change, author: str, replaces: int | None) -> ApprovalRequest:
        """While a revert of it is queued, this repeats that approval.

        After one has ended, only a request that `replaces` it makes another. Any other may be a late copy.
        """
        if not change.has_merged:
            remedy = "withdraw it instead" if self._state.may_land(change) else "there is nothing to revert"
            raise Conflict(f"change {change.id} is {change.state}, not merged: {remedy}")
        reverts = await self._reverts_of(change)
        if queued := next((each for each in reverts if each.is_queued), None):
            return ApprovalRequest(commit=queued.commit, key=queued.key)
        main = self._assembler.require_main()
        if undoing := await self._in_force(reverts, main):
            raise Conflict(
                f"there is nothing to revert: change {undoing.id} has undone change {change.id}."
                " If that work is back, revert the change that brought it"
            )
        if reverts and replaces != (last := max(each.id for each in reverts)):
            raise Conflict(
                f"change {last} was to revert change {change.id}, and has ended. To revert it again,"
                f" send `replaces: {last}`, as `tollgate revert` does"
            )
        parents, on_record = await self._parents(change), self._assembler.on_record
        commit = await write_revert(self._mirror, self._merger, main, change, parents, on_record)
        await self._kept.require_room_for(commit)
        return ApprovalRequest(commit=commit, key=_key(change, len(reverts) + 1), author=author)

    async def _reverts_of(self, change: Change) -> list[Change]:
        """For each commit that was made to undo it, the latest approval, which may be a retry."""
        reverts = list[Change]()
        for attempt in itertools.count(1):
            if not (made := (await self._archive.by_keys([key := _key(change, attempt)])).get(key)):
                break
            await self._history.require_changes_from(made.id)
            reverts.append(await PastChanges(self._state, self._archive, self._history).latest(made))
        return reverts

    async def _in_force(self, reverts: list[Change], main: Main) -> Change | None:
        """One that main holds, and that has not been reverted in turn."""
        mirror = self._mirror
        for revert in reverts:
            is_held = mirror.has(revert.commit) and await mirror.ancestry.holds(main.history, revert.commit)
            if is_held and not await self._in_force(await self._reverts_of(revert), main):
                return revert
        return None

    async def _parents(self, change: Change) -> list[str]:
        """Before format 4, a change that came by a push from outside still covered its merged parents."""
        if not (below := set(change.covers[1:])):
            return []
        earlier = await self._archive.changes(range(max(1, change.id - NEIGHBOURS), change.id))
        return [each.commit for each in earlier if each.has_merged and each.commit in below]


def _key(change: Change, attempt: int) -> str:
    return f"{REVERT_KEY_PREFIX}{change.id}-{attempt}"
