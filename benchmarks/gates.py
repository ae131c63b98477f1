"""Many gates on one pool, as real processes with etcd. Each command prints one line of JSON.

`day` plays very uneven traffic: main has most of it, and the rest falls off with the square of a gate's rank.
Each gate has its own repository and audit. With --alone, main is the only gate, and has the same total load.
`crowd` gives the largest gates more than the pool can take, and meanwhile one change to each of the others.
It ends when every gate has merged something, since the backlogs would last for half an hour.
`idle` counts what gates cost that have nothing to do. It then kills some leaders, and a whole coordinator.
"""

import asyncio
import contextlib
import dataclasses
import signal
import statistics
import time
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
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
from tollgate.lab.bench.fake_job import write_script
from tollgate.lab.bench.figures import Result, Spread
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.run import Run, Target, Watcher, fake_job, work_folder
from tollgate.lab.workloads.tidy import Recipe
from tollgate.lab.workloads.workload import HOUR, MINUTE, Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.local.processes import with_descendants
from tollgate.store import layout
from tollgate.store.backend import prefix_of
from tollgate.store.connect import open_backend

MAINS_PART = 0.8
MACHINES = 20
SETTLE_SECONDS, PATIENCE_SECONDS = 60.0, 300.0
GATES_KILLED = 7
CROWD_POLL_SECONDS = 5.0
ROLES = ("coordinator", "store", "cell")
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


async def cores_used(cluster: LocalCluster, seconds: float) -> dict[str, float]:
    began, before = time.monotonic(), {role: processor_seconds(cluster, role) for role in ROLES}
    await asyncio.sleep(seconds)
    used = {role: processor_seconds(cluster, role) - before[role] for role in ROLES}
    return {f"{role}_cores": round(used[role] / (time.monotonic() - began), 3) for role in ROLES}


async def leaders_of(cluster: LocalCluster, gates: Sequence[str]) -> dict[str, str | None]:
    """From the store, which wakes no gate."""
    backend = await open_backend(cluster.config)
    found = [(await backend.get([prefix_of(gate) + layout.TERM]))[0] for gate in gates]
    await backend.close()
    rows = (layout.decode(row, type=layout.TermRow).term if row else None for row in found)
    return {gate: term and f"{term.name} {term.epoch}" for gate, term in zip(gates, rows, strict=True)}


async def seconds_to_replace(
    cluster: LocalCluster, gates: Sequence[str], kill: Callable[[], object]
) -> float:
    """Until each of these has another leader, and the last of them has answered."""
    left = await leaders_of(cluster, gates)
    kill()
    began, last = time.monotonic(), gates[0]
    async with asyncio.timeout(PATIENCE_SECONDS):
        while left:
            await asyncio.sleep(0.05 + len(left) / 200)
            last, now = next(iter(left)), await leaders_of(cluster, [*left])
            left = {gate: term for gate, term in left.items() if now[gate] == term}
    async with cluster.client(patience=PATIENCE_SECONDS, gate=last) as client:
        await client.get("/v1/changes")
    return round(time.monotonic() - began, 2)


async def fail_over(cluster: LocalCluster, gates: Sequence[str]) -> dict[str, object]:
    leaders = {gate: (term or "").split()[0] for gate, term in (await leaders_of(cluster, gates)).items()}
    one = [
        await seconds_to_replace(
            cluster, [gate], cluster.gate_process(cluster.node(leaders[gate]), gate).kill
        )
        for gate in gates[1 : 1 + GATES_KILLED]
    ]
    terms = await leaders_of(cluster, gates)
    name = statistics.mode((term or "").split()[0] for term in terms.values())
    led = [gate for gate, term in terms.items() if (term or "").split()[0] == name]
    every = await seconds_to_replace(cluster, led, lambda: cluster.send([cluster.node(name)], signal.SIGKILL))
    return {"one_gate_seconds": sorted(one), "coordinator_gates": len(led), "coordinator_seconds": every}


@main.command()
@click.option("--gates", default=200)
@click.option("--workers", default=3000)
@click.option("--seconds", default=60.0)
@click.option("--out", type=click.Path(path_type=Path), help="Keep the logs here.")
def idle(gates, workers, seconds, out) -> None:
    async def measure(folder: Path) -> dict[str, object]:
        began, loads = time.monotonic(), workloads(gates, 1, 0.01, workers, 1)
        async with installation(folder, loads, 1) as (cluster, _):
            figures: dict[str, object] = {"gates": gates, "start_seconds": round(time.monotonic() - began)}
            await asyncio.sleep(SETTLE_SECONDS)
            before, cores = await leaders_of(cluster, [*loads]), await cores_used(cluster, seconds)
            after = await leaders_of(cluster, [*loads])
            figures |= cores | {"cores": round(sum(cores.values()), 2), "mib": round(mebibytes(cluster))}
            figures["steady_leaders"] = sum(
                bool(term) and term == after[gate] for gate, term in before.items()
            )
            return figures | await fail_over(cluster, [*loads])

    with work_folder(out) as folder:
        print_json(run_to_end(measure(folder)))


