"""What talking to the origin costs a busy leader. Prints one line of JSON. Linux only.

    python benchmarks/origin_load.py [--files 500000] [--refs 10000] [--queued 4000] [--branches] [--keep DIR]

A real leader, with the origin behind HTTP and no workers. With `--queued` changes waiting, approvals arrive
and builds pass at random, `--rate` a second each. Then 297 builds pass together, three times, and someone
pushes to main. `git_cores` counts every git that the leader starts, but for the merges.
"""

import argparse
import asyncio
import contextlib
import ctypes
import json
import multiprocessing
import os
import random
import resource
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import msgspec
import uvloop
from git_path import make_origin, run_origin

from tollgate.api.schemas import ApprovalRequest
from tollgate.audit.shell import Git
from tollgate.base.config import Cluster, Config, Job, Queue, Repo
from tollgate.coordinator.leadership.leader import CoordinatorContext, Leader
from tollgate.coordinator.leadership.metrics import Metrics
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.core.model import Seat, ShardResult
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.lab.bench.figures import Spread
from tollgate.local.ports import reserve_url
from tollgate.store.connect import open_store

STORM, STORMS, STORM_SECONDS = 297, 3, 0.3
PR_SET_CHILD_SUBREAPER = 36


class HeldPool:
    """Starts each build at once, and passes it when told to."""

    live, busy = 3000, 0

    def __init__(self, *arguments):
        self.reports, self.running = arguments[-1], {}
        self.adopt = self.set_drained = lambda _: None

    async def run(self):
        self.reports.pool_changed(self.live, 250)
        await asyncio.Event().wait()

    def dispatch(self, dispatch, _):
        self.reports.build_started(dispatch.build, [Seat(f"w{dispatch.build}", "m")])
        self.running[dispatch.build] = dispatch.tree

    def release(self, build):
        self.running.pop(build, None)

    def let_pass(self, build):
        tree = self.running.pop(build)
        result = ShardResult(shard=0, worker=f"w{build}", tree=tree, outcome="passed", seconds=1)
        self.reports.shard_ended(build, result)


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


async def timed(action):
    began = time.perf_counter()
    await action
    return round(time.perf_counter() - began, 3)


async def at_random(action, rate, count):
    """The seconds that each took."""
    tasks, due = [], time.monotonic()
    for _ in range(count):
        due += random.expovariate(rate)
        await asyncio.sleep(due - time.monotonic())
        tasks.append(asyncio.create_task(timed(action())))
    return await asyncio.gather(*tasks)


def children_cpu():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def orphans_cpu():
    """Of the helpers of a git that was stopped early. They have become children of this process."""
    seconds = 0
    for pid in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
        with contextlib.suppress(OSError):
            if int(pid) != os.getsid(int(pid)):
                usage = os.wait4(int(pid), os.WNOHANG)[2]
                seconds += usage.ru_utime + usage.ru_stime
    return seconds


class Load:
    def __init__(self, leader, commits):
        self.leader, self.state, self.pool = leader, leader.engine.state, leader.pool
        self.commits = iter(commits)

    async def approve(self):
        commit = next(self.commits)
        await self.leader.service.approve(ApprovalRequest(commit=commit, key=commit))

    async def approve_many(self, count):
        await asyncio.gather(*(self.approve() for _ in range(count)))

    async def land(self):
        build = min(id for id in self.pool.running if self.state.builds[id].change)
        change = self.state.changes[self.state.builds[build].change]
        self.pool.let_pass(build)
        await until(lambda: change.state == "merged")

    async def chain_is_full(self):
        await until(lambda: sum(bool(self.state.builds[id].change) for id in self.pool.running) >= STORM)

    async def steady(self, rate, seconds):
        await self.chain_is_full()
        orphans_cpu()
        began, git = time.monotonic(), children_cpu()
        acks, landings = await asyncio.gather(
            *(at_random(each, rate, rate * seconds) for each in (self.approve, self.land))
        )
        git = children_cpu() - git
        cores = (git + orphans_cpu()) / (time.monotonic() - began)
        return {"git_cores": round(cores, 3), "ack": Spread.of(acks), "pass_to_main": Spread.of(landings)}

    async def storm(self):
        await self.chain_is_full()
        await asyncio.sleep(1)
        return max(await at_random(self.land, STORM / STORM_SECONDS, STORM))

    async def outside_push(self, origin):
        identity = ("-c", "user.name=Ada", "-c", "user.email=ada@example.com")
        commit = origin.line(*identity, "commit-tree", "main^{tree}", "-p", "main", "-m", "Outside")
        origin.run("update-ref", "refs/heads/main", commit)
        return await timed(self.approve())


