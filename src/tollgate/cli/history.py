"""Asking about the past: search, flaky tests and the report."""

import itertools
import math
import time
from collections.abc import Mapping
from typing import Any

import click

from tollgate.cli.connection import Gate, gate_command
from tollgate.cli.output import duration, print_json, print_table, progress, say
from tollgate.cli.quarantine import print_quarantined, print_suggestions
from tollgate.cli.queries import ended_row

USES = {
    "useful": "builds that merged or failed a change",
    "scouts": "side builds that find out which changes fail, and why",
    "discarded": "builds that were cancelled, lost, repeated or not needed",
    "hung": "builds that ran out of time, or were stopped after they went silent",
    "main": "builds of main without a suspect, which tell whether main or the test system is at fault",
}
FLAKE_HEADINGS = {
    True: "These have both failed and passed on exactly the same code:",
    False: "These are not proven flaky. The changes merged unchanged, but no repeat of the build has passed:",
}


@click.command()
@click.argument("words", nargs=-1)
@click.option("--author", help="List only changes whose author's name contains this.")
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
    """List the flaky tests, worst first: how often they fail, since which change, and at what cost.

    A test is proven flaky if it both failed and passed on the same code. One that failed a build whose
    changes then merged unchanged is only a guess, and is listed apart. With --json, see `proven`.
    It also shows how the quarantined tests fare, and suggests others by the waiting that they have cost.
    """
    reply = await _get_whole(gate, "/v1/flakes", limit=limit)
    found, quarantined = reply["flakes"], reply.get("quarantine", {}).get("tests", [])
    if gate.as_json:
        print_json(found + _only_quarantined(found, quarantined))
        return
    if found:
        heads = ["test", "failed", "first", "last", "builds lost", "worker time", "delay"]
        for proven, group in itertools.groupby(found, key=lambda flake: flake["proven"]):
            say(FLAKE_HEADINGS[proven])
            print_table(heads, map(_flake_row, group))
            click.echo()
        say("Worker time and delay are added up over the builds that a test failed or got cancelled.")
    else:
        say("No test has flaked in the builds on record.")
    if quarantined:
        click.echo()
        say("These are quarantined:")
        print_quarantined(quarantined)
    if suggested := reply.get("suggested"):
        click.echo()
        print_suggestions(gate, suggested)


@click.command()
@click.option(
    "--days", default=7, type=click.IntRange(1, 90), help="How many days to cover, in UTC, up to today."
)
@click.option("--limit", default=20, type=click.IntRange(1, 10_000), help="How many projects to list.")
@gate_command
async def report(gate: Gate, days: int, limit: int) -> None:
    """Show why the queue is slow now, and waits and worker time by day and by project."""
    found = await _get_whole(gate, "/v1/report", days=days, limit=limit)
    if gate.as_json:
        print_json(found)
        return
    if found["slow_now"]:
        say("Where the time of the queued changes has gone, worst first:")
        rows = [
            (
                _share(each["share"], 1),
                duration(each["wait_seconds"]),
                f"{each['changes']:,}",
                each["summary"],
            )
            for each in found["slow_now"]
        ]
        print_table(["share", "waiting", "changes", "cause"], rows)
    else:
        say("Nothing is waiting now.")
    click.echo()
    if not found["days"]:
        say(f"Nothing has ended since {_date(found['since'])}.")
        return
    uses = [use for use in USES if found["total"]["worker_seconds"][use]]
    heads = ["merged", "failed", "median wait", "slowest 1%", "worker time", *uses]
    print_table(["day (UTC)", *heads], [_usage_row(day, uses) for day in (*found["days"], found["total"])])
    if paused := found.get("paused_share"):
        say(f"Merging was paused for {_share(paused, 1)} of the time that these changes waited.")
    click.echo()
    if classes := found.get("classes"):
        print_table(["class", *heads], [_usage_row(each, uses) for each in classes])
        click.echo()
    print_table(["project", *heads], [_usage_row(project, uses) for project in found["projects"]])
    if more := found["more_projects"]:
        say(f"... and {more:,} more: see --limit.")
    click.echo()
    if pending := found["total"].get("pending"):
        say(f"Not yet confirmed: {pending:,} of the failures.")
    if overturned := found["total"].get("overturned"):
        share = overturned / (found["total"]["merged"] + found["total"]["failed"])
        say(f"Overturned as wrong: {overturned:,} of the failures, or {share:.2%} of all verdicts.")
    say("A wait runs from approval to verdict. Worker time is added up over all workers, and went to:")
    print_table([], [(use, USES[use]) for use in uses])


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


def _only_quarantined(flakes: list[Any], quarantined: list[Any]) -> list[dict[str, Any]]:
    """Entries of the same shape for those that have no flake on record."""
    counts = ("failures", "runs", "same_tree_passed", "wasted_runs", "worker_seconds", "wait_seconds")
    unknown = ("since_change", "first_build", "last_build", "first_at", "last_at")
    blank = {"proven": False, "suggested": False, **dict.fromkeys(counts, 0), **dict.fromkeys(unknown)}
    known = {each["test"] for each in flakes}
    return [
        {"test": each["test"], **blank, "quarantine": each}
        for each in quarantined
        if each["test"] not in known
    ]


def _flake_row(flake: Mapping[str, Any]) -> list[object]:
    since = f"change {flake['since_change']}" if flake["since_change"] else f"build {flake['first_build']}"
    return [
        flake["test"],
        f"{flake['failures']:,} of {flake['runs']:,} builds",
        f"{since}, {_date(flake['first_at'])}",
        f"build {flake['last_build']}",
        f"{flake['wasted_runs']:,}",
        duration(flake["worker_seconds"]),
        duration(flake["wait_seconds"]),
    ]


def _share(part: float, whole: float) -> str | None:
    if not part:
        return None
    return f"{part / whole:.0%}" if part >= whole / 100 else "<1%"


def _usage_row(usage: Mapping[str, Any], uses: list[str]) -> list[object]:
    work = usage["worker_seconds"]
    shares = [_share(work[use], work["total"]) for use in uses]
    waits = [duration(usage["wait_p50_seconds"]), duration(usage["wait_p99_seconds"])]
    return [
        usage["name"],
        f"{usage['merged']:,}",
        f"{usage['failed']:,}",
        *waits,
        duration(work["total"]),
        *shares,
    ]
