"""The link between the leader, the cells and the workers."""

import asyncio
from types import SimpleNamespace

import msgspec

from tollgate.protocol.connection import MAX_BATCH_BYTES, MAX_BATCH_MESSAGES, Connection
from tollgate.runtime.tasks import race


async def test_large_messages_that_have_piled_up_go_in_batches_that_the_peer_takes():
    sent, frames = [], asyncio.Queue()
    link = Connection(SimpleNamespace(send_bytes=frames.put, receive=asyncio.Event().wait), 3600)
    padding = bytes(MAX_BATCH_BYTES // MAX_BATCH_MESSAGES)
    for number in range(MAX_BATCH_MESSAGES):
        link.send((number, padding))

    async def receive():
        while len(sent) < MAX_BATCH_MESSAGES:
            frame = await frames.get()
            assert len(frame) < MAX_BATCH_BYTES
            sent.extend(number for number, _ in msgspec.msgpack.decode(frame))

    await race(link.run(bytes, print), receive())
    assert sent == [*range(MAX_BATCH_MESSAGES)]
