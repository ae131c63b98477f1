"""The cluster that `up`, `down`, `bench` and the tests all drive."""

import asyncio
import hashlib
import shlex
import signal
import time
from collections.abc import Callable, Iterable
from importlib.metadata import version
from pathlib import Path
from typing import Self

import msgspec
import psutil
from msgspec.structs import replace
from yarl import URL

from tollgate.api.client import ApiError, Client, NoAnswer
from tollgate.base.config import CONFIG_FILE, SQLITE_FILE, Config, load_config
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.local import layout, processes
from tollgate.local.config_file import save_config
from tollgate.local.layout import Wiring
from tollgate.local.manifest import Manifest, Node, Role, Shape
from tollgate.local.ports import reserve_ports
from tollgate.runtime.git_auth import shown_url
from tollgate.runtime.tokens import Right, Tokens, create_tokens

# `up` gives up after this long without any sign of progress.
STALL_SECONDS = 120.0
# How many taken ports one `up` replaces.
MOST_MOVES = 10
LOOPBACK = Wiring()
VERSION = version("tollgate")

Report = Callable[[str], None]


class BranchTaken(TollgateError):
    """Another gate holds the branch."""


class NodeStopped(TollgateError):
    def __init__(self, node: Node) -> None:
        super().__init__(f"{node.name} stopped: {processes.last_words(node)} (see {node.log})")
        self.node = node


