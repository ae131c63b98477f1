"""A node and its shards, with no cell and no fetch."""

import asyncio

import pytest

from tests.pool.rig import until
from tollgate.config import Job
from tollgate.core.model import MAX_SYMPTOMS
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
            for test in node.failing:
                self.report_failure(test)
            await asyncio.Event().wait()

    monkeypatch.setattr(shard, "runner_named", lambda name: Waiting)
    monkeypatch.setattr(shard.Shard, "_fetch", lambda self: asyncio.sleep(0))
    node = Node("w", shard.Host("m", tmp_path, None, None, None, None), ["no cell"])
    node.ran, node.failing = [], []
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


async def test_the_first_failed_tests_are_reported_while_the_job_runs(node):
    node.failing = [f"test {number // 2}" for number in range(20_000)]
    node.obey(start(1))
    symptoms = await until(lambda: node.report().held.symptoms, 10)
    assert [each.test for each in symptoms] == [f"test {number}" for number in range(MAX_SYMPTOMS - 1)]
    assert node.report().held.ending is None
    assert node.report().serial < 3 * MAX_SYMPTOMS
