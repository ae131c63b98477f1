"""What a coordinator keeps of a try. See docs/reference/known-issues.md."""

import subprocess

import pytest

from tests.cluster.test_tries import up


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")
def test_a_tried_commit_that_the_origin_has_dropped_leaves_the_mirror(gate, project):
    up(gate, "--workers", 1)
    gate.json("try", commit := project.branch("leak", {"key": "made-up"}), "--wait")
    project.git("push", "origin", ":leak")
    gate.cli("down")
    gate.cli("up")
    mirror, *_ = gate.folder.rglob("fetched.git")
    assert subprocess.call(["git", "--git-dir", mirror, "cat-file", "-e", commit])
