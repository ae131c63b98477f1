"""A node and its shards, with no cell and no fetch."""

import asyncio
import contextlib
import dataclasses
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.pool.rig import until
from tollgate.base.config import Job
from tollgate.core.health.hangs import HangLimit
from tollgate.core.model import MAX_SYMPTOMS
from tollgate.core.outcomes import Lost
from tollgate.packs.ticket import Ticket
from tollgate.protocol.messages import Greet, Held, Limit, Start, Stop
from tollgate.worker import shard
from tollgate.worker.link.machine_link import MachineLink
from tollgate.worker.node import Node
from tollgate.worker.runner import JobResult, Runner
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.shell.runner import ShellRunner


@pytest.fixture
async def node(tmp_path, monkeypatch):
    class Waiting(Runner):
        async def prepare(self):
            await node.checked_out.wait()
            return "the tree"

        async def run(self, log):
            node.ran.append(self.assignment.build)
            for test in node.failing:
                self.report_failure(test)
            for _ in range(node.lines):
                log(b".")
                self.report_long_test(node.test_seconds)
                await asyncio.sleep(0.02)
            await node.may_end.wait()
            return JobResult(True)

    monkeypatch.setattr(shard, "runner_named", lambda name: Waiting)
    monkeypatch.setattr(shard.Workspace, "fetch", lambda *_: asyncio.sleep(0))
    sandbox = Sandbox(Isolation(enabled=False), tmp_path, tmp_path / "tokens")
    node = Node("w", shard.Host("m", tmp_path, None, None, None, sandbox), MachineLink())
    node.ran, node.failing, node.lines, node.may_end = [], [], 0, asyncio.Event()
    node.checked_out, node.test_seconds = asyncio.Event(), 0
    node.checked_out.set()
    return node


def start(build, tree="the tree", limit=None, **job):
    held = Held(build=build, shard=0, tree=tree, job_digest="", epoch=1, limit=limit)
    job = Job(command="x", **job)
    return Start(
        held=held,
        attempt=1,
        job=job,
        job_shard=0,
        ticket=Ticket(tree="the tree", root="", stream="", length=0, base=""),
        prepare_seconds=9,
        log_bytes=999,
    )


async def test_a_node_heeds_no_order_about_another_gates_build_of_the_same_id(node):
    node.obey(start(1))
    node.obey(Stop(build=1, gate="release"))
    node.may_end.set()
    await until(lambda: not node._work, 10)
    assert node.report().held.outcome.name == "passed"


async def test_a_node_heeds_no_order_about_another_build(node):
    for order in (start(1), start(2), Stop(build=2)):
        node.obey(order)
        await asyncio.sleep(0.05)
    assert (node.ran, node.report().held) == ([1], start(1).held)
    node.obey(Stop(build=1))
    await until(lambda: node.report().held is None, 10)


async def result_of(node):
    return await until(lambda: (held := node.report().held) and held.outcome, 30)


@pytest.mark.parametrize("job", ["is long", "catches SIGTERM"])
async def test_a_pass_waits_for_news_of_a_shutdown(node, monkeypatch, job):
    monkeypatch.setattr(f"tollgate.worker.node.{'PASS_SHARE' if job == 'is long' else 'CAUGHT_SECONDS'}", 1e9)
    monkeypatch.setattr(Runner, "catches_sigterm", lambda _: job == "catches SIGTERM")
    monkeypatch.setattr("tollgate.worker.node.NOTICE_SECONDS", 60)
    node.may_end.set()
    node.obey(start(1))
    await until(lambda: node.report().held.outcome or (node._shard and node._shard.has_ended), 10)
    await asyncio.sleep(0.05)
    monkeypatch.setattr(Runner, "was_signalled", lambda _: True)
    node._leaving.set()
    assert await result_of(node) == Lost(fault="machine", why="it was shut down")


