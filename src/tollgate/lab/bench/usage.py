"""The CPU and memory of each role of a local cluster. A process counts with all that it has started."""

import asyncio
import contextlib
import time
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec
import psutil

from tollgate.local.cluster import LocalCluster
from tollgate.local.processes import GONE

SAMPLE_SECONDS = 5.0


class RoleUsage(msgspec.Struct, kw_only=True):
    processes: int
    # Averaged over the run: all processes together, and the busiest one.
    cores: float
    busiest_cores: float
    # The most that one process used between two samples.
    peak_cores: float
    # Without the programs that they start, which other cores can run. In all, and the most as above.
    own_cores: float
    peak_own_cores: float
    # The largest resident size of one process, shared pages included.
    peak_mib: int


@dataclass
class _Cpu:
    reading: float = 0.0
    seconds: float = 0.0
    peak_cores: float = 0.0

    def read(self, reading: float, after_seconds: float) -> None:
        used = max(0.0, reading - self.reading)
        self.reading += used
        self.seconds += used
        self.peak_cores = max(self.peak_cores, used / max(after_seconds, SAMPLE_SECONDS))


@dataclass
class _Account:
    role: str
    pid: int = 0
    whole: _Cpu = field(default_factory=_Cpu)
    own: _Cpu = field(default_factory=_Cpu)
    peak_bytes: int = 0


class UsageMeter:
    def __init__(self, cluster: LocalCluster) -> None:
        self._hosts = [node for node in cluster.nodes() if node.name == node.host]
        self._accounts = {node.name: _Account(node.role) for node in self._hosts}
        self._began = self._sampled = time.monotonic()
        self._sample()
        for account in self._accounts.values():
            account.whole, account.own = _Cpu(account.whole.reading), _Cpu(account.own.reading)

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_SECONDS)
            await asyncio.to_thread(self._sample)

    def totals(self) -> dict[str, RoleUsage]:
        self._sample()
        seconds = self._sampled - self._began
        by_role = defaultdict(list)
        for account in self._accounts.values():
            by_role[account.role].append(account)
        return {
            role: RoleUsage(
                processes=len(accounts),
                cores=round(sum(each.whole.seconds for each in accounts) / seconds, 3),
                busiest_cores=round(max(each.whole.seconds for each in accounts) / seconds, 3),
                peak_cores=round(max(each.whole.peak_cores for each in accounts), 3),
                own_cores=round(sum(each.own.seconds for each in accounts) / seconds, 3),
                peak_own_cores=round(max(each.own.peak_cores for each in accounts), 3),
                peak_mib=max(each.peak_bytes for each in accounts) >> 20,
            )
            for role, accounts in by_role.items()
        }

    def _sample(self) -> None:
        # Not `process_iter`: its results are shared with the other threads, which overwrite them.
        table, children = {}, defaultdict(list)
        for pid in psutil.pids():
            with contextlib.suppress(*GONE, psutil.AccessDenied):
                table[pid] = process = psutil.Process(pid)
                children[process.ppid()].append(process)
        since, self._sampled = self._sampled, time.monotonic()
        for node in self._hosts:
            if node.pid not in table:
                continue
            family = [table[node.pid]]
            for process in family:
                family.extend(children[process.pid])
            cpu, own, size = _measure(family)
            account = self._accounts[node.name]
            if account.pid != node.pid:
                account.pid, account.whole.reading, account.own.reading = node.pid, 0.0, 0.0
            account.whole.read(cpu, self._sampled - since)
            account.own.read(own, self._sampled - since)
            account.peak_bytes = max(account.peak_bytes, size)


def _measure(family: list[psutil.Process]) -> tuple[float, float, int]:
    """The CPU seconds of all, those of the first alone, and the bytes of all."""
    cpu, own, size = 0.0, 0.0, 0
    for process in family:
        with contextlib.suppress(*GONE, psutil.AccessDenied):
            times = process.cpu_times()
            cpu += times.user + times.system + times.children_user + times.children_system
            own += times.user + times.system if process is family[0] else 0.0
            size += process.memory_info().rss
    return cpu, own, size
