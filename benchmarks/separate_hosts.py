"""Plays a workload on a gate that is spread over several hosts, with etcd and TLS.

    python -m benchmarks.separate_hosts plan DAY target --speed 6 --driver a --gates b,c,d --cells e,f \\
        --workers g,h,i,j --machines 80
    # Copy the folder DAY to every host. Then, on the driver, and on each other host:
    python -m benchmarks.separate_hosts play DAY --data DIR --out DIR
    python -m benchmarks.separate_hosts serve DAY HOST --data DIR --out DIR

Each host kills its own worker machines and its leader when the workload says so, by its wall clock. Power
losses, partitions and slow links are yours to add. Run `serve` again on a host that has come back.
It ends as `real_day` does. `benchmarks.time_spent` reads what it saves.
"""

import asyncio
import contextlib
import math
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import aiohttp
import click
import msgspec
import psutil
import tomlkit
from msgspec.structs import replace
from yarl import URL

from benchmarks import host_usage
from benchmarks.real_day import MOST_NODES_PER_PROCESS, cut_to_size, in_whole_machines, print_day
from benchmarks.shell_job import shell_job
from tollgate.api.client import Client
from tollgate.base.config_file import load_config
from tollgate.cli.bench import run_to_end, watching
from tollgate.lab.bench.clock import Clock
from tollgate.lab.bench.fake_job import Script
from tollgate.lab.bench.figures import Result
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.run import Run, Target, Watcher, fake_job
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import MINUTE, Fault, OutsidePush, Workload, read_workload, save_workload
from tollgate.local import processes
from tollgate.runtime.tokens import Tokens

TOLLGATE = (sys.executable, "-m", "tollgate")
PUSHED_FILES = 1000
SAMPLE_SECONDS = 10
PATH = click.Path(path_type=Path, resolve_path=True)


class Plan(msgspec.Struct):
    speed: float
    is_lean: bool
    has_real_jobs: bool
    # The URL at which the driver says when the day began, and how fake jobs end.
    script: str
    # The host of each worker machine.
    machines: dict[str, str]


