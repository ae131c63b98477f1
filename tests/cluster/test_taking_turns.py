"""On a running gate, jobs that are not sealed never overlap, and the gate says so."""

import pytest

from tests.cluster.harness import tollgate, until


@pytest.mark.parametrize("shards", [1, 2])
def test_jobs_take_turns_and_the_pool_counts_one_build(gate, project, tmp_path, shards):
    job = f"mkdir {tmp_path}/held || touch {tmp_path}/met; sleep 0.3; rmdir {tmp_path}/held"
    where = ("--repo", project.origin, "--job", job, "--shards", shards)
    said = gate.cli("up", *where, "--workers", 4, "--no-isolation").stderr
    assert "take turns on this host" in said and "drop --no-isolation" in said
    assert ("can't wait for each other" in said) == (shards > 1)
    until(lambda: gate.api.get("/v1/status")["workers"]["live"] == shards)
    changes = [gate.api.approve(project.branch(f"change-{number}")) for number in range(4)]
    assert gate.api.endings(*changes) == ["merged"] * 4 and not (tmp_path / "met").exists()
    assert f"{4 - shards} worker(s) stay idle" in gate.cli("status").stdout
    assert "jobs take turns on its host" in gate.cli("machines").stdout
    assert "take turns on this host" in tollgate("check", "--config", gate.folder / "tollgate.toml").stdout


def test_up_says_where_a_shared_lock_belongs(gate, project):
    said = gate.cli("up", "--repo", project.origin, "--job", "true", "--workers", 1).stderr
    assert "show_to_jobs" in said and "take turns" not in said
