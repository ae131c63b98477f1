"""Gates that share a batcher get the answers that they would get alone."""

import asyncio
import os

import pytest

from tests.coordinator.rig import until
from tollgate.runtime.tasks import Background
from tollgate.store import batching, fenced
from tollgate.store.backend import rows_of
from tollgate.store.batching import Batched, Batcher
from tollgate.store.connect import open_backend
from tollgate.store.fenced import FencedStore
from tollgate.store.interface import Deposed, StoreUnavailable

GATES = [f"gate-{number}" for number in range(batching.WRITES_A_BATCH + 30)]


class Crowd:
    def __init__(self, whole, socket_file):
        self.whole, self.calls, self.batcher = whole, 0, Background()
        self.socket_file, self.links = socket_file, [Batched(whole, socket_file) for _ in GATES]
        self.stores = [
            FencedStore(rows_of(gate, whole), 3600, routine=rows_of(gate, link))
            for gate, link in zip(GATES, self.links, strict=True)
        ]
        first_answer = whole._first_answer

        async def counted(*arguments, **options):
            self.calls += 1
            return await first_answer(*arguments, **options)

        whole._first_answer = counted

    async def start(self):
        self.batcher.start(Batcher(self.whole).serve(self.socket_file))
        await until(lambda: os.access(self.socket_file, os.F_OK))


@pytest.fixture
async def crowd(trio, tmp_path):
    folder = os.open(tmp_path, os.O_PATH)
    crowd = Crowd(await open_backend(trio.config), f"/proc/self/fd/{folder}/batcher.sock")
    await crowd.start()
    yield crowd
    await crowd.batcher.close()
    await crowd.whole.close()
    os.close(folder)


async def test_each_renewal_of_a_batch_is_fenced_by_itself(crowd):
    terms = [await store.campaign(gate, "url") for gate, store in zip(GATES, crowd.stores, strict=True)]
    for store, term in list(zip(crowd.stores, terms, strict=True))[::3]:
        await store.resign(term)
    crowd.calls = 0
    # Twice each, as on a busy leader.
    renewals = [store.renew(term) for store, term in zip(crowd.stores * 2, terms * 2, strict=True)]
    outcomes = await asyncio.gather(*renewals, return_exceptions=True)
    ended = [number % 3 == 0 for number in range(len(GATES))]
    assert [type(each) for each in outcomes] == [Deposed if each else type(None) for each in ended * 2]
    leaders = await asyncio.gather(*(store.leader() for store in crowd.stores))
    assert leaders == [None if is_over else term for is_over, term in zip(ended, terms, strict=True)]
    assert crowd.calls < len(GATES) / 2


async def test_every_gate_sees_each_drain_and_its_end(crowd):
    drainer, *others = crowd.stores[:4]
    term = await drainer.campaign("a", "url")
    for machines in (None, frozenset(["m"]), frozenset()):
        if machines is not None:
            await drainer.save_drains(term, machines)
        seen = await asyncio.gather(*(store.drains_of(GATES) for store in others))
        assert seen == [{} if machines is None else {GATES[0]: machines}] * 3


async def test_a_gate_goes_straight_to_the_store_while_the_batcher_is_gone(crowd):
    store = crowd.stores[0]
    await store.renew(term := await store.campaign("a", "url"))
    asking = asyncio.create_task(store.leader())
    await crowd.batcher.close()
    assert await asking == term
    await store.renew(term)


async def test_a_store_that_fails_is_reported_to_each_gate(crowd):
    async def no_quorum(*_, **__):
        raise StoreUnavailable("no quorum")

    term = await (store := crowd.stores[0]).campaign("a", "url")
    crowd.whole._first_answer = no_quorum
    for request in (store.leader(), store.renew(term)):
        with pytest.raises(StoreUnavailable, match="no quorum"):
            await request


async def test_a_standby_reads_fewer_rows_while_nothing_happens_and_misses_no_new_term(crowd, monkeypatch):
    monkeypatch.setattr(fenced, "GLANCES_SECONDS", 3600)
    standby, leader = crowd.stores[0], FencedStore(rows_of(GATES[0], crowd.whole), 3600)
    get, asked = crowd.links[0].get, []
    monkeypatch.setattr(crowd.links[0], "get", lambda keys: asked.append(len(keys)) or get(keys))
    first = await leader.campaign("first", "url")
    assert [await standby.leader() for _ in range(3)] == [first] * 3
    assert asked == [4, 2, 2]
    await leader.resign(first)
    second = await leader.campaign("second", "url")
    await leader.append(second, 1, [b"elected"])
    assert [await standby.leader() for _ in range(3)] == [second] * 3
    await leader.resign(second)
    assert await standby.leader() is None
