"""Start-up, memory and look-ups of a gate with a million ended changes, beside those of a new gate.

One real change is landed. Its archive rows are then written again and again, through the gate's own
encoders, with fresh ids and hashes. The repository's history is not made longer.

    python benchmarks/history.py --store etcd --changes 1000000
"""

import asyncio
import random
import secrets
import statistics
import tempfile
import time
import zlib
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from tollgate.config import Config, Job, Repo
from tollgate.coordinator.archive import build_rows, change_rows
from tollgate.coordinator.snapshots import load_state
from tollgate.core.state import State
from tollgate.lab.repository import Repository
from tollgate.lab.workload import Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.store.connect import open_store

STARTS = 5
LOOKUPS = 1000
ROWS_AT_ONCE = 2000


def copy_rows(state: State, id: int) -> dict[str, bytes]:
    """The rows of change 1 and its deciding build, as if they had this id."""
    first = state.changes[1]
    model, commit, tree = state.builds[first.build or 0], secrets.token_hex(20), secrets.token_hex(20)
    state.candidates[model.candidate].tree = tree
    results = [replace(result, tree=tree, seconds=random.uniform(2000, 2200)) for result in model.results]
    build = replace(model, id=id, change=id, base=secrets.token_hex(20), results=results)
    state.changes[id] = change = replace(
        first,
        id=id,
        key=f"key-{id}",
        commit=commit,
        covers=(commit,),
        merged_as=secrets.token_hex(20),
        build=id,
    )
    rows = change_rows(state, change) | build_rows(state, build)
    del state.changes[id]
    return rows


async def add_history(cluster: LocalCluster, changes: int) -> None:
    store = await open_store(cluster.config)
    while not (term := await store.campaign("filler", "http://127.0.0.1:1")):
        await asyncio.sleep(0.2)
    state, model = await load_state(store), await load_state(store)
    ids = range(state.next_build, state.next_build + changes)
    with click.progressbar(range(0, changes, ROWS_AT_ONCE), label="filling") as batches:
        for first in batches:
            rows: dict[str, bytes] = {}
            for id in ids[first : first + ROWS_AT_ONCE]:
                rows |= copy_rows(model, id)
            await store.put(term, rows)
    state.next_change = state.next_build = ids.stop
    await store.save_snapshot(term, zlib.compress(msgspec.json.encode(state)))
    await store.resign(term)
    await store.close()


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
            if (change["id"], change["state"]) != (id, "merged"):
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
    await cluster.stop([node])


async def run(folder: Path, store: str, changes: int) -> None:
    approval = Approve(at=0, id="c1", edits=((0, 0, 0),))
    repository = Repository(
        folder / "authors.git", Workload(Header(workload="history", components=5), (approval,))
    )
    repository.make_origin(folder / "origin.git")
    config = Config(repo=Repo(url=str(folder / "origin.git")), jobs=(Job(command="true", shards=4),))
    async with LocalCluster.create(
        folder / "gate", config, Shape(workers=8, coordinators=1, store=store)
    ) as cluster:
        async with cluster.client() as client:
            await client.call("POST", "/v1/changes", {"commit": repository.commits["c1"], "key": "first"})
            while (await client.get("/v1/changes/1"))["state"] == "queued":
                await asyncio.sleep(0.1)
        await measure(cluster, "new gate", range(1, 2))
        await add_history(cluster, changes)
        await measure(cluster, f"{changes:,} ended changes", range(10, changes))


@click.command(help=__doc__)
@click.option("--store", type=click.Choice(["sqlite", "etcd"]), default="etcd")
@click.option("--changes", type=click.IntRange(100), default=1_000_000)
def main(store: str, changes: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(run(Path(folder), store, changes))


if __name__ == "__main__":
    main()
