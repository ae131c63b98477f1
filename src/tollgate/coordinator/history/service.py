"""The leader's answers about the history. Each brings the catalog up to date first."""

import json
import sqlite3
from collections.abc import Callable, Collection, Iterable, Sequence, Set
from typing import Any, NamedTuple, TypeVar

from tollgate.api.schemas import Delay, Flakes, Report
from tollgate.base.errors import Unavailable
from tollgate.coordinator.history.catalog import DAY_SECONDS, DIGITS, CatalogError
from tollgate.coordinator.history.flakes import flaky_tests
from tollgate.coordinator.history.indexer import Indexer
from tollgate.coordinator.history.search import Search
from tollgate.coordinator.history.usage import paused_share, usage

T = TypeVar("T")

# While the catalog is being built, an answer waits this long for it, and then says what it lacks.
CATCH_UP_SECONDS = 2.0


class Attempts(NamedTuple):
    """What became of the ended changes that covered one commit."""

    # Those that approved this very commit, oldest first.
    ids: list[int]
    # Those that merged, oldest first.
    merged_in: list[int]
    # The changes that failed because one of `ids` did not land.
    children: list[int]


def _about(db: sqlite3.Connection, commits: Iterable[str], query: str) -> list[list[Any]]:
    """Runs a query that finds their digits in `asked`, and makes a JSON array named `row` of each result.

    All come as one value, since each row would wait for the interpreter's lock, which a busy loop holds.
    """
    whole = (
        f"WITH asked AS (SELECT value FROM json_each(?)) SELECT json_group_array(json(row)) FROM ({query})"
    )
    (rows,) = db.execute(whole, [json.dumps([commit[:DIGITS] for commit in commits])]).fetchone()
    return list(json.loads(rows))


class HistoryQueries:
    def __init__(self, indexer: Indexer) -> None:
        self._indexer = indexer

    async def search(
        self, search: Search, offset: int, limit: int, without: Sequence[int] = ()
    ) -> tuple[list[int], int, int]:
        """A page of ended changes' ids, how many match in all, and how many could not be searched yet."""
        unindexed = await self._indexer.refresh(
            "endings", timeout_seconds=CATCH_UP_SECONDS if search.narrows else 0
        )
        return *await self._read(lambda db: search.ended(db, offset, limit, without)), unindexed

    async def flakes(self, limit: int) -> Flakes:
        unindexed = await self._indexer.refresh("endings", "builds", timeout_seconds=CATCH_UP_SECONDS)
        return Flakes(flakes=await self._read(lambda db: flaky_tests(db, limit)), unindexed=unindexed)

    async def report(
        self,
        now: float,
        days: int,
        limit: int,
        slow_now: list[Delay],
        pauses: Sequence[tuple[float, float]] = (),
    ) -> Report:
        unindexed = await self._indexer.refresh("endings", "builds", timeout_seconds=CATCH_UP_SECONDS)
        since = (now // DAY_SECONDS - days + 1) * DAY_SECONDS
        not_shown = self._indexer.not_shown_as_ended
        total, by_day, by_project, by_class = await self._read(lambda db: usage(db, since, not_shown))
        return Report(
            since=since,
            slow_now=slow_now,
            paused_share=await self._read(lambda db: paused_share(db, since, not_shown, pauses)),
            total=total,
            days=by_day,
            projects=by_project[:limit],
            classes=by_class,
            more_projects=len(by_project[limit:]),
            unindexed=unindexed,
        )

    async def require_changes_from(self, id: int) -> None:
        """The catalog is built from the newest back, so the count of what it lacks bounds their ids."""
        if await self._indexer.refresh("endings", timeout_seconds=CATCH_UP_SECONDS) >= id:
            raise Unavailable("this leader is still indexing the history: try again shortly")

    async def last_endings_of(self, commits: Sequence[str]) -> list[int]:
        """Leaves out a commit with no ending. A catalog that is still being built lacks the oldest."""
        await self._indexer.refresh("endings", timeout_seconds=CATCH_UP_SECONDS)
        last = (
            "SELECT json_array(max(id)) AS row FROM commits JOIN endings ON id = change"
            " WHERE tip = digits AND digits IN asked GROUP BY digits"
        )
        return await self._read(lambda db: [id for (id,) in _about(db, commits, last)])

    async def last_endings_named(self, names: Collection[str]) -> list[int]:
        """For each name of work, the last change that was approved anew under it and has ended."""
        last = "SELECT json_group_array((SELECT max(id) FROM endings WHERE work = value)) FROM json_each(?)"
        (ids,) = await self._read(lambda db: db.execute(last, [json.dumps([*names])]).fetchone())
        return [*filter(None, json.loads(ids))]

    async def attempts(self, commits: Collection[str]) -> dict[str, Attempts]:
        covering = (
            "SELECT json_array(digits, id, tip = digits, state) AS row FROM commits"
            " JOIN endings ON id = change WHERE digits IN asked AND (tip = digits OR state = 'merged')"
        )
        orphans = (
            "SELECT json_array(digits, children.change) AS row FROM commits"
            " JOIN endings ON id = commits.change JOIN children ON parent = id"
            " WHERE digits IN asked AND tip = digits"
        )

        def query(db: sqlite3.Connection) -> dict[str, Attempts]:
            found = {commit[:DIGITS]: Attempts([], [], []) for commit in commits}
            for digits, id, is_tip, state in sorted(_about(db, commits, covering)):
                if is_tip:
                    found[digits].ids.append(id)
                if state == "merged":
                    found[digits].merged_in.append(id)
            for digits, id in _about(db, commits, orphans):
                found[digits].children.append(id)
            return {commit: found[commit[:DIGITS]] for commit in commits}

        return await self._read(query)

    async def merged_in(self, commits: Set[str]) -> dict[str, int]:
        """For those that a merged change covered: the last such change."""
        covered = (
            "SELECT json_array(digits, max(id)) AS row FROM commits JOIN endings ON id = change"
            " WHERE state = 'merged' AND digits IN asked GROUP BY digits"
        )
        found = await self._read(lambda db: dict(_about(db, commits, covered)))
        return {commit: found[commit[:DIGITS]] for commit in commits if commit[:DIGITS] in found}

    async def _read(self, query: Callable[[sqlite3.Connection], T]) -> T:
        try:
            return await self._indexer.catalog.read(query)
        except CatalogError as error:
            self._indexer.note(error)
            raise
