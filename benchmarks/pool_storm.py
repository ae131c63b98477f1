"""Times the pool alone: a cold start, rebuild storms, a change of leader, and the death of a cell.

Cells and workers are real processes, and the trees are real merges that travel as packs. This script
plays the leader, with no store and no planning. It makes all the merges before it starts the clock.

    python benchmarks/pool_storm.py
    python benchmarks/pool_storm.py --workers 30000 --processes 12
    python benchmarks/pool_storm.py --shell --workers 48 --depth 12
"""

import asyncio
import itertools
import json
import logging
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

import click
import psutil
import structlog
import uvloop
from aiohttp import web

from tollgate.base.config import Cluster, Config, Job, Repo, Security
from tollgate.cell.main import run_cell
from tollgate.core.effects import Dispatch
from tollgate.core.hangs import UNLEARNT
from tollgate.core.model import Build
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.lab.bench.fake_job import write_script
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.ports import reserve_url
from tollgate.packs.publish.publisher import Publisher
from tollgate.pool.pool import Pool
from tollgate.runtime.net import client_session, json_errors, serve
from tollgate.runtime.process import run_role
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens
from tollgate.worker.main import run_workers

SHARDS = 4
PER_MACHINE = 12
PER_CELL = 500
COMPONENTS = 2000
STORMS = 3
IDLE_SECONDS = 5
GIVE_UP_SECONDS = 600


def show(what, **figures):
    print(
        f"{what:<14}", "  ".join(f"{name} {round(value, 3):g}" for name, value in figures.items()), flush=True
    )


async def until(condition):
    async with asyncio.timeout(GIVE_UP_SECONDS):
        while not condition():
            await asyncio.sleep(0.005)


class Leader:
    """The pool's listener. It stores nothing."""

    def __init__(self, config, folder, session, url):
        self.config, self.folder, self.session, self.url = config, folder, session, url
        self.seats, self.lost, self.epoch, self.term = {}, [], 0, None
        # Spent on reading the workers' histories, which a real leader never does.
        self.watching_cpu = 0.0

    def pool_changed(self, live_workers, machines):
        pass

    def build_started(self, build, seats):
        self.seats[build] = tuple(seats)
        return True

    def symptom_seen(self, build, symptom):
        pass

    def shard_ended(self, build, result):
        sys.exit(f"a job ended, and none should: {result}")

    def build_lost(self, build, why, machine):
        print(f"lost build {build}: {why}")
        self.lost.append(build)

    build_aborted = build_lost

    def changes_in(self, build):
        return None

    def hang_limit(self, shard):
        return UNLEARNT

    async def stored(self):
        pass

    def cpu(self):
        return time.process_time() - self.watching_cpu

    async def take_over(self, builds):
        if self.term:
            self.term.cancel()
            await asyncio.wait([self.term])
        self.epoch += 1
        tokens = Tokens(self.config.security.tokens_dir)
        self.pool = Pool(self.config, tokens, self.session, self.epoch, self.url, self)
        facts = {"kind": "chain", "candidate": 0, "change": 0, "base": "", "base_depth": 0, "job": ""}
        self.pool.adopt(
            Build(id=build, shards=SHARDS, planned_at=0, state="running", seats=self.seats[build], **facts)
            for build in builds
        )
        self.term = asyncio.create_task(self.pool.run())

    def dispatch(self, tickets):
        for build, ticket in tickets.items():
            self.pool.dispatch(Dispatch(build, ticket.tree, SHARDS, 1, build), ticket)

    async def last(self, event, builds):
        """When the last of these builds' workers wrote `event` in its own history."""
        await until(lambda: self.seats.keys() >= set(builds))
        pending, latest = [(build, seat) for build in builds for seat in self.seats[build]], 0.0
        async with asyncio.timeout(GIVE_UP_SECONDS):
            while pending and not self.lost:
                await asyncio.sleep(0.5)
                began = time.process_time()
                while pending and (at := self._noted(event, *pending[-1])):
                    latest = max(latest, at)
                    pending.pop()
                self.watching_cpu += time.process_time() - began
        return latest

    def _noted(self, event, build, seat):
        lines = (self.folder / seat.machine / seat.worker / "ran.jsonl").read_text().split("\n")[:-1]
        notes = map(json.loads, lines)
        return next((note["at"] for note in notes if (note["event"], note.get("build")) == (event, build)), 0)


