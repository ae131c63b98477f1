"""What a quarantine gives back on `field` with one test that fails often, in the simulator.

Each seed plays one day in several ways. Waits are in minutes, and `ratio` is the p99 over that of `plain`.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from typing import Any

import click

from benchmarks.plays import seed_range
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import RECIPES
from tollgate.lab.workloads.flaky_day import TEST, FlakyDayRecipe
from tollgate.lab.workloads.workload import HOUR, Quarantine, Workload

WAYS = ("plain", "flaky", "quarantined", "unedited", "late", "churn")
# In `unedited`, no change edits the test's file.
# In `late`, the admin acts this far into the day. In `churn`, another test is added so often.
LATE_SECONDS, CHURN_SECONDS = 1 * HOUR, 1 * HOUR


def day_of(way: str, seed: int, rate: float, hours: float | None) -> Workload:
    recipe = RECIPES["field-flaky"]
    assert isinstance(recipe, FlakyDayRecipe)
    at = {"quarantined": 0, "churn": 0, "late": LATE_SECONDS}.get(way)
    recipe = replace(recipe, rate=0 if way == "plain" else rate, quarantined_at=at)
    if hours:
        recipe = replace(recipe, day=replace(recipe.day, traffic=((hours, 350),)))
    day = recipe.draw("field", seed)
    unedited = (day.header.components, 0)
    if way == "unedited":
        return Workload(day.header, (Quarantine(at=0, test=TEST, file=unedited), *day.events))
    times = range(CHURN_SECONDS, int(day.events[-1].at), CHURN_SECONDS) if way == "churn" else ()
    others = (Quarantine(at=at, test=f"other/{at}", file=unedited) for at in times)
    return Workload.in_order(day.header, *day.events, *others)


def play(way: str, seed: int, rate: float, hours: float | None) -> dict[str, Any]:
    day = day_of(way, seed, rate, hours)
    simulation = Simulation(day, sim_config(day))
    report = simulation.run()
    figures = ("wait_p50", "wait_p99", "floor_p99", "runs_per_change", "wrongly_failed", "unfinished")
    return {
        "seed": seed,
        "way": way,
        **{name: getattr(report, name) for name in figures},
        "builds_that_withheld": simulation.world.referee.seen["tests_withheld"],
        "violations": simulation.violations,
    }


@click.command(help=__doc__)
@click.option("--seeds", default="1-3", callback=seed_range)
@click.option("--way", "ways", multiple=True, type=click.Choice(WAYS[1:]), default=WAYS[1:3])
@click.option("--rate", default=0.1, help="The share of builds that the test fails.")
@click.option("--hours", type=float, help="Of approvals at 350 an hour, in place of field's own traffic.")
@click.option("--processes", default=4)
def main(seeds: range, ways: list[str], rate: float, hours: float | None, processes: int) -> None:
    with ProcessPoolExecutor(processes) as pool:
        days = [[pool.submit(play, way, seed, rate, hours) for way in ("plain", *ways)] for seed in seeds]
        for runs in days:
            for run in runs:
                figures, plain = run.result(), runs[0].result()
                ratio = round(figures["wait_p99"] / plain["wait_p99"], 3)
                click.echo(json.dumps(figures | {"ratio": ratio}))


if __name__ == "__main__":
    main()
