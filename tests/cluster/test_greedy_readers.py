"""Hundreds of readers ask for the largest pages at once, while each server has a cap on its memory."""

import asyncio
import random
import resource

import aiohttp
import psutil
import pytest

from tollgate.base.config import Config, Job, Repo
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, Header, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.store.backend import PAGE_BYTES

QUEUED, READERS = 600, 300
# On top of what a process has at the start. Without bounds, each of these readers would take over 10 MB.
ROOM_BYTES = 400 * 2**20


def cap_memory(cluster):
    nodes = [cluster.process(node) for role in ("coordinator", "store") for node in cluster.nodes(role)]
    stores = [each for node in cluster.nodes("store") for each in cluster.process(node).children()]
    for process in nodes + stores:
        process.rlimit(resource.RLIMIT_DATA, (process.memory_info().data + ROOM_BYTES,) * 2)
    return nodes + stores


@pytest.mark.parametrize("store", ["etcd", "sqlite"])
async def test_no_server_runs_out_of_memory_and_a_reader_who_pages_gets_everything(tmp_path, store):
    approvals = tuple(Approve(at=0, id=f"c{n}", edits=((n, 0, 0),)) for n in range(QUEUED + 1))
    header = Header(workload="readers", components=len(approvals), files=1)
    authors = Repository(tmp_path / "authors.git", Workload(header, approvals))
    authors.make_origin(tmp_path / "origin.git")
    *commits, last = (authors.commits[each.id] for each in approvals)
    config = Config(repo=Repo(url=str(tmp_path / "origin.git")), jobs=(Job(command="sleep 7000"),))
    shape, dice = Shape(store=store, coordinators=2, workers=1), random.Random(1)

    async def approve(commit):
        title = "".join(chr(dice.randrange(0x20000, 0x2A000)) for _ in range(1000))
        return await client.call("POST", "/v1/changes", {"commit": commit, "key": commit, "title": title})

    async def grab(url):
        async with session.get(url) as reply:
            body = await reply.read()
        assert reply.status == 200 or b"more readers" in body, body
        return len(body)

    async with (
        LocalCluster.create(tmp_path / "gate", config, shape) as cluster,
        cluster.client(patience=120) as client,
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            headers={"Authorization": f"Bearer {cluster.token('viewer')}", "Accept-Encoding": "identity"},
        ) as session,
    ):
        await asyncio.gather(*map(approve, commits))
        servers, urls = cap_memory(cluster), cluster.manifest.api
        pages = asyncio.gather(
            *(grab(f"{urls[n % 2]}/v1/events?limit=10000&after={n}") for n in range(READERS))
        )
        lists = asyncio.gather(*(grab(f"{urls[n % 2]}/v1/changes?limit={1000 - n}") for n in range(READERS)))
        assert (await approve(last))["id"] == QUEUED + 1
        assert PAGE_BYTES / 2 < max(await pages) < 1.1 * PAGE_BYTES
        await lists

        events, after = [], 0
        while (page := await client.get("/v1/events", after=after, limit=10_000))["events"]:
            events, after = events + page["events"], page["next"]
        assert [each["index"] for each in events] == list(range(1, len(events) + 1))
        assert sum(each["type"] == "approved" for each in events) == QUEUED + 1
        assert len((await client.get("/v1/changes", limit=1000))["changes"]) == QUEUED + 1
        assert all(each.is_running() and each.status() != psutil.STATUS_ZOMBIE for each in servers)
