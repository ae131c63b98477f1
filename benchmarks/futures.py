"""What merging and packing many futures costs a leader. Prints one line of JSON.

    python benchmarks/futures.py [--scale 1] [--files 500000] [--seconds 60]

A real leader and publisher, with the origin behind HTTP and no workers, at 60 times the speed of `peak`, or
`--scale` times that. A tenth of the changes are stacked, and main has a `.gitattributes`. Beside the chain, a
stand-in policy starts scouts on the chain's tip, and merges its last 100-300 changes again without one.
`each_second` gives merges, KiB of packs, and the seconds of CPU of the leader and of each git command.
"""

import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from unittest import mock

import click
import msgspec
import psutil
import uvloop
from git_path import run_origin
from origin_load import HeldPool, Load, at_random, leading

from tollgate.base.config import Queue
from tollgate.core.records import Approved
from tollgate.lab.bench.figures import Spread
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.ports import reserve_url
from tollgate.policy.landing import land_front
from tollgate.policy.registry import POLICIES

RUN_SECONDS = 35
# Each second, at a scale of 1.
APPROVALS, SCOUTS, FUTURES = 5.8, 2.5, 0.9
BUILT_EVERY = 25

# By command.
git_seconds = Counter()


def make_origin(folder, files, changes):
    """No two changes conflict, but many edit the same files."""
    chance, header = random.Random(1), Header(workload="futures", components=files // 20)
    edits = {}
    while len(edits) < 3 * changes:
        component = int(header.components * chance.random() ** 4) * 7919 % header.components
        edits[component, chance.randrange(header.files), chance.randrange(header.slots)] = None
    edits = chance.sample(list(edits), len(edits))
    parents = [f"c{n - chance.randint(20, 40)}" if n > 40 and n % 10 == 0 else None for n in range(changes)]
    events = (Approve(at=n, id=f"c{n}", edits=edits[n::changes], after=parents[n]) for n in range(changes))
    repository = Repository(folder / "authors.git", Workload(header, tuple(events)))
    repository.make_origin(folder / "origin.git")
    return [repository.commits[f"c{n}"] for n in range(changes)]


class Futures:
    window, memory, scale = 0, {}, 1

    def __init__(self, config, state, memory):
        self.state, self.chain, self.new = state, [], list(state.queue)
        self.due = dict.fromkeys((SCOUTS, FUTURES), 0.0)

    def observe(self, record):
        if isinstance(record, Approved):
            self.new.append(record.approval.id)

    def suspicion(self, change):
        return []

    def plan(self, planner):
        state = self.state
        land_front(planner)
        del self.chain[: max(0, len(self.chain) + len(self.new) - len(state.queue))]
        for id in self.new:
            self.chain.append(planner.extend(self.chain[-1] if self.chain else state.root, state.changes[id]))
            planner.start(self.chain[-1], "chain", len(self.chain), "chain")
        self.new = []
        for rate, start in ((SCOUTS, self.scout), (FUTURES, self.future)):
            self.due[rate] = max(self.due[rate], planner.now - 1)
            while len(self.chain) > 110 and self.due[rate] < planner.now:
                self.due[rate] += random.expovariate(rate * self.scale)
                start(planner)
        return planner.now + 0.05

    def scout(self, planner):
        members = sorted(random.sample(self.chain[-8:], 4), key=lambda each: each.depth)
        self.branch(planner, self.chain[-9], members, "scout", 0)

    def future(self, planner):
        tip, _, *behind = self.chain[-random.randint(100, 300) :]
        self.branch(planner, tip, behind, "future", len(self.chain))

    def branch(self, planner, tip, members, why, priority):
        for count, member in enumerate(members, 1):
            if not (candidate := planner.extend(tip, self.state.changes[member.change])).broken:
                tip = candidate
                if count % BUILT_EVERY == 0 or count == len(members):
                    planner.start(tip, "scout", priority, why)


class TimedPool(HeldPool):
    """Passes each build after a run's time, and notes how long it took to reach the pool."""

    live = 10**6

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.delays, self.streamed, self.engine = defaultdict(list), {}, None

    def dispatch(self, dispatch, ticket):
        super().dispatch(dispatch, ticket)
        build = self.engine.state.builds[dispatch.build]
        self.delays[build.why].append(self.engine.now() - build.planned_at)
        self.streamed[ticket.stream] = max(ticket.length, self.streamed.get(ticket.stream, 0))
        asyncio.get_running_loop().call_later(RUN_SECONDS, self.end, build.id)

    def end(self, build):
        if build in self.running:
            self.let_pass(build)


def wait_and_count(process, flags):
    """Stands in for `Popen._try_wait`, which drops what the child has used."""
    pid, status, usage = os.wait4(process.pid, flags)
    if pid:
        command = next(each for each in process.args[process.args.index("git") + 1 :] if each[0] != "-")
        git_seconds[command] += usage.ru_utime + usage.ru_stime
    return pid, status


def counters(leader):
    cores = git_seconds + Counter(python=time.process_time())
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            cores["merge-tree"] += sum(child.cpu_times()[:2]) if "merge-tree" in child.cmdline() else 0
    streamed = sum(leader.pool.streamed.values()) / 1024
    return Counter({"merges": leader.readings()["merges"], "streamed_kib": streamed, **cores})


def mebibytes(folder):
    total = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total // 2**20


async def measure(folder, url, commits, rate, seconds):
    async with leading(folder, url, Queue(), Pool=TimedPool) as (leader, _):
        load, pool = Load(leader, commits), leader.pool
        pool.engine, pool.summary = leader.engine, list
        await at_random(load.approve, rate, int(rate * RUN_SECONDS))
        pool.delays.clear()
        before, began = counters(leader), time.monotonic()
        acks = await at_random(load.approve, rate, int(rate * seconds))
        after, took = counters(leader), time.monotonic() - began
        return {
            "each_second": {name: round((after[name] - before[name]) / took, 3) for name in after},
            "planned_to_pool": {why: Spread.of(delays) for why, delays in pool.delays.items()},
            "ack": Spread.of(acks),
            "queued": len(load.state.queue),
            "merges_mib": mebibytes(folder / "mirror/work.git"),
            "memory_mib": psutil.Process().memory_info().rss // 2**20,
        }


@click.command(help=__doc__)
@click.option("--scale", default=1, show_default=True)
@click.option("--files", default=500_000, show_default=True)
@click.option("--seconds", default=60, show_default=True)
def main(scale, files, seconds):
    Futures.scale, rate, url = scale, APPROVALS * scale, reserve_url()
    with tempfile.TemporaryDirectory() as scratch, mock.patch.dict(POLICIES, {Queue().policy: Futures}):
        commits = make_origin(folder := Path(scratch), files, int(rate * (RUN_SECONDS + seconds)) + 1)
        server = multiprocessing.get_context("spawn").Process(target=run_origin, args=(folder, url))
        server.start()
        subprocess.Popen._try_wait = wait_and_count
        try:
            time.sleep(3)
            print(json.dumps(msgspec.to_builtins(uvloop.run(measure(folder, url, commits, rate, seconds)))))
        finally:
            server.terminate()


if __name__ == "__main__":
    main()
