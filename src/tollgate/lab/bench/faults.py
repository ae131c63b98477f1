"""A workload's faults, carried out on the processes of a local cluster."""

import asyncio
import contextlib
import math
import random
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

import psutil

from tollgate.audit.shell import Git
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.lab.bench.clock import Clock
from tollgate.lab.bench.network import Network
from tollgate.lab.workloads.workload import Fault, FaultTarget, Workload
from tollgate.local import layout, processes
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Node, Shape

# Who leads is only known when the fault strikes, so these are drawn up for every coordinator.
ELECTED = ("leader", "standby")
# A fault, and the nodes or machines that it may strike.
Plan = list[tuple[Fault, list[str]]]


def plan_faults(workload: Workload, shape: Shape) -> Plan:
    """Victims are drawn ahead, since a cut needs its own network namespace and a rewind an older disk."""
    names, machines = layout.node_names(shape), layout.machines(shape)
    populations: dict[FaultTarget, list[str]] = {
        "leader": names["coordinator"],
        "standby": names["coordinator"] if shape.coordinators > 1 else [],
        "store": names["store"],
        "cell": names["cell"],
        "machine": list(machines),
        "worker": [name for workers in machines.values() for name in workers],
        "git": ["git"],
    }
    draw = random.Random(workload.header.seed)
    away_until: dict[str, float] = {}
    plan: Plan = []
    for fault in workload.outages:
        population = populations[fault.target]
        if not population:
            needs = "--store etcd" if fault.target == "store" else "more than one coordinator"
            raise TollgateError(f"this workload strikes a {fault.target}, which needs {needs}")
        if fault.target == "worker" and shape.nodes_per_process > 1:
            raise TollgateError("this workload strikes single workers, which needs --nodes-per-process 1")
        if fault.target not in ELECTED:
            shuffled = draw.sample(population, len(population))
            shuffled.sort(key=lambda name: away_until.get(name, -1) >= fault.at)
            population = shuffled[: fault.victims(len(population))]
            back_at = math.inf if fault.seconds is None else fault.at + fault.seconds
            away_until |= dict.fromkeys(population, back_at)
        plan.append((fault, population))
    return plan


def cuttable(plan: Plan) -> list[str]:
    return sorted({name for fault, names in plan if fault.kind == "cut" for name in names})


