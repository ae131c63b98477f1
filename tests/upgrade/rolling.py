"""Upgrades a running gate of an old release, one process at a time, while changes keep coming.

    python -m tests.upgrade.rolling PATH/TO/ITS/VENV/bin/tollgate [--order usual|reverse|up] [--store KIND]

Every fourth change is broken. It fails unless each gets the right verdict, and the audit finds no breach.
It ends by rolling back to the old release, from a backup, which must give the same endings. That is
supported only for the last release, so for an earlier one give --no-roll-back.
"""

import asyncio
import itertools
import signal
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import click

from tests.cluster.harness import Api, Gate, Project, run, until
from tollgate.local.manifest import Node

JOB = "sleep 3; ! ls broken-*"
SECONDS_BETWEEN_APPROVALS = 1.5


class Traffic(threading.Thread):
    def __init__(self, gate: Gate) -> None:
        super().__init__(daemon=True)
        self._api, self._project = gate.api, gate.project
        self.expected: dict[int, str] = {}
        self.stop = threading.Event()

    def run(self) -> None:
        for number in itertools.count(1):
            name, ending = (f"good-{number}", "merged") if number % 4 else (f"broken-{number}", "failed")
            self.expected[self._api.approve(self._project.branch(name), key=name)] = ending
            if self.stop.wait(SECONDS_BETWEEN_APPROVALS):
                return

    def until_a_new_change_ends(self) -> None:
        """So that each mixture of versions has taken a change all the way."""
        known = len(self.expected)
        until(lambda: len(self.expected) > known)
        self._api.verdict(max(self.expected))


def restarts(gate: Gate, order: str) -> Iterator[list[Node]]:
    cluster = gate.cluster
    roles = ["store", "cell", "coordinator", "worker"]
    # In any order, the cells come before the workers.
    for role in roles if order == "usual" else ["cell", "worker", "coordinator", "store"]:
        nodes = cluster.nodes(role)
        if role == "coordinator":
            leader = gate.api.status()["leader"]
            nodes.sort(key=lambda node: (node.name == leader) == (order == "usual"))
        yield from [nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]] if role == "worker" else zip(nodes)


async def restart(gate: Gate, nodes: list[Node]) -> None:
    cluster = gate.cluster
    nodes = [cluster.node(node.name) for node in nodes]
    await cluster.stop(nodes)
    await cluster.start(nodes)
    await cluster.wait_ready()


def let_old_standbys_try(gate: Gate) -> None:
    """A new coordinator leads, and then goes away. The old ones must refuse the store that it has written."""
    cluster, name = gate.cluster, gate.api.status()["leader"]
    leader = cluster.node(name)
    standbys = [node for node in cluster.nodes("coordinator") if node.name != name]
    api = Api([str(leader.url)], gate.api.token)
    cluster.send(standbys, signal.SIGSTOP)
    asyncio.run(cluster.stop([leader]))
    asyncio.run(cluster.start([leader]))
    api.get("/v1/changes")
    cluster.send(standbys, signal.SIGCONT)
    asyncio.run(cluster.stop([leader]))
    until(lambda: "upgrade it" in (gate.api.status()["paused"] or ""))
    print("the old standbys say:", gate.api.status()["paused"])
    asyncio.run(cluster.start([leader]))


def roll_back(gate: Gate, old: str, endings: dict[int, str]) -> None:
    asyncio.run(gate.cluster.stop(gate.cluster.nodes("coordinator")))
    config = ("--config", gate.folder / "tollgate.toml")
    run([old, "store", "restore", gate.folder.parent / "backup", *config, "--replace"])
    run([old, "up", "--dir", gate.folder])
    assert gate.api.endings(*endings) == list(endings.values())
    print("rolled back:", gate.api.status()["paused"])


def upgrade(gate: Gate, old: str, order: str) -> dict[int, str]:
    traffic = Traffic(gate)
    traffic.start()
    traffic.until_a_new_change_ends()
    run([old, "store", "backup", gate.folder.parent / "backup", "--config", gate.folder / "tollgate.toml"])
    if order == "reverse":
        let_old_standbys_try(gate)
    for nodes in [] if order == "up" else restarts(gate, order):
        asyncio.run(restart(gate, list(nodes)))
        traffic.until_a_new_change_ends()
        status = gate.api.status()
        print([node.name for node in nodes], "led by", status["leader"], "with", status["queued"], "queued")
    if order == "up":
        before = gate.pids()
        gate.cli("up")
        traffic.until_a_new_change_ends()
        print("not restarted:", [name for name, pid in gate.pids().items() if before[name] == pid])
    traffic.stop.set()
    traffic.join()
    endings = dict(zip(traffic.expected, gate.api.endings(*traffic.expected), strict=True))
    assert endings == traffic.expected, endings.items() - traffic.expected.items()
    gate.check_promises()
    run([old, "status", "--dir", gate.folder])
    print(len(endings), "right verdicts")
    return endings


@click.command()
@click.argument("old")
@click.option("--order", type=click.Choice(["usual", "reverse", "up"]), default="usual")
@click.option("--store", type=click.Choice(["etcd", "sqlite"]), default="etcd")
@click.option("--roll-back/--no-roll-back", "rolls_back", default=True)
def main(old: str, order: str, store: str, rolls_back: bool) -> None:
    with tempfile.TemporaryDirectory(prefix="rolling-") as scratch:
        gate, began = Gate(Path(scratch), Project(Path(scratch))), time.monotonic()
        shape = ("--store", store, "--coordinators", 3, "--workers", 8)
        try:
            run([old, "up", "--dir", gate.folder, "--repo", gate.project.origin, "--job", JOB, *shape])
            endings = upgrade(gate, old, order)
            if rolls_back:
                roll_back(gate, old, endings)
        finally:
            gate.down()
            logs = [line for log in gate.folder.glob("logs/*") for line in log.read_text().splitlines()]
            errors = {line[:200] for line in logs if "Error: " in line or "Traceback" in line}
            print(f"{time.monotonic() - began:.0f} s. Errors in the logs:", *sorted(errors), sep="\n")


if __name__ == "__main__":
    main()
