"""Simulates a small pool whose job selects tests by diff, with one change that makes it 13 times as slow.

python -m benchmarks.selective --seeds 1-40 --workers 24

The sizes are those of a trial of `verification/`. The slow change has to cost one slow run, and no more.
"""

import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import click

from benchmarks.plays import seed_range
from tollgate.base.config import Queue
from tollgate.lab.sim import Delays, Simulation, Suite, sim_config
from tollgate.lab.workloads.workload import Approve, Defect, Header, Workload
from tollgate.policy.registry import POLICIES

RUN_SECONDS, SLOW_SECONDS = 3.0, 38.0
CHANGES_PER_RENAME = 20
DELAYS = Delays(merge=0.01, checkout=0.2, push=0.2, step=0.25, read=0.1)


class Day(NamedTuple):
    policy: str = "scouted"
    workers: int = 24
    squash: bool = False
    # Approvals a second.
    rate: float = 3.0
    changes: int = 120
    slow_change: str = "c080"
    broken_share: float = 0.04


def workload_of(day: Day, seed: int) -> Workload:
    """In a rename, the later change breaks a test that only the earlier one's diff selects."""
    chance, names = random.Random(seed), [f"c{number:03}" for number in range(day.changes)]
    may_rename = [n for n in range(day.changes - 3) if day.slow_change not in names[n : n + 4]]
    renamed = chance.sample(may_rename, day.changes // CHANGES_PER_RENAME)
    approvals, at = [], 0.0
    for number, name in enumerate(names):
        at += chance.expovariate(day.rate)
        defect = partial(Defect, test=f"c{number}/t", at=chance.uniform(0.1, 0.95))
        defects: tuple[Defect, ...] = ()
        if number in renamed:
            defects = (defect(with_=(names[number + chance.randint(1, 3)],)),)
        elif name != day.slow_change and chance.random() < day.broken_share:
            defects = (defect(),)
        approvals.append(Approve(at=at, id=name, edits=((number, 0, 0),), defects=defects))
    header = Header(
        workload="selective",
        seed=seed,
        workers=day.workers,
        shards=2,
        run_minutes=RUN_SECONDS / 60,
        run_spread=0.15,
        flake_rate=0.01,
        stragglers=0.01,
        test_names=False,
        flake_at=1.0,
        keep_going=True,
    )
    return Workload.in_order(header, *approvals)


def simulation_of(day: Day, seed: int, slow_seconds: float = SLOW_SECONDS) -> Simulation:
    workload = workload_of(day, seed)
    config = sim_config(workload, Queue(policy=day.policy), squash=day.squash, selects_tests=True)
    suite = Suite(selective=True, slow=frozenset([day.slow_change]), slow_seconds=slow_seconds)
    return Simulation(workload, config, delays=DELAYS, suite=suite)


def seconds_to_drain(simulation: Simulation) -> float:
    if simulation.run().unfinished or simulation.violations:
        raise click.ClickException(f"seed {simulation.workload.header.seed}: {simulation.violations}")
    return max(ending.at for ending in simulation.endings.values())


def slow_runs_lost(day: Day, seed: int) -> float:
    """By how many slow runs the last verdict is later than on the same day with no slow change."""
    with_it, without = (seconds_to_drain(simulation_of(day, seed, each)) for each in (SLOW_SECONDS, 0))
    return (with_it - without) / SLOW_SECONDS


@click.command()
@click.option("--seeds", default="1-40", callback=seed_range)
@click.option("--policy", default="scouted", type=click.Choice(list(POLICIES)))
@click.option("--workers", default=Day().workers)
@click.option("--rate", default=Day().rate, help="Approvals a second.")
@click.option("--changes", default=Day().changes)
@click.option("--slow-change", default=Day().slow_change)
@click.option("--broken-share", default=Day().broken_share)
@click.option("--squash", is_flag=True)
@click.option("--jobs", default=4)
def main(seeds, jobs, **settings) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        lost = list(pool.map(partial(slow_runs_lost, Day(**settings)), seeds))
    print(*(f"{seed}:{runs:.1f}" for seed, runs in zip(seeds, lost, strict=True)))
    print(f"slow runs lost: mean {statistics.mean(lost):.2f}, worst {max(lost):.2f}")


if __name__ == "__main__":
    main()
