"""Looking at the gate: the queue, and one change's story."""

import contextlib
import time
from collections.abc import Mapping, Sequence
from typing import Any

import click

from tollgate.api.client import NoAnswer
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.gates import gate_flag
from tollgate.base.wording import NOT_CONFIRMED
from tollgate.cli.connection import Gate, change_argument, gate_command
from tollgate.cli.output import duration, harmless, print_json, print_table, say
from tollgate.cli.wording import (
    OF_AN_APPEAL,
    advice_row,
    expected,
    failed_tests,
    few,
    has_failed,
    local_time,
    outcome,
    pause_times,
    prefix,
    standing,
    tests_of,
)

TITLE_WIDTH = 60
EXCERPT_LINES = 40


@click.command()
@click.option("--author", help="List only this author's changes.")
@click.option("--limit", default=20, type=click.IntRange(1, 500), help="How many changes to list.")
@click.option("--ended", is_flag=True, help="List the latest verdicts instead of the queue.")
@gate_command
async def status(gate: Gate, author: str | None, limit: int, ended: bool) -> None:
    """Show who leads, whether and why merging is paused, the pool, and the front of the queue."""
    async with gate.client(patience=3) as client:
        try:
            summary = await client.get("/v1/status")
        except Unavailable as error:
            # One of several gates may be stopped.
            if not (gate.as_json or isinstance(error, NoAnswer)):
                with contextlib.suppress(TollgateError):
                    _print_gates((await client.get("/v1/gates"))["gates"])
            raise
        page: dict[str, Any] = {"changes": [], "total": 0}
        if summary["leader"] and summary["queued"] is not None:
            try:
                page = await client.get(
                    "/v1/changes", author=author, limit=limit, state="ended" if ended else None
                )
            except Unavailable as error:
                # The summary says why.
                summary["notices"].append(f"the changes can't be listed now: {error}")
        if summary.get("gate"):
            summary["gates"] = (await client.get("/v1/gates"))["gates"]
    if gate.as_json:
        print_json(summary | {"changes": page["changes"]})
        return
    if "gates" in summary:
        _print_gates(summary["gates"])
        click.echo(f"\nGate {gate.name}:")
    _print_summary(summary)
    if classes := summary.get("classes"):
        click.echo()
        heads = ["class", "queued", "longest wait", "held", "longest held", "workers", "worker time"]
        print_table(heads, map(_class_row, classes))
    if not (changes := page["changes"]):
        return
    click.echo()
    if ended:
        print_table(["id", "verdict", "waited", "author", "title"], map(ended_row, changes))
    else:
        print_table(["#", "id", "phase", "waited", "expected", "author", "title"], map(_queued_row, changes))
    if more := page["total"] - len(changes):
        say(f"... and {more:,} more: see --limit and --author, or `tollgate search`.")


@click.command()
@change_argument
@gate_command
async def show(gate: Gate, change: int) -> None:
    """Explain change ID: what it waits for, each build and why it ended, and the build that decided it."""
    async with gate.client() as client:
        story = await client.get(f"/v1/changes/{change}/story")
    if gate.as_json:
        print_json(story["change"] | {name: story.get(name) for name in ("builds", "evidence", "held_up_by")})
        return
    view, builds = story["change"], story["builds"]
    say(standing(view))
    if hold_up := story.get("held_up_by"):
        say(hold_up["summary"])
    click.echo()
    print_table([], [(name, value) for name, value in _facts(view).items() if value])
    if story["causes"]:
        click.echo("\nBecause of:")
        print_table([], [(f"change {each['id']}", each["state"], *_names(each)) for each in story["causes"]])
    if story["evidence"]:
        click.echo("\nIt is likely to fail:" if view["state"] == "queued" else "\nThe evidence:")
        print_table([], [("-", sentence) for sentence in story["evidence"]])
    if view.get("searching"):
        say("The gate is still checking whether another change is involved, as workers become spare.")
    if view.get("confirmation") == "pending":
        say("The verdict came before the full proof, so that others need not wait. That proof is running.")
    if view.get("may_return"):
        when = "If its failure turns out not to be its own"
        when = "Once the pending check has passed" if view.get("left_for_check") else when
        say(
            f"{when}, the gate queues it again by itself."
            f" To prevent that, run {gate.command(f'withdraw {change}')}."
        )
    if advice := view.get("advice"):
        click.echo("\nJobs that do not vote:")
        print_table([], [advice_row(each, gate.command) for each in advice])
    if builds:
        click.echo()
        heads = ["build", "kind", "state", "took", "built on", "started because", "outcome"]
        print_table(heads, [_build_row(build, view) for build in builds])
    for build in builds:
        if build["id"] == view["build"]:
            _print_decider(build)
        elif build["id"] == view.get("current_build") and build.get("ci"):
            click.echo()
            say(f"Build {build['id']} is on the CI.")
            _print_checks(build)


