"""Says what held up the slowest changes of simulated days.

python -m benchmarks.tails field peak --seeds 1-14         # the causes, in order of weight
python -m benchmarks.tails field --seeds 3 --events 5      # and the story of each day's worst events

One event sets a day's p99, so that figure is mostly noise. "Tail" is steadier: the mean of the slowest 5% of
the waits, over the same for the floor.
"""

import math
import statistics
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import groupby
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import click

from benchmarks.plays import Case, Played, run_bounded, seed_range, simulation_of
from benchmarks.policies import tunings
from tollgate.cli.options import declared_option
from tollgate.core import records as r
from tollgate.core.model import Build, Change
from tollgate.core.progress.trend import worker_seconds
from tollgate.lab.workloads.floor import ideal_waits
from tollgate.policy.scouted import futures
from tollgate.policy.scouted.line import Entry, Line

TAIL = 0.05
# In runs. A verdict that comes later than this after the last turn of the line had another cause too.
PROMPT = 1.2


class Turn(NamedTuple):
    """The line left a change out, or took it back."""

    at: float
    change: int
    what: str


class Event(NamedTuple):
    # Summed over the slowest changes that it held: their minutes beyond the floor's tail.
    weight: float
    cause: str
    story: str


class Traced(NamedTuple):
    played: Played
    tail: float
    events: list[Event]
    # By the builds' purpose: runs per change.
    costs: Counter[str]


class Trace:
    def __init__(self, case: Case) -> None:
        self.simulation = simulation = simulation_of(case)
        self.run = simulation.workload.header.run_seconds
        self.changes: dict[int, Change] = {}
        self.builds: dict[int, Build] = {}
        self.turns: list[Turn] = []
        self._state = simulation.gate.state
        simulation.on_record, expect = self._note, Line.expect

        def noted(line: Line, entry: Entry, *, to_fail: bool) -> None:
            if entry.suspect != to_fail and not entry.unmergeable:
                self.turns.append(Turn(simulation.now, entry.change.id, "out" if to_fail else "back"))
            expect(line, entry, to_fail=to_fail)

        with patch.object(Line, "expect", noted):
            self.played = run_bounded(simulation, case.limit)

    def _note(self, record: r.Record) -> None:
        if (state := self.simulation.gate.state) is not self._state:
            # A new leader has its own copies.
            self._state = state
            self.changes |= state.changes
            self.builds |= {id: state.builds[id] for id in state.builds.keys() & self.builds.keys()}
        match record:
            case r.Approved():
                self.changes[record.approval.id] = state.changes[record.approval.id]
            case r.Started():
                self.builds[record.build] = state.builds[record.build]
            case r.Withdrawn():
                own = [each.what for each in self.turns if each.change == record.change]
                if own[-1:] != ["out"]:
                    self.turns.append(Turn(record.at, record.change, "withdrawn"))

    def summary(self) -> Traced:
        ended = [each for each in self.changes.values() if each.state in ("merged", "failed")]
        count = math.ceil(TAIL * len(ended))
        waits, ideal = sorted(map(_minutes, ended))[-count:], sorted(ideal_waits(self.simulation.workload))
        floor, events = statistics.fmean(ideal[-count:]), defaultdict[object, list[Event]](list)
        # Changes that end at one moment have all waited for the first of them.
        for _, group in groupby(ended, key=lambda each: each.ended_at):
            first, *others = group
            slow = [wait for wait in map(_minutes, (first, *others)) if wait >= max(waits[0], floor)]
            if slow:
                turn, cause, story = self._explain(first)
                events[turn].append(Event(sum(slow) - floor * len(slow), cause, story))
        merged = [
            max(each)._replace(weight=sum(one.weight for one in each) / count) for each in events.values()
        ]
        costs, whole = Counter[str](), len(self.changes) * self.run * self.simulation.workload.header.shards
        for build in self.builds.values():
            what = build.why if build.kind == "scout" or build.why == futures.WHY else f"chain, {build.state}"
            costs[what if build.purpose == "queue" else build.purpose] += worker_seconds(build) / whole
        return Traced(self.played, statistics.fmean(waits) / floor, sorted(merged, reverse=True), costs)

    def _explain(self, holder: Change) -> tuple[Turn | None, str, str]:
        ended_at, build = holder.ended_at or 0, self.builds.get(holder.build or 0)
        began = (build and build.started_at) or ended_at
        story = f"{holder.id} {holder.state} at {ended_at / 60:.0f} after {_minutes(holder):.0f} minutes"
        story += f", by a build from {began / 60:.0f}"
        turn = max(
            (each for each in self.turns if each.change <= holder.id and each.at <= began), default=None
        )
        if not turn:
            return None, "no turn", story
        cause, approved_at = self._kind(turn), self.changes[turn.change].approved_at
        ages = (
            f"{each.what} {(each.at - approved_at) / 60:.0f}"
            for each in self.turns
            if each.change == turn.change
        )
        defects = self.simulation.workload.commits[self.simulation.names[turn.change]].defects
        story += f"; {cause} {turn.change} at {turn.at / 60:.0f}, by age {', '.join(ages)}"
        story += "".join(
            f"; {' '.join((each.test, *each.with_, *each.unless))} shows after {each.at * self.run / 60:.0f}"
            for each in defects
        )
        if ended_at - turn.at > PROMPT * self.run:
            cause += ", and a slow proof" if holder.state == "failed" else ", and a late build"
        return turn, cause, story

    def _kind(self, turn: Turn) -> str:
        defects = self.simulation.workload.commits[self.simulation.names[turn.change]].defects
        if turn.what == "withdrawn":
            return "withdrawal"
        if not defects:
            return "bystander"
        first = defects[0]
        return (
            "hang" if first.kind == "hang" else "pair" if first.with_ else "need" if first.unless else "break"
        )


