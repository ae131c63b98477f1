"""The store's size as millions of changes end, and whether their verdicts and keys still answer.

    python -m benchmarks.store_bound --changes 10000000 --store sqlite

Rows are made as in `history.py`, and the leader's own code moves them to a real origin. A line is printed
just before some of the rounds, when the store is at its largest. Then a coordinator starts with no copy
of them, and is asked for a sample of the changes and keys. It is asked again after a backup and a restore.
"""

import asyncio
import contextlib
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

import click
import msgspec

from benchmarks.history import BUILDS_PER_CHANGE, ROWS_AT_ONCE, SECONDS_APART, copy_rows, small_gate
from tollgate.base.config import CONFIG_FILE, Retention
from tollgate.cli.output import print_json
from tollgate.coordinator.storage.archive import ChangeRow, unpack
from tollgate.coordinator.storage.moved_rows import MovedRows
from tollgate.coordinator.storage.mover import Mover
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.core.model import Change
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.archive_ref import ArchiveRef
from tollgate.local.cluster import LocalCluster
from tollgate.runtime.process import log_to_stderr
from tollgate.store.connect import open_backend, open_store
from tollgate.store.status import read_status

SAMPLE, LINES = 1000, 10


def mebibytes(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) >> 20


async def sizes(cluster: LocalCluster) -> dict[str, int]:
    backend, rows, size = await open_backend(cluster.config), 0, 0
    async for page in backend.dump():
        rows, size = rows + len(page), size + sum(len(key) + len(value) for key, value in page)
    await backend.close()
    return {
        "rows": rows,
        "rows_mib": size >> 20,
        "store_file_mib": (await read_status(cluster.config)).size_bytes >> 20,
        "origin_mib": mebibytes(Path(cluster.config.repo.url)),
    }


async def fill(cluster: LocalCluster, folder: Path, changes: int) -> list[Change]:
    """Returns the sample."""
    config, kept = cluster.config, cluster.config.retention.changes
    moved = MovedRows(ArchiveRef(folder / "archive.git", Mirror(folder / "mirror", config.repo)))
    store = await open_store(config, moved.read)
    while not (term := await store.campaign("filler", "http://127.0.0.1:1")):
        await asyncio.sleep(0.2)
    state, model = await load_state(store), await load_state(store)
    ids, mover = range(state.next_build, state.next_build + changes), Mover(store, term, state, moved, kept)
    chosen, sample, now = set(random.sample(ids, min(SAMPLE, changes))), [], time.time()
    for number, first in enumerate(starts := range(0, changes, kept), 1):
        for batch in range(first, min(first + kept, changes), ROWS_AT_ONCE):
            rows: dict[str, bytes] = {}
            for id in ids[batch : min(batch + ROWS_AT_ONCE, first + kept)]:
                rows |= copy_rows(model, id, now - (ids.stop - id) * SECONDS_APART, scouts=False)
                sample += [unpack(rows[f"change/{id:012}"], ChangeRow).change] if id in chosen else []
                state.next_change = id + 1
            await store.put(term, rows)
        is_shown = number <= 3 or not number % max(1, len(starts) // LINES)
        largest, began = await sizes(cluster) if is_shown else {}, time.monotonic()
        await mover.move_if_due()
        if is_shown:
            seconds = round(time.monotonic() - began, 1)
            print_json({"changes": min(first + kept, changes), **largest, "round_seconds": seconds})
    state.next_build = BUILDS_PER_CHANGE * ids.stop
    await store.save_snapshot(term, zlib.compress(msgspec.json.encode(state)))
    await store.resign(term)
    await store.close()
    await moved.close()
    shutil.rmtree(folder)
    return sample


async def ask(cluster: LocalCluster, sample: list[Change]) -> dict[str, object]:
    (node,), began = cluster.nodes("coordinator"), time.monotonic()
    await cluster.start([node])
    seconds: dict[str, list[float]] = {"change": [], "build": [], "key": []}
    async with cluster.client(patience=1200) as client:

        async def timed(kind: str, method: str, path: str, body: object = None) -> dict:
            asked = time.monotonic()
            answer = await client.call(method, path, body)
            seconds[kind].append(time.monotonic() - asked)
            return answer

        await client.get(f"/v1/changes/{sample[0].id}")
        first_answer, wrong = time.monotonic() - began, 0
        for change in random.sample(sample, len(sample)):
            found = await timed("change", "GET", f"/v1/changes/{change.id}")
            build = await timed("build", "GET", f"/v1/builds/{change.build}")
            again = await timed("key", "POST", "/v1/changes", {"commit": change.commit, "key": change.key})
            told = found["commit"], found["state"], found["merged_as"], build["change"], again["id"]
            wrong += told != (change.commit, change.state, change.merged_as, change.id, change.id)
    memory = cluster.process(node).memory_info().rss >> 20
    await cluster.stop([node])
    return {"asked": len(sample), "wrong": wrong, "first_answer_seconds": round(first_answer, 1)} | {
        "leader_mib": memory,
        **{
            f"{kind}_ms_p50_p99": [round(1000 * statistics.quantiles(each, n=100)[n], 1) for n in (49, 98)]
            for kind, each in seconds.items()
        },
    }


def store_command(cluster: LocalCluster, *words: object) -> float:
    command = [sys.executable, "-m", "tollgate", "store", *words, "--config", cluster.folder / CONFIG_FILE]
    began = time.monotonic()
    subprocess.run(list(map(str, command)), check=True, capture_output=True)
    return round(time.monotonic() - began, 1)


async def run(folder: Path, store: str, changes: int, kept: int) -> int:
    async with small_gate(folder, store, Retention(changes=kept)) as cluster:
        await cluster.stop(cluster.nodes("coordinator"))
        sample = await fill(cluster, folder / "filler", changes)
        print_json({"with no copy at first": (before := await ask(cluster, sample))})
        backup = {"backup_seconds": store_command(cluster, "backup", file := folder / "backup")}
        backup["restore_seconds"] = store_command(cluster, "restore", file, "--replace")
        backup["backup_mib"] = file.stat().st_size >> 20
        print_json({"after a restore": (after := await ask(cluster, sample)) | backup})
    return bool(before["wrong"] or after["wrong"])


@click.command(help=__doc__)
@click.option("--store", type=click.Choice(["sqlite", "etcd"]), default="etcd")
@click.option("--changes", type=click.IntRange(100), default=1_000_000)
@click.option("--kept", default=Retention().changes, help="The setting `retention.changes`.")
@click.option("--dir", "given", help="Keep the gate's files in this new folder.")
def main(store: str, changes: int, kept: int, given: str | None) -> None:
    log_to_stderr()
    with contextlib.nullcontext(given) if given else tempfile.TemporaryDirectory() as folder:
        raise SystemExit(asyncio.run(run(Path(folder), store, changes, kept)))


if __name__ == "__main__":
    main()
