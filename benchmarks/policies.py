"""Measures the policies in the simulator.

python -m benchmarks.policies table                 # every target workload, seeds 101-110
python -m benchmarks.policies table peak field --policy wide --policy classic --seeds 1-5
python -m benchmarks.policies table real --set gather=0.1 --set "probe_between=(0.1, 0.99)"
python -m benchmarks.policies plot wait-against-load.svg
python -m benchmarks.policies window docs/images/window.svg
python -m benchmarks.policies passes                # the longest step with 10,000 queued
python -m benchmarks.policies tenfold --push 15     # 30,000 workers, with a real cluster's delays
"""

import ast
import gc
import itertools
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import fields, replace
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import click
import msgspec

from benchmarks.plays import (
    Case,
    Played,
    play,
    print_table,
    run_bounded,
    seed_range,
    with_new_leaders,
    workload_of,
)
from tollgate.base.config import Queue
from tollgate.cli.options import declared_option
from tollgate.coordinator.storage.snapshots import snapshot_lines
from tollgate.core import records as r
from tollgate.core.gate import Gate
from tollgate.lab.sim import Delays, Simulation, sim_config
from tollgate.lab.workloads.catalog import RECIPES, cook
from tollgate.lab.workloads.report import Report
from tollgate.lab.workloads.workload import Workload
from tollgate.policy.registry import POLICIES
from tollgate.policy.scouted.tuning import Tuning

TARGETS = (
    *("real-going", "real", "real-shuffled", "field", "field-outage", "real-sick"),
    *("field-thaw", "field-storm", "field-opaque", "field-triple", "hard", "mixed", "peak", "quiet"),
)
TENFOLD = ("tenfold", "field-tenfold")
LOADS = (10, 20, 50, 100, 200, 350, 550, 900)
RED, AMBER, BLUE = "#c0392b", "#b9770e", "#1f618d"


def tunings(context: click.Context, parameter: click.Parameter, texts: tuple[str, ...]) -> tuple:
    known, settings = [field.name for field in fields(Tuning)], []
    for name, _, value in (text.partition("=") for text in texts):
        if name not in known:
            raise click.BadParameter(f"{name} is not one of: {', '.join(known)}")
        try:
            settings.append((name, ast.literal_eval(value)))
        except (ValueError, SyntaxError):
            raise click.BadParameter(f"{name} needs a value such as 0.5, False or (0.9, 0.0)") from None
    return tuple(settings)


@click.group()
def main() -> None:
    pass


@main.command()
@click.argument("workloads", nargs=-1)
@click.option("--policy", "policies", multiple=True, default=["scouted"], type=click.Choice(list(POLICIES)))
@click.option("--seeds", default="101-110", callback=seed_range)
@click.option(
    "--set", "settings", multiple=True, callback=tunings, help="NAME=VALUE, for `scouted`'s Tuning."
)
@click.option("--thin", is_flag=True, help="Set `queue.thin_chain`.")
@click.option("--confirm-first", is_flag=True, help="Set `queue.confirm_first`.")
@click.option("--squash", is_flag=True)
@declared_option
@click.option("--rerun-lost-shards", is_flag=True, help="Set that key of the job.")
@click.option("--short", type=float, help="The job can run named tests, in so many minutes.")
@click.option("--rough", is_flag=True, help="Slow merges and checkouts, and a new leader every hour.")
@click.option("--files", type=click.Path(exists=True, path_type=Path))
@click.option("--limit", default=Case._field_defaults["limit"], help="Processor seconds for each run.")
@click.option("--each-seed", is_flag=True, help="Add a row for each seed.")
@click.option("--jobs", default=8)
def table(workloads, policies, seeds, each_seed, jobs, **options) -> None:
    """Medians over the seeds, and in brackets the worst. An unfinished run ranks last, and shows as `?`."""
    if unknown := [name for name in workloads if name not in RECIPES and not options["files"]]:
        raise click.BadParameter(f"{unknown[0]} is not one of: {', '.join(RECIPES)}")
    rows = [(name, policy) for name in workloads or TARGETS for policy in policies]
    cases = [Case(name, seed, policy, **options) for name, policy in rows for seed in seeds]
    with ProcessPoolExecutor(jobs) as pool:
        plays = pool.map(play, cases)
        labelled = ((f"{name}, `{policy}`", [next(plays) for _ in seeds]) for name, policy in rows)
        print_table(labelled, each_seed=each_seed)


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
        for policy, colour in zip(POLICIES, (RED, AMBER, BLUE), strict=True):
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


class Moment(NamedTuple):
    hours: float
    window: int
    queued: int
    # In worker hours so far: the chain builds that were cancelled.
    wasted: float


