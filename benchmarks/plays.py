"""Plays workloads in the simulator within a bounded processor time, and prints the figures as a table."""

import math
import signal
import statistics
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import click
import msgspec

from tollgate.base.config import Queue
from tollgate.core.policy import MakePolicy
from tollgate.lab.sim import Delays, Simulation, sim_config
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.report import Report
from tollgate.lab.workloads.workload import Fault, Workload
from tollgate.policy.registry import POLICIES
from tollgate.policy.scouted.policy import Scouted
from tollgate.policy.scouted.tuning import Tuning

# What a cluster's delays come to when it plays a workload 60 times as fast.
ROUGH = Delays(failover=180, merge=0.25, checkout=20)


class Case(NamedTuple):
    workload: str
    seed: int
    policy: str = "scouted"
    # Fields of `Tuning`, with their values.
    settings: tuple[tuple[str, Any], ...] = ()
    thin: bool = False
    confirm_first: bool = False
    squash: bool = False
    rough: bool = False
    # The job declares that it runs every test.
    declared: bool = False
    rerun_lost_shards: bool = False
    # Gives the workload's job `rerun_minutes`.
    short: float | None = None
    # A directory of SEED/NAME.jsonl.gz, to play in place of the generated workloads.
    files: Path | None = None
    # Seconds of processor time after which the run is stopped.
    limit: float = 180.0

    @property
    def tuning(self) -> Tuning:
        return replace(Tuning(own_builds=not self.thin), **dict(self.settings))


class Played(NamedTuple):
    report: Report
    processor_seconds: float
    # The workload's time at which the run ended or was stopped.
    hours: float

    def figure(self, name: str, worst: float = math.inf) -> float:
        """A run that did not finish ranks as worse than every run that did."""
        return worst if self.report.unfinished else getattr(self.report, name)

    def multiple(self, percentile: str) -> float:
        return self.figure(f"wait_{percentile}") / getattr(self.report, f"floor_{percentile}")


class _OutOfTime(BaseException):
    """The gate would take an `Exception` for a fault of its policy."""


def _stop(*_: object) -> None:
    raise _OutOfTime


def workload_of(case: Case) -> Workload:
    source = case.files / str(case.seed) / f"{case.workload}.jsonl.gz" if case.files else case.workload
    workload = load_workload(source, case.seed)
    minutes = case.short or workload.header.rerun_minutes
    return Workload(msgspec.structs.replace(workload.header, rerun_minutes=minutes), workload.events)


def with_new_leaders(workload: Workload, *minutes: float) -> Workload:
    kills = (Fault(at=at * 60, kind="kill", target="leader", seconds=600) for at in minutes)
    return Workload.in_order(workload.header, *workload.events, *kills)


def simulation_of(case: Case, make_policy: MakePolicy | None = None) -> Simulation:
    workload = with_new_leaders(workload_of(case), *(range(60, 360, 60) if case.rough else ()))
    queue = Queue(policy=case.policy, thin_chain=case.thin, confirm_first=case.confirm_first)
    usual = partial(Scouted, tuning=case.tuning) if case.policy == "scouted" else POLICIES[case.policy]
    config = sim_config(
        workload,
        queue,
        squash=case.squash,
        runs_all_tests=case.declared,
        rerun_lost_shards=case.rerun_lost_shards,
    )
    return Simulation(workload, config, make_policy or usual, ROUGH if case.rough else None)


def run_bounded(simulation: Simulation, limit: float) -> Played:
    began = time.process_time()
    signal.signal(signal.SIGPROF, _stop)
    with suppress(_OutOfTime):
        try:
            signal.setitimer(signal.ITIMER_PROF, limit)
            simulation.run()
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
    seconds = time.process_time() - began
    return Played(simulation.run(until=-math.inf), seconds, simulation.now / 3600)


def play(case: Case) -> Played:
    return run_bounded(simulation_of(case), case.limit)


def _cell(values: Sequence[float], form: str, worst: Callable | None = None) -> str:
    def shown(value: float) -> str:
        return f"{value:{form}}" if math.isfinite(value) else "?"

    return shown(statistics.median(values)) + (f" ({shown(worst(values))})" if worst else "")


def _cells(plays: Sequence[Played]) -> dict[str, str]:
    def each(name: str, worst: float = math.inf) -> list[float]:
        return [played.figure(name, worst) for played in plays]

    reports = [played.report for played in plays]
    verdicts = sum(report.merged + report.failed for report in reports)
    wrong = sum(round(report.wrongly_failed * (report.merged + report.failed)) for report in reports)
    return {
        "p50 / floor": _cell([played.multiple("p50") for played in plays], ".2f"),
        "p99 / floor": _cell([played.multiple("p99") for played in plays], ".2f", max),
        "p50, min": _cell(each("wait_p50"), ".0f"),
        "p99, min": _cell(each("wait_p99"), ".1f", max),
        "floor p99": _cell([report.floor_p99 for report in reports], ".0f"),
        "runs per change": _cell(each("runs_per_change"), ".2f"),
        "verdicts an hour": _cell(each("verdicts_per_hour", -math.inf), ".0f"),
        "carried": _cell(each("carried_share"), ".1%"),
        "wrongly failed": f"{wrong / max(verdicts, 1):.2%}",
        "longest run, s": f"{max(played.processor_seconds for played in plays):.0f}",
    }


def _troubles(plays: Sequence[Played]) -> str:
    seeds = {
        "unfinished": [each.report.seed for each in plays if each.report.unfinished],
        "broke a promise": [each.report.seed for each in plays if each.report.violations],
        "leaked workers": [each.report.seed for each in plays if each.report.workers_leaked],
    }
    return "".join(f" **{what}: {', '.join(map(str, found))}**" for what, found in seeds.items() if found)


def print_table(rows: Iterable[tuple[str, Sequence[Played]]], *, each_seed: bool = False) -> None:
    """Each figure is the median over the seeds, and in brackets the worst. `?` rests on an unfinished run."""
    for number, (label, plays) in enumerate(rows):
        if number == 0:
            names = _cells(plays)
            print(f"| | {' | '.join(names)} |\n{'| --- ' * (len(names) + 1)}|")
        seeds = [(f"seed {played.report.seed}", [played]) for played in plays if each_seed]
        for name, group in ((label, plays), *seeds):
            print(f"| {name}{_troubles(group)} | {' | '.join(_cells(group).values())} |", flush=True)


def seed_range(context: click.Context, parameter: click.Parameter, text: str) -> range:
    first, _, last = text.partition("-")
    try:
        seeds = range(int(first), int(last or first) + 1)
    except ValueError:
        seeds = range(0)
    if not seeds:
        raise click.BadParameter("give one seed, or a range such as 1-10")
    return seeds