def _print_gates(gates: Sequence[Mapping[str, Any]]) -> None:
    print_table(
        ["gate", "repository", "branch", "queued", "workers", "leader", "merging"], map(_gate_row, gates)
    )


def _gate_row(gate: Mapping[str, Any]) -> list[object]:
    trouble = next((f"{word.upper()}: {gate[word]}" for word in ("paused", "stalled") if gate[word]), None)
    figures = [gate["queued"], gate["workers"]["busy"]] if gate["leader"] else [None, None]
    names = [gate["name"], gate["repository"].rpartition("/")[2], gate["branch"]]
    return [*names, *figures, gate["leader"], trouble or "yes"]


def _print_summary(summary: Mapping[str, Any]) -> None:
    rows = [("merging", f"PAUSED: {summary['paused']}" if summary["paused"] else "yes")]
    if summary["stalled"] and not summary["paused"]:
        rows = [("merging", f"STALLED: {summary['stalled']}")]
    rows += map(_pause_row, summary.get("pauses", ()))
    rows.append(("leader", summary["leader"] or "none"))
    if summary["leader"] and summary["queued"] is not None:
        workers, builds = summary["workers"], summary["builds_running"]
        rows += [
            (summary["branch"], f"{(summary['main'] or '?')[:12]}, health {summary['main_health']}"),
            (
                "queue",
                f"{summary['queued']:,} queued, window {summary['window']}, policy {summary['policy']}",
            ),
            *_backlog_rows(summary.get("backlog")),
            ("builds", f"{builds:,} running, {summary['builds_waiting']:,} waiting"),
            ("workers", f"{workers['busy']:,} busy of {workers['live']:,} live"),
        ]
        if any(aside := (summary.get("aside_running", 0), summary.get("aside_waiting", 0))):
            rows.append(
                (
                    "on spare workers",
                    "{:,} running, {:,} waiting: tries and jobs that do not vote".format(*aside),
                )
            )
    if jobs_file := summary.get("jobs_file"):
        names = (
            each + " (no vote)" * (each in jobs_file.get("not_voting", ())) for each in jobs_file["jobs"]
        )
        rows.append(("jobs", f"{', '.join(names) or 'none'}, from {jobs_file['path']}"))
    if pending := summary.get("pending_verdicts"):
        rows.append(("failures", f"{pending:,} {NOT_CONFIRMED}"))
    flag = gate_flag(summary.get("gate"))
    if failure := summary["main_failure"]:
        rows.append(("red since", f"{failure['summary']}: tollgate logs --build {failure['build']}{flag}"))
    if fix := summary["likely_fix"]:
        rows.append(
            (
                "likely fix",
                f"change {fix} passes on the red {summary['branch']}: tollgate promote {fix}{flag}",
            )
        )
    print_table([], rows + [("notice", notice) for notice in summary["notices"]])


def _class_row(view: Mapping[str, Any]) -> list[object]:
    queued = f"{view['queued']:,}" + (f" of {view['max_queued']:,}" if view["max_queued"] else "")
    wait, held, work = (
        duration(view[name] or None)
        for name in ("longest_wait_seconds", "longest_held_seconds", "worker_seconds")
    )
    return [view["name"], queued, wait, f"{view['held']:,}", held, f"{view['workers_busy']:,}", work]


def _pause_row(pause: Mapping[str, Any]) -> tuple[str, str]:
    by = f" (by {pause['by']})" if pause["by"] else ""
    return f"pause {pause['id']}", ", ".join(filter(None, [f"{pause['reason']}{by}", pause_times(pause)]))


def _backlog_rows(backlog: Mapping[str, Any] | None) -> list[tuple[str, str]]:
    return [("backlog", f"{backlog['direction']}: {backlog['summary']}")] if backlog else []


