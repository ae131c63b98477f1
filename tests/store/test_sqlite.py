import asyncio
import os
import signal
import sqlite3
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.store.rig import config_with, eventually, is_alive, lead, read_all
from tollgate.config import Cluster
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
    [engine] = [
        child
        for child in psutil.Process().children()
        if is_alive(child) and sqlite.cluster.sqlite_file in child.cmdline()
    ]
    engine.kill()
    assert await eventually(lambda: read_all(store)) == [b"kept"]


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
