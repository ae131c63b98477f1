"""The independent check passes on a small gate with real jobs, and catches one that is set up wrongly."""

import sys
from pathlib import Path

import pytest

from tests.cluster.harness import ROOT, run
from verification import stories

SMALL = ["--store", "sqlite", "--workers", 8, "--shards", 1, "--job-seconds", 0.5, "--drain", 200]
# These take 30 s or more, whatever the length of a job.
LONG_STORIES = ["hanging", "slow"]
# Its first 3 s have a broken change.
SEED = 3


def trial(folder: Path, command: Path, *options: object, status: int | None) -> str:
    arguments = ["trial", folder / "trial", "--tollgate", command, *SMALL, "--sequels", 0, *options]
    return run([sys.executable, "-m", "verification", *arguments], cwd=ROOT, status=status).stdout


def sound_trial(folder: Path, *options: object) -> str:
    report = trial(folder, wrapper(folder), *options, status=None)
    assert "no_crawl: " in report and breaches(report) <= {"no_crawl"}, report
    return report


def breaches(report: str) -> set[str]:
    return {line.partition(":")[0] for line in report.splitlines() if line.endswith("breaches")}


def wrapper(folder: Path, before: str = "") -> Path:
    path = folder / "tollgate"
    path.write_text(f'#!/bin/sh\n{before}\nexec "{sys.executable}" -m tollgate "$@"\n')
    path.chmod(0o755)
    return path


def test_a_gate_keeps_every_promise_through_a_failover_with_lost_replies(tmp_path):
    load = "--coordinators", 2, "--rate", 2, "--duration", 10, "--without", *LONG_STORIES, "missing_submodule"
    report = trial(tmp_path, wrapper(tmp_path), *load, "--faults", "lost_replies", status=0)
    assert "'unbuildable': 1" in report and "('lost_replies', " in report


def test_a_job_that_selects_by_diff_meets_outages_and_gets_no_wrong_verdict(tmp_path):
    """Its pace varies by chance. `test_scouted` pins that issue."""
    left_out = "refusal", "freeze", "missing_lfs", "missing_submodule", *LONG_STORIES
    load = "--coordinators", 1, "--rate", 2, "--duration", 10, "--selective", "--without", *left_out
    report = sound_trial(tmp_path, *load, "--faults", "service_down", "service_flaps")
    assert "'outage': " in report and "'fail': " in report
    if breaches(report):
        pytest.xfail("in a small pool, the proof of a verdict can take longer than `no_crawl` allows")


def test_retries_reverts_and_undoings_under_squash_bring_only_what_was_asked_for(tmp_path):
    """A fifth of its changes are broken or held on purpose, so its pace says nothing."""
    others = [story.__name__ for story, *_ in (*stories.EVERYDAY, *stories.RARE) if story is not stories.good]
    load = "--coordinators", 1, "--rate", 0.5, "--duration", 10, "--sequels", 1, "--without", *others
    report = sound_trial(tmp_path, *load, "--merge-method", "squash", "--faults", "rewritten_main")
    assert "retried changes: {'" in report and "reverts made: {'" in report


def test_changes_that_the_host_refuses_fail_and_the_rest_land_through_lost_replies(tmp_path):
    others = [story.__name__ for story, *_ in stories.RARE]
    load = "--coordinators", 2, "--rate", 1, "--duration", 10, "--refused", 2, "--without", *others
    assert "'refused': 2" in sound_trial(tmp_path, *load, "--faults", "lost_replies")


def test_a_gate_without_isolation_whose_job_hides_its_failures_is_caught(tmp_path):
    sabotage = """[ "$1" = up ] && sed -i 's/exit 1/exit 0/g' "$5" && set -- "$@" --no-isolation"""
    left_out = "refusal", "freeze", "red_main", "missing_lfs", "missing_submodule", *LONG_STORIES
    load = "--coordinators", 1, "--rate", 5, "--duration", 3, "--seed", SEED, "--without", *left_out
    report = trial(tmp_path, wrapper(tmp_path, sabotage), *load, status=1)
    assert breaches(report) >= {"isolation", "passed", "content"}
