"""Measures the policies in the simulator.

python benchmarks/policies.py table                 # every target workload, seeds 101-105
python benchmarks/policies.py table peak --policy wide --policy classic
python benchmarks/policies.py plot docs/images/wait-against-load.svg
python benchmarks/policies.py passes                # the longest planning pass with 10,000 queued
"""

import gc
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import click
import msgspec

from tollgate.config import Queue
from tollgate.lab.generate import RECIPES, cook
from tollgate.lab.report import Report
from tollgate.lab.sim import Delays, Simulation, sim_config
from tollgate.lab.workload import Fault, Workload, load_workload
from tollgate.policy.registry import POLICIES

TARGETS = "peak peak-messy peak-blind messy-blind burst flood storm quiet red-main overload".split()  # noqa: SIM905
# What a cluster's delays come to when it plays a workload 60 times as fast.
ROUGH = Delays(failover=180, merge=0.25, checkout=20)
LOADS = (10, 20, 50, 100, 200, 350, 550, 900)


class Case(NamedTuple):
    workload: str
    seed: int
    policy: str = "scouted"
    squash: bool = False
    rough: bool = False
    # A directory of SEED/NAME.jsonl.gz, to play in place of the generated workloads.
    files: Path | None = None


def play(case: Case) -> Report:
    source = case.files / str(case.seed) / f"{case.workload}.jsonl.gz" if case.files else case.workload
    workload = load_workload(source, case.seed)
    if case.rough:
        kills = (Fault(at=hour * 3600, kind="kill", target="leader", seconds=600) for hour in range(1, 6))
        workload = Workload(workload.header, tuple(sorted((*workload.events, *kills), key=lambda e: e.at)))
    config = sim_config(workload, Queue(policy=case.policy), squash=case.squash)
    return Simulation(workload, config, delays=ROUGH if case.rough else None).run()


def print_table(rows: Iterator[tuple[str, Sequence[Report]]]) -> None:
    """Each figure is the median over the seeds, and in brackets the worst."""
    print("| | p50 | p99 | runs per change | verdicts an hour | carried | wrongly failed |")
    print("| --- " * 7 + "|")
    for label, reports in rows:

        def cell(name: str, form: str, worst: Callable = max, reports: Sequence[Report] = reports) -> str:
            values = [getattr(report, name) for report in reports]
            return f"{statistics.median(values):{form}} ({worst(values):{form}})"

        verdicts = [report.merged + report.failed for report in reports]
        wrong = sum(r.wrongly_failed * count for r, count in zip(reports, verdicts, strict=True)) / sum(
            verdicts
        )
        cells = [cell("wait_p50", ".1f"), cell("wait_p99", ".1f"), cell("runs_per_change", ".2f")]
        cells += [cell("verdicts_per_hour", ".0f", min), cell("carried_share", ".1%"), f"{wrong:.2%}"]
        broken = "" if all(report.clean for report in reports) else " **a run was not clean**"
        print(f"| {label}{broken} | {' | '.join(cells)} |", flush=True)


def seed_range(context: click.Context, parameter: click.Parameter, text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


@click.group()
def main() -> None:
    pass


@main.command()
@click.argument("workloads", nargs=-1)
@click.option("--policy", "policies", multiple=True, default=["scouted"], type=click.Choice(list(POLICIES)))
@click.option("--seeds", default="101-105", callback=seed_range)
@click.option("--squash", is_flag=True)
@click.option("--rough", is_flag=True, help="Slow merges and checkouts, and a new leader every hour.")
@click.option("--files", type=click.Path(exists=True, path_type=Path))
@click.option("--jobs", default=8)
def table(workloads, policies, seeds, squash, rough, files, jobs) -> None:
    rows = [(name, policy) for name in workloads or TARGETS for policy in policies]
    cases = [Case(name, seed, policy, squash, rough, files) for name, policy in rows for seed in seeds]
    with ProcessPoolExecutor(jobs) as pool:
        reports = pool.map(play, cases)
        print_table((f"{name}, `{policy}`", [next(reports) for _ in seeds]) for name, policy in rows)


def play_load(case: tuple[str, int, int]) -> Report:
    policy, load, seed = case
    workload = cook(replace(RECIPES["peak"], traffic=((3, load),)), "load", seed)
    return Simulation(workload, sim_config(workload, Queue(policy=policy))).run()


@main.command()
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--seeds", default="101", callback=seed_range)
@click.option("--jobs", default=8)
def plot(file, seeds, jobs) -> None:
    """Waits against load: three hours of peak's mix of changes, at each rate."""
    import matplotlib.pyplot as plt

    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7.5, 4.2), layout="constrained")
    with ProcessPoolExecutor(jobs) as pool:
        reports = pool.map(play_load, [(p, load, seed) for p in POLICIES for load in LOADS for seed in seeds])
        for policy, colour in zip(POLICIES, ("#c0392b", "#b9770e", "#1f618d"), strict=True):
            runs = [[next(reports) for _ in seeds] for _ in LOADS]
            for name, style in (("p99", "-o"), ("p50", "--")):
                waits = [statistics.median(getattr(r, f"wait_{name}") for r in each) for each in runs]
                axes.plot(LOADS, waits, style, color=colour, markersize=3, label=f"{policy}, {name}")
                print(policy, name, *(f"{load}:{wait:.0f}" for load, wait in zip(LOADS, waits, strict=True)))
    axes.set(xlabel="approvals an hour", ylabel="wait, minutes", xscale="log", yscale="log")
    axes.set_xticks(LOADS, labels=map(str, LOADS))
    axes.set_yticks(ticks := (35, 70, 140, 350, 1000, 3000, 6000), labels=map(str, ticks))
    axes.minorticks_off()
    axes.grid(alpha=0.25)
    axes.legend(frameon=False)
    figure.savefig(file, metadata={"Date": None})


@main.command()
@click.option("--workers", default=30_000)
def passes(workers) -> None:
    """10,000 approvals in six minutes. Times each of the gate's steps for the next two runs."""
    workload = cook(replace(RECIPES["tenfold"], traffic=((0.1, 100_000),)), "backlog", 101)
    workload = Workload(msgspec.structs.replace(workload.header, workers=workers), workload.events)
    simulation = Simulation(workload, sim_config(workload))
    # The simulator keeps every run, and collecting all that is not the gate's cost.
    gc.disable()
    step, times = simulation.gate.step, []

    def timed(now):
        began = time.process_time()
        ready = step(now)
        times.append(1000 * (time.process_time() - began))
        return ready

    simulation.gate.step = timed
    simulation.run(until=2.2 * workload.header.run_seconds)
    times.sort()
    slow = sum(each >= 100 for each in times)
    print(f"steps, ms: p99 {times[len(times) * 99 // 100]:.0f}, max {times[-1]:.0f}; {slow} over 100")


if __name__ == "__main__":
    main()
