"""Gathers the routine requests of a coordinator's gates into a few requests to etcd.

Each gate renews or watches its lease all the time. Sent alone, such a request costs milliseconds, nearly all
of it for HTTP. In a batch each still has its own conditions and its own answer. See journal/idle-gates.md.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from typing import Generic, TypeVar, cast

import msgspec
from msgspec import Struct

from tollgate.base.config import Config
from tollgate.runtime.tasks import Background, race
from tollgate.store.backend import BATCH_ROWS, Backend, Row, Write
from tollgate.store.etcd import CALL_SECONDS, EXTRA_SECONDS, EtcdBackend, Members
from tollgate.store.interface import StoreUnavailable

Q = TypeVar("Q")

# Batches begin this far apart. A request that comes after a longer gap goes at once.
GAP_SECONDS = 0.15
# A read takes two calls to etcd.
ANSWER_SECONDS = 2 * (CALL_SECONDS + EXTRA_SECONDS)
# etcd allows a transaction 128 operations, less the number of those around it.
WRITES_A_BATCH = 100
_SIZE_BYTES = 4


class _Question(Struct, array_like=True):
    number: int
    keys: tuple[bytes, ...] = ()
    write: Write | None = None


class _Answer(Struct, array_like=True):
    number: int
    values: list[bytes | None] = []
    is_done: bool = False
    error: str | None = None


_questions, _answers = msgspec.msgpack.Decoder(_Question), msgspec.msgpack.Decoder(_Answer)
_Reply = Callable[[_Answer], None]


class Batched:
    """A gate's way to the store through the batcher. While there is none, it goes straight there."""

    def __init__(self, direct: Backend, socket_file: str) -> None:
        self._direct, self._socket_file = direct, socket_file
        self._link: _Link[_Answer] | None = None
        self._connecting, self._numbers = asyncio.Lock(), itertools.count()
        self._asked: dict[int, asyncio.Future[_Answer | None]] = {}

    async def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        answer = await self._ask(_Question(next(self._numbers), tuple(keys)))
        return answer.values if answer else await self._direct.get(keys)

    async def commit(self, write: Write) -> bool:
        """Only for a write of a few small rows, which no other gate writes."""
        answer = await self._ask(_Question(next(self._numbers), write=write))
        return answer.is_done if answer else await self._direct.commit(write)

    async def scan(
        self, start: bytes, end: bytes, limit: int, values: bool = True, *, is_bulk: bool = False
    ) -> list[Row]:
        return await self._direct.scan(start, end, limit, values, is_bulk=is_bulk)

    def dump(self, prefix: bytes = b"") -> AsyncIterator[list[Row]]:
        return self._direct.dump(prefix)

    async def close(self) -> None:
        if self._link:
            self._link.close()

    async def _ask(self, question: _Question) -> _Answer | None:
        """None if the batcher is gone."""
        if not (link := self._link or await self._connect()):
            return None
        answered = self._asked[question.number] = asyncio.get_running_loop().create_future()
        link.send(question)
        try:
            async with asyncio.timeout(ANSWER_SECONDS):
                answer: _Answer | None = await answered
        except TimeoutError:
            raise StoreUnavailable("this coordinator's batcher for the store does not answer") from None
        finally:
            del self._asked[question.number]
        if answer and answer.error:
            raise StoreUnavailable(answer.error)
        return answer

    async def _connect(self) -> "_Link[_Answer] | None":
        async with self._connecting:
            with contextlib.suppress(OSError):
                if not self._link:
                    link = _Link(_answers, self._answered, self._lost)
                    await asyncio.get_running_loop().create_unix_connection(lambda: link, self._socket_file)
                    self._link = link if link.is_open else None
            return self._link

    def _answered(self, answer: _Answer, _: object) -> None:
        if (answered := self._asked.get(answer.number)) and not answered.done():
            answered.set_result(answer)

    def _lost(self) -> None:
        self._link = None
        for answered in self._asked.values():
            if not answered.done():
                answered.set_result(None)


