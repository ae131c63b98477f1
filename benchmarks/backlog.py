"""Measures how fast the simulated gate works off a backlog, while peak traffic goes on.

python -m benchmarks.backlog 1000 4000 --seeds 201-205
python -m benchmarks.backlog 10000 --workers 20000 --job parallel
"""

import statistics
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import click

from benchmarks.plays import seed_range
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import RECIPES, cook
from tollgate.lab.workloads.everyday import PARALLEL_JOB

HOUR, MINUTE = 3600, 60
# The backlog is approved within three minutes, once the gate has learnt the job.
BEGINS, HOURS_TO_ARRIVE = 1.25 * HOUR, 0.05
GIVEN_UP_AFTER = 12 * HOUR
# With `target`'s changes, but no hangs: a job that stops at its first failure, and a parallel runner.
FIXED = RECIPES["agents-fixed"]
JOBS = {"fixed": FIXED, "parallel": replace(FIXED, header=FIXED.header | PARALLEL_JOB)}


def verdicts_an_hour(size: int, workers: int, job: str, squash: bool, seed: int) -> float:
    """From the backlog's arrival until it is gone, and the first change has waited under 2.5 runs."""
    traffic = ((BEGINS / HOUR, 350), (HOURS_TO_ARRIVE, size / HOURS_TO_ARRIVE), (6, 350))
    recipe = JOBS[job]
    recipe = replace(recipe, traffic=traffic, header=recipe.header | {"workers": workers})
    workload = cook(recipe, f"field-{size}", seed)
    simulation = Simulation(workload, sim_config(workload, squash=squash, runs_all_tests=True))
    for now in range(int(BEGINS + HOURS_TO_ARRIVE * HOUR), int(BEGINS + GIVEN_UP_AFTER), 2 * MINUTE):
        simulation.run(until=now)
        state = simulation.gate.state
        approved = state.head.approved_at if state.queue else now
        if approved > max(BEGINS + HOURS_TO_ARRIVE * HOUR, now - 2.5 * workload.header.run_seconds):
            break
    endings = simulation.endings.values()
    return sum(each.at > BEGINS and each.state != "withdrawn" for each in endings) * HOUR / (now - BEGINS)


@click.command()
@click.argument("sizes", nargs=-1, type=int, required=True)
@click.option("--seeds", default="101-105", callback=seed_range)
@click.option("--jobs", default=5)
@click.option("--workers", default=3000)
@click.option("--job", default="fixed", type=click.Choice(list(JOBS)))
@click.option("--squash", is_flag=True)
def main(sizes, seeds, jobs, workers, job, squash) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        for size in sizes:
            rates = list(pool.map(partial(verdicts_an_hour, size, workers, job, squash), seeds))
            print(f"{size}: {statistics.median(rates):.0f} verdicts an hour, and {min(rates):.0f} at worst")


if __name__ == "__main__":
    main()
