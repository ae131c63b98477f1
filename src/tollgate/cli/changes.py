"""Approving a change, and taking it back."""

import asyncio
import contextlib
import functools
import math
import os
import random
import re
import subprocess
import time
import uuid
from typing import Any

import click

from tollgate.api.client import ApiError, Client, Reply
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.cli.connection import POLL_SECONDS, Gate, change_argument, gate_command
from tollgate.cli.output import print_json, progress, say
from tollgate.cli.wording import standing

FULL_ID = re.compile(r"[0-9a-fA-F]{40}")


@click.command()
@click.argument("rev")
@click.option("--wait", is_flag=True, help="Wait for the final verdict. Exits 0 only if the work merged.")
@click.option(
    "--timeout", type=click.FloatRange(min=0), metavar="SECONDS", help="Stop waiting after this long."
)
@click.option("--after", type=int, metavar="ID", help="Land this change only after change ID has landed.")
@click.option(
    "--key",
    help="Makes the command safe to repeat: one key always gives the same change.  [default: a new one]",
)
@click.option("--author", help="The author that the queue shows.  [default: the commit's]")
@click.option("--title", help="The title that the queue shows.  [default: the commit's subject]")
@gate_command
async def approve(
    gate: Gate, rev: str, wait: bool, timeout: float | None, key: str | None, **fields: Any
) -> None:
    """Queue the commit REV, with all the commits between main and it.

    REV is a full commit id, or any name for one in the clone that you are in. Push it first. The approval is
    of that one commit: whatever is pushed to its branch later is not approved.

    With --wait, the command prints a failure as soon as there is one, and then waits until it is confirmed.
    If it is overturned instead, the gate queues the commit again, and the command follows that change.

    If the change's class is full, the command fails, or with --wait it waits for a place.
    """
    commit, ref = resolve(rev)
    key = uuid.uuid4().hex if key is None else key
    body = {name: value for name, value in (fields | {"ref": ref}).items() if value is not None}
    wait, limit = wait or timeout is not None, math.inf if timeout is None else timeout
    deadline = time.monotonic() + limit
    async with gate.client(patience=limit if wait else 30) as client:
        try:
            change = await _send(
                client, "/v1/changes", body | {"commit": commit, "key": key}, deadline if wait else None
            )
        except Unavailable as error:
            raise type(error)(f"{error}. It may have been queued: try again with --key {key}") from None
    if not gate.as_json:
        covers = len(change["covers"])
        size = "" if covers == 1 else f" ({covers} commits)"
        say(f"Approved {commit[:12]} as change {change['id']}{size}: {change['title']}")
    if wait:
        change = await _verdict(gate, change, deadline)
        if change["state"] == "queued":
            say(f"No verdict after {timeout:g} s. The change stays queued.", err=True)
        elif _may_be_undone(change):
            say(f"No confirmation after {timeout:g} s. The change may yet return by itself.", err=True)
    _print_change(gate, change)
    if wait and change["state"] != "merged":
        raise SystemExit(1)


@click.command()
@click.argument("changes", metavar="ID...", type=click.IntRange(min=1), nargs=-1, required=True)
@click.option("--alone", is_flag=True, help="Leave out the changes that failed because these did.")
@click.option("--wait", is_flag=True, help="Wait for the verdicts. Exits 0 only if all merged.")
@gate_command
async def retry(gate: Gate, changes: tuple[int, ...], alone: bool, wait: bool) -> None:
    """Approve the commits of failed or withdrawn changes again, as new changes at the back of the queue.

    To retry a stack, name any change in it. Its failed parents are retried too, and so are the changes that
    failed because it did. A child that is still queued could only fail, so it is withdrawn and approved
    again.
    """
    async with gate.client(patience=math.inf if wait else 120) as client:
        request = {"changes": changes, "key": uuid.uuid4().hex, "alone": alone, "replace_queued": True}
        reply = await _send(client, "/v1/retries", request, math.inf if wait else None)
    made = reply["changes"]
    for change in () if gate.as_json else made:
        say(f"Approved {change['commit'][:12]} again as change {change['id']}: {change['title']}")
    for refusal in reply["skipped"]:
        say(refusal, err=True)
    if wait:
        made = [await _verdict(gate, change, math.inf) for change in made]
    if gate.as_json:
        print_json(made)
    elif wait:
        for change in made:
            _print_change(gate, change)
    if reply["skipped"] or (wait and any(change["state"] != "merged" for change in made)):
        raise SystemExit(1)


