"""Many gates on one pool, as real processes with etcd. Each command prints one line of JSON.

`day` plays very uneven traffic: main has most of it, and the rest falls off with the square of a gate's rank.
Each gate has its own repository and audit. With --alone, main is the only gate, and has the same total load.
`idle` counts what gates cost that have nothing to do.
"""

import asyncio
import contextlib
import dataclasses
import signal
import time
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import click
import psutil
from msgspec.structs import replace

from tollgate.audit import evidence
from tollgate.base.config import Config, OtherGate, Repo
from tollgate.base.gates import DEFAULT_GATE, gate_path
from tollgate.cli.bench import run_to_end
from tollgate.cli.output import print_json
from tollgate.lab.bench import driver
from tollgate.lab.bench.clock import Clock
from tollgate.lab.bench.figures import Result, Spread
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.run import Run, Target, Watcher, fake_job, work_folder
from tollgate.lab.workloads.tidy import Recipe
from tollgate.lab.workloads.workload import HOUR, MINUTE, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.local.processes import with_descendants

MAINS_PART = 0.8
MACHINES = 20
SETTLE_SECONDS = 12.0
# Sixteen drivers at the usual pace would be most of the load.
driver.POLL_SECONDS = 1.0


def workloads(gates: int, rate: float, hours: float, workers: int, seed: int) -> dict[str, Workload]:
    ranks = {f"gate-{rank}": rank**-2 for rank in range(1, gates)}
    parts = {name: (1 - MAINS_PART) * weight / sum(ranks.values()) for name, weight in ranks.items()}
    recipe = Recipe("", (), header={"workers": workers, "files": 2, "run_spread": 0.1})
    return {
        name: dataclasses.replace(recipe, traffic=((hours, rate * part),)).draw(name, 100 * seed + number)
        for number, (name, part) in enumerate({DEFAULT_GATE: 1 - sum(parts.values()), **parts}.items())
    }


