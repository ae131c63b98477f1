"""A lost shard that runs again alone, against a whole rebuild, on `spot`. It prints a line for each day."""

from concurrent.futures import ProcessPoolExecutor
from itertools import product

import click
from msgspec.structs import replace

from tollgate.lab.sim.replay import WORKERS_PER_MACHINE, Simulation, sim_config
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import Event, Fault, Workload
from tollgate.policy.registry import POLICIES


def singly(event: Event) -> Event:
    """As many workers are lost, but each by itself."""
    if isinstance(event, Fault) and event.target == "machine":
        return replace(event, target="worker", count=event.count * WORKERS_PER_MACHINE)
    return event


def play(seed: int, lost: str, alone: bool) -> str:
    workload = load_workload("spot", seed)
    if lost == "workers":
        workload = Workload(workload.header, tuple(map(singly, workload.events)))
    config = sim_config(workload, runs_all_tests=True, rerun_lost_shards=alone)
    report = (simulation := Simulation(workload, config, POLICIES["scouted"])).run()
    moves = simulation.world.referee.seen["shard_moved"]
    waits = f"{report.wait_p50:.1f} {report.wait_p99:.1f}"
    return f"{seed} {lost} {alone} {waits} {report.runs_per_change:.3f} {moves}"


@click.command()
@click.argument("first", type=int)
@click.argument("last", type=int)
def main(first: int, last: int) -> None:
    print("seed lost alone p50 p99 runs moves")
    days = product(range(first, last + 1), ("machines", "workers"), (False, True))
    with ProcessPoolExecutor(4) as processes:
        for line in processes.map(play, *zip(*days, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
