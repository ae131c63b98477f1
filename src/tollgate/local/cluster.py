"""The cluster that `up`, `down`, `bench` and the tests all drive."""

import asyncio
import contextlib
import hashlib
import secrets
import shlex
import signal
import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from functools import partial
from importlib.metadata import version
from pathlib import Path
from typing import Self

import msgspec
import psutil
from msgspec.structs import replace
from yarl import URL

from tollgate.api.client import ApiError, Client
from tollgate.base.config import CONFIG_FILE, SQLITE_FILE, Config, OtherGate
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.gates import DEFAULT_GATE, gate_path, repository_of
from tollgate.local import layout, processes, readiness
from tollgate.local.config_file import save_config
from tollgate.local.layout import Wiring
from tollgate.local.manifest import Manifest, Node, Role, Shape
from tollgate.local.ports import reserve_ports
from tollgate.local.readiness import BranchTaken
from tollgate.runtime.folders import close_folder
from tollgate.runtime.git_auth import shown_url
from tollgate.runtime.tokens import Right, Tokens, create_tokens

# `up` gives up after this long without any sign of progress.
STALL_SECONDS = 120.0
# A gate that has no leader for this many leases is not merely between two.
LEADERLESS_LEASES = 5
# How many taken ports one `up` replaces.
MOST_MOVES = 10
LOOPBACK = Wiring()
VERSION = version("tollgate")

