"""`tollgate bench`, `audit` and `demo` as their users run them, on real processes."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import get_args

import pytest
from msgspec.structs import replace

from tollgate.audit.evidence import Event, read_lines
from tollgate.base.config import Config, Repo
from tollgate.base.errors import TollgateError
from tollgate.lab.bench.network import require_namespaces
from tollgate.lab.bench.run import fake_job, work_folder
from tollgate.lab.workloads.workload import (
    Approve,
    Defect,
    Fault,
    FaultKind,
    FaultTarget,
    Header,
    OutsidePush,
    Sickness,
    Withdraw,
    Workload,
    save_workload,
)
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.local.ports import reserve_url

# Played at speed 1, so that its times are real seconds.
HEADER = Header(
    workload="test", workers=16, shards=2, run_minutes=1 / 60, flake_rate=0, components=99, files=1
)
BROKEN = (Defect(test="t", at=0.5),)


def tollgate(*arguments: object, status: int = 0) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "tollgate", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            output, errors = process.communicate()
        finally:
            process.terminate()  # After a timeout, this lets it stop its cluster.
    assert process.returncode == status, output + errors[-4000:]
    return subprocess.CompletedProcess(command, status, output, errors)


def figures(*arguments: object) -> dict:
    report = json.loads(tollgate("bench", *arguments, "--json").stdout.splitlines()[-1])
    assert (report["violations"], report["workers_leaked"], report["unfinished"]) == (0, 0, 0)
    return report


def approval(number: int, at: float, **more) -> Approve:
    return Approve(at=at, id=f"c{number}", edits=((number, 0, 0),), **more)


def saved(folder: Path, *events, **header) -> Path:
    path = folder / "workload.jsonl"
    save_workload(Workload.in_order(replace(HEADER, **header), *events), path)
    return path


def test_smoke_with_etcd_is_clean_and_can_be_audited_again(tmp_path):
    report = figures("smoke", "--speed=600", "--store=etcd", "--workers-per-machine=60", "--out", tmp_path)
    assert report["merged"] > report["failed"] > 0
    assert set(report["roles"]) == {"git", "store", "cell", "coordinator", "worker"}
    again = json.loads(tollgate("audit", "--run", tmp_path, "--json").stdout)
    assert again["checked"]["ran"] >= 4 * report["merged"] * (1 - report["carried_share"])
    assert again["unchecked"] == {}


@pytest.mark.parametrize("kind", [kind for kind in get_args(FaultKind) if kind not in get_args(Sickness)])
def test_a_fault_of_this_kind_on_every_target_breaks_no_promise(tmp_path, kind):
    if kind == "cut":
        try:
            require_namespaces()
        except TollgateError as error:
            pytest.skip(str(error))
    faults = [
        Fault(at=2 + 4 * number, kind=kind, target=target, seconds=3)
        for number, target in enumerate(get_args(FaultTarget))
    ]
    approvals = [approval(n, at=n, defects=BROKEN if n % 10 == 5 else ()) for n in range(32)]
    report = figures(saved(tmp_path, *faults, *approvals), "--speed=1", "--out", tmp_path / "run")
    assert (report["merged"], report["failed"]) == (29, 3)
    events = read_lines(tmp_path / "run" / "events.jsonl", Event)
    assert sum(event["type"] == "elected" for event in events) > 1


def test_a_search_for_a_partner_that_outlasts_the_queue_is_no_leak(tmp_path):
    pair = (Defect(test="t", at=0.1, with_=("c0",)),)
    workload = saved(tmp_path, approval(0, at=0), approval(1, at=9, defects=pair), run_minutes=8 / 60)
    # A probe that passes takes 8 s, which is longer than a leaked worker is waited for.
    script = "import runpy, tollgate.lab.bench.driver as it; it.RELEASE_SECONDS = 5; "
    script += "runpy.run_module('tollgate', run_name='__main__')"
    arguments = ["bench", workload, "--speed=1", "--json", "--out", tmp_path / "run"]
    output = subprocess.run([sys.executable, "-c", script, *arguments], capture_output=True, text=True).stdout
    report = json.loads(output.splitlines()[-1])
    assert (report["failed"], report["workers_leaked"]) == (1, 0)
    events = read_lines(tmp_path / "run" / "events.jsonl", Event)
    assert any(event.get("purpose") == "partner" for event in events)


def test_fake_jobs_keep_going_hang_and_suffer_on_a_sour_machine(tmp_path):
    two_tests = Defect(test="early", at=0.1), Defect(test="late", at=0.4)
    hang = (Defect(test="h", at=0.3, kind="hang"),)
    approvals = [approval(n, at=300 * n, defects={2: two_tests, 7: hang}.get(n, ())) for n in range(8)]
    sour = Fault(at=0, kind="sour", target="machine")
    workload = saved(tmp_path, sour, *approvals, keep_going=True, shards=1, run_minutes=20)
    # A run then takes 2 s, and the hour after which a job can be hung takes 6 s.
    report = figures(workload, "--speed=600", "--out", tmp_path / "run")
    assert (report["merged"], report["failed"], report["wrongly_failed"]) == (6, 2, 0)
    events = read_lines(tmp_path / "run" / "events.jsonl", Event)
    assert {event["symptom"]["test"] for event in events if "symptom" in event} == {"early", "late", None}
    results = [event["result"] for event in events if event["type"] == "shard_ended"]
    endings = {(result["outcome"], result.get("test"), result["seconds"] >= 2) for result in results}
    assert {("failed", "early", True), ("failed", None, False), ("timeout", None, True)} <= endings


@pytest.mark.parametrize("options", [(), ("--undeclared",), ("--declared",)])
def test_the_fake_job_declares_that_it_runs_all_tests_only_if_told_to(tmp_path, options):
    workload = saved(tmp_path, approval(1, at=0), approval(2, at=0, defects=BROKEN), workers=4)
    report = figures(workload, "--speed=1", "--out", tmp_path / "run", *options)
    assert (report["merged"], report["failed"]) == (1, 1)
    events = read_lines(tmp_path / "run" / "events.jsonl", Event)
    (configured,) = (event for event in events if event["type"] == "configured")
    assert configured.get("runs_all_tests", False) == ("--declared" in options)


def test_the_driver_withdraws_pushes_and_promotes_the_fix_for_a_red_main(tmp_path):
    bad_push = OutsidePush(
        at=0, id="p", edits=((90, 0, 0),), defects=(Defect(test="t", at=0.2, unless=("c4",)),)
    )
    approvals = [approval(1, at=3), approval(2, at=3, after="c1"), approval(3, at=3), approval(4, at=4)]
    workload = saved(tmp_path, bad_push, *approvals, Withdraw(at=3, id="c3"))
    report = figures(workload, "--speed=1", "--merge-method=squash")
    assert (report["merged"], report["withdrawn"], report["wrongly_failed"]) == (3, 1, 0)


async def test_a_gate_that_is_already_running_can_be_played_on_and_audited(tmp_path, monkeypatch):
    workload = saved(tmp_path, approval(1, at=0), approval(2, at=1, defects=BROKEN))
    origin, script = tmp_path / "origin.git", f"{reserve_url()}/script"
    tollgate("bench", workload, "--prepare", origin)
    config = Config(repo=Repo(url=str(origin)), jobs=(fake_job(HEADER, script, 1),))
    async with LocalCluster.create(tmp_path / "gate", config, Shape(), origin) as cluster:
        gate = cluster.manifest
        monkeypatch.setenv("TOLLGATE_URL", gate.api[0])
        monkeypatch.setenv("TOLLGATE_TOKEN", gate.token)
        options = ("--speed=1", "--origin", gate.origin, "--script", script)
        report = figures(workload, *options, "--out", tmp_path / "run")
        assert (report["merged"], report["failed"]) == (1, 1)
        assert "BROKEN" not in tollgate("audit", "--repo", gate.origin).stdout
        assert "first commit" in tollgate("bench", workload, *options, status=1).stderr
    logs = ("--worker-logs", tmp_path / "gate")
    assert (
        json.loads(tollgate("audit", "--run", tmp_path / "run", *logs, "--json").stdout)["checked"]["ran"] > 2
    )


def test_the_demo_shows_its_dashboard_report_and_audit():
    output = tollgate("demo", "--speed=600").stdout
    assert "/#token=" in output
    assert "verdicts an hour" in output
    assert output.count("kept") == 5


def test_a_late_write_to_the_work_folder_does_not_fail_the_run(tmp_path, monkeypatch):
    remove = os.rmdir

    def write_then_remove(path, **where):
        Path(path, "late").touch()
        remove(path, **where)

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with work_folder(None) as folder:
        (folder / "early").touch()
        monkeypatch.setattr(os, "rmdir", write_then_remove)
    monkeypatch.undo()
    assert [each.name for each in folder.iterdir()] == ["late"]