class Day:
    """The folder that every host has a copy of."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.config = load_config(folder / "tollgate.toml")
        self.workload = read_workload(folder / "workload.jsonl.gz")
        self.plan = msgspec.json.decode((folder / "plan.json").read_bytes(), type=Plan)
        self.workers_per_machine = -(-self.workload.header.workers // len(self.plan.machines))
        self.target = Target(
            urls=list(self.config.cluster.coordinators.values()),
            token=Tokens(folder / "tokens").own("admin"),
            tls_ca=self.config.security.tls_ca,
            origin=self.config.repo.url,
            script=self.plan.script,
        )

    async def status(self) -> dict:
        async with Client(self.target.urls, self.target.token, self.target.tls_ca, math.inf) as client:
            return await client.get("/v1/status")

    def commands(self, host: str) -> dict[str, list[str]]:
        cluster, config = self.config.cluster, f"--config={self.folder / 'tollgate.toml'}"
        roles = {"store": cluster.stores, "cell": cluster.cells, "coordinator": cluster.coordinators}
        servers = {
            name: [role, config, f"--name={name}", *["--init"] * (role == "store")]
            for role, urls in roles.items()
            for name, url in urls.items()
            if URL(url).host == host
        }
        worker = [
            "worker",
            f"--cell={','.join(cluster.cells.values())}",
            f"--tokens-dir={self.folder / 'tokens'}",
            f"--tls-ca={self.target.tls_ca}",
            f"--count={self.workers_per_machine}",
        ]
        if not self.plan.has_real_jobs:
            worker += [f"--nodes-per-process={MOST_NODES_PER_PROCESS}", "--no-isolation"]
        machines = [name for name, where in self.plan.machines.items() if where == host]
        return servers | {name: [*worker, f"--machine={name}"] for name in machines}


class Host:
    def __init__(self, day: Day, name: str, data: Path, out: Path) -> None:
        self._day, self._name, self._data, self._out = day, name, data, out
        self._commands = day.commands(name)
        self._running: dict[str, psutil.Popen] = {}
        # Faults may overlap, and the last one lets go.
        self._held = Counter[str]()

    async def serve(self) -> None:
        for name in self._commands:
            self._start(name)
        await asyncio.gather(self._record_usage(), self._play_faults())

    def _start(self, name: str) -> None:
        with (self._out / f"{name}.log").open("ab") as log:
            command = [*TOLLGATE, *self._commands[name], f"--dir={self._data / name}"]
            self._running[name] = psutil.Popen(command, stdout=log, stderr=log)

    async def _play_faults(self) -> None:
        began_at, plan = await self._beginning(), self._day.plan
        draw = random.Random(self._day.workload.header.seed)
        async with asyncio.TaskGroup() as group:
            for fault in self._day.workload.outages:
                machines = draw.sample(list(plan.machines), fault.victims(len(plan.machines)))
                if (delay := began_at + fault.at / plan.speed - time.time()) > 0:
                    group.create_task(self._strike(fault, machines, delay))

    async def _beginning(self) -> float:
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with aiohttp.request("GET", self._day.target.script) as response:
                    return msgspec.json.decode(await response.read(), type=Script).began_at
            await asyncio.sleep(1)

    async def _strike(self, fault: Fault, machines: list[str], delay: float) -> None:
        await asyncio.sleep(delay)
        victims = machines
        if fault.target == "leader":
            # Every host must learn who leads before any of them kills it.
            status, _ = await asyncio.gather(self._day.status(), asyncio.sleep(5))
            victims = [status["leader"]]
        mine = [name for name in victims if name in self._commands]
        self._held.update(mine)
        struck = [self._running.pop(name) for name in mine if name in self._running]
        await processes.kill(processes.with_descendants(struck))
        await asyncio.sleep(math.inf if fault.seconds is None else fault.seconds / self._day.plan.speed)
        self._held.subtract(mine)
        for name in mine:
            if not self._held[name]:
                self._start(name)

    async def _record_usage(self) -> None:
        with (self._out / host_usage.FILE).open("ab", buffering=0) as file:
            while True:
                file.write(msgspec.json.encode(host_usage.take_sample(self._name, self._running)) + b"\n")
                await asyncio.sleep(SAMPLE_SECONDS)


def with_pushes(workload: Workload, minutes: Sequence[float]) -> Workload:
    """Each push edits one file in each of the last folders, where few changes conflict with it."""
    folders = range(workload.header.components)[-PUSHED_FILES:]
    edits = tuple((folder, 0, 0) for folder in folders)
    pushes = (
        OutsidePush(at=at * MINUTE, id=f"storm{number}", edits=edits) for number, at in enumerate(minutes)
    )
    return Workload(workload.header, tuple(sorted((*workload.events, *pushes), key=lambda each: each.at)))


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("folder", type=PATH)
@click.argument("name", metavar="WORKLOAD")
@click.option("--seed", default=1, show_default=True)
@click.option("--minutes", default=math.inf, help="Play only the events of the first so many.")
@click.option("--speed", default=6.0, show_default=True)
@click.option("--lean", is_flag=True, help="Make the files that nobody edits alike, to save room.")
@click.option("--driver", required=True, help="The host of the origin and the load.")
@click.option("--gates", required=True, help="Three hosts, each for a coordinator and a store member.")
@click.option("--cells", required=True, help="Hosts for the cells.")
@click.option("--cells-per-host", default=4, show_default=True)
@click.option("--workers", required=True, help="Hosts for the worker machines.")
@click.option("--machines", default=80, show_default=True, help="Each has its own copy of the trees.")
@click.option("--files", type=int, help="Add directories that nobody edits, up to this many files.")
@click.option("--pool", type=int, help="So many workers in all, in place of the workload's.")
@click.option("--real-jobs", is_flag=True, help="Check each tree out, and run a sealed shell job in it.")
@click.option("--push-at", type=float, multiple=True, help="A minute at which a push voids every build.")
def plan(
    folder,
    name,
    seed,
    minutes,
    speed,
    lean,
    driver,
    gates,
    cells,
    cells_per_host,
    workers,
    machines,
    files,
    pool,
    real_jobs,
    push_at,
) -> None:
    """Write the folder that describes the day and its gate."""
    workload = in_whole_machines(cut_to_size(load_workload(name, seed), minutes, files, None), machines)
    workload = with_pushes(workload, push_at)
    if pool:
        workload = Workload(replace(workload.header, workers=pool), workload.events)
    script = f"http://{driver}:7440/script"
    job = shell_job(workload, speed) if real_jobs else fake_job(workload.header, script, speed)
    if others := {fault.target for fault in workload.outages} - {"machine", "leader"}:
        raise click.UsageError(f"only machines and the leader can be struck here, not {', '.join(others)}")
    ports = ",".join(f"{host}:{7410 + at}" for at in range(cells_per_host) for host in cells.split(","))
    options = {"dir": folder, "repo": f"http://{driver}:7430/origin.git", "job": "true"}
    options |= {"coordinators": gates, "stores": gates, "cells": ports}
    init = [*TOLLGATE, "init", "--tls", *(f"--{option}={value}" for option, value in options.items())]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    config = tomlkit.parse((folder / "tollgate.toml").read_text())
    keys = msgspec.to_builtins(job).items()
    config["jobs"][0].update({key: value for key, value in keys if value is not None})
    config["security"]["allow_plain"] = True
    (folder / "tollgate.toml").write_text(tomlkit.dumps(config))
    save_workload(workload, folder / "workload.jsonl.gz")
    hosts = workers.split(",")
    placed = {f"machine-{number + 1}": hosts[number % len(hosts)] for number in range(machines)}
    (folder / "plan.json").write_bytes(msgspec.json.encode(Plan(speed, lean, real_jobs, script, placed)))


@main.command()
@click.argument("folder", type=PATH)
@click.argument("host")
@click.option("--data", type=PATH, required=True)
@click.option("--out", type=PATH, required=True, help="For the logs, and each role's CPU and memory.")
def serve(folder, host, data, out) -> None:
    """Run this host's part of the gate, until its process group is ended."""
    out.mkdir(parents=True, exist_ok=True)
    asyncio.run(Host(Day(folder), host, data, out).serve())