async def merge_chains(mirror, publisher, commits, depth):
    """The whole chain, and what is rebuilt each time that position 3 is dropped. Tickets by build."""
    main, merger, chains = await mirror.refresh(), Merger(mirror), []
    await mirror.require(commits)
    for storm in range(STORMS + 1):
        onto, pairs = merger.start_from(main.history), [(main.tree, main.tree)]
        for commit in commits[:2] + commits[2 + storm :]:
            merged = await merger.merge(onto, commit, main.history)
            merger.save(onto := merged)
            pairs.append((pairs[-1][1], merged.tree))
        chains.append(pairs[1:])
    await merger.close()

    async def tickets(storm):
        await publisher.publish(main, chains[storm])
        trees = list(enumerate(tree for _, tree in chains[storm]))[2 if storm else 0 :]
        return {storm * depth + place: await publisher.ticket(main, tree) for place, tree in trees}

    return tickets


async def time_storms(leader, tickets):
    """Returns the builds that are left running."""
    running = await tickets(0)
    began, cpu = time.time(), leader.cpu()
    leader.dispatch(running)
    show(
        "cold caches",
        all_running_s=await leader.last("start", running) - began,
        leader_cpu_s=leader.cpu() - cpu,
    )
    front, behind = list(running)[:2], list(running)[2:]
    for storm in range(1, STORMS + 1):
        rebuilt = await tickets(storm)
        began, cpu = time.time(), leader.cpu()
        for build in behind:
            leader.pool.release(build)
        leader.dispatch(rebuilt)
        await until(
            lambda new=rebuilt: (
                leader.pool.busy == SHARDS * (2 + len(new)) and leader.seats.keys() >= new.keys()
            )
        )
        freed = time.time() - began
        started = await leader.last("start", rebuilt) - began
        show(
            f"storm {storm}",
            builds=len(behind),
            freed_s=freed,
            all_running_s=started,
            leader_cpu_s=leader.cpu() - cpu,
        )
        behind = list(rebuilt)
    return front + behind


async def time_faults(leader, running, workers, cells):
    def settled():
        return leader.pool.live == workers and leader.pool.busy == SHARDS * len(running)

    began, cpu, turns = time.time(), leader.cpu(), [time.monotonic()]
    await leader.take_over(running)
    await until(lambda: turns.append(time.monotonic()) or settled())
    stall = max(later - earlier for earlier, later in itertools.pairwise(turns))
    show("new leader", adopted_s=time.time() - began, leader_cpu_s=leader.cpu() - cpu, longest_stall_s=stall)
    began = time.time()
    cells[0].kill()
    while any(machine.cell in ("cell0", None) for machine in leader.pool.summary()):
        await asyncio.sleep(0.1)
    moved = time.time() - began
    await asyncio.sleep(leader.config.cluster.worker_lease_seconds + 1)
    show("cell killed", machines_moved_s=moved, builds_lost=len(leader.lost), all_live=settled())


async def lead(config, folder, commits, workers, cells, hosts, go):
    mirror, url = Mirror(folder / "mirror", config.repo), reserve_url()
    await mirror.open()
    publisher = Publisher(mirror, folder / "packs", Tokens(config.security.tokens_dir), 1)
    tickets = await merge_chains(mirror, publisher, commits, len(commits))
    app = web.Application(middlewares=[json_errors])
    app.router.add_get("/internal/packs/{tail:.*}", publisher.handle)
    async with client_session() as session, serve(app, url, config.security):
        leader = Leader(config, folder, session, url)
        await leader.take_over([])
        began, cpu = time.time(), leader.cpu()
        go.set()
        await until(lambda: leader.pool.live == workers)
        show("join", all_live_s=time.time() - began, leader_cpu_s=leader.cpu() - cpu)
        running = await time_storms(leader, tickets)
        roles = {"leader": [os.getpid()], "each cell": [cell.pid for cell in cells]}
        await show_idle_cost(roles | {"each host": [host.pid for host in hosts]})
        await time_faults(leader, running, workers, cells)
        leader.term.cancel()
        await asyncio.wait([leader.term])
    await mirror.close()


