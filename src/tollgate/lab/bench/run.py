"""Plays a workload on a real cluster, then audits and scores the run."""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, Self

from aiohttp import web
from yarl import URL

from tollgate.api.client import Client
from tollgate.audit import evidence
from tollgate.audit.evidence import Evidence, Ran
from tollgate.base.config import HANG_AFTER_SECONDS, Config, Job, Queue, Repo, Security
from tollgate.base.errors import TollgateError
from tollgate.lab.bench.clock import Clock
from tollgate.lab.bench.driver import Driver
from tollgate.lab.bench.fake_job import write_script
from tollgate.lab.bench.faults import FaultPlayer, cuttable, plan_faults
from tollgate.lab.bench.figures import Result, score
from tollgate.lab.bench.network import HUB, Network
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.usage import UsageMeter
from tollgate.lab.workloads.workload import Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.layout import Wiring
from tollgate.local.manifest import Shape
from tollgate.runtime.net import serve

WORKERS_PER_MACHINE = 12
MOST_MACHINES = 250
# How long the gate has to say which machines it has.
JOIN_SECONDS = 30
# Larger pools get a process for each machine, not for each worker.
MOST_SINGLE_WORKERS = 64

Note = Callable[[str], None]


@dataclass(frozen=True, kw_only=True)
class Target:
    """A gate that is running, as its users reach it."""

    urls: Sequence[str]
    token: str
    tls_ca: str | None
    origin: str
    # The fake job's `command`: the file or URL at which its workers look for the script.
    script: str


@dataclass(frozen=True, kw_only=True)
class Watcher:
    """Is told of a run as it goes."""

    note: Note = lambda text: None
    progress: Note = lambda text: None


