"""The Store, written once over either backend.

Safety rests on one rule: a leader's write is conditional on the row that names its term. The lease only
decides when a standby tries to replace that row, so no clock can cause a wrong answer.
"""

import asyncio
import hashlib
import itertools
import time
from collections.abc import AsyncIterator, Mapping, Sequence

from msgspec.structs import replace

from tollgate.runtime.tasks import all_of
from tollgate.store import layout
from tollgate.store.backend import (
    BATCH_BYTES,
    BATCH_ROWS,
    MAX_VALUE_BYTES,
    PAGE_BYTES,
    PIECE_BYTES,
    Backend,
    Row,
    Stride,
    Write,
    batches,
    just_after,
    pages,
    prefix_of,
    spans_to_delete,
    whole_of,
)
from tollgate.store.interface import (
    MOVABLE,
    MOVED_KEY,
    Deposed,
    LeaseReading,
    ReadMoved,
    SignIns,
    StoreReplaced,
    StoreUnavailable,
    StoreUnreadable,
    Term,
)
from tollgate.store.layout import (
    HEAD,
    IDENTITY,
    LEASE,
    SERIAL,
    SIGN_IN_ERA,
    SIGNED_OUT,
    SIGNED_OUT_SERIAL,
    SNAPSHOT,
    TERM,
    decode,
    encode,
)

ATTEMPTS = 5
# An ended session is listed this long past its expiry, since another coordinator's clock may be behind.
EXPIRED_KEPT_SECONDS = 24 * 3600
# One request carries so many chunks of a snapshot.
MOST_CHUNKS = BATCH_BYTES // PIECE_BYTES
# A reader's scan takes at most so many rows. Were each a full append, they would hold 16 MiB.
BROWSED_ROWS = 32
# A page of small rows takes many scans, so from a distant store it is cut short.
BROWSE_SECONDS = 2.0
MOVED_ROWS_AT_ONCE = 2000
DECIDING_SECONDS = 0.1
# For so long after a whole look, one of several gates reads only the lease and the end of the record.
GLANCES_SECONDS = 10.0


