"""Times every git step of the gate on a large repository, with the origin behind HTTP.

    python benchmarks/git_path.py [--files 500000] [--machines 250] [--runs 3] [--keep DIR]

The origin, the cell and the machines are processes of their own. Each run uses new changes.
"""

import argparse
import asyncio
import contextlib
import itertools
import multiprocessing
import random
import shutil
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop
from aiohttp import web

from tollgate.base.config import Repo, Security
from tollgate.cell.relay import Relay
from tollgate.core.model import Approval
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import LandingStep, Mark, Origin
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.git_server import serve_origin
from tollgate.local.ports import reserve_url
from tollgate.packs.publish.publisher import Publisher
from tollgate.packs.ticket import Supply
from tollgate.runtime.net import client_session, json_errors, serve
from tollgate.runtime.tokens import Tokens
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.checkout.checkout import check_out

CHAIN = 300
SHARDS = 4
SINGLES = 5
BATCH = 50
MACHINE_PROCESSES = 3
MARK = Mark(1, 1, 1, 1)

seconds: dict[str, list[float]] = defaultdict(list)


@contextlib.contextmanager
def timed(step):
    started = time.perf_counter()
    yield
    seconds[step].append(time.perf_counter() - started)


def make_origin(folder, files, changes):
    """Returns the changes' commits. Each edits three files of its own, so none conflicts."""
    if not (folder / "commits").exists():
        header = Header(workload="git", components=files // 20)
        places = random.Random(1).sample(range(files), 3 * changes)
        events = [
            Approve(at=n, id=f"c{n}", author="a", edits=[(*divmod(p, 20), 0) for p in places[n::changes]])
            for n in range(changes)
        ]
        repository = Repository(folder / "authors.git", Workload(header, tuple(events)))
        repository.make_origin(folder / "pristine.git")
        (folder / "commits").write_text(" ".join(repository.commits[f"c{n}"] for n in range(changes)))
    return (folder / "commits").read_text().split()


def run_origin(folder, url):
    uvloop.run(serve_origin(folder / "origin.git", url, Security()))


def run_cell(folder, url, leader_url):
    async def main():
        async with client_session() as session:
            relay = Relay(folder / "cell", session, Tokens(folder), lambda: leader_url)
            async with serve(one_route("/packs/{tail:.*}", relay.handle), url, Security()):
                await asyncio.Event().wait()

    uvloop.run(main())


def run_machines(folder, cell_url, work):
    async def main():
        async with client_session() as session:
            caches = {
                number: ObjectCache(folder / f"m{number}", session, Tokens(folder)) for number, _ in work
            }
            await asyncio.gather(*(caches[number].ensure(cell_url, ticket) for number, ticket in work))

    uvloop.run(main())


def one_route(path, handler):
    app = web.Application(middlewares=[json_errors])
    app.router.add_get(path, handler)
    return app


class Bench:
    def __init__(self, folder, origin_url, cell_url, machines, processes):
        self.folder, self.cell_url, self.machines, self.processes = folder, cell_url, machines, processes
        self.mirror = Mirror(folder / "mirror", Repo(url=origin_url))
        self.merger, self.origin = Merger(self.mirror), Origin(self.mirror)
        self.publisher = Publisher(self.mirror, folder / "packs", Tokens(folder), MARK.epoch)
        self.ids = itertools.count(1)

    async def fetch(self, work):
        """`work` lists (machine, ticket)."""
        loop = asyncio.get_running_loop()
        shares = [
            [each for each in work if each[0] % MACHINE_PROCESSES == n] for n in range(MACHINE_PROCESSES)
        ]
        await asyncio.gather(
            *(
                loop.run_in_executor(self.processes, run_machines, self.folder, self.cell_url, s)
                for s in shares
            )
        )

    async def start(self):
        await self.mirror.open()
        with timed("first copy of the origin"):
            self.main = await self.origin.read_main()
        await self.origin.move_fence(MARK)
        ticket = await self.publisher.ticket(self.main, self.main.tree)
        await self.fetch([])
        with timed("cold fetch, 1 machine, with making the pack"):
            await self.fetch([(0, ticket)])
        with timed(f"cold fetch, {self.machines - 1} more machines"):
            await self.fetch([(number, ticket) for number in range(1, self.machines)])

    async def approve(self, commits):
        with timed(f"inspect {len(commits)}"):
            found = await self.mirror.inspect(commits, self.main)
        approvals = [
            Approval(id=next(self.ids), commit=each.commit, key="k", paths=each.paths) for each in found
        ]
        with timed(f"pin {len(commits)}"):
            pins = await self.origin.pin(1, 1, approvals)
        return list(zip(approvals, pins, strict=True))

    async def storm(self, queue):
        """Publishing overlaps with merging, as in a leader. The machines start only when both are done."""
        onto, trees, deliveries = self.merger.start_from(self.main.history), [self.main.tree], []

        async def deliver(first, last):
            await self.publisher.publish(self.main, list(itertools.pairwise(trees[first : last + 1])))
            return [await self.publisher.ticket(self.main, tree) for tree in trees[first + 1 : last + 1]]

        with timed(f"storm: {len(queue)} builds merged, published and on {self.machines} machines"):
            with timed("  of which merging and publishing"):
                for first in range(0, len(queue), BATCH):
                    for approval, _ in queue[first : first + BATCH]:
                        with timed("one merge"):
                            merged = await self.merger.merge(onto, approval.commit, self.main.history)
                            self.merger.save(onto := merged)
                        trees.append(merged.tree)
                    deliveries.append(asyncio.create_task(deliver(first, len(trees) - 1)))
                tickets = [ticket for batch in await asyncio.gather(*deliveries) for ticket in batch]
            seats = itertools.cycle(range(self.machines))
            await self.fetch([(next(seats), ticket) for ticket in tickets for _ in range(SHARDS)])
        return tickets

    async def land(self, queue, tickets):
        steps = [
            LandingStep(1, ticket.tree, [each]) for (each, _), ticket in zip(queue, tickets, strict=True)
        ]
        with timed(f"land {len(steps)}"):
            pins = [pin for _, pin in queue]
            _, self.main = await self.origin.land(MARK, f"l{next(self.ids)}", self.main.commit, steps, pins)
        for step in ("read main after a landing", "read main, unchanged"):
            with timed(step):
                await self.origin.read_main()

    async def run(self, commits):
        queue = []
        for batch in [*([commit] for commit in commits[:SINGLES]), commits[SINGLES:]]:
            queue += await self.approve(batch)
        tickets = await self.storm(queue[:CHAIN])
        for first, last in itertools.pairwise([*range(SINGLES + 1), SINGLES + 40]):
            await self.land(queue[first:last], tickets[first:last])
        await self.mirror.tidy()
        return tickets[-1]

    async def check_out(self, ticket, step):
        async with client_session() as session:
            cache = ObjectCache(self.folder / "m0", session, Tokens(self.folder))
            await cache.ensure(self.cell_url, ticket)
            with timed(step):
                await check_out(cache, self.folder / "checkout", Supply(ticket, None))


async def measure(folder, commits, options):
    origin_url, leader_url, cell_url = reserve_url(), reserve_url(), reserve_url()
    context = multiprocessing.get_context("spawn")
    async with contextlib.AsyncExitStack() as stack:
        for target, *arguments in ((run_origin, origin_url), (run_cell, cell_url, leader_url)):
            process = context.Process(target=target, args=(folder, *arguments))
            process.start()
            stack.callback(process.terminate)
        processes = stack.enter_context(ProcessPoolExecutor(MACHINE_PROCESSES, context))
        bench = Bench(folder, origin_url, cell_url, options.machines, processes)
        stack.push_async_callback(bench.mirror.close)
        stack.push_async_callback(bench.merger.close)
        app = one_route("/internal/packs/{tail:.*}", bench.publisher.handle)
        await stack.enter_async_context(serve(app, leader_url, Security()))
        await asyncio.sleep(3)
        await bench.start()
        size = CHAIN + SINGLES
        tickets = [await bench.run(commits[run * size : (run + 1) * size]) for run in range(options.runs)]
        if options.checkout:
            await bench.check_out(tickets[0], "first checkout")
            for ticket in [*tickets[1:], tickets[0]]:
                await bench.check_out(ticket, "next checkout")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=500_000)
    parser.add_argument("--machines", type=int, default=250, help="each keeps a copy of the repository")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--checkout", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--keep", type=Path, help="keep the generated repository here, for the next time")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        source = (options.keep or folder) / f"{options.files}-{options.runs}"
        source.mkdir(parents=True, exist_ok=True)
        commits = make_origin(source, options.files, options.runs * (CHAIN + SINGLES))
        shutil.copytree(source / "pristine.git", folder / "origin.git")
        for right in ("worker", "cluster"):
            (folder / right).write_text(right)
        uvloop.run(measure(folder, commits, options))
        subprocess.run(["du", "-sh", "origin.git", "mirror", "m0"], cwd=folder, check=True)
    print(f"{'step':64} {'count':>5} {'median s':>9} {'worst s':>9}")
    for step, values in seconds.items():
        print(f"{step:64} {len(values):5} {statistics.median(values):9.3f} {max(values):9.3f}")


if __name__ == "__main__":
    main()
