"""An approver who signed in may withdraw or retry only the changes that they wrote or approved."""

from dataclasses import dataclass

from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.model import Change
from tollgate.core.owners import approvers_of, caseless, owners_on_record
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.tokens import Caller, Forbidden


@dataclass
class Owners:
    _mirror: Mirror
    _archive: Archive
    _history: HistoryQueries

    async def objection(self, caller: Caller, change: Change) -> Forbidden | None:
        names = caller.known_as
        if caller.right == "admin" or not names or await self._owns(names, change):
            return None
        return Forbidden(
            f"{caller.name} neither wrote nor approved change {change.id}: ask someone who did, or an admin"
        )

    async def _owns(self, names: frozenset[str], change: Change) -> bool:
        if names & owners_on_record(change):
            return True
        if change.author_address is None and await self._fetch_authors_address(change) in names:
            return True
        # A retry is a new change, of a commit that others have approved.
        await self._history.require_changes_from(1)
        ids = (await self._history.attempts(change.commit)).ids
        earlier = await self._archive.changes([id for id in ids if id < change.id])
        return any(names & approvers_of(each) for each in earlier)

    async def _fetch_authors_address(self, change: Change) -> str | None:
        is_gone = await self._mirror.fetch([change.commit])
        return None if is_gone else caseless(self._mirror.objects.author_address_of(change.commit))