async def show_idle_cost(roles):
    processes = {role: list(map(psutil.Process, pids)) for role, pids in roles.items()}
    for group in processes.values():
        for process in group:
            process.cpu_percent()
    await asyncio.sleep(IDLE_SECONDS)
    for role, group in processes.items():
        cores = sum(process.cpu_percent() for process in group) / 100 / len(group)
        show(role, steady_cores=cores, rss_mib=max(process.memory_info().rss for process in group) / 2**20)


def host_machines(config, folder, machines, go):
    async def host():
        cells, tokens = list(config.cluster.cells.values()), config.security.tokens_dir
        names = {machine: [f"{machine}-{node}" for node in range(PER_MACHINE)] for machine in machines}
        await race(*(run_workers(cells, tokens, folder / name, name, names[name]) for name in machines))

    go.wait()
    run_role(machines[0], host())


def spawn(folder, body):
    def quietly():
        os.dup2(os.open(folder / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
        body()

    process = multiprocessing.get_context("fork").Process(target=quietly)
    process.start()
    return process


def set_up(folder, workers, depth, files, shell):
    edits = [((change * 7 % COMPONENTS, 0, change // COMPONENTS),) for change in range(depth)]
    approvals = tuple(Approve(at=0, id=f"c{change}", edits=edit) for change, edit in enumerate(edits))
    header = Header(workload="storm", flake_rate=0, components=COMPONENTS, files=max(files // COMPONENTS, 1))
    workload = Workload(header, approvals)
    repository = Repository(folder / "authors.git", workload)
    repository.make_origin(folder / "origin.git")
    (folder / "script").write_bytes(write_script(workload, 1, time.time()))
    for right in ("worker", "cluster"):
        (folder / right).write_text(os.urandom(16).hex())
    job = {"command": "sleep 3600"} if shell else {"command": str(folder / "script"), "runner": "fake"}
    cells = {f"cell{number}": reserve_url() for number in range(max(workers // PER_CELL, 2))}
    config = Config(
        repo=Repo(url=str(folder / "origin.git")),
        jobs=(Job(shards=SHARDS, **job),),
        cluster=Cluster(cells=cells),
        security=Security(tokens_dir=str(folder)),
    )
    return config, [repository.commits[approval.id] for approval in approvals]


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--workers", default=3000, help=f"Rounded down to machines of {PER_MACHINE}.")
@click.option("--depth", default=300, type=click.IntRange(min=STORMS + 3), help="Builds in the chain.")
@click.option("--files", default=40_000, help="Files in the repository.")
@click.option("--processes", default=6, help="Processes that host the workers.")
@click.option("--shell", is_flag=True, help="Run real jobs in real checkouts, not the fake job.")
def main(workers, depth, files, processes, shell):
    machines = [f"m{number}" for number in range(workers // PER_MACHINE)]
    workers = len(machines) * PER_MACHINE
    if depth * SHARDS > workers:
        raise click.UsageError(f"{depth} builds need {depth * SHARDS} workers")
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    with tempfile.TemporaryDirectory() as name:
        folder, go = Path(name), multiprocessing.Event()
        config, commits = set_up(folder, workers, depth, files, shell)
        cells = [
            spawn(folder, lambda cell=cell: run_role(cell, run_cell(config, cell, folder / cell)))
            for cell in config.cluster.cells
        ]
        hosts = [
            spawn(folder, lambda first=first: host_machines(config, folder, machines[first::processes], go))
            for first in range(min(processes, len(machines)))
        ]
        try:
            uvloop.run(lead(config, folder, commits, workers, cells, hosts, go))
        finally:
            for process in hosts + cells:
                process.terminate()
            for process in hosts + cells:
                process.join()


if __name__ == "__main__":
    main()
