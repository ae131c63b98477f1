"""`up` and `down` on a gate that is interrupted, edited or unwell."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from tests.cluster.harness import ENVIRONMENT, TOLLGATE, Gate, run, until
from tollgate.local.processes import GONE


def running(gate: Gate) -> set[int]:
    """Whatever writes to the gate's logs, by the kernel's account."""
    found = set()
    for pid in psutil.pids():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/fd/2").readlink().parent == gate.folder / "logs":
                found.add(pid)
    return found


@pytest.fixture(autouse=True)
def no_orphans(gate):
    yield
    gate.down()
    for pid in running(gate):
        os.kill(pid, signal.SIGKILL)


def edit(gate: Gate, old: str, new: str) -> None:
    path = gate.folder / "tollgate.toml"
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))


def restarted_by_up(gate: Gate, *options: object) -> set[str]:
    before = gate.pids()
    gate.cli("up", *options)
    return {name for name, pid in gate.pids().items() if pid != before.get(name)}


def test_nodes_that_up_did_not_live_to_record_never_begin(gate):
    gate.up("--workers", 2)
    gate.cli("down")
    recorded = gate.pids()

    def launcher() -> list[psutil.Process]:
        with contextlib.suppress(*GONE, psutil.AccessDenied):
            return [child for child in up.children() if "tollgate.cli.launch" in child.cmdline()]
        return []

    with psutil.Popen(
        [*TOLLGATE, "up", "--dir", gate.folder], env=ENVIRONMENT, stderr=subprocess.DEVNULL
    ) as up:
        [child] = until(launcher)
        up.suspend()
        until(lambda: child.status() == psutil.STATUS_ZOMBIE)
        assert running(gate) and gate.pids() == recorded
        up.kill()

    until(lambda: not running(gate))


@pytest.mark.parametrize("commands", [["down"], ["up", "down"]])
def test_down_stops_nodes_that_cluster_json_does_not_know(gate, commands):
    gate.up("--workers", 2)
    gate.cli("down")
    outdated = (gate.folder / "cluster.json").read_bytes()
    urls = gate.up().urls
    (gate.folder / "cluster.json").write_bytes(outdated)

    for command in commands:
        gate.cli(command)

    assert not running(gate)
    assert gate.api.urls == urls


def test_down_succeeds_though_it_can_write_nothing(gate):
    gate.up("--workers", 1)
    run(["prlimit", "--fsize=0", *TOLLGATE, "down", "--dir", gate.folder])
    assert not running(gate)


def test_up_gives_the_cells_a_new_lease_though_the_logs_were_deleted(gate):
    gate.up("--workers", 1)
    edit(gate, "[cluster]", "[cluster]\nworker_lease_seconds = 60")
    shutil.rmtree(gate.folder / "logs")

    assert restarted_by_up(gate) == {"cell-1", "coordinator-1"}


@pytest.mark.parametrize("shape", [(), ("--nodes-per-process", 2, "--workers-per-machine", 2)])
def test_workers_that_are_replaced_or_dropped_finish_their_shards(gate, project, tmp_path, shape):
    api = gate.up("--workers", 4, "--policy", "classic", *shape)
    api.verdict(api.approve(project.branch("first")))
    gate.hold()
    changes = [api.approve(project.branch(name)) for name in "abc"]
    builds, old = gate.chain_builds(3), gate.pids()

    edit(gate, "[security]", f'[security]\nshow_to_jobs = ["{tmp_path / "clone"}"]')
    assert {"worker-1", "worker-4"} < restarted_by_up(gate)
    gate.cli("up", "--workers", 1)
    gate.release()

    assert [api.verdict(change)["build"] for change in changes] == [builds[change] for change in changes]
    until(lambda: running(gate).isdisjoint(old.values()))
    assert api.endings(api.approve(project.branch("d"))) == ["merged"]
    until(lambda: api.status()["workers"]["live"] == 1)


def test_down_stops_a_worker_that_is_finishing_its_shard(gate, project):
    api = gate.up("--workers", 1)
    api.verdict(api.approve(project.branch("first")))
    gate.hold()
    api.approve(project.branch("a"))
    gate.chain_builds(1)
    assert "1 worker(s) will first finish" in gate.cli("up", "--no-isolation").stderr

    gate.cli("down")

    assert not running(gate)


def test_up_restarts_the_nodes_of_a_gate_that_has_no_leader(gate, project):
    api = gate.up("--workers", 1, "--store", "etcd")
    cluster = gate.cluster
    cluster.send(cluster.nodes("store"), signal.SIGSTOP)
    leaderless = until(lambda: not (status := api.status())["leader"] and status)
    assert (leaderless["queued"], leaderless["window"]) == (None, None)
    edit(gate, "[cluster]", "[cluster]\nstore_quota_mib = 256")

    assert {"store-1", "store-2", "store-3"} < restarted_by_up(gate)
    assert api.endings(api.approve(project.branch("a"))) == ["merged"]


def test_up_follows_a_store_that_was_moved(gate, project, tmp_path):
    api = gate.up("--workers", 1)
    change = api.verdict(api.approve(project.branch("a")))
    (disk := tmp_path / "disk").mkdir()
    edit(gate, str(gate.folder / "store.sqlite"), str(disk / "store.sqlite"))
    assert "move it" in gate.refusal("up")

    gate.cli("down")
    for file in gate.folder.glob("store.sqlite*"):
        file.rename(disk / file.name)
    gate.cli("up")

    assert api.change(change["id"]) == change
    edit(gate, str(gate.folder / "tokens"), str(disk))
    assert "tokens_dir can't change" in gate.refusal("up")