@contextlib.asynccontextmanager
async def leading(folder, url, queue, **stand_ins):
    """Yields a running leader and its mirror. `stand_ins` replace parts of the leader, by name."""
    cluster = Cluster(sqlite_file=str(folder / "store.sqlite"))
    config = Config(repo=Repo(url=url), jobs=(Job(command="true"),), queue=queue, cluster=cluster)
    store, mirror = await open_store(config), Mirror(folder / "mirror", config.repo)
    await mirror.open()
    await mirror.refresh()
    term, merger = await store.campaign("leader", "http://unused", 0), Merger(mirror)
    context = CoordinatorContext(config, folder, None, None, store, mirror, merger, Metrics())
    with mock.patch.multiple("tollgate.coordinator.leadership.leader", **stand_ins):
        leader = Leader(context, term, await load_state(store))
    running = asyncio.create_task(leader.run())
    try:
        yield leader, mirror
    finally:
        running.cancel()
        await asyncio.wait([running])
        await asyncio.gather(merger.close(), mirror.close(), store.close())


async def measure(folder, url, commits, options):
    queue = Queue(policy="classic", window_start=STORM, window_ceiling=STORM)
    async with leading(folder, url, queue, Pool=HeldPool, Publisher=lambda *_: mock.AsyncMock()) as (
        leader,
        mirror,
    ):
        load = Load(leader, commits)
        figures = {"fill": await timed(load.approve_many(options.queued))}
        await mirror.tidy()
        figures |= await load.steady(options.rate, options.seconds)
        figures["storms"] = [await load.storm() for _ in range(STORMS)]
        figures["ack_alone"] = Spread.of([await timed(load.approve()) for _ in range(20)])
        figures["ack_after_outside_push"] = await load.outside_push(Git(folder / "origin.git"))
        return figures


def lead(*arguments):
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    return uvloop.run(measure(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=500_000)
    parser.add_argument("--refs", type=int, default=10_000, help="changes on the origin, with a ref each")
    parser.add_argument("--queued", type=int, default=4000)
    parser.add_argument("--rate", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--branches", action="store_true", help="keep the changes under refs/heads/")
    parser.add_argument("--keep", type=Path, help="keep the generated repository here, for the next time")
    options = parser.parse_args()
    context, url = multiprocessing.get_context("spawn"), reserve_url()
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(1, context) as leader:
        folder = Path(scratch)
        source = (options.keep or folder) / f"{options.files}-{options.refs}-refs"
        source.mkdir(parents=True, exist_ok=True)
        commits = make_origin(source, options.files, options.refs)
        shutil.copytree(source / "pristine.git", folder / "origin.git")
        if options.branches:
            packed = folder / "origin.git/packed-refs"
            packed.write_text(packed.read_text().replace(" refs/changes/", " refs/heads/"))
        server = context.Process(target=run_origin, args=(folder, url))
        server.start()
        try:
            time.sleep(3)
            figures = leader.submit(lead, folder, url, commits, options).result()
        finally:
            server.terminate()
    print(json.dumps(msgspec.to_builtins(figures)))


if __name__ == "__main__":
    main()
