"""An admin's controls over merging and machines."""

import re
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote

import click

from tollgate.base.errors import TollgateError
from tollgate.cli.connection import Gate, gate_command
from tollgate.cli.output import print_json, print_table, say
from tollgate.core import id_lists


@click.command()
@click.option("--reason", default="", help="Shown to everyone who asks why nothing merges.")
@gate_command
async def pause(gate: Gate, reason: str) -> None:
    """Stop landing and failing changes. Approvals are still taken, and builds still run."""
    async with gate.client() as client:
        _print_merging(gate, await client.call("POST", "/v1/pause", {"reason": reason}))


@click.command()
@click.option(
    "--confirm",
    metavar="IDS",
    default="",
    help="Let these changes land, such as 3,7-9, though a restore found no trace of them.",
)
@gate_command
async def resume(gate: Gate, confirm: str) -> None:
    """Lift the newest pause that an admin set, or that waits for one. Others end when their cause does."""
    if not re.match(id_lists.PATTERN, confirm):
        raise click.UsageError("--confirm takes ids of changes, such as 3,7-9")
    async with gate.client() as client:
        # Unlike the status, this is answered only by a leader that knows all of its pauses.
        await client.get("/v1/changes", limit=0)
        status = await client.get("/v1/status")
        if confirm and "pause_id" not in status:
            raise TollgateError(
                "the leader runs an earlier release, which has no --confirm: upgrade it first"
            )
        body = {"pause": status.get("pause_id"), "confirm": confirm}
        # An earlier release's leader may refuse a field.
        body = {name: value for name, value in body.items() if value}
        _print_merging(gate, await client.call("POST", "/v1/resume", body))


@click.command("take-over")
@gate_command
async def take_over(gate: Gate) -> None:
    """Take the branch from a gate that is gone, and adopt its queue and its verdicts.

    Stop the other gate first. If it comes back, it is refused, as this one was.
    """
    async with gate.client() as client:
        _print_merging(gate, await client.call("POST", "/v1/take-over"))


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
    print_table(["machine", "cell", "workers", "busy", "state"], rows)


@click.command()
@click.argument("machine")
@gate_command
async def drain(gate: Gate, machine: str) -> None:
    """Give MACHINE no new builds. Those that it runs go on: `machines` shows when it is idle."""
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
    return f"out of service: {machine['quarantined']}" if machine["quarantined"] else "in service"
