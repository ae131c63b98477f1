"""Stopping a worker that holds a shard."""

import signal

import psutil

from tests.cluster.harness import until
from tests.cluster.test_deployment import deploy  # noqa: F401


def test_on_sigterm_idle_workers_stop_and_busy_ones_finish_their_shards(deploy, project):  # noqa: F811
    gate = deploy()
    gate.start()
    gate.jobs.hold()
    change = gate.api.approve(project.branch("a"))
    until(gate.jobs.runs)

    gate.processes["worker"].terminate()
    until(lambda: 0 < (workers := gate.api.status()["workers"])["live"] == workers["busy"] < 4)
    begun = gate.jobs.runs()
    gate.jobs.release()

    assert gate.processes["worker"].wait(60) == 0
    assert {gate.api.get(f"/v1/builds/{build}")["state"] for build in begun} <= {"passed", "cancelled"}
    gate.start("worker")
    assert gate.api.verdict(change)["build"] in begun


def test_sigint_stops_a_draining_worker_and_its_job_at_once(deploy, project):  # noqa: F811
    gate = deploy()
    gate.start()
    gate.jobs.hold()
    gate.api.approve(project.branch("a"))
    until(gate.jobs.runs)
    worker = gate.processes["worker"]
    family = psutil.Process(worker.pid).children(recursive=True)

    worker.terminate()
    until(lambda: "finishing a shard" in (gate.folder / "worker.log").read_text())
    worker.send_signal(signal.SIGINT)

    assert worker.wait(10) == 0
    until(lambda: not any(each.is_running() and each.status() != "zombie" for each in family))