async def test_the_pass_of_a_signalled_job_does_not_count_though_no_notice_comes(node, monkeypatch):
    monkeypatch.setattr("tollgate.worker.node.NOTICE_SECONDS", 0)
    monkeypatch.setattr(Runner, "was_signalled", lambda _: True)
    node.may_end.set()
    node.obey(start(1))
    assert await result_of(node) == Lost(fault="machine", why="it was shut down")


async def test_no_job_runs_on_another_tree(node):
    node.obey(start(1, "another"))
    assert "not another" in (await result_of(node)).why
    assert not node.ran


async def test_a_slow_checkout_is_reported_until_the_job_begins(node, monkeypatch):
    monkeypatch.setattr(shard, "PREPARING_SECONDS", 0.01)
    node.checked_out.clear()
    node.obey(start(1))
    await until(lambda: node.report().held.preparing, 10)
    node.checked_out.set()
    await until(lambda: node.ran, 10)
    assert not node.report().held.preparing


async def test_the_first_failed_tests_are_reported_while_the_job_runs(node):
    node.failing = [f"test {number // 2}" for number in range(20_000)]
    node.obey(start(1))
    symptoms = await until(lambda: node.report().held.symptoms, 10)
    assert [each.test for each in symptoms] == [f"test {number}" for number in range(MAX_SYMPTOMS - 1)]
    assert node.report().held.outcome is None
    assert node.report().serial < 3 * MAX_SYMPTOMS


async def test_a_silent_job_shows_a_symptom_and_times_out_by_a_limit_that_came_while_it_ran(node):
    node.obey(start(1, limit=HangLimit(length=99, silence=99), hang_after_seconds=0.1))
    await until(lambda: node.ran, 10)
    node.obey(Limit(build=1, limit=HangLimit(length=1, silence=0.1)))
    ending = await until(lambda: node.report().held.outcome, 10)
    (symptom,) = node.report().held.symptoms
    assert symptom.test is None and 0.1 <= symptom.seconds < ending.seconds
    assert ending.name == "timeout" and ending.silence >= 1 and "as hung" in ending.excerpt


async def test_a_new_leaders_greeting_counts_only_while_the_job_runs(node):
    node.obey(start(1))
    await until(lambda: node.ran, 10)
    node.obey(Greet(build=1, epoch=5))
    node.may_end.set()
    await until(lambda: node.report().held.outcome, 10)
    node.obey(Greet(build=1, epoch=6))
    assert node.report().held.greeted_by == 5


async def test_a_job_that_is_past_only_the_learnt_limit_shows_a_symptom_and_passes(node):
    node.obey(start(1, limit=HangLimit(length=0.01, silence=0.01)))
    await until(lambda: node.report().held.symptoms, 10)
    node.may_end.set()
    assert (await until(lambda: node.report().held.outcome, 10)).name == "passed"


async def test_a_test_that_has_not_ended_is_a_symptom_while_the_job_prints_and_is_learnt_from(node):
    node.lines, node.test_seconds = 75, 1.2
    node.may_end.set()
    node.obey(start(1, limit=HangLimit(length=0.1, silence=1)))
    ending = await until(lambda: node.report().held.outcome, 10)
    assert ending.name == "passed" and ending.silence >= 1.2
    assert [symptom.test for symptom in node.report().held.symptoms] == [None]


async def test_a_slow_job_that_still_prints_passes(node):
    node.lines = 75
    node.may_end.set()
    node.obey(start(1, limit=HangLimit(length=0.1, silence=0.7), hang_after_seconds=0.1))
    ending = await until(lambda: node.report().held.outcome, 10)
    assert ending.name == "passed" and ending.seconds > 1.4 and 0.01 < ending.silence < 0.7
    assert not node.report().held.symptoms


async def test_a_configured_timeout_replaces_the_learnt_limit(node):
    node.obey(start(1, limit=HangLimit(length=0.1, silence=0.1), timeout_seconds=1, hang_after_seconds=0.1))
    ending = await until(lambda: node.report().held.outcome, 10)
    assert (ending.name, ending.silence) == ("timeout", None) and ending.seconds >= 0.99
    assert [symptom.test for symptom in node.report().held.symptoms] == [None]


