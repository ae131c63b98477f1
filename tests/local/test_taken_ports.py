"""Another program takes a port while its node does not listen."""

import asyncio
import contextlib

import pytest
from aiohttp import web
from msgspec.structs import replace

from tests.cluster.harness import Project
from tollgate.base.config import Config, Job, Repo, Security
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.runtime.net import serve


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path)


@pytest.fixture
async def create(tmp_path, project):
    async with contextlib.AsyncExitStack() as stack:

        def create(**shape) -> LocalCluster:
            origin = project.origin
            config = Config(repo=Repo(url=str(origin)), jobs=(Job(command="true"),))
            cluster = LocalCluster.create(tmp_path / "gate", config, Shape(workers=1, **shape), origin)
            stack.push_async_callback(cluster.down)
            return cluster

        yield create


@contextlib.asynccontextmanager
async def strangers(cluster: LocalCluster, *names: str):
    """Web servers at the addresses of those nodes. They answer 404."""
    async with contextlib.AsyncExitStack() as stack:
        for name in names:
            await stack.enter_async_context(serve(web.Application(), cluster.node(name).url, Security()))
        yield


async def verdict(cluster: LocalCluster, project: Project, name: str) -> str:
    commit = await asyncio.to_thread(project.branch, name)
    async with LocalCluster.open(cluster.folder).client() as client:
        change = await client.call("POST", "/v1/changes", {"commit": commit, "key": name})
        while change["state"] == "queued":
            await asyncio.sleep(0.05)
            change = await client.get(f"/v1/changes/{change['id']}")
    return change["state"]


@pytest.mark.parametrize(
    ("store", "names"), [("sqlite", ["git", "cell-1", "coordinator-1"]), ("etcd", ["store-2"])]
)
async def test_a_new_gate_moves_to_other_ports_and_merges(create, project, store, names):
    cluster = create(store=store)
    async with strangers(cluster, *names):
        await cluster.up()
        assert await verdict(cluster, project, "a") == "merged"


async def test_added_nodes_move_and_those_that_run_stay(create):
    cluster = create()
    await cluster.up()
    [known] = cluster.manifest.api

    await cluster.configure(cluster.config, Shape(workers=1, coordinators=2))
    async with strangers(cluster, "coordinator-2", "cell-2"):
        await cluster.up()
    assert cluster.manifest.api[0] == known


@pytest.mark.parametrize(
    ("shape", "names"),
    [
        ({}, ["coordinator-1", "cell-1", "git"]),
        # The other cell serves, and the stranger answers for this one.
        ({"coordinators": 2, "store": "etcd"}, ["cell-2", "store-2"]),
    ],
)
async def test_a_dead_node_whose_port_was_taken_comes_back_on_another(create, project, shape, names):
    cluster = create(**shape)
    await cluster.up()
    for name in names:
        taken = (node := cluster.node(name)).url
        await cluster.kill([node])
        async with strangers(cluster, name):
            await cluster.up()
            assert node.url != taken and cluster.process(node)
            assert await verdict(cluster, project, name) == "merged"


async def test_a_dry_run_follows_its_own_origin_to_another_port(create, project):
    cluster = create()
    await cluster.configure(replace(cluster.config, repo=replace(cluster.config.repo, dry_run=True)))
    await cluster.up()
    commit = await asyncio.to_thread(project.branch, "a")
    async with cluster.client() as client:
        change = await client.call("POST", "/v1/changes", {"commit": commit, "key": "a"})
    await cluster.down()
    async with strangers(cluster, "git"):
        await cluster.up()
        async with cluster.client() as client:
            assert (await client.get(f"/v1/changes/{change['id']}"))["commit"] == commit
