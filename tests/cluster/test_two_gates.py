"""Two gates that `up` starts on one origin."""

import asyncio
import shlex

import pytest

from tests.cluster.harness import Gate, tollgate, until


@pytest.fixture
def second(tmp_path, project):
    (tmp_path / "second").mkdir()
    gate = Gate(tmp_path / "second", project)
    yield gate
    gate.down()


def test_a_release_branch_has_a_gate_of_its_own(gate, second, project):
    project.origin_git("branch", "release/1.0", "main")
    api = gate.up("--workers", 2)
    gate.hold()
    waiting = api.approve(project.branch("feature"))
    release = second.up("--workers", 2, "--branch", "release/1.0")
    assert release.endings(release.approve(project.branch("fix"))) == ["merged"]
    gate.release()
    assert api.endings(waiting) == ["merged"]
    assert project.files() == {"feature"}
    assert project.origin_git("ls-tree", "--name-only", "release/1.0").split() == ["README", "fix"]
    gate.check_promises()
    second.check_promises()


def test_a_second_gate_is_refused_with_the_command_that_takes_over(gate, second, project):
    api = gate.up("--workers", 2)
    failed = api.verdict(api.approve(project.branch("broken")))
    gate.hold()
    waiting = api.approve(project.branch("feature"))
    complaint = second.refusal("up", "--workers", 2, "--repo", project.origin, "--job", second.job)
    assert not any(map(second.cluster.process, second.cluster.nodes()))
    assert api.status()["paused"] is None

    gate.cli("down")
    tollgate(*shlex.split(complaint.split("`")[1])[1:])
    assert second.api.change(failed["id"])["build"] == failed["build"]
    second.cli("resume")
    assert second.api.endings(waiting) == ["merged"]
    second.check_promises()
    assert second.json("take-over")["paused"] is None
    assert "another gate holds main" in gate.refusal("up")

    # As in a deployment, where a refused gate keeps running.
    second.cli("down")
    asyncio.run(gate.cluster.start(gate.cluster.nodes()))
    until(lambda: gate.api.status()["other_gate"])
    assert "`tollgate take-over`" in gate.cli("status").stdout
    assert "caught up" in gate.cli("take-over").stdout
    assert gate.api.change(waiting)["state"] == "merged"
