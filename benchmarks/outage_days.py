"""Short days at the peak with three outages, for many seeds. It prints each day, and a summary.

python -m benchmarks.outage_days named --seeds 1-50
python -m benchmarks.outage_days nameless --seeds 1-50 --without canaries
"""

import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import click
import msgspec

from benchmarks.plays import seed_range
from tollgate.core import gate
from tollgate.core.thresholds import THRESHOLDS
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.everyday import PARALLEL_JOB
from tollgate.lab.workloads.report import Report
from tollgate.lab.workloads.untidy import FieldRecipe
from tollgate.lab.workloads.workload import HOUR, MINUTE, Fault, Workload

# A quarter of the breaks are compile errors, which fail every shard early, as an outage does.
JOBS = {"named": PARALLEL_JOB, "nameless": {"jitter": 0.2, "stragglers": 0.01, "test_names": False}}
GIVEN_UP_AFTER = 10 * HOUR


def draw(job: str, seed: int, minutes: float, *, has_outages: bool) -> Workload:
    chance = random.Random(f"outages/{seed}")
    first, second = (chance.uniform(0.3, 0.9) * minutes for _ in range(2))
    outages = tuple(
        Fault(at=at * MINUTE, kind="sour", target="machine", seconds=chance.uniform(1, 10) * MINUTE, share=1)
        for at in (first, first + 15, second)
    )
    recipe = FieldRecipe("short outages", ((minutes / 60, 350),), build_errors=0.25, header=JOBS[job])
    return replace(recipe, script=outages if has_outages else ()).draw("outage-days", seed)


def play(job: str, minutes: float, without: str | None, seed: int) -> Report:
    day = draw(job, seed, minutes, has_outages=without != "outages")
    limits = msgspec.structs.replace(THRESHOLDS, early_failures=0) if without == "canaries" else THRESHOLDS
    with patch.object(gate, "THRESHOLDS", limits):
        return Simulation(day, sim_config(day)).run(until=GIVEN_UP_AFTER)


@click.command()
@click.argument("job", type=click.Choice(list(JOBS)))
@click.option("--seeds", default="1-10", callback=seed_range)
@click.option("--minutes", default=110.0)
@click.option("--without", type=click.Choice(["canaries", "outages"]))
@click.option("--jobs", default=4)
def main(job: str, seeds: range, minutes: float, without: str | None, jobs: int) -> None:
    print("seed p50 p99 floor runs unfinished")
    reports = []
    with ProcessPoolExecutor(jobs) as pool:
        for each in pool.map(partial(play, job, minutes, without), seeds):
            figures = (each.wait_p50, each.wait_p99, each.floor_p99, round(each.runs_per_change, 2))
            print(each.seed, *figures, each.unfinished, flush=True)
            reports.append(each)
    wrong = sum(bool(each.wrongly_failed or each.overturned) for each in reports)
    ratios = [each.wait_p99 / each.floor_p99 for each in reports]
    print(
        f"p99 over the floor: median {statistics.median(ratios):.2f}, worst {max(ratios):.2f},",
        f"{sum(each > 2 for each in ratios)} over 2.",
        f"Median wait {statistics.median(each.wait_p50 for each in reports):.1f}.",
        f"Runs {statistics.fmean(each.runs_per_change for each in reports):.2f}.",
        f"Days with a breach: {sum(bool(each.violations) for each in reports)},",
        f"with a good change failed: {wrong}.",
    )


if __name__ == "__main__":
    main()
