"""What a large pool costs, on real cells. Each command prints one line of JSON.

`idle` runs real workers, and counts the processor time of their heartbeats. It can run another release.
`churn` runs the leader's pool over machines that accept every order at once, and then changes the leader.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from pathlib import Path

import click
import msgspec
import psutil
import uvloop
from aiohttp import web
from msgspec.structs import replace

from tollgate.base.config import Cluster, Config, Job, Repo, Security
from tollgate.cli.output import print_json
from tollgate.coordinator.main import NEVER
from tollgate.core.effects import Dispatch
from tollgate.core.health.hangs import UNLEARNT, HangLimit
from tollgate.core.model import Build, Seat
from tollgate.local.ports import reserve_url
from tollgate.packs.ticket import Ticket
from tollgate.pool.pool import Pool
from tollgate.protocol.connection import Connection, greet_cell
from tollgate.protocol.messages import MACHINE_PATH, Ailing, Forward, Report, Start, WorkerCommand
from tollgate.runtime.net import client_session, serve
from tollgate.runtime.process import log_to_stderr
from tollgate.runtime.tasks import all_of
from tollgate.runtime.tokens import Tokens

SHARDS = 4
BUSY_SHARE = 0.9
SETTLE_SECONDS = 5.0
OWN = str(Path(sys.executable).with_name("tollgate"))


class Site:
    """Cells, and any other processes of `program`, in a folder of their own."""

    def __init__(self, folder: Path, program: str, cells: int) -> None:
        self.folder, self._program = folder, program
        self.processes: list[psutil.Popen] = []
        (folder / "tokens").mkdir()
        for right in ("worker", "cluster"):
            (folder / "tokens" / right).write_text(f"{right}-{time.time_ns()}\n")
        self.config = Config(
            repo=Repo(url="unused"),
            jobs=(Job(command="true", shards=SHARDS),),
            cluster=Cluster(
                coordinators={"leader": reserve_url()}, cells={f"c{n}": reserve_url() for n in range(cells)}
            ),
            security=Security(tokens_dir=str(folder / "tokens")),
        )
        (folder / "gate.toml").write_bytes(msgspec.toml.encode(self.config))
        for name in self.config.cluster.cells:
            self.start("cell", f"--config={folder}/gate.toml", f"--name={name}", f"--dir={folder / name}")

    def start(self, *arguments: str) -> None:
        self.processes.append(psutil.Popen([self._program, *arguments], stderr=subprocess.DEVNULL))


@contextlib.contextmanager
def site_of(program: str, cells: int) -> Iterator[Site]:
    with tempfile.TemporaryDirectory(prefix="fleet-") as folder:
        site = Site(Path(folder), program, cells)
        try:
            yield site
        finally:
            for process in (everyone := family(site.processes)):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            psutil.wait_procs(everyone, SETTLE_SECONDS)


def family(processes: Sequence[psutil.Process]) -> list[psutil.Process]:
    return [each for process in processes for each in (process, *process.children())]


def processor_seconds(processes: Sequence[psutil.Process]) -> float:
    """Of their main threads. The usual counters tick too coarsely for a process that hardly runs."""
    return sum(int(Path(f"/proc/{each.pid}/schedstat").read_text().split()[0]) for each in processes) / 1e9


class Listener:
    """No job ends here, so it has only the rest of `PoolListener`."""

    def __init__(self) -> None:
        self.running: dict[int, Build] = {}
        self.dispatched_at: dict[int, float] = {}
        self.waits: list[float] = []
        self.lost = 0

    def pool_lacks(self, *_: object) -> None:
        pass

    def pool_changed(self, *_: object) -> None:
        pass

    def build_started(self, build: int, seats: Sequence[Seat]) -> bool:
        self.waits.append(time.monotonic() - self.dispatched_at.pop(build))
        self.running[build] = Build(
            id=build, kind="chain", candidate=build, change=build, base="", base_depth=0, job="",
            shards=SHARDS, planned_at=0, state="running", seats=tuple(seats),
        )  # fmt: skip
        return True

    def move_shard(self, *_: object) -> bool:
        return False

    def build_lost(self, *_: object) -> None:
        self.lost += 1

    def changes_in(self, build: int) -> set[int]:
        return {build}

    def hang_limit(self, job: object) -> HangLimit:
        return UNLEARNT


@contextlib.asynccontextmanager
async def leading(config: Config, epoch: int, listener: Listener) -> AsyncIterator[Pool]:
    tokens, url = Tokens(config.security.tokens_dir), config.cluster.coordinators["leader"]
    # Cells ail unless the leader's address answers.
    answering = serve(web.Application(), url, config.security)
    async with answering, client_session() as session, asyncio.TaskGroup() as tasks:
        pool = Pool(config, tokens, session, epoch, url, listener)  # type: ignore[arg-type]
        pool.adopt(listener.running.values())
        term = tasks.create_task(pool.run())
        yield pool
        term.cancel()


async def until(condition: Callable[[], object]) -> float:
    """Returns the most processor time that the event loop spent between two looks."""
    longest = 0.0
    async with asyncio.timeout(600):
        while not condition():
            before = time.thread_time()
            await asyncio.sleep(0.001)
            longest = max(longest, time.thread_time() - before)
    return round(longest, 3)


@click.group(help=__doc__)
def main() -> None:
    log_to_stderr(level=40)
    # As in a coordinator.
    gc.set_threshold(*gc.get_threshold()[:2], NEVER)


@main.command()
@click.option("--machines", default=20)
@click.option("--count", default=1500, help="Nodes on each machine.")
@click.option("--nodes-per-process", default=500)
@click.option("--cells", default=20)
@click.option("--seconds", default=60.0)
@click.option("--program", default=OWN, help="The `tollgate` that runs the cells and workers.")
def idle(machines: int, count: int, nodes_per_process: int, cells: int, seconds: float, program: str) -> None:
    async def measure(site: Site) -> None:
        async with leading(site.config, 1, Listener()) as pool:
            await until(lambda: pool.live == machines * count)
            await asyncio.sleep(SETTLE_SECONDS)
            roles = {"cell_cores": site.processes[:cells], "worker_cores": family(site.processes[cells:])}
            before = {role: processor_seconds(processes) for role, processes in roles.items()}
            await asyncio.sleep(seconds)
            cores = {
                role: round((processor_seconds(roles[role]) - before[role]) / seconds, 4) for role in roles
            }
            print_json({"nodes": pool.live, **cores})

    with site_of(program, cells) as site:
        for machine in range(machines):
            site.start(
                *("worker", f"--machine=m{machine}", f"--dir={site.folder}/m{machine}", f"--count={count}"),
                f"--nodes-per-process={nodes_per_process}",
                f"--cell={','.join(site.config.cluster.cells.values())}",
                f"--tokens-dir={site.config.security.tokens_dir}",
            )
        uvloop.run(measure(site))


async def obedient_machines(config: Config, numbers: range, count: int) -> None:
    cells, header = [*config.cluster.cells.values()], Tokens(config.security.tokens_dir).header("worker")
    messages, orders = msgspec.msgpack.Decoder(Forward | Ailing), msgspec.msgpack.Decoder(WorkerCommand)

    async def attach(machine: str, cell: str) -> None:
        url, query = cell + MACHINE_PATH, {"machine": machine}
        socket, welcome = await greet_cell(session, url, query, header, cell=cell, own=machine)
        link, serials = Connection(socket, welcome.lease_seconds), iter(range(sys.maxsize))
        blank = Report(worker="", machine=machine, boot="1", serial=0)

        def obey(message: Forward | Ailing) -> None:
            if isinstance(message, Forward):
                held = order.held if isinstance(order := orders.decode(message.command), Start) else None
                link.send(replace(blank, worker=message.worker, serial=next(serials), held=held))

        for node in range(count):
            link.send(replace(blank, worker=f"{machine}-{node}"))
        await link.run(messages.decode, obey)

    async with client_session() as session:
        await all_of(attach(f"m{number}", cells[number % len(cells)]) for number in numbers)


@main.command()
@click.option("--machines", default=1000)
@click.option("--count", default=20, help="Nodes on each machine.")
@click.option("--cells", default=20)
@click.option("--rate", default=100, help="Builds that are cancelled, and as many started, each second.")
@click.option("--seconds", default=30.0)
def churn(machines: int, count: int, cells: int, rate: int, seconds: float) -> None:
    listener, live = Listener(), deque[int]()
    builds, cells_are_up = int(BUSY_SHARE * machines * count / SHARDS), multiprocessing.Event()

    def start(pool: Pool) -> None:
        live.append(build := live[-1] + 1 if live else 1)
        listener.dispatched_at[build], tree = time.monotonic(), f"{build:040x}"
        dispatch = Dispatch(build, tree, SHARDS, attempt=1 + (build % 4 == 0), priority=build)
        pool.dispatch(dispatch, Ticket(tree, root=tree, stream="1", length=build, base=tree))

    async def replace_builds(pool: Pool) -> None:
        began = time.monotonic()
        for done in range(int(rate * seconds)):
            await asyncio.sleep(began + done / rate - time.monotonic())
            listener.running.pop(live[0], None)
            listener.dispatched_at.pop(live[0], None)
            pool.release(live.popleft())
            start(pool)

    async def measure(config: Config) -> None:
        async with leading(config, 1, listener) as pool:
            await until(lambda: all(map(pool._cells.is_up, config.cluster.cells)))
            cells_are_up.set()
            await until(lambda: pool.live == machines * count)
            for _ in range(builds):
                start(pool)
            await until(lambda: not listener.dispatched_at)
            listener.waits.clear()
            began, before = time.monotonic(), time.thread_time()
            turn = await until(asyncio.create_task(replace_builds(pool)).done)
            await until(lambda: not listener.dispatched_at)
            figures = {
                "starts_a_second": round(len(listener.waits) / (time.monotonic() - began)),
                "start_p99_seconds": round(sorted(listener.waits)[int(0.99 * len(listener.waits))], 3),
                "leader_cores": round((time.thread_time() - before) / (time.monotonic() - began), 2),
                "longest_turn_seconds": turn,
            }
        began, before = time.monotonic(), time.thread_time()
        async with leading(config, 2, listener) as heir:
            first_turn = round(time.thread_time() - before, 3)
            turn = max(first_turn, await until(lambda: heir.live == machines * count))
            figures |= {"adoption_seconds": round(time.monotonic() - began, 2), "its_longest_turn": turn}
            print_json(figures | {"adopted": heir.busy // SHARDS, "of": builds, "lost": listener.lost})

    def host(config: Config) -> None:
        cells_are_up.wait()
        uvloop.run(obedient_machines(config, range(machines), count))

    with site_of(OWN, cells) as site:
        (hosting := multiprocessing.get_context("fork").Process(target=host, args=[site.config])).start()
        try:
            uvloop.run(measure(site.config))
        finally:
            hosting.kill()


if __name__ == "__main__":
    main()