@click.command()
@change_argument
@click.option("--wait", is_flag=True, help="Wait for the verdict. Exits 0 only if the revert merged.")
@gate_command
async def revert(gate: Gate, change: int, wait: bool) -> None:
    """Make a commit that undoes the merged change ID, and approve it. It is tested like any change.

    Only that change is undone: not those that landed with it, its parents, or what it merged from main.
    """
    async with gate.client(patience=math.inf if wait else 30) as client:
        # Naming the last one keeps a late copy of this request from making yet another.
        last = await client.request("GET", path := f"/v1/changes/{change}/revert")
        ended = last.json()["id"] if last.status == 200 and last.json()["state"] != "queued" else None
        attempts: list[Reply] = []
        body = {"replaces": ended} if ended else None
        reply = await client.request("POST", path, body, on_attempt=attempts.append)
        if reply.status == 409 and len(attempts) > 1:
            # An attempt whose answer was lost may have made a revert that has ended since.
            last = await client.request("GET", path)
            if last.status == 200 and last.json()["id"] != ended:
                reply = last
        made = reply.result()
    if not gate.as_json:
        say(f"Approved {made['commit'][:12]} as change {made['id']}: {made['title']}")
    if wait:
        made = await _verdict(gate, made, math.inf)
    _print_change(gate, made)
    if wait and made["state"] != "merged":
        raise SystemExit(1)


@click.command()
@change_argument
@gate_command
async def withdraw(gate: Gate, change: int) -> None:
    """Take the approval of change ID back. Once this succeeds, that approval can't land."""
    async with gate.client() as client:
        reply = await client.call("DELETE", f"/v1/changes/{change}")
        if reply.get("retried_as") and not gate.as_json:
            # The withdrawal has passed on to the change in its place.
            reply = await client.get(f"/v1/changes/{reply['retried_as']}")
        _print_change(gate, reply)


@click.command()
@change_argument
@click.option("--urgent", is_flag=True, help="Let it land even while an admin has paused merging.")
@gate_command
async def promote(gate: Gate, change: int, urgent: bool) -> None:
    """Move change ID, and its queued parents, to the front. The changes that it overtakes are rebuilt."""
    async with gate.client() as client:
        _print_change(gate, await client.call("POST", f"/v1/changes/{change}/promote", {"urgent": urgent}))


@click.command()
@change_argument
@click.option("--reason", required=True, help="Why main's jobs can't pass it. This is kept on record.")
@gate_command
async def waive(gate: Gate, change: int, reason: str) -> None:
    """Let change ID, which edits the jobs file, land once its own jobs pass, even if main's jobs don't.

    The waiver is for that commit, and lasts until main's jobs change. If the change has already failed,
    retry it afterwards.
    """
    async with gate.client() as client:
        reply = await client.call("POST", f"/v1/changes/{change}/waive", {"reason": reason})
    again = " once it is queued again, by `tollgate retry` or `/merge`" * (reply["state"] == "failed")
    say(
        f"The waiver is on record: commit {reply['commit'][:12]} need pass only its own jobs{again}.",
        err=True,
    )
    _print_change(gate, reply)


def resolve(rev: str) -> tuple[str, str | None]:
    """The commit that `rev` names, and the ref if it is one."""
    if FULL_ID.fullmatch(rev):
        return rev.lower(), None

    def parse(*arguments: str) -> subprocess.CompletedProcess[str]:
        command = ["git", "-c", "core.warnAmbiguousRefs=true", "rev-parse", "--verify", *arguments]
        env = os.environ | {"LC_ALL": "C"}
        return subprocess.run(command, capture_output=True, text=True, errors="replace", env=env)

    found = parse("--end-of-options", f"{rev}^{{commit}}")
    if found.returncode:
        why = found.stderr.partition("\n")[0].removeprefix("fatal: ")
        why = "this clone has no such commit" if why == "Needed a single revision" else why
        raise TollgateError(f"can't resolve {rev}: {why}. Fetch it, or give the full commit id")
    ref = parse("--symbolic-full-name", "--end-of-options", rev).stdout.strip() or None
    # Git also warns of one ref that is named like a short id.
    if not ref and "' is ambiguous" in found.stderr:
        raise TollgateError(f"more than one ref of this clone goes by {rev}: put heads/ or tags/ before it")
    return found.stdout.strip(), ref


