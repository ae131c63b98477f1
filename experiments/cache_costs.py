"""Times a real suite as a job, with its caches cold, warmed by one run by hand, and listed.

    python -m experiments.cache_costs CLONE 'COMMAND'

On a release that shares caches by itself, "cold" shows what that release's second job cost.
"""

import asyncio
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from tests.worker.jobs import run_to_the_end, shell_runner
from tollgate.worker.checkout.files import remove
from tollgate.worker.sandbox.isolation import Isolation

RUNS = 3


async def seconds_of(folder: Path, clone: Path, command: str, isolation: Isolation) -> float:
    remove(checkout := folder / "worker/checkout")
    shutil.copytree(clone, checkout, symlinks=True)
    began = time.monotonic()
    result, output = await run_to_the_end(shell_runner(folder, command, isolation))
    assert result.passed, output
    return time.monotonic() - began


async def main(clone: Path, command: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        ways = {way: Path(name, way) for way in ("cold", "warmed", "listed")}
        seconds: dict[str, list[float]] = {way: [] for way in ways}
        for run in range(1 + RUNS):
            for way, folder in ways.items():
                (home := folder / "home").mkdir(parents=True, exist_ok=True)
                os.environ["HOME"] = str(home)
                is_by_hand = way == "warmed" and not run
                isolation = Isolation(enabled=not is_by_hand, show=(home,) * (way == "listed"))
                seconds[way].append(await seconds_of(folder, clone, command, isolation))
        for way, (first, *rest) in seconds.items():
            print(f"{way}: first {first:.1f} s, then", ", ".join(f"{each:.1f}" for each in rest))


asyncio.run(main(Path(sys.argv[1]), sys.argv[2]))
