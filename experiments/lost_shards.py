"""A lost shard that runs again alone, against a whole rebuild. It prints a line for each day.

python -m experiments.lost_shards 9401 9410            # spot
python -m experiments.lost_shards 9401 9420 --wide     # quiet, with 32 shards and spot's preemptions
"""

import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace as with_fields
from itertools import product

import click
from msgspec.structs import replace

from tollgate.lab.sim.replay import WORKERS_PER_MACHINE, Simulation, sim_config
from tollgate.lab.workloads.catalog import RECIPES, load_workload
from tollgate.lab.workloads.everyday import spot_machines
from tollgate.lab.workloads.tidy import Recipe
from tollgate.lab.workloads.workload import Event, Fault, Workload
from tollgate.policy.registry import POLICIES

WIDE = 32


def singly(event: Event) -> Event:
    """As many workers are lost, but each by itself."""
    if isinstance(event, Fault) and event.target == "machine":
        return replace(event, target="worker", count=event.count * WORKERS_PER_MACHINE)
    return event


def wide_day(seed: int) -> Workload:
    quiet = RECIPES["quiet"]
    assert isinstance(quiet, Recipe)
    faults = tuple(each for each in spot_machines(random.Random(seed), 8) if isinstance(each, Fault))
    return with_fields(quiet, header={"shards": WIDE}, script=faults).draw("wide", seed)


def play(seed: int, lost: str, alone: bool, wide: bool) -> str:
    workload = wide_day(seed) if wide else load_workload("spot", seed)
    if lost == "workers":
        workload = Workload(workload.header, tuple(map(singly, workload.events)))
    config = sim_config(workload, rerun_lost_shards=alone)
    report = (simulation := Simulation(workload, config, POLICIES["scouted"])).run()
    moves = simulation.world.referee.seen["shard_moved"]
    waits = f"{report.wait_p50:.1f} {report.wait_p99:.1f}"
    return f"{seed} {lost} {alone} {waits} {report.runs_per_change:.3f} {moves}"


@click.command()
@click.argument("first", type=int)
@click.argument("last", type=int)
@click.option("--wide", is_flag=True)
def main(first: int, last: int, wide: bool) -> None:
    print("seed lost alone p50 p99 runs moves")
    days = product(range(first, last + 1), ("machines", "workers"), (False, True), [wide])
    with ProcessPoolExecutor(4) as processes:
        for line in processes.map(play, *zip(*days, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
