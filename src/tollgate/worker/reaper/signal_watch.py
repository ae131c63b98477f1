"""Has the kernel note that an outsider told a job's process to end. That takes CAP_BPF and CAP_PERFMON.

It disturbs no process, and sees a signal however it is read. The job is all that descends from this process.
Four BPF programs share two tables:

- `members` holds the job's threads, by their addresses in the kernel.
- `senders` holds the ids of the processes that have signalled one of those.

A program learns a thread's address from its tracepoint, but the id of the running thread alone. The two meet
only when a thread exits. So every sender is a suspect, until it exits as a member.
"""

import contextlib
import ctypes
import os
import signal
import struct
from collections.abc import Callable
from pathlib import Path

from tollgate.worker.reaper.mounter import libc

REQUESTS_TO_END = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_BPF = {"x86_64": 321, "aarch64": 280}.get(os.uname().machine)
_NEW_TABLE, _READ_ROW, _DELETE_ROW, _NEXT_KEY, _LOAD_PROGRAM, _ATTACH = 0, 1, 3, 4, 5, 17
_RECENT_KEYS, _RAW_TRACEPOINT = 9, 17
_MOST_THREADS = 2**15
# The values in `senders`. An outsider that has exited is kept under an id that no later process can get.
_SUSPECT, _OWN = 1, 2
_NO_PROCESS = 0
# The kernel's helpers. Each takes its arguments from register 1 on, and leaves its result in register 0.
_GET, _PUT, _DELETE, _IDS, _IDS_IN_NAMESPACE = 1, 2, 3, 14, 120
_ANY, _ONLY_IF_NEW = 0, 1
_SET, _COPY, _COPY_LOW_HALF, _ADD, _SHIFT_RIGHT, _SET_WIDE = 0xB7, 0xBF, 0xBC, 0x07, 0x77, 0x18
_LOAD, _LOAD_HALF, _STORE, _STORE_NUMBER = 0x79, 0x61, 0x7B, 0x7A
_JUMP, _IF_EQUAL, _IF_NOT_EQUAL, _CALL, _EXIT = 0x05, 0x15, 0x55, 0x85, 0x95
_IF_ABOVE_REGISTER, _IF_BELOW_REGISTER = 0x2D, 0xAD
_A_TABLE = 1
# Registers that outlast a call: the tracepoint's arguments, a spare one, and the stack.
_ARGUMENTS, _KEPT, _STACK = 6, 7, 10
# Places on the stack.
_KEY, _VALUE = -8, -16
# This stands in for the length of a jump to the end, which `_compile` works out.
_TO_THE_END = 2**15 - 1
# Where the tracepoints have their arguments: those of an exit, a fork and a signal.
_THREAD = 0
_PARENT, _CHILD = 0, 8
_NUMBER, _FACTS, _TARGET, _RESULT = 0, 8, 16, 32
_IGNORED = 1
# Far more than a system call takes of the kernel's stack on its way to a tracepoint.
_CALL_BYTES = 8192

# An operation, its target and source registers, an offset and a number.
_Code = list[tuple[int, int, int, int, int]]


class SignalWatch:
    """Watches one job after another. It lasts as long as the process, since attaching waits for every CPU."""

    def __init__(self) -> None:
        self._senders: int | None = None
        with contextlib.suppress(OSError), contextlib.ExitStack() as unless_attached:
            senders, programs = _load(unless_attached)
            for tracepoint, program in programs.items():
                name = ctypes.create_string_buffer(tracepoint)
                unless_attached.callback(
                    os.close, _bpf(_ATTACH, struct.pack("QI", ctypes.addressof(name), program))
                )
            unless_attached.pop_all()
            self._senders = senders

    @property
    def is_available(self) -> bool:
        return self._senders is not None

    def end(self) -> bool:
        """Returns whether the job was told to end, and forgets it. No process of it may be left."""
        if self._senders is None:
            return False
        key, value, was_told = ctypes.c_uint64(), ctypes.c_uint64(), False
        while _on_row(_NEXT_KEY, self._senders, None, key):
            if _on_row(_READ_ROW, self._senders, key, value) and value.value == _SUSPECT:
                was_told = True
            _on_row(_DELETE_ROW, self._senders, key, None)
        return was_told


