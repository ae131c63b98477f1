"""Three real store members on loopback, with their disks and the links between them in the test's hands."""

import asyncio
import contextlib
import itertools
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

import msgspec
import psutil
from yarl import URL

from tollgate.base.config import Cluster, Config, Job, Repo, Security
from tollgate.local.ports import reserve_url
from tollgate.local.processes import GONE
from tollgate.runtime.tokens import create_tokens
from tollgate.store.etcd import Members
from tollgate.store.guard.peers import survey
from tollgate.store.guard.rules import Report
from tollgate.store.interface import Store, StoreUnavailable, Term

NAMES = ("a", "b", "c")


def config_with(cluster: Cluster, security: Security | None = None) -> Config:
    return Config(
        repo=Repo(url="unused"), jobs=(Job(command="true"),), cluster=cluster, security=security or Security()
    )


async def eventually(check: Callable[[], Awaitable], seconds: float = 90):
    """The first true result of `check`."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(StoreUnavailable):
            if result := await check():
                return result
        await asyncio.sleep(0.05)
    raise TimeoutError(f"nothing came of {check.__qualname__} in {seconds} s")


async def lead(store: Store, name: str = "first") -> Term:
    return await eventually(lambda: store.campaign(name, f"http://{name}"))


async def read_all(store: Store) -> list[bytes]:
    records, after = [], 0
    while page := await store.read(after, 1000):
        records += [record for _, record in page]
        after = page[-1][0]
    return records


class Writer:
    """Appends numbered records, and repeats each until it is acknowledged, as a coordinator does."""

    def __init__(self, store: Store, term: Term) -> None:
        self.store, self.term = store, term
        self.acknowledged: list[bytes] = []

    async def write(self, count: int = 1) -> None:
        async def once() -> bool:
            index = len(self.acknowledged) + 1
            await self.store.append(self.term, index, [record := b"record %d" % index])
            self.acknowledged.append(record)
            return True

        for _ in range(count):
            await eventually(once)

    async def check(self) -> None:
        stored = await eventually(lambda: read_all(self.store))
        assert stored[: len(self.acknowledged)] == self.acknowledged


class Links:
    """A proxy for each ordered pair of members. Bytes in a cut direction wait, as TCP's do."""

    def __init__(self, urls: dict[str, str]) -> None:
        self._urls = urls
        self.via = {pair: reserve_url() for pair in itertools.permutations(urls, 2)}
        self._flowing = {pair: asyncio.Event() for pair in self.via}
        self._servers: list[asyncio.Server] = []
        self._copies: set[asyncio.Task] = set()
        self.refused: set[tuple[str, str]] = set()
        self.heal()

    async def open(self) -> None:
        for pair, url in self.via.items():
            serve = lambda reader, writer, pair=pair: self._carry(*pair, reader, writer)  # noqa: E731
            self._servers.append(await asyncio.start_server(serve, "127.0.0.1", URL(url).port))

    def cut(self, sender: str, receiver: str) -> None:
        self._flowing[sender, receiver].clear()

    def isolate(self, name: str) -> None:
        for pair in self.via:
            if name in pair:
                self.cut(*pair)

    def heal(self) -> None:
        self.refused.clear()
        for event in self._flowing.values():
            event.set()

    async def close(self) -> None:
        for server in self._servers:
            server.close()
        for task in self._copies:
            task.cancel()
        await asyncio.gather(*self._copies, return_exceptions=True)

    async def _carry(self, caller: str, called: str, reader, writer) -> None:
        async def copy(source, sink, flowing: asyncio.Event) -> None:
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while True:
                    data = await source.read(2**18)
                    await flowing.wait()
                    if not data or sink.is_closing():
                        return
                    sink.write(data)
                    await sink.drain()

        try:
            if (caller, called) in self.refused:
                raise ConnectionRefusedError
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", URL(self._urls[called]).port)
        except OSError:
            writer.close()
            return
        for way in (
            copy(reader, far_writer, self._flowing[caller, called]),
            copy(far_reader, writer, self._flowing[called, caller]),
        ):
            self._copies.add(task := asyncio.create_task(way))
            task.add_done_callback(self._copies.discard)


