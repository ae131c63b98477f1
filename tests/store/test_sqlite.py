import asyncio
import contextlib
import fcntl
import os
import signal
import sqlite3
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.store.rig import Writer, config_with, eventually, is_alive, lead, read_all
from tollgate.base.config import Cluster
from tollgate.store import sqlite_engine
from tollgate.store.connect import open_backend
from tollgate.store.interface import StoreUnavailable

BUSY_LEADER = """
import asyncio, itertools, pathlib, sys
from tollgate.store.fenced import FencedStore
from tollgate.store.sqlite import SqliteBackend

async def main():
    store = FencedStore(SqliteBackend(pathlib.Path(sys.argv[1])), 0.1)
    while not (term := await store.campaign("busy", "url")):
        pass
    for index in itertools.count(1):
        await store.append(term, index, [b"%d" % index])
        print(index, flush=True)

asyncio.run(main())
"""


@pytest.fixture
def busy_leader(sqlite):
    command = [sys.executable, "-c", BUSY_LEADER, sqlite.cluster.sqlite_file]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, start_new_session=True) as leader:
        for _ in range(20):
            leader.stdout.readline()
        yield leader
        leader.kill()


async def test_a_leader_stopped_while_it_writes_holds_no_lock(sqlite, connect, busy_leader):
    os.killpg(busy_leader.pid, signal.SIGSTOP)
    store = await connect(sqlite)
    term = await lead(store)
    kept = await read_all(store)
    await store.append(term, len(kept) + 1, [b"successor"])
    os.killpg(busy_leader.pid, signal.SIGCONT)
    assert b"Deposed" in await asyncio.to_thread(busy_leader.stderr.read)
    assert await read_all(store) == [*kept, b"successor"]


async def test_a_killed_leader_loses_nothing_and_leaves_no_process(sqlite, connect, busy_leader):
    [engine] = psutil.Process(busy_leader.pid).children()
    busy_leader.kill()
    acknowledged = int([20, *busy_leader.stdout.read().split()][-1])

    async def engine_is_gone():
        return not is_alive(engine)

    await eventually(engine_is_gone)
    assert (await read_all(await connect(sqlite)))[acknowledged - 1] == b"%d" % acknowledged


async def test_the_store_outlives_its_sqlite_process(sqlite, connect):
    store = await connect(sqlite)
    term = await lead(store)
    await store.append(term, 1, [b"kept"])
    engine_of(sqlite).kill()
    assert await eventually(lambda: read_all(store)) == [b"kept"]


async def test_a_sqlite_process_that_is_frozen_is_replaced(sqlite, connect):
    store = await connect(sqlite)
    term = await lead(store)
    (frozen := engine_of(sqlite)).suspend()
    writer = Writer(store, term)
    await writer.write()
    await writer.check()
    assert not is_alive(frozen)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a file that is another account's")
async def test_a_file_that_root_makes_belongs_to_the_owner_of_its_directory(tmp_path, connect):
    (folder := tmp_path / "of-the-gate").mkdir()
    os.chown(folder, 4321, 4321)
    await lead(await connect(config_with(Cluster(sqlite_file=str(folder / "store.sqlite")))))
    assert {path.stat().st_uid for path in folder.iterdir()} == {4321}


async def test_coordinators_that_start_together_share_a_new_private_file(sqlite, connect):
    stores = await asyncio.gather(*(connect(sqlite) for _ in range(6)))
    await stores[0].put(await lead(stores[0]), {"a": b"1"})
    assert [await store.get(["a"]) for store in stores] == [[b"1"]] * 6
    assert Path(sqlite.cluster.sqlite_file).stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("problem", ["another program's database", "not a database", "No such file"])
async def test_an_unusable_file_is_named_and_left_alone(tmp_path, connect, problem):
    path = tmp_path / "store.sqlite"
    if problem == "another program's database":
        db = sqlite3.connect(path)
        db.execute("CREATE TABLE theirs (x)")
        db.close()
    else:
        path.write_text("some notes " * 100)
    before = path.read_bytes()
    named = tmp_path / "missing" / path.name if problem == "No such file" else path
    with pytest.raises(StoreUnavailable, match=f"{named}.*{problem}"):
        await connect(config_with(Cluster(sqlite_file=str(named))))
    assert path.read_bytes() == before


def engine_of(config):
    file = config.cluster.sqlite_file
    return [child for child in psutil.Process().children() if is_alive(child) and file in child.cmdline()][-1]


@pytest.mark.parametrize("fate", ["deleted", "replaced"])
async def test_nothing_is_acknowledged_into_a_file_that_has_lost_its_name(sqlite, connect, fate):
    store, path = await connect(sqlite), Path(sqlite.cluster.sqlite_file)
    term = await lead(store)
    path.unlink()
    if fate == "replaced":
        path.touch()
    with pytest.raises(StoreUnavailable, match=path.name):
        await store.append(term, 1, [b"lost"])


async def test_writers_take_turns_whatever_they_call_the_file(sqlite, connect, tmp_path):
    await connect(sqlite)
    (link := tmp_path / "link").symlink_to(path := Path(sqlite.cluster.sqlite_file))
    store = await connect(config_with(Cluster(sqlite_file=str(link))))
    with Path(f"{path}-lock").open() as lock:  # noqa: ASYNC230
        fcntl.flock(lock, fcntl.LOCK_SH)
        campaign = asyncio.create_task(lead(store))
        assert not (await asyncio.wait([campaign], timeout=0.5))[0]
    await campaign


def test_every_commit_is_synced(tmp_path):
    with contextlib.closing(sqlite_engine.connect(tmp_path / "store.sqlite")) as db:
        assert db.execute("SELECT * FROM pragma_journal_mode, pragma_synchronous").fetchone() == ("wal", 2)


async def test_a_full_disk_refuses_a_write_whole_and_is_survived(sqlite, connect):
    store = await connect(sqlite)
    term, engine = await lead(store), engine_of(sqlite)
    await store.append(term, 1, [b"kept"])
    limits = engine.rlimit(psutil.RLIMIT_FSIZE)
    engine.rlimit(psutil.RLIMIT_FSIZE, (2**18, limits[1]))
    with pytest.raises(StoreUnavailable, match="disk"):
        await store.append(term, 2, [large := os.urandom(2**19)])
    assert await read_all(store) == [b"kept"]
    engine.rlimit(psutil.RLIMIT_FSIZE, limits)
    await store.append(term, 2, [large])
    assert await read_all(await connect(sqlite)) == [b"kept", large]


async def test_a_dump_fails_rather_than_go_on_from_another_moment(sqlite, connect):
    store, backend = await connect(sqlite), await open_backend(sqlite)
    await store.put(await lead(store), {"row": b"1"})
    before = {*psutil.Process().children()}
    pages = backend.dump()
    await anext(pages)
    [reader] = {*psutil.Process().children()} - before
    reader.kill()
    await asyncio.sleep(0.3)
    with pytest.raises(StoreUnavailable, match="ended"):
        await anext(pages)
    await backend.close()