Report = Callable[[str], None]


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
        # Nodes that were started here and were not yet seen to listen. Another program may answer for them.
        self._unseen: set[str] = set()
        self._served: set[tuple[str, str]] = set()

    @classmethod
    def create(
        cls, folder: Path, config: Config, shape: Shape, serve: Path | None = None, wiring: Wiring = LOOPBACK
    ) -> Self:
        """Writes a cluster's files, and starts nothing. With `serve`, that bare repository is the origin."""
        folder = folder.resolve()
        close_folder(folder / "logs")
        nodes = layout.plan(folder, shape, wiring, _scheme(config), serve.resolve() if serve else None)
        if serve:
            config = replace(config, repo=replace(config.repo, url=f"{nodes[0].url}/{serve.name}"))
        if wiring != LOOPBACK:
            config = replace(config, security=replace(config.security, allow_plain=True))
        manifest = Manifest(
            api=[], token="", origin="", branch="", folder=str(folder), shape=shape, nodes=nodes
        )
        cluster = cls(folder, manifest, wiring)
        cluster._write_config(_with_data_in(folder, config, str(folder / SQLITE_FILE)))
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

    def gate_process(self, coordinator: Node, gate: str) -> psutil.Process:
        """Returns the process of one among several gates."""
        return psutil.Process(int(Path(coordinator.dir, "run", f"{gate}.pid").read_text()))

    def token(self, right: Right) -> str:
        return Tokens(self.folder / "tokens").own(right)

    def client(self, right: Right = "admin", patience: float = 20, gate: str = DEFAULT_GATE) -> Client:
        urls = [url + gate_path(gate) for url in self.manifest.api]
        return Client(urls, self.token(right), self.manifest.tls_ca, patience)

    async def leader(self, patience: float = 60, gate: str = DEFAULT_GATE) -> Node:
        deadline = time.monotonic() + patience
        async with self.client(patience=patience, gate=gate) as client:
            while not (name := (await client.get("/v1/status"))["leader"]):
                if time.monotonic() > deadline:
                    raise Unavailable("no coordinator leads")
                await asyncio.sleep(0.05)
        return self.node(name)

    async def configure(self, config: Config, shape: Shape | None = None) -> None:
        """Takes on new settings, and drops the nodes that they lack. `up` restarts those that they affect."""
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
        for name, guarded in _guarded(config).items():
            if (before := self.manifest.guarded.get(name, guarded)) != guarded:
                raise TollgateError(f"gate {name} has the data of {before}: use a new name")
        if not self.manifest.api[0].startswith(f"{_scheme(config)}:"):
            raise TollgateError(f"TLS can't be turned on or off in {self.folder}: use a new --dir")
        config = _with_data_in(self.folder, config, self._sqlite_file())
        if shape != self.manifest.shape:
            old = {_identity(node): node for node in self.manifest.nodes}
            planned = self.nodes("git") + layout.plan(self.folder, shape, self._wiring, _scheme(config), None)
            nodes = [old.pop(_identity(node), node) for node in planned]
            await self.stop(node for node in old.values() if node.role != "worker")
            # A process that hosts a dropped worker is replaced as a whole.
            self._retire([node for node in old.values() if node.role == "worker"])
            self.manifest.nodes, self.manifest.shape = nodes, shape
        self._write_config(config)

    def _sqlite_file(self) -> str:
        """The one that this folder's configuration names. Another configuration names another gate's."""
        usual = self.folder / SQLITE_FILE
        try:
            own = self.config
        except TollgateError:
            return str(usual)
        if Path(own.security.tokens_dir).resolve() != (self.folder / "tokens").resolve():
            raise TollgateError(f"security.tokens_dir can't change: it is {self.folder / 'tokens'}")
        if usual.exists() and not Path(named := own.cluster.sqlite_file).exists():
            raise TollgateError(
                f"cluster.sqlite_file is {named}, but the store is in {usual}: run `down`, and move it"
            )
        return own.cluster.sqlite_file

    async def up(self, report: Report = lambda text: None) -> None:
        """Starts what is not running, and restarts what runs on old settings.

        Any program may take a port while its node does not listen. That node then moves.
        """
        self._write_manifest(self.config)
        self._close_folders()
        await processes.terminate(self._unrecorded())
        self._reload()
        for moves_left in reversed(range(MOST_MOVES + 1)):
            try:
                await self.start(self.manifest.nodes)
                await self._refresh(report)
                return
            except NodeStopped as error:
                if not (moves_left and processes.found_its_port_taken(error.node)):
                    raise
                report(f"another program took the port of {error.node.name}")
                await self._move(error.node)

    def _close_folders(self) -> None:
        """Earlier releases left them open, also those of nodes that are gone. A machine closes its own."""
        machines = {Path(node.dir).parent for node in self.nodes("worker") + self.manifest.draining}
        served = (Path(node.dir) for node in self.nodes("git"))
        for folder in {self.folder / "logs", *self.folder.glob("nodes/*"), *served} - machines:
            if folder.is_dir():
                close_folder(folder)

    def _reload(self) -> None:
        """Coordinators of several gates restart only those gates whose settings have changed."""
        if self.config.gates:
            stale = self._stale()
            self.send([node for node in self.nodes("coordinator") if node not in stale], signal.SIGHUP)

    async def _refresh(self, report: Report) -> None:
        """One node at a time keeps a gate serving. One with no leader may need all of them restarted."""
        while stale := [node for node in self._stale() if node.role != "worker"]:
            if leader := await self._leader_soon(report):
                await self._wait(report, partial(self._missing_node, stale), ignored=stale)
                stale = [min(stale, key=lambda node: node.name == leader)]
            report(f"restarting {', '.join(node.name for node in stale)} on the new settings")
            await self._stop_in_order(stale)
            await self.start(stale)
        if stale := self._stale():
            await self._wait(report, self._missing_node, ignored=stale)
            report("restarting the workers on the new settings")
            self._retire(stale)
            await self.start(stale)
        self._drain(self.manifest.draining)
        await self.wait_ready(report)

    def _stale(self) -> list[Node]:
        config, hosts = self.config, self._hosts(self.manifest.nodes).values()
        return [hosted[0] for hosted in hosts if hosted[0].settings != self._settings(config, hosted)]

    async def _leader_soon(self, report: Report) -> str | None:
        deadline = time.monotonic() + min(
            LEADERLESS_LEASES * self.config.cluster.lease_seconds, STALL_SECONDS
        )
        while not (leader := await readiness.leader_name(self.manifest)) and time.monotonic() < deadline:
            report("waiting for a leader")
            self._require_running(ignored=self._stale())
            await asyncio.sleep(0.1)
        return leader

    def _retire(self, workers: list[Node]) -> None:
        """Leaves their processes to finish their shards. The next start of each worker waits for that."""
        hosted = [node for nodes in self._hosts(workers).values() for node in nodes]
        self.manifest.draining = [replace(n) for n in self.manifest.draining + hosted if self.process(n)]
        for node in hosted:
            node.born = ""

    def _drain(self, draining: list[Node]) -> None:
        self.send(draining, signal.SIGTERM)
        self.send(draining, signal.SIGCONT)

    async def _move(self, node: Node) -> None:
        # The store's members are founded, and learn of a new address, only together.
        if node.role == "store":
            await self.stop(self.nodes("store"))
        # They have nowhere to send the results of their shards.
        if self.nodes("cell") == [node]:
            await self.stop(self.nodes("worker") + self.manifest.draining)
        if not self.manifest.formed:
            await self._stop_in_order(self.manifest.nodes)
        config, port = self.config, reserve_ports()
        node.url = str(URL(str(node.url)).with_port(port))
        if node.role == "git":
            config = _with_served_origin(config, URL(config.repo.url).with_port(port))
            # A dry run has no fence to show that this is still its origin, and takes nothing from anyone.
            self.takes_over |= all(each.repo.dry_run for each in config.every_gate)
        self._write_config(config)

    async def down(self) -> None:
        # One process that can't be stopped must not keep the others running.
        with contextlib.suppress(TollgateError):
            await self._stop_in_order(self.manifest.nodes + self.manifest.draining)
        await processes.terminate(self._recorded() + self._unrecorded())
        self.manifest.stopped, self.manifest.draining = True, []
        # That note only spares clients a wait, and a full disk is a common reason to stop.
        with contextlib.suppress(OSError):
            self.manifest.write(self.folder)

    def _recorded(self) -> list[psutil.Process]:
        return self._processes(self.manifest.nodes + self.manifest.draining)

    def _unrecorded(self) -> list[psutil.Process]:
        """Nodes that cluster.json does not know, as after it was put back from a copy."""
        found = processes.find_by_log(self.manifest.nodes)
        return list(set(found) - set(processes.with_descendants(self._recorded())))

    async def _stop_in_order(self, nodes: list[Node]) -> None:
        # In this order, the leader can resign, and does not take the workers' going for a fault.
        order: tuple[Role, ...] = ("coordinator", "worker", "cell", "store", "git")
        for role in order:
            await self.stop(node for node in nodes if node.role == role)

    async def start(self, nodes: Iterable[Node]) -> None:
        """Starts the processes of those that have none, and does not wait for them to serve."""

        def record(pids: list[int]) -> None:
            for hosted, pid in zip(hosts, pids, strict=True):
                born, settings = processes.birth(pid), self._settings(config, hosted)
                for node in hosted:
                    node.pid, node.born, node.settings = pid, born, settings
                    if node.url and not self._wiring.launcher(node):
                        self._unseen.add(node.name)
            self.manifest.stopped = False
            self.manifest.write(self.folder)

        async with self._starting:
            config = self.config
            hosts = [hosted for hosted in self._hosts(nodes).values() if not self.process(hosted[0])]
            if not hosts:
                return
            close_folder(self.folder / "logs")
            launches = [self._launch(config, hosted) for hosted in hosts]
            spawning = asyncio.create_task(asyncio.to_thread(processes.spawn, launches, record))
            try:
                await asyncio.shield(spawning)
            finally:
                # Even when cancelled: a `down` that came next would miss what is yet to be recorded.
                await spawning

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

    async def wait_ready(self, report: Report = lambda text: None) -> None:
        """Returns once every coordinator answers, one leads, and the workers have joined."""

        with_jobs = [each.gate for each in self.config.every_gate if not (each.ci or each.repo.stopped)]

        async def missing() -> str | None:
            node = await self._missing_node() or await self._take_over_refused()
            return (
                node
                if node or not with_jobs
                else await readiness.missing_workers(self.manifest, with_jobs[0])
            )

        await self._wait(report, missing)
        if not self.manifest.formed:
            self.manifest.formed = True
            self.manifest.write(self.folder)

    async def _wait(
        self,
        report: Report,
        find_missing: Callable[[], Awaitable[str | None]],
        ignored: Collection[Node] = (),
    ) -> None:
        seen: set[str] = set()
        deadline = time.monotonic() + STALL_SECONDS
        self._served.clear()
        while missing := await find_missing():
            report(f"waiting for {missing}")
            if missing not in seen:
                seen.add(missing)
                deadline = time.monotonic() + STALL_SECONDS
            self._require_running(ignored)
            if time.monotonic() > deadline:
                raise TollgateError(f"gave up waiting for {missing} (see {self.folder / 'logs'})")
            await asyncio.sleep(0.1)

    def _require_running(self, ignored: Collection[Node]) -> None:
        for node, *_ in self._hosts(self.manifest.nodes).values():
            if not self.process(node) and node not in ignored:
                raise NodeStopped(node)

    async def _missing_node(self, ignored: Collection[Node] = ()) -> str | None:
        for node in self.manifest.nodes:
            if node.name in self._unseen and node not in ignored:
                if not processes.listens(node):
                    return node.name
                self._unseen.remove(node.name)
        try:
            return await readiness.missing_node(self.manifest, ignored, self._served)
        except BranchTaken as refusal:
            await self._take_over(str(refusal))
            return "the other gate's queue"

    async def _take_over_refused(self) -> str | None:
        """A gate that shows no refusal may not have looked at the origin yet, so each must also serve."""
        if not self.takes_over:
            return None
        refused = await readiness.refused_gates(self.manifest)
        for gate, refusal in refused.items():
            await self._take_over(refusal, gate)
        return "the other gate's queue" if refused else await readiness.missing_branch(self.manifest)

    async def _take_over(self, refusal: str, gate: str | None = None) -> None:
        if not self.takes_over:
            command = shlex.join(["tollgate", "up", "--dir", str(self.folder), "--take-over"])
            raise BranchTaken(refusal.replace("tollgate take-over", command))
        async with readiness.client_of(self.manifest, self.manifest.api, gate) as client:
            try:
                with contextlib.suppress(Unavailable):
                    await client.call("POST", "/v1/take-over")
            except ApiError as error:
                # `BranchTaken` stops every node, which one gate among several must not cause.
                raise (TollgateError(f"gate {gate}: {error}") if gate else BranchTaken(str(error))) from None

    def _hosts(self, nodes: Iterable[Node]) -> dict[str, list[Node]]:
        """For each process that runs one of `nodes`, all the nodes that it runs."""
        hosts: dict[str, list[Node]] = {node.host: [] for node in nodes}
        for node in self.manifest.nodes:
            if node.host in hosts:
                hosts[node.host].append(node)
        return hosts

    def _processes(self, nodes: Iterable[Node]) -> list[psutil.Process]:
        return list(filter(None, map(self.process, {(node.pid, node.born): node for node in nodes}.values())))

    def _launch(self, config: Config, hosted: list[Node]) -> processes.Launch:
        arguments = layout.command(self.folder, config, hosted)
        if hosted[0].role == "store" and not self.manifest.formed:
            arguments.append("--init")
        names = {node.name for node in hosted}
        after = [node for node in self.manifest.draining if node.name in names]
        return processes.Launch(self._wiring.launcher(hosted[0]), arguments, hosted[0].log, after)

    def _settings(self, config: Config, hosted: list[Node]) -> str:
        """A digest of all that the process reads when it starts."""
        cluster, security = config.cluster, config.security
        ca, *identity = map(_contents, (security.tls_ca, security.tls_cert, security.tls_key))
        reads: dict[Role, object] = {
            "coordinator": ((cluster, security) if config.gates else config, ca, identity),
            "cell": (cluster, security, config.retention, ca, identity),
            "store": (cluster.stores, cluster.store_quota_mib, security, ca, identity),
            "worker": ca,
            "git": config.repo.url,
        }
        settings = (VERSION, layout.command(self.folder, config, hosted), reads.get(hosted[0].role))
        return hashlib.sha256(msgspec.json.encode(settings)).hexdigest()[:16]

    def _write_config(self, config: Config) -> None:
        def urls(role: Role) -> dict[str, str]:
            return {node.name: str(node.url) for node in self.nodes(role)}

        members = replace(
            config.cluster, coordinators=urls("coordinator"), cells=urls("cell"), stores=urls("store")
        )
        config = replace(config, cluster=members)
        config = self.with_origins_password(config)
        create_tokens(Path(config.security.tokens_dir), with_ci=any(each.ci for each in config.every_gate))
        save_config(self.folder / CONFIG_FILE, config)
        self._write_manifest(config)

    def with_origins_password(self, config: Config) -> Config:
        """The origin that `up` serves had none before 0.6.0."""
        if not self.nodes("git"):
            return config
        if not (origin := URL(config.repo.url)).password:
            password = URL(self.manifest.origin).password or secrets.token_hex(24)
            origin = origin.with_user("git").with_password(password)
        return _with_served_origin(config, origin)

    def _write_manifest(self, config: Config) -> None:
        self.manifest.api = [str(node.url) for node in self.nodes("coordinator")]
        self.manifest.origin, self.manifest.branch = config.repo.url, config.repo.branch
        self.manifest.guarded |= _guarded(config)
        self.manifest.running_gates = tuple(each.gate for each in config.every_gate if not each.repo.stopped)
        self.manifest.token = self.token("admin")
        self.manifest.tls_ca = config.security.tls_ca
        self.manifest.write(self.folder)


