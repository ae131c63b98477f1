"""Decides, from the settings and the machine's abilities alone, whether a worker can seal its jobs."""

import functools
import ipaddress
import os
import pwd
import shutil
import socket
import subprocess
from pathlib import Path

import psutil

from tollgate.worker.sandbox.isolation import Isolation, bubblewrap_command
from tollgate.worker.sandbox.namespaces import greeter, line_to_init
from tollgate.worker.sandbox.network import Network

TUN = Path("/dev/net/tun")
ENGINE_SOCKETS = ("docker.sock", "podman.sock", "containerd.sock", "crio.sock")
ENGINE_VARIABLES = ("DOCKER_HOST", "CONTAINER_HOST")
# Nothing that the job binds is opened on the machine, and the router's address stays the router's.
_PASTA_OPTIONS = (
    *("--foreground", "--quiet", "--config-net", "--no-netns-quit", "--no-map-gw"),
    *("--tcp-ports", "none", "--udp-ports", "none", "--tcp-ns", "none", "--udp-ns", "none"),
    *("--no-dhcp", "--no-dhcpv6", "--no-ra", "--dns", "none", "--search", "none"),
)
# For a machine that has no address but its loopback.
_STAND_IN = ipaddress.IPv4Interface("169.254.2.1/24")
WIDEST_PREFIX = 24
_ROUTERS_MAC = "9a:55:9a:55:9a:55"


def why_unsealed(isolation: Isolation) -> str | None:
    """The cause, and its remedy. None if a job that asks for a seal gets one."""
    if not isolation.enabled:
        return "isolation is off: drop --no-isolation, or isolate_jobs = false"
    if engine := engine_in_reach(isolation):
        return f"jobs can start containers through {engine}, outside any seal: keep it from them"
    if not shutil.which("pasta"):
        return "pasta is not installed: install it, as with `apt-get install passt`"
    if not os.access(TUN, os.R_OK | os.W_OK):
        return f"this account can't open {TUN}: give that the mode 666, or pass the device to the container"
    if why := _why_no_network(tuple(bubblewrap_command(Path("/"), own_network=True)), shutil.which("pasta")):
        return f"a job can't have a network of its own ({why}): see docs/isolation.md"
    return None


def engine_in_reach(isolation: Isolation) -> str | None:
    """Containers mount the machine's folders and open its ports, whatever the job's own are."""
    for name in ENGINE_VARIABLES:
        if os.environ.get(name, "").startswith(("tcp:", "http")):
            return name
    sockets = engine_sockets()
    for path in isolation.shown:
        # A hidden socket stays hidden in a folder that is listed, unless that folder hid it.
        within = [] if path.resolve() == Path("/run") else [each for each in sockets if path in each.parents]
        if path.name in ENGINE_SOCKETS or path.resolve() in sockets or within:
            return str(path)
    if user := isolation.user:
        # That account keeps the services that it may use.
        group = pwd.getpwnam(user).pw_gid
        for path in sockets:
            groups = os.getgrouplist(user, group)
            if not subprocess.call(["test", "-w", path], user=user, group=group, extra_groups=groups):
                return f"{path}, which {user} may use"
    return None


def engine_sockets() -> set[Path]:
    session = os.environ.get("XDG_RUNTIME_DIR") or f"/run/user/{os.getuid()}"
    names = ("docker.sock", "podman/podman.sock", "containerd/containerd.sock", "crio/crio.sock")
    paths = [f"{folder}/{name}" for folder in ("/run", session) for name in names]
    paths += [os.environ.get(name, "").partition("unix://")[2] for name in ENGINE_VARIABLES]
    return {Path(path).resolve() for path in paths if os.path.exists(path)}  # noqa: PTH110


def pasta_command() -> list[str]:
    """The job has the machine's own address, so that the machine's name leads to the job's servers.

    Left to find that address itself, pasta refuses a machine without a default route, and goes without IPv4
    if that route names no router, as on a VPN. It passes on all traffic, whichever router the job asks for.
    """
    name, own = _main_address()
    router = next(host for host in own.network.hosts() if host != own.ip)
    command = [shutil.which("pasta") or "pasta", *_PASTA_OPTIONS, "--runas", f"{os.getuid()}:{os.getgid()}"]
    command += ["--interface", name, "--ns-ifname", "tap0" if name == "lo" else name]
    command += ["--address", str(own.ip), "--netmask", str(own.network.prefixlen), "--gateway", str(router)]
    command += ["--mac-addr", _ROUTERS_MAC]
    for each in psutil.net_if_addrs().get(name, []):
        if each.family == psutil.AF_LINK and name != "lo" and len(each.address) == len(_ROUTERS_MAC):
            command += ["--ns-mac-addr", each.address]
    return command + (["--gateway", "fe80::1"] if name in _ipv6_uplinks() else ["--ipv4-only"])


def _main_address() -> tuple[str, ipaddress.IPv4Interface]:
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    # The widest route first, and then the cheapest.
    names = [
        route[0] for route in sorted(routes, key=lambda each: (int(each[7], 16).bit_count(), int(each[6])))
    ]
    addresses = psutil.net_if_addrs()
    for name in names:
        for each in addresses.get(name, []):
            if each.family == socket.AF_INET and name != "lo":
                prefix = ipaddress.IPv4Network(f"0.0.0.0/{each.netmask}").prefixlen
                return name, ipaddress.IPv4Interface((each.address, min(prefix, WIDEST_PREFIX)))
    return next(iter(_ipv6_uplinks()), "lo"), _STAND_IN


def _ipv6_uplinks() -> list[str]:
    if not (table := Path("/proc/net/ipv6_route")).exists():
        return []
    routes = [line.split() for line in table.read_text().splitlines()]
    return [route[9] for route in routes if route[1] == "00" and route[9] != "lo"]


@functools.cache
def _why_no_network(launcher: tuple[str, ...], _pasta: str) -> str | None:
    ours, theirs = line_to_init()
    with theirs:
        sandbox = subprocess.Popen([*launcher, "true"], stdin=theirs.fileno(), stderr=subprocess.PIPE)
    with sandbox, ours:
        if not (init := greeter(ours)):
            return " ".join(os.fsdecode(sandbox.communicate()[1]).split())
        network = Network(init, pasta_command(), as_worker=True)
        try:
            return network.why_not_ready()
        finally:
            network.close()
