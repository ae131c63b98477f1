"""Kills the leader of a busy gate, and times each phase until the next one builds and merges again.

    python -m benchmarks.failover --queued 10000 --workers 16000

It runs real processes, with etcd and fake jobs. Merging is paused until the moment of the kill, with a pass
waiting, so that a merge is due at once. Builds keep ending, and one more change is approved just then.
The limit for the first build and the first merge is the lease. Each kill prints one line of JSON, with the
seconds from the kill to the first record of each kind. The core starts a few builds without the policy, so
`flowing` is the time until a hundred have started.
"""

import asyncio
import signal
import statistics
import time
from pathlib import Path

import click
from msgspec.structs import replace

from tollgate.api.client import Client
from tollgate.base.config import Cluster, Config, Repo
from tollgate.cli.bench import run_to_end
from tollgate.cli.output import print_json
from tollgate.lab.bench.fake_job import write_script
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.run import fake_job, work_folder
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape

COMPONENTS, FILES, WORKERS_A_MACHINE, OPEN_REQUESTS = 20_000, 10, 500, 500
# For a restarted coordinator to become a standby like any other.
SETTLE_SECONDS = 70.0
PATIENCE_SECONDS = 600.0
FLOWING_FROM = 100
PHASES = ("elected", "shard_ended", "landing_intended", "landed", "planned", "assembled", "started")


def workload_of(name: str, changes: int, workers: int, shards: int) -> Workload:
    if name != "clean":
        whole = load_workload(name, 1)
        return Workload(
            replace(whole.header, workers=workers, shards=shards), tuple(whole.approvals)[:changes]
        )
    components = min(COMPONENTS, 2 * changes)
    header = Header(
        workload=name,
        flake_rate=0,
        run_spread=0.1,
        workers=workers,
        shards=shards,
        components=components,
        files=FILES,
    )
    edits = ((n * 7919 % components, n // components, 0) for n in range(changes))
    return Workload(header, tuple(Approve(at=0, id=f"c{n}", edits=(edit,)) for n, edit in enumerate(edits)))


def make_gate(folder: Path, workload: Workload, speed: float) -> tuple[LocalCluster, list[str]]:
    authors, workers = Repository(folder / "authors.git", workload, is_lean=True), workload.header.workers
    authors.make_origin(origin := folder / "origin.git")
    (script := folder / "script.json").write_bytes(write_script(workload, speed, time.time()))
    job = fake_job(workload.header, str(script), speed, runs_all_tests=False)
    each = min(workers, WORKERS_A_MACHINE)
    shape = Shape(
        coordinators=3,
        store="etcd",
        workers=workers,
        workers_per_machine=each,
        nodes_per_process=each,
        cells=2,
    )
    cluster = LocalCluster.create(folder / "gate", Config(repo=Repo(url=str(origin)), jobs=(job,)), shape)
    return cluster, [authors.commits[approval.id] for approval in workload.approvals]


async def approve(client: Client, commits: list[str]) -> None:
    places = asyncio.Semaphore(OPEN_REQUESTS)

    async def one(commit: str) -> None:
        async with places:
            await client.request("POST", "/v1/changes", {"commit": commit, "key": commit})

    await asyncio.gather(*map(one, commits))


async def last_index(client: Client) -> int:
    """By bisection, since reading the whole record would be a load of its own."""
    low, high = 0, 2**24
    while high - low > 1:
        middle = (low + high) // 2
        reply = await client.request("GET", "/v1/events", query={"after": middle, "limit": 1})
        low, high = (middle, high) if reply.status != 200 or reply.json()["events"] else (low, middle)
    return high


async def until_a_merge_is_due(client: Client) -> None:
    async with asyncio.timeout(PATIENCE_SECONDS):
        while (await client.get("/v1/changes", limit=1))["changes"][0]["phase"] not in ("passed", "failing"):
            await asyncio.sleep(1)


async def phases(client: Client, index: int, killed_at: float) -> dict[str, float]:
    took, started = dict[str, float](), 0
    async with asyncio.timeout(PATIENCE_SECONDS):
        while not {"landed", "flowing"} <= took.keys():
            page = await client.get("/v1/events", after=index, limit=5000)
            for event in page["events"]:
                if event["type"] in PHASES and (took or event["type"] == "elected"):
                    took.setdefault(event["type"], round(event["at"] - killed_at, 2))
                    started += event["type"] == "started"
                    if started == FLOWING_FROM:
                        took.setdefault("flowing", round(event["at"] - killed_at, 2))
            index = page["next"]
            await asyncio.sleep(0 if len(page["events"]) > 1000 else 1)
    return took


async def kill_the_leader(cluster: LocalCluster, newcomer: str, watch_seconds: float) -> dict[str, float]:
    leader, manifest = await cluster.leader(), cluster.manifest
    async with Client(
        [url for url in manifest.api if url != leader.url], manifest.token, None, 120
    ) as client:
        await until_a_merge_is_due(client)
        index, status = await last_index(client), await client.get("/v1/status")
        # It ends while nobody leads.
        await client.call(
            "POST", "/v1/pause", {"reason": "until the kill", "until": (ends := time.time() + 6)}
        )
        await client.call("POST", "/v1/resume", {"pause": status["pause_id"]})
        await asyncio.sleep(ends - 1 - time.time())
        cluster.send([leader], signal.SIGKILL)
        killed_at = time.time()
        await client.request("POST", "/v1/changes", {"commit": newcomer, "key": newcomer})
        acknowledged = round(time.time() - killed_at, 2)
        await asyncio.sleep(watch_seconds)
        took = await phases(client, index, killed_at) | {"acknowledged": acknowledged}
        await client.call("POST", "/v1/pause", {"reason": "to keep a pass waiting"})
    await cluster.start([leader])
    print_json({"queued": status["queued"], "running": status["builds_running"], **took})
    return took


async def play(folder: Path, workload: Workload, speed: float, kills: int) -> list[dict[str, float]]:
    cluster, commits = make_gate(folder, workload, speed)
    async with cluster, cluster.client(patience=PATIENCE_SECONDS) as client:
        await client.call("POST", "/v1/pause", {"reason": "to keep a pass waiting"})
        await approve(client, commits[:-kills])
        took = []
        for newcomer in commits[-kills:]:
            await asyncio.sleep(SETTLE_SECONDS)
            took.append(await kill_the_leader(cluster, newcomer, SETTLE_SECONDS / 10))
        return took


@click.command(help=__doc__)
@click.option("--queued", default=10_500, help="At first.")
@click.option("--workers", default=16_000)
@click.option("--shards", default=4)
@click.option("--workload", default="clean", help="Or one of the lab's, such as `target`.")
@click.option("--speed", default=15.0, help="A run takes 35 minutes, divided by this.")
@click.option("--kills", default=3)
@click.option("--out", type=click.Path(path_type=Path), help="Keep the logs here.")
def main(
    queued: int, workers: int, shards: int, workload: str, speed: float, kills: int, out: Path | None
) -> None:
    with work_folder(out) as folder:
        took = run_to_end(play(folder, workload_of(workload, queued, workers, shards), speed, kills))
    kinds = {"first_build": "started", "first_merge": "landed", "hundredth_build": "flowing"}
    medians = {name: statistics.median(each[kind] for each in took) for name, kind in kinds.items()}
    print_json(medians | {"lease": Cluster().lease_seconds})


if __name__ == "__main__":
    main()
