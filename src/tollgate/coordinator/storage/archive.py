"""What has ended leaves the state for rows in the store, so that start-up and memory ignore history."""

import hashlib
import math
import zlib
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Self, TypeVar

import msgspec
from msgspec import Struct

from tollgate.base.errors import TollgateError
from tollgate.core.diffs import apply_debts, debts, versions
from tollgate.core.limits import MOST_KEYS
from tollgate.core.model import NO_TRAITS, Approval, Build, Change, Span, Traits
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
            runs += [(first, last - 1)] * (first < last)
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


def _key_row(key: str, kind: str = "key") -> str:
    return f"{kind}/{hashlib.sha256(key.encode()).hexdigest()[:32]}"


def _row(kind: str, id: int) -> str:
    return f"{kind}/{id:012}"


FIRST_CHANGE = _row("change", 1)


def kept_paths(change: Change) -> tuple[str, ...]:
    """An even sample, which is enough to tell its project."""
    return change.paths[:: max(1, math.ceil(len(change.paths) / KEPT_PATHS))]


def change_rows(state: State, change: Change) -> dict[str, bytes]:
    rows = {_key_row(key): b"%d" % change.id for key in (change.key, *change.other_keys)}
    rows |= {
        _key_row(name, "owed"): msgspec.json.encode(spans)
        for name, spans in versions.left_by(state, change).items()
    }
    # Up to format 3 a change could have more keys than its row can list. Each still has its own row.
    keys = change.other_keys[:MOST_KEYS]
    rows[_row("change", change.id)] = pack(
        ChangeRow(
            msgspec.structs.replace(
                change, paths=kept_paths(change), other_keys=keys, candidates=[], traits=NO_TRAITS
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

    async def by_keys(self, keys: Sequence[str]) -> dict[str, Change]:
        ids = {key: self._state.keys[key] for key in keys if key in self._state.keys}
        if others := [key for key in keys if key not in ids]:
            rows = await self._store.get([_key_row(key) for key in others])
            ids |= {key: int(row) for key, row in zip(others, rows, strict=True) if row is not None}
        changes = {change.id: change for change in await self.changes([*{*ids.values()}])}
        return {key: changes[id] for key, id in ids.items() if id in changes}

    async def owed_by(
        self, approvals: Sequence[Approval], traits: Mapping[int, Traits]
    ) -> list[tuple[Span, ...]]:
        """For each: what the failed builds of its earlier versions showed."""
        state, left = self._state, dict[str, tuple[Span, ...]]()
        if state.runs_all_tests or not approvals:
            return [()] * len(approvals)
        labels = {each.id: versions.labels(each, traits[each.id].titles_below) for each in approvals}
        all_labels = set[str]().union(*labels.values())
        ended = (each for each in state.changes.values() if each.state != "queued")
        for change in sorted(ended, key=lambda each: each.ended_at or 0):
            left |= versions.left_by(state, change)
        pulls = {each.pull for each in approvals if each.pull}
        commits = {commit for each in approvals for commit in each.covers}
        queued = {
            each.commit: versions.leaving(each, debts.merged(apply_debts.failed_with(state, each) or ()))
            for each in map(state.changes.__getitem__, state.failed_bases)
            if each.pull in pulls
            or all_labels.intersection(versions.labels(each))
            or commits.intersection(each.covers)
        }
        left |= await self._owed_rows(all_labels - left.keys())
        known = set(left).union(*queued.values())
        names = [
            versions.names(
                each,
                traits[each.id],
                known.intersection(labels[each.id]),
                versions.commits_below(each.covers),
            )
            for each in approvals
        ]
        left |= await self._owed_rows(set[str]().union(*names) - left.keys())
        owed = []
        for approval, own in zip(approvals, names, strict=True):
            tables = [left, *(table for commit, table in queued.items() if commit not in approval.covers)]
            owed.append(debts.merged(*(table.get(name, ()) for table in tables for name in own)))
        return owed

    async def _owed_rows(self, names: set[str]) -> dict[str, tuple[Span, ...]]:
        rows = zip(names, await self._store.get([_key_row(name, "owed") for name in names]), strict=True)
        return {name: msgspec.json.decode(row, type=tuple[Span, ...]) for name, row in rows if row}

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
        page = await self._store.read(self._state.last_record_through(after), limit)
        return [
            {"index": self._state.event_index(index), **msgspec.json.decode(data)} for index, data in page
        ]

    async def forget_builds(self, term: Term, below: int) -> None:
        await self._store.delete(term, _row("build", 0), _row("build", below))

    async def _get(self, keys: Iterable[str]) -> list[bytes]:
        wanted = list(keys)
        return [row for row in await self._store.get(wanted) if row is not None] if wanted else []