class Trio:
    """Members always start with --init, as a careless service file would have it."""

    def __init__(self, folder: Path, proxied: bool = False, tls: dict | None = None, **cluster) -> None:
        self.folder = folder
        create_tokens(folder / "tokens")
        urls = {name: reserve_url(scheme="https" if tls else "http") for name in NAMES}
        security = Security(tokens_dir=str(folder / "tokens"), **(tls or {}))
        self.config = config_with(Cluster(stores=urls, **cluster), security)
        self.config_file = folder / "tollgate.toml"
        self.config_file.write_bytes(msgspec.toml.encode(self.config))
        self.links = Links(urls if proxied else {})
        self.guards: dict[str, subprocess.Popen] = {}
        for name in NAMES:
            seen = {other: self.links.via.get((name, other), url) for other, url in urls.items()}
            config = config_with(Cluster(stores=seen, **cluster), security)
            (folder / f"{name}.toml").write_bytes(msgspec.toml.encode(config))

    def start(self, *names: str, init: bool = True) -> None:
        for name in names:
            flags = ["--config", self.folder / f"{name}.toml", "--name", name, "--dir", self.folder / name]
            with (self.folder / f"{name}.log").open("ab") as log:
                command = [sys.executable, "-m", "tollgate", "store", *flags, *["--init"] * init]
                self.guards[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def etcds(self, name: str) -> list[psutil.Process]:
        guard = self.guards[name]
        assert guard.poll() is None, f"the guard of {name} ended with status {guard.returncode}"
        return psutil.Process(guard.pid).children()

    async def kill(self, *names: str) -> None:
        """SIGKILL to the guards alone. Returns once their etcds have died of it."""
        etcds = [etcd for name in names for etcd in self.etcds(name)]
        for name in names:
            self.guards[name].kill()
        for name in names:
            self.guards.pop(name).wait()

        async def all_dead() -> bool:
            return not any(map(is_alive, etcds))

        await eventually(all_dead)

    def send(self, name: str, number: signal.Signals) -> None:
        for process in (self.guards[name], *self.etcds(name)):
            with contextlib.suppress(*GONE):
                process.send_signal(number)

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.folder / name)

    def keep_disk(self, name: str) -> None:
        """Copies a stopped member's directory."""
        shutil.rmtree(self.folder / f"{name}.old", ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", name, f"{name}.old"], cwd=self.folder, check=True)

    async def copy_disk(self, name: str) -> None:
        """Of a running member, which is stopped for it."""
        await self.kill(name)
        self.keep_disk(name)
        self.start(name)
        await self.ready()

    def put_back_disk(self, name: str) -> None:
        self.wipe(name)
        (self.folder / f"{name}.old").rename(self.folder / name)

    async def reports(self) -> dict[str, Report]:
        members = Members(self.config.cluster.stores, self.config.security)
        try:
            found = await survey(members, [name for name in NAMES if name in self.guards])
        finally:
            await members.close()
        return {name: report for name, report in found.items() if isinstance(report, Report)}

    async def says(self, name: str, text: str) -> None:
        async def said() -> bool:
            report = (await self.reports()).get(name)
            return report is not None and text in report.summary

        await eventually(said)

    async def ready(self, seconds: float = 90) -> str:
        """Waits until all three are in the quorum. Returns etcd's leader."""

        async def leader() -> str | None:
            reports = await self.reports()
            if all(name in reports and reports[name].quorum for name in NAMES):
                return next((name for name, report in reports.items() if report.leads), None)
            return None

        return await eventually(leader, seconds)


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except GONE:
        return False


@contextlib.asynccontextmanager
async def running(trio: Trio, start: bool = True) -> AsyncIterator[Trio]:
    try:
        await trio.links.open()
        if start:
            trio.start(*NAMES)
            await trio.ready()
        yield trio
    finally:
        await trio.kill(*[name for name, guard in trio.guards.items() if guard.poll() is None])
        await trio.links.close()
        # etcd reserves 128 MB for each member's log.
        for data in trio.folder.glob("*/etcd*"):
            shutil.rmtree(data)
