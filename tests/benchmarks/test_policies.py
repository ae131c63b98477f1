"""The policy benchmark patches the product's code, so it must be seen to run."""

import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.plays import Case, play, print_table


def run(module: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", module, *arguments]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


def output(module: str, *arguments: str) -> str:
    result = run(module, *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_the_table_has_a_row_for_each_policy():
    policies = ("scouted", "wide", "classic")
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
