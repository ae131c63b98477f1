"""Traces a job's processes, since the kernel tells only a tracer who has signalled them.

A job that is told to end may exit with status 0, though it has not run all its tests. System calls are not
traced. A traced thread is woken even by a signal that it ignores, so one that has children is traced only if
it catches SIGCHLD. The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import errno
import os
import signal
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from tollgate.worker.sandbox.caching_tools import CachingTools
from tollgate.worker.sandbox.signal_watch import REQUESTS_TO_END

_READ_REGISTER, _WRITE_REGISTER = 3, 6
_CONTINUE, _DETACH, _GET_MESSAGE, _GET_SIGNAL = 7, 17, 0x4201, 0x4202
_SEIZE, _INTERRUPT = 0x4206, 0x4207
# The requests with which a job's own debugger begins.
TRACE_ME = 0
ATTACHING = (TRACE_ME, 16, _SEIZE)
_FORKS, _BIRTHS, _EXEC, _STOP = (1, 2), (1, 2, 3), 4, 128
_OPTIONS = sum(1 << event for event in (*_BIRTHS, _EXEC))
# The codes of `kill`, `sigqueue` and `tgkill`.
_SENT_BY_A_PROCESS = (0, -1, -6)
_RELEASE_SECONDS = 5.0
# On x86-64: where a call's result and number are, and the calls that the kernel never makes again by itself.
_HAS_REGISTERS = os.uname().machine == "x86_64"
_RESULT, _CALL = 80, 120
_WAITS, _EPOLL_WAITS = (0, 1, 19, 20, *range(42, 48), 65, 128, 220, 288, 299, 307), (232, 281, 441)
_RESTART_UNLESS_HANDLED = -514
_libc = ctypes.CDLL(None)
_libc.ptrace.restype = ctypes.c_long


class Tracer:
    """Use it from one thread, which must wait for its children through `wait` alone."""

    def __init__(self, tools: CachingTools, processes: Callable[[], Iterable[int]]) -> None:
        """`processes` lists the job's."""
        self.is_tracing = self.was_told_to_end = self.may_have_been_told = False
        self._tools, self._processes = tools, processes
        self._has_let_go = self._has_debugger = False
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
            number = self._note(thread, status)
            if _would_be_disturbed(thread, status):
                self._let_go(thread, number)
            else:
                _ptrace(_CONTINUE, thread, number)
        else:
            self._traced.discard(thread)
        return thread, status

    def catch_up(self) -> None:
        """Traces what was let go or born since, if it catches a request to end and would not be disturbed."""
        for process in self._processes() if self._has_let_go and not self._has_debugger else ():
            with contextlib.suppress(OSError, IndexError):
                # The sandbox's own processes are not the job's.
                if _ids_of(process)[self._depth - 1] != 1 and catches(process, *REQUESTS_TO_END):
                    self._seize(process)

    def _seize(self, process: int) -> None:
        self._tools.note(process)
        for thread in (int(task.name) for task in Path(f"/proc/{process}/task").iterdir()):
            is_free = _status(thread, b"TracerPid") == [b"0"] and _status(thread, b"State")[0] != b"T"
            if is_free and not _ignores_its_children(thread) and _ptrace(_SEIZE, thread, _OPTIONS):
                self._traced.add(thread)
                self._members.add(thread)

    def _let_go(self, thread: int, number: int) -> None:
        _ptrace(_DETACH, thread, number)
        self._traced.discard(thread)
        self._has_let_go = True
        self._tools.may_be_any()

    def interrupt(self, caller: int, request: int, target: int) -> list[int]:
        """Returns the threads that this `ptrace` call wants, for `release`. A thread has only one tracer."""
        self._has_debugger = True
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
                        self._let_go(thread, self._note(thread, found.si_status << 8))
                    return
                time.sleep(0.0002)

    def _note(self, thread: int, status: int) -> int:
        """Returns the signal that the thread was about to get, or 0."""
        number, event = os.WSTOPSIG(status), status >> 16
        if event == _EXEC:
            self._tools.note(thread)
        elif event in _BIRTHS and _ptrace(_GET_MESSAGE, thread, ctypes.addressof(born := ctypes.c_ulong())):
            self._traced.add(born.value)
        # The second is how SIGCONT wakes each thread.
        elif not event or (event, number) == (_STOP, signal.SIGTRAP):
            _resume_wait(thread)
            if number in REQUESTS_TO_END:
                with contextlib.suppress(OSError):
                    self._note_sender(thread)
        return 0 if event else number

    def _note_sender(self, thread: int) -> None:
        facts = (ctypes.c_int * 32)()
        if not _ptrace(_GET_SIGNAL, thread, ctypes.addressof(facts)) or facts[2] not in _SENT_BY_A_PROCESS:
            return
        sender, depth = int(facts[4]), len(_ids_of(thread))
        if depth == len(_ids_of(os.getpid())):
            is_own = sender in self._members or sender in self._processes()
            # One that has gone may have been an untraced process of the job.
            is_sure = not self._has_let_go or Path(f"/proc/{sender}").exists()
        else:
            # An outsider has no id in the sandbox. In a namespace of the job's own making, nor has the job.
            is_own, is_sure = sender != 0, depth == self._depth
        if not is_own:
            self.may_have_been_told = True
            self.was_told_to_end |= is_sure


def catches(thread: int, *numbers: int) -> bool:
    """Whether it has a handler for any of these signals."""
    with contextlib.suppress(OSError, IndexError):
        caught = int(_status(thread, b"SigCgt")[0], 16)
        return any(caught >> (number - 1) & 1 for number in numbers)
    return False


def _would_be_disturbed(thread: int, status: int) -> bool:
    number, event = os.WSTOPSIG(status), status >> 16
    if event in (*_FORKS, _EXEC):
        return _ignores_its_children(thread)
    # A suspended process would show as traced, and not as stopped.
    return number != signal.SIGTRAP if event == _STOP else number == signal.SIGSTOP


def _ignores_its_children(thread: int) -> bool:
    with contextlib.suppress(OSError):
        if not Path(f"/proc/{thread}/task/{thread}/children").read_bytes():
            return False
    return not catches(thread, signal.SIGCHLD)


def _resume_wait(thread: int) -> None:
    """Has a call made again that failed only because tracing let an ignored signal through."""
    if not _HAS_REGISTERS or _register(thread, _RESULT) != -errno.EINTR:
        return
    call = _register(thread, _CALL)
    # The timeout starts again. An event loop that expects signals does better, and keeps its deadline.
    if call in _WAITS or (call in _EPOLL_WAITS and not catches(thread, *REQUESTS_TO_END)):
        _ptrace(_WRITE_REGISTER, thread, _RESTART_UNLESS_HANDLED, _RESULT)


def _register(thread: int, place: int) -> int:
    return int(_libc.ptrace(_READ_REGISTER, thread, ctypes.c_void_p(place), None))


def _ids_of(thread: int) -> list[int]:
    """One for each process namespace, from the outermost."""
    return list(map(int, _status(thread, b"NSpid")))


def _status(thread: int, key: bytes) -> list[bytes]:
    text = Path(f"/proc/{thread}/status").read_bytes()
    return text.partition(b"\n%s:" % key)[2].partition(b"\n")[0].split()


def _ptrace(request: int, thread: int, data: int = 0, place: int = 0) -> bool:
    return not _libc.ptrace(request, thread, ctypes.c_void_p(place), ctypes.c_void_p(data))