def follow_window(job: tuple[Case, Queue]) -> tuple[Played, list[Moment]]:
    case, queue = job
    workload, moments = workload_of(case), [Moment(0, 0, 0, 0)]
    simulation = Simulation(workload, sim_config(workload, queue))

    def note(record: r.Record) -> None:
        state, wasted = simulation.gate.state, moments[-1].wasted
        if isinstance(record, r.BuildEnded) and record.state == "cancelled":
            build = state.builds[record.build]
            if build.kind == "chain" and build.started_at is not None:
                unfinished = (record.at - build.started_at) * (build.shards - len(build.results))
                wasted += (unfinished + sum(result.seconds for result in build.results)) / 3600
        moment = Moment(simulation.now / 3600, simulation.gate.policy.window, len(state.queue), wasted)
        # One point a minute is enough.
        same_minute = int(60 * moment.hours) == int(60 * moments[-1].hours)
        moments[len(moments) - same_minute :] = [moment]

    simulation.on_record = note
    return run_bounded(simulation, case.limit), moments


@main.command()
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--workload", default="hard", type=click.Choice(list(RECIPES)))
@click.option("--seeds", default="101", callback=seed_range, help="The plot shows the first.")
@click.option("--jobs", default=8)
def window(file, workload, seeds, jobs) -> None:
    """The window, the queue and the wasted worker time over a day, beside a window that is held open."""
    import matplotlib.pyplot as plt

    queues = {"adaptive window": Queue(), "window held open": Queue(window_floor=10**6)}
    cases = [(Case(workload, seed), queue) for queue in queues.values() for seed in seeds]
    with ProcessPoolExecutor(jobs) as pool:
        followed = pool.map(follow_window, cases)
        days = {label: [next(followed) for _ in seeds] for label in queues}
    print_table((label, [played for played, _ in each]) for label, each in days.items())
    plt.rcParams["svg.fonttype"] = "none"
    figure, (sizes, waste) = plt.subplots(2, figsize=(7.5, 5.2), sharex=True, layout="constrained")
    for (label, each), colour in zip(days.items(), (BLUE, RED), strict=True):
        hours, windows, queued, wasted = zip(*each[0][1], strict=True)
        if colour == BLUE:
            sizes.plot(hours, windows, color=AMBER, drawstyle="steps-post", label="window")
        line = {"color": colour, "linestyle": "-" if colour == BLUE else ":"}
        sizes.plot(hours, queued, label=f"queued, {label}", **line)
        waste.plot(hours, wasted, label=label, **line)
        totals = " ".join(f"{moments[-1].wasted:.0f}" for _, moments in each)
        print(f"{label}, worker hours in cancelled chain builds, by seed: {totals}")
    sizes.set(ylabel="changes", title=f"{workload}, seed {seeds[0]}")
    waste.set(xlabel="hours", ylabel="worker hours in\ncancelled chain builds")
    for axes in (sizes, waste):
        axes.set_ylim(bottom=0)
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
        report = run_bounded(simulation, case.limit).report
    changes = len(simulation.ids)
    cells = [f"{case.workload}, {case.seed}" + ("" if report.clean else " **not clean**")]
    cells += [f"{wait:.1f}" for wait in (report.wait_p50, report.wait_p99, report.floor_p99)]
    cells += [f"{report.runs_per_change:.2f}"]
    cells += [f"{simulation.merges / changes:.1f}", f"{simulation.gate.state.index / changes:.0f}"]
    return f"| {' | '.join(cells)} | {sum(times) / 1000:.0f} | {max(times):.0f} |"


@main.command()
@click.argument("workloads", nargs=-1, type=click.Choice(TENFOLD))
@click.option("--seeds", default="101-105", callback=seed_range)
@click.option("--push", default=7.0, help="The workload's seconds for a push. Reading main takes a third.")
@click.option("--merge", default=0.02, help="The workload's seconds for a merge.")
@click.option("--files", type=click.Path(exists=True, path_type=Path))
@click.option("--limit", default=1800.0, help="Processor seconds for each run.")
@click.option("--jobs", default=5)
def tenfold(workloads, seeds, push, merge, files, limit, jobs) -> None:
    """With the delays of a cluster that plays it ten times as fast, and a new leader after two hours."""
    delays = Delays(failover=30, merge=merge, checkout=5, push=push, step=0.5, read=push / 3)
    print("| | p50 | p99 | floor p99 | runs per change | merges | records | planning, s | longest step, ms |")
    print("| --- " * 9 + "|")
    cases = [Case(name, seed, files=files, limit=limit) for name in workloads or TENFOLD for seed in seeds]
    with ProcessPoolExecutor(jobs) as pool:
        for row in pool.map(play_tenfold, [(case, delays) for case in cases]):
            print(row, flush=True)


if __name__ == "__main__":
    main()
