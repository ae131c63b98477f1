"""Has the kernel note that an outsider told a job's process to end. Only root may ask for that.

Unlike the tracer, it disturbs no process, and sees a signal however it is read. Three BPF programs share a
table of the threads that were signalled from outside the job's process namespace. If one of them ends inside
it, the job was told. The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import os
import signal
import struct
from pathlib import Path

REQUESTS_TO_END = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT)
_BPF = {"x86_64": 321, "aarch64": 280}.get(os.uname().machine)
_NEW_TABLE, _READ_TABLE, _LOAD_PROGRAM, _ATTACH = 0, 1, 5, 17
_ARRAY, _RECENT_KEYS, _RAW_TRACEPOINT = 2, 9, 17
_MOST_THREADS = 8192
# The kernel's helpers. Each takes its arguments from register 1 on, and leaves its result in register 0.
_PUT, _DELETE, _IDS_IN_NAMESPACE = 2, 3, 120
_SET, _COPY, _ADD, _LOAD, _STORE, _STORE_NUMBER, _SET_WIDE = 0xB7, 0xBF, 0x07, 0x79, 0x7B, 0x7A, 0x18
_JUMP, _IF_EQUAL, _IF_NOT_EQUAL, _CALL, _EXIT = 0x05, 0x15, 0x55, 0x85, 0x95
# The register that points to the stack, and the places there.
_STACK, _KEY, _VALUE = 10, -8, -16
# In place of a jump's length.
_TO_THE_END = 2**15 - 1
# Where `signal_generate` has its arguments.
_NUMBER, _FACTS, _TARGET, _RESULT = 0, 8, 16, 32
_FROM_THE_KERNEL = _IGNORED = 1
_libc = ctypes.CDLL(None, use_errno=True)

# An operation, its target and source registers, an offset and a number.
_Code = list[tuple[int, int, int, int, int]]


class SignalWatch:
    def __init__(self) -> None:
        self._descriptors: list[int] = []
        self._answer: int | None = None

    def begin(self, shell: int) -> None:
        """The shell must be in a process namespace of the job's own. The machine may forbid this."""
        with contextlib.suppress(OSError):
            is_inside = _is_inside(Path(f"/proc/{shell}/ns/pid").stat())
            told = self._open(_NEW_TABLE, struct.pack("4I", _RECENT_KEYS, 8, 8, _MOST_THREADS))
            answer = self._open(_NEW_TABLE, struct.pack("4I", _ARRAY, 4, 8, 1))
            if_so, if_not = (_IF_NOT_EQUAL, 0, 0, _TO_THE_END, 0), (_IF_EQUAL, 0, 0, _TO_THE_END, 0)
            forget = [*_key_from(0), *_with_key(told), (_CALL, 0, 0, 0, _DELETE)]
            say_yes = [(_STORE_NUMBER, _STACK, 0, _KEY, 0), *_put(answer)]
            # A new thread may get the address of one that was signalled after its end.
            self._attach(b"task_newtask", forget)
            self._attach(b"sched_process_exit", [*forget, if_so, *is_inside, if_so, *say_yes])
            self._attach(
                b"signal_generate", [*_if_request(), *_key_from(_TARGET), *is_inside, if_not, *_put(told)]
            )
            self._answer = answer

    def was_told_to_end(self) -> bool:
        """Ask once no process of the job is left."""
        key, value = ctypes.c_uint32(), ctypes.c_uint64()
        if self._answer is not None:
            _bpf(_READ_TABLE, struct.pack("IQQ", self._answer, *map(ctypes.addressof, (key, value))))
        return bool(value)

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())

    def _attach(self, tracepoint: bytes, code: _Code) -> None:
        whole = [*code, (_SET, 0, 0, 0, 0), (_EXIT, 0, 0, 0, 0)]
        packed = b""
        for at, (operation, target, source, offset, number) in enumerate(whole):
            length = len(code) - at - 1 if offset == _TO_THE_END else offset
            packed += struct.pack("BBhI", operation, source << 4 | target, length, number % 2**32)
        buffers = [ctypes.create_string_buffer(each) for each in (packed, b"", tracepoint)]
        text, licence, name = map(ctypes.addressof, buffers)
        program = self._open(_LOAD_PROGRAM, struct.pack("IIQQ", _RAW_TRACEPOINT, len(whole), text, licence))
        self._open(_ATTACH, struct.pack("QI", name, program))

    def _open(self, command: int, request: bytes) -> int:
        self._descriptors.append(descriptor := _bpf(command, request))
        return descriptor


def _if_request() -> _Code:
    """Goes on only for a request to end that a process has sent, and that its target does not ignore."""
    count = len(REQUESTS_TO_END)
    return [
        (_LOAD, 2, 1, _NUMBER, 0),
        *((_IF_EQUAL, 2, 0, count - at, number) for at, number in enumerate(REQUESTS_TO_END)),
        (_JUMP, 0, 0, _TO_THE_END, 0),
        (_LOAD, 2, 1, _FACTS, 0),
        (_IF_EQUAL, 2, 0, _TO_THE_END, _FROM_THE_KERNEL),
        (_LOAD, 2, 1, _RESULT, 0),
        (_IF_EQUAL, 2, 0, _TO_THE_END, _IGNORED),
    ]


def _is_inside(namespace: os.stat_result) -> _Code:
    """Gives 0 if the running thread is."""
    device = os.major(namespace.st_dev) << 20 | os.minor(namespace.st_dev)
    ids = [*_point(3, _VALUE), (_SET, 4, 0, 0, 8)]
    return [*_set_wide(1, device), *_set_wide(2, namespace.st_ino), *ids, (_CALL, 0, 0, 0, _IDS_IN_NAMESPACE)]


def _key_from(argument: int) -> _Code:
    return [(_LOAD, 2, 1, argument, 0), (_STORE, _STACK, 2, _KEY, 0)]


def _with_key(table: int) -> _Code:
    return [*_set_wide(1, table, is_table=True), *_point(2, _KEY)]


def _put(table: int) -> _Code:
    value = [(_STORE_NUMBER, _STACK, 0, _VALUE, 1), *_point(3, _VALUE)]
    return [*_with_key(table), *value, (_SET, 4, 0, 0, 0), (_CALL, 0, 0, 0, _PUT)]


def _point(register: int, place: int) -> _Code:
    return [(_COPY, register, _STACK, 0, 0), (_ADD, register, 0, 0, place)]


def _set_wide(register: int, number: int, *, is_table: bool = False) -> _Code:
    return [(_SET_WIDE, register, is_table, 0, number), (0, 0, 0, 0, number >> 32)]


def _bpf(command: int, request: bytes) -> int:
    if not _BPF or (result := int(_libc.syscall(_BPF, command, request, len(request)))) < 0:
        raise OSError(ctypes.get_errno(), "bpf")
    return result
