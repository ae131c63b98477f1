"""Each benchmark is played at its smallest, so that it can't rot unseen. No figure is judged."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cluster.harness import ROOT
from tollgate.lab.workloads.workload import Approve, Header, Workload, save_workload

BENCHMARKS = ROOT / "benchmarks"


def run(name: str, *arguments: object, **constants: object) -> str:
    """`constants` replace the module's own, such as the number of repeats."""
    script = f"import {name} as it; vars(it).update({constants!r}); it.main()"
    env = os.environ | {"PYTHONPATH": str(BENCHMARKS)}
    command = [sys.executable, "-c", script, *map(str, arguments)]
    with subprocess.Popen(command, cwd=ROOT, env=env, stdout=subprocess.PIPE, text=True) as process:
        try:
            output, _ = process.communicate()
        finally:
            process.terminate()  # After a timeout, this lets it stop its cluster.
    assert process.returncode == 0, output
    return output


@pytest.fixture
def three_changes(tmp_path) -> Path:
    header = Header(workload="three", workers=4, shards=1, run_minutes=1, flake_rate=0, components=9, files=1)
    approvals = (Approve(at=n, id=f"c{n}", edits=((n, 0, 0),)) for n in range(3))
    save_workload(Workload.in_order(header, *approvals), path := tmp_path / "three.jsonl")
    return path


def test_every_benchmark_has_a_run():
    programs = {path.stem for path in BENCHMARKS.glob("*.py") if "__main__" in path.read_text()}
    assert programs - {"policies"} == {name.removeprefix("test_") for name in globals()} & programs


def test_job_paths():
    assert "**/*.go" in run("job_paths", "diffs", "--files=500")
    assert "without" in run("job_paths", "waits", "--job-seconds=0", "--burst=2", "--repeats=1")


def test_accounts():
    assert "| Its turn has come |" in run("accounts", "smoke", "--seeds=1", "--jobs=1")


def test_admission():
    def lines(*arguments):
        sizes = {"COMPONENTS": 9, "FILES": 2, "BATCH": 20, "LEAST_BESIDE": 1, "PROCESSES": 1}
        return list(map(json.loads, run("benchmarks.admission", *arguments, **sizes).splitlines()))

    (burst,) = lines("burst", 6, "--phases")
    assert burst["replies"] == {"201": 6} and len(burst["slowest"]) == 7
    assert [each["case"] for each in lines("beside", "stack:2", "unpushed:2")] == [
        "alone",
        "stack:2",
        "unpushed:2",
    ]
    assert [each["replies"] for each in lines("refs", "--landed=3", "--count=1")] == [{"201": 2}] * 2
    sizes = "--workload=smoke", "--workers=8", "--first=2", "--count=3", "--seconds=0.1"
    assert lines("busy", *sizes)[0]["a_second"] > 0


def test_backlog():
    assert int(run("backlog", "20", "--seeds=1", "--jobs=1").split()[1]) > 0


def test_checkout_cost():
    assert "git status" in run("benchmarks.checkout_cost", "--files=20", "--differing=2")


def test_readers():
    figures = json.loads(run("benchmarks.readers", "--queued=5", "--readers=4", "--seconds=1", "overview"))
    assert figures["replies"].keys() == {"200", "bytes"}


@pytest.mark.timeout(600)
def test_existing_ci():
    if not all(map(shutil.which, ("gitea", "buildbot"))):
        pytest.skip("gitea or buildbot is not on PATH")
    figures = json.loads(run("existing_ci", "--changes=4", "--max-builds=4", "--job-seconds=3"))
    assert figures["changes"] == {"merged": 3, "failed": 1} and figures["leaders"] >= 3


def test_forecast():
    assert "| smoke, mean |" in run("forecast", "smoke", "--seeds=1", "--processes=1")


def test_github(three_changes):
    assert not json.loads(run("github", three_changes, "--hour=0", "--speed=60"))["promises broken"]


def test_limits():
    rows = json.loads(run("benchmarks.limits", "--share=0.002", "--jobs=1"))
    assert {row["shape"] for row in rows} == {"deep", "broom", "wide", "flat"}


