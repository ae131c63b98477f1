"""Says where a simulated day's worker time goes, and how many merges it takes. See journal/deep-queues.md.

python -m benchmarks.accounts target --seeds 1-4
"""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import click

from benchmarks.plays import Case, Played, print_table, run_bounded, seed_range, simulation_of
from tollgate.core import records as r

FATES = ("passed", "failed", "cancelled", "lost")


def account(case: Case) -> tuple[Played, float, Counter]:
    """Gives the day, its merges for each change, and its runs for each change by reason and fate."""
    simulation, runs = simulation_of(case), Counter()
    header, changes = simulation.workload.header, len(simulation.workload.approvals)

    def note(record: r.Record) -> None:
        build = simulation.gate.state.builds[record.build] if isinstance(record, r.BuildEnded) else None
        if build and build.started_at is not None:
            seconds = (record.at - build.started_at) * build.unfinished
            seconds += sum(result.seconds for result in build.results)
            reason = build.why if build.purpose == "queue" else build.purpose
            runs[reason, build.state] += seconds / header.run_seconds / header.shards / changes

    simulation.on_record = note
    return run_bounded(simulation, case.limit), simulation.merges / changes, runs


@click.command()
@click.argument("workload")
@click.option("--seeds", default="1-4", callback=seed_range)
@click.option("--squash", is_flag=True)
@click.option("--limit", default=900.0, help="Processor seconds for each run.")
@click.option("--jobs", default=4)
def main(workload, seeds, jobs, **options) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        days = list(pool.map(account, [Case(workload, seed, **options) for seed in seeds]))
    plays, merges, runs = zip(*days, strict=True)
    print_table([(workload, plays)], each_seed=True)
    total = sum(runs, Counter())
    print(f"\n| Runs per change | all | {' | '.join(FATES)} |\n{'| --- ' * (len(FATES) + 2)}|")
    rows = {reason: [total[reason, fate] / len(days) for fate in FATES] for reason, _ in total}
    for reason, row in sorted(rows.items(), key=lambda each: -sum(each[1])):
        print(f"| {reason} | {' | '.join(f'{each:.3f}' for each in (sum(row), *row))} |")
    print(f"\nmerges per change: {sum(merges) / len(days):.1f}")


if __name__ == "__main__":
    main()
