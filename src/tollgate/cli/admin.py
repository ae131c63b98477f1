"""An admin's controls over merging and machines."""

import asyncio
import contextlib
import re
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote

import click

from tollgate.api.client import Client
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.cli.connection import Gate, gate_command
from tollgate.cli.options import unix_time
from tollgate.cli.output import print_json, print_table, say
from tollgate.cli.unconfirmed import key_for
from tollgate.cli.wording import pause_times
from tollgate.core.explain import id_lists
from tollgate.runtime.tokens import Unauthorized

_STATUS_TRIES = 5


@click.command()
@click.option("--reason", default="", help="Shown to everyone who asks why nothing merges.")
@click.option(
    "--from", "start", metavar="TIME", callback=unix_time, help="When the pause begins.  [default: now]"
)
@click.option("--until", metavar="TIME", callback=unix_time, help="When the pause ends by itself.")
@click.option("--key", help="Makes a repeat safe: the same key, reason, times and token give one pause.")
@gate_command
async def pause(gate: Gate, reason: str, start: float | None, until: float | None, key: str | None) -> None:
    """Stop landing and failing changes. Approvals are still taken, and builds still run.

    Each use makes a new pause, and prints its id for `resume`. If the gate did not answer, run the same
    command again from the same account: that repeats the request, and makes no second pause.

    A TIME is in ISO 8601, such as 2030-12-24T18:00Z. Without a zone, it is local time.
    """
    times = {name: at for name, at in (("from", start), ("until", until)) if at is not None}
    async with gate.client() as client:
        body = {"reason": reason, **times}
        with contextlib.nullcontext(key) if key else key_for((sorted(gate.urls), "pause", body)) as own_key:
            reply = await client.request("POST", "/v1/pause", body | {"key": own_key})
        status = reply.result()
    _print_merging(gate, status)
    for own in () if gate.as_json else status.get("pauses", ()):
        if own["id"] == status["pause_id"]:
            if span := pause_times(own):
                say(f"Pause {own['id']} lasts {span}.")
            verb = "End" if own.get("in_force", True) else "Cancel"
            say(f"{verb} this pause with `tollgate resume {own['id']}{gate.flag}`.")


@click.command()
@click.argument("id", type=click.IntRange(min=1), required=False)
@click.option("--all", "every", is_flag=True, help="End every pause that is in force.")
@click.option(
    "--confirm",
    metavar="IDS",
    default="",
    help="After a restore, let these changes land though it found no trace of them, such as 3,7-9.",
)
@gate_command
async def resume(gate: Gate, id: int | None, every: bool, confirm: str) -> None:
    """End the pause ID, or cancel it if it has not begun. With no ID, end the only pause in force.

    A pause that has no id, such as one for a red main, ends by itself when its cause does.
    """
    if not re.match(id_lists.PATTERN, confirm):
        raise click.UsageError("--confirm takes ids of changes, such as 3,7-9")
    if id and every:
        raise click.UsageError("give the id of a pause or --all, not both")
    async with gate.client() as client:
        status = await _leaders_status(client)
        is_planned = any(
            each["id"] == id and not each.get("in_force", True) for each in status.get("pauses", ())
        )
        # Each request names its pause, so that a copy which arrives late ends no other.
        bodies = _resumes(gate, status, id, confirm, every=every)
        for sent, body in enumerate(bodies, 1):
            try:
                status = await client.call("POST", "/v1/resume", body)
            except Unavailable as doubt:
                await _resume_despite(doubt, client, bodies[sent:])
                raise
    if is_planned and not gate.as_json:
        say(f"Pause {id} is cancelled.")
    _print_merging(gate, status)


async def _resume_despite(doubt: Unavailable, client: Client, bodies: list[dict[str, object]]) -> None:
    """A resume may be in force without being confirmed. Raises if `doubt` is not the whole story."""
    requests = (client.call("POST", "/v1/resume", body) for body in bodies)
    troubles: dict[str, list[str]] = {}
    for body, answer in zip(bodies, await asyncio.gather(*requests, return_exceptions=True), strict=True):
        if isinstance(answer, BaseException) and str(answer) != str(doubt):
            troubles.setdefault(str(answer), []).append(str(body["pause"]))
    if troubles:
        others = (f"For pause {', '.join(ids)}: {trouble}" for trouble, ids in troubles.items())
        raise Unavailable(". ".join([str(doubt), *others]))


