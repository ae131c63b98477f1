"""Plays an hour of a workload on the stand-in for GitHub, and counts the gate's calls and pushes.

    python -m benchmarks.github field --speed 20

The gate is a real cluster with fake jobs. The stand-in's clock, and so its limits, run at the same speed.
Then it times the question before a push, at real speed, with delays in place of GitHub's own.
It needs the schemas that scripts/test unpacks.
"""

import asyncio
import json
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
from msgspec.structs import replace

from tests.cluster.harness import Project, tollgate
from tests.forge.github import model
from tests.forge.github.server import GitHubServer
from tests.forge.github.team import checks_rule, reviews_rule
from tollgate.api.client import Client
from tollgate.base.config import GITHUB_PUSHES_PER_MINUTE, Config, GitHub, Job, Repo, Security
from tollgate.core.landing.landings import MAX_ON_GITHUB
from tollgate.forge.registry import open_forge
from tollgate.lab.bench.clock import Clock
from tollgate.lab.bench.fake_job import write_script
from tollgate.lab.bench.repository import Repository
from tollgate.lab.bench.run import default_shape, fake_job
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import HOUR, Approve, Withdraw, Workload
from tollgate.local.cluster import LocalCluster
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens

UNPACED = 10_000
WORKERS_PER_MACHINE = 100
# Guesses at how long GitHub takes.
REST_SECONDS, QUERY_SECONDS = 0.1, 0.4


class People:
    """Each pull request gets a check, three remarks and an approval. One in three fixes an issue."""

    def __init__(self, server: GitHubServer, repository: Repository) -> None:
        self._server, self._repo, self._repository = server, server.repo, repository
        self.pulls: dict[str, model.PullRequest] = {}
        # By pull request, in the workload's seconds.
        self.approved_at: dict[int, float] = {}

    async def play(self, clock: Clock) -> None:
        for event in self._repository.workload.events:
            await clock.until(event.at)
            match event:
                case Approve():
                    self._propose(event)
                    self.approved_at[self.pulls[event.id].number] = clock.now()
                case Withdraw():
                    self._repo.comment(self.pulls[event.id], "ann", "/cancel")

    def _propose(self, event: Approve) -> None:
        repo, commit = self._repo, self._repository.commits[event.id]
        body = "" if len(self.pulls) % 3 else f"Fixes #{repo.new_issue().number}"
        self.pulls[event.id] = pull = repo.open("ann", event.id, head=commit, title=event.id, body=body)
        # Few review twice in an hour, so their rights are seldom cached.
        repo.rights[reviewer := f"reviewer-{len(self.pulls)}"] = "write"
        repo.set_status(commit, "lint", "success")
        for remark in range(3):
            repo.comment(pull, reviewer, f"Remark {remark}.")
        repo.review(pull, reviewer, "APPROVED")


async def drain(client: Client, playing: asyncio.Task) -> None:
    """Plays the admin, who promotes the likely fix of a red main, until the queue has stayed empty."""
    promoted, calm = None, 0
    while calm < 20:
        await asyncio.sleep(0.5)
        status = await client.get("/v1/status")
        if (fix := status["likely_fix"]) and fix != promoted:
            await client.request("POST", f"/v1/changes/{fix}/promote", {})
        promoted, calm = fix, calm + 1 if playing.done() and not status["queued"] else 0
    playing.result()


def percentiles(seconds: list[float]) -> dict[str, float]:
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    return {"p50": round(cuts[49] / 60, 2), "p99": round(cuts[98] / 60, 2)}


async def figures(server: GitHubServer, people: People, client: Client, clock: Clock) -> dict:
    changes = (await client.get("/v1/changes?state=ended&limit=1000"))["changes"]
    merged = [each for each in changes if each["state"] == "merged" and each["build"]]
    builds = {each["id"]: await client.get(f"/v1/builds/{each['build']}") for each in merged}
    count, limits, titles = len(people.pulls), server.limits, Counter[str]()
    for pull in people.pulls.values():
        runs = [run for run in server.repo.runs.values() if run["head_sha"] == pull.head]
        shown = runs[-1]["output"]["title"].replace(":", " ").split()[0] if runs else "nothing"
        titles[f"{pull.state}, shows {shown}"] += 1

    def since_review(change: dict, moment: str) -> float:
        return (change[moment] - clock.began_at) * clock.speed - people.approved_at[change["pull"]]

    # A landing is due once its own build and those of all ahead have passed.
    due, delays = 0.0, []
    for change in sorted(merged, key=lambda each: each["ended_at"]):
        due = max(due, builds[change["id"]]["ended_at"])
        delays.append((change["ended_at"] - due) * clock.speed)
    fixed = [
        issue
        for pull in people.pulls.values()
        if pull.state == "merged"
        for issue in server.repo.fixed_by(pull)
    ]
    return {
        "pull requests": count,
        "minutes played": round(clock.now() / 60),
        "changes": Counter(each["state"] for each in changes),
        "endings on GitHub": titles,
        "fixed issues left open": sum(issue.state == "open" for issue in fixed),
        "per pull request": {call: round(calls / count, 2) for call, calls in server.calls.most_common()},
        "most pushes in a minute": limits.most_within("push", 60),
        "most items created in an hour": limits.most_within("created", HOUR),
        f"most of {limits.quota} used in an hour": limits.peak,
        "minutes from review to queue": percentiles([since_review(each, "approved_at") for each in changes]),
        "minutes from pass to landing": percentiles(delays),
        "minutes from review to verdict": percentiles([since_review(each, "ended_at") for each in changes]),
        "limits breached": limits.breaches,
        "schemas violated": server.violations,
    }