class Batcher:
    def __init__(self, backend: EtcdBackend) -> None:
        self._backend = backend
        # Questions that are alike share an answer, which is read after all of them were asked.
        self._reads: dict[tuple[bytes, ...], list[tuple[int, _Reply]]] = {}
        self._writes: list[tuple[Write, int, _Reply]] = []
        self._has_reads, self._has_writes = asyncio.Event(), asyncio.Event()
        self._under_way = Background()

    async def serve(self, socket_file: str) -> None:
        links: list[_Link[_Question]] = []

        def accept() -> _Link[_Question]:
            links[:] = [
                *(each for each in links if each.is_open),
                _Link(_questions, self._take, lambda: None),
            ]
            return links[-1]

        server = await asyncio.get_running_loop().create_unix_server(accept, socket_file, backlog=1024)
        try:
            await race(
                self._keep_sending(self._has_reads, self._send_reads),
                self._keep_sending(self._has_writes, self._send_writes),
                self._under_way.run(),
            )
        finally:
            server.close()
            for link in links:
                link.close()

    def _take(self, question: _Question, reply: _Reply) -> None:
        if question.write:
            self._writes.append((question.write, question.number, reply))
            self._has_writes.set()
        else:
            self._reads.setdefault(question.keys, []).append((question.number, reply))
            self._has_reads.set()

    async def _keep_sending(self, is_due: asyncio.Event, send: Callable[[], None]) -> None:
        """A batch does not wait for the last one's answer, which a member that has just died may hold up."""
        while True:
            await is_due.wait()
            is_due.clear()
            send()
            await asyncio.sleep(GAP_SECONDS)

    def _send_reads(self) -> None:
        reads, self._reads = self._reads, {}
        for batch in _within_rows(reads):
            self._under_way.start(self._read({keys: reads[keys] for keys in batch}))

    async def _read(self, reads: dict[tuple[bytes, ...], list[tuple[int, _Reply]]]) -> None:
        values, error = iter(list[bytes | None]()), None
        try:
            values = iter(await self._backend.get([*itertools.chain(*reads)], is_small=True))
        except StoreUnavailable as trouble:
            error = str(trouble)
        for keys, askers in reads.items():
            found = [*itertools.islice(values, len(keys))]
            for number, reply in askers:
                reply(_Answer(number, found, error=error))

    def _send_writes(self) -> None:
        """etcd refuses a transaction that puts one key twice, as two renewals of one lease would."""
        while writes := self._writes:
            batch, self._writes, keys = list[tuple[Write, int, _Reply]](), [], set[bytes]()
            for each in writes:
                own = {key for key, _ in each[0].put}
                fits = len(batch) < WRITES_A_BATCH and keys.isdisjoint(own)
                (batch if fits else self._writes).append(each)
                keys |= own
            self._under_way.start(self._write(batch))

    async def _write(self, batch: list[tuple[Write, int, _Reply]]) -> None:
        outcomes, error = [False] * len(batch), None
        try:
            outcomes = await self._backend.commit_each([write for write, *_ in batch])
        except StoreUnavailable as trouble:
            error = str(trouble)
        for (_, number, reply), is_done in zip(batch, outcomes, strict=True):
            reply(_Answer(number, is_done=is_done, error=error))


async def run_batcher(config: Config, socket_file: str) -> None:
    backend = EtcdBackend(Members(config.cluster.stores, config.security), [*config.cluster.stores])
    try:
        await Batcher(backend).serve(socket_file)
    finally:
        await backend.close()


def _within_rows(reads: Iterable[tuple[bytes, ...]]) -> Iterator[list[tuple[bytes, ...]]]:
    batch, rows = list[tuple[bytes, ...]](), 0
    for keys in reads:
        if rows + len(keys) > BATCH_ROWS:
            yield batch
            batch, rows = [], 0
        batch.append(keys)
        rows += len(keys)
    yield batch


class _Link(asyncio.Protocol, Generic[Q]):
    """Messages with their lengths before them. A stream would cost a further task's turn for each."""

    def __init__(
        self,
        decoder: msgspec.msgpack.Decoder[Q],
        receive: Callable[[Q, Callable[[Struct], None]], None],
        lost: Callable[[], None],
    ) -> None:
        self._decoder, self._receive, self._lost = decoder, receive, lost
        self._transport: asyncio.WriteTransport | None = None
        self._received = bytearray()
        self.is_open = True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.WriteTransport, transport)

    def connection_lost(self, _: Exception | None) -> None:
        self.is_open = False
        self._lost()

    def data_received(self, data: bytes) -> None:
        received = self._received
        received += data
        while len(received) >= (end := _SIZE_BYTES + int.from_bytes(received[:_SIZE_BYTES])):
            message = self._decoder.decode(received[_SIZE_BYTES:end])
            del received[:end]
            self._receive(message, self.send)

    def send(self, message: Struct) -> None:
        if self._transport and not self._transport.is_closing():
            data = msgspec.msgpack.encode(message)
            self._transport.write(len(data).to_bytes(_SIZE_BYTES) + data)

    def close(self) -> None:
        if self._transport:
            self._transport.close()
