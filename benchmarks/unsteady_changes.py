"""Measures how often a change lands whose own test fails most runs. See journal/unsteady-changes.md.

python -m benchmarks.unsteady_changes --days 200

A cell has the share of days on which it landed, and the mean minutes until it was failed on the others.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean

import click

from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import parse_workload

CHANCES = (0.9, 0.7, 0.5)
# What each case changes in a pool of 45 builds, whose job names its tests and declares nothing.
CASES = {
    "ladder": {},
    "one shard": {"header": {"workers": 45, "shards": 1}},
    "no names": {"header": {"workers": 240, "test_names": False}},
    "declared": {"config": {"runs_all_tests": True}},
    "hangs": {"kind": "hang"},
    "20 behind it": {"behind": 20},
    "short runs": {"header": {"rerun_minutes": 3}},
    "small pool": {"header": {"workers": 16}},
    "small pool, short runs": {"header": {"workers": 16, "rerun_minutes": 3}},
}


def failed_after(chance: float, seed: int, header=(), config=(), kind="test", behind=0) -> float | None:
    """None if it landed."""
    defect = {"test": "t", "at": 0.5, "chance": chance, "kind": kind}
    lines = [
        {"workload": "unsteady", "seed": seed, "workers": 90, "shards": 2, "flake_rate": 0, **dict(header)},
        {"at": 0, "approve": "bad", "edits": [[1, 1, 1]], "defects": [defect]},
        *({"at": n, "approve": f"good{n}", "edits": [[1 + n, 1, 1]]} for n in range(1, behind + 1)),
    ]
    workload = parse_workload(map(json.dumps, lines))
    day = Simulation(workload, sim_config(workload, **dict(config)))
    return None if day.run().merged > behind else day.now / 60


def cell(case: str, chance: float, days: int) -> str:
    failed = list(filter(None, (failed_after(chance, seed, **CASES[case]) for seed in range(days))))
    return f"{1 - len(failed) / days:.0%}, {fmean(failed or [0]):.0f}"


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
