"""Start-up, memory, look-ups, commands and pages of a gate with a million ended changes, and with ten.

Ten real changes are landed. The first one's archive rows are then written again and again, through the
gate's own encoders, with fresh ids, hashes, titles and projects, at 350 an hour up to now. One in 25 has
failed. The latest have two scouts each, of which a tenth failed. The repository's history is not made longer.

    python benchmarks/history.py --store etcd --changes 1000000
"""

import asyncio
import contextlib
import random
import secrets
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import AsyncIterator
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace
from playwright.async_api import async_playwright

from tollgate.base.config import Config, Job, Repo, Retention
from tollgate.coordinator.history import indexer
from tollgate.coordinator.storage.archive import build_rows, change_rows
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.core.state import State
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.store.connect import open_store

STARTS = 5
LOOKUPS = 1000
ROWS_AT_ONCE = 2000
REAL_CHANGES, BUILDS_PER_CHANGE, SECONDS_APART = 10, 3, 3600 / 350
TIMINGS = 5
VERBS = ("Fix", "Add", "Drop", "Move", "Rename", "Speed up", "Test", "Document")
NOUNS = ("parser", "cache", "login form", "invoice", "scheduler", "search index", "retry loop", "exporter")
COMMANDS = ("search", "search ticket-7777", "search --author dev-77@", "search fix", "search --page 40000")
COMMANDS += ("status --ended", "flakes", "report", "report --days 90")
PAGES = {
    "/": ".endings li",
    "/history": ".ended td",
    "/?author=dev-77@": ".ended",
    "/flakes": ".flakes",
    "/report": ".projects td",
}


def copy_rows(state: State, id: int, ended_at: float, *, scouts: bool) -> dict[str, bytes]:
    """The rows of change 1 and its deciding build, as if they had this id."""
    first, failed, wait = state.changes[1], id % 25 == 0, random.uniform(2400, 6000)
    model, commit, tree = state.builds[first.build or 0], secrets.token_hex(20), secrets.token_hex(20)
    state.candidates[model.candidate].tree = tree
    results = [replace(result, tree=tree, seconds=random.uniform(2000, 2200)) for result in model.results]
    times = {"started_at": ended_at - 2200, "ended_at": ended_at}
    passed = replace(model, change=id, base=secrets.token_hex(20), results=results, **times)
    symptom = replace(results[0], outcome="failed", test=f"test_{int(random.paretovariate(0.5))}")
    failure = replace(passed, state="failed", reason="tests", results=[symptom])
    build = replace(failure if failed else passed, id=BUILDS_PER_CHANGE * id)
    state.changes[id] = change = replace(
        first,
        id=id,
        key=f"key-{id}",
        commit=commit,
        covers=(commit,),
        title=f"{random.choice(VERBS)} the {random.choice(NOUNS)} for ticket-{id}",
        author=f"Dev <dev-{random.randrange(2000)}@example.com>",
        paths=(f"services/s{random.randrange(500)}/main.py",),
        approved_at=ended_at - wait,
        ended_at=ended_at,
        state="failed" if failed else "merged",
        reason=build.reason,
        merged_as=None if failed else secrets.token_hex(20),
        build=build.id,
    )
    rows = change_rows(change) | build_rows(state, build)
    for number in range(1, BUILDS_PER_CHANGE) if scouts else ():
        state.candidates[model.candidate].tree = secrets.token_hex(20)
        scout = failure if random.random() < 0.1 else passed
        rows |= build_rows(state, replace(scout, id=build.id - number, kind="scout"))
    del state.changes[id]
    return rows


async def add_history(cluster: LocalCluster, changes: int) -> range:
    store = await open_store(cluster.config)
    while not (term := await store.campaign("filler", "http://127.0.0.1:1")):
        await asyncio.sleep(0.2)
    state, model = await load_state(store), await load_state(store)
    ids = range(state.next_build, state.next_build + changes)
    now, kept = time.time(), cluster.config.retention.builds
    with click.progressbar(range(0, changes, ROWS_AT_ONCE), label="filling") as batches:
        for first in batches:
            rows: dict[str, bytes] = {}
            for id in ids[first : first + ROWS_AT_ONCE]:
                ended_at = now - (ids.stop - id) * SECONDS_APART
                rows |= copy_rows(model, id, ended_at, scouts=BUILDS_PER_CHANGE * (ids.stop - id) < kept)
            await store.put(term, rows)
    state.next_change, state.next_build = ids.stop, BUILDS_PER_CHANGE * ids.stop
    await store.save_snapshot(term, zlib.compress(msgspec.json.encode(state)))
    await store.resign(term)
    await store.close()
    return ids


