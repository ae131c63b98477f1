"""What it costs to show every file of a large repository: for the leader, for a worker, and for the job.

python -m benchmarks.every_file [--files N] [--differing N]
"""

import asyncio
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks.checkout_cost import megabytes, texts
from tests.coordinator.rig import FakePool, open_site, until
from tests.git.rig import Host
from tollgate.base.config import Job
from tollgate.git.every_file import EveryFile, Made
from tollgate.git.reader import ObjectReader
from tollgate.worker.checkout.git_dir import MadeObjects, MadeStore

ROUNDS = 10


def fill(host: Host, files: int) -> None:
    """All files have one content, since showing them reads only their folders."""
    blob = host.git("hash-object", "-w", "--stdin", stdin="text\n")
    lines = "".join(f"M 100644 {blob} {path}\n" for path in texts(range(files), ""))
    host.set_main(host.commit(host.first, {}, extra=lines))


def measure_worker(host: Host, commits: list[str], folder: Path) -> None:
    (folder / "objects").mkdir(parents=True)
    store, made = MadeStore(ObjectReader(host.path), folder, MadeObjects()), Made()
    base, seconds = host.tree(host.main), []
    for tree in map(host.tree, commits):
        writer, began = EveryFile(store, made), time.process_time()
        for _ in writer.write(base, tree):
            pass
        seconds.append(time.process_time() - began)
    later = statistics.median(seconds[1:])
    print(
        f"a worker: {seconds[0]:.1f} s of CPU at first, then {later * 1000:.0f} ms; {megabytes([folder])} MB"
    )
    (host.path / "objects/info/alternates").write_text(f"{folder}/objects\n")
    began = time.monotonic()
    names = subprocess.check_output(
        ["git", f"--git-dir={host.path}", "diff", "--name-only", writer.tree, tree]
    )
    print(f"a job's diff: {len(names.splitlines()):,} names in {time.monotonic() - began:.1f} s")


async def measure(folder: Path, files: int, differing: int) -> None:
    async with open_site(folder) as site:
        host, draw = site.host, random.Random(1)
        fill(host, files)
        commits = [
            host.commit(host.main, texts(draw.sample(range(files), differing), f"edit {number}"))
            for number in range(2 * ROUNDS + 2)
        ]
        site.farm.held, dispatched = True, set[int]()
        FakePool.dispatch = lambda _, order, __: dispatched.add(order.build)
        for number, declared in enumerate((True, False)):
            site.config = replace(site.config, jobs=(Job(command="test", runs_all_tests=declared),))
            state, seconds = (await site.elect()).leader.engine.state, []
            for commit in commits[number::2]:
                began = time.process_time()
                change = state.changes[(await site.approve(commit)).id]
                await until(lambda change=change: dispatched.intersection(change.builds))
                seconds.append(time.process_time() - began)
                await site.ask(lambda service, change=change: service.withdraw(change.id))
            kind = "runs_all_tests" if declared else "every file"
            print(f"the leader, {kind}: {statistics.median(seconds[1:]) * 1000:.0f} ms of CPU a change")
            await site.current.kill()
        measure_worker(host, commits[:ROUNDS], folder / "made")


@click.command(help=__doc__)
@click.option("--files", default=2_000_000, show_default=True)
@click.option("--differing", default=10, show_default=True)
def main(**options) -> None:
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
