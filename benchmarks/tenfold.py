"""Plays the start of a workload on a local cluster with etcd, against an origin that lists many branches.

    TMPDIR=/dev/shm python benchmarks/tenfold.py [--minutes 90] [--branches 10000] [--speed 10]

It prints one line of JSON: the figures of `tollgate bench`, and the simulator's waits for the same events.
"""

from pathlib import Path

import click
from msgspec.structs import replace

from tollgate.audit.shell import Git
from tollgate.base.config import Queue
from tollgate.cli.bench import run_to_end, watching
from tollgate.cli.output import print_json
from tollgate.lab.bench.figures import Result
from tollgate.lab.bench.run import LocalBench, Watcher, default_shape, work_folder
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import MINUTE, Workload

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


@click.command(help=__doc__)
@click.option("--workload", "name", default="field-tenfold", show_default=True)
@click.option("--seed", default=1, show_default=True)
@click.option("--minutes", default=90.0, show_default=True, help="Of the workload's events.")
@click.option("--branches", default=10_000, show_default=True)
@click.option("--speed", default=10.0, show_default=True)
@click.option("--out", type=click.Path(path_type=Path), help="Keep the evidence and logs here.")
def main(name: str, seed: int, minutes: float, branches: int, speed: float, out: Path | None) -> None:
    whole = load_workload(name, seed)
    workload = Workload(whole.header, tuple(each for each in whole.events if each.at < minutes * MINUTE))
    per_machine = -(-workload.header.workers // MACHINES)
    shape = replace(
        default_shape(workload, "etcd"),
        workers_per_machine=per_machine,
        nodes_per_process=min(per_machine, MOST_NODES_PER_PROCESS),
    )

    async def play(folder: Path, watcher: Watcher) -> Result:
        local = LocalBench(workload, speed, shape, Queue(), folder, watcher)
        add_branches(Git(local.origin), branches)
        async with local:
            return await local.play()

    with work_folder(out) as folder, watching() as watcher:
        result = run_to_end(play(folder, watcher))
    simulated = Simulation(workload, sim_config(workload, Queue())).run()
    print_json(result.figures() | {"sim_p50": simulated.wait_p50, "sim_p99": simulated.wait_p99})
    raise SystemExit(0 if result.report.clean else 1)


if __name__ == "__main__":
    main()
