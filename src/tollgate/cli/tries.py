"""Trying a commit before its review."""

import asyncio
import math
import time
import uuid
from typing import Any

import click

from tollgate.base.errors import Unavailable
from tollgate.cli.changes import resolve
from tollgate.cli.connection import POLL_SECONDS, Gate, gate_command
from tollgate.cli.output import duration, harmless, print_json, print_table, progress, say
from tollgate.cli.wording import has_failed

Try = dict[str, Any]
LIVE = ("waiting", "running")


@click.command("try")
@click.argument("rev")
@click.option("--wait", is_flag=True, help="Wait for the result. Exits 0 only on a pass.")
@click.option(
    "--timeout", type=click.FloatRange(min=0), metavar="SECONDS", help="Stop waiting after this long."
)
@click.option(
    "--key", help="Makes the command safe to repeat: one key always gives the same try.  [default: a new one]"
)
@gate_command
async def try_(gate: Gate, rev: str, wait: bool, timeout: float | None, key: str | None) -> None:
    """Build the commit REV on today's main, with the real jobs, and report the result. Nothing lands.

    REV is a full commit id, or any name for one in the clone that you are in. Push it first. A try runs on
    spare workers, and gets no secrets.
    """
    commit, key = resolve(rev)[0], uuid.uuid4().hex if key is None else key
    wait, limit = wait or timeout is not None, math.inf if timeout is None else timeout
    deadline = time.monotonic() + limit
    async with gate.client(patience=limit if wait else 30) as client:
        try:
            view = await client.call("POST", "/v1/tries", {"commit": commit, "key": key})
        except Unavailable as error:
            raise type(error)(f"{error}. It may have been taken: ask again with --key {key}") from None
        if not gate.as_json:
            say(f"Trying {commit[:12]} as try {view['id']}: {view['title']}")
        with progress() as report:
            while wait and view["state"] in LIVE and time.monotonic() < deadline:
                report(view["summary"])
                await asyncio.sleep(POLL_SECONDS)
                view = await client.get(f"/v1/tries/{view['id']}")
    if wait and view["state"] in LIVE:
        say(f"No result after {timeout:g} s. The try goes on.", err=True)
    _print_try(gate, view)
    if wait and view["state"] != "passed":
        raise SystemExit(1)


@click.command()
@click.argument("number", metavar="[ID]", type=click.IntRange(min=1), required=False)
@click.option("--cancel", is_flag=True, help="Cancel try ID.")
@click.option("--limit", type=click.IntRange(1, 1000), default=20, help="How many tries to list.")
@gate_command
async def tries(gate: Gate, number: int | None, cancel: bool, limit: int) -> None:
    """List the latest tries, or show try ID. `tollgate logs --try ID` prints what its jobs did."""
    if cancel and not number:
        raise click.UsageError("--cancel needs the ID of a try")
    async with gate.client() as client:
        if number:
            _print_try(gate, await client.call("DELETE" if cancel else "GET", f"/v1/tries/{number}"))
            return
        page = await client.get("/v1/tries", limit=limit)
    if gate.as_json:
        print_json(page["tries"])
    elif page["tries"]:
        print_table(("id", "state", "commit", "by", "asked", "title"), map(_row, page["tries"]))
    else:
        say(f"There are no tries{': ' + page['off'] if page['off'] else ''}.")


def _row(view: Try) -> tuple[object, ...]:
    asked = f"{duration(max(0, time.time() - view['asked_at']))} ago"
    return view["id"], view["state"], view["commit"][:12], view["by"], asked, view["title"]


def _print_try(gate: Gate, view: Try) -> None:
    if gate.as_json:
        print_json(view)
        return
    id = view["id"]
    say(f"Try {id}: {view['summary']}")
    build = view["build"] or {"shards": [], "ci": None}
    for shard in filter(has_failed, build["shards"]):
        say(f"Job {shard['job']}, shard {shard['shard']}:")
        for test in shard["tests"]:
            say(f"Failed test: {test}")
        if excerpt := harmless(shard["excerpt"]).strip("\n"):
            click.echo("\n".join(f"    {line}" for line in excerpt.split("\n")))
    if view["state"] in LIVE:
        say(f"To see how it is going, run {gate.command(f'tries {id}')}.")
    elif build["shards"] and view["state"] != "passed":
        say(f"For the whole log, run {gate.command(f'logs --try {id}')}.")
