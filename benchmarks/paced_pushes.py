"""Counts a real cluster's verdicts while the host takes only a few pushes a minute.

    python benchmarks/paced_pushes.py

Approvals come at a steady rate, and every fifth change is bad: in turn it conflicts, or fails a test. Jobs
are fake and short, so that the pace binds. Run it with another release's Python to measure that release.
"""

import asyncio
import json
import statistics
import time
from collections import Counter
from pathlib import Path

import click
from msgspec.structs import replace

from tollgate.audit.evidence import read_events
from tollgate.audit.findings import Findings
from tollgate.audit.record_checks import replay
from tollgate.base.config import Queue
from tollgate.lab.bench.fake_job import write_script
from tollgate.lab.bench.run import LocalBench, Watcher, work_folder
from tollgate.lab.workloads.workload import HOUR, Approve, Defect, Header, Workload
from tollgate.local.manifest import Shape

BAD_EVERY, JOB_SECONDS = 5, 1.0


def approval(number: int, an_hour: float) -> Approve:
    place = number % (2 * BAD_EVERY)
    component = number - (place == BAD_EVERY - 1)
    defects = (Defect(test=f"test_{number}", at=0.3),) * (place == 2 * BAD_EVERY - 1)
    return Approve(at=number * HOUR / an_hour, id=f"c{number}", edits=((component, 0, 0),), defects=defects)


def spread(seconds: list[float]) -> dict[str, float]:
    return {"median": round(statistics.median(seconds), 1), "longest": round(max(seconds), 1)}


async def play(workload: Workload, pace: float | None, seconds: float, folder: Path) -> dict:
    workers = workload.header.workers
    shape = Shape(workers=workers, workers_per_machine=workers // 4, nodes_per_process=workers // 4)
    bench = LocalBench(workload, 1, shape, Queue(), folder, Watcher())
    cluster, acknowledged = bench.cluster, list[float]()
    await cluster.configure(
        replace(cluster.config, repo=replace(cluster.config.repo, pushes_per_minute=pace))
    )
    Path(bench._script).write_bytes(write_script(workload, 1, time.time()))
    async with bench, cluster.client(patience=120) as client:

        async def approve(event: Approve) -> None:
            await asyncio.sleep(event.at)
            sent, commit = time.monotonic(), bench._repository.commits[event.id]
            await client.call("POST", "/v1/changes", {"commit": commit, "key": event.id})
            acknowledged.append(time.monotonic() - sent)

        began = time.time()
        await asyncio.gather(*map(approve, workload.events))
        events = [event async for page in read_events(client, 0) for event in page]
        seconds = max(seconds, time.time() - began)
    findings = Findings()
    changes = replay(events, findings).changes.values()
    approved_at = {each["approval"]["id"]: each["at"] for each in events if each["type"] == "approved"}
    waits = [each.ending["at"] - approved_at[each.id] for each in changes if each.ending]
    states = Counter(each.state for each in changes)
    return {
        "changes": states,
        "seconds to an acknowledgement": spread(acknowledged),
        "seconds from there to a verdict": spread(waits or [0]),
        "breaches": len(findings.breaches),
        "merged an hour": round(states["merged"] * HOUR / seconds),
        "failed an hour": round(states["failed"] * HOUR / seconds),
    }


@click.command()
@click.option("--approvals", default=12_000.0, help="An hour.")
@click.option("--seconds", default=240.0)
@click.option("--pace", default=6.0, help="Pushes a minute. 0 for no limit.")
@click.option("--workers", default=400)
def main(approvals: float, seconds: float, pace: float, workers: int) -> None:
    count = int(approvals * seconds / HOUR)
    sizes = {"workers": workers, "shards": 1, "components": count, "files": 1}
    header = Header(workload="paced", flake_rate=0, run_minutes=JOB_SECONDS / 60, **sizes)
    workload = Workload(header, tuple(approval(number, approvals) for number in range(count)))
    with work_folder(None) as folder:
        click.echo(json.dumps(asyncio.run(play(workload, pace or None, seconds, folder))))


if __name__ == "__main__":
    main()
