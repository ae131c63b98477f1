"""Measures how often a change lands whose own test fails most runs. See journal/lucky-passes.md.

python -m benchmarks.unsteady_changes --days 200

A cell has the share of all days on which it landed, the same of the days on which a build of it had failed,
and the mean minutes until it was failed on the others.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean
from typing import NamedTuple

import click

from tollgate.base.config import Queue
from tollgate.core import records as r
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import parse_workload

CHANCES = (0.9, 0.7, 0.5)
# What each case changes in a pool of 45 builds, whose job names its tests and declares nothing.
CASES = {
    "large pool": {},
    "one shard": {"header": {"workers": 45, "shards": 1}},
    "no names": {"header": {"workers": 240, "test_names": False}},
    "declared": {"config": {"runs_all_tests": True}},
    "hangs": {"kind": "hang"},
    "20 behind it": {"behind": 20},
    "short runs": {"header": {"rerun_minutes": 3}},
    "classic": {"config": {"queue": Queue(policy="classic")}},
    "wide": {"config": {"queue": Queue(policy="wide")}},
    "small pool": {"header": {"workers": 16}},
    "small pool, short runs": {"header": {"workers": 16, "rerun_minutes": 3}},
}


class Day(NamedTuple):
    has_landed: bool
    has_failed_a_build: bool
    minutes: float


def failed_after(chance: float, seed: int, **case) -> float | None:
    """None if it landed."""
    day = play(chance, seed, **case)
    return None if day.has_landed else day.minutes


def play(chance: float, seed: int, header=(), config=(), kind="test", behind=0) -> Day:
    defect = {"test": "t", "at": 0.5, "chance": chance, "kind": kind}
    lines = [
        {"workload": "unsteady", "seed": seed, "workers": 90, "shards": 2, "flake_rate": 0, **dict(header)},
        {"at": 0, "approve": "bad", "edits": [[1, 1, 1]], "defects": [defect]},
        *({"at": n, "approve": f"good{n}", "edits": [[1 + n, 1, 1]]} for n in range(1, behind + 1)),
    ]
    workload = parse_workload(map(json.dumps, lines))
    day = Simulation(workload, sim_config(workload, **dict(config)))
    records = list[r.Record]()
    day.on_record = records.append
    report = day.run()
    assert not (report.unfinished or report.violations), day.violations
    has_landed = report.merged > behind
    has_failed = any(isinstance(each, r.BuildEnded) and each.state == "failed" for each in records)
    failed_at = next((each.at for each in records if isinstance(each, r.Rejected)), 0)
    return Day(has_landed, has_failed, failed_at / 60)


def cell(case: str, chance: float, days: int) -> str:
    played = [play(chance, seed, **CASES[case]) for seed in range(days)]
    landed = fmean(each.has_landed for each in played)
    after_a_failure = fmean([each.has_landed for each in played if each.has_failed_a_build] or [0])
    minutes = fmean([each.minutes for each in played if not each.has_landed] or [0])
    return f"{landed:.0%}, {after_a_failure:.0%}, {minutes:.0f}"


@click.command()
@click.option("--case", "cases", type=click.Choice(list(CASES)), multiple=True, default=list(CASES))
@click.option("--days", default=200)
@click.option("--jobs", default=4)
def main(cases, days, jobs) -> None:
    print("| Case | " + " | ".join(f"Fails {each:.0%}" for each in CHANCES) + " |\n|" + " --- |" * 4)
    with ProcessPoolExecutor(jobs) as pool:
        rows = {case: [pool.submit(cell, case, chance, days) for chance in CHANCES] for case in cases}
        for case, row in rows.items():
            print(f"| {case} | {' | '.join(each.result() for each in row)} |", flush=True)


if __name__ == "__main__":
    main()
