"""File descriptors that need special care: a file with no disk, and a pipe for the event loop."""

import asyncio
import ctypes
import io
import os

import uvloop

MFD_CLOEXEC = 1


def open_memory_file(name: str) -> int:
    """Conda's Python has no `os.memfd_create`."""
    if (descriptor := int(ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), MFD_CLOEXEC))) < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return descriptor


def for_transport(descriptor: int, mode: str) -> io.FileIO:
    """The file to give to `connect_read_pipe` or `connect_write_pipe`. The transport then owns the pipe.

    Uvloop closes the descriptor, and then the file. In between, a thread may have been given that number.
    """
    return io.FileIO(descriptor, mode, closefd=not isinstance(asyncio.get_running_loop(), uvloop.Loop))
