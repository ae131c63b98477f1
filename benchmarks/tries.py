"""Times a try beside its bare job, and what a try in the way costs an approval, on a gate with one worker.

python benchmarks/tries.py
python benchmarks/tries.py --files 1000 --files 500000
"""

import asyncio
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Awaitable
from pathlib import Path

import click

from tollgate.api.client import Client
from tollgate.base.config import Config, Job, Repo
from tollgate.cli.output import print_table
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape

RUNS = 7
JOB = "if [ -e endless ]; then sleep 7000; else sleep 1; fi"
POLL_SECONDS = 0.01
FILES_A_FOLDER = 50


def make_origin(path: Path, files: int, branches: list[str]) -> dict[str, str]:
    """Each branch adds one file of its own name to main."""

    def commit(branch: str, paths: list[str], parent: str = "") -> str:
        edits = "".join(f"M 100644 inline {each}\ndata {len(each)}\n{each}\n" for each in paths)
        return f"commit refs/heads/{branch}\ncommitter A <a@example.com> 0 +0000\ndata 0\n{parent}{edits}\n"

    subprocess.run(["git", "init", "--quiet", "--bare", "--initial-branch=main", path], check=True)
    folders = (divmod(number // FILES_A_FOLDER, FILES_A_FOLDER) for number in range(files))
    stream = commit("main", [f"d{a}/d{b}/f{number}" for number, (a, b) in enumerate(folders)])
    stream += "".join(commit(each, [each], "from refs/heads/main\n") for each in branches)
    subprocess.run(["git", "fast-import", "--quiet"], cwd=path, input=stream, text=True, check=True)
    ids = subprocess.check_output(["git", "rev-parse", *branches], cwd=path, text=True)
    return dict(zip(branches, ids.split(), strict=True))


async def until(client: Client, path: str, state: str) -> None:
    async with asyncio.timeout(600):
        while (now := (await client.get(path))["state"]) != state:
            assert now in ("queued", "waiting", "running"), f"{path} is {now}"
            await asyncio.sleep(POLL_SECONDS)


async def send(client: Client, kind: str, commit: str, awaited: str) -> str:
    made = await client.call("POST", f"/v1/{kind}", {"commit": commit, "key": str(time.time())})
    await until(client, path := f"/v1/{kind}/{made['id']}", awaited)
    return path


async def run_bare(folder: Path) -> None:
    await (await asyncio.create_subprocess_shell(JOB, cwd=folder)).wait()


async def measure(folder: Path, files: int) -> dict[str, list[float]]:
    names = ["endless", "first", *(f"{kind}{run}" for kind in "abt" for run in range(RUNS))]
    commits, seconds = make_origin(folder / "origin.git", files, names), defaultdict[str, list[float]](list)

    async def timed(name: str, work: Awaitable[object]) -> None:
        began = time.perf_counter()
        await work
        seconds[name].append(time.perf_counter() - began)

    config = Config(repo=Repo(url=str(folder / "origin.git")), jobs=(Job(command=JOB),))
    async with (
        LocalCluster.create(folder / "gate", config, Shape(workers=1)) as cluster,
        cluster.client(patience=120) as client,
    ):
        await send(client, "changes", commits["first"], "merged")
        await timed("a worker's first try", send(client, "tries", commits["t0"], "passed"))
        for run in range(RUNS):
            await timed("the bare job", run_bare(folder))
            await timed("a try", send(client, "tries", commits[f"t{run}"], "passed"))
            await timed("an approval", send(client, "changes", commits[f"a{run}"], "merged"))
            endless = await send(client, "tries", commits["endless"], "running")
            # Until then, it may not have got past its checkout.
            await asyncio.sleep(max(seconds["a try"]))
            await timed("an approval behind a try", send(client, "changes", commits[f"b{run}"], "merged"))
            await client.call("DELETE", endless)
    return seconds


@click.command(help=__doc__)
@click.option("--files", "sizes", multiple=True, type=click.IntRange(min=1), default=[100, 100_000])
def main(sizes: tuple[int, ...]) -> None:
    columns = []
    for files in sizes:
        with tempfile.TemporaryDirectory(prefix="tollgate-tries-") as scratch:
            columns.append(asyncio.run(measure(Path(scratch), files)))
    print_table(
        [f"seconds: median (worst) of {RUNS}", *(f"{files:,} files" for files in sizes)],
        [
            [name, *(f"{statistics.median(each[name]):.2f} ({max(each[name]):.2f})" for each in columns)]
            for name in columns[0]
        ],
    )


if __name__ == "__main__":
    main()
