"""A job's process ids mean nothing outside its sandbox. These turn them into the machine's own."""

import contextlib
import functools
from pathlib import Path

import psutil

from tollgate.local.processes import GONE, with_descendants

# Prints a line that names the shell that runs it. A namespace's number is reused, hence the start time.
NAME_SELF = 'echo $(readlink /proc/$$/ns/pid) $$ $(cut -d" " -f22 /proc/$$/stat)'
# Above any id that Linux gives.
ENDED = 2**22 + 1


def pids_in(file):
    return [_machine_pid(*line.split()) for line in file.read_text().splitlines()]


def descendants_with(*words):
    """Those of this process that have all the words in their command. Others may end meanwhile."""
    found = []
    for process in with_descendants([psutil.Process()])[1:]:
        with contextlib.suppress(*GONE):
            if set(words) <= set(process.cmdline()):
                found.append(process)
    return found


@functools.cache
def _machine_pid(namespace, inner_pid, started):
    for pid in reversed(psutil.pids()):
        folder = Path(f"/proc/{pid}")
        with contextlib.suppress(OSError):
            if (
                str((folder / "ns/pid").readlink()) == namespace
                and (folder / "status").read_text().partition("\nNSpgid")[0].split()[-1] == inner_pid
                and (folder / "stat").read_text().rpartition(")")[2].split()[19] == started
            ):
                return pid
    return ENDED
