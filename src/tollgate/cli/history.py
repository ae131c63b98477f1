"""Asking about the past: search, flaky tests and the report."""

import math
import time
from collections.abc import Mapping
from typing import Any

import click

from tollgate.cli.connection import Gate, gate_command
from tollgate.cli.output import duration, print_json, print_table, progress, say
from tollgate.cli.queries import ended_row

USES = ("useful", "scouts", "discarded", "hung", "main")


@click.command()
@click.argument("words", nargs=-1)
@click.option("--author", help="Only changes whose author's name contains this.")
@click.option("--page", default=1, type=click.IntRange(1, 10**9), help="Which page to show.")
@click.option("--limit", default=20, type=click.IntRange(1, 1000), help="How many changes a page has.")
@gate_command
async def search(gate: Gate, words: tuple[str, ...], author: str | None, page: int, limit: int) -> None:
    """Find changes in the queue and in all history. Queued ones come first, and then the latest endings.

    Each of the WORDS must be part of the title, the author or the ref, or be the change's id, or be six or
    more digits of a commit that it covers or merged as.
    """
    query = {"state": "all", "q": " ".join(words), "author": author, "offset": (page - 1) * limit}
    found = await _get_whole(gate, "/v1/changes", **query, limit=limit)
    pages = math.ceil(found["total"] / limit)
    if gate.as_json:
        print_json(found)
    elif not found["changes"]:
        say(f"There is no page {page}: the last is {pages:,}." if pages else "No change matches.")
    else:
        rows = [
            [*ended_row(change), change["commit"][:10], _date(change["ended_at"])]
            for change in found["changes"]
        ]
        print_table(["id", "state", "waited", "author", "title", "commit", "ended"], rows)
        if pages > 1:
            more = f" For more, add --page {page + 1}." if page < pages else ""
            say(f"Page {page:,} of {pages:,}, of {found['total']:,} changes.{more}")


@click.command()
@click.option("--limit", default=100, type=click.IntRange(1, 10_000), help="How many tests to list.")
@gate_command
async def flakes(gate: Gate, limit: int) -> None:
    """List the tests that failed on good code, worst first: how often, since which change, at what cost.

    Code is good if the same tree also passed, or if every change in the build went on to merge as it was.
    """
    found = (await _get_whole(gate, "/v1/flakes", limit=limit))["flakes"]
    if gate.as_json:
        print_json(found)
    elif found:
        heads = ["test", "flaked", "since", "last", "runs lost", "worker time", "waiting"]
        print_table(heads, map(_flake_row, found))
    else:
        say("No test has flaked in the builds on record.")


@click.command()
@click.option("--days", default=7, type=click.IntRange(1, 90), help="How many days, in UTC, up to today.")
@click.option("--limit", default=20, type=click.IntRange(1, 10_000), help="How many projects to list.")
@gate_command
async def report(gate: Gate, days: int, limit: int) -> None:
    """Show why the queue is slow now, and waits and worker time by day and by project.

    Only a build that decided a change, and did not hang, counts as useful.
    """
    found = await _get_whole(gate, "/v1/report", days=days, limit=limit)
    if gate.as_json:
        print_json(found)
        return
    if found["slow_now"]:
        say("Where the time of the queued changes has gone, worst first:")
        rows = [
            (f"{each['share']:.0%}", duration(each["wait_seconds"]), f"{each['changes']:,}", each["summary"])
            for each in found["slow_now"]
        ]
        print_table(["share", "waiting", "changes", "cause"], rows)
    else:
        say("Nothing is waiting now.")
    click.echo()
    if not found["days"]:
        say(f"Nothing has ended since {_date(found['since'])}.")
        return
    heads = ["merged", "failed", "wait p50", "p99", "worker time", *USES]
    print_table(["day (UTC)", *heads], map(_usage_row, [*found["days"], found["total"]]))
    click.echo()
    print_table(["project", *heads], map(_usage_row, found["projects"]))
    if more := found["more_projects"]:
        say(f"... and {more:,} more: see --limit.")


async def _get_whole(gate: Gate, path: str, **query: Any) -> Any:
    """Waits while a new leader indexes the history. Each answer takes it a moment, so this does not spin."""
    async with gate.client() as client:
        reply = await client.get(path, **query)
        if reply["unindexed"]:
            with progress() as report_progress:
                while reply["unindexed"]:
                    report_progress(f"The gate is indexing its history: {reply['unindexed']:,} entries to go")
                    reply = await client.get(path, **query)
    return reply


def _date(at: float | None) -> str | None:
    return time.strftime("%Y-%m-%d %H:%M", time.localtime(at)) if at else None


def _flake_row(flake: Mapping[str, Any]) -> list[object]:
    since = f"change {flake['since_change']}" if flake["since_change"] else f"build {flake['first_build']}"
    return [
        flake["test"],
        f"{flake['failures']:,} of {flake['runs']:,} runs",
        f"{since}, {_date(flake['first_at'])}",
        f"build {flake['last_build']}",
        f"{flake['wasted_runs']:,}",
        duration(flake["worker_seconds"]),
        duration(flake["wait_seconds"]),
    ]


def _usage_row(usage: Mapping[str, Any]) -> list[object]:
    work = usage["worker_seconds"]
    shares = [f"{work[use] / work['total']:.0%}" if work["total"] else None for use in USES]
    waits = [duration(usage["wait_p50_seconds"]), duration(usage["wait_p99_seconds"])]
    return [
        usage["name"],
        f"{usage['merged']:,}",
        f"{usage['failed']:,}",
        *waits,
        duration(work["total"]),
        *shares,
    ]