async def _leaders_status(client: Client) -> Any:
    for _ in range(_STATUS_TRIES):
        # Unlike the status, this is answered only by a leader that knows all of its pauses.
        await client.get("/v1/changes", limit=0)
        status = await client.get("/v1/status")
        if status.get("leader", "") is not None:
            return status
    raise Unavailable("the gate keeps losing its leader, so no pause was ended: try again")


def _resumes(
    gate: Gate, status: Mapping[str, Any], id: int | None, confirm: str, *, every: bool
) -> list[dict[str, object]]:
    pauses = {each["id"]: each for each in status["pauses"] if each.get("in_force", True) or each["id"] == id}
    listing = ", ".join(f"{each['id']} ({each['reason']})" for each in pauses.values())
    restored = [each["id"] for each in pauses.values() if confirm and each["kind"] == "restored"]
    if id and id not in pauses:
        raise TollgateError(f"no pause {id} is in force" + (f". These are: {listing}" if pauses else ""))
    if len(pauses) > 1 and not (id or every or confirm):
        raise TollgateError(
            f"{len(pauses)} pauses are in force, so none was ended: {listing}."
            f" Run {gate.command('resume ID')}, or {gate.command('resume --all')}"
        )
    named = [id] if id else list(pauses) if every or not confirm else []
    confirmations: list[dict[str, object]] = [{"pause": each, "confirm": confirm} for each in restored]
    return confirmations + [{"pause": each} for each in named if each not in restored]


@click.command("take-over")
@gate_command
async def take_over(gate: Gate) -> None:
    """Take the branch from a gate that is gone, and adopt its queue and its verdicts.

    Stop the other gate first. If it comes back, it can no longer push to the branch.
    """
    async with gate.client() as client:
        # This tells a sign-in that had ended already from one that ends during the take-over.
        await client.get("/v1/me")
        reply = await client.request("POST", "/v1/take-over")
    # A leader may step down as it takes over, and the repeat of the request then comes too late.
    if reply.status == Unauthorized.status:
        raise TollgateError(
            "the gate has most likely taken over, but can't confirm that to you: a take-over ends every"
            " sign-in, and yours has just ended. Sign in again with `tollgate login`, and run"
            f" {gate.command('status')}. Repeat this command only if the status still asks for it"
        )
    _print_merging(gate, reply.result())


@click.command()
@gate_command
async def machines(gate: Gate) -> None:
    """List the worker machines, and why any is out of service."""
    async with gate.client() as client:
        reply = await client.get("/v1/machines")
    if gate.as_json:
        print_json(reply)
        return
    rows = [(m["name"], m["cell"], m["workers"], m["busy"], _service(m)) for m in reply["machines"]]
    heads, labels = (
        ["machine", "cell", "workers", "busy", "state"],
        [m.get("labels") for m in reply["machines"]],
    )
    if any(labels):
        print_table(
            [*heads, "labels"], [(*row, " ".join(own)) for row, own in zip(rows, labels, strict=True)]
        )
    else:
        print_table(heads, rows)


@click.command()
@click.argument("machine")
@gate_command
async def drain(gate: Gate, machine: str) -> None:
    """Give MACHINE no new builds. It finishes the ones that it has, and `machines` shows when it is idle."""
    await _set_drain(gate, "PUT", machine, "gets no new builds")


@click.command()
@click.argument("machine")
@gate_command
async def undrain(gate: Gate, machine: str) -> None:
    """Put a drained MACHINE back in service."""
    await _set_drain(gate, "DELETE", machine, "is back in service")


async def _set_drain(gate: Gate, method: str, machine: str, result: str) -> None:
    async with gate.client() as client:
        reply = await client.call(method, f"/v1/machines/{quote(machine, safe='')}/drain")
    if method == "DELETE" and any(each["drained"] for each in reply["machines"]):
        raise TollgateError(f"another gate has drained {machine}: give the --gate that `status` names")
    if gate.as_json:
        print_json(reply)
    else:
        say(f"{machine} {result}.")


def _print_merging(gate: Gate, status: Mapping[str, Any]) -> None:
    if gate.as_json:
        print_json(status)
    else:
        say(f"Merging is paused: {status['paused']}" if status["paused"] else "Merging goes on.")


def _service(machine: Mapping[str, Any]) -> str:
    if machine["drained"]:
        return "draining" if machine["busy"] else "drained"
    if machine["slow"]:
        return f"avoided: {machine['slow']}"
    if machine["quarantined"]:
        return f"out of service: {machine['quarantined']}"
    spare = machine.get("spare")
    return f"in service, but {spare} stay idle: jobs take turns on its host" if spare else "in service"
