"""A shard that has no result says whose fault that is."""

import asyncio
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from tollgate.base.errors import TollgateError
from tollgate.packs.faults import DiskFull, ServerFault, Unbuildable
from tollgate.protocol.messages import Held
from tollgate.worker.link.machine_link import MachineLink
from tollgate.worker.node import Node


async def held_after(error):
    async def run():
        raise error

    node = Node("w", SimpleNamespace(dir=Path("/no/such/folder")), MachineLink())
    node._held = Held(build=1, shard=0, tree="t", job_digest="j", epoch=1)
    shard = SimpleNamespace(run=run, ship_log=lambda: asyncio.sleep(0), log=SimpleNamespace(close=int))
    shard.was_signalled = shard.catches_sigterm = False
    await node._serve(shard, 1)
    return node._held


@pytest.mark.parametrize(
    ("kind", "fault"), [(Unbuildable, "tree"), (DiskFull, "machine"), (ServerFault, "server")]
)
async def test_a_known_cause_is_reported_as_it_was_raised(kind, fault):
    held = await held_after(kind("the cause"))
    assert (held.outcome.why, held.outcome.fault) == ("the cause", fault)


@pytest.mark.parametrize("kind", [AttributeError, TollgateError, OSError])
async def test_any_other_exception_is_the_machines_fault_and_is_logged_with_its_traceback(kind):
    with capture_logs() as logged:
        held = await held_after(kind("a bug"))
    assert (held.outcome.why, held.outcome.fault) == (f"unexpected {kind.__name__}: a bug", "machine")
    assert [line["exc_info"] for line in logged] == [True]


async def test_no_error_takes_a_login_to_the_leader():
    held = await held_after(ValueError("bad URL http://ci:made-up#2027@host/x"))
    assert held.outcome.why == "unexpected ValueError: bad URL http://host/x"


def test_importing_the_worker_leaves_the_recursion_limit_alone():
    script = "import sys, tollgate.worker.shell.runner; print(sys.getrecursionlimit())"
    assert subprocess.check_output([sys.executable, "-c", script]) == b"1000\n"
