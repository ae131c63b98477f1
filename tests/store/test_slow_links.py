"""A link that is narrow, distant or lossy costs time, and never stops a transfer for good."""

import asyncio
import contextlib
import os

import pytest
from msgspec.structs import replace
from yarl import URL

from tests.store.rig import NAMES, lead, read_all
from tollgate.local.ports import reserve_url
from tollgate.store import etcd
from tollgate.store.backend import PIECE_BYTES
from tollgate.store.connect import open_backend
from tollgate.store.etcd import CALL_SECONDS, NO_ANSWER, EtcdBackend, MemberError, Reply
from tollgate.store.fenced import FencedStore
from tollgate.store.interface import StoreUnavailable

BYTES_PER_SECOND = 100_000
# In base64, this needs a third more than a call's time.
RECORD = os.urandom(int(BYTES_PER_SECOND * CALL_SECONDS))
SNAPSHOT = os.urandom(6 * PIECE_BYTES)


@pytest.fixture
async def narrow(trio):
    """The trio's configuration, with each member behind a link that its connections share."""
    copies = set()

    async def copy(source, sink, link):
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while data := await source.read(BYTES_PER_SECOND // 10):
                async with link:
                    await asyncio.sleep(len(data) / BYTES_PER_SECOND)
                sink.write(data)

    def carrier(url):
        up, down = asyncio.Lock(), asyncio.Lock()

        async def carry(reader, writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", URL(url).port)
            ways = (copy(reader, far_writer, up), copy(far_reader, writer, down))
            copies.update(map(asyncio.create_task, ways))

        return carry

    near = {name: reserve_url() for name in NAMES}
    servers = [
        await asyncio.start_server(carrier(url), "127.0.0.1", URL(near[name]).port)
        for name, url in trio.config.cluster.stores.items()
    ]
    yield replace(trio.config, cluster=replace(trio.config.cluster, stores=near))
    for each in servers:
        each.close()
    for each in copies:
        each.cancel()
    await asyncio.gather(*copies, return_exceptions=True)


async def test_an_answer_that_outlasts_a_call_is_read_to_its_end(trio, narrow, connect):
    near = await connect(trio.config)
    await near.append(await lead(near), 1, [RECORD])
    assert await (await connect(narrow)).read(0, 1) == [(1, RECORD)]


async def test_a_large_append_gets_the_time_that_its_size_needs(trio, narrow, connect):
    far = await connect(narrow)
    await far.append(await lead(far), 1, [RECORD])
    assert await read_all(await connect(trio.config)) == [RECORD]


async def test_a_member_is_not_asked_again_while_its_answer_is_on_the_way(monkeypatch):
    monkeypatch.setattr(etcd, "HEDGE_SECONDS", 0.001)
    asked = []

    class Trickling:
        async def ask(self, name, path, body, reply, seconds, begun):
            asked.append(name)
            begun()
            await asyncio.sleep(0.2)
            return Reply()

    await EtcdBackend(Trickling(), NAMES).call("/path", {}, Reply)
    assert len(asked) == len(set(asked))


async def test_after_a_call_has_run_out_of_time_the_next_has_longer(monkeypatch):
    """So a coordinator reaches a store to which a new connection takes all of the first call's time."""
    monkeypatch.setattr(etcd, "SLOW_SECONDS", 0.01)

    class Distant:
        async def ask(self, name, path, body, reply, seconds, begun):
            if seconds <= 0.05:
                await asyncio.sleep(seconds)
                raise MemberError(NO_ANSWER)
            return Reply()

    backend = EtcdBackend(Distant(), NAMES)
    with pytest.raises(StoreUnavailable, match=NO_ANSWER):
        await backend.call("/path", {}, Reply, 0.05)
    assert await backend.call("/path", {}, Reply, 0.05) == Reply()


class Breaking:
    """A link that breaks each time that it has carried two pieces' worth of a snapshot."""

    def __init__(self, backend):
        self._backend, self._carried = backend, 0

    def _carry(self, keys):
        self._carried += sum(key.startswith(b"s/") for key in keys)
        if self._carried > 2:
            self._carried = 0
            raise StoreUnavailable("the link broke")

    async def get(self, keys):
        self._carry(keys)
        return await self._backend.get(keys)

    async def commit(self, write):
        self._carry(key for key, _ in write.put)
        return await self._backend.commit(write)


@pytest.fixture
async def breaking(sqlite):
    backend = await open_backend(sqlite)
    yield FencedStore(Breaking(backend), sqlite.cluster.lease_seconds)
    await backend.close()


async def persist(call):
    for _ in range(10):
        with contextlib.suppress(StoreUnavailable):
            return await call()
    raise AssertionError("every try began from nothing")


async def test_a_save_goes_on_from_where_it_broke_off(breaking, sqlite, connect):
    term = await lead(breaking)
    await persist(lambda: breaking.save_snapshot(term, SNAPSHOT))
    assert await (await connect(sqlite)).load_snapshot() == SNAPSHOT


async def test_but_not_with_other_bytes(breaking, sqlite, connect):
    term, other = await lead(breaking), os.urandom(len(SNAPSHOT))
    with pytest.raises(StoreUnavailable):
        await breaking.save_snapshot(term, SNAPSHOT)
    await persist(lambda: breaking.save_snapshot(term, other))
    assert await (await connect(sqlite)).load_snapshot() == other


async def test_nor_after_another_leader_has_written_in_that_slot(breaking, sqlite, connect):
    term, rival = await lead(breaking), await connect(sqlite)
    await breaking.save_snapshot(term, b"")
    with pytest.raises(StoreUnavailable):
        await breaking.save_snapshot(term, SNAPSHOT)
    await breaking.resign(term)
    between = await lead(rival, "rival")
    for data in (b"one", b"two"):
        await rival.save_snapshot(between, data)
    await rival.resign(between)
    term = await lead(breaking)
    await persist(lambda: breaking.save_snapshot(term, SNAPSHOT))
    assert await rival.load_snapshot() == SNAPSHOT


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_a_load_goes_on_from_where_it_broke_off(breaking, sqlite, connect, is_replaced):
    near, latest = await connect(sqlite), SNAPSHOT
    await near.save_snapshot(term := await lead(near), SNAPSHOT)
    with pytest.raises(StoreUnavailable):
        await breaking.load_snapshot()
    if is_replaced:
        await near.save_snapshot(term, latest := os.urandom(len(SNAPSHOT)))
    assert await persist(breaking.load_snapshot) == latest
