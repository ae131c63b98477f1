"""A real pytest job on a running gate."""

import sys

from tests.cluster.harness import until

SUITE = """
import pathlib, time

def test_sum(): assert 1 + 1 == 3

def test_waits():
    while pathlib.Path({hold!r}).exists(): time.sleep(0.05)
"""


def test_a_failed_test_is_known_while_its_job_goes_on(gate, project, tmp_path):
    job = f"[ ! -e test_a.py ] || {sys.executable} -m pytest -q"
    gate.cli("up", "--repo", project.origin, "--job", job, "--test-output", "pytest")
    gate.hold()
    api = gate.api
    change = api.approve(project.branch("a", {"test_a.py": SUITE.format(hold=str(tmp_path / "hold"))}))

    until(lambda: "test_a.py::test_sum" in str(api.get("/v1/events?after=0")))
    assert api.change(change)["state"] == "queued"
    gate.release()

    assert api.verdict(change)["reason"] == "tests"
    assert "test_a.py::test_sum" in gate.cli("show", change).stdout


TWO_TESTS = """
import os, pathlib

def test_sum(): assert not pathlib.Path("broken").exists()

def test_other(): assert "TOLLGATE_ONLY_TESTS" not in os.environ
"""


def test_only_whole_runs_of_real_pytest_prove_a_verdict(gate, project):
    suite = project.branch("suite", {"test_a.py": TWO_TESTS})
    project.git("push", "origin", f"{suite}:refs/heads/main")
    gate.job = f"{sys.executable} -m pytest -q -p no:asyncio"
    api = gate.up("--test-output", "pytest")

    change = api.approve(project.branch("broken"))

    assert api.verdict(change)["reason"] == "tests"
    assert not any("focus" in each for each in api.get("/v1/events?limit=10000")["events"])
    gate.check_promises()
    assert gate.json("audit")["checked"]["control"]


A_PAIR = """
import pathlib, time

def test_pair(): assert not (pathlib.Path("c2").exists() and pathlib.Path("c7").exists())

def test_long(): time.sleep(10)
"""


def test_short_runs_of_real_pytest_find_a_pair_and_decide_nothing(gate, project):
    suite = project.branch("suite", {"test_a.py": A_PAIR})
    project.git("push", "origin", f"{suite}:refs/heads/main")
    gate.job = f"{sys.executable} -m pytest -q -p no:asyncio"
    api = gate.up("--test-output", "pytest", "--workers", 24, "--shards", 1)
    assert api.endings(api.approve(project.branch("first"))) == ["merged"]

    commits = [project.branch(f"c{number}") for number in range(10)]
    changes = list(map(api.approve, commits))

    assert api.endings(*changes) == ["failed" if each == changes[7] else "merged" for each in changes]
    events = api.get("/v1/events?limit=10000")["events"]
    short = {each["build"]: each for each in events if "focus" in each}
    assert {(each["kind"], *each["focus"]["tests"]) for each in short.values()} == {
        ("scout", "test_a.py::test_pair")
    }
    results = [each["result"] for each in events if "result" in each and each.get("build") in short]
    assert any(each.get("confirmed") for each in results)
    assert any(each["outcome"] == "failed" for each in results)
    gate.check_promises()
