"""The mistakes of a first hour, each met with what to do."""

import time

import pytest

from tests.cluster.harness import refusal, tollgate


def test_a_repository_whose_branch_is_master_is_gated(gate, project):
    project.origin_git("branch", "--move", "main", "master")
    assert "--branch master" in gate.refusal("up", "--repo", project.origin, "--job", "true")
    gate.up("--branch", "master")
    gate.cli("approve", project.branch("first"), "--wait")
    assert project.origin_git("show", "master:first") == "first"
    # What was approved for one branch must never land on another.
    assert "the branch master" in gate.refusal("up", "--branch", "first")


def test_an_empty_repo_option_makes_no_gate(gate):
    """It is what `--repo "$(git remote get-url origin)"` gives outside a clone."""
    assert "repo.url: Expected a git URL" in gate.refusal("up", "--repo", "", "--job", "true")
    assert not gate.folder.exists()


def test_the_password_in_the_origins_url_can_be_changed(gate):
    gate.cli("up")
    host = gate.cluster.manifest.origin.partition("@")[2]
    before = gate.pids()["coordinator-1"]
    gate.cli("up", "--repo", f"http://gate:new@{host}")
    assert gate.pids()["coordinator-1"] != before
    assert "another origin" in gate.refusal("up", "--repo", f"http://gate:new@{host}2")


def test_a_mistyped_job_points_at_its_log(gate, project):
    gate.cli("up", "--repo", project.origin, "--job", "mkae test")
    done = gate.cli("approve", project.branch("first"), "--timeout", 8, status=1)
    assert f"see `tollgate logs 1 --dir {gate.folder}`" in done.stderr
    assert "No verdict after 8 s" in done.stderr
    assert "mkae" in gate.cli("logs", 1).stdout


def test_a_stopped_gate_or_a_wrong_token_is_named_at_once(gate, project):
    url = gate.up().urls[0]
    assert "TOLLGATE_TOKEN" in refusal("status", TOLLGATE_URL=url, TOLLGATE_TOKEN="wrong")
    gate.cli("down")
    began = time.monotonic()
    assert "is stopped" in gate.refusal("approve", project.branch("first"))
    assert time.monotonic() - began < 20
    gate.cli("up")
    gate.cli("approve", "first", "--wait")


@pytest.mark.parametrize(("typed", "meant"), [("stauts", "status"), ("aprove", "approve")])
def test_a_mistyped_command_gets_a_suggestion(typed, meant):
    assert f"Did you mean '{meant}'" in tollgate(typed, status=2).stderr
