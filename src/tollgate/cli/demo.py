"""`tollgate demo`."""

import asyncio
from pathlib import Path

import click

from tollgate.base.config import Queue
from tollgate.cli.bench import print_result, run_to_end, watching
from tollgate.cli.options import declared_option
from tollgate.cli.output import say
from tollgate.lab.bench.figures import Result
from tollgate.lab.bench.run import LocalBench, Watcher, work_folder
from tollgate.lab.workloads.workload import Approve, Defect, Event, Fault, Header, Withdraw, Workload
from tollgate.local.manifest import Shape
from tollgate.local.starter import merge_one_change

HEADER = Header(workload="demo", workers=96, shards=2, flake_rate=0.02, components=40, files=5)
SHAPE = Shape(coordinators=3, workers=HEADER.workers, workers_per_machine=24, nodes_per_process=24, cells=1)
CHANGES, GAP_SECONDS = 30, 120
AUTHORS = ("storage", "search", "billing", "mobile", "web")
PLOT = (
    f"{CHANGES} changes arrive in an hour, and a test run takes 35 minutes. c4 is broken.",
    "c9 and c12 pass apart and fail together. c17 conflicts with c15. c21 is withdrawn.",
    "Half-way through, the leading coordinator is killed.",
)


def demo_workload() -> Workload:
    defects = {4: (Defect(test="c4/t1", at=0.3),), 12: (Defect(test="c9/t2", at=0.5, with_=("c9",)),)}
    shared = {12: (9, 0, 1), 17: (15, 0, 0)}
    events: list[Event] = [
        Approve(
            at=number * GAP_SECONDS,
            id=f"c{number}",
            author=AUTHORS[number % len(AUTHORS)],
            edits=(shared.get(number, (number, 0, 0)),),
            defects=defects.get(number, ()),
        )
        for number in range(1, CHANGES + 1)
    ]
    events += [
        Withdraw(at=23.5 * GAP_SECONDS, id="c21"),
        Fault(at=3700, kind="kill", target="leader", seconds=900),
    ]
    return Workload(HEADER, tuple(sorted(events, key=lambda event: event.at)))


@click.command()
@click.option(
    "--speed",
    type=click.FloatRange(1, 2000),
    default=240,
    help="How many times faster than real time it plays. Lower it to watch for longer.",
)
@click.option("--stay", is_flag=True, help="Keep the cluster and its dashboard up until Ctrl-C.")
@declared_option
def demo(speed: float, stay: bool, declared: bool) -> None:
    """Start a cluster of real processes, play a short workload, print the report and audit, and stop."""

    async def play(folder: Path, watcher: Watcher) -> Result:
        watcher.progress("trying a real job")
        with work_folder(None) as trial:
            await merge_one_change(trial)
        say("A real shell job ran, and its change merged. The workload's job is a fake one, to save time.")
        local = LocalBench(demo_workload(), speed, SHAPE, Queue(), folder, watcher, runs_all_tests=declared)
        async with local:
            gate, leader = local.cluster.manifest, await local.cluster.leader()
            # A standby's address, since the leader is about to be killed.
            url = next(url for url in gate.api if url != leader.url)
            say(f"Dashboard: {url}/#token={local.cluster.token('viewer')}")
            result = await local.play()
            print_result(result)
            if stay:
                say("The dashboard is still up. Ctrl-C stops the cluster.")
                await asyncio.Event().wait()
            return result

    for line in PLOT:
        say(line)
    with work_folder(None) as folder, watching() as watcher:
        result = run_to_end(play(folder, watcher))
    if not result.report.clean:
        raise SystemExit(1)
