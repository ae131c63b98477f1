"""Times both stores: appends, a change of leader, and an archive of a million rows.

python -m benchmarks.store_scale failover
python -m benchmarks.store_scale archive --store etcd --rows 1000000
"""

import asyncio
import contextlib
import os
import random
import signal
import statistics
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable
from pathlib import Path

import click
import psutil

from tests.store.rig import NAMES, Trio, Writer, config_with, eventually, lead, running
from tollgate.base.config import Cluster, Config
from tollgate.store import backup
from tollgate.store.connect import open_backend, open_store
from tollgate.store.interface import Store, StoreUnavailable, Term
from tollgate.store.status import read_status

ROWS_PER_CHANGE = 3
LOAD_SECONDS = 1800


def change_rows(number: int) -> dict[str, bytes]:
    """Shaped like the coordinator's: the change, its deciding build, and the look-up of its key."""
    return {
        f"change/{number:012}": os.urandom(500),
        f"decider/{number:012}": os.urandom(300),
        f"key/{os.urandom(16).hex()}": b"%d" % number,
    }


async def fill(store: Store, term: Term, first_row: int, end_row: int) -> None:
    changes = range(first_row // ROWS_PER_CHANGE, end_row // ROWS_PER_CHANGE)
    for start in range(0, len(changes), 1000):
        made = map(change_rows, changes[start : start + 1000])
        await store.put(term, {key: value for change in made for key, value in change.items()})


async def timed(work: Awaitable) -> float:
    started = time.monotonic()
    await work
    return time.monotonic() - started


def show(title: str, seconds: list[float]) -> None:
    if not seconds:
        print(f"{title}: none finished", flush=True)
        return
    ms = sorted(1000 * value for value in seconds)
    figures = f"median {statistics.median(ms):,.1f}, p99 {ms[len(ms) * 99 // 100]:,.1f}, worst {ms[-1]:,.1f}"
    print(f"{title}: {figures} ms (n={len(ms)})", flush=True)


@contextlib.asynccontextmanager
async def renewing(store: Store, term: Term) -> AsyncIterator[list[float]]:
    """Renews twice a second, and yields how long each renewal took."""
    times = []

    async def renew() -> None:
        while True:
            times.append(await timed(eventually(lambda: renewed(store, term))))
            await asyncio.sleep(0.5)

    task = asyncio.create_task(renew())
    try:
        yield times
    finally:
        task.cancel()


async def renewed(store: Store, term: Term) -> bool:
    await store.renew(term)
    return True


async def take_over(trio: Trio, fault: str) -> float:
    """From the last moment of a leader, and of a member, to its successor's first fenced write."""
    leader, standby = await open_store(trio.config), await open_store(trio.config)
    term, member = await lead(leader), await trio.ready()

    async def succeed() -> None:
        while True:
            with contextlib.suppress(StoreUnavailable):
                if own := await standby.campaign("standby", "url"):
                    await renewed(standby, own)
                    return
            await asyncio.sleep(0.2)

    async with renewing(leader, term):
        successor = asyncio.create_task(succeed())
        await asyncio.sleep(1 + random.random())
    if fault != "alone":
        trio.send(member, signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
    seconds = await timed(successor)
    if fault == "killed":
        trio.guards[member].wait()
        trio.start(member)
    trio.send(member, signal.SIGCONT)
    await leader.close()
    await standby.close()
    return seconds


async def failover(folder: Path) -> None:
    async with running(Trio(folder)) as trio:
        for fault in ("alone", "killed", "paused"):
            title = "leader dies" + ("" if fault == "alone" else f", etcd's leader is {fault}")
            show(title, [await take_over(trio, fault) for _ in range(10)])


async def grow_archive(config: Config, rows: int) -> None:
    store = await open_store(config)
    writer = Writer(store, term := await lead(store))

    async def measure(held: int) -> None:
        keys = [f"change/{random.randrange(held // ROWS_PER_CHANGE):012}" for _ in range(1000)]
        show(f"{held:,} rows, look-up", [await timed(store.get([key])) for key in keys])
        show(f"{held:,} rows, append", [await timed(writer.write()) for _ in range(1000)])
        show(f"{held:,} rows, open and read", [await timed(open_and_read(config)) for _ in range(10)])

    await fill(store, term, 0, 1000)
    await measure(1000)
    async with renewing(store, term) as renewals:
        print(f"filled in {await timed(fill(store, term, 1000, rows)):.0f} s")
    show("renewal while filling", renewals)
    await measure(rows)
    print(f"size: {(await read_status(config)).size_bytes / 2**20:,.0f} MiB")
    with tempfile.TemporaryDirectory() as scratch:
        backend, path = await open_backend(config), Path(scratch, "backup")
        async with renewing(store, term) as renewals:
            print(f"backup: {await timed(backup.back_up(backend, path, str)):.0f} s")
        show("renewal during the backup", renewals)
        print(
            f"restore over it: {await timed(backup.restore(backend, backup.Contents(path), True, str)):.0f} s"
        )
        await backend.close()
    await store.close()


async def open_and_read(config: Config) -> None:
    store = await open_store(config)
    await store.leader()
    await store.load_snapshot()
    await store.read(0, 1000)
    await store.close()


async def archive(folder: Path, kind: str, rows: int) -> None:
    if kind == "sqlite":
        await grow_archive(config_with(Cluster(sqlite_file=str(folder / "store.sqlite"))), rows)
        return
    async with running(Trio(folder)) as trio:
        await grow_archive(trio.config, rows)
        print(
            f"size with the restore's history: {(await read_status(trio.config)).size_bytes / 2**20:,.0f} MiB"
        )
        for title, process in (("etcd", trio.etcds("a")[0]), ("guard", psutil.Process(trio.guards["a"].pid))):
            memory = process.memory_info()
            print(f"{title} memory, mapped files aside: {(memory.rss - memory.shared) / 2**20:,.0f} MiB")
        await trio.kill("c")
        trio.wipe("c")
        trio.start("c")
        print(f"empty member rejoins: {await timed(trio.ready(LOAD_SECONDS)):.1f} s")
        await trio.kill(*NAMES)
        trio.start(*NAMES)
        print(f"all three restart: {await timed(trio.ready(LOAD_SECONDS)):.1f} s")


@click.command(help=__doc__)
@click.argument("scenario", type=click.Choice(["failover", "archive"]))
@click.option("--store", "kind", type=click.Choice(["sqlite", "etcd"]), default="etcd")
@click.option("--rows", default=1_000_000, type=click.IntRange(min=1000))
def main(scenario: str, kind: str, rows: int) -> None:
    with tempfile.TemporaryDirectory(prefix="store-scale-") as scratch:
        asyncio.run(failover(Path(scratch)) if scenario == "failover" else archive(Path(scratch), kind, rows))


if __name__ == "__main__":
    main()
