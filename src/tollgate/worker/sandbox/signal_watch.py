"""Has the kernel note that an outsider told a job's process to end. Only root may ask for that.

Unlike the tracer, it disturbs no process, and sees a signal however it is read. Three BPF programs share a
table of the threads that were signalled from outside the job's process namespace. If one of them ends inside
it, the job was told.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import os
import signal
import struct
from pathlib import Path

REQUESTS_TO_END = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_BPF = {"x86_64": 321, "aarch64": 280}.get(os.uname().machine)
_NEW_TABLE, _READ_TABLE, _WRITE_TABLE, _LOAD_PROGRAM, _ATTACH = 0, 1, 2, 5, 17
_ARRAY, _RECENT_KEYS, _RAW_TRACEPOINT = 2, 9, 17
_MOST_THREADS = 8192
_THE_TABLE, _ITS_ROW = 1, 2
# Places in the job's row. The first two name its namespace.
_DEVICE, _INODE, _WAS_TOLD = 0, 8, 16
_ROW_WORDS = 3
# The kernel's helpers. Each takes its arguments from register 1 on, and leaves its result in register 0.
_PUT, _DELETE, _IDS_IN_NAMESPACE = 2, 3, 120
_SET, _COPY, _ADD, _LOAD, _STORE, _STORE_NUMBER, _SET_WIDE = 0xB7, 0xBF, 0x07, 0x79, 0x7B, 0x7A, 0x18
_JUMP, _IF_EQUAL, _IF_NOT_EQUAL, _CALL, _EXIT = 0x05, 0x15, 0x55, 0x85, 0x95
_IF_ABOVE_REGISTER, _IF_BELOW_REGISTER = 0x2D, 0xAD
# The register that points to the stack, and the places there.
_STACK, _KEY, _VALUE = 10, -8, -16
# In place of a jump's length.
_TO_THE_END = 2**15 - 1
# Where `signal_generate` has its arguments.
_NUMBER, _FACTS, _TARGET, _RESULT = 0, 8, 16, 32
_IGNORED = 1
# Far more than a system call takes of the kernel's stack on its way to a tracepoint.
_CALL_BYTES = 8192
_libc = ctypes.CDLL(None, use_errno=True)

# An operation, its target and source registers, an offset and a number.
_Code = list[tuple[int, int, int, int, int]]


class SignalWatch:
    """For one job after another. It lasts as long as the process, since attaching waits for every CPU."""

    def __init__(self) -> None:
        self._job: int | None = None
        self._has_tried = False

    def begin(self, shell: int) -> None:
        """The shell must be in a process namespace of the job's own. The machine may forbid this."""
        with contextlib.suppress(OSError):
            if not self._has_tried:
                self._has_tried = True
                self._job = _attach_programs()
            namespace = Path(f"/proc/{shell}/ns/pid").stat()
            device = os.major(namespace.st_dev) << 20 | os.minor(namespace.st_dev)
            self._exchange(_WRITE_TABLE, device, namespace.st_ino)

    def end(self) -> bool:
        """Returns whether the job was told to end. No process of it may be left."""
        was_told = self._exchange(_READ_TABLE)
        self._exchange(_WRITE_TABLE)
        return was_told

    def _exchange(self, command: int, *namespace: int) -> bool:
        key, row = ctypes.c_uint32(), (ctypes.c_uint64 * _ROW_WORDS)(*namespace)
        if self._job is not None:
            _bpf(command, struct.pack("IQQ", self._job, *map(ctypes.addressof, (key, row))))
        return bool(row[_WAS_TOLD // 8])


def _attach_programs() -> int:
    """Returns the table whose one row is the job's."""
    told = _bpf(_NEW_TABLE, struct.pack("4I", _RECENT_KEYS, 8, 8, _MOST_THREADS))
    job = _bpf(_NEW_TABLE, struct.pack("4I", _ARRAY, 4, 8 * _ROW_WORDS, 1))
    end_unless_0 = (_IF_NOT_EQUAL, 0, 0, _TO_THE_END, 0)
    forget = [*_key_from(0), *_with_key(told), (_CALL, 0, 0, 0, _DELETE)]
    say_yes = [*_refer(1, _ITS_ROW, job), (_STORE_NUMBER, 1, 0, _WAS_TOLD, 1)]
    # A new thread may get the address of one that was signalled after its end.
    _attach(b"task_newtask", forget)
    _attach(b"sched_process_exit", [*forget, end_unless_0, *_is_inside(job), end_unless_0, *say_yes])
    # A namespace that the job has made counts as outside too. By number, it looks like a container's host.
    if_outsider = [*_is_inside(job), (_IF_EQUAL, 0, 0, _TO_THE_END, 0)]
    _attach(b"signal_generate", [*_if_request(), *_key_from(_TARGET), *if_outsider, *_put(told)])
    return job


def _attach(tracepoint: bytes, code: _Code) -> None:
    whole = [*code, (_SET, 0, 0, 0, 0), (_EXIT, 0, 0, 0, 0)]
    packed = b""
    for at, (operation, target, source, offset, number) in enumerate(whole):
        length = len(code) - at - 1 if offset == _TO_THE_END else offset
        packed += struct.pack("BBhI", operation, source << 4 | target, length, number % 2**32)
    buffers = [ctypes.create_string_buffer(each) for each in (packed, b"", tracepoint)]
    text, licence, name = map(ctypes.addressof, buffers)
    program = _bpf(_LOAD_PROGRAM, struct.pack("IIQQ", _RAW_TRACEPOINT, len(whole), text, licence))
    _bpf(_ATTACH, struct.pack("QI", name, program))


def _if_request() -> _Code:
    """Goes on only for a request to end that a process has sent, and that its target does not ignore."""
    count = len(REQUESTS_TO_END)
    return [
        (_LOAD, 2, 1, _NUMBER, 0),
        *((_IF_EQUAL, 2, 0, count - at, number) for at, number in enumerate(REQUESTS_TO_END)),
        (_JUMP, 0, 0, _TO_THE_END, 0),
        (_LOAD, 2, 1, _FACTS, 0),
        # A timer fires amid any process. A sender's facts, if any, are on the stack like these arguments.
        (_IF_EQUAL, 2, 0, 3, 0),
        (_IF_BELOW_REGISTER, 2, 1, _TO_THE_END, 0),
        (_ADD, 2, 0, 0, -_CALL_BYTES),
        (_IF_ABOVE_REGISTER, 2, 1, _TO_THE_END, 0),
        (_LOAD, 2, 1, _RESULT, 0),
        (_IF_EQUAL, 2, 0, _TO_THE_END, _IGNORED),
    ]


def _is_inside(job: int) -> _Code:
    """Gives 0 if the running thread is."""
    namespace = [*_refer(1, _ITS_ROW, job), (_LOAD, 2, 1, _INODE, 0), (_LOAD, 1, 1, _DEVICE, 0)]
    return [*namespace, *_point(3, _VALUE), (_SET, 4, 0, 0, 8), (_CALL, 0, 0, 0, _IDS_IN_NAMESPACE)]


def _key_from(argument: int) -> _Code:
    return [(_LOAD, 2, 1, argument, 0), (_STORE, _STACK, 2, _KEY, 0)]


def _with_key(table: int) -> _Code:
    return [*_refer(1, _THE_TABLE, table), *_point(2, _KEY)]


def _put(table: int) -> _Code:
    value = [(_STORE_NUMBER, _STACK, 0, _VALUE, 1), *_point(3, _VALUE)]
    return [*_with_key(table), *value, (_SET, 4, 0, 0, 0), (_CALL, 0, 0, 0, _PUT)]


def _point(register: int, place: int) -> _Code:
    return [(_COPY, register, _STACK, 0, 0), (_ADD, register, 0, 0, place)]


def _refer(register: int, part: int, table: int) -> _Code:
    return [(_SET_WIDE, register, part, 0, table), (0, 0, 0, 0, 0)]


def _bpf(command: int, request: bytes) -> int:
    if not _BPF or (result := int(_libc.syscall(_BPF, command, request, len(request)))) < 0:
        raise OSError(ctypes.get_errno(), "bpf")
    return result
