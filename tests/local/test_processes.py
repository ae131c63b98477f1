import asyncio
import os
import signal
import subprocess

import msgspec
import psutil
import pytest

from tests.pool.pids import ENDED
from tollgate.local import ports, processes
from tollgate.local.manifest import Node
from tollgate.local.ports import reserve_ports

# A shell whose child is stopped just as it starts waits as if for a disk.
FROZEN = {psutil.STATUS_STOPPED, psutil.STATUS_DISK_SLEEP}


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


@pytest.fixture
def ids_are_reused(monkeypatch):
    """Each process that has ended is still listed, and has a successor when psutil looks for it again."""
    listed, exists = psutil.pids, os.path.exists
    monkeypatch.setattr(psutil, "pids", lambda: [*listed(), ENDED])
    monkeypatch.setattr(os.path, "exists", lambda path: str(path).startswith("/proc/") or exists(path))


@pytest.mark.parametrize("has_ended", [False, True])
async def test_terminate_passes_over_an_id_that_changes_hands(sleeper, ids_are_reused, has_ended):
    process = psutil.Process(sleeper.pid)
    if has_ended:
        sleeper.kill()
        sleeper.wait()
    await processes.terminate([process])
    assert sleeper.poll() is not None
    processes.send([process], signal.SIGKILL)


def test_no_port_is_handed_out_twice():
    given = [port for _ in range(20) for first in [reserve_ports(2)] for port in (first, first + 1)]
    assert len(set(given)) == 40


def test_a_test_with_its_own_temporary_folder_gets_no_cursor_of_its_own(tmp_path, monkeypatch):
    monkeypatch.setattr(ports.tempfile, "tempdir", str(tmp_path))
    reserve_ports()
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("ephemeral", "allowed"),
    [
        ("16384\t32767\n", range(ports.FIRST, 16383)),
        ("1024\t29999\n", range(30000, ports.LAST)),
        ("1024\t65535\n", range(20000, ports.LAST)),
    ],
)
def test_ports_avoid_the_kernels_own_range_while_there_are_others(tmp_path, monkeypatch, ephemeral, allowed):
    (tmp_path / "range").write_text(ephemeral)
    (tmp_path / "cursor").write_bytes((20000).to_bytes(2))
    monkeypatch.setattr(ports, "EPHEMERAL", tmp_path / "range")
    monkeypatch.setattr(ports, "cursor_file", lambda: tmp_path / "cursor")
    monkeypatch.setattr(ports, "_is_free", lambda port: True)
    assert reserve_ports(2) in allowed


def test_a_frozen_family_has_no_member_that_was_born_too_late_for_the_signal(monkeypatch):
    listing = processes.with_descendants

    def slow_listing(roots):
        """On a busy machine, the list is out of date by the time that it is complete."""
        family = listing(roots)
        while roots[0].status() not in FROZEN and set(listing(roots)) <= set(family):
            pass
        return family

    monkeypatch.setattr(processes, "with_descendants", slow_listing)
    with subprocess.Popen(
        ["sh", "-c", "while :; do sleep 9 & sleep 0.05; done"], start_new_session=True
    ) as shell:
        try:
            asyncio.run(processes.freeze([root := psutil.Process(shell.pid)]))
            states = [process.status() for process in listing([root])]
        finally:
            os.killpg(shell.pid, signal.SIGKILL)
    assert len(states) > 1 and set(states) <= FROZEN | {psutil.STATUS_ZOMBIE}
