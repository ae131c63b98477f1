"""How often a change that fails only beside another is told which, and what the search costs.

python experiments/partners.py                       # field and quiet
python experiments/partners.py quiet --seeds 100 --policy classic
python experiments/partners.py quiet --selective     # a job that tests only what changed
"""

import statistics
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from tollgate.base.config import Queue
from tollgate.core import records as r
from tollgate.core.progress.trend import worker_seconds
from tollgate.lab.sim import Simulation, Suite, sim_config
from tollgate.lab.workloads.catalog import load_workload

HEADS = (
    *("changes", "pairs", "named", "with the verdict", "wrongly", "wrongly until checked"),
    *("runs a change", "hours to name the rest, median", "most"),
)


def play(name: str, policy: str, suite: Suite, seed: int) -> tuple[Counter[str], list[float]]:
    """Returns counts, and how many hours after its verdict each partner was named."""
    workload = load_workload(name, seed)
    sim = Simulation(
        workload, sim_config(workload, Queue(policy=policy), selects_tests=suite.selective), suite=suite
    )
    counts, hours = Counter[str](), []
    # By change: when each set of partners was first named.
    said = defaultdict[int, dict[tuple[int, ...], float]](dict)

    def note(record: r.Record) -> None:
        if isinstance(record, r.Explained):
            said[record.change].setdefault(record.because_of, record.at)
        build = sim.gate.state.builds.get(record.build) if isinstance(record, r.BuildEnded) else None
        if build and build.purpose == "partner" and build.started_at is not None:
            counts["runs"] += worker_seconds(build) / workload.header.run_seconds / workload.header.shards

    sim.on_record = note
    sim.run()
    assert not sim.violations, sim.violations
    counts["changes"] = len(sim.names)
    for change in map(sim.world.change, sim.names):
        if change.reason == "tests":
            tree = sim.origin.content(change.failed_on).plus(sim.origin.ancestry(change.commit))
            # A flaky test that has landed is in every later tree.
            firing = [each for each in sim.origin.firing(tree) if each.defect.chance == 1]
            involved = {name for each in firing for name in (each.owner, *each.defect.with_)}
            is_pair = bool(firing) and all(each.defect.with_ for each in firing)
            wrong = {
                ids
                for ids in said[change.id]
                if ids and not (is_pair and involved >= {*map(sim.names.get, ids)})
            }
            counts["pairs"] += is_pair
            counts["wrong" if change.because_of in wrong else "corrected"] += bool(wrong)
            if change.because_of and change.because_of not in wrong:
                hours.append(max(0, said[change.id][change.because_of] - (change.ended_at or 0)) / 3600)
    return counts, hours


def row(counts: Counter[str], hours: list[float]) -> list[object]:
    later = [each for each in hours if each] or [0]
    return [
        *(counts["changes"], counts["pairs"], f"{len(hours)} ({len(hours) / max(counts['pairs'], 1):.0%})"),
        *(hours.count(0), counts["wrong"], counts["corrected"], f"{counts['runs'] / counts['changes']:.3f}"),
        *(f"{statistics.median(later):.1f}", f"{max(later):.1f}"),
    ]


@click.command(help=__doc__)
@click.argument("workloads", nargs=-1)
@click.option("--policy", default=Queue().policy)
@click.option("--selective", is_flag=True)
@click.option("--first-seed", default=201)
@click.option("--seeds", default=6)
@click.option("--processes", default=3)
def main(
    workloads: tuple[str, ...], policy: str, selective: bool, first_seed: int, seeds: int, processes: int
) -> None:
    print(f"| | {' | '.join(HEADS)} |\n{'| --- ' * (len(HEADS) + 1)}|")
    with ProcessPoolExecutor(processes) as pool:
        for name in workloads or ["field", "quiet"]:
            one_day = partial(play, name, policy, Suite(selective=selective))
            total, all_hours = Counter[str](), []
            for counts, hours in pool.map(one_day, range(first_seed, first_seed + seeds)):
                total.update(counts)
                all_hours += hours
            print(f"| {name} | {' | '.join(map(str, row(total, all_hours)))} |", flush=True)


if __name__ == "__main__":
    main()