class FaultPlayer:
    def __init__(
        self,
        cluster: LocalCluster,
        plan: Plan,
        network: Network | None,
        before_losing: Callable[[Path], None],
        note: Callable[[str], None],
    ) -> None:
        self._cluster = cluster
        self._plan = plan
        self._network = network
        self._before_losing = before_losing
        self._note = note
        # One fault must not take away the disk that another is copying.
        self._disk_work = asyncio.Lock()
        # How many faults hold each process or wire. Faults may overlap, and the last one lets go.
        self._held: Counter[tuple[str, str]] = Counter()
        # Monotonic times between which no leader could exist.
        self.outages: list[tuple[float, float]] = []

    async def play(self, clock: Clock) -> None:
        async with asyncio.TaskGroup() as group:
            for number, (fault, names) in enumerate(self._plan):
                group.create_task(self._play(clock, fault, names, self._cluster.folder / f"disks-{number}"))

    async def _play(self, clock: Clock, fault: Fault, names: list[str], copies: Path) -> None:
        if fault.kind == "rewind":
            await clock.until(fault.at * 0.75)
            for name in names:
                async with self._disk_work:
                    await self._copy_disk(name, copies / name)
        await clock.until(fault.at)
        if fault.target in ELECTED:
            names = await self._elected(fault, names)
        nodes = [node for name in names for node in self._nodes(name)]
        victims = ", ".join(names[:3]) + (f" and {len(names) - 3} more" if len(names) > 3 else "")
        self._note(f"{fault.kind} {fault.target}: {victims or 'none is up'}")
        if fault.kind in ("wipe", "rewind"):
            async with self._disk_work:
                await self._replace_disks(names, nodes, copies if fault.kind == "rewind" else None)
        else:
            await self._hold(fault.kind, nodes)
        if fault.seconds is not None:
            await asyncio.sleep(fault.seconds / clock.speed)
            await self._let_go(fault.kind if fault.kind in ("pause", "cut") else "kill", nodes)
            self._note(f"back: {victims or 'none'}")

    async def _elected(self, fault: Fault, coordinators: list[str]) -> list[str]:
        try:
            leader = (await self._cluster.leader()).name
        except Unavailable:
            return []
        if fault.target == "leader":
            return [leader]
        standbys = sorted(set(coordinators) - {leader}, key=lambda name: (self._struck(name), name))
        return standbys[: fault.victims(len(standbys))]

    async def _hold(self, kind: str, nodes: list[Node]) -> None:
        self._held.update((kind, key) for key in self._keys(kind, nodes))
        self._track_quorum()
        if kind == "kill":
            await self._cluster.kill(nodes)
        elif kind == "pause":
            await processes.freeze(self._family(nodes))
        elif self._network:
            self._network.unplug(self._keys(kind, nodes))

    async def _let_go(self, kind: str, nodes: list[Node]) -> None:
        self._held.subtract((kind, key) for key in self._keys(kind, nodes))
        free = [node for node in nodes if not self._held[kind, self._key(kind, node)]]
        if kind == "kill":
            await self._cluster.start(free)
        elif kind == "pause":
            processes.send(self._family(free), signal.SIGCONT)
        elif self._network:
            self._network.plug(self._keys(kind, free))
        self._track_quorum()

    async def _replace_disks(self, names: list[str], nodes: list[Node], copies: Path | None) -> None:
        writers = self._family(nodes) + [git for name in names for git in _detached_gits(self._disk(name))]
        family = await processes.freeze(writers)
        await self._hold("kill", nodes)
        await processes.kill(family)
        for name in names:
            disk = self._disk(name)
            self._before_losing(disk)
            if name == "git" and not copies:
                await asyncio.to_thread(_refill_origin, Git(disk))
                continue
            # Moved aside first: a job that outlives its worker for a moment may still be writing there.
            lost = disk.rename(disk.with_name(f"{disk.name}.lost-{time.monotonic_ns()}"))
            await asyncio.to_thread(shutil.rmtree, lost, ignore_errors=True)
            if copies:
                (copies / name).rename(disk)
            disk.mkdir(exist_ok=True)

    async def _copy_disk(self, name: str, copy: Path) -> None:
        copy.parent.mkdir(exist_ok=True)
        command = ["cp", "-a", "--sparse=always", str(self._disk(name)), str(copy)]
        nodes = self._nodes(name)
        await self._hold("pause", nodes)
        strays = await processes.freeze(_detached_gits(self._disk(name)))
        try:
            await asyncio.to_thread(subprocess.run, command, check=True)
        finally:
            processes.send(strays, signal.SIGCONT)
            await self._let_go("pause", nodes)

    def _track_quorum(self) -> None:
        stores, coordinators = (
            [self._struck(node.name) for node in self._cluster.nodes(role)]
            for role in ("store", "coordinator")
        )
        lost, now = sum(stores) > 1 or all(coordinators), time.monotonic()
        lasting = bool(self.outages) and self.outages[-1][1] == math.inf
        if lost and not lasting:
            self.outages.append((now, math.inf))
        elif lasting and not lost:
            self.outages[-1] = (self.outages[-1][0], now)

    def _struck(self, name: str) -> bool:
        return any(self._held[kind, name] for kind in ("kill", "pause", "cut"))

    def _nodes(self, name: str) -> list[Node]:
        return [node for node in self._cluster.nodes() if name in (node.name, node.machine)]

    def _disk(self, name: str) -> Path:
        node = self._nodes(name)[0]
        return Path(node.dir) if node.name == name else layout.machine_dir(self._cluster.folder, name)

    def _key(self, kind: str, node: Node) -> str:
        """The process that a fault holds, or for a cut, the wire."""
        if kind == "cut" and self._network and node.name not in self._network.hosts:
            return str(node.machine)
        return node.host

    def _keys(self, kind: str, nodes: Iterable[Node]) -> set[str]:
        return {self._key(kind, node) for node in nodes}

    def _family(self, nodes: Iterable[Node]) -> list[psutil.Process]:
        roots = filter(None, map(self._cluster.process, {node.host: node for node in nodes}.values()))
        return processes.with_descendants(list(roots))


def _detached_gits(disk: Path) -> list[psutil.Process]:
    """A git that tidies a repository after a push leaves its parent, and so does one whose server died."""
    found = []
    for pid in psutil.pids():
        with contextlib.suppress(*processes.GONE, psutil.AccessDenied):
            process = psutil.Process(pid)
            if process.name() == "git" and Path(process.cwd() or "/").is_relative_to(disk.resolve()):
                found.append(process)
    return found


def _refill_origin(origin: Git) -> None:
    """An emptied origin gets back what its users have copies of: branches, but none of the gate's refs."""
    for lock in origin.folder.rglob("*.lock"):
        lock.unlink()
    origin.run(
        "update-ref",
        "--stdin",
        feed=origin.run("for-each-ref", "--format=delete %(refname)", "refs/tollgate"),
    )
    origin.run("prune")
