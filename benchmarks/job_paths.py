"""What `paths` costs and gains: the choice of jobs for small and huge diffs, and waits on a real gate.

python benchmarks/job_paths.py diffs
python benchmarks/job_paths.py waits
"""

import asyncio
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import click
from msgspec.structs import replace

from tollgate.api.client import Client
from tollgate.base.config import Config, Job, Repo
from tollgate.cli.output import print_table
from tollgate.git.objects import Objects
from tollgate.git.touched import Touched
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape

IN_A_FOLDER = 50


def git(origin: Path, *arguments: str, feed: str = "") -> str:
    done = subprocess.run(
        ["git", *arguments], cwd=origin, input=feed, text=True, capture_output=True, check=True
    )
    return done.stdout.strip()


def commit(origin: Path, branch: str, paths: Iterable[str], on: str = "") -> str:
    head = f"blob\nmark :1\ndata {len(branch)}\n{branch}\ncommit refs/heads/{branch}\n"
    head += "committer A <a@example.com> 0 +0000\ndata 0\n" + f"from {on}\n" * bool(on)
    git(origin, "fast-import", "--quiet", feed=head + "".join(f"M 100644 :1 {each}\n" for each in paths))
    return git(origin, "rev-parse", branch)


def new_origin(folder: Path, paths: Iterable[str]) -> tuple[Path, str]:
    git(folder, "init", "--quiet", "--bare", "--initial-branch=main", "origin.git")
    return (origin := folder / "origin.git"), commit(origin, "main", paths)


def job(name: str, *paths: str, command: str = "true") -> Job:
    return Job(name=name, command=command, paths=paths)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.option("--files", default=500_000)
def diffs(files: int) -> None:
    """CPU milliseconds for a first build and for the next one behind it. Git's are by the clock."""
    paths = [f"go/{n // IN_A_FOLDER**2}/{n // IN_A_FOLDER}/{n}.go" for n in range(files)]
    others = [job(f"service{n}", f"services/{n}/**") for n in range(20)]
    rows = []
    with tempfile.TemporaryDirectory() as scratch:
        origin, base = new_origin(Path(scratch), paths)
        for count in (1, files // 500, files):
            edit = commit(origin, f"edit{count}", paths[:: files // count], base)
            behind = commit(origin, f"behind{count}", ["go/0/0/new.go"], edit)
            began = time.perf_counter()
            git(origin, "diff-tree", "-r", "--name-only", base, edit)
            by_git = f"{1000 * (time.perf_counter() - began):.1f}"
            for pattern in ("go/**", "**/*.go"):
                objects = Objects(origin, Repo(url=str(origin)))
                touched, times = Touched([job("go", pattern), *others], None, objects.read_tree), []
                for tested in (edit, behind):
                    trees, began = (objects.tree_of(base), objects.tree_of(tested)), time.process_time()
                    assert asyncio.run(touched.jobs(trees)) == {"go"}
                    times.append(f"{1000 * (time.process_time() - began):.1f}")
                objects.close()
                rows.append([count, pattern, *times, by_git])
    print_table(["files edited", "pattern", "first build", "next build", "git diff-tree"], rows)


async def seconds_to_land(client: Client, commits: list[str]) -> float:
    began = time.perf_counter()
    requests = (client.call("POST", "/v1/changes", {"commit": each, "key": each}) for each in commits)
    last = max(each["id"] for each in await asyncio.gather(*requests))
    while (state := (await client.get(f"/v1/changes/{last}"))["state"]) == "queued":
        await asyncio.sleep(0.02)
    assert state == "merged"
    return time.perf_counter() - began


async def play(folder: Path, jobs: tuple[Job, ...], burst: int, repeats: int) -> list[str]:
    origin, base = new_origin(folder, ["go/a", "docs/a"])
    docs = [commit(origin, f"docs{n}", [f"docs/{n}"], base) for n in range(repeats + 1)]
    code = [commit(origin, f"go{n}", [f"go/{n}"], base) for n in range(burst)]
    config = Config(repo=Repo(url=str(origin)), jobs=jobs)
    async with (
        LocalCluster.create(folder / "gate", config, Shape(workers=8)) as cluster,
        cluster.client(patience=120) as client,
    ):
        waits = [await seconds_to_land(client, [each]) for each in docs][1:]
        in_all = await seconds_to_land(client, code)
    return [f"{statistics.median(waits):.2f} ({max(waits):.2f})", f"{in_all:.1f}"]


@main.command()
@click.option("--job-seconds", default=5.0)
@click.option("--burst", default=100)
@click.option("--repeats", default=5)
def waits(job_seconds: float, burst: int, repeats: int) -> None:
    """Seconds from approval to landing, for docs on a quiet queue and for a burst of code."""
    jobs, rows = (job("go", "go/**", command=f"sleep {job_seconds}"), job("docs", "docs/**")), []
    for name, each in {"without": tuple(replace(job, paths=None) for job in jobs), "with": jobs}.items():
        with tempfile.TemporaryDirectory() as scratch:
            rows.append([name, *asyncio.run(play(Path(scratch), each, burst, repeats))])
    print_table(["paths", "docs: median (worst)", f"{burst} changes to code"], rows)


if __name__ == "__main__":
    main()
