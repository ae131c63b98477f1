"""Says what the proofs of verdicts cost on simulated days. See journal/cost-of-a-proof.md.

python -m benchmarks.proof_cost agents field --seeds 1-4
python -m benchmarks.proof_cost outages --seeds 3 --trace 5    # the verdicts that held the queue longest
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from benchmarks.plays import Case, run_bounded, seed_range, simulation_of
from tollgate.cli.options import declared_option
from tollgate.core import records as r
from tollgate.core.model import Build

PARTS = ("ladder", "sentry", "control", "deciding")


class Proofs:
    """Follows one day."""

    def __init__(self, case: Case) -> None:
        self.simulation = simulation_of(case)
        self.simulation.on_record = self._note
        # Each by change.
        self.builds = defaultdict[int, dict[int, Build]](dict)
        self.stand_ins = defaultdict[int, list[Build]](list)
        self.records = defaultdict[int, list[r.Record]](list)

    def _note(self, record: r.Record) -> None:
        state = self.simulation.gate.state
        if isinstance(record, r.BuildEnded) and (build := state.builds.get(record.build)):
            self.builds[build.subject or build.change or 0][build.id] = build
            for change, child in state.candidates[build.candidate].children.items():
                self.stand_ins[change] += [build] * (build.kind == "chain" and child in state.ladders)
        elif isinstance(record, r.LadderOpened | r.Witnessed | r.Proved | r.LadderClosed):
            self.records[state.candidates[record.candidate].change or 0].append(record)

    def worker_seconds(self) -> Counter[str]:
        spent = Counter[str]()
        for change, builds in self.builds.items():
            opened = {each.candidate: each.at for each in reversed(self.records.get(change, ()))}
            for build in (each for each in builds.values() if each.started_at is not None):
                decides = build.kind == "chain" and build.planned_at >= opened.get(build.candidate, 1e99)
                part = build.purpose if build.purpose in PARTS else "deciding" if decides else "other"
                spent[part] += sum(result.seconds for result in build.results)
                spent[part] += build.unfinished * (build.ended_at - build.started_at)
        return spent

    def minutes_to_prove(self) -> Iterator[float]:
        opened_at: dict[int, float] = {}
        for record in (each for own in self.records.values() for each in own):
            if isinstance(record, r.LadderOpened):
                opened_at[record.candidate] = record.at
            elif isinstance(record, r.Proved):
                yield (record.at - opened_at[record.candidate]) / 60

    def longest_holds(self, count: int) -> Iterator[str]:
        ids, holds, free_from = self.simulation.ids, [], 0.0
        for name, ending in sorted(self.simulation.endings.items(), key=lambda each: ids.get(each[0], 0)):
            if ending.state != "withdrawn" and (builds := self.builds.get(ids.get(name))):
                since = max(free_from, min(each.planned_at for each in builds.values()))
                holds.append((ending.at - since, ids[name], ending))
                free_from = max(free_from, ending.at)
        for held, change, ending in sorted(holds)[: -count - 1 : -1]:
            yield f"Change {change} was first for {held / 60:.0f} minutes, until {ending.at / 60:.1f}"
            shown = (*self.builds[change].values(), *self.stand_ins[change])
            events = [(each.planned_at, _described(each)) for each in shown]
            events += ((each.at, _told(each)) for each in self.records[change])
            for (at, text), copies in Counter(sorted(events)).items():
                yield f"  {at / 60:6.1f}  {text}" + f", {copies} times" * (copies > 1)


def _described(build: Build) -> str:
    signs = " ".join([*build.named_at, *["silent"] * bool(build.silent_index), *["excused"] * build.excused])
    what = f"{build.kind} for {build.purpose} on {build.candidate}"
    return f"{what}: {build.state} at {build.ended_at / 60:.0f} {signs} {build.note}".rstrip()


def _told(record: r.Record) -> str:
    what = f"{type(record).__name__} on {record.candidate} {getattr(record, 'setback', '')}"
    firsts = record.setup.firsts if isinstance(record, r.LadderOpened) else ()
    return what + ", ".join(f"{each.cause} after {each.seconds / 60:.0f}" for each in firsts)


def measure(case: Case, trace: int) -> tuple[dict[str, float], list[str]]:
    proofs = Proofs(case)
    played = run_bounded(proofs.simulation, case.limit)
    report, spent = played.report, proofs.worker_seconds()
    assert not report.violations, proofs.simulation.violations
    ladders = sum(isinstance(each, r.LadderOpened) for own in proofs.records.values() for each in own)
    figures = {f"{each} / floor": played.multiple(each) for each in ("p50", "p99")}
    figures |= {"p99, min": played.figure("wait_p99"), "runs per change": report.runs_per_change}
    figures |= {part: report.runs_per_change * spent[part] / spent.total() for part in PARTS}
    cuts = statistics.quantiles([0, 0, *proofs.minutes_to_prove()], n=20, method="inclusive")
    figures |= {"minutes to prove, p50": cuts[9], "p95": cuts[18]}
    figures["ladders per 100 changes"] = 100 * ladders / len(proofs.simulation.ids)
    return figures | {"processor, s": played.processor_seconds}, list(proofs.longest_holds(trace))


@click.command()
@click.argument("workloads", nargs=-1, required=True)
@click.option("--seeds", default="1-4", callback=seed_range)
@declared_option
@click.option("--short", type=float, help="The job can run named tests, in so many minutes.")
@click.option("--limit", default=1800.0, help="Processor seconds for each day.")
@click.option("--trace", default=0, help="Show the builds of so many changes of each day.")
@click.option("--jobs", default=4)
def main(workloads, seeds, trace, jobs, **options) -> None:
    """Means over the seeds, and each seed's p99. The parts of a proof are in runs per change."""
    cases = [Case(name, seed, **options) for name in workloads for seed in seeds]
    with ProcessPoolExecutor(jobs) as pool:
        days = pool.map(partial(measure, trace=trace), cases)
        for name in workloads:
            figures, traces = zip(*(next(days) for _ in seeds), strict=True)
            means = (f"{key} {statistics.fmean(each[key] for each in figures):.3g}" for key in figures[0])
            print(f"{name}: {' | '.join(means)} |", *(f"{each['p99 / floor']:.2f}" for each in figures))
            print(*(f"{line}\n" for lines in traces for line in lines), sep="", end="", flush=True)


if __name__ == "__main__":
    main()