def landing_sizes(cluster: LocalCluster) -> dict[str, float]:
    lines = (
        line for path in cluster.folder.glob("logs/coordinator*") for line in path.read_text().splitlines()
    )
    sizes = [json.loads(line)["pull_requests"] for line in lines if "asked the forge" in line]
    return {"landings": len(sizes), "median": statistics.median(sizes), "most": max(sizes)}


async def asking_seconds(folder: Path) -> dict[int, float]:
    """By the number of pull requests in the landing, the median of five."""
    project = Project(folder)
    heads = [project.branch(f"topic-{number}") for number in range(MAX_ON_GITHUB)]
    server = GitHubServer(project.origin, page_size=100)
    repo = server.repo
    repo.rules = [reviews_rule(1), checks_rule({"context": "lint"})]
    for number, head in enumerate(heads):
        repo.rights[reviewer := f"reviewer-{number}"] = "write"
        repo.set_status(head, "lint", "success")
        repo.review(repo.open("ann", f"topic-{number}", title="Tolls"), reviewer, "APPROVED")
    (folder / "github.pem").write_bytes(server.private_key)
    config = Config(
        repo=Repo(url=server.git_url()),
        jobs=(Job(command="true"),),
        security=Security(tokens_dir=str(folder)),
        github=GitHub(url=server.url, repo=model.REPO, app_id=model.APP_ID),
    )
    repo.labels["tollgate/main"] = repo.clock.stamp()
    server.rest_seconds, server.query_seconds = REST_SECONDS, QUERY_SECONDS
    async with client_session() as session:
        forge = open_forge(config, Tokens(folder), session)
        await forge.check()

        async def ask(count: int) -> float:
            began = time.monotonic()
            await forge.updated(time.time())
            assert not any(each.ruling.blocker for each in await forge.judge(range(1, count + 1)))
            return time.monotonic() - began

        counts = (1, 5, 20, MAX_ON_GITHUB)
        found = {count: round(statistics.median([await ask(count) for _ in range(5)]), 2) for count in counts}
    server.close()
    return found


async def play(workload: Workload, speed: float, pushes_per_minute: float, folder: Path) -> dict:
    repository, script = Repository(folder / "authors.git", workload), folder / "script.json"
    repository.make_origin(folder / "origin.git")
    server = GitHubServer(folder / "origin.git", speed, page_size=100)
    server.repo.rules = [reviews_rule(1), checks_rule({"context": "lint"})]
    server.limits.pushes_a_minute, server.token_seconds = int(pushes_per_minute), HOUR / speed
    github = GitHub(url=server.url, repo=model.REPO, app_id=model.APP_ID)
    config = Config(
        repo=Repo(url=server.git_url(), pushes_per_minute=pushes_per_minute * speed),
        jobs=(fake_job(workload.header, str(script), speed),),
        github=replace(github, sync_seconds=github.sync_seconds / speed),
    )
    sizes = {"workers_per_machine": WORKERS_PER_MACHINE, "nodes_per_process": WORKERS_PER_MACHINE}
    cluster = LocalCluster.create(folder / "gate", config, replace(default_shape(workload), **sizes))
    (cluster.folder / "tokens" / "github.pem").write_bytes(server.private_key)
    await asyncio.to_thread(tollgate, "github", "connect", "--config", cluster.folder / "tollgate.toml")
    async with cluster, cluster.client() as client:
        clock, people = Clock(speed), People(server, repository)
        script.write_bytes(write_script(workload, speed, clock.began_at))
        server.calls.clear()
        await drain(client, asyncio.create_task(people.play(clock)))
        found = await figures(server, people, client, clock)
        found["pull requests in a landing"] = landing_sizes(cluster)
        audit = await asyncio.to_thread(tollgate, "audit", "--dir", cluster.folder, "--json", status=None)
        return found | {"promises broken": json.loads(audit.stdout)["violations"]}


def one_hour(workload: Workload, hour: int) -> Workload:
    """Its approvals and withdrawals, but for those that refer to a change outside it."""
    kept, events = set(), []
    for event in (each for each in workload.events if each.at // HOUR == hour):
        if isinstance(event, Approve):
            named = {event.after, *(id for each in event.defects for id in (*each.with_, *each.unless))}
            kept |= {event.id} if named <= {None, *kept} else set()
        if isinstance(event, Approve | Withdraw) and event.id in kept:
            events.append(replace(event, at=event.at % HOUR))
    return Workload(workload.header, tuple(events))


@click.command()
@click.argument("name", default="field")
@click.option("--hour", default=2, help="Which one, from 0. The run goes on until its approvals have ended.")
@click.option("--speed", default=20.0)
@click.option("--seed", default=1)
@click.option("--unpaced", is_flag=True, help="Lift the limit on pushes, to see what it costs.")
def main(name: str, hour: int, speed: float, seed: int, unpaced: bool) -> None:
    workload = one_hour(load_workload(name, seed), hour)
    with tempfile.TemporaryDirectory(prefix="tollgate-github-") as folder:
        pace = UNPACED if unpaced else GITHUB_PUSHES_PER_MINUTE
        found = asyncio.run(play(workload, speed, pace, Path(folder)))
    with tempfile.TemporaryDirectory(prefix="tollgate-github-") as folder:
        found["seconds of asking before a push"] = asyncio.run(asking_seconds(Path(folder)))
    click.echo(json.dumps(found, indent=2))


if __name__ == "__main__":
    main()
