"""What one checkout costs a worker, when its builds alternate between two trees.

python -m benchmarks.checkout_cost [--files N] [--differing N]
"""

import asyncio
import resource
import statistics
import tempfile
import time
from pathlib import Path

import click

from tests.packs.rig import open_network
from tests.worker.machine import Machine, next_second

FOLDER_FILES, CHANGE_FILES, ROUNDS = 20, 7, 8


def texts(numbers: list[int], version: str) -> dict[str, str]:
    folders = {number: number // FOLDER_FILES for number in numbers}
    text = "some text of a source file\n" * 40
    return {f"p{folder % 50}/c{folder}/f{n}.py": f"{version} {n}\n{text}" for n, folder in folders.items()}


def clocks() -> list[float]:
    spent = (resource.getrusage(who) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return [*(each.ru_utime + each.ru_stime for each in spent), time.monotonic()]


async def measure(folder: Path, files: int, differing: int) -> None:
    async with open_network(folder) as network:
        host, machine = network.host, Machine(network, folder)
        host.set_main(base := host.commit(host.first, texts(list(range(files)), "main")))
        edited = [number for number in range(files) if number % FOLDER_FILES < CHANGE_FILES][:differing]
        supplies = [await machine.supply(host.commit(base, texts(edited, version))) for version in "ab"]
        rows = []
        for number in range(ROUNDS):
            before = clocks()
            await machine.check_out(supplies[number % 2])
            rows.append([1000 * (end - start) for start, end in zip(before, clocks(), strict=True)])
            await next_second()
    for name, row in (("first", rows[0]), ("next", map(statistics.median, zip(*rows[2:], strict=True)))):
        print(
            "{}: {:.0f} ms of CPU in the worker, {:.0f} in git, {:.0f} in all by the clock".format(name, *row)
        )


@click.command(help=__doc__)
@click.option("--files", default=50_000, show_default=True)
@click.option("--differing", default=2000, show_default=True)
def main(files: int, differing: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(measure(Path(folder), files, differing))


if __name__ == "__main__":
    main()
