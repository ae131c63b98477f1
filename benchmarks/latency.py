"""Times each command, endpoint and page of a real gate, with a short queue and with a long one.

The jobs never end, so the queue keeps its length. Pages are timed if chromium is on PATH.

    python benchmarks/latency.py
    python benchmarks/latency.py --queued 10 --queued 1000 --store etcd
"""

import asyncio
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path

import click
from playwright.async_api import async_playwright

from tollgate.api.client import Client
from tollgate.base.config import Config, Job, Queue, Repo
from tollgate.cli.output import print_table, say
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape

RUNS = 5
COMPONENTS = 500
AT_ONCE = 200
TITLE = "A change to time"

Action = Callable[[], Awaitable[object]]
# Name -> the milliseconds of each run.
Timings = dict[str, list[float]]


async def time_each(actions: dict[str, Action]) -> Timings:
    """In rounds, so that an action such as `resume` always follows the one that it undoes."""
    timings: Timings = {name: [] for name in actions}
    for _ in range(RUNS):
        for name, action in actions.items():
            began = time.perf_counter()
            await action()
            timings[name].append(1000 * (time.perf_counter() - began))
    return timings


def endpoints(client: Client, last: int, build: int, spare: Iterator[str]) -> dict[str, Action]:
    newest = {}

    async def get(path: str) -> None:
        if (reply := await client.request("GET", path)).status != 200:
            raise RuntimeError(f"{path}: {reply.error}")

    async def approve() -> None:
        commit = next(spare)
        newest.update(await client.call("POST", "/v1/changes", {"commit": commit, "key": commit}))

    paths = [
        *("/healthz", "/metrics", "/openapi.json", "/v1/status", "/v1/machines", "/v1/trends"),
        *("/v1/changes", "/v1/changes?limit=500", "/v1/changes?author=nobody", "/v1/changes?state=ended"),
        *(
            "/v1/changes/{first}",
            "/v1/changes/{last}",
            "/v1/changes/{first}/story",
            "/v1/changes/{last}/story",
        ),
        *("/v1/builds/{build}", "/v1/builds/{build}/log?shard=0", "/v1/events?after=0"),
        *("/v1/overview", "/v1/flakes", "/v1/report", "/v1/changes/{last}/actions"),
    ]
    return {f"GET {path}": partial(get, path.format(first=1, last=last, build=build)) for path in paths} | {
        "POST /v1/pause": partial(client.call, "POST", "/v1/pause", {}),
        "POST /v1/resume": partial(client.call, "POST", "/v1/resume"),
        "PUT drain": partial(client.call, "PUT", "/v1/machines/machine-1/drain"),
        "DELETE drain": partial(client.call, "DELETE", "/v1/machines/machine-1/drain"),
        "POST /v1/changes": approve,
        "POST promote": lambda: client.call("POST", f"/v1/changes/{newest['id']}/promote", {}),
        "DELETE /v1/changes/{id}": lambda: client.call("DELETE", f"/v1/changes/{newest['id']}"),
    }


def commands(cluster: LocalCluster, last: int, spare: Iterator[str]) -> dict[str, Action]:
    async def run(*arguments: object) -> None:
        command = [sys.executable, "-m", "tollgate", *map(str, arguments), "--dir", cluster.folder]
        process = await asyncio.create_subprocess_exec(*command, stdout=-1, stderr=-1)
        _, complaint = await process.communicate()
        if process.returncode:
            raise RuntimeError(f"{arguments}: {complaint.decode()}")

    # Ids are given out in order, and `endpoints` has used one for each of its runs.
    promoted, withdrawn = (iter(range(last + RUNS + 1, last + 2 * RUNS + 1)) for _ in range(2))
    plain = [
        "status",
        "show 1",
        "logs 1",
        "machines",
        "search time",
        "flakes",
        "report",
        "pause",
        "resume",
        "drain machine-1",
        "undrain machine-1",
    ]
    return {f"tollgate {line}": partial(run, *line.split()) for line in [*plain, "audit", "up"]} | {
        "tollgate show {last}": partial(run, "show", last),
        "tollgate approve": lambda: run("approve", next(spare)),
        "tollgate promote": lambda: run("promote", next(promoted)),
        "tollgate withdraw": lambda: run("withdraw", next(withdrawn)),
    }


