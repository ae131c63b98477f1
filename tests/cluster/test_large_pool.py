"""A pool of a hundred builds completes a full proof, whatever befalls the gate meanwhile."""

import asyncio
import shlex

import pytest

from tests.cluster.harness import tollgate, until

# B breaks a test of A's, which runs only while A's file is in the diff. The proof must go on showing that.
JOB = """
if git diff --name-only "$TOLLGATE_BASE" HEAD | grep -qx a && [ -e a ] && [ -e b ]; then
    echo "FAILED tests/a.py::test_a"; exit 1
fi
while [ -e {holds}/$TOLLGATE_KIND ]; do sleep 0.2; done
"""
LARGE_POOL = (*("--workers", 100, "--nodes-per-process", 25, "--workers-per-machine", 25),)
SETTINGS = "[queue]\nconfirm_first = true\n[[jobs]]\ntest_pattern = '^FAILED (?P<test>.+)'\n"


def events(api, type, **fields):
    found = api.get("/v1/events?limit=10000")["events"]
    return [each for each in found if each["type"] == type and fields.items() <= each.items()]


def has_a_control_begun(api, subject):
    controls = {each["build"] for each in events(api, "planned", purpose="control", subject=subject)}
    return any(each["build"] in controls for each in events(api, "started"))


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_a_proof_outlives_a_landing_and_its_leader(gate, project, tmp_path, method):
    (holds := tmp_path / "holds").mkdir()
    gate.job = JOB.format(holds=shlex.quote(str(holds)))
    api = gate.up(*LARGE_POOL, "--coordinators", 2, settings=f'[repo]\nmerge_method = "{method}"\n{SETTINGS}')
    assert api.endings(api.approve(project.branch("first"))) == ["merged"]
    for kind in ("chain", "main"):
        (holds / kind).touch()
    a, b, c = (api.approve(project.branch(name)) for name in "abc")
    until(lambda: has_a_control_begun(api, b))
    (holds / "chain").unlink()
    assert api.endings(a) == ["merged"]

    gate.kill(old := api.status()["leader"])
    until(lambda: api.status()["leader"] not in (None, old))
    elected = events(api, "elected")[-1]["index"]
    (holds / "main").unlink()

    assert api.endings(b, c) == ["failed", "merged"]
    (verdict,) = events(api, "rejected")
    assert events(api, "planned", build=verdict["first_failure"])[0]["index"] < elected
    assert events(api, "planned", build=verdict["build"])[0]["index"] > elected
    assert project.files() == {"first", "a", "c"}
    gate.check_promises()


def test_a_proof_goes_on_from_a_backup(gate, project, tmp_path):
    (holds := tmp_path / "holds").mkdir()
    gate.job = JOB.format(holds=shlex.quote(str(holds)))
    api, config = gate.up(*LARGE_POOL, settings=SETTINGS), ("--config", gate.folder / "tollgate.toml")
    (holds / "main").touch()
    broken = api.approve(project.branch("broken", {"a": "new", "b": "new"}))
    until(lambda: has_a_control_begun(api, broken))
    tollgate("store", "backup", tmp_path / "backup", *config)
    lost = api.approve(project.branch("lost"))

    asyncio.run(gate.cluster.stop(gate.cluster.nodes("coordinator")))
    tollgate("store", "restore", tmp_path / "backup", "--replace", *config)
    (holds / "main").unlink()
    gate.cli("up")
    until(lambda: any(each["kind"] == "restored" for each in api.status()["pauses"]))
    gate.cli("resume")

    assert api.endings(broken, lost) == ["failed", "merged"]
    assert events(api, "rejected")[0]["last_control"]
    gate.check_promises()