def _queued_row(change: Mapping[str, Any]) -> list[object]:
    phase = f"{change['phase']}{', suspect' * change['suspect']}{', urgent' * change['urgent']}"
    return [change["position"], change["id"], phase, _waited(change), expected(change), *_names(change)]


def ended_row(change: Mapping[str, Any]) -> list[object]:
    verdict = ": ".join(filter(None, [change["state"], change["reason"]]))
    verdict += f", {NOT_CONFIRMED}" * change.get("awaits_proof", False)
    verdict += ", overturned" * (change.get("confirmation") == "overturned")
    return [change["id"], verdict, _waited(change), *_names(change)]


def _names(change: Mapping[str, Any]) -> list[str]:
    texts = change["author"], change["title"]
    return [text if len(text) <= TITLE_WIDTH else text[: TITLE_WIDTH - 3] + "..." for text in texts]


def _waited(change: Mapping[str, Any]) -> str | None:
    return duration((change["ended_at"] or time.time()) - change["approved_at"])


def _facts(change: Mapping[str, Any]) -> dict[str, object]:
    covers = change["covers"]
    more = f" and {len(covers) - 8} more" if len(covers) > 8 else ""
    return {
        "title": change["title"],
        "author": change["author"],
        "commit": change["commit"],
        "ref": change["ref"],
        "covers": len(covers) > 1 and " ".join(commit[:8] for commit in covers[:8]) + more,
        "after": change["after"] and f"change {change['after']}",
        "in place of": change.get("retry_of") and f"change {change['retry_of']}",
        "confirmed by": change.get("upheld_by") and f"builds {few(change['upheld_by'])}",
        "overturned by": change.get("overturned_by") and f"builds {few(change['overturned_by'])}",
        "urgent": change["urgent"] and "yes",
        "approved": local_time(change["approved_at"]),
        "approved by": change["approved_by"],
        "class": change.get("class"),
        "promoted by": change["promoted_by"],
        "jobs waived by": change.get("waived_by") and f"{change['waived_by']}: {change['waived_because']}",
        "waited": _waited(change),
        "expected": expected(change),
    }


def _build_row(build: Mapping[str, Any], change: Mapping[str, Any]) -> list[object]:
    took = build["started_at"] and duration((build["ended_at"] or time.time()) - build["started_at"])
    kind = OF_AN_APPEAL.get(build.get("purpose", ""), build["kind"])
    kind = "other jobs" if build.get("purpose") == "other_jobs" else kind
    kind += f" of {build['change']}" if build["change"] not in (change["id"], None) else ""
    result = outcome(build)
    if build["state"] == "failed" and not change["suspect"] and change["state"] in ("queued", "merged"):
        result = ": ".join(filter(None, ["not held against this change", failed_tests(build)]))
    return [build["id"], kind, build["state"], took, prefix(build), build["why"], result]


def _print_decider(build: Mapping[str, Any]) -> None:
    click.echo()
    tree = f", as tree {build['tree']}" if build["tree"] else ""
    say(f"Build {build['id']} decided it, on {prefix(build)}{tree}.")
    if skipped := build.get("skipped_jobs"):
        say(f"Its diff did not call for these jobs: {', '.join(skipped)}.")
    if build["conflicts"]:
        print_table([], [("conflict", path) for path in build["conflicts"]])
    if build.get("ci"):
        _print_checks(build)
        return
    for shard in build["shards"]:
        if has_failed(shard):
            ending = shard["outcome"] or "stopped after a test failed"
            say(f"Shard {shard['shard']} ({shard['job']}, on {shard['worker']}): {ending}")
            for test in tests_of(shard):
                say(f"  failed: {test}")
            for line in _telling_lines(harmless(shard["excerpt"]).splitlines(), shard["test"]):
                click.echo(f"  | {line}")


def _print_checks(build: Mapping[str, Any]) -> None:
    run = build["ci"]
    say(f"Its commit is {run['commit']}, on {run['branch']}.")
    print_table([], [(each["name"], each["said"] or each["state"], each["url"]) for each in run["checks"]])
    for test in tests_of(build["shards"][0]):
        say(f"  failed: {test}")


def _telling_lines(lines: list[str], test: str | None) -> list[str]:
    """The end of an excerpt, or else the part around the last mention of the failed test."""
    named = [number for number, line in enumerate(lines) if test and test in line]
    end = min(len(lines), named[-1] + EXCERPT_LINES // 2) if named else len(lines)
    return lines[max(0, end - EXCERPT_LINES) : end]
