"""Takes pull requests with breaks and flakes through a real Gitea and a real Buildbot, with crashes.

    python -m benchmarks.existing_ci

The leader is killed after a quarter and three quarters of the approvals, and Buildbot after half. It exits 1
unless exactly the good changes are on main, the audit passes, and no branch is left. Buildbot's own records
must also show a pass of every tree that landed.
"""

import contextlib
import json
import random
import shlex
import shutil
import tempfile
import time
from collections import Counter
from pathlib import Path

import click

from tests.ci.buildbot import ACCOUNT, CHECK, Buildbot
from tests.cluster.harness import until
from tests.forge.gitea_server import running_gitea
from tests.forge.gitea_team import GiteaTeam

BUILDBOT_RESULTS = {0: "passed", 2: "failed", 4: "exception", 5: "interrupted", 6: "cancelled"}


def job(seconds: float, flakes: float, passes: Path) -> str:
    """A commit's id is new for each build, so it serves as the dice."""
    return (
        f"sleep {seconds}; ! ls broken-*"
        f" && test $((0x$(git rev-parse HEAD | cut -c-4))) -ge {int(flakes * 2**16)}"
        f" && git rev-parse 'HEAD^{{tree}}' >>{shlex.quote(str(passes))}"
    )


def kill_leader(team: GiteaTeam) -> None:
    status = until(lambda: (each := team.api.status())["builds_running"] and each)
    team.gate.kill(status["leader"])
    team.gate.cli("up")


def verdict(team: GiteaTeam, id: int) -> dict:
    """A proof takes 20 runs of the CI, so each new build of the change renews the deadline."""

    def progress() -> tuple[str, int]:
        story = team.api.get(f"/v1/changes/{id}/story")
        return story["change"]["state"], len(story["builds"])

    while (seen := progress())[0] == "queued":
        until(lambda seen=seen: progress() != seen)
    return team.api.change(id)


def play(team: GiteaTeam, buildbot: Buildbot, names: list[str], passes: Path) -> dict[str, object]:
    git, pulls = team.project.git, [team.open(name) for name in names]
    began, count = time.monotonic(), len(pulls)
    for number, pull in enumerate(pulls, 1):
        pull.review()
        until(pull.changes)
        if number in (count // 4, 3 * count // 4):
            kill_leader(team)
        if number == count // 2:
            until(lambda: any(not build["complete"] for build in buildbot.get("builds")))
            buildbot.kill()
        # Gitea never delivers the pushes of the time between again.
        if number == count // 2 + max(1, count // 20):
            buildbot.start()
    ids = [pull.changes()[-1]["id"] for pull in pulls]
    endings = [verdict(team, id) for id in ids]
    seconds = time.monotonic() - began
    team.gate.check_promises()
    until(lambda: not git("ls-remote", "origin", "refs/heads/tollgate-ci/*"))
    on_main, passed = team.main(), set(passes.read_text().split())
    landed = git("log", "--first-parent", "--format=%T", f"{team.project.root}..FETCH_HEAD").split()
    events, after = [], 0
    while (page := team.api.get(f"/v1/events?after={after}"))["events"]:
        events, after = events + page["events"], page["next"]
    return {
        "wrong": [
            name
            for name, change in zip(names, endings, strict=True)
            if (change["reason"] or change["state"], name in on_main)
            != (("tests", False) if name.startswith("broken") else ("merged", True))
        ],
        "untested_trees": [tree for tree in landed if tree not in passed],
        "changes": Counter(change["state"] for change in endings),
        "builds": Counter(each["state"] for each in events if each["type"] == "build_ended"),
        "leaders": sum(each["type"] == "elected" for each in events),
        "buildbot": Counter(
            BUILDBOT_RESULTS.get(each["results"], "other") for each in buildbot.get("builds")
        ),
        "seconds": round(seconds),
    }


@click.command(help=__doc__)
@click.option("--changes", default=100, type=click.IntRange(4, 100))
@click.option("--breaks", default=0.08, help="The share of changes that are broken. At least one is.")
@click.option("--flakes", default=0.03, help="The share of runs that fail by chance.")
@click.option("--max-builds", default=12)
@click.option("--job-seconds", default=5.0)
@click.option("--seed", default=1)
def main(changes: int, breaks: float, flakes: float, max_builds: int, job_seconds: float, seed: int) -> None:
    if not all(map(shutil.which, ("gitea", "buildbot"))):
        raise click.ClickException("put gitea and buildbot on PATH: scripts/test installs them in .tools/bin")
    broken = random.Random(seed).sample(range(changes), max(1, round(breaks * changes)))
    names = [f"{'broken' if number in broken else 'good'}-{number}" for number in range(changes)]
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="existing-ci-")))
        server = stack.enter_context(running_gitea(shutil.which("gitea")))
        team = stack.enter_context(contextlib.closing(GiteaTeam(server, folder)))
        buildbot = Buildbot(
            team, folder / "buildbot", job(job_seconds, flakes, folder / "passes"), max_builds
        )
        stack.callback(buildbot.kill)
        buildbot.start()
        ci = (
            f'checks = ["{CHECK}"]\naccount = "{ACCOUNT}"\nmax_builds = {max_builds}\n'
            "sees_every_file = true\nstart_seconds = 20\ntimeout_seconds = 60\n"
            f"cancel_command = {json.dumps(buildbot.cancel_command)}"
        )
        team.start("--coordinators", 3, ci=ci, sync_seconds=5, connected=True)
        figures = play(team, buildbot, names, folder / "passes")
    print(json.dumps(figures))
    raise SystemExit(bool(figures["wrong"] or figures["untested_trees"]))


if __name__ == "__main__":
    main()
