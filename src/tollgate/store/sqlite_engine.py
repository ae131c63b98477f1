"""The child process that holds the SQLite connection. One JSON line in, one out, until its input closes.

It starts a transaction only with the whole request in hand, and ends it before it answers. So a
coordinator that is stopped at any moment holds no lock, and a standby can take over.
"""

import contextlib
import fcntl
import os
import sqlite3
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec

from tollgate.store.disk import sync

APPLICATION_ID = int.from_bytes(b"Toll")
BUSY_SECONDS = 3.0
# The checkpoint syncs any commit that a killed process wrote and did not sync, before it can be read.
SETTINGS = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = 67108864;
PRAGMA wal_checkpoint(PASSIVE);
"""
SCHEMA = f"""
BEGIN IMMEDIATE;
PRAGMA application_id = {APPLICATION_ID};
CREATE TABLE rows (key BLOB PRIMARY KEY, value BLOB NOT NULL);
COMMIT;
"""


class Get(msgspec.Struct, tag=True):
    keys: list[bytes]


class Scan(msgspec.Struct, tag=True):
    start: bytes
    end: bytes
    limit: int
    values: bool


class Commit(msgspec.Struct, tag=True):
    expect: list[tuple[bytes, bytes | None]]
    put: list[tuple[bytes, bytes]]
    delete: list[tuple[bytes, bytes]]


class Freeze(msgspec.Struct, tag=True):
    """From now on, reads see the file as it is at this moment."""


Request = Get | Scan | Commit | Freeze


class Reply(msgspec.Struct):
    number: int
    error: str | None = None
    values: list[bytes | None] = []
    rows: list[tuple[bytes, bytes]] = []
    committed: bool = False


@contextlib.contextmanager
def turn_to_write(path: Path) -> Iterator[None]:
    """SQLite's own locks let a checkpoint overlap another process's write, which before 3.51.3 can corrupt
    the file. Nor does it wait for them when it switches a new file to WAL.
    """
    with Path(f"{path}-lock").open("ab") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def connect(path: Path) -> sqlite3.Connection:
    with turn_to_write(path):
        is_new = not path.exists()
        db = sqlite3.connect(path, timeout=BUSY_SECONDS, isolation_level=None)
        if is_new and os.geteuid() == 0:
            # That happens after `sudo tollgate store restore`. SQLite gives its other files this one's owner.
            folder = path.parent.stat()
            for file in (path, f"{path}-lock"):
                # In a container, root may not be able to.
                with contextlib.suppress(OSError):
                    os.chown(file, folder.st_uid, folder.st_gid, follow_symlinks=False)
        [owner] = db.execute("PRAGMA application_id").fetchone()
        if owner != APPLICATION_ID and db.execute("SELECT 1 FROM sqlite_master").fetchone():
            raise sqlite3.DatabaseError("it is another program's database")
        db.executescript(SETTINGS)
        if owner != APPLICATION_ID:
            db.executescript(SCHEMA)
        sync(path.parent)
        return db


def answer(db: sqlite3.Connection, path: Path, number: int, request: Request) -> Reply:
    match request:
        case Get(keys):
            return Reply(number, values=_get(db, keys))
        case Scan(start, end, limit, values):
            column = "value" if values else "x''"
            query = f"SELECT key, {column} FROM rows WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
            return Reply(number, rows=db.execute(query, (start, end, limit)).fetchall())
        case Commit(expect, put, delete):
            with turn_to_write(path), db:
                db.execute("BEGIN IMMEDIATE")
                if _get(db, [key for key, _ in expect]) != [value for _, value in expect]:
                    return Reply(number)
                db.executemany("DELETE FROM rows WHERE key >= ? AND key < ?", delete)
                db.executemany("REPLACE INTO rows VALUES (?, ?)", put)
            return Reply(number, committed=True)
        case Freeze():
            db.execute("BEGIN")
            return Reply(number, values=_get(db, [b""]))


def _get(db: sqlite3.Connection, keys: list[bytes]) -> list[bytes | None]:
    found = dict(db.execute(f"SELECT key, value FROM rows WHERE key IN ({','.join('?' * len(keys))})", keys))
    return [found.get(key) for key in keys]


def serve(path: Path) -> None:
    os.umask(0o077)
    decoder = msgspec.json.Decoder(tuple[int, Request])
    db, opened = None, None
    for line in sys.stdin.buffer:
        if not line.endswith(b"\n"):
            break  # The coordinator died in the middle of a request.
        number, request = decoder.decode(line)
        try:
            db = db or connect(path)
            opened = opened or path.stat()
            # SQLite would go on writing to a file that nobody can find.
            if not os.path.samestat(opened, path.stat()):
                raise sqlite3.DatabaseError("it was replaced while in use: restart this coordinator")
            reply = answer(db, path, number, request)
        except (sqlite3.Error, OSError) as error:
            reply = Reply(number, error=str(error))
        sys.stdout.buffer.write(msgspec.json.encode(reply) + b"\n")
        sys.stdout.buffer.flush()
    if db:
        db.close()


if __name__ == "__main__":
    try:
        # SQLite follows links, so the lock has to as well.
        serve(Path(sys.argv[1]).resolve())
    except BrokenPipeError:
        os._exit(0)