def test_history():
    output = run("history", "--store=sqlite", "--changes=100", STARTS=1, TIMINGS=1, LOOKUPS=100)
    assert "100 ended changes: start-up" in output


def test_latency():
    assert "tollgate status" in run("latency", "--queued=2", "--workers=2", RUNS=1)


def test_leader_turns():
    figures = json.loads(run("leader_turns", "--queued=10", "--workers=8", "--seconds=0.1"))
    assert figures["terms"] >= 1 and len(figures["healthz_p50_p99_max"]) == 4


def test_dispatch():
    output = run("dispatch", "--workload=smoke", "--ahead=20", "--undeclared", BEHIND=3, BURST=3)
    assert output.count("builds/s") == 8


def test_real_day(three_changes):
    figures = json.loads(run("real_day", three_changes, "--branches=5", "--speed=60"))
    assert figures["merged"] == 3 and figures["sim_p50"] > 0


@pytest.mark.parametrize("jobs", ["--pool=4", "--real-jobs"])
def test_separate_hosts(three_changes, tmp_path, jobs):
    # The hosts' ports are fixed, so they get a network of their own, and end with it.
    script = """ip link set lo up; python=$0 workload=$1 out=$2 jobs=$3
        hosts() { "$python" -m benchmarks.separate_hosts "$@"; }
        hosts plan "$out/day" "$workload" --speed 60 --machines 2 --driver 127.0.0.1 \\
            --gates 127.0.0.2,127.0.0.3,127.0.0.4 --cells 127.0.0.2 --workers 127.0.0.3 "$jobs"
        for n in 2 3 4; do hosts serve "$out/day" 127.0.0.$n --data "$out/$n" --out "$out/$n" & done
        hosts play "$out/day" --data "$out/1" --out "$out/evidence"
    """
    apart = ["unshare", "-Urn", "--pid", "--kill-child", "--mount-proc", "bash", "-ec", script]
    output = subprocess.check_output([*apart, sys.executable, three_changes, tmp_path, jobs], cwd=ROOT)
    assert json.loads(output)["merged"] == 3
    tables = run("benchmarks.time_spent", "real", tmp_path / "evidence", "--speed=60")
    assert "The whole wait" in tables and "A push" in tables


def test_pools(tmp_path):
    sizes = ("--names=true", "--builds=4", "--loads=0.05", "--broken=0", "--seeds", "1", "1", "--jobs=1")
    (days := tmp_path / "days.jsonl").write_text(run("benchmarks.pools", "play", *sizes))
    assert run("benchmarks.pools", "compare", str(days), str(days)).count("(1.00)") == 3


def test_sweep():
    assert "0 of 1 days were bad" in run("benchmarks.sweep", "--seeds", "2", "2", "--jobs=1")


def test_time_spent():
    assert "The floor" in run("benchmarks.time_spent", "simulated", "smoke", "--jobs=1")


def test_tails():
    assert "minutes of the tail" in run("benchmarks.tails", "smoke", "--seeds=1", "--jobs=1")


def test_real_suite():
    """One quick file stands in for the suite, so the planted defects go unseen."""
    quick = "-m pytest -p no:cacheprovider tests/test_utils.py"
    program = Path(sys.executable).with_name("tollgate")
    options = (f"--tollgate={program}", "--policy=wide", "--changes=20", "--rate=20", "--workers=2")
    figures = json.loads(run("real_suite", *options, PYTEST=quick))
    assert (figures["changes"], figures["unfinished"], figures["audit_passed"]) == (20, 0, True)


def test_every_file():
    assert "102 names" in run("benchmarks.every_file", "--files=100", "--differing=1")


def test_selective():
    assert "slow runs lost" in run("benchmarks.selective", "--seeds=1", "--jobs=1", "--policy=wide")


def test_sim_speed():
    figures = json.loads(run("benchmarks.sim_speed", "smoke", "--policy=foresight"))
    assert (figures["unfinished"], figures["violations"]) == (0, [])


def test_store_bound():
    sizes = ("--store=sqlite", "--changes=3000", "--kept=1000")
    *_, last = run("benchmarks.store_bound", *sizes, SAMPLE=5).splitlines()
    assert json.loads(last)["after a restore"]["asked"] == 5


