"""Measures how long a real leader keeps a caller waiting under a backlog, and how long it takes to replace.

    python -m benchmarks.leader_turns --queued 10000

It asks for /healthz without rest, which takes a few turns of the leader's loop. Once the backlog is in, a
change near the front is withdrawn, which voids the chain. Later the leader is killed.
`turn_meter` times each turn from inside, and says what the longest ones did.
"""

import asyncio
import json
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import closing
from dataclasses import replace
from http.client import HTTPConnection
from pathlib import Path

import click

from tollgate.base.config import Queue
from tollgate.cli.bench import run_to_end, watching
from tollgate.cli.output import print_json
from tollgate.lab.bench.driver import Driver
from tollgate.lab.bench.run import LocalBench, Watcher, work_folder
from tollgate.lab.workloads.catalog import RECIPES, cook
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.runtime.tasks import race

WORKERS_PER_MACHINE = 500


class Trial:
    def __init__(self, cluster: LocalCluster, approvals: int, seconds: float) -> None:
        self._cluster, self._approvals, self._seconds = cluster, approvals, seconds
        self._waits: dict[str, list[float]] = defaultdict(list)
        self.figures = asyncio.Future[dict]()

    async def run(self, driver: Driver) -> None:
        while len(driver.ids) < self._approvals:
            await self._probe("filling", 1)
        await self._probe("steady", self._seconds)
        ended = {each.get("change") for each in driver.events if each["type"] in ("rejected", "withdrawn")}
        async with self._cluster.client() as client:
            queued = (await client.get("/v1/status"))["queued"]
            front = self._approvals - queued + queued // 50
            for id in [id for id in range(front, self._approvals) if id not in ended][:3]:
                await client.request("DELETE", f"/v1/changes/{id}")
        await self._probe("voiding", self._seconds)
        await self._cluster.kill([await self._cluster.leader()])
        killed_at = time.monotonic()
        await self._cluster.leader()
        failover = time.monotonic() - killed_at
        await self._probe("new leader", self._seconds)
        records = Counter(each["type"] for each in driver.events)
        self.figures.set_result(
            {
                "healthz_p50_p99_max": {phase: _spread(waits) for phase, waits in self._waits.items()},
                "failover_seconds": round(failover, 1),
                "queued": queued,
                "terms": records["elected"],
                "builds": records["started"],
                "builds_lost": Counter(
                    each["note"][-30:] for each in driver.events if each.get("state") == "lost"
                ),
                "candidates": records["extended"],
            }
        )

    async def _probe(self, phase: str, seconds: float) -> None:
        # Not on this loop, which the driver keeps busy.
        self._waits[phase] += await asyncio.to_thread(_waits, (await self._cluster.leader()).url, seconds)


def _waits(url: str, seconds: float) -> list[float]:
    until, waits = time.monotonic() + seconds, []
    with closing(HTTPConnection(url.removeprefix("http://"))) as connection:
        while (asked_at := time.monotonic()) < until:
            connection.request("GET", "/healthz")
            connection.getresponse().read()
            waits.append(time.monotonic() - asked_at)
            time.sleep(0.02)
    return waits


def _spread(waits: list[float]) -> list[float]:
    waits = sorted(waits)
    return [round(waits[round(share * (len(waits) - 1))], 3) for share in (0.5, 0.99, 1)]


def _longest_turns(lines: Iterable[str]) -> dict:
    turns = sorted((Counter(json.loads(line)) for line in lines), key=Counter.total, reverse=True)
    return {
        "turns_over": {seconds: sum(each.total() > seconds for each in turns) for seconds in (0.05, 0.1)},
        "longest_turns": [f"{each.total():.3f} {each.most_common(1)[0][0][-150:]}" for each in turns[:5]],
        "longest_turn_seconds": round(turns[0].total(), 3) if turns else None,
    }


@click.command(help=__doc__)
@click.option("--queued", default=10_000)
@click.option("--rate", default=150.0, help="Approvals a second. Thousands swamp the leader.")
@click.option("--workers", default=8000)
@click.option("--policy", default="scouted")
@click.option("--speed", default=25.0, help="A build takes 35 minutes, divided by this.")
@click.option("--seconds", default=12.0, help="Of each phase.")
@click.option("--out", type=click.Path(path_type=Path), help="Keep the logs here.")
def main(queued, rate, workers, policy, speed, seconds, out) -> None:
    hours, field = queued / rate * speed / 3600, RECIPES["field"]
    header = field.header | {"workers": workers, "files": 100}
    workload = cook(replace(field, traffic=((hours, queued / hours),), header=header), "backlog", 1)
    each = min(workers, WORKERS_PER_MACHINE)
    shape = Shape(
        coordinators=3,
        store="etcd",
        workers=workers,
        workers_per_machine=each,
        nodes_per_process=each,
        cells=4,
    )

    async def play(folder: Path, watcher: Watcher) -> object:
        async with LocalBench(workload, speed, shape, Queue(policy=policy), folder, watcher) as local:
            trial = Trial(local.cluster, len(workload.approvals), seconds)
            return await race(local.play(trial.run), asyncio.wait_for(trial.figures, None))

    with work_folder(out) as folder, watching() as watcher:
        os.environ["PYTHONPATH"] = str(Path(__file__).with_name("turn_meter"))
        os.environ["TURN_METER"] = str(turns := folder.resolve() / "turns.jsonl")
        figures = run_to_end(play(folder, watcher))
        turns.touch()
        print_json(figures | _longest_turns(turns.read_text().splitlines()))


if __name__ == "__main__":
    main()