def _minutes(change: Change) -> float:
    return ((change.ended_at or 0) - change.approved_at) / 60


def traced(case: Case) -> Traced:
    return Trace(case).summary()


def _figures(days: list[Traced]) -> str:
    plays, mean = [day.played for day in days], statistics.fmean
    p99s = [each.multiple("p99") for each in plays]
    return (
        f"tail {mean(day.tail for day in days):.3f}"
        f", p99 {statistics.median(p99s):.2f} (mean {mean(p99s):.3f}, worst {max(p99s):.2f})"
        f", p50 {mean(each.multiple('p50') for each in plays):.3f}"
        f", runs {mean(each.report.runs_per_change for each in plays):.2f}"
        f", carried {mean(each.report.carried_share for each in plays):.0%}"
        f", wrongly failed {max(each.report.wrongly_failed for each in plays):.2%}"
        f", {mean(each.processor_seconds for each in plays):.0f} s"
    )


def _shares(counts: Counter[str], days: int) -> str:
    return "; ".join(
        f"{what} {each / days:.2f}" for what, each in counts.most_common() if each / days >= 0.01
    )


@click.command()
@click.argument("workloads", nargs=-1, required=True)
@click.option("--seeds", default="1-14", callback=seed_range)
@click.option("--set", "settings", multiple=True, callback=tunings, help="NAME=VALUE, for the Tuning.")
@declared_option
@click.option("--short", type=float, help="The job can run named tests, in so many minutes.")
@click.option("--files", type=click.Path(exists=True, path_type=Path))
@click.option("--limit", default=600.0, help="Processor seconds for each run.")
@click.option("--events", default=0, help="Tell so many of each day's worst events.")
@click.option("--jobs", default=8)
def main(workloads, seeds, events, jobs, **options) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        plays = pool.map(traced, [Case(name, seed, **options) for name in workloads for seed in seeds])
        for name in workloads:
            days, causes = [next(plays) for _ in seeds], Counter[str]()
            print(f"{name}: {_figures(days)}")
            for seed, day in zip(seeds, days, strict=True):
                for event in day.events:
                    causes[event.cause] += event.weight
                for event in day.events[:events]:
                    print(
                        f"  seed {seed} ({day.played.multiple('p99'):.2f}), {event.weight:.1f}: {event.story}"
                    )
            print(f"  minutes of the tail: {_shares(causes, len(days))}")
            print(f"  runs: {_shares(sum((day.costs for day in days), Counter()), len(days))}", flush=True)


if __name__ == "__main__":
    main()
