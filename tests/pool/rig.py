"""Real cell and worker processes under a real Pool. The test plays the coordinator."""

import asyncio
import contextlib
import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import psutil
from aiohttp import web
from msgspec.structs import replace

from tests.pool.listener import Recorder
from tests.pool.pids import NAME_SELF, pids_in
from tollgate.base.config import Cluster, Config, Job, Repo, Security
from tollgate.core.effects import Dispatch
from tollgate.local.ports import reserve_url
from tollgate.local.processes import GONE
from tollgate.packs.format import FRAME, VERSION
from tollgate.packs.ticket import Ticket
from tollgate.pool.pool import Pool
from tollgate.runtime.net import client_session, serve
from tollgate.runtime.tokens import Tokens
from tollgate.worker.shard import BEYOND_ANY_BUILD

LEASE = 5.0
# Waits for `Rig.end`, in a child of the shell, and notes that child's pid.
HELD_JOB = f"""
echo "build $TOLLGATE_BUILD shard $TOLLGATE_SHARD"
at={{marks}}/$((TOLLGATE_BUILD % {BEYOND_ANY_BUILD})).$TOLLGATE_SHARD
sh -c '{NAME_SELF} >> "$0.pids"; until [ -s "$0.status" ]; do sleep 0.1; done' "$at"
echo "the end"
exit $(cat "$at.status")
"""