class LocalCluster:
    def __init__(self, folder: Path, manifest: Manifest, wiring: Wiring = LOOPBACK) -> None:
        self.folder = folder
        self.manifest = manifest
        self._wiring = wiring
        self._starting = asyncio.Lock()
        # Whether to take the branch from another gate, if one holds it.
        self.takes_over = False

    @classmethod
    def create(
        cls, folder: Path, config: Config, shape: Shape, serve: Path | None = None, wiring: Wiring = LOOPBACK
    ) -> Self:
        """Writes a cluster's files, and starts nothing. With `serve`, that bare repository is the origin."""
        folder = folder.resolve()
        (folder / "logs").mkdir(parents=True, exist_ok=True)
        nodes = layout.plan(folder, shape, wiring, _scheme(config), serve.resolve() if serve else None)
        if serve:
            config = replace(config, repo=replace(config.repo, url=f"{nodes[0].url}/{serve.name}"))
        if wiring != LOOPBACK:
            config = replace(config, security=replace(config.security, allow_plain=True))
        manifest = Manifest(
            api=[], token="", origin="", branch="", folder=str(folder), shape=shape, nodes=nodes
        )
        cluster = cls(folder, manifest, wiring)
        cluster._write_config(config)
        return cluster

    @classmethod
    def open(cls, folder: Path) -> Self:
        folder = folder.resolve()
        manifest = Manifest.read(folder)
        if manifest.folder != str(folder):
            raise TollgateError(f"{folder} was moved or copied from {manifest.folder}, and only runs there")
        return cls(folder, manifest)

    async def __aenter__(self) -> Self:
        try:
            await self.up()
        except BaseException:
            await self.down()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.down()

    @property
    def config(self) -> Config:
        return load_config(self.folder / CONFIG_FILE)

    def nodes(self, role: Role | None = None) -> list[Node]:
        return [node for node in self.manifest.nodes if role in (None, node.role)]

    def node(self, name: str) -> Node:
        return {node.name: node for node in self.manifest.nodes}[name]

    def process(self, node: Node) -> psutil.Process | None:
        return processes.find(node)

    def token(self, right: Right) -> str:
        return Tokens(self.folder / "tokens").own(right)

    def client(self, right: Right = "admin", patience: float = 20) -> Client:
        return Client(self.manifest.api, self.token(right), self.manifest.tls_ca, patience)

    async def leader(self, patience: float = 60) -> Node:
        deadline = time.monotonic() + patience
        async with self.client(patience=patience) as client:
            while not (name := (await client.get("/v1/status"))["leader"]):
                if time.monotonic() > deadline:
                    raise Unavailable("no coordinator leads")
                await asyncio.sleep(0.05)
        return self.node(name)

    async def configure(self, config: Config, shape: Shape | None = None) -> None:
        """Takes on new settings, and stops the nodes that they drop. `up` restarts those that they affect."""
        shape = shape or self.manifest.shape
        if shape.store != self.manifest.shape.store:
            raise TollgateError(
                f"the data in {self.folder} is in {self.manifest.shape.store}: use a new --dir"
            )
        # The URL may hold a password, which may be changed.
        if shown_url(config.repo.url) != shown_url(self.manifest.origin):
            raise TollgateError(f"{self.folder} is the gate of another origin: use a new --dir")
        if config.repo.branch != self.manifest.branch:
            raise TollgateError(
                f"{self.folder} is the gate of the branch {self.manifest.branch}: use a new --dir"
            )
        if not self.manifest.api[0].startswith(f"{_scheme(config)}:"):
            raise TollgateError(f"TLS can't be turned on or off in {self.folder}: use a new --dir")
        if shape != self.manifest.shape:
            old = {_identity(node): node for node in self.manifest.nodes}
            planned = self.nodes("git") + layout.plan(self.folder, shape, self._wiring, _scheme(config), None)
            nodes = [old.pop(_identity(node), node) for node in planned]
            await self.stop(old.values())
            self.manifest.nodes, self.manifest.shape = nodes, shape
        self._write_config(config)

    async def up(self, report: Report = lambda text: None) -> None:
        """Starts what is not running, and restarts, one coordinator at a time, what runs on old settings.

        Any program may take a port before the node that it was chosen for listens. Nobody knows the address
        of a new node yet, so that node moves.
        """
        new = [node for node in self.manifest.nodes if node.pid is None or not self.manifest.formed]
        for moves_left in reversed(range(MOST_MOVES + 1)):
            try:
                await self._start_and_refresh(report)
                return
            except NodeStopped as error:
                if not (moves_left and error.node in new and processes.found_its_port_taken(error.node)):
                    raise
                report(f"another program took the port of {error.node.name}")
                await self._stop_in_order(new)
                self._move(error.node)

    async def _start_and_refresh(self, report: Report) -> None:
        config = self.config
        self._write_manifest(config)
        await self.start(self.manifest.nodes)
        hosts = self._hosts(self.manifest.nodes).values()
        stale = [hosted[0] for hosted in hosts if hosted[0].settings != self._settings(config, hosted)]
        singly = [[node] for node in stale if node.role != "worker"]
        for batch in filter(None, [*singly, [node for node in stale if node.role == "worker"]]):
            await self.wait_ready(report, workers=0)
            report(f"restarting {batch[0].name} on the new settings")
            await self.stop(batch)
            await self.start(batch)
        await self.wait_ready(report)

    def _move(self, node: Node) -> None:
        config, port = self.config, reserve_ports()
        node.url = str(URL(str(node.url)).with_port(port))
        if node.role == "git":
            config = replace(config, repo=replace(config.repo, url=str(URL(config.repo.url).with_port(port))))
        self._write_config(config)

    async def down(self) -> None:
        await self._stop_in_order(self.manifest.nodes)
        self.manifest.stopped = True
        self.manifest.write(self.folder)

    async def _stop_in_order(self, nodes: list[Node]) -> None:
        # In this order, the leader can resign, and does not take the workers' going for a fault.
        order: tuple[Role, ...] = ("coordinator", "worker", "cell", "store", "git")
        for role in order:
            await self.stop(node for node in nodes if node.role == role)

    async def start(self, nodes: Iterable[Node]) -> None:
        """Starts the processes of those that have none, and does not wait for them to serve."""
        async with self._starting:
            config = self.config
            hosts = [hosted for hosted in self._hosts(nodes).values() if not self.process(hosted[0])]
            if not hosts:
                return
            launches = [self._launch(config, hosted) for hosted in hosts]
            spawning = asyncio.create_task(asyncio.to_thread(processes.spawn, launches))
            try:
                await asyncio.shield(spawning)
            finally:
                # Even when cancelled: `down` finds only the processes that the manifest knows.
                for hosted, pid in zip(hosts, await spawning, strict=True):
                    born, settings = processes.birth(pid), self._settings(config, hosted)
                    for node in hosted:
                        node.pid, node.born, node.settings = pid, born, settings
                self.manifest.stopped = False
                self.manifest.write(self.folder)

    async def stop(self, nodes: Iterable[Node]) -> None:
        nodes = list(nodes)
        # On SIGTERM alone, a worker would first finish its shard.
        self.send([node for node in nodes if node.role == "worker"], signal.SIGINT)
        await processes.terminate(self._processes(nodes))

    async def kill(self, nodes: Iterable[Node]) -> None:
        """SIGKILL to the nodes' own processes, as in a crash. What they had started is left to them."""
        await processes.kill(self._processes(nodes))

    def send(self, nodes: Iterable[Node], number: int) -> None:
        processes.send(self._processes(nodes), number)

    async def wait_ready(self, report: Report = lambda text: None, workers: int | None = None) -> None:
        """Returns once every coordinator answers, one leads, and the workers have joined."""
        workers = self.manifest.shape.workers if workers is None else workers
        seen: set[str] = set()
        deadline = time.monotonic() + STALL_SECONDS
        while missing := await self._missing(workers):
            report(f"waiting for {missing}")
            if missing not in seen:
                seen.add(missing)
                deadline = time.monotonic() + STALL_SECONDS
            self._require_running()
            if time.monotonic() > deadline:
                raise TollgateError(f"gave up waiting for {missing} (see {self.folder / 'logs'})")
            await asyncio.sleep(0.1)
        if not self.manifest.formed:
            # Another program may have answered at a node's address.
            self._require_running()
            self.manifest.formed = True
            self.manifest.write(self.folder)

    def _require_running(self) -> None:
        for node, *_ in self._hosts(self.manifest.nodes).values():
            if not self.process(node):
                raise NodeStopped(node)

    async def _missing(self, workers: int) -> str | None:
        joined = 0
        for node in filter(lambda node: node.url, self.manifest.nodes):
            async with Client(
                [str(node.url)], self.manifest.token, self.manifest.tls_ca, patience=0
            ) as client:
                try:
                    if node.role != "coordinator":
                        await client.request("GET", "/healthz")
                    elif not (status := await client.get("/v1/status"))["leader"]:
                        return f"a leader: {status['paused']}"
                    elif status.get("other_gate"):
                        await self._take_over(client, status["other_gate"])
                        return "the other gate's queue"
                    else:
                        # Unlike the status, this counts the workers of drained machines.
                        machines = (await client.get("/v1/machines"))["machines"]
                        joined = sum(machine["workers"] for machine in machines if machine["cell"])
                except BranchTaken:
                    raise
                except TollgateError as error:
                    # An odd answer may come from a program that has the node's port. The node then stops.
                    return node.name if isinstance(error, NoAnswer) else f"{node.name}: {error}"
        return f"workers: {joined} of {workers} have joined" if joined < workers else None

    async def _take_over(self, client: Client, refusal: str) -> None:
        if not self.takes_over:
            command = shlex.join(["tollgate", "up", "--dir", str(self.folder), "--take-over"])
            raise BranchTaken(refusal.replace("tollgate take-over", command))
        try:
            await client.call("POST", "/v1/take-over")
        except ApiError as error:
            raise BranchTaken(str(error)) from None

    def _hosts(self, nodes: Iterable[Node]) -> dict[str, list[Node]]:
        """For each process that runs one of `nodes`, all the nodes that it runs."""
        hosts: dict[str, list[Node]] = {node.host: [] for node in nodes}
        for node in self.manifest.nodes:
            if node.host in hosts:
                hosts[node.host].append(node)
        return hosts

    def _processes(self, nodes: Iterable[Node]) -> list[psutil.Process]:
        return list(filter(None, map(self.process, {node.host: node for node in nodes}.values())))

    def _launch(self, config: Config, hosted: list[Node]) -> processes.Launch:
        arguments = layout.command(self.folder, config, hosted)
        if hosted[0].role == "store" and not self.manifest.formed:
            arguments.append("--init")
        return processes.Launch(self._wiring.launcher(hosted[0]), arguments, hosted[0].log)

    def _settings(self, config: Config, hosted: list[Node]) -> str:
        """A digest of all that the process reads when it starts."""
        reads: dict[Role, object] = {
            "coordinator": config,
            "cell": (config.cluster.cells, config.cluster.coordinators, config.security, config.retention),
            "store": (config.cluster.stores, config.cluster.store_quota_mib, config.security),
        }
        settings = (VERSION, layout.command(self.folder, config, hosted), reads.get(hosted[0].role))
        return hashlib.sha256(msgspec.json.encode(settings)).hexdigest()[:16]

    def _write_config(self, config: Config) -> None:
        def urls(role: Role) -> dict[str, str]:
            return {node.name: str(node.url) for node in self.nodes(role)}

        members = replace(
            config.cluster,
            coordinators=urls("coordinator"),
            cells=urls("cell"),
            stores=urls("store"),
            sqlite_file=str(self.folder / SQLITE_FILE),
        )
        security = replace(config.security, tokens_dir=str(self.folder / "tokens"))
        config = replace(config, cluster=members, security=security)
        create_tokens(Path(security.tokens_dir))
        save_config(self.folder / CONFIG_FILE, config)
        self._write_manifest(config)

    def _write_manifest(self, config: Config) -> None:
        self.manifest.api = [str(node.url) for node in self.nodes("coordinator")]
        self.manifest.origin, self.manifest.branch = config.repo.url, config.repo.branch
        self.manifest.token = self.token("admin")
        self.manifest.tls_ca = config.security.tls_ca
        self.manifest.write(self.folder)


def _scheme(config: Config) -> str:
    return "https" if config.security.tls_cert else "http"


def _identity(node: Node) -> tuple[str, str, str | None]:
    return node.name, node.host, node.machine
