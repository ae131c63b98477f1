"""A node and its shards, with no cell and no fetch."""

import asyncio

import pytest

from tests.pool.rig import until
from tollgate.config import Job
from tollgate.pool.protocol import Held, Start, Stop
from tollgate.worker import shard
from tollgate.worker.node import Node
from tollgate.worker.runner import Runner


@pytest.fixture
async def node(tmp_path, monkeypatch):
    class Waiting(Runner):
        async def prepare(self):
            return "the tree"

        async def run(self, log):
            node.ran.append(self.assignment.build)
            await asyncio.Event().wait()

    monkeypatch.setattr(shard, "runner_named", lambda name: Waiting)
    monkeypatch.setattr(shard.Shard, "_fetch", lambda self: asyncio.sleep(0))
    node = Node("w", shard.Host("m", tmp_path, None, None, None, None), ["no cell"])
    node.ran = []
    return node


def start(build, tree="the tree"):
    held = Held(build=build, shard=0, tree=tree, job_digest="", epoch=1)
    job = Job(command="x")
    return Start(held=held, attempt=1, job=job, job_shard=0, ticket=None, prepare_seconds=9, log_bytes=999)


async def test_a_node_heeds_no_order_about_another_build(node):
    for order in (start(1), start(2), Stop(build=2)):
        node.obey(order)
        await asyncio.sleep(0.05)
    assert (node.ran, node.report().held) == ([1], start(1).held)
    node.obey(Stop(build=1))
    await until(lambda: node.report().held is None, 10)


async def test_no_job_runs_on_another_tree(node):
    node.obey(start(1, "another"))
    assert "not another" in await until(lambda: node.report().held.error, 10)
    assert not node.ran
