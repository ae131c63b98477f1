"""What one request has read of earlier changes, from the archive and the catalog. It reads each only once."""

from collections.abc import Collection, Sequence
from operator import attrgetter

from msgspec.structs import replace

from tollgate.coordinator.history.service import Attempts, HistoryQueries
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.appeals.work import known_name, name_approved_anew, replaced_by
from tollgate.core.model import Change
from tollgate.core.state import State
from tollgate.runtime.tasks import both


class PastChanges:
    def __init__(self, state: State, archive: Archive, history: HistoryQueries) -> None:
        self._state, self._archive, self._history = state, archive, history
        self._changes: dict[int, Change] = {}
        self._attempts: dict[str, Attempts] = {}
        # Each name of work maps to its latest approval, if it has one.
        self._versions: dict[str, Change | None] = {}

    async def catch_up(self, first: int) -> None:
        """Later answers tell of all that has ended by now, from that change on."""
        await self._history.require_changes_from(first)
        self._attempts.clear()
        self._versions.clear()

    async def read_around(self, changes: Collection[Change]) -> None:
        """In a few waits, reads all that may be asked about these changes and their parents."""
        parents = set[int]().union(*(each.needs for each in changes), (each.after or 0 for each in changes))
        around = (*changes, *await self.changes([*parents - {0}]))
        await both(self._read_attempts({each.commit for each in around}), self._read_versions(around))

    async def changes(self, ids: Sequence[int]) -> list[Change]:
        if unread := [id for id in ids if id not in self._changes]:
            self._changes |= {change.id: change for change in await self._archive.changes(unread)}
        return [*filter(None, map(self._changes.get, ids))]

    async def attempts(self, commit: str) -> Attempts:
        await self._read_attempts([commit])
        return self._attempts[commit]

    async def latest(self, change: Change) -> Change:
        """Returns the latest change of the same commit."""
        if queued := self._state.change_of(change.commit):
            return queued
        later = [id for id in (await self.attempts(change.commit)).ids if id > change.id]
        return [change, *await self.changes(later[-1:])][-1]

    async def why_replaced(self, change: Change) -> str:
        """It is empty unless a later version lacks its commit. Only one that might return has been marked."""
        if change.replaced_by and not change.is_in_replacement:
            return change.no_return
        await self._read_versions([change])
        newer = self._versions.get(known_name(change))
        if not newer or newer.id <= change.id or change.commit in newer.covers:
            return ""
        named = replace(newer, work=known_name(newer))
        return next((why for _, why in replaced_by(named, [change], self._changes)), "")

    async def _read_versions(self, changes: Collection[Change]) -> None:
        if unread := {*map(known_name, changes)} - {"", *self._versions}:
            recent = [
                each for each in self._state.changes.values() if (each.work is None or each.work in unread)
            ]
            ended = await self.changes(await self._history.last_endings_named(unread))
            latest = {
                name_approved_anew(each): each for each in sorted([*ended, *recent], key=attrgetter("id"))
            }
            self._versions |= {name: latest.get(name) for name in unread}

    async def _read_attempts(self, commits: Collection[str]) -> None:
        if unread := [commit for commit in commits if commit not in self._attempts]:
            found = await self._history.attempts(unread)
            await self.changes([id for each in found.values() for id in each.ids[-1:]])
            self._attempts |= found
