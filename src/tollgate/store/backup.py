"""Backups: every row as of one moment, in a file that restores into either kind of store.

The file is gzip, whose checksum and length catch damage. It holds a first line and then pages of rows.
"""

import asyncio
import gzip
import hashlib
import tempfile
import time
import zlib
from collections.abc import AsyncIterator, Callable, Collection, Iterator
from itertools import pairwise
from pathlib import Path

import msgspec

from tollgate.base.errors import Conflict, TollgateError
from tollgate.runtime.tasks import all_of
from tollgate.store import layout
from tollgate.store.backend import EVERY_KEY, Backend, Row, Write, batches, just_after, spans_to_delete
from tollgate.store.disk import sync
from tollgate.store.fenced import announce_drains, renew_nonce
from tollgate.store.interface import RESTORED_KEY, Overwritten, RestoreMark, read_mark
from tollgate.store.layout import HEAD, IDENTITY, LEASE, SERIAL, SNAPSHOT, TERM, decode, encode

FIRST_LINE = b"tollgate store backup, format %d\n" % layout.VERSION
SOMEONE_ELSE_WRITES = "a coordinator or another restore is writing to the store: stop it first"
MOST_WRITES_AT_ONCE, QUICK_WRITE_SECONDS = 16, 1.0
SCANS_AT_ONCE = 6

Progress = Callable[[str], None]


class Summary(msgspec.Struct):
    rows: int = 0
    last_index: int = 0

    def count(self, page: list[Row]) -> None:
        self.rows += len(page)
        if head := dict(page).get(HEAD):
            self.last_index = decode(head, type=int)


class Contents:
    """What a backup holds. Making one reads the whole file, and raises unless that is a whole store."""

    def __init__(self, path: Path, wanted: Collection[str] = ()) -> None:
        """`wanted` names the archive rows that `row` may be asked for."""
        self.path, self.summary = path, Summary()
        keys = {IDENTITY, SNAPSHOT, TERM, *map(layout.archive_key, (RESTORED_KEY, *wanted))}
        self._rows: dict[bytes, bytes] = {}
        self.page_starts: list[bytes] = []
        self._log = range(0)
        self._snapshot = hashlib.sha256()
        try:
            for page in _pages(path):
                self.summary.count(page)
                self.page_starts += [key for key, _ in page[:1]]
                self._rows |= (row for row in page if row[0] in keys)
                for row in page:
                    self._add(*row)
            self._require_whole()
        except (ValueError, msgspec.DecodeError) as error:
            raise TollgateError(f"{path} is damaged or incomplete: {error}. Use another backup") from None

    def mark(self, *, dry_run: bool, overwrote: Overwritten | None, may_replace: str | None) -> bytes:
        """If the backup had yet to catch up itself, its last records were never shown under their indexes."""
        epoch = decode(self._rows[TERM], type=layout.TermRow).term.epoch if TERM in self._rows else 0
        last_index = self.summary.last_index
        mark = read_mark(self.row(RESTORED_KEY), last_index) or RestoreMark(
            last_index, epoch, dry_run=dry_run
        )
        # What an admin confirmed for that store does not hold for its copies.
        return msgspec.json.encode(
            msgspec.structs.replace(mark, may_replace=may_replace, overwrote=overwrote)
        )

    def row(self, key: str) -> bytes | None:
        return self._rows.get(layout.archive_key(key))

    def _add(self, key: bytes, value: bytes) -> None:
        """Rows come in the order of their keys."""
        if layout.log_key(0) <= key < layout.LOG_END:
            batch = decode(value, type=layout.Batch)
            log = self._log or range(batch.first_index, batch.first_index)
            self._log = range(log.start, log.stop + len(batch.records))
        elif SNAPSHOT in self._rows:
            # A save that was cut short may have left other chunks.
            slot, chunks, _ = msgspec.structs.astuple(decode(self._rows[SNAPSHOT], type=layout.Snapshot))
            if layout.chunk_key(slot, 0) <= key < layout.chunk_key(slot, chunks):
                self._snapshot.update(value)

    def _require_whole(self) -> None:
        log, last_index = self._log, self.summary.last_index
        if IDENTITY not in self._rows:
            raise ValueError("it holds no store")
        if log and log[-1] != last_index:
            raise ValueError("some of its records are missing")
        if SNAPSHOT in self._rows:
            snapshot = decode(self._rows[SNAPSHOT], type=layout.Snapshot)
            if self._snapshot.hexdigest() != snapshot.sha256:
                raise ValueError("its snapshot is not whole")
        elif len(log) != last_index:
            raise ValueError("it lacks the first records")


