"""Says where a day's time went, from its record: each change's wait, the workers' time, and the hosts'.

python -m benchmarks.time_spent simulated field --seeds 1-4
python -m benchmarks.time_spent real EVIDENCE --speed 30 [--usage FOLDER]

EVIDENCE is the `--out` of `tollgate bench` or of `benchmarks.separate_hosts play`. FOLDER holds the `--out`
of each host's `serve`, and any workers' logs.
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import msgspec

from benchmarks import host_usage
from benchmarks.plays import Case, run_bounded, seed_range, simulation_of
from benchmarks.timeline import PHASES, Timeline
from tollgate.audit import evidence
from tollgate.core import records as r
from tollgate.lab.workloads.floor import ideal_waits
from tollgate.lab.workloads.report import percentile

SHARES = (0.5, 0.9, 0.99, 1)
QUANTILES = ("Half", "90%", "99%", "The last")
PATH = click.Path(exists=True, path_type=Path)


def _print(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def _spread(values: Iterable[float]) -> list[str]:
    ordered = sorted(values)
    return [f"{percentile(ordered, share):.1f}" for share in SHARES]


def print_waits(days: Sequence[Timeline], floors: Sequence[float] = ()) -> None:
    """The slowest 1% are each day's own, so that the worst day does not fill them."""
    by_day = [sorted(day.waits(), key=Counter.total) for day in days]
    waits = [each for day in by_day for each in day]
    slowest = [each for day in by_day for each in day[-math.ceil(len(day) / 100) :]]

    def row(name: str, part=Counter.total) -> list[str]:
        means = (f"{statistics.fmean(map(part, group)):.1f}" for group in (waits, slowest))
        return [name, *_spread(map(part, waits)), *means]

    rows = [row(phase, lambda each, phase=phase: each[phase]) for phase in PHASES]
    rows.append(row("**The whole wait**"))
    if floors:
        rows.append(["The floor", *_spread(floors), f"{statistics.fmean(floors):.1f}", ""])
    _print(("Minutes", *QUANTILES, "Mean", "Mean of the slowest 1%"), rows)


def print_work(days: Sequence[Timeline]) -> None:
    runs = sum((day.worker_minutes() for day in days), Counter())
    rows = ((what, f"{minutes / runs.total():.0%}") for what, minutes in runs.most_common())
    _print(("Workers' busy time", "Share"), (row for row in rows if row[1] != "0%"))


def _host_rows(folder: Path, began: float, ended: float) -> Iterator[list[str]]:
    by_host = defaultdict(list)
    for path in sorted(folder.rglob(host_usage.FILE)):
        for sample in evidence.read_lines(path, host_usage.Sample):
            if began <= sample.at <= ended:
                by_host[sample.host].append(sample)
    for host, (first, *_, last) in by_host.items():
        kinds = ("computing", "networking", "on_disk", "stolen", "idle")
        spent = [getattr(last, kind) - getattr(first, kind) for kind in kinds]
        seconds = last.at - first.at
        cores = {
            name: ((each.cpu - before.cpu) / seconds, (each.own_cpu - before.own_cpu) / seconds)
            for name, each in last.processes.items()
            if (before := first.processes.get(name))
        }
        busiest = max(cores, key=cores.__getitem__)
        yield [
            f"{host}, {sum(spent) / seconds:.0f} cores",
            *(f"{each / sum(spent):.0%}" for each in spent),
            f"{(last.sent_bytes - first.sent_bytes) / seconds / 2**20:.1f}",
            "{}: {:.2f}, {:.2f}".format(busiest, *cores[busiest]),
        ]


def _simulate(case: Case) -> tuple[Timeline, list[float]]:
    simulation, timeline = simulation_of(case), Timeline()
    simulation.on_record = timeline.note
    if run_bounded(simulation, case.limit).report.unfinished:
        click.echo(f"Seed {case.seed} did not finish, so its longest waits are missing.", err=True)
    return timeline, list(ideal_waits(simulation.workload))


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("workload")
@click.option("--seeds", default="1", callback=seed_range)
@click.option("--limit", default=900.0, help="Processor seconds for each day.")
@click.option("--jobs", default=4)
def simulated(workload, seeds, limit, jobs) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        played = list(pool.map(_simulate, [Case(workload, seed, limit=limit) for seed in seeds]))
    days = [day for day, _ in played]
    print_waits(days, [wait for _, floor in played for wait in floor])
    print_work(days)


@main.command()
@click.argument("folder", metavar="EVIDENCE", type=PATH)
@click.option("--speed", type=float, required=True, help="How fast the day was played.")
@click.option("--usage", type=PATH)
def real(folder, speed, usage) -> None:
    day = Timeline(speed)
    for event in evidence.read_lines(folder / evidence.EVENTS, evidence.Event):
        day.note(msgspec.convert(event, r.Record, str_keys=True))
    print_waits([day])
    print_work([day])
    delays = day.delays()
    if ran := evidence.read_ran([folder, *filter(None, [usage])]):
        delays["Its start to each job's start"] = list(day.preparations(ran))
    _print(("Real seconds", *QUANTILES), ([name, *_spread(values)] for name, values in delays.items()))
    if ran:
        began, _ = day.span(0)
        rows = (
            [f"{each.stopped_jobs} jobs, at {each.at - began:.0f} s", *_spread(each.restarts)]
            for each in day.storms(ran)
            if each.restarts
        )
        _print(("A storm: real seconds until as many jobs run again", *QUANTILES), rows)
    if usage:
        header = ("Host, until 90% had ended", "Computing", "Network", "Disk", "Stolen", "Idle")
        _print(
            (*header, "MiB/s sent", "Busiest role: cores, and without its children"),
            _host_rows(usage, *day.span(0.9)),
        )


if __name__ == "__main__":
    main()
