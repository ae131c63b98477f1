"""A worker needs none of its release's files once it has started."""

import shutil
from pathlib import Path

import tollgate
from tests.cluster import harness
from tests.cluster.harness import Gate, Project


def test_a_worker_that_has_yet_to_run_a_job_outlasts_the_install_of_another_release(tmp_path, monkeypatch):
    installed = tmp_path / "site/tollgate"
    shutil.copytree(Path(tollgate.__file__).parent, installed, ignore=shutil.ignore_patterns("__pycache__"))
    monkeypatch.setitem(harness.ENVIRONMENT, "PYTHONPATH", str(installed.parent))
    gate = Gate(tmp_path, project := Project(tmp_path))
    try:
        api = gate.up("--workers", 2)
        for path in installed.rglob("*.py"):
            path.write_text("raise ImportError('this is the code of another release')")
        assert "another release" in harness.tollgate("--version", status=1).stderr
        assert api.endings(api.approve(project.branch("good"))) == ["merged"]
        events = api.get("/v1/events?limit=10000")["events"]
        assert "lost" not in {each["state"] for each in events if each["type"] == "build_ended"}
    finally:
        monkeypatch.delitem(harness.ENVIRONMENT, "PYTHONPATH")
        gate.down()
