"""What has ended leaves the state for rows in the store, so that start-up and memory ignore history."""

import hashlib
import math
import zlib
from collections.abc import AsyncIterator, Iterable, Sequence, Set
from typing import Any, Self, TypeVar

import msgspec
from msgspec import Struct

from tollgate.base.errors import TollgateError
from tollgate.core.model import MOST_KEYS, NOTHING_OWED, Build, Change, PassesOwed
from tollgate.core.records import FORMAT
from tollgate.core.state import State
from tollgate.store.interface import Store, Term

KEPT_PATHS = 8


class ChangeRow(Struct, frozen=True):
    change: Change
    format: int = FORMAT


class BuildRow(Struct, frozen=True):
    """A build, with what it takes from its candidate."""

    build: Build
    tree: str | None
    conflicts: tuple[str, ...]
    # Runs of consecutive ids, as first and last: hundreds of changes make a few runs.
    ahead_runs: tuple[tuple[int, int], ...]
    format: int = FORMAT

    @classmethod
    def of(cls, state: State, build: Build) -> Self:
        candidate = state.candidates[build.candidate]
        runs = state.runs(build)
        if runs and build.change is not None:
            first, last = runs.pop()
            if first < last:
                runs.append((first, last - 1))
        return cls(build, candidate.tree, candidate.conflicts, tuple(runs))

    @property
    def ahead(self) -> list[int]:
        return [id for first, last in self.ahead_runs for id in range(first, last + 1)]


Stored = TypeVar("Stored", ChangeRow, BuildRow)


def pack(value: ChangeRow | BuildRow) -> bytes:
    return zlib.compress(msgspec.json.encode(value), 1)


def unpack(data: bytes, kind: type[Stored]) -> Stored:
    value = msgspec.json.decode(zlib.decompress(data), type=kind)
    require_format(value.format)
    return value


def require_format(found: int) -> None:
    if found > FORMAT:
        raise TollgateError(f"the store holds format {found}, and this release reads {FORMAT}: upgrade it")


def _key_row(key: str) -> str:
    return f"key/{hashlib.sha256(key.encode()).hexdigest()[:32]}"


def _passes_row(commit: str) -> str:
    return f"passes/{commit}"


def _withdrawal_row(commit: str) -> str:
    return f"withdrawn/{commit}"


def _row(kind: str, id: int) -> str:
    return f"{kind}/{id:012}"


FIRST_CHANGE = _row("change", 1)


def kept_paths(change: Change) -> tuple[str, ...]:
    """An even sample, which is enough to tell its project."""
    return change.paths[:: max(1, math.ceil(len(change.paths) / KEPT_PATHS))]


def change_rows(change: Change) -> dict[str, bytes]:
    rows = {_key_row(key): b"%d" % change.id for key in (change.key, *change.other_keys)}
    if change.handed_on.passes:
        rows[_passes_row(change.commit)] = msgspec.json.encode(change.handed_on)
    if change.is_taken_back:
        rows[_withdrawal_row(change.commit)] = b"%d" % change.id
    # Up to format 3 a change could have more keys than its row can list. Each still has its own row.
    keys = change.other_keys[:MOST_KEYS]
    rows[_row("change", change.id)] = pack(
        ChangeRow(
            msgspec.structs.replace(
                change, paths=kept_paths(change), own_paths=(), other_keys=keys, candidates=[]
            )
        )
    )
    return rows


def build_rows(state: State, build: Build) -> dict[str, bytes]:
    """A deciding build is kept apart, out of the reach of retention."""
    decided = build.change is not None and state.changes[build.change].build == build.id
    return {_row("decider" if decided else "build", build.id): pack(BuildRow.of(state, build))}


def decider_rows(rows: Iterable[BuildRow]) -> dict[str, bytes]:
    return {_row("decider", row.build.id): pack(row) for row in rows}


