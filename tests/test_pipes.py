import asyncio
import os
import threading

import psutil
import pytest
import uvloop

from tollgate.runtime.descriptors import for_transport


class Closing(asyncio.Protocol):
    def __init__(self) -> None:
        self.closed = asyncio.Event()

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()


async def open_and_close_a_pipe() -> None:
    loop, (read_end, write_end) = asyncio.get_running_loop(), os.pipe()
    ends = [
        await loop.connect_write_pipe(Closing, for_transport(write_end, "w")),
        await loop.connect_read_pipe(Closing, for_transport(read_end, "r")),
    ]
    for transport, protocol in ends:
        transport.close()
        await protocol.closed.wait()


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_closing_a_pipe_leaks_nothing_and_spares_the_files_of_threads(run):
    stop = threading.Event()

    def use_files() -> None:
        while not stop.is_set():
            descriptor = os.open(os.devnull, os.O_RDONLY)
            os.fstat(descriptor)
            os.close(descriptor)

    async def main() -> None:
        # A loop opens some descriptors of its own at first use.
        await open_and_close_a_pipe()
        before = psutil.Process().num_fds()
        threads = asyncio.gather(*(asyncio.to_thread(use_files) for _ in range(4)))
        try:
            for _ in range(2000):
                await open_and_close_a_pipe()
        finally:
            stop.set()
        await threads
        assert psutil.Process().num_fds() <= before

    run(main())