@main.command()
@click.argument("folder", type=PATH)
@click.option("--data", type=PATH, required=True)
@click.option("--out", type=PATH, required=True, help="For the evidence.")
def play(folder, data, out) -> None:
    """Serve the origin, play the day once every worker has joined, audit it, and print one line of JSON."""
    day, origin = Day(folder), data / "origin.git"
    out.mkdir(parents=True, exist_ok=True)
    repository = Repository(data / "authors.git", day.workload, is_lean=day.plan.is_lean)
    repository.make_origin(origin)

    async def play_when_ready(watcher: Watcher) -> Result:
        while (status := await day.status())["paused"] or (
            status["workers"]["live"] < day.workload.header.workers
        ):
            watcher.progress(f"{status['workers']['live']} workers have joined: {status['paused']}")
            await asyncio.sleep(1)
        run = Run(repository, day.target, out, watcher)
        run.driver.waits_for_probes = False
        await run.play(Clock(day.plan.speed))
        return run.judge(str(origin), day.plan.speed, [])

    options = (f"--repo={origin}", f"--listen={URL(day.target.origin).origin()}")
    server = subprocess.Popen([*TOLLGATE, "git", *options, f"--config={folder / 'tollgate.toml'}"])
    try:
        with watching() as watcher:
            result = run_to_end(play_when_ready(watcher))
    finally:
        server.terminate()
    for breach in result.findings.breaches[:20]:
        click.echo(str(breach), err=True)
    print_day(result)


if __name__ == "__main__":
    main()
