"""The experiments and the policy benchmark patch the product's code, so each must be seen to run."""

import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from benchmarks.plays import Case, play, print_table
from experiments import reruns, variants
from tollgate.lab.workloads.workload import Approve, Defect, Header, Workload, save_workload


def run(module: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", module, *arguments]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


def output(module: str, *arguments: str) -> str:
    result = run(module, *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_the_table_has_a_row_for_each_policy():
    policies = ("scouted", "released", "wide", "classic")
    options = (f"--policy={policy}" for policy in policies)
    table = output("benchmarks.policies", "table", "smoke", "--seeds=1", "--jobs=1", *options)
    assert [row.split(" | ")[0] for row in table.splitlines()[2:]] == [f"| smoke, `{p}`" for p in policies]


def test_settings_reach_the_policy():
    usual = Case("smoke", 1)
    thin, set_thin = usual._replace(thin=True), usual._replace(settings=(("own_builds", False),))
    assert play(thin).report == play(set_thin).report != play(usual).report


@pytest.mark.parametrize("option", ["--set=nothing=1", "--set=gather=", "--seeds=5-1", "no-such-day"])
def test_the_table_refuses_a_bad_argument(option):
    result = run("benchmarks.policies", "table", option)
    assert result.returncode == 2 and "Invalid value" in result.stderr


def test_a_run_that_is_out_of_time_is_named_and_ranks_last(capsys):
    plays = [play(Case("smoke", 1)), play(Case("smoke", 2)), play(Case("peak", 3, limit=0.05))]
    print_table([("day", plays)])
    label, _, p99, *_ = capsys.readouterr().out.splitlines()[2].split(" | ")
    assert label == "| day **unfinished: 3**"
    assert p99 == f"{max(played.multiple('p99') for played in plays[:2]):.2f} (?)"


def test_the_window_is_plotted(tmp_path):
    plot = tmp_path / "window.svg"
    output("benchmarks.policies", "window", str(plot), "--workload=smoke", "--seeds=1", "--jobs=1")
    assert "queued, window held open" in plot.read_text()


@pytest.mark.parametrize("name", variants.VARIANTS)
def test_a_variant_of_the_released_policy_ends_every_change(name):
    assert variants.play_variant((name, Case("smoke", 1, "released"))).report.clean


@pytest.fixture
def day_with_reruns(tmp_path) -> Case:
    """A change every ten seconds, of which one in 25 is broken."""
    approvals = [Approve(at=10 * n, id=f"c{n}", edits=((n, 0, 0),)) for n in range(100)]
    for n in range(10, 100, 25):
        approvals[n] = replace(approvals[n], defects=(Defect(test=f"c{n}/t", at=0.5),))
    header = Header(workload="reruns", workers=800, keep_going=True, rerun_minutes=3)
    save_workload(Workload.in_order(header, *approvals), path := tmp_path / "day.jsonl")
    return Case(str(path), 1)


@pytest.mark.parametrize("name", reruns.VARIANTS)
def test_a_variant_with_reruns_fails_just_the_broken_changes(name, day_with_reruns):
    report = reruns.play_variant((reruns.VARIANTS[name], day_with_reruns)).report
    assert report.clean and (report.failed, report.wrongly_failed) == (4, 0)


def test_reruns_find_what_one_scout_for_a_batch_cannot(day_with_reruns):
    with_reruns, without = (
        reruns.play_variant((reruns.VARIANTS[name], day_with_reruns)).report
        for name in ("one-scout", "one-scout-no-reruns")
    )
    assert with_reruns.wait_p99 < without.wait_p99


def test_the_control_pass_is_compared():
    lines = output("experiments.main_control", "smoke", "--seeds=1").splitlines()
    assert [line.split()[2] for line in lines] == ["control", "trusting"] * 2


def test_the_ways_to_merge_are_compared():
    assert output("experiments.merges", "1", "smoke").count("ms of CPU each") == 9