async def until(condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError("it did not happen in time")
        await asyncio.sleep(0.02)
    return value


def alive(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except GONE:
        return False


def make_pack(folder):
    """A tree of one file, a commit of it, and the frame that holds them."""

    def git(*arguments, text=""):
        command = ["git", f"--git-dir={folder}", *arguments]
        return subprocess.run(command, input=text, text=True, capture_output=True, check=True).stdout.strip()

    git("init", "--bare")
    blob = git("hash-object", "-w", "--stdin", text="hello\n")
    tree = git("mktree", text=f"100644 blob {blob}\tgreeting\n")
    base = git("-c", "user.name=Ada", "-c", "user.email=ada@example.com", "commit-tree", tree, text="Greet")
    name = git("pack-objects", str(folder / "one"), text=f"{base}\n{tree}\n{blob}\n")
    idx, pack = ((folder / f"one-{name}.{kind}").read_bytes() for kind in ("idx", "pack"))
    return tree, base, FRAME.pack(VERSION, len(idx), len(pack)) + idx + pack


class Rig:
    def __init__(self, folder: Path):
        self.folder = folder
        self.marks = folder / "marks"
        self.marks.mkdir()
        (folder / "tokens").mkdir()
        for right in ("worker", "cluster"):
            (folder / "tokens" / right).write_text(f"secret-{right}\n")
        self.tokens = Tokens(folder / "tokens")
        self.tree, self.base, self._frame = make_pack(folder / "objects.git")
        self.heard = Recorder()
        self.url = reserve_url()
        self.packs_flow = asyncio.Event()
        self.packs_flow.set()
        self.processes = {}
        self.epoch = 0
        self._commands = {}
        self._term = None
        self._stack = contextlib.AsyncExitStack()

    async def up(self, *, cells=1, machines=1, each=2, shards=2, cluster=None, **job):
        job = {"command": HELD_JOB.format(marks=self.marks), "shards": shards} | job
        self.cells = {f"cell{number}": reserve_url() for number in range(cells)}
        self.config = Config(
            repo=Repo(url="unused"),
            jobs=(Job(**job),),
            cluster=Cluster(
                coordinators={"leader": self.url},
                cells=self.cells,
                worker_lease_seconds=LEASE,
                **(cluster or {}),
            ),
            security=Security(tokens_dir=str(self.folder / "tokens")),
        )
        (self.folder / "gate.toml").write_bytes(msgspec.toml.encode(self.config))
        self.session = await self._stack.enter_async_context(client_session())
        app = web.Application()
        app.router.add_get("/internal/packs/trees/{tree}", self._serve_pack)
        await self._stack.enter_async_context(serve(app, self.url, Security()))
        for name in self.cells:
            self.start(name, "cell", "--config", self.folder / "gate.toml", "--dir", self.folder / name)
        for machine in range(machines):
            for worker in range(each):
                self.start_worker(f"m{machine}-{worker}", f"m{machine}")
        await self.lead()
        await until(lambda: self.pool.live == machines * each)

    async def _serve_pack(self, _):
        await self.packs_flow.wait()
        return web.Response(body=self._frame)

    def start_worker(self, name, machine, *more):
        where = ("--cell", ",".join(self.cells.values()), "--tokens-dir", self.folder / "tokens")
        self.start(name, "worker", *where, "--machine", machine, "--dir", self.folder / machine, *more)

    def start_machine(self, machine, count, *more):
        self.start_worker(machine, machine, "--count", count, *more)

    def start(self, name, *arguments):
        arguments = self._commands[name] = arguments or self._commands[name]
        with (self.folder / f"{name}.log").open("ab") as log:
            named = [] if "--count" in arguments else ["--name", name]
            command = [sys.executable, "-m", "tollgate", *map(str, arguments), *named]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def pause(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    async def lead(self, *adopt, cells=None):
        """Starts the next term. `cells` overrides the addresses at which this leader dials them."""
        await self.resign()
        self.epoch += 1
        config = replace(self.config, cluster=replace(self.config.cluster, cells=self.cells | (cells or {})))
        self.pool = Pool(config, self.tokens, self.session, self.epoch, self.url, self.heard)
        self.pool.adopt(map(self.heard.record, adopt))
        self._term = asyncio.create_task(self.pool.run())

    async def resign(self):
        if term := self._term:
            self._term = None
            term.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await term

    def dispatch(self, build, planned_at=0.0):
        order = Dispatch(build, self.tree, self.config.shards, attempt=1, priority=build)
        ticket = Ticket(self.tree, root=self.tree, stream="0", length=0, base=self.base)
        self.pool.dispatch(order, replace(ticket, planned_at=planned_at))

    async def run(self, *builds):
        """Returns once every shard's job is running."""
        for build in builds:
            self.dispatch(build)
        await until(lambda: all(len(self.pids(build)) == self.config.shards for build in builds))
        await until(lambda: self.heard.started.keys() >= set(builds))

    def pids(self, build, shard="*"):
        files = self.marks.glob(f"{build}.{shard}.pids")
        return [pid for file in files for pid in pids_in(file)]

    def end(self, build, shard=None, status=0):
        for each in range(self.config.shards) if shard is None else [shard]:
            (self.marks / f"{build}.{each}.status").write_text(str(status))

    async def expect_pass(self, *builds):
        """Lets them end. Each shard must have run once."""
        for build in builds:
            self.end(build)
        passed = ["passed"] * self.config.shards
        await until(
            lambda: self.heard.lost.keys() & builds or all(self.heard.outcomes(b) == passed for b in builds)
        )
        assert not self.heard.lost.keys() & builds, self.heard.lost
        for build in builds:
            assert len(self.pids(build)) == self.config.shards
            self.pool.release(build)
        await until(lambda: self.pool.busy == 0)

    def worker(self, build, shard=0):
        return self.heard.started[build][shard].worker

    def cell_of(self, build):
        machine = self.heard.started[build][0].machine
        return next(each.cell for each in self.pool.summary() if each.name == machine)

    async def log(self, build, shard=0, offset=0):
        return await self.pool.read_log(build, shard, self.worker(build, shard), offset)

    def histories(self):
        files = self.folder.glob("m*/*/ran.jsonl")
        return {file.parent.name: list(map(json.loads, file.read_text().splitlines())) for file in files}

    async def down(self):
        self.packs_flow.set()
        try:
            await self.resign()
        finally:
            for process in self.processes.values():
                process.kill()
                process.wait()
            await self._stack.aclose()
        await until(lambda: not any(map(alive, self.pids("*"))))
        for name in self.processes:
            assert "Traceback" not in (log := (self.folder / f"{name}.log").read_text()), log