def require_new(path: Path) -> None:
    if path.exists():
        raise TollgateError(f"{path} exists: give the backup a new name")
    if not path.parent.is_dir():
        raise TollgateError(f"{path.parent} is not a directory")


async def back_up(backend: Backend, path: Path, progress: Progress) -> Summary:
    """Safe while the gate runs. `path` appears only when it is whole."""
    if await backend.get([IDENTITY]) == [None]:
        raise TollgateError("the store is empty: no coordinator has led on it")
    summary = Summary()
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as scratch:
        partial = Path(scratch, path.name)
        partial.touch(0o600)
        with gzip.open(partial, "wb", compresslevel=1) as file:
            file.write(FIRST_LINE)
            async for page in backend.dump():
                if identity := dict(page).get(IDENTITY):
                    layout.require_readable(identity)
                data = encode(page)
                file.write(len(data).to_bytes(8) + data)
                summary.count(page)
                progress(f"copying rows: {summary.rows // 100_000 / 10} million so far")
        sync(partial)
        progress("checking the copy")
        await asyncio.to_thread(Contents, partial)
        require_new(path)
        partial.rename(path)
    sync(path.parent)
    return summary


async def restore(
    backend: Backend,
    contents: Contents,
    replace: bool,
    progress: Progress,
    *,
    dry_run: bool = False,
    overwrote: Overwritten | None = None,
    may_replace: str | None = None,
) -> Summary:
    """Until it has finished, coordinators refuse the store. One that is cut short can be run again."""
    marker = await _claim(backend, replace, progress)
    await _keep_drains(backend, marker)
    progress("removing the old rows")
    # Listing them takes longest. They are likely to be spread as the backup's are.
    cuts = contents.page_starts[:: len(contents.page_starts) // SCANS_AT_ONCE + 1][1:]
    parts = pairwise(sorted({*EVERY_KEY, IDENTITY, just_after(IDENTITY), *cuts}))
    await all_of(
        _write_all(backend, marker, _removals(backend, *part)) for part in parts if part[0] != IDENTITY
    )
    # A late copy of a removal must not undo what follows.
    removing, marker = marker, _identity(restoring=True)
    await _swap(backend, [(IDENTITY, removing)], [(IDENTITY, marker)], [])
    await _write_all(backend, marker, _additions(contents, progress))
    mark = contents.mark(dry_run=dry_run, overwrote=overwrote, may_replace=may_replace)
    last = [
        (layout.archive_key(RESTORED_KEY), mark),
        (IDENTITY, _identity(restoring=False)),
    ]
    await announce_drains(backend, is_bulk=True)
    await renew_nonce(backend, layout.SIGN_IN_ERA, is_bulk=True)
    await _swap(backend, [(IDENTITY, marker)], last, [])
    return contents.summary


async def _keep_drains(backend: Backend, marker: bytes) -> None:
    """If the gate has not led since the last restore, only that backup's row tells others of them."""
    restored, lasting, replaced = await backend.get([*layout.DRAINS, layout.REPLACED_DRAINS])
    if not lasting and (machines := layout.drained_in(restored, replaced)):
        rows = [(layout.REPLACED_DRAINS, encode(machines)), (IDENTITY, marker)]
        await _swap(backend, [(IDENTITY, marker)], rows, [])


async def _removals(backend: Backend, start: bytes, end: bytes) -> AsyncIterator[Write]:
    async for span in spans_to_delete(backend, start, end, is_bulk=True):
        yield Write(delete=[span])


async def _additions(contents: Contents, progress: Progress) -> AsyncIterator[Write]:
    written = 0
    for batch in batches(_restored_rows(contents.path)):
        yield Write(put=batch)
        written += len(batch)
        progress(f"writing rows: {10 * written // contents.summary.rows * 10}%")


async def _write_all(backend: Backend, marker: bytes, writes: AsyncIterator[Write]) -> None:
    """They go in any order. Several at once share etcd's syncs, but on a slow link only its time."""
    at_once, under_way = 1, set[asyncio.Task[None]]()

    async def commit(write: Write) -> None:
        nonlocal at_once
        began = time.monotonic()
        if not await backend.commit(
            msgspec.structs.replace(write, expect=[(IDENTITY, marker)], is_bulk=True)
        ):
            raise Conflict(SOMEONE_ELSE_WRITES)
        is_quick = time.monotonic() - began < QUICK_WRITE_SECONDS
        at_once = min(at_once + 1, MOST_WRITES_AT_ONCE) if is_quick else max(at_once // 2, 1)

    async def until_fewer_than(count: int) -> None:
        while len(under_way) >= count:
            for task in (await asyncio.wait(under_way, return_when=asyncio.FIRST_COMPLETED))[0]:
                under_way.remove(task)
                task.result()

    try:
        async for write in writes:
            under_way.add(asyncio.create_task(commit(write)))
            await until_fewer_than(at_once)
        await until_fewer_than(1)
    finally:
        for task in under_way:
            task.cancel()
        await asyncio.gather(*under_way, return_exceptions=True)


async def _claim(backend: Backend, replace: bool, progress: Progress) -> bytes:
    """Marks the store as being restored, unless a coordinator leads on it. Returns the marker."""
    keys = (IDENTITY, LEASE)
    identity, lease = seen = await backend.get(keys)
    if identity and not replace and not decode(identity, type=layout.Identity).restoring:
        raise Conflict("the store holds data: add --replace to overwrite it")
    if lease:
        progress("checking that no coordinator leads")
        deadline = time.monotonic() + decode(lease, type=layout.Lease).seconds
        while time.monotonic() < deadline and await backend.get(keys) == seen:
            await asyncio.sleep(0.1)
    marker = _identity(restoring=True)
    await _swap(backend, list(zip(keys, seen, strict=True)), [(IDENTITY, marker)], [(TERM, just_after(TERM))])
    return marker


async def _swap(
    backend: Backend,
    expect: list[tuple[bytes, bytes | None]],
    put: list[Row],
    delete: list[tuple[bytes, bytes]],
) -> None:
    done = await backend.commit(Write(expect=expect, put=put, delete=delete, is_bulk=True))
    if not done and await backend.get([IDENTITY]) != [dict(put)[IDENTITY]]:
        raise Conflict(SOMEONE_ELSE_WRITES)


def _identity(restoring: bool) -> bytes:
    return encode(layout.Identity(layout.VERSION, layout.nonce(), restoring))


def _restored_rows(path: Path) -> Iterator[Row]:
    for page in _pages(path):
        for key, value in page:
            if key == TERM:
                yield key, encode(layout.TermRow(decode(value, type=layout.TermRow).term, ended=True))
            elif key not in (IDENTITY, LEASE, SERIAL):
                yield key, value


def _pages(path: Path) -> Iterator[list[Row]]:
    try:
        with gzip.open(path) as file:
            if file.readline(100) != FIRST_LINE:
                raise TollgateError(f"{path} is not a store backup of format {layout.VERSION}")
            # Gzip compares its checksum only when a read reaches the end.
            while size := file.read(8):
                yield decode(file.read(min(int.from_bytes(size), 2**31)), type=list[Row])
    except (gzip.BadGzipFile, EOFError, zlib.error, msgspec.DecodeError) as error:
        raise TollgateError(f"{path} is damaged, or is not a store backup: {error}") from None