async def time_pages(cluster: LocalCluster, last: int) -> Timings:
    """From a new tab to the first change's title on the page."""
    if not (chromium := shutil.which("chromium")):
        return {}
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium)

        async def load(route: str) -> None:
            async with await browser.new_page() as page:
                await page.goto(f"{cluster.manifest.api[0]}/#{route}token={cluster.token('viewer')}")
                await page.get_by_text(TITLE).first.wait_for()

        await load("")
        return await time_each(
            {"page: queue": partial(load, ""), "page: change": partial(load, f"/changes/{last}?")}
        )


async def fill(client: Client, commits: list[str]) -> int:
    """Returns a running build of the first change."""
    slots = asyncio.Semaphore(AT_ONCE)

    async def approve(commit: str) -> None:
        async with slots:
            await client.call("POST", "/v1/changes", {"commit": commit, "key": commit, "title": TITLE})

    began = time.perf_counter()
    await asyncio.gather(*map(approve, commits))
    say(f"{len(commits):,} approvals took {time.perf_counter() - began:.1f} s", err=True)
    async with asyncio.timeout(120):
        while True:
            for build in (await client.get("/v1/changes/1/story"))["builds"]:
                if build["shards"]:
                    return build["id"]
            await asyncio.sleep(0.2)


async def measure(folder: Path, queued: int, shape: Shape, queue: Queue) -> Timings:
    approvals = tuple(
        Approve(at=0, id=f"c{number}", edits=((number % COMPONENTS, 0, number // COMPONENTS),))
        for number in range(queued + 2 * RUNS)
    )
    header = Header(
        workload="latency", components=COMPONENTS, files=1, slots=len(approvals) // COMPONENTS + 1
    )
    repository = Repository(folder / "authors.git", Workload(header, approvals))
    repository.make_origin(folder / "origin.git")
    commits = [repository.commits[approval.id] for approval in approvals]
    spare = iter(commits[queued:])
    config = Config(
        repo=Repo(url=str(folder / "origin.git")), jobs=(Job(command="seq 1000; sleep 7000"),), queue=queue
    )
    async with (
        LocalCluster.create(folder / "gate", config, shape) as cluster,
        cluster.client(patience=120) as client,
    ):
        build = await fill(client, commits[:queued])
        timings = await time_each(endpoints(client, queued, build, spare))
        return timings | await time_each(commands(cluster, queued, spare)) | await time_pages(cluster, queued)


@click.command(help=__doc__)
@click.option("--queued", "lengths", multiple=True, type=click.IntRange(min=1), default=[10, 10_000])
@click.option("--store", type=click.Choice(["sqlite", "etcd"]), default="sqlite")
@click.option("--policy", type=click.Choice(["scouted", "wide", "classic"]), default="scouted")
@click.option("--workers", default=24)
def main(lengths: tuple[int, ...], store: str, policy: str, workers: int) -> None:
    columns = []
    for queued in lengths:
        with tempfile.TemporaryDirectory(prefix="tollgate-latency-") as scratch:
            columns.append(
                asyncio.run(
                    measure(Path(scratch), queued, Shape(store=store, workers=workers), Queue(policy=policy))
                )
            )
    slowest_first = sorted(columns[-1], key=lambda name: -statistics.median(columns[-1][name]))
    print_table(
        [f"ms: median (worst) of {RUNS}", *(f"{queued:,} queued" for queued in lengths)],
        [
            [name, *(f"{statistics.median(each[name]):.0f} ({max(each[name]):.0f})" for each in columns)]
            for name in slowest_first
        ],
    )


if __name__ == "__main__":
    main()
