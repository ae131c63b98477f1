"""Measures the policies in the simulator.

python benchmarks/policies.py table                 # every target workload, seeds 101-105
python benchmarks/policies.py table peak --policy wide --policy classic
python benchmarks/policies.py plot docs/images/wait-against-load.svg
python benchmarks/policies.py passes                # the longest step with 10,000 queued
python benchmarks/policies.py tenfold --push 15     # 30,000 workers, with a real cluster's delays
"""

import gc
import itertools
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import click
import msgspec

from tollgate.config import Queue
from tollgate.coordinator.snapshots import snapshot_lines
from tollgate.core.gate import Gate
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


def workload_of(case: Case) -> Workload:
    source = case.files / str(case.seed) / f"{case.workload}.jsonl.gz" if case.files else case.workload
    return load_workload(source, case.seed)


def with_new_leaders(workload: Workload, *minutes: float) -> Workload:
    kills = (Fault(at=at * 60, kind="kill", target="leader", seconds=600) for at in minutes)
    return Workload(workload.header, tuple(sorted((*workload.events, *kills), key=lambda event: event.at)))


def play(case: Case) -> Report:
    workload = with_new_leaders(workload_of(case), *(range(60, 360, 60) if case.rough else ()))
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


@contextmanager
def timed_steps() -> Iterator[list[float]]:
    """Gathers the processor time of each of the gate's steps, in milliseconds."""
    step, times = Gate.step, []

    def timed(gate, now):
        began = time.process_time()
        ready = step(gate, now)
        times.append(1000 * (time.process_time() - began))
        return ready

    # The simulator keeps every run, and collecting all that is not the gate's cost.
    gc.disable()
    with patch.object(Gate, "step", timed):
        yield times
    gc.enable()


@main.command()
@click.option("--workers", default=30_000)
@click.option("--seed", default=101)
def passes(workers, seed) -> None:
    """10,000 approvals in six minutes, and a new leader an hour later. Times the gate for two runs."""
    workload = cook(replace(RECIPES["tenfold"], traffic=((0.1, 100_000),)), "backlog", seed)
    workload = Workload(msgspec.structs.replace(workload.header, workers=workers), workload.events)
    simulation = Simulation(with_new_leaders(workload, 60), sim_config(workload))
    with timed_steps() as times:
        simulation.run(until=2.2 * workload.header.run_seconds)
        marks = [time.process_time(), *(time.process_time() for _ in snapshot_lines(simulation.gate.state))]
    times.sort()
    slow = sum(each >= 100 for each in times)
    print(f"steps, ms: p99 {times[len(times) * 99 // 100]:.0f}, max {times[-1]:.0f}; {slow} over 100")
    print(f"a snapshot's longest slice, ms: {1000 * max(b - a for a, b in itertools.pairwise(marks)):.0f}")


def play_tenfold(job: tuple[Case, Delays]) -> str:
    case, delays = job
    workload = with_new_leaders(workload_of(case), 120)
    simulation = Simulation(workload, sim_config(workload), delays=delays)
    with timed_steps() as times:
        report = simulation.run()
    changes = len(simulation.ids)
    cells = [str(case.seed) if report.clean else "**not clean**"]
    cells += [f"{report.wait_p50:.1f}", f"{report.wait_p99:.1f}", f"{report.runs_per_change:.2f}"]
    cells += [f"{simulation.merges / changes:.1f}", f"{simulation.gate.state.index / changes:.0f}"]
    return f"| {' | '.join(cells)} | {sum(times) / 1000:.0f} | {max(times):.0f} |"


@main.command()
@click.option("--seeds", default="101-105", callback=seed_range)
@click.option("--push", default=7.0, help="The workload's seconds for a push. Reading main takes a third.")
@click.option("--merge", default=0.02, help="The workload's seconds for a merge.")
@click.option("--files", type=click.Path(exists=True, path_type=Path))
@click.option("--jobs", default=5)
def tenfold(seeds, push, merge, files, jobs) -> None:
    """With the delays of a cluster that plays it ten times as fast, and a new leader after two hours."""
    delays = Delays(failover=30, merge=merge, checkout=5, push=push, step=0.5, read=push / 3)
    print("| seed | p50 | p99 | runs per change | merges | records | planning, s | longest step, ms |")
    print("| --- " * 8 + "|")
    with ProcessPoolExecutor(jobs) as pool:
        for row in pool.map(play_tenfold, [(Case("tenfold", seed, files=files), delays) for seed in seeds]):
            print(row, flush=True)


if __name__ == "__main__":
    main()
