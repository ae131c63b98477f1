"""Stands in a job's process group where there is no `SignalWatch`, and tells of an outsider's signal to it.

The job's shell runs this text before its command, with three arguments: the shell's id, the id of the process
from which the whole job descends, and a descriptor on which to tell. It ends when that shell does.
"""

import _thread
import ctypes
import os
import select
import signal
import sys

REQUESTS_TO_END = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT}
# The kernel hands it over after any of those.
SHELL_HAS_ENDED = signal.SIGRTMIN
SENT_BY_KILL = 0
# This call exists from Linux 5.3 on, with the same number on every processor.
PIDFD_OPEN = 434


def is_outsider(process: int, ancestor: int) -> bool:
    """A sender outside this process namespace has the id 0. One that has gone may have been the job's."""
    while process not in (0, ancestor):
        try:
            with open(f"/proc/{process}/stat", "rb") as stat:  # noqa: PTH123
                parent = int(stat.read().rpartition(b")")[2].split()[1])
        except OSError:
            return False
        # That is how a process looks while it is being reaped.
        if parent == 0 and process != 1:
            return False
        process = parent
    return process == 0


def main(shell: int, ancestor: int, report: int) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    its_end = ctypes.CDLL(None).syscall(PIDFD_OPEN, shell, 0)
    if its_end < 0:
        return
    # The shell goes on once this process has gone and its output is closed, and so has no strange child.
    if os.fork():
        return
    os.closerange(0, 3)

    def await_its_end() -> None:
        select.select([its_end], [], [])
        os.kill(os.getpid(), SHELL_HAS_ENDED)

    _thread.start_new_thread(await_its_end, ())
    while (got := signal.sigwaitinfo({*REQUESTS_TO_END, SHELL_HAS_ENDED})).si_signo != SHELL_HAS_ENDED:
        if got.si_code == SENT_BY_KILL and is_outsider(got.si_pid, ancestor):
            os.write(report, b"told")
            break


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
    os._exit(0)
