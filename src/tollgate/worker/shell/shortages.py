"""Tells whether the machine was short of memory or processes while a job ran. `room` does so for disks."""

import contextlib
import os
import re
import resource
from collections.abc import Iterator
from pathlib import Path

import psutil

KERNEL_COUNTERS = Path("/proc/vmstat")
CONTROL_GROUPS = Path("/sys/fs/cgroup")
# The kernel counts no refusal that an account's limit causes, nor any of memory. These are the words of
# shells, the C library, Python, Java, Go and Rust for those.
_COMPLAINTS = (
    *(b"annot fork", b"fork: retry", b"Resource temporarily unavailable", b"Cannot allocate memory"),
    *(b"can't start new thread", b"native thread", b"create new OS thread", b"failed to spawn thread"),
)


class ShortageWatch:
    """Make it before the job starts. `account` is the id of the user that the job runs as."""

    def __init__(self, account: int) -> None:
        self._account = account
        self._memory_kills, self._refused_forks = _memory_kills(), _refused_forks()
        self._last_output, self._has_complained = b"", False

    def printed(self, data: bytes) -> None:
        text = self._last_output + data
        self._has_complained = self._has_complained or any(each in text for each in _COMPLAINTS)
        self._last_output = text[-max(map(len, _COMPLAINTS)) :]

    def ran_out_of_memory(self) -> bool:
        return _memory_kills() > self._memory_kills

    def may_have_been_refused(self) -> bool:
        """Whether it may have been refused a process or memory. Call it once the job has ended."""
        if self._has_complained or _refused_forks() > self._refused_forks:
            return True
        # A job may hide why it failed. The account's limit does not bind root.
        return self._account != 0 and _holds_most_of_its_processes(self._account)


def _holds_most_of_its_processes(account: int) -> bool:
    """The limit counts threads too."""
    if (limit := resource.getrlimit(resource.RLIMIT_NPROC)[0]) == resource.RLIM_INFINITY:
        return False
    processes = (each.info for each in psutil.process_iter(["uids", "num_threads"]))
    own = (each for each in processes if each["uids"] and each["uids"].real == account)
    return bool(sum(each["num_threads"] or 0 for each in own) > limit / 2)


def _memory_kills() -> int:
    """How many processes the kernel has killed for want of memory."""
    return _count(KERNEL_COUNTERS, "oom_kill")


def _refused_forks() -> int:
    """How often a limit such as systemd's `TasksMax` has refused a process to this worker or its jobs."""
    return sum(_count(group / "pids.events", "max") for group in _own_control_groups())


def _own_control_groups() -> Iterator[Path]:
    for line in os.fsdecode(Path("/proc/self/cgroup").read_bytes()).splitlines():
        _, controller, group = line.split(":", 2)
        if controller in ("", "pids"):
            yield from (
                CONTROL_GROUPS / controller / each.relative_to("/")
                for each in (Path(group), *Path(group).parents)
            )


def _count(file: Path, name: str) -> int:
    # A service's own /proc may leave the file out, and a group may have no limit.
    with contextlib.suppress(OSError):
        return sum(map(int, re.findall(rf"(?m)^{name} (\d+)", file.read_text())))
    return 0
