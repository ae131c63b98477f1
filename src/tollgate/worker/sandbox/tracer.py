"""Traces a job's processes, since the kernel tells only a tracer who has signalled them.

A job that is told to end may exit with status 0, though it has not run all its tests. System calls are not
traced. The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import os
import signal
import time
from pathlib import Path

from tollgate.worker.sandbox.caching_tools import CachingTools

_CONTINUE, _DETACH, _GET_MESSAGE, _GET_SIGNAL = 7, 17, 0x4201, 0x4202
_SEIZE, _INTERRUPT, _LISTEN = 0x4206, 0x4207, 0x4208
# The requests with which a job's own debugger begins.
TRACE_ME = 0
ATTACHING = (TRACE_ME, 16, _SEIZE)
_BIRTHS, _EXEC, _STOP = (1, 2, 3), 4, 128
_OPTIONS = sum(1 << event for event in (*_BIRTHS, _EXEC))
_REQUESTS_TO_END = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
# The codes of `kill`, `sigqueue` and `tgkill`.
_SENT_BY_A_PROCESS = (0, -1, -6)
_RELEASE_SECONDS = 5.0
_libc = ctypes.CDLL(None)


class Tracer:
    """Use it from one thread, which must wait for its children through `wait` alone."""

    def __init__(self, tools: CachingTools) -> None:
        self.is_tracing = self.was_told_to_end = False
        self._tools = tools
        # The ids of the job's threads: those that are traced now, and all that it has had.
        self._traced: set[int] = set()
        self._members: set[int] = set()
        self._depth = 0

    def begin(self, shell: int) -> None:
        """The shell must not have started the job yet. The machine may forbid tracing."""
        with contextlib.suppress(OSError):
            self._depth = len(_ids_of(shell))
            self.is_tracing = _ptrace(_SEIZE, shell, _OPTIONS)
        if self.is_tracing:
            self._traced, self._members = {shell}, {shell}

    def wait(self) -> tuple[int, int]:
        """Like `waitpid` for any child, without waiting. A thread that has stopped is made to go on."""
        thread, status = os.waitpid(-1, os.WNOHANG)
        if thread and os.WIFSTOPPED(status):
            self._traced.add(thread)
            self._members.add(thread)
            is_job_control = status >> 16 == _STOP and os.WSTOPSIG(status) != signal.SIGTRAP
            _ptrace(_LISTEN if is_job_control else _CONTINUE, thread, self._note(thread, status))
        else:
            self._traced.discard(thread)
        return thread, status

    def interrupt(self, caller: int, request: int, target: int) -> list[int]:
        """Returns the threads that this `ptrace` call wants, for `release`. A thread has only one tracer."""
        wanted = [caller] if request == TRACE_ME else []
        level = len(_ids_of(caller)) - 1
        for thread in () if wanted else self._traced:
            with contextlib.suppress(OSError, IndexError):
                wanted += [thread] * (_ids_of(thread)[level] == target)
        return [thread for thread in wanted if _ptrace(_INTERRUPT, thread)]

    def release(self, thread: int) -> None:
        deadline = time.monotonic() + _RELEASE_SECONDS
        with contextlib.suppress(ChildProcessError):
            while time.monotonic() < deadline:
                # Its end is left for `wait`.
                if found := os.waitid(os.P_PID, thread, os.WEXITED | os.WSTOPPED | os.WNOHANG | os.WNOWAIT):
                    if found.si_code == os.CLD_TRAPPED:
                        _ptrace(_DETACH, thread, self._note(thread, found.si_status << 8))
                        self._traced.discard(thread)
                    return
                time.sleep(0.0002)

    def _note(self, thread: int, status: int) -> int:
        """Returns the signal that the thread was about to get, or 0."""
        number, event = os.WSTOPSIG(status), status >> 16
        if event == _EXEC:
            self._tools.note(thread)
        elif event in _BIRTHS and _ptrace(_GET_MESSAGE, thread, ctypes.addressof(born := ctypes.c_ulong())):
            self._traced.add(born.value)
        elif not event and number in _REQUESTS_TO_END:
            with contextlib.suppress(OSError):
                self.was_told_to_end |= self._is_from_outside(thread)
        return 0 if event else number

    def _is_from_outside(self, thread: int) -> bool:
        facts = (ctypes.c_int * 32)()
        if not _ptrace(_GET_SIGNAL, thread, ctypes.addressof(facts)) or facts[2] not in _SENT_BY_A_PROCESS:
            return False
        sender, depth = int(facts[4]), len(_ids_of(thread))
        if depth == len(_ids_of(os.getpid())):
            return sender not in self._members
        # An outsider has no id in the sandbox. In a namespace of the job's own making, nor has the job.
        return sender == 0 and depth == self._depth


def _ids_of(thread: int) -> list[int]:
    """One for each process namespace, from the outermost."""
    line = Path(f"/proc/{thread}/status").read_bytes().partition(b"\nNSpid:")[2].partition(b"\n")[0]
    return list(map(int, line.split()))


def _ptrace(request: int, thread: int, data: int = 0) -> bool:
    return not _libc.ptrace(request, thread, None, ctypes.c_void_p(data))
