"""Loads a store as the leader of 30,000 workers does, and times the lease as a standby sees it.

2,000 records a second. Every 10 s: 15,000 archive rows, a snapshot of 40 MiB read and written,
a trim and a range delete. Meanwhile another process takes backups.
A small quota makes etcd compact and defragment too.

python -m experiments.store_busy --store etcd --quota-mib 800 --rows 1000000
python -m experiments.store_busy --store sqlite --turn-ms 200 --readers 20
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import uvloop

from benchmarks.store_scale import ROWS_PER_CHANGE, fill, show, timed
from tests.store.rig import NAMES, Trio, config_with, lead, running
from tollgate.base.config import Cluster, Config
from tollgate.coordinator.leadership.lease import keep_lease
from tollgate.store.backup import back_up
from tollgate.store.connect import open_backend, open_store
from tollgate.store.interface import StoreUnavailable
from tollgate.store.layout import LEASE

RECORDS_PER_SECOND, RECORD_BYTES, RECORDS_KEPT = 2000, 300, 40_000
SNAPSHOT_SECONDS, SNAPSHOT_BYTES, ROWS_PER_SNAPSHOT = 10, 40 * 2**20, 15_000
BACKUP_PAUSE_SECONDS = 20


async def watch_lease(config: Config, seconds: float) -> None:
    """A standby takes over when a gap reaches the lease, 2 s."""
    backend, seen, changes = await open_backend(config), None, []
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(StoreUnavailable):
            if (lease := await backend.get([LEASE])) != seen:
                seen = lease
                changes.append(time.monotonic())
        await asyncio.sleep(0.05)
    gaps = [later - earlier for earlier, later in itertools.pairwise([*changes, time.monotonic()])]
    show("gap between renewals", gaps)
    await backend.close()


async def take_backups(config: Config, seconds: float) -> None:
    backend, times, deadline = await open_backend(config), [], time.monotonic() + seconds
    while time.monotonic() + BACKUP_PAUSE_SECONDS < deadline:
        await asyncio.sleep(BACKUP_PAUSE_SECONDS)
        with tempfile.TemporaryDirectory() as folder:
            try:
                times.append(await timed(back_up(backend, Path(folder, "backup"), str)))
            except StoreUnavailable as error:
                print(f"backup failed: {error}")
    show("backup", times)
    await backend.close()


def elsewhere(work: Callable[[Config, float], Awaitable], config: Config, seconds: float) -> None:
    uvloop.run(work(config, seconds))


async def insist(write: Callable[..., Awaitable], *arguments: object) -> None:
    while True:
        with contextlib.suppress(StoreUnavailable):
            return await write(*arguments)
        await asyncio.sleep(0.2)


async def load(config: Config, rows: int, seconds: float, turn_seconds: float, readers: int) -> None:
    store = await open_store(config)
    await fill(store, term := await lead(store), 0, rows)
    began, cpu_before = time.monotonic(), time.process_time()
    record, snapshot = os.urandom(RECORD_BYTES), os.urandom(SNAPSHOT_BYTES)
    index, appends, saves = 0, [], []

    async def append() -> None:
        nonlocal index
        while True:
            await asyncio.sleep(0.01)
            due = min(int((time.monotonic() - began) * RECORDS_PER_SECOND) - index, 2**19 // RECORD_BYTES)
            appends.append(await timed(insist(store.append, term, index + 1, [record] * due)))
            index += due

    async def save(first: int) -> None:
        await fill(store, term, first, first + ROWS_PER_SNAPSHOT)
        await store.load_snapshot()
        await store.read(index - RECORDS_PER_SECOND * SNAPSHOT_SECONDS, 5000)
        await store.save_snapshot(term, snapshot)
        await store.trim(term, index - RECORDS_KEPT)
        await store.delete(term, f"decider/{rows // ROWS_PER_CHANGE:012}", "decider0")

    async def keep_saving() -> None:
        for first in itertools.count(rows, ROWS_PER_SNAPSHOT):
            saves.append(await timed(insist(save, first)))
            await asyncio.sleep(SNAPSHOT_SECONDS - saves[-1])

    async def read() -> None:
        while True:
            await insist(store.get, ["change/000000000001"])

    async def hog() -> None:
        while turn_seconds:
            time.sleep(turn_seconds)  # noqa: ASYNC251
            await asyncio.sleep(0)

    chores = [keep_lease(store, term, config.cluster.lease_seconds), append(), keep_saving(), hog()]
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
        others = [pool.submit(elsewhere, work, config, seconds) for work in (watch_lease, take_backups)]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(chore) for chore in (*chores, *(read() for _ in range(readers)))]
            await asyncio.gather(*map(asyncio.wrap_future, others))
            for task in tasks:
                task.cancel()
    elapsed = time.monotonic() - began
    show("append", appends)
    show("archive, snapshot and trim", saves)
    cores = (time.process_time() - cpu_before) / elapsed
    print(f"{index / elapsed:,.0f} records a second; the leader's process used {cores:.2f} cores")
    await store.close()


async def run(folder: Path, kind: str, quota_mib: int, *settings) -> None:
    if kind == "sqlite":
        await load(config_with(Cluster(sqlite_file=str(folder / "store.sqlite"))), *settings)
        return
    async with running(Trio(folder, store_quota_mib=quota_mib)) as trio:
        await load(trio.config, *settings)
    logs = "".join((folder / f"{name}.log").read_text() for name in NAMES)
    print(f"defragmented {logs.count('defragmenting')} times, out of space {logs.count('out of space')}")


@click.command(help=__doc__)
@click.option("--store", "kind", type=click.Choice(["sqlite", "etcd"]), default="etcd")
@click.option("--quota-mib", default=8192)
@click.option("--rows", default=0, help="In the archive before the load starts.")
@click.option("--seconds", default=60.0)
@click.option("--turn-ms", default=0, help="Other work in each turn of the leader's event loop.")
@click.option("--readers", default=0, help="Look-ups that the leader has under way at all times.")
def main(kind: str, quota_mib: int, rows: int, seconds: float, turn_ms: int, readers: int) -> None:
    with tempfile.TemporaryDirectory(prefix="store-busy-") as scratch:
        uvloop.run(run(Path(scratch), kind, quota_mib, rows, seconds, turn_ms / 1000, readers))


if __name__ == "__main__":
    main()
