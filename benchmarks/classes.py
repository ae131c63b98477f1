"""What a cap does for people while agents flood the gate, in the simulator. Waits are in minutes."""

import json
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import click

from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.floor import floor_percentiles
from tollgate.lab.workloads.report import percentile
from tollgate.lab.workloads.swarm import SwarmRecipe, only_by
from tollgate.lab.workloads.workload import HOUR, MINUTE


def play(recipe: SwarmRecipe, seed: int, cap: int, declared: bool) -> dict[str, object]:
    """The pace is counted from the end of the first hour, when the pool is full, to the last approval."""
    began, day = time.process_time(), recipe.draw("swarm", seed)
    people, end = only_by(day, ""), recipe.hours * HOUR
    simulation = Simulation(day, sim_config(day, max_queued=cap or None, runs_all_tests=declared))
    simulation.run(until=(until := end))
    endings = simulation.endings
    # With no cap, the last of them would wait for half a day.
    while cap and not simulation.violations and any(each.id not in endings for each in people.approvals):
        simulation.run(until=(until := until + 30 * MINUTE))
    verdicts = {id: each.at for id, each in endings.items() if each.state != "withdrawn"}
    # One that has not ended counts with what it has waited so far.
    counted = (each for each in people.approvals if each.id in verdicts or each.id not in endings)
    waits = sorted((verdicts.get(each.id, until) - each.at) / MINUTE for each in counted)
    start, floor = min(HOUR, end / 2), floor_percentiles(people)[1]
    return {
        "seed": seed,
        "cap": cap,
        "people_p50": round(percentile(waits, 0.5), 1),
        "people_p99": round(percentile(waits, 0.99), 1),
        "floor_p99": floor,
        "ratio": round(percentile(waits, 0.99) / floor, 2),
        "people_unfinished": sum(each.id not in endings for each in people.approvals),
        "ended_per_hour": round(sum(start < at <= end for at in verdicts.values()) * HOUR / (end - start)),
        "violations": simulation.violations,
        "cpu_seconds": round(time.process_time() - began),
    }


@click.command(help=__doc__)
@click.option("--seed", "seeds", type=int, multiple=True, default=[1])
@click.option("--cap", "caps", type=int, multiple=True, default=[0, 500], help="0 is no cap.")
@click.option("--hours", default=SwarmRecipe.hours, type=float)
@click.option("--agents", default=SwarmRecipe.agents, type=float, help="Their approvals an hour.")
@click.option("--declared", is_flag=True, help="The job declares `runs_all_tests`.")
@click.option("--processes", default=4)
def main(
    seeds: list[int], caps: list[int], hours: float, agents: float, declared: bool, processes: int
) -> None:
    recipe = replace(SwarmRecipe("swarm"), hours=hours, agents=agents)
    with ProcessPoolExecutor(processes) as pool:
        for run in [pool.submit(play, recipe, seed, cap, declared) for seed in seeds for cap in caps]:
            click.echo(json.dumps(run.result()))


if __name__ == "__main__":
    main()