def backlog(name: str, changes: int, workers: int) -> Workload:
    header = Header(workload=name, workers=workers, flake_rate=0, run_spread=0.1, components=changes, files=1)
    return Workload(header, tuple(Approve(at=0, id=f"c{n}", edits=((n, 0, 0),)) for n in range(changes)))


async def serve(cluster: LocalCluster, gate: str, commits: Iterable[str], delay: float) -> None:
    """Approves them, and returns once the first has ended."""
    await asyncio.sleep(delay)
    async with cluster.client(patience=PATIENCE_SECONDS, gate=gate) as client:
        await asyncio.gather(
            *(client.call("POST", "/v1/changes", {"commit": each, "key": each}) for each in commits)
        )
        while (await client.get("/v1/changes/1"))["state"] == "queued":
            await asyncio.sleep(CROWD_POLL_SECONDS)


async def events_of(cluster: LocalCluster, gate: str, until: float) -> list[dict]:
    async with cluster.client(patience=PATIENCE_SECONDS, gate=gate) as client:
        events, page = [], {"next": 0}
        while (page := await client.get("/v1/events", after=page["next"], limit=5000))["events"]:
            events += page["events"]
            # A busy gate's record never ends.
            if events[-1]["at"] > until:
                break
        return events


@main.command()
@click.option("--gates", default=200)
@click.option("--workers", default=400)
@click.option("--changes", default=3000, help="Main's. A gate of rank R has 1/R^2 of that, and at least one.")
@click.option("--seconds", default=120.0, help="In which the small gates get theirs.")
@click.option("--speed", default=70.0)
@click.option("--out", type=click.Path(path_type=Path), help="Keep the logs here.")
def crowd(gates, workers, changes, seconds, speed, out) -> None:
    names = [DEFAULT_GATE, *(f"gate-{rank}" for rank in range(2, gates + 1))]
    loads = {name: backlog(name, max(1, changes // rank**2), workers) for rank, name in enumerate(names, 1)}
    small, run = (
        [name for name in names if len(loads[name].approvals) == 1],
        loads[DEFAULT_GATE].header.run_seconds / speed,
    )

    async def play(folder: Path) -> dict[str, list[dict]]:
        async with installation(folder, loads, speed) as (cluster, authors):
            for name, workload in loads.items():
                (folder / name / "script.json").write_bytes(write_script(workload, speed, time.time()))
            await asyncio.sleep(SETTLE_SECONDS)
            delays = {name: run / 2 + seconds * place / len(small) for place, name in enumerate(small)}
            played = (
                serve(cluster, name, authors[name].commits.values(), delays.get(name, 0)) for name in names
            )
            # A gate that starves shows in the figures.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds + PATIENCE_SECONDS):
                    await asyncio.gather(*played, return_exceptions=True)
            ended = time.time()
            return {name: await events_of(cluster, name, ended) for name in names}

    with work_folder(out) as folder:
        events = run_to_end(play(folder))

    def times(gate: str, kind: str) -> list[float]:
        return [each["at"] for each in events[gate] if each["type"] == kind]

    def until_first(kind: str, gates: Iterable[str], unit: float = 1) -> Spread:
        return Spread.of((at - times(n, "approved")[0]) / unit for n in gates for at in times(n, kind)[:1])

    every = [each for name in names for each in events[name]]
    figures = {
        "gates_that_merged": sum(bool(times(name, "landed")) for name in names),
        "failed": sum(each["type"] == "rejected" for each in every),
        "first_start_seconds": until_first("started", names),
        "small_gates_wait_in_runs": until_first("landed", small, run),
        "small_gates_served_beside_mains_backlog": sum(
            at < times(DEFAULT_GATE, "started")[-1] for name in small for at in times(name, "started")[:1]
        ),
        "small_gates": len(small),
        "builds_given_up": sum("another gate needs" in each.get("note", "") for each in every),
        "elections": sum(each["type"] == "elected" for each in every),
    }
    print_json(figures)


if __name__ == "__main__":
    main()
