"""What isolation adds to a job's start and end, on a checkout that is ready. Prints a line of JSON for each.

python -m benchmarks.job_start [--jobs N] [--at-once N]
"""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

import click
import psutil

from tests.worker.jobs import shell_runner
from tollgate.cli.output import print_json
from tollgate.worker.runner import Runner
from tollgate.worker.sandbox.sandbox import Isolation


async def start_and_cancel(runner: Runner) -> tuple[float, float]:
    printed, began = asyncio.Event(), time.perf_counter()
    job = asyncio.create_task(runner.run(lambda _: printed.set()))
    await printed.wait()
    started = time.perf_counter()
    job.cancel()
    await asyncio.wait([job])
    return started - began, time.perf_counter() - started


def cpu_seconds() -> float:
    """Of this process and its reapers, with the jobs that they have waited for."""
    return sum(sum(each.cpu_times()[:4]) for each in [psutil.Process(), *psutil.Process().children()])


async def measure(folder: Path, isolation: Isolation, jobs: int, at_once: int) -> dict[str, object]:
    runners = [shell_runner(folder / str(n), "echo; exec sleep 60", isolation) for n in range(at_once)]
    await asyncio.gather(*map(start_and_cancel, runners))
    times, cpu_before = [], cpu_seconds()
    while len(times) < jobs:
        times += await asyncio.gather(*map(start_and_cancel, runners))
    starts, ends = zip(*times, strict=True)
    return {
        "isolated": isolation.enabled,
        "start_ms": round(1000 * statistics.median(starts), 1),
        "end_ms": round(1000 * statistics.median(ends), 1),
        "cpu_ms": round(1000 * (cpu_seconds() - cpu_before) / len(times), 1),
    }


@click.command(help=__doc__)
@click.option("--jobs", default=200, show_default=True)
@click.option("--at-once", default=1, show_default=True)
def main(jobs: int, at_once: int) -> None:
    for enabled in (False, True):
        with tempfile.TemporaryDirectory() as folder:
            print_json(asyncio.run(measure(Path(folder), Isolation(enabled=enabled), jobs, at_once)))


if __name__ == "__main__":
    main()
