"""A private network in which one process can be unplugged while it goes on running.

Each node that a workload may cut gets a network namespace of its own, wired to one bridge. Everything
lives inside a user namespace, so this needs no privileges, and the machine's own network is untouched.
"""

import ipaddress
import os
import subprocess
import sys
from collections.abc import Iterable, Sequence

from tollgate.base.errors import TollgateError

# Reserved for benchmarks, so a client that is run outside by mistake should reach no real service.
SUBNET = ipaddress.ip_network("198.18.0.0/16")
HUB = str(SUBNET[1])
_INSIDE = "TOLLGATE_BENCH_NETWORK"
_UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]


def require_namespaces() -> None:
    _run([*_UNSHARE, "ip", "link", "add", "hub", "type", "bridge"])


def enter_private_network() -> None:
    """Starts this command again inside new namespaces, unless that has been done."""
    if os.environ.get(_INSIDE):
        return
    require_namespaces()
    os.execvpe("unshare", [*_UNSHARE, *sys.orig_argv], os.environ | {_INSIDE: "1"})


class Network:
    def __init__(self, nodes: Sequence[str]) -> None:
        if not os.environ.get(_INSIDE):
            raise TollgateError("a network with `cut` faults can only be built inside its own namespaces")
        self.hosts = {node: str(SUBNET[number]) for number, node in enumerate(nodes, 2)}
        self.launchers = {node: ["nsenter", f"--net=/run/netns/{node}"] for node in nodes}
        self._ports = {node: f"port{number}" for number, node in enumerate(nodes)}
        _run(["mount", "-t", "tmpfs", "tmpfs", "/run"])
        script = ["link add hub address 02:00:00:00:00:01 type bridge", *_bring_up("hub", HUB)]
        for node, port in self._ports.items():
            script += [
                f"netns add {node}",
                f"link add {port} type veth peer name eth0 netns {node}",
                f"link set {port} master hub up",
            ]
        _run(["ip", "-batch", "-"], script)
        for node, host in self.hosts.items():
            _run([*self.launchers[node], "ip", "-batch", "-"], _bring_up("eth0", host))

    def unplug(self, nodes: Iterable[str]) -> None:
        # The node's own link stays up, so that it sees silence and not an error.
        _run(["ip", "-batch", "-"], [f"link set {self._ports[node]} nomaster" for node in nodes])

    def plug(self, nodes: Iterable[str]) -> None:
        _run(["ip", "-batch", "-"], [f"link set {self._ports[node]} master hub" for node in nodes])


def _bring_up(device: str, host: str) -> list[str]:
    return [f"address add {host}/{SUBNET.prefixlen} dev {device}", f"link set {device} up", "link set lo up"]


def _run(command: list[str], script: Sequence[str] = ()) -> None:
    needs = "`cut` faults need Linux user namespaces, util-linux and iproute2"
    try:
        subprocess.run(command, input="\n".join(script), text=True, capture_output=True, check=True)
    except FileNotFoundError:
        raise TollgateError(f"{needs}: {command[0]} is not on PATH") from None
    except subprocess.CalledProcessError as error:
        raise TollgateError(f"{needs}: {' '.join(error.stderr.split())}") from None
