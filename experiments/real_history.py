"""Plays a repository's own history through a job that selects by diff, and through two outages.

    python experiments/real_history.py                    # this project's last 130 commits: some 10 minutes
    python experiments/real_history.py --repo OTHER --policy wide --speed 4

The commits are approved in order, in bursts. Each must merge. Among them are planted commits with a syntax
error, and each of those must fail. The job is `package_job.py`: its runs are silent, and take 1 to 40 s.
The service that it needs refuses for 20 s in one burst, and hangs for 44 s in another.
It prints one line of JSON, and exits 1 after a wrong verdict.
"""

import asyncio
import itertools
import json
import math
import os
import shutil
import subprocess
import sys
from pathlib import Path

import click

from tollgate.api.client import Client
from tollgate.audit.shell import Git
from tollgate.cli.bench import run_to_end
from tollgate.cli.output import print_json
from tollgate.lab.bench.run import work_folder
from tollgate.lab.workloads.report import percentile

HERE = Path(__file__).resolve().parent
TOLLGATE = (sys.executable, "-m", "tollgate")
# Each burst waits for the last to end, so that small diffs are tested too.
BURSTS = (1, 2, 30, 1, 1, 30)
APPROVAL_SECONDS = 1.0
PLANTED_EVERY = 22
# After which share of the approvals each outage begins, how it shows, and for how many seconds.
OUTAGES = ((0.15, "refuses", 20), (0.65, "hangs", 44))
POLL_SECONDS = 0.2


