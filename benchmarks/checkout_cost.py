"""What a checkout costs a worker whose builds alternate between two trees, and its job's first `git status`.

python -m benchmarks.checkout_cost [--files N] [--differing N] [--workers N] [--dir PATH]
"""

import asyncio
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import click

from tests.packs.rig import open_network
from tests.worker.machine import Machine
from tollgate.base.config import Checkout

ROUNDS = 8
TIMED_STATUS = "bash -c 'TIMEFORMAT=%R; time git status --porcelain'"


def texts(numbers: Iterable[int], version: str) -> dict[str, str]:
    return {
        f"area{n // 20_000}/package{n // 400}/module{n // 20}/source_{n}.py": f"{version} {n}\n"
        for n in numbers
    }


def clocks() -> tuple[float, float]:
    return time.monotonic(), sum(os.times()[:4])


async def measure(folder: Path, files: int, differing: int, workers: int) -> None:
    async with open_network(folder) as network:
        await network.elect(Checkout())
        host, first, draw = network.host, Machine(network, folder / "machine"), random.Random(1)
        machines = [first.neighbour(f"worker-{number}") for number in range(workers)]
        host.set_main(base := host.commit(host.first, texts(range(files), "main")))
        edited = draw.sample(range(files), differing)
        commits = [host.commit(base, texts(edited, version)) for version in "abc"]
        supplies = [await first.supply(each) for each in commits]
        rows = []
        for supply in [supplies[0], *supplies[1:] * (ROUNDS // 2)]:
            began, cpu_before = clocks()
            await asyncio.gather(*(each.workspace.check_out(supply) for each in machines))
            written, cpu_after = clocks()
            rows.append((written - began, cpu_after - cpu_before))
            # Git's work depends on where in a second a checkout falls.
            await asyncio.sleep(draw.random())
        used = await asyncio.to_thread(
            megabytes, [each for each in (folder / "machine").iterdir() if each.name != "cache"]
        )
        statuses = [(await machines[0].run(TIMED_STATUS, each))[1].strip() for each in commits]
    print("first: {:.3f} s, {:.2f} s of CPU".format(*rows[0]))
    for name, column in zip(("next", "its CPU"), zip(*rows[2:], strict=True), strict=True):
        print(f"{name}: median {statistics.median(column):.3f} s, {min(column):.3f} to {max(column):.3f}")
    print(f"disk: {used:,} MB\na job's first git status, s: {', '.join(statuses)}")


def megabytes(folders: list[Path]) -> int:
    return int(subprocess.check_output(["du", "-sc", "-BMB", *folders]).split()[-2][:-2])


@click.command(help=__doc__)
@click.option("--files", default=500_000, show_default=True)
@click.option("--differing", default=100, show_default=True)
@click.option("--workers", default=1, show_default=True, help="They all check out at once.")
@click.option("--dir", type=click.Path(exists=True), help="A folder on the file system to measure.")
def main(dir: str | None, **options) -> None:
    with tempfile.TemporaryDirectory(dir=dir) as folder:
        asyncio.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
