"""How a worker isolates its jobs: what the operator has asked for, and the command that makes the namespaces.

Whether the worker can also seal a job follows from those settings and the machine's abilities alone.
"""

import functools
import os
import pwd
import shutil
import subprocess
from pathlib import Path

from msgspec import Struct

from tollgate.base.errors import TollgateError
from tollgate.worker.reaper.interfaces import TUN
from tollgate.worker.reaper.namespaces import INIT, line_to_init, next_sender
from tollgate.worker.reaper.network import Network
from tollgate.worker.sandbox.engines import ENGINE_SOCKETS, ENGINE_VARIABLES, engine_sockets

# What root needs to own files and switch accounts. It can't mount, trace, make devices or read the wire.
ROOT_CAPABILITIES = {"CHOWN": 0, "DAC_OVERRIDE": 1, "FOWNER": 3, "FSETID": 4, "KILL": 5, "SETGID": 6}
ROOT_CAPABILITIES |= {"SETUID": 7, "SETPCAP": 8, "NET_BIND_SERVICE": 10, "IPC_LOCK": 14, "SYS_CHROOT": 18}
ROOT_CAPABILITIES |= {"SYS_NICE": 23, "SYS_RESOURCE": 24, "AUDIT_WRITE": 29, "SETFCAP": 31}
WITHOUT_ISOLATION = (
    "To run jobs without isolation, where they can read the gate's tokens, pass --no-isolation to"
    " `tollgate up` or `tollgate worker` (for `up`, that sets security.isolate_jobs = false)"
)
SHOW_VARIABLE = "TOLLGATE_SHOW"


class Isolation(Struct, frozen=True, kw_only=True):
    enabled: bool = True
    # The account that jobs run as. Unset: the worker's.
    user: str | None = None
    hide: tuple[Path, ...] = ()
    show: tuple[Path, ...] = ()

    @property
    def shown(self) -> tuple[Path, ...]:
        """The paths to show, including those that the worker's environment lists."""
        listed = [Path(name) for name in os.environ.get(SHOW_VARIABLE, "").split(os.pathsep) if name]
        if relative := [path for path in listed if not path.is_absolute()]:
            raise TollgateError(
                f"{SHOW_VARIABLE} lists {relative[0]}: give whole paths from /, with colons between them"
            )
        return (*self.show, *listed)


def find_bubblewrap() -> str:
    if found := shutil.which("bwrap"):
        return str(Path(found).resolve())
    raise TollgateError(
        f"can't isolate jobs without bubblewrap: install it, as with `apt-get install bubblewrap`."
        f" {WITHOUT_ISOLATION}"
    )


def bubblewrap_command(folder: Path, *, own_network: bool = False, own_ipc: bool = False) -> list[str]:
    """What to put before a command that is to run in `folder`, once `namespaces.set_up_sandbox` lets it."""
    command = [find_bubblewrap(), "--unshare-pid", "--as-pid-1", "--die-with-parent", "--cap-drop", "ALL"]
    if own_network:
        command.append("--unshare-net")
    if own_ipc:
        command.append("--unshare-ipc")
    command += [word for name in root_capabilities() for word in ("--cap-add", f"CAP_{name}")]
    command += ["--dev-bind", "/", "/", "--proc", "/proc", "--chdir", "/", *INIT, str(folder)]
    # In a session of its own, the job can't signal bubblewrap through their process group.
    # It forks if the shell has job control, and would then report 0 for any job.
    return [*command, "setsid", "--wait"]


def root_capabilities() -> list[str]:
    """Asked for one that the worker lacks, bubblewrap would silently leave the job all of the worker's."""
    if os.geteuid():
        return []
    held = int(Path("/proc/self/status").read_text().partition("CapEff:")[2].split()[0], 16)
    return [name for name, bit in ROOT_CAPABILITIES.items() if held >> bit & 1]


def why_unsealed(isolation: Isolation) -> str | None:
    """The cause, and its remedy. None if a job that asks for a seal gets one."""
    if not isolation.enabled:
        return "isolation is off: drop --no-isolation, or isolate_jobs = false"
    if engine := engine_in_reach(isolation):
        return f"jobs can start containers through {engine}, outside any seal: keep it from them"
    if not os.access(TUN, os.R_OK | os.W_OK):
        return f"this account can't open {TUN}: give that the mode 666, or pass the device to the container"
    if why := _why_no_network(tuple(bubblewrap_command(Path("/"), own_network=True))):
        return f"a job can't have a network of its own ({why}): see docs/reference/isolation.md"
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


@functools.cache
def _why_no_network(launcher: tuple[str, ...]) -> str | None:
    ours, theirs = line_to_init()
    with theirs:
        sandbox = subprocess.Popen([*launcher, "true"], stdin=theirs.fileno(), stderr=subprocess.PIPE)
    with sandbox, ours:
        if not (init := next_sender(ours)):
            return " ".join(os.fsdecode(sandbox.communicate()[1]).split())
        network = Network(init)
        try:
            return network.why_not_ready()
        finally:
            network.close()
