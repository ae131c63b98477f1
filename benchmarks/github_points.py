"""Counts what each pull request costs of GitHub's quotas, on the stand-in and at real speed.

    python -m benchmarks.github_points --an-hour 1000

Each is opened, pushed to twice and approved, and then its required check passes. The job takes no time.
"""

import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click
import pygit2

from tests.forge.github import team as teams
from tests.forge.github.limits import HOUR

STEP_SECONDS, SYNC_SECONDS = 2, 15
# The smallest, and what a gate that has been busy for a while has used of it beyond an even share.
QUOTA, HEAD_START = 5000, 300


def push(team: teams.GitHubTeam, branch: str, parent: str) -> str:
    git, author = team.repo.git, pygit2.Signature("Ann", "ann@example.com")
    with team.repo.lock:
        tree = git.TreeBuilder(git[parent].tree)
        tree.insert(branch, git.create_blob(parent), pygit2.GIT_FILEMODE_BLOB)
        head = git.create_commit(f"refs/heads/{branch}", author, author, branch, tree.write(), [parent])
        team.repo.pushed("ann")
    return str(head)


def life(team: teams.GitHubTeam, branch: str, checks: int) -> Iterator[object]:
    """It yields after each thing that people do."""
    pull = team.propose(branch, head := push(team, branch, team.project.root))
    yield
    for _ in range(2):
        yield (head := push(team, branch, head))
    with team.repo.lock:
        for id in [next(team.repo.ids) for _ in range(checks)]:
            run = {"id": id, "name": f"job {id}", "head_sha": head, "conclusion": "success"}
            team.repo.runs[id] = run | {"app": {"id": 15}, "check_suite": {"id": 15}}
    yield pull.review()
    yield team.report(head, "lint", "success")


def play(team: teams.GitHubTeam, an_hour: float, count: int, checks: int) -> dict:
    limits = team.server.limits
    limits.quota, team.server._page_size = QUOTA, 100
    team.require(approvals=1, checks=("lint",))
    team.start(sync_seconds=SYNC_SECONDS, connected=True)
    team.gate.release()
    team.catch_up()
    limits.spend("graphql", HEAD_START)
    lives = [life(team, f"topic-{number}", checks) for number in range(count)]
    steps = sorted((n * HOUR / an_hour + step * STEP_SECONDS, n) for n in range(count) for step in range(5))
    before, began = limits.used.copy(), time.time()
    for at, number in steps:
        time.sleep(max(0, began + at - time.time()))
        next(lives[number])
    pulls = [teams.GitHubPullRequest(team, each) for each in team.repo.pulls[-count:]]
    for pull in pulls:
        pull.shows("Merged as")
    used = limits.used - before
    return {
        "seconds after the last approval": round(time.time() - began - steps[-1][0]),
        "limits breached": limits.breaches,
        "REST calls each": round(used["core"] / count, 1),
        "points each": round(used["graphql"] / count, 1),
    }


@click.command()
@click.option("--an-hour", default=1000.0, help="Pull requests.")
@click.option("--minutes", default=4.0)
@click.option("--checks", default=10, help="Check runs on each head.")
@click.option("--pace", default=6, help="Pushes a minute.")
def main(an_hour: float, minutes: float, checks: int, pace: int) -> None:
    teams.PUSHES_A_MINUTE = pace
    with tempfile.TemporaryDirectory(prefix="tollgate-github-") as folder:
        team = teams.GitHubTeam(Path(folder))
        try:
            click.echo(json.dumps(play(team, an_hour, round(an_hour * minutes / 60), checks)))
        finally:
            team.gate.down()
            team.server.close()


if __name__ == "__main__":
    main()
