"""`tollgate bench`."""

import asyncio
import contextlib
import math
import signal
import tempfile
from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Any, Literal

import click
import uvloop
from msgspec.structs import replace
from rich.console import Console

from tollgate.base.config import HANG_AFTER_SECONDS, Queue
from tollgate.base.errors import TollgateError
from tollgate.cli.audit import print_findings
from tollgate.cli.connection import find_gate
from tollgate.cli.options import FOLDER, declared_option
from tollgate.cli.output import print_json, progress, say
from tollgate.lab.bench.faults import cuttable, plan_faults
from tollgate.lab.bench.figures import Result
from tollgate.lab.bench.network import enter_private_network
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.run import LocalBench, Target, Watcher, default_shape, play_on_running, work_folder
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import Workload
from tollgate.local.cluster import LocalCluster

COUNT = click.IntRange(min=1)


@click.command()
@click.argument("name", metavar="WORKLOAD")
@click.option(
    "--speed",
    type=click.FloatRange(0.01, 1e6),
    default=60,
    help="How many seconds of the workload pass in one real second.",
)
@click.option("--seed", type=int, default=1, help="The seed of a named workload. A file has its own.")
@click.option(
    "--policy",
    type=click.Choice(["classic", "wide", "scouted"]),
    help="The policy that chooses the builds.  [default: the gate's]",
)
@click.option(
    "--store",
    type=click.Choice(["sqlite", "etcd"]),
    help="The store.  [default: etcd if the workload has a fault of the store]",
)
@click.option(
    "--merge-method", type=click.Choice(["merge", "squash"]), help="How changes land.  [default: merge]"
)
@declared_option
@click.option(
    "--workers-per-machine",
    type=COUNT,
    help="How many workers share one cache.  [default: 12, or what gives 250 machines]",
)
@click.option(
    "--nodes-per-process",
    type=COUNT,
    help="How many workers share one process.  [default: a machine's, in a large pool]",
)
@click.option("--out", type=FOLDER, help="Keep the evidence and logs here, for `tollgate audit --run`.")
@click.option("--json", "as_json", is_flag=True, help="Print the figures as one line of JSON.")
@click.option("--prepare", type=FOLDER, help="Only write the workload's origin, as this bare repository.")
@click.option(
    "--origin", help="Play on the gate at TOLLGATE_URL, whose repository this is. Make it with --prepare."
)
@click.option(
    "--script", help="With --origin: the file or URL at which that gate's fake job reads its script."
)
@click.option("--dir", "running", type=FOLDER, help="Play on this gate, which `up` started.")
def bench(
    name: str,
    speed: float,
    seed: int,
    policy: Literal["classic", "wide", "scouted"] | None,
    out: Path | None,
    as_json: bool,
    prepare: Path | None,
    origin: str | None,
    script: str | None,
    running: Path | None,
    **new_cluster: Any,
) -> None:
    """Play WORKLOAD, a file or a name such as smoke or peak, through the API of a real cluster.

    By default the cluster is a new one on this machine, with three coordinators, and the workload's faults
    strike its processes. The run is audited. The exit status is 1 if a promise was broken, a worker leaked
    or an approval got no ending.
    """
    workload = load_workload(name, seed)
    if not workload.approvals:
        raise TollgateError(f"{name} has no approvals, so there is nothing to play")
    if math.isnan(speed):
        raise TollgateError("--speed must be a number")
    if prepare:
        _prepare(workload, prepare)
        return
    given = {option: value for option, value in new_cluster.items() if value}
    if origin or script or running:
        if given := given | ({"policy": policy} if policy else {}):
            raise TollgateError(
                f"--{next(iter(given)).replace('_', '-')} can't change a gate that is running"
            )
        result = _on_running(workload, speed, _target(running, origin, script), out)
    else:
        result = _on_new(workload, speed, Queue(policy=policy) if policy else Queue(), out, **given)
    if as_json:
        for breach in result.findings.breaches[:20]:
            say(str(breach), err=True)
        print_json(result.figures())
    else:
        print_result(result)
    if not result.report.clean:
        raise SystemExit(1)


def print_result(result: Result) -> None:
    table = result.report.table()
    for row in result.timings.rows():
        table.add_row(*row)
    Console().print(table, "")
    print_findings(result.findings)


@contextlib.contextmanager
def watching() -> Iterator[Watcher]:
    with progress() as show:
        yield Watcher(note=lambda text: say(text, err=True), progress=show)


def run_to_end(work: Coroutine[Any, Any, Result]) -> Result:
    """A signal cancels `work`, so that it stops the cluster that it started."""

    async def until_signalled() -> Result:
        task = asyncio.create_task(work)
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, lambda: task.cancelling() or task.cancel())
        return await task

    try:
        return uvloop.run(until_signalled())
    except asyncio.CancelledError:
        raise click.Abort from None
    except ExceptionGroup as group:
        first: Exception = group
        while isinstance(first, ExceptionGroup):
            first = first.exceptions[0]
        raise first from None


def _prepare(workload: Workload, origin: Path) -> None:
    if origin.exists():
        raise TollgateError(f"{origin} exists: give --prepare a new path")
    with tempfile.TemporaryDirectory() as scratch:
        Repository(Path(scratch), workload).make_origin(origin)
    header = workload.header
    say(f'Start a gate on {origin} with {header.workers} workers, and a job with runner = "fake"')
    say(f"and shards = {header.shards}.")
    say("Its command is the file or URL that you will give to --script.")
    say(
        f"Set its hang_after_seconds to {HANG_AFTER_SECONDS:g} divided by the --speed at which you will play."
    )


def _on_new(
    workload: Workload,
    speed: float,
    queue: Queue,
    out: Path | None,
    store: Literal["sqlite", "etcd"] | None = None,
    merge_method: Literal["merge", "squash"] = "merge",
    declared: bool = False,
    **sizes: int,
) -> Result:
    shape = replace(default_shape(workload, store), **sizes)
    if cuttable(plan_faults(workload, shape)):
        enter_private_network()

    async def play(folder: Path, watcher: Watcher) -> Result:
        local = LocalBench(
            workload, speed, shape, queue, folder, watcher, merge_method, runs_all_tests=declared
        )
        async with local:
            return await local.play()

    with work_folder(out) as folder, watching() as watcher:
        return run_to_end(play(folder, watcher))


def _target(running: Path | None, origin: str | None, script: str | None) -> Target:
    gate = find_gate(running)
    if running:
        config = LocalCluster.open(running).config
        if [job.runner for job in config.jobs] != ["fake"]:
            raise TollgateError(
                f'the gate in {running} needs one job, with runner = "fake": see docs/design/lab.md'
            )
        origin, script = config.repo.url, config.jobs[0].command
    if not (origin and script):
        raise TollgateError("a gate that is running needs both --origin and --script, or --dir")
    if "://" not in origin and Path(origin).exists():
        origin = str(Path(origin).resolve())
    return Target(urls=gate.urls, token=gate.token, tls_ca=gate.tls_ca, origin=origin, script=script)


def _on_running(workload: Workload, speed: float, target: Target, out: Path | None) -> Result:
    for fault in workload.outages:
        victims = f"{fault.share:.0%} of" if fault.share is not None else fault.count
        lasting = "for good" if fault.seconds is None else f"for {fault.seconds / speed:.0f} s"
        when = f"{fault.at / speed:.0f} s into the play"
        say(f"left to the operator: {when}, {fault.kind} {victims} {fault.target} {lasting}", err=True)
    with work_folder(out) as folder, watching() as watcher:
        return run_to_end(play_on_running(workload, speed, target, folder, watcher))