async def test_clearing_up_after_a_job_counts_towards_no_timeout(node, monkeypatch, tmp_path):
    class Tidy(ShellRunner):
        async def prepare(self):
            self.workspace.checkout.mkdir(parents=True)
            return "the tree"

    async def clear_up(*_, **__):
        await until(lambda: node._shard.watchdog.seconds > 3.2, 30)

    monkeypatch.setattr(shard, "runner_named", lambda name: Tidy)
    monkeypatch.setattr(shard.Workspace, "after_job", clear_up)
    node._folders._host = dataclasses.replace(node._host, cache=SimpleNamespace(git_dir=tmp_path / "cache"))
    order = start(1)
    node.obey(replace(order, job=Job(command="true", timeout_seconds=3), ticket=Ticket("", "", "", 0, "")))
    assert (await until(lambda: node.report().held.outcome, 30)).name == "passed"


@pytest.mark.parametrize(("waits_for_cell", "fault"), [(False, "tree"), (True, "machine")])
async def test_a_checkout_that_is_late_by_itself_is_its_trees(node, monkeypatch, waits_for_cell, fault):
    if waits_for_cell:
        monkeypatch.setattr(shard.Workspace, "fetch", lambda _, supply: supply.through_cell(None))
    node.checked_out.clear()
    node.obey(replace(start(1), prepare_seconds=1))
    assert "no checkout after 1 s" in (await result_of(node)).why
    assert node.report().held.outcome.fault == fault


async def test_a_wait_for_a_turn_ends(node, monkeypatch):
    class Unlucky(shard.runner_named("any")):
        @contextlib.asynccontextmanager
        async def turn(self):
            await asyncio.Event().wait()
            yield

    monkeypatch.setattr(shard, "runner_named", lambda name: Unlucky)
    monkeypatch.setattr(shard, "TURN_SECONDS", 0)
    node.obey(start(1, timeout_seconds=1))
    assert "kept the job waiting" in (await result_of(node)).why


async def test_a_job_waits_for_its_turn_for_as_long_as_others_take_theirs(node, monkeypatch):
    looks = []

    class Last(shard.runner_named("any")):
        @contextlib.asynccontextmanager
        async def turn(self):
            await until(lambda: len(looks) >= 3)
            yield

        def others_progress(self):
            looks.append(None)
            return len(looks)

    monkeypatch.setattr(shard, "runner_named", lambda name: Last)
    monkeypatch.setattr(shard, "TURN_SECONDS", 0)
    node.obey(start(1, timeout_seconds=1))
    await until(lambda: node.ran or node.report().held.outcome, 30)
    assert node.ran


@pytest.mark.parametrize(("answers", "writes"), [(True, True), (True, False), (False, True)])
async def test_a_tree_that_was_tried_before_waits_longer_for_its_content(node, monkeypatch, answers, writes):
    async def fetch(*_):
        await asyncio.sleep(0.6 if answers else 600)

    async def fetch_twice(_, supply):
        for _ in range(2):
            await supply.through_cell(None)

    monkeypatch.setattr(shard.Shard, "_fetch_from_any_cell", fetch)
    monkeypatch.setattr(shard.Workspace, "fetch", fetch_twice)
    monkeypatch.setattr(shard, "LONGEST_WAIT_SECONDS", 600 if answers else 1.5)
    if not writes:
        node.checked_out.clear()
    node.obey(replace(start(1), prepare_seconds=1, attempt=shard.WAITING_ATTEMPTS))
    await until(lambda: node.ran or node.report().held.outcome, 30)
    if answers and writes:
        assert node.ran
    else:
        assert ("writing its files" if answers else "still being fetched") in node.report().held.outcome.why
        assert node.report().held.outcome.fault == "tree"
