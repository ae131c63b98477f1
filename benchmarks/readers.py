"""How a crowd of readers delays approvals, on a real local cluster with a long queue. Prints JSON lines.

    python -m benchmarks.readers [--queued 10000] [--readers 2600] [KIND...]

Each kind of reader asks what a page or a command asks, at its pace. `lists` is a script that reads the parts
of the front page one by one. `events` asks for the largest pages of the record.
Readers are spread over the coordinators, unless `--at-leader` is given.
"""

import asyncio
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import aiohttp
import click
import psutil
import uvloop

from benchmarks.latency import COMPONENTS, fill
from tollgate.api.client import Client
from tollgate.base.config import Config, Job, Repo
from tollgate.cli.output import print_json
from tollgate.lab.bench.figures import Spread
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape

KINDS = {
    "none": [],
    "overview": ["overview"],
    "page": ["status", "changes/{id}/story"],
    "wait": ["changes/{id}"],
    "search": ["overview", "changes?q={id}&limit=600", "changes?q={id}&state=ended&limit=20"],
    "events": ["events?limit=10000&after={id}"],
    "lists": [
        "status",
        "changes?limit=600",
        "changes?limit=20",
        "changes?state=ended&limit=6",
        "machines",
        "trends",
    ],
}
PROCESSES, APPROVALS_A_SECOND, WARM_SECONDS = 4, 3, 10


async def read(
    token: str, kind: str, homes: list[str], standbys: list[str], queued: int, seconds: float
) -> tuple:
    """Returns the time of each refresh, and a count of the replies by status."""
    times, statuses, began = [], Counter(), time.monotonic()

    async def get(session: aiohttp.ClientSession, url: str) -> bool:
        try:
            async with session.get(url) as reply:
                body = await reply.read()
                statuses["no leader" if b'"leader":null' in body[:50] else str(reply.status)] += 1
                statuses["bytes"] += len(body)
                return "Tollgate-Crowded" in reply.headers
        except (aiohttp.ClientError, TimeoutError) as error:
            statuses[type(error).__name__] += 1
            return False

    async def reader(session: aiohttp.ClientSession, url: str) -> None:
        first, *rest = (path.format(id=random.randint(1, queued)) for path in KINDS[kind])
        summaries = url
        await asyncio.sleep(random.uniform(0, WARM_SECONDS))
        while (asked := time.monotonic()) < began + WARM_SECONDS + seconds:
            if await get(session, f"{summaries}/v1/{first}") and first == "overview":
                summaries = random.choice(standbys)
            await asyncio.gather(*(get(session, f"{url}/v1/{path}") for path in rest))
            times.append(took := time.monotonic() - asked)
            await asyncio.sleep(5 if kind == "wait" else min(10, max(1, 10 * took)))

    async with aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {token}"},
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(15),
        auto_decompress=False,
    ) as session:
        await asyncio.gather(*(reader(session, url) for url in homes))
    return times, statuses


def crowd(*arguments) -> tuple:
    return uvloop.run(read(*arguments))


async def approve(client: Client, commit: str, delay: float) -> float:
    await asyncio.sleep(delay)
    began = time.monotonic()
    await client.call("POST", "/v1/changes", {"commit": commit, "key": commit})
    return time.monotonic() - began


def peak_memory(cluster: LocalCluster) -> dict[str, int]:
    """In MiB since the start, by role: the sum of its processes' peaks, with each member's etcd."""
    peaks = Counter()
    for node in (*cluster.nodes("store"), *cluster.nodes("coordinator")):
        for process in (top := psutil.Process(node.pid), *(top.children() if node.role == "store" else ())):
            status = Path(f"/proc/{process.pid}/status").read_text()
            peaks[node.role] += int(status.partition("VmHWM:")[2].split()[0]) // 1024
    return peaks


async def play(cluster: LocalCluster, client: Client, kind: str, commits: list[str], **crowd_of) -> dict:
    status, seconds = await client.get("/v1/status"), len(commits) / APPROVALS_A_SECOND
    urls, leader = status["api"], status["leader"]
    standbys = [url for name, url in urls.items() if name != leader]
    count = crowd_of["readers"] // PROCESSES if KINDS[kind] else 0
    homes = random.choices([urls[leader]] if crowd_of["at_leader"] else list(urls.values()), k=count)
    coordinators = {
        each.name: psutil.Process(each.pid) for each in cluster.manifest.nodes if each.name in urls
    }
    with ProcessPoolExecutor(PROCESSES, get_context("spawn")) as pool:
        arguments = (cluster.token("viewer"), kind, homes, standbys, status["queued"], seconds)
        crowds = [asyncio.wrap_future(pool.submit(crowd, *arguments)) for _ in range(PROCESSES)]
        await asyncio.sleep(WARM_SECONDS)
        for process in coordinators.values():
            process.cpu_percent()
        acks = await asyncio.gather(
            *(approve(client, each, n / APPROVALS_A_SECOND) for n, each in enumerate(commits))
        )
        most_mib = peak_memory(cluster)
        cores = {name: round(process.cpu_percent() / 100, 2) for name, process in coordinators.items()}
        results = await asyncio.gather(*crowds)
    return {
        "kind": kind,
        "ack": Spread.of(acks),
        "refresh": Spread.of(each for times, _ in results for each in times) if count else None,
        "replies": sum((statuses for _, statuses in results), Counter()),
        "leader_cores": cores.pop(leader),
        "standby_cores": list(cores.values()),
        "most_mib": most_mib,
        "failovers": (await client.get("/v1/status"))["epoch"] != status["epoch"],
    }


async def measure(folder: Path, kinds: list[str], queued: int, seconds: int, **crowd_of) -> None:
    each = seconds * APPROVALS_A_SECOND
    approvals = tuple(
        Approve(at=0, id=f"c{n}", edits=((n % COMPONENTS, 0, n // COMPONENTS),))
        for n in range(queued + each * len(kinds))
    )
    header = Header(
        workload="readers", components=COMPONENTS, files=1, slots=len(approvals) // COMPONENTS + 1
    )
    repository = Repository(folder / "authors.git", Workload(header, approvals))
    repository.make_origin(folder / "origin.git")
    commits = [repository.commits[approval.id] for approval in approvals]
    config = Config(repo=Repo(url=str(folder / "origin.git")), jobs=(Job(command="seq 1000; sleep 7000"),))
    async with (
        LocalCluster.create(
            folder / "gate", config, Shape(store="etcd", coordinators=3, workers=8)
        ) as cluster,
        cluster.client(patience=120) as client,
    ):
        await fill(client, commits[:queued])
        for number, kind in enumerate(kinds):
            print_json(
                await play(cluster, client, kind, commits[queued + number * each :][:each], **crowd_of)
            )


@click.command(help=__doc__)
@click.argument("kinds", nargs=-1, type=click.Choice(list(KINDS)))
@click.option("--queued", default=10_000, show_default=True)
@click.option("--readers", default=2600, show_default=True)
@click.option("--seconds", default=30, show_default=True)
@click.option("--at-leader", is_flag=True)
def main(kinds: tuple[str, ...], **options) -> None:
    with tempfile.TemporaryDirectory(prefix="tollgate-readers-") as scratch:
        asyncio.run(measure(Path(scratch), list(kinds or KINDS), **options))


if __name__ == "__main__":
    main()