class FencedStore:
    def __init__(
        self,
        backend: Backend,
        lease_seconds: float,
        read_moved: ReadMoved | None = None,
        routine: Backend | None = None,
    ) -> None:
        """`routine` is a cheaper and slower way to the same rows, for what is asked all the time."""
        self._routine = routine or backend
        self._head_seen: bytes | None = None
        self._backend, self._read_moved = backend, read_moved
        self._lease_seconds = lease_seconds
        self._identity: bytes | None = None
        self._lease_seen: tuple[bytes | None, float] = (None, 0.0)
        # These are the live term at the last whole look, if that found no new record, and that look's time.
        self._term_seen: tuple[Term | None, float] = (None, 0.0)
        self._serial: bytes | None = None
        self._in_order = asyncio.Lock()
        self._saving, self._loading = asyncio.Lock(), asyncio.Lock()
        # These let a transfer that broke off go on. They say how many chunks the last save has written, and
        # which the last load has read.
        self._written: tuple[tuple[Term, layout.Snapshot] | None, int] = (None, 0)
        self._fetched: tuple[layout.Snapshot | None, list[bytes]] = (None, [])
        self._drains: tuple[bytes | None, dict[str, frozenset[str] | None]] = (None, {})
        self._sign_outs: tuple[bytes | None, dict[str, float]] = (None, {})

    async def leader(self) -> Term | None:
        # The look that finds a lease run out waits for no batch.
        is_deciding = 0 <= time.monotonic() - self.last_seen().lease_ends_at < DECIDING_SECONDS
        if not is_deciding and (term := await self._glance()):
            return term
        head = self._head_seen
        rows, live = await self._observe(self._backend if is_deciding else self._routine)
        term = _term(rows[TERM]) if live else None
        self._term_seen = term if head == self._head_seen else None, time.monotonic()
        return term

    async def _glance(self) -> Term | None:
        """The last term, if it seems to go on. Another term would begin with a record.

        Half the rows halve what idle standbys cost the store. A campaign relies on no glance.
        """
        (term, seen_at), asked_at = self._term_seen, time.monotonic()
        if self._routine is self._backend or not term or asked_at > seen_at + GLANCES_SECONDS:
            return None
        lease, head = await self._routine.get([LEASE, HEAD])
        return term if self._is_live(lease, asked_at) and head == self._head_seen else None

    def last_seen(self) -> LeaseReading:
        lease, since = self._lease_seen
        seconds = decode(lease, type=layout.Lease).seconds if lease else 0
        return LeaseReading(decode(self._head_seen) if self._head_seen else 0, since + seconds)

    async def campaign(self, name: str, url: str, above_epoch: int = 0) -> Term | None:
        rows, live = await self._observe(self._backend)
        if live:
            return None
        last = _term(rows[TERM])
        term = Term(max(last.epoch if last else 0, above_epoch) + 1, name, url)
        lease = self._new_lease()
        identity = rows[IDENTITY] or encode(layout.Identity(layout.VERSION, layout.nonce()))
        write = Write(expect=list(rows.items()), put=[_term_row(term), (LEASE, lease), (IDENTITY, identity)])
        if await self._backend.commit(write) or await self._backend.get([LEASE]) == [lease]:
            self._identity = identity
            return term
        return None

    async def renew(self, term: Term) -> None:
        await self._write(term, Write(put=[(LEASE, self._new_lease())]), self._routine)

    async def resign(self, term: Term) -> None:
        ended = encode(layout.TermRow(term, ended=True))
        await self._commit(term, Write(put=[(TERM, ended)], delete=[(LEASE, just_after(LEASE))]))

    async def append(self, term: Term, first_index: int, records: Sequence[bytes]) -> None:
        if not records:
            await self._write(term, Write())
            return
        last_index = first_index + len(records) - 1
        key, batch = layout.log_key(last_index), encode(layout.Batch(term.epoch, first_index, list(records)))
        _require_fits(key, batch)
        write = Write(
            expect=[(HEAD, encode(first_index - 1) if first_index != 1 else None)],
            put=[(key, batch), (HEAD, encode(last_index))],
        )
        if await self._commit(term, write) or await self._backend.get([key]) == [batch]:
            return
        head = await self._get_as_leader(term, HEAD)
        raise ValueError(f"can't append at {first_index}: the log ends at {decode(head) if head else 0}")

    async def read(self, after: int, limit: int) -> list[tuple[int, bytes]]:
        if limit < 1:
            return []
        after = max(after, 0)
        start = layout.log_key(after + 1)
        # etcd visits every key of a range whatever the limit, so the narrow range goes first.
        rows = await self._backend.scan(start, layout.log_key(after + 1 + limit), limit)
        rows = rows or await self._backend.scan(start, layout.LOG_END, 1)
        return _records_in(rows, after)[:limit]

    async def browse(self, after: int, limit: int) -> list[tuple[int, bytes]]:
        start, end = layout.log_key(after + 1), layout.log_key(after + 1 + limit)
        found: list[tuple[int, bytes]] = []
        room, deadline = PAGE_BYTES, time.monotonic() + BROWSE_SECONDS
        async for rows in pages(self._backend.scan, start, end, BROWSED_ROWS):
            records = _records_in(rows, after)
            # The log was trimmed between two scans. A page has no gap.
            if found and records[0][0] != found[-1][0] + 1:
                break
            found += records
            room -= sum(len(data) for _, data in records)
            if room <= 0 or time.monotonic() > deadline:
                break
        found = found or _records_in(await self._backend.scan(start, layout.LOG_END, 1), after)
        sizes = itertools.accumulate(len(data) for _, data in found[:limit])
        return found[: max(1, sum(size <= PAGE_BYTES for size in sizes))]

    async def trim(self, term: Term, through: int) -> None:
        await self._delete(term, layout.log_key(0), layout.log_key(max(through, 0) + 1))

    async def put(self, term: Term, rows: Mapping[str, bytes]) -> None:
        stored = [(layout.archive_key(key), value) for key, value in rows.items()]
        for row in stored:
            _require_fits(*row)
        for batch in batches(stored, PIECE_BYTES):
            await self._write_in_order(term, put=batch)

    async def get(self, keys: Sequence[str]) -> list[bytes | None]:
        if not any(key.startswith(MOVABLE) for key in keys):
            return await _get_all(self._backend, [*map(layout.archive_key, keys)])
        # It is read last, so it covers every row that had left when that row was read.
        *values, moved = await _get_all(self._backend, [*map(layout.archive_key, (*keys, MOVED_KEY))])
        absent = [n for n, key in enumerate(keys) if values[n] is None and key.startswith(MOVABLE)]
        if moved and absent:
            if not self._read_moved:
                raise StoreUnreadable("old rows have moved to the origin, which this command does not read")
            found = await self._read_moved(moved, [keys[n] for n in absent])
            for n, value in zip(absent, found, strict=True):
                values[n] = value
        return values

    async def rows(self, prefix: str) -> AsyncIterator[dict[str, bytes]]:
        start = layout.archive_key(prefix)
        async for page in pages(self._backend.scan, start, start + b"\xff", MOVED_ROWS_AT_ONCE, start):
            yield {prefix + key.removeprefix(start).decode(): value for key, value in page}

    async def drop(self, term: Term, rows: Mapping[str, bytes]) -> None:
        for batch in batches(((layout.archive_key(key), value) for key, value in rows.items()), PIECE_BYTES):
            await self._write_in_order(term, delete=[(key, just_after(key)) for key, _ in batch], given=batch)

    async def has_rows(self, start: str, end: str) -> bool:
        if await self._backend.scan(layout.archive_key(start), layout.archive_key(end), 1, False):
            return True
        return start.startswith(MOVABLE) and await self.get([MOVED_KEY]) != [None]

    async def delete(self, term: Term, start: str, end: str) -> None:
        await self._delete(term, layout.archive_key(start), layout.archive_key(end))

    async def save_drains(self, term: Term, machines: frozenset[str]) -> None:
        await self._write_in_order(term, put=[(key, encode(machines)) for key in layout.DRAINS])
        await announce_drains(self._backend)

    async def drains_of(self, gates: Sequence[str]) -> dict[str, frozenset[str]]:
        # A new leader waits for its first reading, so that goes in no batch.
        whole = whole_of(self._routine if self._drains[1].keys() >= {*gates} else self._backend)
        [serial] = await whole.get([layout.DRAINS_SERIAL])
        known = self._drains[1] if serial == self._drains[0] else {}
        names, unread = (
            (*layout.DRAINS, layout.REPLACED_DRAINS),
            [gate for gate in gates if gate not in known],
        )
        keys = [prefix_of(gate) + name for gate in unread for name in names]
        parts = (keys[first : first + BATCH_ROWS] for first in range(0, len(keys), BATCH_ROWS))
        rows = itertools.chain(*await all_of(map(whole.get, parts)))
        for gate, restored, lasting, replaced in zip(unread, rows, rows, rows, strict=True):
            counted = [lasting] if lasting else [restored, replaced]
            known[gate] = layout.drained_in(*counted) if any(counted) else None
        self._drains = serial, known
        return {gate: machines for gate in gates if (machines := known[gate]) is not None}

    async def sign_out(self, session: str, expires_at: float) -> None:
        while True:
            _, (serial, ended) = await self._read_sign_outs()
            if session in ended:
                return
            kept = {each: at for each, at in ended.items() if at > time.time() - EXPIRED_KEPT_SECONDS}
            rows = [
                (SIGNED_OUT_SERIAL, layout.nonce().encode()),
                (SIGNED_OUT, encode(kept | {session: expires_at})),
            ]
            await whole_of(self._backend).commit(Write(expect=[(SIGNED_OUT_SERIAL, serial)], put=rows))

    async def sign_ins(self) -> SignIns:
        era, (_, ended) = await self._read_sign_outs()
        return SignIns(era.decode() if era else None, ended)

    async def begin_sign_ins(self) -> str:
        while not (era := (await self.sign_ins()).era):
            first = Write(expect=[(SIGN_IN_ERA, None)], put=[(SIGN_IN_ERA, layout.nonce().encode())])
            await whole_of(self._backend).commit(first)
        return era

    async def end_sign_ins(self) -> None:
        await renew_nonce(self._backend, SIGN_IN_ERA)

    async def grant(self, session: str, expires_at: int) -> bytes | None:
        return (await whole_of(self._backend).get([layout.grant_key(expires_at, session)]))[0]

    async def swap_grant(self, session: str, expires_at: int, old: bytes | None, new: bytes | None) -> bool:
        key, long_ago = layout.grant_key(expires_at, session), int(time.time() - EXPIRED_KEPT_SECONDS)
        expired = layout.grant_key(0), layout.grant_key(min(long_ago, expires_at))
        write = Write(
            expect=[(key, old)],
            put=[(key, new)] if new else [],
            delete=[expired if new else (key, just_after(key))],
        )
        return await whole_of(self._backend).commit(write) or await self.grant(session, expires_at) == new

    async def _read_sign_outs(self) -> tuple[bytes | None, tuple[bytes | None, dict[str, float]]]:
        """The era comes too, since every request needs both."""
        whole, known = whole_of(self._backend), self._sign_outs
        era, serial = await whole.get([SIGN_IN_ERA, SIGNED_OUT_SERIAL])
        if serial != known[0]:
            serial, row = await whole.get([SIGNED_OUT_SERIAL, SIGNED_OUT])
            known = self._sign_outs = serial, decode(row, type=dict[str, float]) if row else {}
        return era, known

    async def save_snapshot(self, term: Term, data: bytes) -> None:
        async with self._saving:
            # Settles an earlier save that got no answer, so that the slot read next is truly the live one.
            await self._write_in_order(term)
            [current] = await self._backend.get([SNAPSHOT])
            slot = 1 - decode(current, type=layout.Snapshot).slot if current else 0
            offsets = range(0, len(data), PIECE_BYTES)
            snapshot = layout.Snapshot(slot, len(offsets), await _digest(data))
            last, written = self._written
            self._written = (term, snapshot), written if last == (term, snapshot) else 0
            stride = Stride(1, MOST_CHUNKS, writes=True)
            while (first := self._written[1]) < len(offsets):
                with stride.piece() as count:
                    chunks = [
                        (layout.chunk_key(slot, number), data[offset : offset + PIECE_BYTES])
                        for number, offset in enumerate(offsets[first : first + count], first)
                    ]
                    await self._write_in_order(term, put=chunks)
                self._written = (term, snapshot), first + len(chunks)
            pointer = (SNAPSHOT, encode(snapshot))
            await self._write_in_order(term, put=[pointer], delete=[layout.slot_range(1 - slot)])

    async def load_snapshot(self) -> bytes | None:
        async with self._loading:
            for _ in range(ATTEMPTS):
                identity, pointer = await self._backend.get([IDENTITY, SNAPSHOT])
                self._require_same_store(identity)
                if pointer is None:
                    return None
                snapshot = decode(pointer, type=layout.Snapshot)
                data = b"".join(await self._chunks_of(snapshot))
                if await _digest(data) == snapshot.sha256:
                    return data
                self._fetched = (None, [])
        raise StoreUnreadable("the store's snapshot is damaged, or is replaced faster than it can be read")

    async def _chunks_of(self, snapshot: layout.Snapshot) -> list[bytes]:
        if self._fetched[0] != snapshot:
            self._fetched = (snapshot, [])
        chunks, stride = self._fetched[1], Stride(1, MOST_CHUNKS)
        while len(chunks) < snapshot.chunks:
            with stride.piece() as count:
                numbers = range(len(chunks), snapshot.chunks)[:count]
                found = await self._backend.get([layout.chunk_key(snapshot.slot, each) for each in numbers])
            chunks += (each or b"" for each in found)
        return chunks

    async def close(self) -> None:
        if self._routine is not self._backend:
            await self._routine.close()
        await self._backend.close()

    async def _observe(self, backend: Backend) -> tuple[dict[bytes, bytes | None], bool]:
        """The rows that say who leads, and whether the lease among them is live."""
        keys = (IDENTITY, TERM, LEASE)
        asked_at = time.monotonic()
        *values, self._head_seen = await backend.get([*keys, HEAD])
        rows = dict(zip(keys, values, strict=True))
        self._require_same_store(rows[IDENTITY])
        return rows, self._is_live(rows[LEASE], asked_at)

    def _is_live(self, lease: bytes | None, asked_at: float) -> bool:
        """Each renewal writes a new value, so a lease ends by this process's clock once it stops changing."""
        if lease is None:
            return False
        if lease != self._lease_seen[0]:
            self._lease_seen = (lease, time.monotonic())
        return asked_at - self._lease_seen[1] < decode(lease, type=layout.Lease).seconds

    def _require_same_store(self, row: bytes | None) -> None:
        if row is not None:
            layout.require_readable(row)
        # What this process remembers of the log would be wrong for another store.
        if self._identity not in (None, row):
            error = StoreReplaced if row else StoreUnavailable
            raise error("the store was restored or emptied: restart this coordinator")
        self._identity = row

    def _new_lease(self) -> bytes:
        return encode(layout.Lease(self._lease_seconds, layout.nonce()))

    async def _commit(self, term: Term, write: Write, backend: Backend | None = None) -> bool:
        # A restored store may come to use an epoch again, but never an identity.
        same_store = [(IDENTITY, self._identity)] if self._identity else []
        expect = [_term_row(term), *same_store, *write.expect]
        return await (backend or self._backend).commit(replace(write, expect=expect))

    async def _write(self, term: Term, write: Write, backend: Backend | None = None) -> None:
        """For a write that depends on nothing but the term, and that a copy does not harm."""
        if not await self._commit(term, write, backend):
            raise _deposed(term)

    async def _get_as_leader(self, term: Term, key: bytes) -> bytes | None:
        identity, current, value = await self._backend.get([IDENTITY, TERM, key])
        if (TERM, current) != _term_row(term) or self._identity not in (None, identity):
            raise _deposed(term)
        return value

    async def _write_in_order(
        self,
        term: Term,
        put: Sequence[Row] = (),
        delete: Sequence[tuple[bytes, bytes]] = (),
        given: Sequence[Row] = (),
    ) -> None:
        """Once this returns, no copy of this write or of an earlier one can take effect.

        Unless the rows are as `given`, it changes nothing.
        """
        serial = layout.nonce().encode()
        is_bulk = sum(len(value) for _, value in put) > PIECE_BYTES // 2
        write = Write(put=[*put, (SERIAL, serial)], delete=delete, is_bulk=is_bulk)
        async with self._in_order:
            for _ in range(ATTEMPTS):
                before = self._serial
                done = await self._commit(term, replace(write, expect=[(SERIAL, self._serial), *given]))
                self._serial = serial if done else await self._get_as_leader(term, SERIAL)
                if self._serial == serial:
                    return
                if given and self._serial == before:
                    write, given = Write(put=[(SERIAL, serial)]), ()
        raise StoreUnavailable(f"another process is writing to the store in epoch {term.epoch}")

    async def _delete(self, term: Term, start: bytes, end: bytes) -> None:
        await self._write_in_order(term)
        async for span in spans_to_delete(self._backend, start, end):
            await self._write_in_order(term, delete=[span])


