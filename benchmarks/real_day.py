"""Plays a workload on a local cluster with etcd, and then in the simulator. Prints one line of JSON.

    TMPDIR=/dev/shm python benchmarks/real_day.py field --files 500000 [--kill-leader-at 180]
    TMPDIR=/dev/shm python benchmarks/real_day.py field-tenfold --minutes 40 --branches 10000 --speed 15

It ends with the last verdict, so that the searches for partners after it do not thin out the CPU's averages.
Those hold workers, so it does not count leaked ones.
"""

import math
from pathlib import Path

import click
from msgspec.structs import replace

from tollgate.audit.shell import Git
from tollgate.base.config import Queue
from tollgate.cli.bench import run_to_end, watching
from tollgate.cli.options import undeclared_option
from tollgate.cli.output import print_json
from tollgate.lab.bench.figures import Result
from tollgate.lab.bench.run import LocalBench, Watcher, default_shape, work_folder
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import MINUTE, Fault, Workload

MACHINES, MOST_NODES_PER_PROCESS = 20, 500


def add_branches(origin: Git, count: int) -> None:
    """Each has a commit of its own, and the refs are packed, as a host would keep them."""
    main = origin.line("rev-parse", "main")
    stream = "".join(
        f"commit refs/heads/author{number % 500}/topic-{number}\n"
        f"committer author <author@example.com> {1_700_000_000 + number} +0000\ndata 0\nfrom {main}\n"
        f"M 100644 inline topic-{number}\ndata 0\n\n"
        for number in range(count)
    )
    origin.run("fast-import", "--quiet", feed=stream.encode())
    origin.run("pack-refs", "--all")


def cut_to_size(whole: Workload, minutes: float, files: int | None, kill_leader_at: float | None) -> Workload:
    header, events = whole.header, [each for each in whole.events if each.at < minutes * MINUTE]
    if files:
        header = replace(header, components=max(header.components, files // header.files))
    if kill_leader_at:
        events.append(Fault(at=kill_leader_at * MINUTE, kind="kill", target="leader", seconds=20 * MINUTE))
    return Workload(header, tuple(sorted(events, key=lambda each: each.at)))


@click.command(help=__doc__)
@click.argument("name", metavar="WORKLOAD")
@click.option("--seed", default=1, show_default=True)
@click.option("--minutes", default=math.inf, help="Play only the events of the first so many.")
@click.option("--files", type=int, help="Add directories that nobody edits, up to this many files.")
@click.option("--branches", default=0, help="Add so many to the origin.")
@click.option("--kill-leader-at", type=float, help="A minute of the workload.")
@click.option("--speed", default=60.0, show_default=True)
@undeclared_option
@click.option("--out", type=click.Path(path_type=Path), help="Keep the evidence and logs here.")
def main(name, seed, minutes, files, branches, kill_leader_at, speed, undeclared, out) -> None:
    workload = cut_to_size(load_workload(name, seed), minutes, files, kill_leader_at)
    per_machine = -(-workload.header.workers // MACHINES)
    shape = replace(
        default_shape(workload, "etcd"),
        workers_per_machine=per_machine,
        nodes_per_process=min(per_machine, MOST_NODES_PER_PROCESS),
    )

    async def play(folder: Path, watcher: Watcher) -> Result:
        local = LocalBench(workload, speed, shape, Queue(), folder, watcher, runs_all_tests=not undeclared)
        add_branches(Git(local.origin), branches)
        async with local:
            return await local.play(waits_for_probes=False)

    with work_folder(out) as folder, watching() as watcher:
        result = run_to_end(play(folder, watcher))
    simulated = Simulation(workload, sim_config(workload, runs_all_tests=not undeclared)).run()
    figures = result.figures() | {"sim_p50": simulated.wait_p50, "sim_p99": simulated.wait_p99}
    del figures["workers_leaked"]
    print_json(figures)
    raise SystemExit(1 if result.report.violations or result.report.unfinished else 0)


if __name__ == "__main__":
    main()
