"""Runs many seeds: `python -m tests.simulation --seeds 10000`."""

import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click

from tests.simulation.appeals import Appeals
from tests.simulation.by_paths import ByPaths, WithAdvice
from tests.simulation.early_verdicts import EarlyVerdicts
from tests.simulation.job_edits import JobEdits
from tests.simulation.large_pool import LargePool
from tests.simulation.mixed import MIXED
from tests.simulation.moved_shards import MovedShards
from tests.simulation.quarantines import Quarantines
from tests.simulation.refusing_host import RefusingHost
from tests.simulation.schedule import POLICY_NAMES, Simulation, simulate
from tests.simulation.slow_origin import SlowOrigin
from tests.simulation.with_tries import WithTries


def attempt(seed: int, policy: str, kind: type[Simulation]) -> Counter[str]:
    try:
        return simulate(seed, policy, kind)
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        print(f"seed {seed}, {policy}: {error!r} in {place.name}, line {place.lineno}", flush=True)
        return Counter({"FAILED": 1})


@click.command()
@click.option("--seeds", default=1000, help="How many seeds to run with each policy.")
@click.option("--first", default=0, help="The first seed.")
@click.option("--policy", "policies", multiple=True, type=click.Choice(POLICY_NAMES), default=POLICY_NAMES)
@click.option("--jobs", type=int, help="Processes. Default: one for each core.")
@click.option("--large", is_flag=True, help="In large pools.")
@click.option("--slow-origin", is_flag=True, help="Instead: with pushes that each end many changes.")
@click.option("--moves", is_flag=True, help="Instead: with lost shards that run again alone.")
@click.option("--refusals", is_flag=True, help="Instead: on a host that refuses some changes for good.")
@click.option("--appeals", is_flag=True, help="Instead: with verdicts that are overturned.")
@click.option("--early", is_flag=True, help="Instead: with verdicts that come before their proofs.")
@click.option("--paths", is_flag=True, help="Instead: with jobs that have `paths`.")
@click.option("--advice", is_flag=True, help="Instead: those, tries, and a job that does not vote.")
@click.option("--tries", is_flag=True, help="Instead: amid try builds.")
@click.option("--quarantine", is_flag=True, help="Instead: while an admin keeps editing the quarantine list.")
@click.option("--edits", is_flag=True, help="Instead: with a jobs file that changes edit.")
@click.option(
    "--mixed", type=click.Choice([each.__name__ for each in MIXED]), help="Instead: several at once."
)
def main(
    seeds: int,
    first: int,
    policies: tuple[str, ...],
    jobs: int | None,
    large: bool,
    slow_origin: bool,
    moves: bool,
    refusals: bool,
    appeals: bool,
    early: bool,
    paths: bool,
    advice: bool,
    tries: bool,
    quarantine: bool,
    edits: bool,
    mixed: str | None,
) -> None:
    """Prints each seed that fails, then counts of what happened. A single run shows its traceback."""
    kind = LargePool if large else Simulation
    kind = SlowOrigin if slow_origin else MovedShards if moves else kind
    kind = RefusingHost if refusals else Appeals if appeals else kind
    kind = EarlyVerdicts if early else ByPaths if paths else kind
    kind = WithTries if tries else WithAdvice if advice else kind
    kind = Quarantines if quarantine else kind
    kind = JobEdits if edits else kind
    kind = next((each for each in MIXED if each.__name__ == mixed), kind)
    runs = [(seed, policy, kind) for seed in range(first, first + seeds) for policy in policies]
    if len(runs) == 1:
        seen = simulate(*runs[0])
    else:
        with ProcessPoolExecutor(jobs) as processes:
            seen = sum(processes.map(attempt, *zip(*runs, strict=True), chunksize=5), Counter())
    for what, count in sorted(seen.items()):
        print(f"{count:>12,}  {what}")
    print(f"{len(runs):,} runs, {seen['FAILED']} failed")
    sys.exit(1 if seen["FAILED"] else 0)


if __name__ == "__main__":
    main()
