"""Plays a workload on a local cluster with etcd, and in the simulator. Prints one line of JSON.

    TMPDIR=/dev/shm python benchmarks/real_day.py field --files 500000 [--kill-leader-at 180]
    TMPDIR=/dev/shm python benchmarks/real_day.py field-tenfold --minutes 40 --branches 10000 --speed 15
    TMPDIR=/dev/shm python benchmarks/real_day.py target --machines 80 --lean --speed 5

It ends with the last verdict, so that the searches for partners after it do not thin out the CPU's averages.
Those hold workers, so it does not count leaked ones.
"""

import math
import multiprocessing
from pathlib import Path
from typing import NoReturn

import click
from msgspec.structs import replace

from tollgate.audit.shell import Git
from tollgate.base.config import Queue
from tollgate.cli.bench import run_to_end, watching
from tollgate.cli.options import declared_option
from tollgate.cli.output import print_json
from tollgate.lab.bench.figures import Result
from tollgate.lab.bench.run import LocalBench, Watcher, default_shape, work_folder
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import MINUTE, Fault, Workload
from tollgate.policy.registry import POLICIES

MOST_NODES_PER_PROCESS = 500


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


def in_whole_machines(workload: Workload, machines: int) -> Workload:
    """The simulator has more machines, and must lose the same share of its workers."""
    events = (
        replace(each, share=each.victims(machines) / machines)
        if isinstance(each, Fault) and each.target == "machine" and each.share
        else each
        for each in workload.events
    )
    return Workload(workload.header, tuple(events))


def simulated_waits(workload: Workload, queue: Queue, declared: bool) -> dict[str, float]:
    report = Simulation(workload, sim_config(workload, queue, runs_all_tests=declared)).run()
    return {"sim_p50": report.wait_p50, "sim_p99": report.wait_p99}


def print_day(result: Result, simulated: dict[str, float] | None = None) -> NoReturn:
    figures = result.figures() | {"builds": len(result.history.builds)} | (simulated or {})
    del figures["workers_leaked"]
    print_json(figures)
    raise SystemExit(1 if result.report.violations or result.report.unfinished else 0)


@click.command(help=__doc__)
@click.argument("name", metavar="WORKLOAD")
@click.option("--seed", default=1, show_default=True)
@click.option("--minutes", default=math.inf, help="Play only the events of the first so many.")
@click.option("--files", type=int, help="Add directories that nobody edits, up to this many files.")
@click.option("--branches", default=0, help="Add so many to the origin.")
@click.option("--kill-leader-at", type=float, help="A minute of the workload.")
@click.option("--speed", default=60.0, show_default=True)
@click.option("--policy", type=click.Choice(sorted(POLICIES)), default=Queue().policy, show_default=True)
@click.option("--machines", default=20, show_default=True, help="Each has its own copy of the trees.")
@click.option("--lean", is_flag=True, help="Make the files that nobody edits alike, to save room.")
@click.option("--simulate/--no-simulate", default=True, help="Play the day in the simulator too.")
@declared_option
@click.option("--short", type=float, help="The job can run named tests, in so many minutes.")
@click.option("--out", type=click.Path(path_type=Path), help="Keep the evidence and logs here.")
def main(
    name,
    seed,
    minutes,
    files,
    branches,
    kill_leader_at,
    speed,
    policy,
    machines,
    lean,
    simulate,
    declared,
    short,
    out,
) -> None:
    queue = Queue(policy=policy)
    workload = cut_to_size(load_workload(name, seed), minutes, files, kill_leader_at)
    if short:
        workload = Workload(replace(workload.header, rerun_minutes=short), workload.events)
    workload = in_whole_machines(workload, machines)
    per_machine = -(-workload.header.workers // machines)
    shape = replace(
        default_shape(workload, "etcd"),
        workers_per_machine=per_machine,
        nodes_per_process=min(per_machine, MOST_NODES_PER_PROCESS),
    )

    async def play(folder: Path, watcher: Watcher) -> Result:
        local = LocalBench(
            workload, speed, shape, queue, folder, watcher, runs_all_tests=declared, is_lean=lean
        )
        add_branches(Git(local.origin), branches)
        async with local:
            return await local.play(waits_for_probes=False)

    with multiprocessing.Pool(1) as aside:
        simulated = aside.starmap_async(simulated_waits, [(workload, queue, declared)] * simulate)
        with work_folder(out) as folder, watching() as watcher:
            result = run_to_end(play(folder, watcher))
        print_day(result, *simulated.get())


if __name__ == "__main__":
    main()
