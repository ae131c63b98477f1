"""Keeps an object in a process of its own, and so on another core. That ends with the process that uses it.

The pools of `multiprocessing` outlive a parent that is killed, and their threads compete with its loop.
"""

import asyncio
import contextlib
import pickle
import socket
import subprocess
import sys
import traceback
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from tollgate.base.errors import Unavailable

S = TypeVar("S")
P = ParamSpec("P")
T = TypeVar("T")

ANSWER_SECONDS = 120.0
_SIZE_BYTES = 8


class SidecarLost(Unavailable):
    pass


class Sidecar(Generic[S]):
    """The process starts at the first call, and again after it is lost or closed. It answers in order."""

    def __init__(self, make: Callable[[], S]) -> None:
        self._make = make
        self._process: _Process | None = None

    async def call(
        self, method: Callable[Concatenate[S, P], Awaitable[T]], *arguments: P.args, **options: P.kwargs
    ) -> T:
        try:
            if not self._process or self._process.has_ended:
                self._process = _Process(self._make)
            process = self._process
        except OSError as error:
            raise SidecarLost(f"can't start a process: {error}") from None
        try:
            async with asyncio.timeout(ANSWER_SECONDS):
                answer: T | Exception = pickle.loads(await process.ask((method, arguments, options)))
        except TimeoutError:
            await process.stop()
            raise SidecarLost("a process of this coordinator does not answer") from None
        if isinstance(answer, Exception):
            raise answer
        return answer

    def drop(self) -> None:
        """The next call finds a new object."""
        if self._process:
            self._process.kill()

    async def close(self) -> None:
        if self._process:
            await self._process.stop()


class _Process:
    def __init__(self, make: Callable[[], object]) -> None:
        self._socket, theirs = socket.socketpair()
        with theirs, contextlib.ExitStack() as undo:
            undo.enter_context(self._socket).setblocking(False)
            command = [sys.executable, "-P", "-m", __name__]
            self._child = subprocess.Popen(command, stdin=theirs.fileno(), start_new_session=True)
            undo.pop_all()
        self.has_ended = False
        self._unsent, self._received = bytearray(_framed(make)), bytearray()
        self._answers: deque[asyncio.Future[bytes]] = deque()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket, self._receive)

    def ask(self, question: object) -> asyncio.Future[bytes]:
        self._unsent += _framed(question)
        self._answers.append(answer := self._loop.create_future())
        self._send()
        return answer

    def kill(self) -> None:
        if self.has_ended:
            return
        self.has_ended = True
        self._child.kill()
        self._loop.remove_reader(self._socket)
        self._loop.remove_writer(self._socket)
        self._socket.close()
        for answer in self._answers:
            if not answer.done():
                answer.set_exception(SidecarLost("a process of this coordinator has ended"))
        self._gone = self._loop.run_in_executor(None, self._child.wait)

    async def stop(self) -> None:
        self.kill()
        await asyncio.shield(self._gone)

    def _send(self) -> None:
        # The reader finds out if it has ended.
        with contextlib.suppress(OSError):
            del self._unsent[: self._socket.send(self._unsent)]
        if self._unsent:
            self._loop.add_writer(self._socket, self._send)
        else:
            self._loop.remove_writer(self._socket)

    def _receive(self) -> None:
        try:
            self._read_answers()
        except MemoryError:
            # The socket would stay readable, and the loop would call this again at once.
            self._received.clear()
            self.kill()

    def _read_answers(self) -> None:
        data, received = b"", self._received
        with contextlib.suppress(ConnectionError):
            received += (data := self._socket.recv(2**20))
        if not data:
            self.kill()
        while data and len(received) >= (end := _SIZE_BYTES + int.from_bytes(received[:_SIZE_BYTES])):
            if not (answer := self._answers.popleft()).done():
                answer.set_result(bytes(received[_SIZE_BYTES:end]))
            del received[:end]


def _framed(message: object) -> bytes:
    content = pickle.dumps(message)
    return len(content).to_bytes(_SIZE_BYTES) + content


async def _serve() -> None:
    with socket.socket(fileno=0) as link, link.makefile("rb") as questions:

        def receive() -> Any:
            return pickle.loads(questions.read(int.from_bytes(questions.read(_SIZE_BYTES))))

        served = receive()()
        while True:
            method, arguments, options = receive()
            try:
                answer = await method(served, *arguments, **options)
            except Exception as error:
                error.add_note(traceback.format_exc())
                answer = error
            link.sendall(_framed(answer))


if __name__ == "__main__":
    with contextlib.suppress(EOFError, ConnectionError):
        asyncio.run(_serve())