def why_signals_go_unseen() -> str | None:
    """A sentence for the operator, or None if this process could have a `SignalWatch`."""
    try:
        with contextlib.ExitStack() as descriptors:
            _load(descriptors)
    except OSError as error:
        return (
            f"the kernel won't report signals here ({error.strerror}), so a job that exits with status 0 when"
            " one of its processes is told to end can pass. Give the worker CAP_BPF and CAP_PERFMON, as root"
            " has, or have the job exit with another status. See docs/operate/job-runtime.md#signals"
        )
    return None


def _load(descriptors: contextlib.ExitStack) -> tuple[int, dict[bytes, int]]:
    """Returns the table of senders, and a program for each tracepoint."""

    def opened(command: int, request: bytes) -> int:
        descriptors.callback(os.close, descriptor := _bpf(command, request))
        return descriptor

    members, senders = (
        opened(_NEW_TABLE, struct.pack("4I", _RECENT_KEYS, 8, 8, _MOST_THREADS)) for _ in range(2)
    )
    sources = {
        b"sched_process_free": _on_free(members, senders),
        b"sched_process_exit": _on_exit(members, senders),
        b"sched_process_fork": _on_fork(members),
        b"signal_generate": _on_signal(members, senders),
    }
    return senders, {tracepoint: _compile(code, opened) for tracepoint, code in sources.items()}


def _on_fork(members: int) -> _Code:
    if_ours = [*_ask_whether_this_process_runs(), (_IF_NOT_EQUAL, 0, 0, _TO_THE_END, 0)]
    return [
        # The kernel does not report every thread that it frees, so a former member may have had this address.
        *_key_from(_CHILD),
        *_call(_DELETE, members),
        *_key_from(_PARENT),
        *_call(_GET, members),
        (_IF_NOT_EQUAL, 0, 0, len(if_ours), 0),
        *if_ours,
        *_key_from(_CHILD),
        *_put(members, _NO_PROCESS, _ANY),
    ]


def _on_signal(members: int, senders: int) -> _Code:
    return [
        *_if_request(),
        *_key_from(_TARGET),
        *_call(_GET, members),
        (_IF_EQUAL, 0, 0, _TO_THE_END, 0),
        *_ask_whether_this_process_runs(),
        (_IF_EQUAL, 0, 0, _TO_THE_END, 0),
        *_key_from_running_process(),
        # A member that is exiting may still signal its children, and stays cleared.
        *_put(senders, _SUSPECT, _ONLY_IF_NEW),
    ]


def _on_exit(members: int, senders: int) -> _Code:
    as_member = [
        # Its row in `members` gets its id, for `_on_free`.
        (_CALL, 0, 0, 0, _IDS),
        (_COPY_LOW_HALF, 0, 0, 0, 0),
        (_STORE, _KEPT, 0, 0, 0),
        *_key_from_running_process(),
        *_put(senders, _OWN, _ANY),
        (_JUMP, 0, 0, _TO_THE_END, 0),
    ]
    as_outsider = [
        *_key_from_running_process(),
        *_call(_GET, senders),
        (_IF_EQUAL, 0, 0, _TO_THE_END, 0),
        (_LOAD, 0, 0, 0, 0),
        (_IF_NOT_EQUAL, 0, 0, _TO_THE_END, _SUSPECT),
        (_STORE_NUMBER, _STACK, 0, _KEY, _NO_PROCESS),
        *_put(senders, _SUSPECT, _ANY),
    ]
    return [
        *_key_from(_THREAD),
        *_call(_GET, members),
        (_COPY, _KEPT, 0, 0, 0),
        (_IF_EQUAL, _KEPT, 0, len(as_member), 0),
        *as_member,
        *as_outsider,
    ]


def _on_free(members: int, senders: int) -> _Code:
    """An outsider may get the thread's address and its id next."""
    return [
        *_key_from(_THREAD),
        *_call(_GET, members),
        (_IF_EQUAL, 0, 0, _TO_THE_END, 0),
        (_LOAD, _KEPT, 0, 0, 0),
        *_call(_DELETE, members),
        (_IF_EQUAL, _KEPT, 0, _TO_THE_END, _NO_PROCESS),
        (_STORE, _STACK, _KEPT, _KEY, 0),
        *_call(_DELETE, senders),
    ]


