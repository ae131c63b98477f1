"""How often a simulated verdict falls within the range that the gate gave for it, and how wide that is.

    python benchmarks/forecast.py                       # field, seeds 301-306
    python benchmarks/forecast.py peak quiet --policy classic --seeds 2
    python benchmarks/forecast.py quiet small --by-diff  # a job whose run time follows the changes
    python benchmarks/forecast.py drain                 # 330 changes at once, on 16 workers

"On approval" is the first range that a change gets. "While waiting" is every queued change's, once a minute.
"""

import statistics
import zlib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import click

from tollgate.base.config import Queue
from tollgate.coordinator.status.forecast import Forecast, Range
from tollgate.coordinator.status.progress import current_build
from tollgate.core.model import Change
from tollgate.core.records import Approved, Record
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import cook, load_workload
from tollgate.lab.workloads.tidy import Recipe
from tollgate.lab.workloads.truth import Fate

POLL_SECONDS = 60
DRAIN = Recipe("a backlog on a small pool", ((4, 2), (0.3, 1100)), header={"workers": 16, "shards": 1})
# The share of a whole run that a change's tests take. Each is as likely as the others.
TEST_SHARES = (0.03, 0.03, 0.03, 0.03, 0.15, 0.15, 0.15, 0.4, 0.4, 1.0)


class Quote(NamedTuple):
    change: int
    at: float
    range: Range | None


class Score(NamedTuple):
    # Of the changes that got a verdict, the share that had a range.
    given: float
    early: float
    late: float
    width_minutes: float
    left_minutes: float

    def __str__(self) -> str:
        within = f"{1 - self.early - self.late:.1%} ({self.early:.1%}, {self.late:.1%})"
        return f"{self.given:.0%} | {within} | {self.width_minutes:.0f} | {self.left_minutes:.0f}"


def score(sim: Simulation, quotes: list[Quote]) -> Score:
    decided = [each for each in quotes if sim.world.change(each.change).state in ("merged", "failed")]
    given = [
        (sim.world.change(each.change).ended_at or 0, each.at, each.range) for each in decided if each.range
    ]
    return Score(
        len(given) / len(decided),
        statistics.mean(ended < range.early for ended, _, range in given),
        statistics.mean(ended > range.late for ended, _, range in given),
        statistics.median(range.late - range.early for _, _, range in given) / 60,
        statistics.median(ended - at for ended, at, _ in given) / 60,
    )


def time_by_diff(sim: Simulation) -> None:
    """A build now takes as long as the slowest tests of the changes in it."""
    whole_run = sim.truth.build_fates

    def build_fates(firing: Any, tree: str, *rest: Any) -> list[Fate]:
        names = sim.origin.trees[tree] - sim.origin.content()
        shares = (TEST_SHARES[zlib.crc32(name.encode()) % len(TEST_SHARES)] for name in names)
        share = max(shares, default=min(TEST_SHARES))
        return [fate._replace(seconds=share * fate.seconds) for fate in whole_run(firing, tree, *rest)]

    sim.truth.build_fates = build_fates


def play(name: str, policy: str, by_diff: bool, seed: int) -> tuple[Score, Score]:
    workload = cook(DRAIN, name, seed) if name == "drain" else load_workload(name, seed)
    sim = Simulation(workload, sim_config(workload, Queue(policy=policy)))
    if by_diff:
        time_by_diff(sim)
    gate, forecast = sim.gate, Forecast(sim.gate)
    on_approval, while_waiting, polled_at = [], [], 0.0

    def quote(change: Change) -> Quote:
        ahead = gate.state.position(change)
        return Quote(change.id, sim.now, forecast.expect(ahead, current_build(gate, change, ahead), sim.now))

    def note(record: Record) -> None:
        nonlocal gate, forecast, polled_at
        if sim.gate is not gate:
            gate, forecast = sim.gate, Forecast(sim.gate)
        forecast.observe(sim.now)
        if isinstance(record, Approved) and (new := gate.state.changes[record.approval.id]).state == "queued":
            on_approval.append(quote(new))
        if sim.now - polled_at >= POLL_SECONDS:
            polled_at = sim.now
            while_waiting.extend(quote(gate.state.changes[id]) for id in gate.state.queue)

    sim.on_record = note
    sim.run()
    return score(sim, on_approval), score(sim, while_waiting)


@click.command(help=__doc__)
@click.argument("workloads", nargs=-1)
@click.option("--policy", default=Queue().policy)
@click.option("--by-diff", is_flag=True)
@click.option("--first-seed", default=301)
@click.option("--seeds", default=6)
@click.option("--processes", default=3)
def main(
    workloads: tuple[str, ...], policy: str, by_diff: bool, first_seed: int, seeds: int, processes: int
) -> None:
    columns = "had a range | within (early, late) | median width, min | median time left, min"
    print(f"| | on approval: {columns} | while waiting: {columns} |\n{'| --- ' * 9}|")
    with ProcessPoolExecutor(processes) as pool:
        for name in workloads or ["field"]:
            numbers = range(first_seed, first_seed + seeds)
            runs = list(pool.map(partial(play, name, policy, by_diff), numbers))
            means = [
                Score(*map(statistics.mean, zip(*scores, strict=True))) for scores in zip(*runs, strict=True)
            ]
            for label, (first, later) in zip(
                [*(f"seed {n}" for n in numbers), "mean"], [*runs, means], strict=True
            ):
                print(f"| {name}, {label} | {first} | {later} |", flush=True)


if __name__ == "__main__":
    main()
