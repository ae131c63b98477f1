import os
import subprocess

import msgspec
import psutil
import pytest

from tollgate.local import processes
from tollgate.local.manifest import Node
from tollgate.local.ports import reserve_ports


@pytest.fixture
def sleeper():
    with subprocess.Popen(["sleep", "300"]) as process:
        yield process
        process.kill()


def node_of(pid):
    return Node(name="n", role="cell", host="n", dir="", log="", pid=pid, born=processes.birth(pid))


def test_a_pid_that_went_to_another_process_is_not_the_nodes(sleeper):
    node = node_of(sleeper.pid)
    assert processes.find(node).pid == sleeper.pid
    assert processes.find(msgspec.structs.replace(node, born=node_of(os.getpid()).born)) is None


def test_a_process_that_ended_and_was_not_reaped_is_gone(sleeper):
    node = node_of(sleeper.pid)
    sleeper.kill()
    os.waitid(os.P_PID, sleeper.pid, os.WEXITED | os.WNOWAIT)
    assert processes.find(node) is None


async def test_terminate_ends_a_paused_process_and_what_it_left_behind():
    parent = psutil.Popen(["sh", "-c", "setsid sleep 300 & echo $!; wait"], stdout=subprocess.PIPE)
    with parent:
        child = node_of(int(parent.stdout.readline()))
        parent.suspend()
        await processes.terminate([parent])
        assert processes.find(child) is None
        assert parent.wait() is not None


def test_no_port_is_handed_out_twice():
    ports = [port for _ in range(20) for first in [reserve_ports(2)] for port in (first, first + 1)]
    assert len(set(ports)) == 40
