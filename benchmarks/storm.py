"""Rebuild storms and cold starts on a real local cluster with etcd. Prints one line of JSON.

    python benchmarks/storm.py storm|double|leader-kill|cold|shell [--files N] [--workers N] ...

Three changes are approved, then `--depth` more at once, while every cache is empty. The chain is held at
`--depth`. Three quarters into its run the third change fails, while approvals go on at six a second.
Every tenth change is stacked on an earlier one.

`--traffic` also counts what crossed to cells and machines, and who connected to the origin. That slows every
connection to the origin, so take timings without it.
"""

import asyncio
import contextlib
from pathlib import Path

import click
from traffic import OriginTap, pack_traffic

from tollgate.audit.evidence import CLIENTS, Exchange, read_lines, read_ran
from tollgate.base.config import Job, Queue, Security
from tollgate.cli.bench import run_to_end, watching
from tollgate.cli.output import print_json
from tollgate.lab.bench.driver import Driver
from tollgate.lab.bench.figures import Result, Spread
from tollgate.lab.bench.run import LocalBench, Watcher, work_folder
from tollgate.lab.workloads.workload import Approve, Defect, Header, Workload, marker_path
from tollgate.local.manifest import Shape

# For each scenario: the changes that fail, and the share of a run after which they do.
FAILURES = {
    "storm": {3: 0.75},
    "double": {3: 0.75, 2: 0.753},
    "leader-kill": {3: 0.75},
    "shell": {3: 0.75},
    "cold": {},
}
FLOOD_AT, STEADY_PER_SECOND, STEADY_SECONDS = 3.0, 6, 15


def make_workload(header: Header, scenario: str, depth: int) -> Workload:
    times = [0.0, 0.5, 1.0] + [FLOOD_AT] * depth
    if scenario not in ("cold", "shell"):
        start = max(FLOOD_AT, 0.7 * header.run_seconds)
        times += [start + number / STEADY_PER_SECOND for number in range(STEADY_PER_SECOND * STEADY_SECONDS)]
    defects = {number: (Defect(test=f"t{number}", at=at),) for number, at in FAILURES[scenario].items()}
    approvals = (
        Approve(
            at=at,
            id=f"c{number}",
            edits=((number * 7919 % header.components, 0, number // header.components),),
            defects=defects.get(number, ()),
            after=f"c{number - 5}" if number % 10 == 0 else None,
        )
        for number, at in enumerate(times, 1)
    )
    return Workload(header, tuple(approvals))


def shell_job(workload: Workload) -> Job:
    seconds, marker = workload.header.run_seconds, marker_path(workload.commits["c3"])
    command = f"sleep {0.75 * seconds}; test ! -e {marker} && sleep {0.25 * seconds}"
    return Job(command=command, shards=workload.header.shards)


def extra_figures(folder: Path, result: Result, depth: int) -> dict[str, object]:
    acknowledged = [
        each for each in read_lines(folder / CLIENTS, Exchange) if each.action == "approve" and each.done
    ]
    flood = [each for each in acknowledged if 3 < int(each.name[1:]) <= 3 + depth]
    steady = [each for each in acknowledged if int(each.name[1:]) > 3 + depth]
    chain = sorted(result.history.builds.items())
    first = dict([each for each in chain if each[1].planned["kind"] == "chain"][:depth])
    starts = [
        line.at for line in read_ran([folder / "workers"]) if line.event == "start" and line.build in first
    ]
    return {
        "flood_seconds": round(max(e.answered_at for e in flood) - min(e.sent_at for e in flood), 2),
        "steady_ack_seconds": Spread.of(each.answered_at - each.sent_at for each in steady),
        "cold_shards": len(starts),
        "cold_seconds": round(max(starts) - min(build.planned["at"] for build in first.values()), 2),
    }


@click.command(help=__doc__)
@click.argument("scenario", type=click.Choice(list(FAILURES)))
@click.option("--files", default=500_000, show_default=True)
@click.option("--workers", default=3000, show_default=True)
@click.option("--shards", default=4, show_default=True)
@click.option("--depth", default=300, show_default=True)
@click.option("--workers-per-machine", default=12, show_default=True)
@click.option("--run-seconds", default=40.0, show_default=True)
@click.option("--traffic", is_flag=True, help="Count bytes, objects and the origin's connections.")
@click.option("--no-isolation", is_flag=True, help="Run shell jobs without their sandbox, in turn.")
@click.option("--out", type=click.Path(path_type=Path), help="Keep the evidence and logs here.")
def main(
    scenario: str,
    files: int,
    workers: int,
    shards: int,
    depth: int,
    workers_per_machine: int,
    run_seconds: float,
    traffic: bool,
    no_isolation: bool,
    out: Path | None,
) -> None:
    if traffic and scenario == "leader-kill":
        raise click.UsageError("--traffic asks the leader what it published, so the leader has to live")
    sizes = {"workers": workers, "shards": shards, "components": files // 20}
    header = Header(workload=scenario, run_minutes=run_seconds / 60, flake_rate=0, **sizes)
    workload = make_workload(header, scenario, depth)
    shape = Shape(
        coordinators=3,
        store="etcd",
        workers=workers,
        workers_per_machine=workers_per_machine,
        nodes_per_process=workers_per_machine,
    )
    queue = Queue(policy="classic", window_start=depth, window_ceiling=depth, window_divisor=1)
    job = shell_job(workload) if scenario == "shell" else None

    async def play(folder: Path, watcher: Watcher) -> tuple[Result, dict[str, object]]:
        security = Security(isolate_jobs=not no_isolation)
        local = LocalBench(workload, 1, shape, queue, folder, watcher, job=job, security=security)
        tap = OriginTap(local.cluster)
        async with tap.open() if traffic else contextlib.nullcontext(), local:

            async def kill_leader(driver: Driver) -> None:
                leader = await local.cluster.leader()
                while not any(event.get("state") == "cancelled" for event in driver.events):
                    await asyncio.sleep(0.02)
                await local.cluster.kill([leader])

            result = await local.play(kill_leader if scenario == "leader-kill" else None)
            return result, {
                "packs": await pack_traffic(local.cluster),
                "origin": tap.callers,
            } if traffic else {}

    with work_folder(out) as folder, watching() as watcher:
        result, crossed = run_to_end(play(folder, watcher))
        print_json(result.figures() | extra_figures(folder, result, depth) | crossed)
    raise SystemExit(0 if result.report.clean else 1)


if __name__ == "__main__":
    main()
