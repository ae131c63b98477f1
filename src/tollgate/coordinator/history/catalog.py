"""An index of ended changes and builds, in a SQLite file of this coordinator's own.

It is only a cache of the archive. It decides nothing, and is built again if it is lost or out of date.
"""

import asyncio
import contextlib
import sqlite3
import zlib
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from tollgate.base.config import Queue
from tollgate.base.errors import Unavailable
from tollgate.base.paths import projects_of
from tollgate.coordinator.faults import NO_LONGER_LEADS
from tollgate.coordinator.status.describe import because_of
from tollgate.coordinator.storage.archive import BuildRow, kept_paths
from tollgate.core.appeals.model import RUN_REASONS
from tollgate.core.appeals.work import name_approved_anew
from tollgate.core.model import Change, fell_with_parent
from tollgate.core.progress.trend import has_hung, worker_seconds
from tollgate.runtime.folders import make_folder

T = TypeVar("T")
Table = Literal["endings", "builds"]

# So many digits of a hash tell it from all others.
DIGITS = 16
READERS = 2
DAY_SECONDS = 86_400
# A row is final once it comes from the archive. Until then a crash may undo it, or a policy may add to it.
SCHEMA = """
CREATE TABLE progress (name TEXT PRIMARY KEY, total INTEGER, done BLOB);
INSERT INTO progress VALUES ('endings', 0, NULL), ('builds', 0, NULL);

CREATE TABLE endings (
    id INTEGER PRIMARY KEY, final INTEGER, state TEXT, ended_at REAL, day INTEGER, waited_ms INTEGER,
    tip TEXT, build INTEGER, project TEXT, title TEXT, author TEXT, address TEXT, standing TEXT,
    class TEXT, work TEXT
);
CREATE INDEX endings_by_work ON endings (work) WHERE work IS NOT NULL;
CREATE INDEX endings_by_time ON endings (ended_at);
CREATE INDEX endings_by_day ON endings (day, project, class, state, waited_ms, standing);
CREATE INDEX endings_unmerged ON endings (id) WHERE state != 'merged';
CREATE INDEX endings_provisional ON endings (id) WHERE NOT final;
CREATE VIRTUAL TABLE words USING fts5(
    title, author, content=endings, content_rowid=id, columnsize=0, tokenize='trigram case_sensitive 1'
);
CREATE TABLE commits (digits TEXT, change INTEGER, PRIMARY KEY (digits, change)) WITHOUT ROWID;
CREATE TABLE children (parent INTEGER, change INTEGER, PRIMARY KEY (parent, change)) WITHOUT ROWID;

CREATE TABLE builds (
    id INTEGER PRIMARY KEY, final INTEGER, change INTEGER, kind TEXT, state TEXT, hung INTEGER,
    base TEXT, tree TEXT, selection INTEGER, started_at REAL, ended_at REAL, worker_seconds REAL,
    subject INTEGER, excused INTEGER
);
CREATE INDEX builds_by_time ON builds (ended_at);
CREATE INDEX builds_by_change ON builds (change);
CREATE INDEX builds_passed ON builds (tree) WHERE state = 'passed';
CREATE INDEX controls_passed ON builds (subject) WHERE state = 'passed' AND subject IS NOT NULL;
CREATE INDEX builds_provisional ON builds (id) WHERE NOT final;
CREATE TABLE failures (build INTEGER, test TEXT, ahead_runs TEXT, PRIMARY KEY (build, test)) WITHOUT ROWID;
"""
UNNAMED_TEST = "(a test that the job did not name)"


