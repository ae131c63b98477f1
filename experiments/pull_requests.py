"""Lands pull requests one after another on a real Gitea and on the stand-in for GitHub.

    python -m experiments.pull_requests

Each is opened with two commits, gets a third, and is approved. It prints the gate's API calls for each, and
the seconds from the review to the queue and to the status `Merged as`. The job takes no time.
"""

import contextlib
import json
import shutil
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from http.server import ThreadingHTTPServer
from pathlib import Path

import click

from benchmarks.github import QUERY_SECONDS, REST_SECONDS
from tests.cluster.harness import until
from tests.forge.gitea_server import running_gitea
from tests.forge.gitea_team import GiteaTeam
from tests.forge.github.team import GitHubTeam
from tests.forge.team import Team
from tests.forge.test_newer_gitea import Proxy

# Time for the gate to deal with each step by itself.
PAUSE_SECONDS = 1.5


def play(team: Team, count: int, calls: Callable[[], dict[str, int]]) -> dict[str, object]:
    # No sync falls into the run, so every call is for a pull request.
    team.start(sync_seconds=3600, connected=True)
    team.catch_up()
    before, queued, merged = calls(), [], []
    for number in range(count):
        name = f"topic-{number}"
        pull = team.open(name, {f"{name}-2": "1"}, on=team.project.branch(name, push=False))
        time.sleep(PAUSE_SECONDS)
        pull.commit = pull.push({f"{name}-3": "1"}, on=pull.commit)
        time.sleep(PAUSE_SECONDS)
        began = time.monotonic()
        pull.review()
        until(pull.changes)
        queued.append(time.monotonic() - began)
        pull.merged()
        merged.append(time.monotonic() - began)
    time.sleep(PAUSE_SECONDS)
    spans = {"to the queue": queued, "to merged": merged}
    return {name: round((total - before[name]) / count, 1) for name, total in calls().items()} | {
        f"seconds {name}, median and most": [round(statistics.median(each), 2), round(max(each), 2)]
        for name, each in spans.items()
    }


def on_gitea(folder: Path, count: int) -> dict[str, object]:
    paths = []

    class Counting(Proxy):
        def log_request(self, *_: object) -> None:
            paths.append(self.path)

    with (
        running_gitea(shutil.which("gitea") or "gitea") as server,
        ThreadingHTTPServer(("127.0.0.1", 0), Counting) as proxy,
        contextlib.closing(GiteaTeam(server, folder)) as team,
    ):
        vars(proxy).update(upstream=team.url.removeprefix("http://"), version="1.25.5", fields={})
        vars(proxy).update(before=lambda path: None)
        team.url = f"http://127.0.0.1:{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        return play(team, count, lambda: {"calls": len(paths)})


def on_github(folder: Path, count: int) -> dict[str, object]:
    with contextlib.closing(GitHubTeam(folder)) as team:
        team.server.rest_seconds, team.server.query_seconds = REST_SECONDS, QUERY_SECONDS
        made = team.server.calls

        def calls() -> dict[str, int]:
            rest = sum(number for call, number in made.items() if "/" in call)
            return {"REST": rest, "of which free": made["of which unchanged"], "queries": made["GraphQL"]}

        return play(team, count, calls)


@click.command()
@click.option("--count", default=8, help="Pull requests on each forge.")
def main(count: int) -> None:
    for name, measure in {"gitea": on_gitea, "github": on_github}.items():
        with tempfile.TemporaryDirectory(prefix="tollgate-pulls-") as folder:
            click.echo(json.dumps({name: measure(Path(folder), count)}))


if __name__ == "__main__":
    main()
