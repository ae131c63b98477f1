"""Which nodes a shape calls for, where each lives, and the command that runs it."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec import Struct

from tollgate.base.config import CONFIG_FILE, Config
from tollgate.local.manifest import Node, Role, Shape
from tollgate.local.ports import reserve_ports

STORE_MEMBERS = 3


class Wiring(Struct, frozen=True, kw_only=True):
    """Puts nodes on a network of the caller's making. Keys name a node, or a worker's machine."""

    # The address of the nodes that `hosts` leaves out.
    hub: str = "127.0.0.1"
    hosts: Mapping[str, str] = {}
    # What to put in front of a node's command, such as `nsenter ...`.
    launchers: Mapping[str, Sequence[str]] = {}

    def launcher(self, node: Node) -> list[str]:
        return list(self.launchers.get(node.name) or self.launchers.get(node.machine or "", ()))


def machines(shape: Shape) -> dict[str, list[str]]:
    """The workers of each machine."""
    workers = [f"worker-{number}" for number in range(1, shape.workers + 1)]
    size = shape.workers_per_machine
    return {
        f"machine-{first // size + 1}": workers[first : first + size]
        for first in range(0, len(workers), size)
    }


def node_names(shape: Shape) -> dict[Role, list[str]]:
    """The nodes that listen, but for the origin: it is named `git`."""
    counts: dict[Role, int] = {
        "store": STORE_MEMBERS if shape.store == "etcd" else 0,
        "cell": shape.cell_count,
        "coordinator": shape.coordinators,
    }
    return {role: [f"{role}-{number}" for number in range(1, count + 1)] for role, count in counts.items()}


def plan(folder: Path, shape: Shape, wiring: Wiring, scheme: str, served: Path | None) -> list[Node]:
    def listener(role: Role, name: str, data: Path) -> Node:
        port = reserve_ports()
        # git, and so every user of a trial's origin, would need to be told of the CA.
        url = f"{'http' if role == 'git' else scheme}://{wiring.hosts.get(name, wiring.hub)}:{port}"
        return Node(name=name, role=role, host=name, url=url, dir=str(data), log=_log(folder, name))

    nodes = [listener("git", "git", served)] if served else []
    for role, names in node_names(shape).items():
        nodes += [listener(role, name, folder / "nodes" / name) for name in names]
    for machine, workers in machines(shape).items():
        for number, name in enumerate(workers):
            host = workers[number - number % shape.nodes_per_process]
            data = str(machine_dir(folder, machine) / name)
            nodes.append(
                Node(name=name, role="worker", host=host, machine=machine, dir=data, log=_log(folder, host))
            )
    return nodes


def machine_dir(folder: Path, machine: str) -> Path:
    return folder / "nodes" / machine


def command(folder: Path, config: Config, hosted: Sequence[Node]) -> list[str]:
    """The arguments to `tollgate` for the one process that runs `hosted`."""
    node, config_file = hosted[0], str(folder / CONFIG_FILE)
    if node.role == "git":
        return ["git", "--config", config_file, "--repo", node.dir, "--listen", str(node.url)]
    if node.machine is None:
        return [node.role, "--config", config_file, "--name", node.name, "--dir", node.dir]
    options = [
        ("--cell", ",".join(config.cluster.cells.values())),
        ("--tokens-dir", config.security.tokens_dir),
        ("--tls-ca", config.security.tls_ca),
        ("--job-user", config.security.job_user),
        *(("--hide", path) for path in [str(folder), *config.security.hide_from_jobs]),
        *(("--show", path) for path in config.security.show_to_jobs),
        ("--dir", str(machine_dir(folder, node.machine))),
        ("--machine", node.machine),
        *(("--name", each.name) for each in hosted),
    ]
    flags = [] if config.security.isolate_jobs else ["--no-isolation"]
    return ["worker", *flags, *(f"{option}={value}" for option, value in options if value)]


def _log(folder: Path, name: str) -> str:
    return str(folder / "logs" / f"{name}.log")
