"""What the operator has asked for, and the command that makes a job's namespaces."""

import os
import shutil
from pathlib import Path

from msgspec import Struct

from tollgate.base.errors import TollgateError
from tollgate.worker.sandbox.namespaces import INIT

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
        """With those that the worker's environment lists."""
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
    """What to put before a command that is to run in `folder`, once `namespaces.furnish` lets it."""
    command = [find_bubblewrap(), "--unshare-pid", "--as-pid-1", "--die-with-parent", "--cap-drop", "ALL"]
    command += ["--unshare-net"] * own_network + ["--unshare-ipc"] * own_ipc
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