async def _send(client: Client, path: str, body: dict[str, Any], deadline: float | None) -> Any:
    """With a deadline, it waits until then for a place in its class."""
    with contextlib.ExitStack() as stack:
        # Only a retry shows progress: the spinner's import would slow every approval.
        reporter = functools.cache(lambda: stack.enter_context(progress()))

        def note(reply: Reply) -> None:
            if not reply.definite:
                reporter()("No answer from the gate yet: trying again")

        while (reply := await client.request("POST", path, body, on_attempt=note)).is_held:
            if deadline is None or time.monotonic() >= deadline:
                raise TollgateError(_not_queued(reply.json(), has_waited=deadline is not None))
            body = body | {"held_since": reply.json()["held_since"]}
            reporter()(f"Waiting its turn in class {reply.json()['class']}")
            # Those that were refused together must not come back together.
            await asyncio.sleep(min(reply.rest_seconds * random.uniform(1, 1.5), deadline - time.monotonic()))
        return reply.result()


def _not_queued(refusal: dict[str, Any], *, has_waited: bool) -> str:
    if "held" not in refusal:
        remedy = "Its turn did not come in time" if has_waited else "Add --wait to wait its turn"
        return f"not queued: {refusal['why']}. {remedy}"
    queued, held = (" ".join(map(str, refusal[name])) for name in ("queued", "held"))
    so_far = f" These new changes are queued: {queued}." if queued else ""
    return f"{refusal['why']}.{so_far} For the rest to wait their turn, run `tollgate retry --wait {held}`"


async def _verdict(gate: Gate, change: dict[str, Any], deadline: float) -> dict[str, Any]:
    """The change once its ending is final, or the one in its place, or either as it is at the deadline.

    An outage of the gate is waited out.
    """
    started, told = time.monotonic(), set[str]()
    async with gate.client(patience=0) as client:
        with progress() as report, contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if deadline == math.inf else deadline - started):
                while change["state"] == "queued" or _may_be_undone(change) or change.get("retried_as"):
                    if (
                        change["state"] != "queued"
                        and (news := f"{change['id']} {change['retried_as']}") not in told
                    ):
                        told.add(news)
                        _print_interim(gate, change)
                    # Quick at first, for short jobs, and gentle on a gate that hundreds wait on.
                    now = time.monotonic()
                    await asyncio.sleep(POLL_SECONDS + min((now - started) / 50, 5, (deadline - now) / 2))
                    try:
                        change = await _read(
                            gate, client, f"/v1/changes/{change.get('retried_as') or change['id']}"
                        )
                    except TollgateError as error:
                        if isinstance(error, ApiError) and error.is_refusal:
                            raise
                        report(f"Still trying to reach the gate: {error}")
                    else:
                        if change["state"] == "queued":
                            report(_news(gate, change))
                        elif _may_be_undone(change):
                            report(f"Waiting for {_awaited(change)} of change {change['id']}")
    return change


def _may_be_undone(change: dict[str, Any]) -> bool:
    return bool((change.get("awaits_proof") or change.get("left_for_check")) and change["may_return"])


def _awaited(change: dict[str, Any]) -> str:
    return "the return" if change.get("left_for_check") else "the proof of the failure"


def _print_interim(gate: Gate, failed: dict[str, Any]) -> None:
    """With --json, standard output holds only the last word."""
    say(standing(failed), err=gate.as_json)
    if failed["awaits_proof"]:
        say(f"{_where_to_look(gate, failed)} Waiting for the full proof.", err=gate.as_json)


def _where_to_look(gate: Gate, failed: dict[str, Any]) -> str:
    return "See {} and {}.".format(*(gate.command(f"{verb} {failed['id']}") for verb in ("show", "logs")))


async def _read(gate: Gate, client: Client, path: str) -> Any:
    """A coordinator that has yet to hear of a new gate answers 404, so that counts only if all of them do."""
    reply, answers = await client.request("GET", path), []
    for url in gate.urls:
        if reply.status == 404:
            async with gate._replace(urls=[url]).client(patience=0) as single:
                with contextlib.suppress(Unavailable):
                    answers.append(reply := await single.request("GET", path))
    if reply.status == 404 and len(answers) < len(gate.urls):
        raise Unavailable(reply.error)
    return reply.result()


def _news(gate: Gate, change: dict[str, Any]) -> str:
    """A mistyped job looks like a red main, and then no verdict comes to point at the log."""
    troubled = change["current_build"] and change["phase"] in ("failing", "waiting")
    logs = gate.command(f"logs {change['id']}")
    return standing(change) + (f". A build of it failed: see {logs}" if troubled else "")


def _print_change(gate: Gate, change: dict[str, Any]) -> None:
    if gate.as_json:
        print_json(change)
        return
    say(standing(change))
    if change["state"] == "failed":
        say(_where_to_look(gate, change))
