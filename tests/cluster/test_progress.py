"""On a running gate, with real jobs: no change stops the queue, and a stall says why."""

import asyncio
import subprocess

import pytest

from tests.cluster.harness import ENVIRONMENT, TOLLGATE, until


@pytest.mark.usefixtures("separate_hosts")
@pytest.mark.parametrize("policy", ["scouted", "classic"])
def test_a_job_that_kills_its_parent_fails_as_unbuildable_and_the_next_change_lands(gate, project, policy):
    gate.job = "if [ -e killer ]; then kill -9 $PPID; sleep 5; fi"
    # An isolated job can't reach its parent.
    api = gate.up("--workers", 4, "--policy", policy, "--no-isolation")
    killer, good = (api.approve(project.branch(name)) for name in ("killer", "good"))

    assert api.endings(killer, good) == ["failed", "merged"]
    change = api.change(killer)
    assert (change["reason"], api.get(f"/v1/builds/{change['build']}")["state"]) == ("unbuildable", "failed")
    assert "could not be run" in gate.cli("show", killer).stdout
    gate.check_promises()


def test_a_change_whose_lfs_content_was_never_pushed_fails_as_unbuildable(gate, project):
    pointer = f"version https://git-lfs.github.com/spec/v1\noid sha256:{'1' * 64}\nsize 5\n"
    api = gate.up("--workers", 4, "--shards", 2)
    files = {".gitattributes": "*.bin filter=lfs\n", "data.bin": pointer}
    missing, good = api.approve(project.branch("missing", files)), api.approve(project.branch("good"))

    assert api.endings(missing, good) == ["failed", "merged"]
    assert api.change(missing)["reason"] == "unbuildable"
    assert "data.bin" in gate.cli("show", missing).stdout
    gate.check_promises()


def test_a_hang_fails_and_a_slow_job_that_prints_lands(gate, project):
    gate.job = (
        "echo start; sleep 1.1; if [ -e hang ]; then sleep 3600; fi; "
        "if [ -e slow ] && ! git cat-file -e $TOLLGATE_BASE:slow; then "
        "for i in $(seq 12); do echo $i; sleep 1; done; fi"
    )
    api = gate.up("--workers", 8, settings="[[jobs]]\nhang_after_seconds = 8")
    slow, hang = (api.approve(project.branch(name)) for name in ("slow", "hang"))

    assert api.verdict(slow)["state"] == "merged"
    assert api.verdict(hang)["reason"] == "timeout"
    assert "stopped as hung" in gate.cli("logs", hang).stdout
    gate.check_promises()


def test_a_quiet_rebuild_after_quick_passes_lands(gate, project):
    gate.job = "sleep 1.1; if git diff --name-only origin/main...HEAD | grep -qx core; then sleep 35; fi"
    api = gate.up("--workers", 4)
    assert api.endings(api.approve(project.branch("docs"))) == ["merged"]
    assert api.endings(api.approve(project.branch("core"))) == ["merged"]


def test_a_stall_shows_in_status_in_the_metrics_and_to_an_author_who_waits(gate, project):
    api = gate.up("--workers", 2, settings="[[jobs]]\ntimeout_seconds = 600")
    assert api.endings(api.approve(project.branch("first"))) == ["merged"]
    gate.hold()
    command = [*TOLLGATE, "approve", project.branch("held"), "--wait", "--dir", gate.folder]
    with subprocess.Popen(
        command, cwd=project.clone, env=ENVIRONMENT, stderr=subprocess.PIPE, text=True
    ) as waiting:
        try:
            assert "has gone silent" in until(lambda: api.status()["stalled"])
            assert "STALLED: change 2 has been first" in gate.cli("status").stdout
            assert "tollgate_stalled 1" in api.get("/metrics")
            assert any("The queue is stalled" in line for line in waiting.stderr)
        finally:
            gate.release()
        waiting.communicate()
    assert (waiting.returncode, api.status()["stalled"]) == (0, None)


def test_status_names_a_standby_or_a_cell_that_is_down_and_a_standby_with_other_jobs(gate):
    api = gate.up("--coordinators", 2)
    leader = until(lambda: api.status()["leader"])
    standby = next(name for name in gate.pids() if name.startswith("coordinator") and name != leader)
    cell = next(name for name in gate.pids() if name.startswith("cell"))

    def notices():
        return " ".join(api.status()["notices"])

    gate.kill(standby, cell)
    until(lambda: f"coordinator {standby} is down" in notices() and f"cell {cell} is down" in notices())
    path = gate.folder / "tollgate.toml"
    path.write_text(path.read_text().replace("echo passed", "echo done"))
    asyncio.run(gate.cluster.start(map(gate.cluster.node, (standby, cell))))
    until(lambda: f"coordinator {standby} disagrees with the leader about the job" in notices())
    until(lambda: "is down" not in notices())
    assert "disagrees" in gate.cli("status").stdout
