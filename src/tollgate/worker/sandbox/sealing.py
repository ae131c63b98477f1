"""Decides, from the settings and the machine's abilities alone, whether a worker can seal its jobs."""

import functools
import os
import pwd
import subprocess
from pathlib import Path

from tollgate.worker.sandbox.interface import TUN
from tollgate.worker.sandbox.isolation import Isolation, bubblewrap_command
from tollgate.worker.sandbox.namespaces import greeter, line_to_init
from tollgate.worker.sandbox.network import Network

ENGINE_SOCKETS = ("docker.sock", "podman.sock", "containerd.sock", "crio.sock")
ENGINE_VARIABLES = ("DOCKER_HOST", "CONTAINER_HOST")


def why_unsealed(isolation: Isolation) -> str | None:
    """The cause, and its remedy. None if a job that asks for a seal gets one."""
    if not isolation.enabled:
        return "isolation is off: drop --no-isolation, or isolate_jobs = false"
    if engine := engine_in_reach(isolation):
        return f"jobs can start containers through {engine}, outside any seal: keep it from them"
    if not os.access(TUN, os.R_OK | os.W_OK):
        return f"this account can't open {TUN}: give that the mode 666, or pass the device to the container"
    if why := _why_no_network(tuple(bubblewrap_command(Path("/"), own_network=True))):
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


@functools.cache
def _why_no_network(launcher: tuple[str, ...]) -> str | None:
    ours, theirs = line_to_init()
    with theirs:
        sandbox = subprocess.Popen([*launcher, "true"], stdin=theirs.fileno(), stderr=subprocess.PIPE)
    with sandbox, ours:
        if not (init := greeter(ours)):
            return " ".join(os.fsdecode(sandbox.communicate()[1]).split())
        network = Network(init)
        try:
            return network.why_not_ready()
        finally:
            network.close()
