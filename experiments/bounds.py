"""Says how near the floor any policy could come under each rule of proof. See journal/remaining-misses.md.

python -m experiments.bounds quiet peak field hard --seeds 9601-9610

It plays the floor's gate, which has unlimited workers and no flakes, and adds only the proof's time.
"""

import statistics

import click

from benchmarks.plays import seed_range
from tollgate.lab.workloads.catalog import RECIPES, generate
from tollgate.lab.workloads.floor import ProvedAt, floor_percentiles


def control_alone(known: float, settled: float, fails_after: float, run: float) -> float:
    """No safe rule is quicker: the tests must pass once without the change, after they have failed."""
    return max(known, settled) + run


def in_order(known: float, settled: float, fails_after: float, run: float) -> float:
    """Its exact tree fails, a control passes, and it fails again."""
    return max(known, settled) + fails_after + run + fails_after


RULES: tuple[ProvedAt, ...] = (control_alone, in_order)


@click.command()
@click.argument("workloads", nargs=-1, required=True, type=click.Choice(list(RECIPES)))
@click.option("--seeds", default="1-10", callback=seed_range)
@click.option("--lag", default=2.0, help="Minutes to gather a scout and weigh its failure.")
def main(workloads, seeds, lag) -> None:
    print(f"| | proof | lag, min | p50 / floor | p99 / floor |\n{'| --- ' * 5}|")
    for name in workloads:
        days = [generate(name, seed) for seed in seeds]
        for rule, minutes in ((rule, minutes) for rule in RULES for minutes in (0, lag)):
            pairs = [(floor_percentiles(day, rule, 60 * minutes), floor_percentiles(day)) for day in days]
            p50s, p99s = ([bound[part] / floor[part] for bound, floor in pairs] for part in (0, 1))
            cells = f"{statistics.median(p50s):.2f} | {statistics.median(p99s):.2f} ({max(p99s):.2f})"
            print(f"| {name} | {rule.__name__} | {minutes:g} | {cells} |")


if __name__ == "__main__":
    main()