def default_shape(workload: Workload, store: Literal["sqlite", "etcd"] | None = None) -> Shape:
    workers = workload.header.workers
    targets = {fault.target for fault in workload.outages}
    per_machine = max(min(WORKERS_PER_MACHINE, workers // 4), -(-workers // MOST_MACHINES))
    return Shape(
        coordinators=3,
        store=store or ("etcd" if "store" in targets else "sqlite"),
        workers=workers,
        workers_per_machine=per_machine,
        nodes_per_process=1 if "worker" in targets or workers <= MOST_SINGLE_WORKERS else per_machine,
    )


@contextlib.contextmanager
def work_folder(keep: Path | None) -> Iterator[Path]:
    if keep is None:
        # A git process may outlive the cluster and write here, which must not cost the run its figures.
        with tempfile.TemporaryDirectory(prefix="tollgate-bench-", ignore_cleanup_errors=True) as folder:
            yield Path(folder)
        return
    if keep.exists() and any(keep.iterdir()):
        raise TollgateError(f"{keep} is not empty: give --out a new folder")
    keep.mkdir(parents=True, exist_ok=True)
    yield keep.resolve()


class Run:
    """One play of a workload against `target`. Its evidence is saved in `folder`."""

    def __init__(self, repository: Repository, target: Target, folder: Path, watcher: Watcher) -> None:
        self._repository = repository
        self._workload = repository.workload
        self._target = target
        self._folder = folder
        self._watcher = watcher
        self.driver = Driver(repository, target.origin, target.urls, self._connect, watcher.note)

    def _connect(self, urls: Sequence[str], patience: float) -> Client:
        return Client(urls, self._target.token, self._target.tls_ca, patience)

    async def play(self, clock: Clock, beside: Coroutine[Any, Any, None] | None = None) -> None:
        async with self._connect(self._target.urls, JOIN_SECONDS) as client:
            machines = [machine["name"] for machine in (await client.get("/v1/machines"))["machines"]]
        script = write_script(self._workload, clock.speed, clock.began_at, machines)
        try:
            async with _publishing(script, self._target.script), _in_background(self._show_progress(clock)):
                await self.driver.play(clock, beside)
        finally:
            await self.driver.close()
            evidence.write_lines(self._folder / evidence.EVENTS, self.driver.events)
            evidence.write_lines(self._folder / evidence.CLIENTS, self.driver.exchanges)

    def judge(
        self,
        origin: str,
        speed: float,
        ran: list[Ran],
        outages: Sequence[tuple[float, float]] = (),
    ) -> Result:
        self._watcher.progress("auditing")
        with tempfile.TemporaryDirectory(prefix="tollgate-audit-") as scratch:
            git = evidence.copy_origin(origin, Path(scratch))
            git.run("bundle", "create", "--quiet", str(self._folder / evidence.ORIGIN), "--all")
            main = evidence.tip(git, "main")
            seen = Evidence(self.driver.events, git, main, main, self.driver.exchanges, ran)
            return score(self._workload, speed, self.driver, seen, outages)

    async def _show_progress(self, clock: Clock) -> None:
        while True:
            if status := self.driver.status:
                sent, workers = len(self.driver.ids), status["workers"]
                self._watcher.progress(
                    f"minute {clock.now() / 60:.0f}: {sent} of {len(self._workload.approvals)} approved, "
                    f"{status['queued']} queued, {workers['busy']} of {workers['live']} workers busy"
                    + (f", paused: {status['paused']}" if status["paused"] else "")
                )
            await asyncio.sleep(2)


async def play_on_running(
    workload: Workload, speed: float, target: Target, folder: Path, watcher: Watcher
) -> Result:
    """Faults that strike processes are left to the cluster's operator."""
    async with Client(target.urls, target.token, target.tls_ca) as client:
        if (await client.get("/v1/status"))["queued"]:
            raise TollgateError("this gate has changes queued: bench needs one of its own")
    with tempfile.TemporaryDirectory(prefix="tollgate-authors-") as scratch:
        watcher.progress("building the repository")
        repository = Repository(Path(scratch), workload)
        repository.require_fresh(target.origin)
        run = Run(repository, target, folder, watcher)
        await run.play(Clock(speed))
    return run.judge(target.origin, speed, [])


class LocalBench:
    """A new local cluster for one workload. It runs inside `async with`."""

    def __init__(
        self,
        workload: Workload,
        speed: float,
        shape: Shape,
        queue: Queue,
        folder: Path,
        watcher: Watcher,
        merge_method: Literal["merge", "squash"] = "merge",
        job: Job | None = None,
        security: Security | None = None,
        *,
        runs_all_tests: bool = False,
        is_lean: bool = False,
    ) -> None:
        plan = plan_faults(workload, shape)
        network = Network(names) if (names := cuttable(plan)) else None
        self._speed = speed
        self._folder = folder
        self._watcher = watcher
        watcher.progress("building the repository")
        self._repository = Repository(folder / "authors.git", workload, is_lean=is_lean)
        self.origin = folder / "origin.git"
        self._repository.make_origin(self.origin)
        self._script = str(folder / "script.json")
        job = job or fake_job(workload.header, self._script, speed, runs_all_tests=runs_all_tests)
        repo = Repo(url=str(self.origin), merge_method=merge_method)
        config = Config(repo=repo, jobs=(job,), queue=queue, security=security or Security())
        wiring = Wiring(hub=HUB, hosts=network.hosts, launchers=network.launchers) if network else Wiring()
        self.cluster = LocalCluster.create(folder / "cluster", config, shape, self.origin, wiring)
        self._ran: list[Ran] = []
        self._faults = FaultPlayer(self.cluster, plan, network, self._collect_logs, watcher.note)
        self.start_seconds = 0.0

    async def __aenter__(self) -> Self:
        began = time.monotonic()
        try:
            await self.cluster.up(self._watcher.progress)
        except BaseException:
            await self.cluster.down()
            raise
        self.start_seconds = time.monotonic() - began
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.cluster.down()

    async def play(
        self,
        meddle: Callable[[Driver], Coroutine[Any, Any, None]] | None = None,
        *,
        waits_for_probes: bool = True,
    ) -> Result:
        """`meddle` runs in place of the workload's faults, for those that must strike at an exact step."""
        gate = self.cluster.manifest
        target = Target(urls=gate.api, token=gate.token, tls_ca=None, origin=gate.origin, script=self._script)
        run, meter = Run(self._repository, target, self._folder, self._watcher), UsageMeter(self.cluster)
        run.driver.waits_for_probes = waits_for_probes
        async with _in_background(meter.watch()):
            clock = Clock(self._speed)
            await run.play(clock, meddle(run.driver) if meddle else self._faults.play(clock))
        usage = meter.totals()
        self._collect_logs(self.cluster.folder / "nodes")
        ran = list(dict.fromkeys(self._ran))
        (self._folder / evidence.WORKERS).mkdir()
        evidence.write_lines(self._folder / evidence.WORKERS / "ran.jsonl", ran)
        result = run.judge(str(self.origin), self._speed, ran, self._faults.outages)
        result.timings.roles, result.timings.start_seconds = usage, round(self.start_seconds, 1)
        return result

    def _collect_logs(self, folder: Path) -> None:
        self._ran += evidence.read_ran([folder])


def fake_job(header: Header, script: str, speed: float, *, runs_all_tests: bool = False) -> Job:
    return Job(
        runner="fake",
        command=script,
        shards=header.shards,
        timeout_seconds=header.timeout_seconds,
        hang_after_seconds=HANG_AFTER_SECONDS / speed,
        runs_all_tests=runs_all_tests,
        runs_named_tests=bool(header.rerun_minutes) or None,
    )


@contextlib.asynccontextmanager
async def _publishing(script: bytes, location: str) -> AsyncIterator[None]:
    if not location.startswith("http://"):
        Path(location).write_bytes(script)
        yield
        return

    async def send(_: web.Request) -> web.Response:
        return web.Response(body=script, content_type="application/json")

    app = web.Application()
    app.router.add_get(URL(location).path, send)
    async with serve(app, location, Security(allow_plain=True)):
        yield


@contextlib.asynccontextmanager
async def _in_background(work: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    task = asyncio.create_task(work)
    try:
        yield
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