async def announce_drains(backend: Backend, *, is_bulk: bool = False) -> None:
    """Call after any change to the rows of drains."""
    await renew_nonce(backend, layout.DRAINS_SERIAL, is_bulk=is_bulk)


async def renew_nonce(backend: Backend, key: bytes, *, is_bulk: bool = False) -> None:
    """For a row that all gates share. The condition keeps a late copy from undoing the next."""
    whole = whole_of(backend)
    while True:
        [old] = await whole.get([key])
        if await whole.commit(
            Write(expect=[(key, old)], put=[(key, layout.nonce().encode())], is_bulk=is_bulk)
        ):
            return


async def _get_all(backend: Backend, keys: Sequence[bytes]) -> list[bytes | None]:
    values: list[bytes | None] = []
    for first in range(0, len(keys), BATCH_ROWS):
        values += await backend.get(keys[first : first + BATCH_ROWS])
    return values


def _records_in(rows: Sequence[Row], after: int) -> list[tuple[int, bytes]]:
    found = (decode(value, type=layout.Batch) for _, value in rows)
    records = (item for batch in found for item in enumerate(batch.records, batch.first_index))
    return [item for item in records if item[0] > after]


def _term_row(term: Term) -> Row:
    """The row that each of a leader's writes expects. It does for the store what the fence does for git."""
    return TERM, encode(layout.TermRow(term))


def _term(row: bytes | None) -> Term | None:
    return decode(row, type=layout.TermRow).term if row else None


def _deposed(term: Term) -> Deposed:
    return Deposed(f"{term.name} no longer leads: epoch {term.epoch} is over")


def _require_fits(key: bytes, value: bytes) -> None:
    if len(key) + len(value) > MAX_VALUE_BYTES:
        raise ValueError(f"{key[:80]!r} takes {len(value)} bytes, and a row holds {MAX_VALUE_BYTES}")


async def _digest(data: bytes) -> str:
    return (await asyncio.to_thread(hashlib.sha256, data)).hexdigest()
