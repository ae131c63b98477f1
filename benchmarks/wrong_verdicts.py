"""Measures how many good changes the gate fails per million suspects. See journal/wrong-verdicts.md.

python -m benchmarks.wrong_verdicts --group hangs --worlds flapping --queue quiet --suspects 20000

A cell has the rate, its upper bound with 95% confidence, and the wrong verdicts and suspects that were seen.
"""

import re
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from typing import get_args

import click

from tollgate.lab.verdicts.rates import Method, Tally, count
from tollgate.lab.verdicts.worlds import GROUPS, RULES, Setting, World

BATCH = 100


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


@click.command()
@click.option("--group", "groups", type=click.Choice(list(GROUPS)), multiple=True, default=list(GROUPS))
@click.option("--worlds", default="", help="Only those whose names match this regular expression.")
@click.option("--rule", "rules", type=click.Choice(list(RULES)), multiple=True, default=list(RULES))
@click.option("--queue", type=click.Choice(["busy", "quiet"]), default="busy")
@click.option(
    "--suspects", default=150_000, help="For each cell. With none failed, 150,000 show 20 a million."
)
@click.option("--seconds", default=float("inf"), help="Ends a cell early, after so much processor time.")
@click.option("--named", is_flag=True, help="The job names its test in every world.")
@click.option("--first-seed", default=0)
@click.option("--method", type=click.Choice(get_args(Method)), default="gate", help="See `Method`.")
@click.option("--jobs", default=7)
def main(groups, worlds, rules, queue, suspects, seconds, named, first_seed, method, jobs) -> None:
    chosen = {
        name: each for group in groups for name, each in GROUPS[group].items() if re.search(worlds, name)
    }
    chosen = {name: replace(world, named=named or world.named) for name, world in chosen.items()}
    settings = [replace(RULES[rule], busy=queue == "busy") for rule in rules]
    seeds = range(first_seed, first_seed + suspects)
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
