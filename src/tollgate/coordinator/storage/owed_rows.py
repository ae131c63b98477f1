"""The archive's account of what failed changes leave to their later versions. See `core.diffs.versions`."""

import hashlib
from collections.abc import Collection, Iterable, Mapping, Sequence

import msgspec

from tollgate.core.diffs import apply_debts, debts, versions
from tollgate.core.diffs.versions import NOTHING, Owed
from tollgate.core.model import Approval, Change, Span, Traits
from tollgate.core.state import State
from tollgate.runtime.turns import Turns
from tollgate.store.interface import Store

# The first rows held only spans.
_row_decoder = msgspec.json.Decoder(Owed | tuple[Span, ...])


def hashed_row(kind: str, name: str) -> str:
    return f"{kind}/{hashlib.sha256(name.encode()).hexdigest()[:32]}"


def _paths_row(commit: str) -> str:
    return hashed_row("owed", f"paths {commit}")


class OwedRows:
    def __init__(self, store: Store, state: State) -> None:
        self._store, self._state = store, state

    async def rows(self, ended: Sequence[Change]) -> dict[str, bytes]:
        """To be put before they leave the state. To put them twice does no harm."""
        rows, turns = dict[str, bytes](), Turns()
        left = versions.left_by(self._state, ended)
        for name, owed in (await self._with_stored(left, left)).items():
            rows[hashed_row("owed", name)] = msgspec.json.encode(Owed(owed.spans, owed.commits))
            await turns.take()
        for change in ended:
            if change.has_failed and (paths := versions.all_paths(change)) is not None:
                rows[_paths_row(change.commit)] = msgspec.json.encode(paths)
        return rows

    async def owed_by(
        self, approvals: Sequence[Approval], traits: Mapping[int, Traits], main: str
    ) -> list[tuple[Span, ...] | None]:
        """For each: what the failed builds of its earlier versions showed. None if none of those failed."""
        state = self._state
        if state.runs_all_tests or not approvals:
            return [None] * len(approvals)
        labels = {each.id: versions.labels(each, traits[each.id].titles_below) for each in approvals}
        all_labels = set[str]().union(*labels.values())
        # Read before any wait, during which they may leave the state.
        ended = [each for each in state.changes.values() if each.state != "queued"]
        left, failing = versions.left_by(state, ended), self._failing(approvals, traits, all_labels)
        queued = {each.commit: _leaving_now(state, each) for each in failing}
        paths = {
            each.commit: versions.all_paths(each) for each in (*ended, *failing) if each.traits.path_count
        }
        known = set(await self._with_stored(left, all_labels)).union(*queued.values())
        names = [
            versions.names(
                each,
                traits[each.id],
                known.intersection(labels[each.id]),
                versions.commits_below(each.covers),
            )
            for each in approvals
        ]
        left = await self._with_stored(left, set[str]().union(*names))
        found = list[Owed]()
        for approval, own in zip(approvals, names, strict=True):
            tables = [left, *(table for commit, table in queued.items() if commit not in approval.covers)]
            found.append(_sum(table[name] for table in tables for name in own if name in table))
        paths |= await self._stored_paths(
            {commit for each in found for commit in each.commits} - paths.keys()
        )
        return [
            debts.merged(owed.spans, *(versions.left_out(each, c, paths.get(c), main) for c in owed.commits))
            if owed != NOTHING
            else None
            for each, owed in zip(approvals, found, strict=True)
        ]

    def _failing(
        self, approvals: Sequence[Approval], traits: Mapping[int, Traits], labels: set[str]
    ) -> list[Change]:
        """The queued changes that may have failed, and may be versions of these."""
        pulls = {each.pull for each in approvals if each.pull}
        patches = {traits[each.id].patch for each in approvals} - {0}
        commits = {commit for each in approvals for commit in each.covers}
        return [
            each
            for each in map(self._state.changes.__getitem__, self._state.failed_bases)
            if each.pull in pulls
            or each.traits.patch in patches
            or labels.intersection(versions.labels(each))
            or commits.intersection(each.covers)
        ]

    async def _with_stored(self, left: Mapping[str, Owed], names: Collection[str]) -> dict[str, Owed]:
        """Those of the names that are known, each with its row and what has been `left` since."""
        found = {name: left[name] for name in names if name in left}
        rows = await self._store.get([hashed_row("owed", name) for name in names]) if names else []
        for name, row in zip(names, rows, strict=True):
            if row:
                stored = _row_decoder.decode(row)
                owed = stored if isinstance(stored, Owed) else Owed(stored)
                found[name] = owed.then(found[name]) if name in found else owed
        return found

    async def _stored_paths(self, commits: Collection[str]) -> dict[str, tuple[str, ...] | None]:
        rows = await self._store.get([*map(_paths_row, commits)]) if commits else []
        return {
            commit: msgspec.json.decode(row, type=tuple[str, ...])
            for commit, row in zip(commits, rows, strict=True)
            if row
        }


def _leaving_now(state: State, queued: Change) -> dict[str, Owed]:
    spans = apply_debts.failed_with(state, queued)
    return versions.leaving(queued, debts.merged(spans or ()), has_failed=spans is not None)


def _sum(parts: Iterable[Owed]) -> Owed:
    distinct = list(dict.fromkeys(parts))
    commits = dict.fromkeys(commit for each in distinct for commit in each.commits)
    return Owed(debts.merged(*(each.spans for each in distinct)), tuple(commits))