@contextlib.asynccontextmanager
async def installation(
    folder: Path, loads: Mapping[str, Workload], speed: float, share: float = 1.0
) -> AsyncIterator[tuple[LocalCluster, dict[str, Repository]]]:
    authors, gates, workers = {}, [], loads[DEFAULT_GATE].header.workers
    for name, workload in loads.items():
        (folder / name).mkdir()
        authors[name] = Repository(folder / name / "authors.git", workload, is_lean=True)
        authors[name].make_origin(origin := folder / name / "origin.git")
        job = fake_job(workload.header, str(folder / name / "script.json"), speed)
        gates.append(OtherGate(name=name, branch="main", url=str(origin), jobs=(job,)))
    main, *others = gates
    config = Config(repo=Repo(url=main.url, share=share), jobs=main.jobs, gates=tuple(others))
    each = -(-workers // MACHINES)
    shape = Shape(
        coordinators=3, store="etcd", workers=workers, workers_per_machine=each, nodes_per_process=each
    )
    async with LocalCluster.create(folder / "cluster", config, shape) as cluster:
        yield cluster, authors


async def strike(cluster: LocalCluster, clock: Clock, hours: float) -> None:
    """Main meets the same faults alone. The last two strike only the busiest other gate."""

    async def kill(part: float, choose) -> None:
        await clock.until(part * hours * HOUR)
        await cluster.kill(nodes := choose or [await cluster.leader()])
        await clock.until(clock.now() + 10 * MINUTE)
        await cluster.start(nodes)

    await kill(0.2, None)
    await kill(0.35, cluster.nodes("worker")[: max(1, len(cluster.nodes("worker")) // 10)])
    await kill(0.5, cluster.nodes("cell")[:1])
    await kill(0.65, cluster.nodes("store")[:1])
    for part, number in ((0.8, signal.SIGSTOP), (0.95, signal.SIGKILL)) if cluster.config.gates else ():
        await clock.until(part * hours * HOUR)
        for node in cluster.nodes("coordinator"):
            with contextlib.suppress(psutil.NoSuchProcess):
                cluster.gate_process(node, "gate-1").send_signal(number)


def seconds_to_start(events: list[dict]) -> list[float]:
    """From each approval to the start of its change's first build."""
    waiting, change_of, builds, found = {}, {}, {}, []
    for event in events:
        match event["type"]:
            case "approved":
                waiting[event["approval"]["id"]] = event["at"]
            case "extended":
                change_of[event["candidate"]] = event["change"]
            case "planned":
                builds[event["build"]] = change_of.get(event["candidate"])
            case "started" if (change := builds[event["build"]]) in waiting:
                found.append(event["at"] - waiting.pop(change))
    return found


def processor_seconds(cluster: LocalCluster, role: str) -> float:
    family = with_descendants(list(filter(None, map(cluster.process, cluster.nodes(role)))))
    total = 0.0
    for process in family:
        with contextlib.suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:4])
    return total


def mebibytes(cluster: LocalCluster) -> float:
    total = 0
    for process in with_descendants(list(map(cluster.process, cluster.nodes("coordinator")))):
        with contextlib.suppress(psutil.NoSuchProcess):
            total += process.memory_full_info().pss
    return total / 2**20


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.option("--gates", default=16)
@click.option("--alone", is_flag=True)
@click.option("--rate", default=350.0, help="Approvals an hour, in all.")
@click.option("--hours", default=3.0)
@click.option("--workers", default=3000)
@click.option("--share", default=1.0, help="Main's.")
@click.option("--speed", default=40.0)
@click.option("--seed", default=1)
@click.option("--faults/--no-faults", default=True)
@click.option("--out", type=click.Path(path_type=Path), help="Keep the evidence and logs here.")
def day(gates, alone, rate, hours, workers, share, speed, seed, faults, out) -> None:
    loads = workloads(1 if alone else gates, rate, hours, workers, seed)

    async def play(folder: Path) -> dict[str, Run]:
        async with installation(folder, loads, speed, share) as (cluster, authors):
            runs = {}
            for gate in cluster.config.every_gate:
                urls = [url + gate_path(gate.gate) for url in cluster.manifest.api]
                target = Target(
                    urls=urls,
                    token=cluster.manifest.token,
                    tls_ca=None,
                    origin=gate.repo.url,
                    script=gate.jobs[0].command,
                )
                runs[gate.gate] = Run(authors[gate.gate], target, folder / gate.gate, Watcher())
                runs[gate.gate].driver.waits_for_probes = False
            clock = Clock(speed)
            await asyncio.gather(
                *(run.play(clock) for run in runs.values()),
                *([strike(cluster, clock, hours)] if faults else []),
            )
        return runs

    with work_folder(out) as folder:
        runs, results = run_to_end(play(folder)), dict[str, Result]()
        ran = evidence.read_ran([folder / "cluster" / "nodes"])
        for name, run in runs.items():
            # Each is judged as the default gate, beside the others' lines, which show a worker given twice.
            swapped = {DEFAULT_GATE: name, name: DEFAULT_GATE}
            lines = [replace(line, gate=swapped.get(line.gate, line.gate)) for line in ran]
            results[name] = run.judge(str(folder / name / "origin.git"), speed, lines)
    reports, quiet = [each.report for each in results.values()], list(runs.values())[2:]
    starts = [seconds for run in quiet for seconds in seconds_to_start(run.driver.events)]
    figures = {
        "changes": [each.changes for each in reports],
        "wait_p99": [each.wait_p99 for each in reports],
        **{
            f"main_{key}": getattr(reports[0], key)
            for key in ("wait_p50", "wait_p99", "floor_p99", "runs_per_change")
        },
        "quiet_start_seconds": Spread.of(starts) if starts else None,
        "builds_given_up": sum(
            "another gate needs" in each.get("note", "")
            for run in runs.values()
            for each in run.driver.events
        ),
        "shards_checked": results[DEFAULT_GATE].findings.checked["one-build"],
        "wrongly_failed": sum(each.wrongly_failed for each in reports),
        "unfinished": sum(each.unfinished for each in reports),
        "breaches": [
            f"{name}: {breach}" for name, each in results.items() for breach in each.findings.breaches
        ],
    }
    print_json(figures)
    raise SystemExit(bool(figures["breaches"] or figures["unfinished"]))


@main.command()
@click.option("--gates", default=16)
@click.option("--workers", default=3000)
@click.option("--seconds", default=30.0)
def idle(gates, workers, seconds) -> None:
    async def measure(folder: Path, count: int) -> dict[str, float]:
        async with installation(folder, workloads(count, 1, 0.01, workers, 1), 1) as (cluster, _):
            await asyncio.sleep(SETTLE_SECONDS)
            began, before = (
                time.monotonic(),
                {role: processor_seconds(cluster, role) for role in ("coordinator", "store", "cell")},
            )
            await asyncio.sleep(seconds)
            used = {
                f"{role}_cores": (processor_seconds(cluster, role) - before[role])
                / (time.monotonic() - began)
                for role in before
            }
            return used | {"coordinator_mib": mebibytes(cluster)}

    costs = []
    for count in (2, gates):
        with work_folder(None) as folder:
            costs.append(run_to_end(measure(folder, count)))
    few, many = costs
    each = {key: (many[key] - few[key]) / (gates - 2) for key in many}
    figures = {
        "2 gates": few,
        f"{gates} gates": many,
        "each": each,
        "200, scaled": {key: few[key] + 198 * each[key] for key in few},
    }
    print_json({name: {key: round(value, 3) for key, value in row.items()} for name, row in figures.items()})


if __name__ == "__main__":
    main()