class Service:
    def __init__(self) -> None:
        self._trouble, self._until = "", -math.inf
        self.calls_in_outages = 0

    def break_down(self, trouble: str, seconds: float) -> None:
        self._trouble, self._until = trouble, asyncio.get_running_loop().time() + seconds

    async def answer(self, _: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        left = self._until - asyncio.get_running_loop().time()
        self.calls_in_outages += left > 0
        if self._trouble == "hangs":
            await asyncio.sleep(left)
        if left <= 0 or self._trouble == "hangs":
            writer.write(b"ok")
        writer.close()


def prepare(origin: Git, repo: Path, count: int) -> dict[str, str]:
    """Sets main back by so many commits. Returns the commits to approve, each with its right ending."""
    origin.run("fetch", "--quiet", str(repo.resolve()), "HEAD:refs/heads/history")
    first, *commits = origin.lines("rev-list", "--first-parent", "--reverse", f"-{count + 1}", "history")
    origin.run("update-ref", "refs/heads/main", first)
    endings = {}
    for number, commit in enumerate(commits, start=1):
        endings[commit] = "merged"
        if number % PLANTED_EVERY == min(PLANTED_EVERY, count) // 2:
            endings[plant(origin, commit, number)] = "failed"
    return endings


def plant(origin: Git, parent: str, number: int) -> str:
    """A commit that adds a broken file beside one of the repository's own."""
    sources = [path for path in origin.lines("ls-tree", "-r", "--name-only", parent) if path.endswith(".py")]
    path = Path(sources[number * 7 % len(sources)]).with_name(f"planted_{number}.py")
    ref = f"refs/heads/planted-{number}"
    script = f"commit {ref}\ncommitter Planter <planter@example.com> 0 +0000\ndata 5\nBreak\nfrom {parent}\n"
    origin.run("fast-import", "--quiet", feed=f"{script}M 100644 inline {path}\ndata 4\ndef\n\n".encode())
    return origin.line("rev-parse", ref)


async def approve_all(client: Client, commits: list[str], service: Service, speed: float) -> list[int]:
    outages = {int(share * len(commits)): (trouble, seconds / speed) for share, trouble, seconds in OUTAGES}
    ids: list[int] = []
    for size in itertools.cycle(BURSTS):
        for commit in commits[len(ids) : len(ids) + size]:
            if len(ids) in outages:
                service.break_down(*outages[len(ids)])
            ids.append((await client.call("POST", "/v1/changes", {"commit": commit, "key": commit}))["id"])
            await asyncio.sleep(APPROVAL_SECONDS / speed)
        while (await client.get("/v1/status"))["queued"]:
            await asyncio.sleep(POLL_SECONDS)
        if len(ids) == len(commits):
            break
    return ids


async def read_events(client: Client) -> list[dict]:
    events: list[dict] = []
    while page := (await client.get("/v1/events", after=events[-1]["index"] if events else 0))["events"]:
        events += page
    return events


def figures(endings: dict[str, str], changes: list[dict], events: list[dict]) -> dict:
    planned = {each["build"]: each for each in events if each["type"] == "planned"}
    started = [planned[each["build"]] for each in events if each["type"] == "started"]
    results = (each for each in events if each["type"] == "shard_ended")
    passes = [
        each["result"]["seconds"]
        for each in results
        if each["result"]["outcome"] == "passed" and planned[each["build"]]["kind"] == "chain"
    ]
    waits = sorted(each["ended_at"] - each["approved_at"] for each in changes)
    return {
        "changes": len(changes),
        **{state: sum(each["state"] == state for each in changes) for state in ("merged", "failed")},
        "wrong": [each["id"] for each in changes if each["state"] != endings[each["commit"]]],
        "partners_named": [each["id"] for each in changes if each.get("because_of")],
        "run_seconds": [round(min(passes), 1), round(max(passes), 1)],
        **{f"wait_p{share}": round(percentile(waits, share / 100)) for share in (50, 99)},
        "builds": len(started),
        "controls": sum(bool(each["subject"]) for each in started),
        "red_spells": sum(each["type"] == "pause_changed" and each["kind"] == "red_main" for each in events),
    }


async def play(folder: Path, endings: dict[str, str], options: list[str], speed: float) -> dict:
    service, where = Service(), ["--dir", str(folder / "gate")]
    async with await asyncio.start_server(service.answer, "127.0.0.1") as server:
        port = server.sockets[0].getsockname()[1]
        job = f"{sys.executable} {shutil.copy(HERE / 'package_job.py', folder)} {port} {speed}"
        os.environ["TOLLGATE_SHOW"] = str(folder / "package_job.py")
        up = [*TOLLGATE, "up", *where, "--repo", str(folder / "origin.git"), "--job", job, *options]
        await asyncio.to_thread(subprocess.run, up, check=True, stdout=subprocess.DEVNULL)
        try:
            gate = json.loads((folder / "gate/cluster.json").read_text())
            async with Client(gate["api"], gate["token"]) as client:
                ids = await approve_all(client, list(endings), service, speed)
                changes = [await client.get(f"/v1/changes/{id}") for id in ids]
                found = figures(endings, changes, await read_events(client))
            audit = await asyncio.to_thread(
                subprocess.run, [*TOLLGATE, "audit", *where], stdout=subprocess.DEVNULL
            )
        finally:
            await asyncio.to_thread(subprocess.run, [*TOLLGATE, "down", *where], stdout=subprocess.DEVNULL)
    return found | {"calls_in_outages": service.calls_in_outages, "audit_passed": not audit.returncode}


@click.command(help=__doc__)
@click.option("--repo", type=Path, default=HERE.parent, help="A clone with Python files in several folders.")
@click.option("--commits", type=click.IntRange(2), default=130)
@click.option("--policy", default="scouted")
@click.option("--workers", type=click.IntRange(1), default=48)
@click.option("--speed", type=click.FloatRange(0.1), default=1.0, help="Divides every time.")
@click.option("--out", type=Path, help="Keep the gate and its logs here.")
def main(repo, commits, policy, workers, speed, out) -> None:
    with work_folder(out) as folder:
        endings = prepare(Git.create(folder / "origin.git"), repo, commits)
        found = run_to_end(play(folder, endings, [f"--policy={policy}", f"--workers={workers}"], speed))
    print_json({"policy": policy} | found)
    sys.exit(bool(found["wrong"]) or not found["audit_passed"])


if __name__ == "__main__":
    main()