async def measure(cluster: LocalCluster, title: str, ids: range) -> None:
    (node,), starts, lookups = cluster.nodes("coordinator"), [], []
    async with cluster.client(patience=120) as client:
        for _ in range(STARTS):
            await cluster.stop([node])
            began = time.monotonic()
            await cluster.start([node])
            await client.get("/v1/changes/1")
            starts.append(time.monotonic() - began)
        for id in random.choices(ids, k=LOOKUPS):
            began = time.monotonic()
            change = await client.get(f"/v1/changes/{id}")
            lookups.append(1000 * (time.monotonic() - began))
            if change["id"] != id or change["state"] == "queued":
                raise click.ClickException(f"change {id} came back as {change}")
    process = cluster.process(node)
    assert process is not None
    on_disk = max(
        sum(path.stat().st_size for path in Path(folder).rglob("*") if path.is_file())
        for folder in [each.dir for each in cluster.nodes("store")] or [cluster.folder]
    )
    print(
        f"{title}: start-up median {statistics.median(starts):.2f} s, worst {max(starts):.2f};"
        f" leader {process.memory_info().rss / 2**20:.0f} MiB;"
        f" look-up median {statistics.median(lookups):.1f} ms, p99 {sorted(lookups)[-LOOKUPS // 100]:.1f};"
        f" a member's disk {on_disk / 2**20:,.0f} MiB"
    )


async def wait_for_index(cluster: LocalCluster) -> None:
    began = time.monotonic()
    async with cluster.client(patience=120) as client:
        while (await client.get("/v1/flakes", limit=1))["unindexed"]:
            pass
    (node,), seconds = cluster.nodes("coordinator"), time.monotonic() - began
    size = sum(path.stat().st_size for path in Path(node.dir).glob(f"{indexer.FILE}*"))
    print(f"indexing: {seconds:.0f} s, {size / 2**20:,.0f} MiB on disk")


async def time_answers(cluster: LocalCluster) -> None:
    def show(name: str, seconds: list[float]) -> None:
        print(f"| {name} | {1000 * statistics.median(seconds):.0f} ({1000 * max(seconds):.0f}) |", flush=True)

    def command(words: str) -> float:
        began, arguments = time.monotonic(), [*words.split(), "--dir", cluster.folder]
        subprocess.run([sys.executable, "-m", "tollgate", *arguments], check=True, capture_output=True)
        return time.monotonic() - began

    for words in COMMANDS:
        show(f"`tollgate {words}`", [command(words) for _ in range(TIMINGS)])
    async with cluster.client() as client:
        seconds = []
        for _ in range(TIMINGS):
            seconds.append(command(f"retry {REAL_CHANGES}"))
            (again,) = (await client.get("/v1/changes"))["changes"]
            await client.call("DELETE", f"/v1/changes/{again['id']}")
        show("`tollgate retry`", seconds)
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for address, content in PAGES.items():
            seconds = []
            for _ in range(TIMINGS):
                page, began = await browser.new_page(), time.monotonic()
                token = f"{'&' if '?' in address else '?'}token={cluster.token('viewer')}"
                await page.goto(f"{cluster.manifest.api[0]}/#{address}{token}")
                await page.wait_for_function("css => document.querySelector(css)", arg=content)
                seconds.append(time.monotonic() - began)
                await page.close()
            show(f"The page `{address}`", seconds)


@contextlib.asynccontextmanager
async def small_gate(folder: Path, store: str, retention: Retention) -> AsyncIterator[LocalCluster]:
    """It has ten ended changes, and is paused."""
    approvals = tuple(Approve(at=0, id=f"c{n}", edits=((n, 0, 0),)) for n in range(REAL_CHANGES))
    workload = Workload(Header(workload="history", components=REAL_CHANGES), approvals)
    repository = Repository(folder / "authors.git", workload)
    repository.make_origin(folder / "origin.git")
    config = Config(
        repo=Repo(url=str(folder / "origin.git")), jobs=(Job(command="true", shards=4),), retention=retention
    )
    async with LocalCluster.create(
        folder / "gate", config, Shape(workers=8, coordinators=1, store=store)
    ) as cluster:
        async with cluster.client() as client:
            for id, (name, commit) in enumerate(repository.commits.items(), start=1):
                # The last is withdrawn during a pause, so that it can be retried again and again.
                if id == REAL_CHANGES:
                    await client.call("POST", "/v1/pause")
                await client.call("POST", "/v1/changes", {"commit": commit, "key": name})
                if id == REAL_CHANGES:
                    await client.call("DELETE", f"/v1/changes/{id}")
                while (await client.get(f"/v1/changes/{id}"))["state"] == "queued":
                    await asyncio.sleep(0.1)
        yield cluster


async def run(folder: Path, store: str, changes: int) -> None:
    # `store_bound.py` measures changes that have left the store.
    async with small_gate(folder, store, Retention(changes=10 * changes + 1000)) as cluster:
        await measure(cluster, f"{REAL_CHANGES} ended changes", range(1, REAL_CHANGES + 1))
        await time_answers(cluster)
        await cluster.stop(coordinators := cluster.nodes("coordinator"))
        ids = await add_history(cluster, changes)
        await cluster.start(coordinators)
        await wait_for_index(cluster)
        await time_answers(cluster)
        await measure(cluster, f"{changes:,} ended changes", ids)


@click.command(help=__doc__)
@click.option("--store", type=click.Choice(["sqlite", "etcd"]), default="etcd")
@click.option("--changes", type=click.IntRange(100), default=1_000_000)
@click.option("--dir", "kept", help="Keep the gate's files in this new folder.")
def main(store: str, changes: int, kept: str | None) -> None:
    with contextlib.nullcontext(kept) if kept else tempfile.TemporaryDirectory() as folder:
        asyncio.run(run(Path(folder), store, changes))


if __name__ == "__main__":
    main()
