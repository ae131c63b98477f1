"""Stands between a worker and its job, so that no process of the job outlives either.

It is run as a script, and imports nothing but the standard library: `keeper.py LEASE USER COMMAND`. The
worker writes to its standard input now and then. The job is killed when that pipe closes, as it does
however the worker dies, or when it stays silent for LEASE seconds. As a subreaper, the keeper also
inherits the daemons that a job leaves behind.
"""

import contextlib
import ctypes
import os
import pwd
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

# Exit statuses. Any other means that the job was not run to its end.
PASSED = 0
FAILED = 3
INTERRUPTED = 4
PR_SET_CHILD_SUBREAPER = 36
GROUP_SECONDS = 1.0


def start(user: str, command: str) -> subprocess.Popen[bytes]:
    account = pwd.getpwnam(user) if user else None
    if account:
        os.environ.update(HOME=account.pw_dir, USER=user, LOGNAME=user)
    return subprocess.Popen(
        ["/bin/sh", "-c", command],
        stdin=subprocess.DEVNULL,
        start_new_session=True,
        user=account.pw_uid if account else None,
        group=account.pw_gid if account else None,
        extra_groups=os.getgrouplist(user, account.pw_gid) if account else None,
    )


def watch(job: int, signals: int, lease_seconds: float) -> int:
    deadline = time.monotonic() + lease_seconds
    while True:
        ready, _, _ = select.select([0, signals], [], [], max(deadline - time.monotonic(), 0))
        if not ready or (signals in ready and set(os.read(signals, 4096)) != {signal.SIGCHLD}):
            return INTERRUPTED
        if 0 in ready:
            if not os.read(0, 4096):
                return INTERRUPTED
            deadline = time.monotonic() + lease_seconds
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            if child[0] == job:
                return PASSED if child[1] == 0 else FAILED


def children() -> list[int]:
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                found.append(int(stat.parent.name))
    return found


def kill_all(job: int) -> None:
    """Each child that dies hands its own children up to the keeper, until there are none."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(job, signal.SIGKILL)
    # Most jobs are only that group. Waiting for it spares a scan of every process on the machine.
    deadline = time.monotonic() + GROUP_SECONDS
    with contextlib.suppress(ChildProcessError):
        while time.monotonic() < deadline:
            if not os.waitpid(-job, os.WNOHANG)[0]:
                time.sleep(0.002)
    with contextlib.suppress(ChildProcessError):
        while True:
            time.sleep(0.002)
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
            for child in children():
                os.kill(child, signal.SIGKILL)


def main(lease_seconds: str, user: str, command: str) -> int:
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError("this kernel has no subreapers")
    signals, wakeup = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(wakeup)
    for number in (signal.SIGCHLD, signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    job = start(user, command)
    try:
        return watch(job.pid, signals, float(lease_seconds))
    finally:
        kill_all(job.pid)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
