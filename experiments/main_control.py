"""What a verdict's control pass costs and buys, against trusting that main's tree once passed.

`outage` is `quiet` with every build failing for two hours, as when a service that the tests use is down.

    python -m experiments.main_control [WORKLOAD...]
"""

import contextlib
import itertools
import statistics
from unittest import mock

import click

from benchmarks.plays import seed_range
from tollgate.base.config import Queue
from tollgate.core import rules
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import generate
from tollgate.lab.workloads.workload import FlakeRate, Workload


def workload(name: str, seed: int) -> Workload:
    if name != "outage":
        return generate(name, seed)
    quiet = generate("quiet", seed)
    outage = (FlakeRate(at=2 * 3600, rate=1.0), FlakeRate(at=4 * 3600, rate=0.02))
    return Workload.in_order(quiet.header, *quiet.events, *outage)


def trusting(state, candidate, machines) -> bool:
    return bool(candidate.broken) or state.health == "green"


@click.command()
@click.argument("workloads", nargs=-1)
@click.option("--seeds", default="1-5", callback=seed_range)
def main(workloads, seeds) -> None:
    for policy, name in itertools.product(("classic", "scouted"), workloads or ("quiet", "midday", "outage")):
        for rule, patch in (("control", None), ("trusting", trusting)):
            with mock.patch.object(rules, "main_is_cleared", patch) if patch else contextlib.nullcontext():
                loads = [workload(name, seed) for seed in seeds]
                reports = [Simulation(each, sim_config(each, Queue(policy=policy))).run() for each in loads]
            p99, runs = (
                [getattr(each, figure) for each in reports] for figure in ("wait_p99", "runs_per_change")
            )
            wrong = statistics.mean(report.wrongly_failed for report in reports)
            print(
                f"{policy} {name:7} {rule:9} p99 median {statistics.median(p99):.0f}, worst {max(p99):.0f};"
                f" runs per change {statistics.median(runs):.2f}; wrongly failed {wrong:.2%}"
            )


if __name__ == "__main__":
    main()
