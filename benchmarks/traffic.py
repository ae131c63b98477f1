"""What crossed the network of a local cluster: packs to cells and machines, and connections to the origin."""

import asyncio
import contextlib
import json
import os
import re
from collections import Counter, defaultdict
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families
from yarl import URL

from tollgate.local.cluster import LocalCluster
from tollgate.local.layout import machine_dir
from tollgate.local.ports import reserve_ports
from tollgate.worker.cache.folder import object_ids
from tollgate.worker.gate_folders import CACHE

KINDS = ("trees", "streams")


class OriginTap:
    """Listens at the origin's address, and passes each connection on once it knows which node made it."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self.callers: defaultdict[str, Counter[str]] = defaultdict(Counter)

    @contextlib.asynccontextmanager
    async def open(self):
        """Before the cluster starts."""
        origin = self._cluster.node("git")
        public = URL(origin.url)
        self._behind = public.with_port(reserve_ports())
        origin.url = str(self._behind)
        async with await asyncio.start_server(self._pass_on, public.host, public.port):
            yield

    async def _pass_on(self, reader, writer) -> None:
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            ports = writer.get_extra_info("peername")[1], writer.get_extra_info("sockname")[1]
            tally = self.callers[await asyncio.to_thread(self._caller, ports)]
            tally["connections"] += 1
            answers, requests = await asyncio.open_connection(self._behind.host, self._behind.port)
            await asyncio.gather(_pump(reader, requests, Counter()), _pump(answers, writer, tally))

    def _caller(self, ports: tuple[int, int]) -> str:
        """psutil would read the machine's whole table of sockets once for each process."""
        ends = re.compile(r":{:04X} \w+:{:04X} 01 (?:\S+ +){{5}}(\d+)".format(*ports))
        sockets = {f"socket:[{inode}]" for inode in ends.findall(Path("/proc/net/tcp").read_text())}
        names = {node.pid: node.host for node in self._cluster.nodes()} | {os.getpid(): "benchmark"}
        parents = dict(_parents())
        owners = {}
        for pid in parents:
            owner = pid
            while owner and owner not in names:
                owner = parents.get(owner, 0)
            if owner:
                owners[pid] = owner
        # Most callers are a git that a node has started, so the nodes themselves come last.
        for pid in sorted(owners, key=lambda pid: (pid in names, "worker" in names[owners[pid]])):
            if sockets.intersection(_open_files(pid)):
                return names[owners[pid]]
        return "unknown"


def _parents():
    for pid in filter(str.isdigit, os.listdir("/proc")):  # noqa: PTH208
        with contextlib.suppress(OSError, IndexError):
            yield int(pid), int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])


def _open_files(pid: int):
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                yield str(link.readlink())


async def _pump(reader, writer, tally) -> None:
    with contextlib.closing(writer):
        while data := await reader.read(2**16):
            tally["bytes"] += len(data)
            writer.write(data)
            await writer.drain()


async def pack_traffic(cluster: LocalCluster) -> dict[str, object]:
    """`trees` are whole trees, as a cold start needs. `streams` are what changes add, as a storm does."""
    machines = {node.machine for node in cluster.nodes("worker")}
    caches = [machine_dir(cluster.folder, machine) / CACHE for machine in machines]
    caches = [cache for cache in caches if (cache / "holdings.json").exists()]
    holdings = [json.loads((cache / "holdings.json").read_text()) for cache in caches]
    headers = {"Authorization": f"Bearer {cluster.token('cluster')}"}
    async with aiohttp.ClientSession(headers=headers, raise_for_status=True) as session:
        packs = f"{(await cluster.leader()).url}/internal/packs"

        async def size(path: str) -> int:
            async with session.get(f"{packs}/{path}") as response:
                return response.content_length

        async def counters(cell: str) -> dict[tuple[str, str], float]:
            async with session.get(f"{cell}/metrics") as response:
                families = text_string_to_metric_families(await response.text())
            return {
                (sample.name.split("_")[-2], sample.labels["kind"]): sample.value
                for family in families
                for sample in family.samples
                if sample.name.startswith("tollgate_cell_pack_bytes") and sample.name.endswith("_total")
            }

        streams = {name for each in holdings for name in each["streams"]}
        published = {
            "trees": await size(f"trees/{holdings[0]['roots'][0]}"),
            "streams": sum([await size(f"streams/{name}?start=0&need=0") for name in streams]),
        }
        cells = [await counters(cell.url) for cell in cluster.nodes("cell")]
    sent = {kind: sum(cell["sent", kind] for cell in cells) for kind in KINDS}
    held = len(caches) * published["trees"] + sum(sum(each["streams"].values()) for each in holdings)
    return {
        "machines": len(caches),
        "published_bytes": published,
        "worst_cell_share": {
            kind: round(max(cell["received", kind] for cell in cells) / published[kind], 3) for kind in KINDS
        },
        "mean_machine_share": {kind: round(sent[kind] / len(caches) / published[kind], 3) for kind in KINDS},
        # At 0, no machine was sent a byte twice.
        "bytes_sent_and_not_held": int(sum(sent.values()) - held),
        "most_objects_held_twice": max(map(objects_held_twice, caches)),
    }


def objects_held_twice(cache: Path) -> int:
    ids = [id for path in cache.glob("objects/pack/*.idx") for id in object_ids(path.read_bytes())]
    return len(ids) - len(set(ids))
