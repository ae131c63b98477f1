"""What a local cluster's nodes say when they are asked whether they serve."""

import contextlib
from collections.abc import Collection, Iterable

from tollgate.api.client import Client, NoAnswer
from tollgate.api.schemas import READING_FORGE
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE, gate_path
from tollgate.local import processes
from tollgate.local.manifest import Manifest, Node


class BranchTaken(TollgateError):
    """Another gate holds the branch."""


def client_of(manifest: Manifest, urls: Iterable[str], gate: str | None = None) -> Client:
    path = gate_path(gate or manifest.running_gates[0])
    return Client([url + path for url in urls], manifest.token, manifest.tls_ca, patience=0)


async def leader_name(manifest: Manifest) -> str | None:
    for url in manifest.api:
        async with client_of(manifest, [url]) as client:
            with contextlib.suppress(TollgateError):
                if name := (await client.get("/v1/status"))["leader"]:
                    return str(name)
    return None


async def missing_node(
    manifest: Manifest, ignored: Collection[Node], served: set[tuple[str, str]]
) -> str | None:
    """The first node that does not serve, in words. Raises `BranchTaken` if the gate is refused.

    `served` gains each coordinator and further gate that does. Hundreds would take long to ask again.
    """
    asked = (
        (node, node.url, gate)
        for node in manifest.nodes
        if node.url and node not in ignored
        for gate in (manifest.running_gates if node.role == "coordinator" else [DEFAULT_GATE])
        if gate == DEFAULT_GATE or (node.name, gate) not in served
    )
    for node, url, gate in asked:
        async with client_of(manifest, [url], gate) as client:
            try:
                if node.role != "coordinator":
                    await client.request("GET", "/healthz")
                    continue
                status = await client.get("/v1/status")
            except TollgateError as error:
                name = node.name if gate == DEFAULT_GATE else f"gate {gate} on {node.name}"
                return name if isinstance(error, NoAnswer) else f"{name}: {error}"
        if not status["leader"]:
            return f"a leader: {status['paused']}"
        if status.get("other_gate"):
            # That must not stop the other gates.
            if manifest.running_gates != (DEFAULT_GATE,):
                continue
            raise BranchTaken(status["other_gate"])
        # Whoever changes a pull request before that would be asked to approve it again.
        if READING_FORGE in status["notices"]:
            return "the pull requests to be read"
        served.add((node.name, gate))
    return None


async def refused_gates(manifest: Manifest) -> dict[str, str]:
    """Of several gates, those whose branch another gate holds, each with what to do about it."""
    refusals = {}
    for gate in manifest.running_gates if manifest.guarded else ():
        async with client_of(manifest, manifest.api, gate) as client:
            with contextlib.suppress(TollgateError):
                if refusal := (await client.get("/v1/status"))["other_gate"]:
                    refusals[gate] = refusal
    return refusals


async def awaited_choices(manifest: Manifest) -> list[str]:
    """The words of each pause that only an edit of the configuration ends."""
    found = []
    for gate in manifest.running_gates:
        async with client_of(manifest, manifest.api, gate) as client:
            with contextlib.suppress(TollgateError):
                if "`sealed = true`" in (paused := (await client.get("/v1/status"))["paused"] or ""):
                    name = "The gate" if gate == DEFAULT_GATE else f"Gate {gate}"
                    found.append(f"{name} is paused: {paused}")
    return found


async def missing_branch(manifest: Manifest) -> str | None:
    """The first gate that has yet to take hold of its branch, in words. Until then it lists no changes."""
    for gate in manifest.running_gates:
        async with client_of(manifest, manifest.api, gate) as client:
            try:
                await client.get("/v1/changes", limit=1)
            except TollgateError as error:
                return f"gate {gate} to take its branch: {error}"
    return None


async def missing_workers(manifest: Manifest, gate: str = DEFAULT_GATE) -> str | None:
    """A worker counts once it has joined, or while the process that it replaces finishes a shard."""
    draining = [node for node in manifest.draining if processes.find(node)]
    old_processes = len({node.pid for node in draining})
    waiting = {node.host for node in manifest.nodes if any(node.name == old.name for old in draining)}
    workers = old_processes + sum(n.role == "worker" and n.host not in waiting for n in manifest.nodes)
    async with client_of(manifest, manifest.api, gate) as client:
        try:
            status = await client.get("/v1/status")
            if status.get("is_backup") or (manifest.guarded and status.get("other_gate")):
                return None
            # Unlike the status, this counts the workers of drained machines.
            machines = [each for each in (await client.get("/v1/machines"))["machines"] if each["cell"]]
        except TollgateError as error:
            return f"the list of workers: {error}"
    if old_processes > sum(machine["busy"] for machine in machines):
        return "idle workers to stop"
    joined = sum(machine["workers"] for machine in machines)
    return f"workers: {joined} of {workers} have joined" if joined < workers else None