def _with_data_in(folder: Path, config: Config, sqlite_file: str) -> Config:
    return replace(
        config,
        cluster=replace(config.cluster, sqlite_file=sqlite_file),
        security=replace(config.security, tokens_dir=str(folder / "tokens")),
    )


def _with_served_origin(config: Config, origin: URL) -> Config:
    """Gives its new port or password to every gate that names it."""
    served = repository_of(config.repo.url)
    spellings = {served, served.replace("127.0.0.1", "localhost")}

    def following(gate: OtherGate) -> OtherGate:
        if not gate.url or repository_of(gate.url) not in spellings:
            return gate
        url = URL(gate.url).with_port(origin.port).with_user(origin.user).with_password(origin.password)
        return replace(gate, url=str(url))

    return replace(
        config, repo=replace(config.repo, url=str(origin)), gates=tuple(map(following, config.gates))
    )


def _guarded(config: Config) -> dict[str, str]:
    return {
        gate.name: f"{gate.branch} of {repository_of(gate.url or config.repo.url)}" for gate in config.gates
    }


def _contents(file: str | None) -> bytes | None:
    return Path(file).read_bytes() if file else None


def _scheme(config: Config) -> str:
    return "https" if config.security.tls_cert else "http"


def _identity(node: Node) -> tuple[str, str, str | None]:
    return node.name, node.host, node.machine
