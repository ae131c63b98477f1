"""Measures how many good changes the gate fails per million. See journal/wrong-verdicts.md.

python -m benchmarks.wrong_verdicts
python -m benchmarks.wrong_verdicts --group hangs --worlds flapping --queue quiet --suspects 20000

The first counts per million changes, at one outage a day, in each size of pool. With --group or --worlds it
counts the confirmed verdicts per million suspects, in each kind of trouble. A cell has the rate, its upper
bound, and what was seen.
"""

import functools
import operator
import re
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from typing import get_args

import click

from tollgate.lab.verdicts.daily import JOBS, SUSPECTS, Day, Figure, play_day
from tollgate.lab.verdicts.rates import Method, Tally, count
from tollgate.lab.verdicts.worlds import GROUPS, RULES, Setting, World

BATCH = 100
POOLS = (2, 4, 39, 40, 300)
COLUMNS: dict[Figure, str] = {
    "first": "Failing first verdict",
    "confirmed": "Left failed, with no pull request",
    "for good": "Left failed, with one",
    "undecided": "Undecided after 12 hours",
}


def measure(world: World, setting: Setting, seeds: range, seconds: float, method: Method) -> Tally:
    tally, ends = Tally(), time.process_time() + seconds
    for first in range(0, len(seeds), BATCH):
        tally += count(world, setting, seeds[first : first + BATCH], method)
        if time.process_time() > ends:
            break
    return tally


def cell(tally: Tally) -> str:
    undecided = f", {tally.undecided:,} undecided" if tally.undecided else ""
    return f"{tally.rate:,.0f} (≤{tally.upper_bound:,.0f}; {tally.wrong:,}/{tally.suspects:,}{undecided})"


def day_cell(day: Day, figure: Figure) -> str:
    rate, bound = day.per_million(figure)
    seen = " + ".join(f"{day.found[kind, figure]:,}/{day.suspects[kind]:,}" for kind in SUSPECTS)
    return f"{rate:,.0f} (≤{bound:,.0f}; {seen})"


def per_change(settings: list[Setting], seeds: range, job: str | None, named: bool, jobs: int) -> None:
    """A struck suspect stands for ten times as many changes, so there are more of those."""
    shares = {"struck": seeds, "near": seeds[: len(seeds) // 3]}
    print("| Pool | Order | " + " | ".join(COLUMNS.values()) + " |\n|" + " --- |" * (len(COLUMNS) + 2))
    with ProcessPoolExecutor(jobs) as pool:
        for setting in settings:
            parts = [
                pool.submit(play_day, kind, setting, own[first : first + BATCH], job, named=named)
                for kind, own in shares.items()
                for first in range(0, len(own), BATCH)
            ]
            day = functools.reduce(operator.add, (each.result() for each in parts))
            order = "confirm_first" if setting.confirm_first else "default"
            cells = " | ".join(day_cell(day, figure) for figure in COLUMNS)
            print(f"| {setting.capacity} | {order} | {cells} |", flush=True)


@click.command()
@click.option("--group", "groups", type=click.Choice(list(GROUPS)), multiple=True)
@click.option("--worlds", default="", help="Only those whose names match this regular expression.")
@click.option("--rule", "rules", type=click.Choice(list(RULES)), multiple=True, default=list(RULES))
@click.option("--queue", type=click.Choice(["busy", "quiet"]), default="busy")
@click.option("--pool", "pools", type=int, multiple=True, default=POOLS, help="Per change: builds at once.")
@click.option("--job", type=click.Choice(list(JOBS)), help="Per change: only this kind.  [default: a mix]")
@click.option(
    "--others", default=4.0, help="Per change: other suspects' controls a run, in a pool of 40 or more."
)
@click.option("--order", "orders", type=click.Choice(["default", "confirm_first"]), multiple=True)
@click.option(
    "--suspects", type=click.IntRange(min=3), help="For each cell.  [default: 12,000, or 150,000 for a world]"
)
@click.option("--seconds", default=float("inf"), help="Ends a cell early, after so much processor time.")
@click.option("--named", is_flag=True, help="The job names its test in every world.")
@click.option("--first-seed", default=0)
@click.option("--method", type=click.Choice(get_args(Method)), default="gate", help="See `Method`.")
@click.option("--jobs", default=7)
def main(
    groups,
    worlds,
    rules,
    queue,
    pools,
    job,
    others,
    orders,
    suspects,
    seconds,
    named,
    first_seed,
    method,
    jobs,
) -> None:
    is_busy = queue == "busy"
    if not (groups or worlds):
        firsts = [order == "confirm_first" for order in orders] or [False, True]
        settings = [
            Setting(size, busy=is_busy, confirm_first=first, other_controls=others * min(1, size / 40))
            for size in pools
            for first in firsts
        ]
        per_change(settings, range(first_seed, first_seed + (suspects or 12_000)), job, named, jobs)
        return
    chosen = {
        name: each
        for group in groups or GROUPS
        for name, each in GROUPS[group].items()
        if re.search(worlds, name)
    }
    chosen = {name: replace(world, named=named or world.named) for name, world in chosen.items()}
    settings = [
        replace(RULES[rule], busy=is_busy, confirm_first=orders == ("confirm_first",)) for rule in rules
    ]
    seeds = range(first_seed, first_seed + (suspects or 150_000))
    print("| World | " + " | ".join(rules) + " |\n|" + " --- |" * (len(rules) + 1))
    with ProcessPoolExecutor(jobs) as pool:
        rows = {
            name: [pool.submit(measure, world, each, seeds, seconds, method) for each in settings]
            for name, world in chosen.items()
        }
        for name, row in rows.items():
            tallies = [each.result() for each in row]
            cells = list(map(cell, tallies))
            print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
