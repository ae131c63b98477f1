"""What a checkout costs a worker whose builds alternate between two trees, and its job's first `git status`.

python -m benchmarks.checkout_cost [--files N] [--differing N]
"""

import asyncio
import os
import random
import statistics
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import click

from tests.packs.rig import open_network
from tests.worker.machine import Machine

ROUNDS = 12


def texts(numbers: Iterable[int], version: str) -> dict[str, str]:
    return {
        f"area{n // 20_000}/package{n // 400}/module{n // 20}/source_{n}.py": f"{version} {n}\n"
        for n in numbers
    }


def clocks() -> tuple[float, float]:
    return time.monotonic(), sum(os.times()[:4])


async def measure(folder: Path, files: int, differing: int) -> None:
    async with open_network(folder) as network:
        host, machine, draw = network.host, Machine(network, folder), random.Random(1)
        host.set_main(base := host.commit(host.first, texts(range(files), "main")))
        edited = draw.sample(range(files), differing)
        supplies = [await machine.supply(host.commit(base, texts(edited, version))) for version in "ab"]
        rows = []
        for number in range(ROUNDS):
            began, cpu_before = clocks()
            await machine.check_out(supplies[number % 2])
            written, cpu_after = clocks()
            machine.git("status", "--porcelain")
            rows.append((written - began, cpu_after - cpu_before, time.monotonic() - written))
            # Git's work depends on where in a second a checkout falls.
            await asyncio.sleep(draw.random())
    print("first: {:.3f} s, {:.2f} s of CPU, and {:.3f} s for git status".format(*rows[0]))
    for name, column in zip(("next", "its CPU", "git status"), zip(*rows[2:], strict=True), strict=True):
        print(f"{name}: median {statistics.median(column):.3f} s, {min(column):.3f} to {max(column):.3f}")


@click.command(help=__doc__)
@click.option("--files", default=500_000, show_default=True)
@click.option("--differing", default=100, show_default=True)
def main(files: int, differing: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(measure(Path(folder), files, differing))


if __name__ == "__main__":
    main()