def test_store_scale():
    assert "restore over it" in run("store_scale", "archive", "--store=sqlite", "--rows=1000")


def test_store_torture():
    logs, *_, tally = run("store_torture", "random", "--rounds=1").splitlines()
    assert "lost 0 of" in tally
    shutil.rmtree(logs.removeprefix("logs: "))


def test_storm():
    sizes = ("--files=400", "--workers=8", "--shards=1", "--depth=5", "--workers-per-machine=4")
    figures = json.loads(run("storm", "storm", *sizes, "--run-seconds=1", "--traffic", STEADY_SECONDS=1))
    assert (figures["merged"], figures["failed"], figures["packs"]["machines"]) == (13, 1, 2)


def test_unsteady_changes():
    assert "| large pool | " in run("unsteady_changes", "--case=large pool", "--days=1", "--jobs=1")


def test_wrong_verdicts():
    assert run("wrong_verdicts", "--worlds=^flapping$", "--suspects=3", "--jobs=1").count("/3") == 3
    assert run("wrong_verdicts", "--pool=40", "--suspects=3", "--jobs=1").count("/3 + ") == 8


def test_paced_pushes():
    figures = json.loads(run("paced_pushes", "--seconds=3", "--pace=600", "--workers=8"))
    assert (sum(figures["changes"].values()), figures["breaches"]) == (10, 0)


def test_gates():
    figures = json.loads(
        run(
            "gates",
            "day",
            "--gates=3",
            "--workers=40",
            "--rate=60",
            "--hours=0.2",
            "--speed=600",
            "--no-faults",
        )
    )
    assert len(figures["changes"]) == 3 and figures["shards_checked"] > 0
    idle = run("gates", "idle", "--gates=3", "--workers=4", "--seconds=0.1", SETTLE_SECONDS=0, GATES_KILLED=1)
    sizes = ("--gates=3", "--workers=8", "--changes=8", "--seconds=0", "--speed=2000")
    crowd = run("gates", "crowd", *sizes, SETTLE_SECONDS=0, CROWD_POLL_SECONDS=0.2)
    assert json.loads(crowd)["gates_that_merged"] == 3
    assert len(json.loads(idle)["one_gate_seconds"]) == 1


def test_failover():
    sizes = ("--queued=300", "--workers=4", "--speed=600", "--kills=1")
    *_, last = run("benchmarks.failover", *sizes, SETTLE_SECONDS=1, FLOWING_FROM=2).splitlines()
    assert json.loads(last)["first_merge"] > 0


def test_quarantine():
    lines = run("quarantine", "--seeds=1", "--hours=0.1", "--way=quarantined", "--processes=1").splitlines()
    assert [json.loads(line)["violations"] for line in lines] == [[], []]


def test_classes():
    sizes = ("--hours=0.1", "--agents=100", "--cap=5", "--processes=1")
    assert json.loads(run("classes", *sizes))["people_unfinished"] == 0


def test_refusals():
    assert (
        json.loads(run("benchmarks.refusals", "--connections=2", "--approvals=2", SETTLE_SECONDS=0))[
            "median_ack_ms"
        ]
        > 0
    )


def test_fleet():
    sizes = ("--machines=2", "--count=5", "--cells=1", "--seconds=0.1")
    assert json.loads(run("fleet", "idle", *sizes, SETTLE_SECONDS=0))["nodes"] == 10
    assert json.loads(run("fleet", "churn", *sizes))["adopted"] == 2


def test_github_points():
    figures = json.loads(run("benchmarks.github_points", "--minutes=0.06", "--pace=600", SYNC_SECONDS=1))
    assert figures["points each"] > 0 and not figures["limits breached"]


def test_outage_days():
    assert "with a good change failed: 0" in run(
        "outage_days", "named", "--seeds=1", "--minutes=3", "--jobs=1"
    )


def test_tries():
    assert "an approval behind a try" in run("benchmarks.tries", "--files=3", RUNS=1)


def test_job_edits(three_changes):
    days = [*map(json.loads, run("job_edits", three_changes, "--edits=1", "--processes=1").splitlines())]
    assert len(days) > 1 and not any(each["violations"] for each in days)
