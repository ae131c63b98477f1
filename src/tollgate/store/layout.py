"""The store's keys and values. They are the same in SQLite, in etcd and in a backup."""

import secrets

import msgspec

from tollgate.store.interface import StoreUnreadable, Term

VERSION = 1

IDENTITY = b"m/identity"
# The latest term. Every write of a leader is conditional on this row.
TERM = b"m/term"
LEASE = b"m/lease"
# The index of the log's last record.
HEAD = b"m/head"
# Changed by each write to the archive or the snapshot, which makes late copies of earlier ones fail.
SERIAL = b"m/serial"
SNAPSHOT = b"m/snapshot"
# Never exists. Deleting it makes etcd commit, and changes nothing.
BARRIER = b"m/barrier"
LOG_END = b"l0"
# The machines that a gate has drained, twice. Backups have the first row. The second overrides it, and lies
# past `EVERY_KEY`, so no restore brings back an older one.
DRAINS = b"a/drains", b"\xff/drains"
# Until that is written, the drains of the backups that a restore has replaced count too.
REPLACED_DRAINS = b"\xff/replaced-drains"
# All gates share this. It changes after any of those rows has, so that nobody need read them all the time.
DRAINS_SERIAL = b"\xff/drains-serial"
# All gates share these, which no restore touches: when each ended session expires, and a nonce for that list.
SIGNED_OUT, SIGNED_OUT_SERIAL = b"\xff/signed-out", b"\xff/signed-out-serial"
# A nonce that each session names. No backup has it, and each restore and take-over replaces it.
SIGN_IN_ERA = b"\xff/sign-in-era"


class Identity(msgspec.Struct, frozen=True):
    version: int
    # New with each new or restored store.
    nonce: str
    restoring: bool = False


class TermRow(msgspec.Struct, frozen=True):
    term: Term
    ended: bool = False


class Lease(msgspec.Struct, frozen=True):
    """Holds no time of day. It has run out for whoever sees it stay the same for `seconds`."""

    seconds: float
    nonce: str


class Batch(msgspec.Struct, frozen=True, array_like=True):
    """One append, as one row."""

    epoch: int
    first_index: int
    records: list[bytes]


class Snapshot(msgspec.Struct, frozen=True):
    """Names which of two slots holds the chunks. The next snapshot is written to the other."""

    slot: int
    chunks: int
    sha256: str


encode = msgspec.msgpack.encode
decode = msgspec.msgpack.decode


def require_readable(row: bytes) -> None:
    identity = decode(row, type=Identity)
    if identity.version != VERSION:
        raise StoreUnreadable(f"the store has format {identity.version}, and this Tollgate reads {VERSION}")
    if identity.restoring:
        raise StoreUnreadable("a restore has not finished: wait, or run `tollgate store restore` again")


def nonce() -> str:
    return secrets.token_hex(12)


def log_key(last_index: int) -> bytes:
    return b"l/%020d" % last_index


def archive_key(key: str) -> bytes:
    return b"a/" + key.encode()


def grant_key(expires_at: int, session: str = "") -> bytes:
    """All gates share these too, and no backup has them."""
    return b"\xff/grant/%012d/%s" % (expires_at, session.encode())


def chunk_key(slot: int, number: int) -> bytes:
    return b"s/%d/%08d" % (slot, number)


def slot_range(slot: int) -> tuple[bytes, bytes]:
    return chunk_key(slot, 0), chunk_key(slot + 1, 0)


def drained_in(*rows: bytes | None) -> frozenset[str]:
    return frozenset(machine for row in rows if row for machine in decode(row, type=list[str]))
