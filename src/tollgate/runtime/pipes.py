"""Hands a pipe to the event loop, so that its descriptor is closed exactly once."""

import asyncio
import io

import uvloop


def for_transport(descriptor: int, mode: str) -> io.FileIO:
    """The file to give to `connect_read_pipe` or `connect_write_pipe`. The transport then owns the pipe.

    Uvloop closes the descriptor, and then the file. In between, a thread may have been given that number.
    """
    return io.FileIO(descriptor, mode, closefd=not isinstance(asyncio.get_running_loop(), uvloop.Loop))