def _if_request() -> _Code:
    """Goes on only for a request to end that a process has sent, and that its target does not ignore."""
    count = len(REQUESTS_TO_END)
    return [
        (_LOAD, 2, _ARGUMENTS, _NUMBER, 0),
        *((_IF_EQUAL, 2, 0, count - at, number) for at, number in enumerate(REQUESTS_TO_END)),
        (_JUMP, 0, 0, _TO_THE_END, 0),
        (_LOAD, 2, _ARGUMENTS, _FACTS, 0),
        # A timer fires amid any process. A sender's facts, if any, are on the stack like these arguments.
        (_IF_EQUAL, 2, 0, 3, 0),
        (_IF_BELOW_REGISTER, 2, _ARGUMENTS, _TO_THE_END, 0),
        (_ADD, 2, 0, 0, -_CALL_BYTES),
        (_IF_ABOVE_REGISTER, 2, _ARGUMENTS, _TO_THE_END, 0),
        (_LOAD, 2, _ARGUMENTS, _RESULT, 0),
        (_IF_EQUAL, 2, 0, _TO_THE_END, _IGNORED),
    ]


def _ask_whether_this_process_runs() -> _Code:
    """Gives 0 if it does. In a container, this process knows only its id there."""
    namespace = Path("/proc/self/ns/pid").stat()
    device = os.major(namespace.st_dev) << 20 | os.minor(namespace.st_dev)
    return [
        *_set_wide(1, device),
        *_set_wide(2, namespace.st_ino),
        *_point(3, _VALUE),
        (_SET, 4, 0, 0, 8),
        # It leaves the thread's id and then the process's, or zeros for one in another namespace.
        (_CALL, 0, 0, 0, _IDS_IN_NAMESPACE),
        (_LOAD_HALF, 0, _STACK, _VALUE + 4, 0),
        (_ADD, 0, 0, 0, -os.getpid()),
    ]


def _key_from(argument: int) -> _Code:
    return [(_LOAD, 2, _ARGUMENTS, argument, 0), (_STORE, _STACK, 2, _KEY, 0)]


def _key_from_running_process() -> _Code:
    return [(_CALL, 0, 0, 0, _IDS), (_SHIFT_RIGHT, 0, 0, 0, 32), (_STORE, _STACK, 0, _KEY, 0)]


def _call(helper: int, table: int) -> _Code:
    return [*_set_wide(1, table, _A_TABLE), *_point(2, _KEY), (_CALL, 0, 0, 0, helper)]


def _put(table: int, value: int, when: int) -> _Code:
    arguments = [(_STORE_NUMBER, _STACK, 0, _VALUE, value), *_point(3, _VALUE), (_SET, 4, 0, 0, when)]
    return [*arguments, *_call(_PUT, table)]


def _point(register: int, place: int) -> _Code:
    return [(_COPY, register, _STACK, 0, 0), (_ADD, register, 0, 0, place)]


def _set_wide(register: int, number: int, kind: int = 0) -> _Code:
    return [(_SET_WIDE, register, kind, 0, number), (0, 0, 0, 0, number >> 32)]


def _compile(body: _Code, opened: Callable[[int, bytes], int]) -> int:
    code = [(_COPY, _ARGUMENTS, 1, 0, 0), *body]
    whole = [*code, (_SET, 0, 0, 0, 0), (_EXIT, 0, 0, 0, 0)]
    packed = b""
    for at, (operation, target, source, offset, number) in enumerate(whole):
        length = len(code) - at - 1 if offset == _TO_THE_END else offset
        packed += struct.pack("BBhI", operation, source << 4 | target, length, number % 2**32)
    buffers = [ctypes.create_string_buffer(each) for each in (packed, b"")]
    text, licence = map(ctypes.addressof, buffers)
    return opened(_LOAD_PROGRAM, struct.pack("IIQQ", _RAW_TRACEPOINT, len(whole), text, licence))


def _on_row(command: int, table: int, *words: ctypes.c_uint64 | None) -> bool:
    """Returns False if there is no such row."""
    try:
        _bpf(command, struct.pack("IQQ", table, *(0 if w is None else ctypes.addressof(w) for w in words)))
    except FileNotFoundError:
        return False
    return True


def _bpf(command: int, request: bytes) -> int:
    if not _BPF:
        raise OSError(0, "unknown processor")
    if (result := int(libc.syscall(_BPF, command, request, len(request)))) < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return result