class Archive:
    """Looks in the state first, and then in the store. Rows are written before the state lets go."""

    def __init__(self, store: Store, state: State) -> None:
        self._store, self._state = store, state

    async def changes(self, ids: Sequence[int]) -> list[Change]:
        """Those that exist, in the order asked."""
        found = {id: self._state.changes[id] for id in ids if id in self._state.changes}
        rows = await self.packed_changes(id for id in ids if id not in found)
        found |= {change.id: change for change in (unpack(row, ChangeRow).change for row in rows)}
        return [found[id] for id in ids if id in found]

    async def changes_backwards(self, ids_at_once: int) -> AsyncIterator[list[Change]]:
        """All of them in pages, the newest first. It leaps over the unused ids that a restore leaves."""
        end = self._state.next_change
        while end > 1:
            first = max(1, end - ids_at_once)
            if page := await self.changes(range(end - 1, first - 1, -1)):
                yield page
            end, leap = first, ids_at_once
            while not page and end > 1 and not await self._has_changes(first := max(1, end - leap), end):
                end, leap = first, 2 * leap

    async def _has_changes(self, first: int, end: int) -> bool:
        if any(first <= id < end for id in self._state.changes):
            return True
        return await self._store.has_rows(_row("change", first), _row("change", end))

    async def withdrawals(self, commits: Set[str]) -> dict[str, int]:
        """For each of these that has been withdrawn, the last change as which it was."""
        if not commits:
            return {}
        recent = [each for each in self._state.changes.values() if each.is_taken_back]
        rows = await self._store.get([_withdrawal_row(commit) for commit in commits])
        found = {commit: int(row) for commit, row in zip(commits, rows, strict=True) if row}
        for change in recent:
            if change.commit in commits:
                found[change.commit] = max(change.id, found.get(change.commit, 0))
        return found

    async def by_keys(self, keys: Sequence[str]) -> dict[str, Change]:
        ids = {key: self._state.keys[key] for key in keys if key in self._state.keys}
        if others := [key for key in keys if key not in ids]:
            rows = await self._store.get([_key_row(key) for key in others])
            ids |= {key: int(row) for key, row in zip(others, rows, strict=True) if row is not None}
        changes = {change.id: change for change in await self.changes([*{*ids.values()}])}
        return {key: changes[id] for key, id in ids.items() if id in changes}

    async def passes_owed(self, commits: Sequence[str]) -> list[PassesOwed]:
        """For each commit, what its approvals have left. `apply` adds any that ends meanwhile."""
        ended = [self._state.indexes.ended.get(commit) for commit in commits]
        recent = [self._state.changes[max(ids)].handed_on if ids else NOTHING_OWED for ids in ended]
        rows = await self._store.get([*map(_passes_row, commits)]) if commits else []
        return [
            msgspec.json.decode(row, type=PassesOwed) if row and not owed.passes else owed
            for owed, row in zip(recent, rows, strict=True)
        ]

    async def builds(self, ids: Sequence[int]) -> list[BuildRow]:
        state = self._state
        found = {id: BuildRow.of(state, state.builds[id]) for id in ids if id in state.builds}
        rows = await self.packed_builds(id for id in ids if id not in found)
        found |= {row.build.id: row for row in (unpack(row, BuildRow) for row in rows)}
        return [found[id] for id in ids if id in found]

    async def packed_changes(self, ids: Iterable[int]) -> list[bytes]:
        """The rows that the store has, for `unpack`."""
        return await self._get(_row("change", id) for id in ids)

    async def packed_builds(self, ids: Iterable[int]) -> list[bytes]:
        return await self._get(_row(kind, id) for id in ids for kind in ("decider", "build"))

    async def events(self, after: int, limit: int) -> list[dict[str, Any]]:
        page = await self._store.browse(self._state.last_record_through(after), limit)
        return [
            {"index": self._state.event_index(index), **msgspec.json.decode(data)} for index, data in page
        ]

    async def forget_builds(self, term: Term, below: int) -> None:
        await self._store.delete(term, _row("build", 0), _row("build", below))

    async def _get(self, keys: Iterable[str]) -> list[bytes]:
        wanted = list(keys)
        return [row for row in await self._store.get(wanted) if row is not None] if wanted else []
