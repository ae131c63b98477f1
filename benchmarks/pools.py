"""Plays short, plain days over pool sizes, loads and rates of breaks, with default settings.

python benchmarks/pools.py play > new.jsonl
OTHER_CHECKOUT/.venv/bin/python benchmarks/pools.py play > old.jsonl     # release 0.4.0 can run it too
python benchmarks/pools.py compare old.jsonl new.jsonl --by names --by builds
"""

import itertools
import json
import random
import statistics
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import click

from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import Workload, parse_workload

RUN, CHANGES = 2100, 60
FIGURES = ("wait_p50", "wait_p99", "runs_per_change")


class Day(NamedTuple):
    names: bool
    builds: int
    # Approvals in a run, for each build that the pool can run at once.
    load: float
    broken: float
    seed: int

    def workload(self) -> Workload:
        """Even seeds have one shard, and odd ones four."""
        draw, shards = random.Random(repr(self[1:])), 4 if self.seed % 2 else 1
        header = {"workload": "pool", "seed": draw.randrange(10**6), "workers": self.builds * shards}
        lines = [header | {"shards": shards, "run_spread": 0.1, "test_names": self.names, "keep_going": True}]
        length = CHANGES / self.load / self.builds * RUN
        for number, at in enumerate(sorted(draw.uniform(0, length) for _ in range(CHANGES))):
            defects = [{"test": f"t{number}", "at": draw.random()}] * (draw.random() < self.broken)
            edits = [[draw.randrange(2000), 1, number % 50]]
            lines.append({"at": at, "approve": f"c{number}", "edits": edits, "defects": defects})
        return parse_workload(map(json.dumps, lines))


def play_day(day: Day) -> dict[str, float]:
    workload = day.workload()
    report = Simulation(workload, sim_config(workload)).run()
    return day._asdict() | {name: getattr(report, name) for name in (*FIGURES, "clean", "wrongly_failed")}


def numbers(context: click.Context, parameter: click.Parameter, text: str) -> list[float]:
    return list(json.loads(f"[{text}]"))


@click.group()
def main() -> None:
    pass


@main.command()
@click.option("--names", default="false,true", callback=numbers)
@click.option("--builds", default="2,4,8,16,32,50,100,200", callback=numbers)
@click.option("--loads", default="0.05,0.15,0.4", callback=numbers)
@click.option("--broken", default="0.03,0.08,0.2", callback=numbers)
@click.option("--seeds", default=(1, 4), nargs=2, help="The first and the last.")
@click.option("--jobs", default=4)
def play(names, builds, loads, broken, seeds, jobs) -> None:
    """Prints a line of JSON for each day."""
    kinds = list(itertools.product(names, builds, loads, broken))
    days = [Day(*kind, seed) for seed in range(seeds[0], seeds[1] + 1) for kind in kinds]
    with ProcessPoolExecutor(jobs) as pool:
        for figures in pool.map(play_day, days):
            print(json.dumps(figures), flush=True)


@main.command()
@click.argument("files", nargs=2, type=click.File())
@click.option("--by", multiple=True, default=("names", "builds"), type=click.Choice(Day._fields))
def compare(files, by) -> None:
    """Geometric means over the days that both files have."""
    old, new = ({tuple(map(day.get, Day._fields)): day for day in map(json.loads, file)} for file in files)
    groups = defaultdict(list)
    for key in old.keys() & new.keys():
        groups[tuple(map(old[key].get, by))].append((old[key], new[key]))
    print(f"| {' | '.join(by)} | days | p50 | p99 | runs | p99 a fifth lower, higher | unclean |")
    print("| --- " * (len(by) + 6) + "|")
    for group, pairs in sorted(groups.items()):
        cells = [*map(str, group), str(len(pairs))]
        for name in FIGURES:
            before, after = (statistics.geometric_mean(pair[side][name] for pair in pairs) for side in (0, 1))
            cells.append(f"{before:.3g}, {after:.3g} ({after / before:.2f})")
        ratios = [after["wait_p99"] / before["wait_p99"] for before, after in pairs]
        cells.append(f"{sum(each < 1 / 1.2 for each in ratios)}, {sum(each > 1.2 for each in ratios)}")
        cells.append(str(sum(not after["clean"] or after["wrongly_failed"] > 0 for _, after in pairs)))
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
