"""How often the time that `status` gives for a backlog to clear is within a factor of two of the truth.

    python -m experiments.clearing [--first-seed N] [--seeds N] [--policy P]

Each backlog is approved at once, with the usual share of broken changes. It is asked about once a minute.
"""

import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from tollgate.base.config import Queue
from tollgate.coordinator.status.backlog import backlog
from tollgate.coordinator.status.forecast import Forecast
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import cook
from tollgate.lab.workloads.tidy import Recipe

# As changes and workers.
BACKLOGS = ((110, 2), (330, 16), (1000, 100))
POLL_SECONDS = 60


def ratios(changes: int, workers: int, policy: str, seed: int) -> list[float | None]:
    """Of each time that was given to the true one."""
    recipe = Recipe("a backlog", ((0.1, 10 * changes),), header={"workers": workers, "shards": 1})
    workload = cook(recipe, "backlog", seed)
    sim = Simulation(workload, sim_config(workload, Queue(policy=policy)))
    forecast, said, asked_at = Forecast(sim.gate), [], workload.events[-1].at

    def ask(_: object) -> None:
        nonlocal asked_at
        forecast.observe(sim.now)
        if (polls := int((sim.now - asked_at) // POLL_SECONDS)) > 0:
            asked_at += polls * POLL_SECONDS
            if outlook := backlog(sim.gate, forecast, sim.now):
                said.extend([(sim.now, outlook.clears_at)] * polls)

    sim.on_record = ask
    sim.run()
    cleared = max(sim.world.change(id).ended_at for id in range(1, sim.gate.state.next_change))
    return [due and (due - at) / (cleared - at) for at, due in said if at < cleared - POLL_SECONDS]


@click.command(help=__doc__)
@click.option("--policy", default=Queue().policy)
@click.option("--first-seed", default=1)
@click.option("--seeds", default=6)
def main(policy: str, first_seed: int, seeds: int) -> None:
    with ProcessPoolExecutor(6) as pool:
        for changes, workers in BACKLOGS:
            days = pool.map(partial(ratios, changes, workers, policy), range(first_seed, first_seed + seeds))
            asked = [each for day in days for each in day]
            given = list(filter(None, asked))
            short, long = (statistics.mean(map(test, given)) for test in ((0.5).__gt__, (2.0).__lt__))
            print(
                f"{changes} changes on {workers} workers: {len(given) / len(asked):.0%} had a time, "
                f"{1 - short - long:.0%} within, {short:.0%} short, {long:.0%} long, worst {max(given):.1f}x"
            )


if __name__ == "__main__":
    main()