class Catalog:
    """Its work is done in threads. Writes go one at a time, and never hold up a read."""

    def __init__(self, path: Path, settings: Queue) -> None:
        self._path, self._settings = path, settings
        self._writer, self._readers = ThreadPoolExecutor(1), ThreadPoolExecutor(READERS)
        self._connection: sqlite3.Connection | None = None
        self._closed = False

    async def open(self, restores: Sequence[object], *, afresh: bool = False) -> dict[Table, bytearray]:
        """Returns, for each table, a byte for each id: 1 if it needs no more work.

        `restores` tells those of the store apart. An id that one restore lacked may come with the next.
        """
        made_for = (SCHEMA, self._settings.projects, self._settings.project_depth, *restores)
        version = zlib.crc32(repr(made_for).encode()) >> 1
        return await self._in(self._writer, lambda: self._open(version, afresh))

    def close(self) -> None:
        self._closed = True
        self._writer.submit(self._close)
        self._writer.shutdown(wait=False)
        self._readers.shutdown(wait=False)

    async def read(self, query: Callable[[sqlite3.Connection], T]) -> T:
        def run() -> T:
            with contextlib.closing(sqlite3.connect(self._path)) as db:
                db.execute("BEGIN")
                return query(db)

        return await self._in(self._readers, run)

    async def add_changes(self, changes: Callable[[], Sequence[Change]], done: bytes | None) -> None:
        """`changes` is called in the thread. They are final if `done` is given, which is stored with them."""

        def write() -> None:
            with self._writing("endings", done) as db:
                self._add_changes(db, changes(), final=done is not None)

        await self._in(self._writer, write)

    async def add_builds(
        self, rows: Callable[[], Sequence[BuildRow]], done: bytes | None, oldest: int
    ) -> None:
        """The same for builds. Those below the id `oldest` are past their retention, and go."""

        def write() -> None:
            with self._writing("builds", done) as db:
                _add_builds(db, rows(), final=done is not None)
                db.execute("DELETE FROM builds WHERE id < ?", [oldest])
                db.execute("DELETE FROM failures WHERE build < ?", [oldest])

        await self._in(self._writer, write)

    async def _in(self, threads: ThreadPoolExecutor, work: Callable[[], T]) -> T:
        if self._closed:
            raise Unavailable(NO_LONGER_LEADS)
        try:
            return await asyncio.get_running_loop().run_in_executor(threads, work)
        except (sqlite3.Error, OSError) as error:
            raise CatalogError(error) from error

    def _open(self, version: int, afresh: bool) -> dict[Table, bytearray]:
        self._close()
        if afresh:
            for suffix in ("", "-wal", "-shm"):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)
        make_folder(self._path.parent)
        db = self._connection = sqlite3.connect(self._path)
        db.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")
        if afresh:
            db.executescript(f"BEGIN; {SCHEMA} PRAGMA user_version = {version}; COMMIT")
        elif db.execute("PRAGMA user_version").fetchone()[0] != version:
            return self._open(version, afresh=True)
        with db:
            _remove_changes(db, "NOT final")
            db.execute("DELETE FROM failures WHERE build IN (SELECT id FROM builds WHERE NOT final)")
            db.execute("DELETE FROM builds WHERE NOT final")
        rows = db.execute("SELECT name, done FROM progress")
        return {name: bytearray(zlib.decompress(done) if done else b"") for name, done in rows}

    def _close(self) -> None:
        if self._connection:
            self._connection.close()

    @contextlib.contextmanager
    def _writing(self, table: Table, done: bytes | None) -> Iterator[sqlite3.Connection]:
        assert self._connection is not None
        with self._connection as db:
            yield db
            if done is not None:
                db.execute("UPDATE progress SET done = ? WHERE name = ?", [zlib.compress(done, 1), table])

    def _add_changes(self, db: sqlite3.Connection, changes: Sequence[Change], *, final: bool) -> None:
        these = f"id IN ({','.join(str(change.id) for change in changes)})"
        _remove_changes(db, these)
        _insert(db, "endings", [self._ending(change, final) for change in changes])
        db.execute(
            f"INSERT INTO words (rowid, title, author) SELECT id, title, author FROM endings WHERE {these}"
        )
        db.execute("UPDATE progress SET total = total + ? WHERE name = 'endings'", [len(changes)])
        _insert(db, "commits", [(each[:DIGITS], change.id) for change in changes for each in hashes(change)])
        orphans = filter(fell_with_parent, changes)
        _insert(
            db,
            "children",
            [(parent, each.id) for each in orphans for parent in because_of(each) or each.needs],
        )

    def _ending(self, change: Change, final: bool) -> tuple[Any, ...]:
        projects = Counter(
            name for path in kept_paths(change) for name in projects_of([path], self._settings)
        )
        ended_at = change.ended_at or 0.0
        waited_ms = max(0, round(1000 * (ended_at - change.approved_at)))
        return (
            *(change.id, final, change.state, ended_at, int(ended_at // DAY_SECONDS), waited_ms),
            *(change.commit[:DIGITS], change.build),
            *(max(projects, key=projects.__getitem__, default=None), *searched_text(change)),
            *(searched_address(change), standing_of(change), change.member and change.member.name),
            name_approved_anew(change) or None,
        )


class CatalogError(Unavailable):
    def __init__(self, error: Exception) -> None:
        super().__init__(f"this coordinator can't use its index of the history: {error}")
        # A full or read-only disk gives a subclass. Building the file again would not help there.
        self.damaged = type(error) is sqlite3.DatabaseError or "no such table" in str(error)


def standing_of(change: Change) -> Literal["", "pending", "overturned"]:
    """Of a verdict, as a report counts it. One that has lapsed was never shown to be wrong."""
    if change.confirmation == "pending" and change.reason in RUN_REASONS:
        return "pending"
    return "overturned" if change.confirmation == "overturned" and not change.lapsed else ""


def searched_text(change: Change) -> tuple[str, str]:
    """Its title with its ref, and its author."""
    ref = short_ref(change.ref or "")
    return f"{change.title} {ref}".casefold().replace("\0", " "), change.author.casefold().replace("\0", " ")


def searched_address(change: Change) -> str:
    return (change.author_address or "").casefold().replace("\0", " ")


def short_ref(ref: str) -> str:
    return ref.removeprefix("refs/").removeprefix("heads/").removeprefix("remotes/")


def hashes(change: Change) -> set[str]:
    return {change.commit, *change.covers, change.merged_as or change.commit}


def _insert(db: sqlite3.Connection, table: str, rows: Sequence[tuple[Any, ...]]) -> None:
    """One statement for all: `executemany` would wait for the interpreter's lock after every row."""
    if rows:
        columns = ", ".join(f"json_extract(value, '$[{column}]')" for column in range(len(rows[0])))
        statement = f"INSERT OR REPLACE INTO {table} SELECT {columns} FROM json_each(?)"
        db.execute(statement, [msgspec.json.encode(rows).decode()])


def _remove_changes(db: sqlite3.Connection, where: str) -> None:
    old = f"SELECT 'delete', id, title, author FROM endings WHERE {where}"
    db.execute(f"INSERT INTO words (words, rowid, title, author) {old}")
    removed = db.execute(f"DELETE FROM endings WHERE {where}").rowcount
    db.execute("UPDATE progress SET total = total - ? WHERE name = 'endings'", [removed])


def _compared_as(row: BuildRow) -> str | None:
    """Builds that have this and their selection in common ran the same tests on the same code."""
    build, tree = row.build, (row.tree or "")[:DIGITS]
    if build.is_of_appeal:
        # A failed tree that passes hours later has more likely met an outage than a flake.
        return None
    if build.subject:
        # A control's job gets another base, and so may run other tests than the rest of its tree's builds.
        return f"{tree} {build.purpose} {build.subject} {build.only}{build.skipped or ''}"
    if build.skipped:
        return None if build.only and build.state == "passed" else f"{tree} {build.skipped}"
    # A pass of some shards says nothing about a test in another.
    return None if build.only and build.state == "passed" else tree


def _add_builds(db: sqlite3.Connection, rows: Sequence[BuildRow], *, final: bool) -> None:
    builds, failures = [], []
    for row in rows:
        if (build := row.build).started_at is None:
            continue
        tree = _compared_as(row)
        # A pass that excused a test shows no flake of it.
        excusing = build.quarantine, [each.test for each in build.withheld]
        selection = zlib.crc32(msgspec.json.encode((build.job, build.base, excusing)))
        builds.append(
            (
                *(build.id, final, build.change, build.kind, build.state, has_hung(build)),
                *(build.base[:DIGITS], tree, selection),
                *(build.started_at, build.ended_at, worker_seconds(build), build.subject, build.excused),
            )
        )
        if build.is_spare:
            continue
        tests = {each.test for each in build.symptoms if each.test}
        tests |= {each.test for each in build.results if each.test and each.outcome == "failed"}
        if build.reason == "tests" and not tests:
            tests = {UNNAMED_TEST}
        failures += [(build.id, test, row.ahead_runs) for test in tests]
    _insert(db, "builds", builds)
    _insert(db, "failures", failures)
