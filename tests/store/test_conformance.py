"""What a coordinator may rely on, checked on both kinds of store."""

import asyncio
import contextlib
import os

import pytest
import pytest_asyncio

from tests.store.rig import Trio, config_with, eventually, lead, read_all, running
from tollgate.base.config import Cluster
from tollgate.store import layout
from tollgate.store.backend import BATCH_BYTES, EVERY_KEY, MAX_VALUE_BYTES, PAGE_BYTES, Write
from tollgate.store.connect import open_backend
from tollgate.store.fenced import BROWSED_ROWS, FencedStore
from tollgate.store.interface import Deposed, StoreUnavailable

pytestmark = pytest.mark.asyncio(loop_scope="module")
SHORT_LEASE, LONG_LEASE = 0.2, 3600


@pytest_asyncio.fixture(params=["sqlite", "etcd"], scope="module", loop_scope="module")
async def config(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("store")
    if request.param == "sqlite":
        yield config_with(Cluster(sqlite_file=str(folder / "store.sqlite")))
    else:
        async with running(Trio(folder)) as trio:
            yield trio.config


@pytest_asyncio.fixture(loop_scope="module")
async def backend(config):
    backend = await open_backend(config)
    await backend.commit(Write(delete=[EVERY_KEY]))
    yield backend
    await backend.close()


@pytest_asyncio.fixture(loop_scope="module")
async def rivals(config, backend):
    async with contextlib.AsyncExitStack() as stack:
        stores = [FencedStore(await open_backend(config), LONG_LEASE) for _ in range(3)]
        for store in stores:
            stack.push_async_callback(store.close)
        yield stores


class Lossy:
    """A backend whose next writes meet the fates listed in `fates`. It keeps a copy of each."""

    def __init__(self, backend):
        self.backend, self.fates, self.sent = backend, [], []
        self.get, self.scan = backend.get, backend.scan

    async def commit(self, write):
        self.sent.append(write)
        fate = self.fates.pop(0) if self.fates else "answered"
        if fate == "delayed":
            raise StoreUnavailable(fate)
        done = await self.backend.commit(write)
        if fate == "unanswered":
            raise StoreUnavailable(fate)
        return await self.backend.commit(write) if fate == "doubled" else done

    async def deliver_copies(self):
        for write in self.sent:
            await self.backend.commit(write)


@pytest.fixture
def lossy(backend):
    return Lossy(backend)


@pytest.fixture
def store(lossy):
    return FencedStore(lossy, SHORT_LEASE)


async def test_a_new_store_is_empty(store):
    assert await store.leader() is None
    assert await store.read(0, 10) == []
    assert await store.get(["a"]) == [None]
    assert await store.get([]) == []
    assert await store.load_snapshot() is None


async def test_one_of_several_candidates_wins_each_epoch(rivals):
    for epoch in range(1, 6):
        terms = await asyncio.gather(*(rival.campaign(f"c{n}", "url") for n, rival in enumerate(rivals)))
        [winner] = filter(None, terms)
        assert winner.epoch == epoch
        assert [await rival.leader() for rival in rivals] == [winner] * 3
        await rivals[terms.index(winner)].resign(winner)


async def test_an_epoch_starts_above_the_one_given(store):
    await store.resign(await store.campaign("a", "url", above_epoch=41))
    assert (await store.campaign("a", "url", above_epoch=7)).epoch == 43


async def test_a_lease_runs_out_only_when_it_is_not_renewed(store, rivals):
    term = await lead(store)
    for _ in range(3):
        assert await rivals[0].campaign("b", "url") is None
        await asyncio.sleep(SHORT_LEASE)
        await store.renew(term)
    assert (await lead(rivals[0], "b")).epoch == term.epoch + 1


@pytest.mark.parametrize("ending", ["replaced", "resigned"])
async def test_a_term_that_is_over_changes_nothing(store, rivals, backend, ending):
    term = await lead(store)
    await store.append(term, 1, [b"kept"])
    await store.put(term, {"row": b"kept"})
    await store.save_snapshot(term, b"kept")
    await (lead(rivals[0], term.name) if ending == "replaced" else store.resign(term))
    before = await backend.scan(*EVERY_KEY, 100)
    for write in (
        lambda: store.renew(term),
        lambda: store.append(term, 2, [b"late"]),
        lambda: store.append(term, 2, []),
        lambda: store.trim(term, 1),
        lambda: store.put(term, {"row": b"late"}),
        lambda: store.delete(term, "a", "z"),
        lambda: store.save_snapshot(term, b"late"),
    ):
        with pytest.raises(Deposed):
            await write()
    await store.resign(term)
    assert await backend.scan(*EVERY_KEY, 100) == before


async def test_the_log_reads_back_from_any_index_in_pages_of_any_size(store):
    term, records = await lead(store), []
    for size in (1, 5, 1, 1, 300, 2):
        batch = [b"%d" % (len(records) + number) for number in range(size)]
        await store.append(term, len(records) + 1, batch)
        records += batch
    numbered = list(enumerate(records, 1))
    for after in (0, 1, 3, 6, 8, 200, 309):
        for limit in (1, 2, 7, 1000):
            page = await store.read(after, limit)
            assert 0 < len(page) <= limit
            assert page == numbered[after : after + len(page)]
    assert await store.read(310, 5) == await store.read(10**30, 5) == []


async def test_a_reader_gets_the_whole_log_in_pages_and_scans_of_bounded_size(backend):
    store, scanned = FencedStore(watched := Lossy(backend), LONG_LEASE), []

    async def scan(*arguments):
        rows = await backend.scan(*arguments)
        scanned.append([len(value) for _, value in rows])
        return rows

    term, records, watched.scan = await lead(store), [], scan
    appends = [[9]] * 70 + [[BATCH_BYTES // 50] * 50] * 12 + [[PAGE_BYTES + 1], [9] * 300, [9]]
    for sizes in appends:
        await store.append(term, len(records) + 1, batch := [*map(os.urandom, sizes)])
        records += batch
    for limit in (97, 10_000):
        found = []
        while page := await store.browse(len(found), limit):
            assert len(page) == 1 or sum(len(data) for _, data in page) <= PAGE_BYTES
            assert len(page) <= limit
            found += page
        assert found == list(enumerate(records, 1))
    assert max(map(len, scanned)) <= BROWSED_ROWS


async def test_a_readers_page_has_no_gap_if_the_log_is_trimmed_meanwhile(store, backend):
    term, reader = await lead(store), FencedStore(watched := Lossy(backend), LONG_LEASE)
    for index in range(1, 21):
        await store.append(term, index, [b"record"])

    async def scan(*arguments):
        rows = await backend.scan(*arguments)
        await store.trim(term, 15)
        return rows

    watched.scan = scan
    assert [index for index, _ in await reader.browse(0, 100)] == [1, 2, 3, 4]
    assert [index for index, _ in await reader.browse(4, 100)] == [16, 17, 18, 19, 20]


async def test_a_dump_of_a_log_of_full_appends_comes_a_few_at_a_time(store, backend):
    term = await lead(store)
    for index in range(1, 21):
        await store.append(term, index, [bytes(BATCH_BYTES)])
    sizes = [sum(len(value) for _, value in page) async for page in backend.dump()]
    assert max(sizes) < 5 * BATCH_BYTES < 20 * BATCH_BYTES < sum(sizes)


async def test_an_era_of_sign_ins_lasts_until_it_is_ended(store):
    assert (await store.sign_ins()).era is None
    first = await store.begin_sign_ins()
    assert await store.begin_sign_ins() == (await store.sign_ins()).era == first
    await store.end_sign_ins()
    assert await store.begin_sign_ins() != first


async def test_a_grant_changes_only_from_what_it_was_and_goes_once_it_has_long_expired(store):
    assert await store.swap_grant("old", 1, None, b"0") and await store.grant("old", 1)
    assert await store.swap_grant("new", 2**32, None, b"1")
    assert not await store.swap_grant("new", 2**32, b"0", b"2")
    assert (await store.grant("old", 1), await store.grant("new", 2**32)) == (None, b"1")
    assert await store.swap_grant("new", 2**32, b"1", None) and not await store.grant("new", 2**32)


async def test_the_log_takes_no_gap_and_no_rewrite(store):
    term = await lead(store)
    await store.append(term, 1, [b"a", b"b"])
    for first_index in (0, 1, 2, 4):
        with pytest.raises(ValueError, match="the log ends at 2"):
            await store.append(term, first_index, [b"c"])
    assert await read_all(store) == [b"a", b"b"]


async def test_a_full_append_and_any_bytes_survive(store):
    records = [b"", bytes(range(256)), *(os.urandom(1000) for _ in range(1048))]
    await store.append(await lead(store), 1, records)
    assert await read_all(store) == records


async def test_trimming_keeps_later_records_and_the_numbering(store):
    term = await lead(store)
    for first in (1, 3, 5):
        await store.append(term, first, [b"x", b"y"])
    await store.trim(term, 3)
    assert (await store.read(0, 10))[0][0] == 3
    await store.trim(term, 6)
    assert await store.read(0, 10) == []
    await store.append(term, 7, [b"z"])
    assert await store.read(0, 2) == [(7, b"z")]


async def test_the_archive_takes_more_than_one_transaction_holds(store):
    term = await lead(store)
    rows = {f"row/{number:05}": b"%d" % number for number in range(4500)}
    odd = {"": b"no key", "é\x00'%": b"", "m/term": b"not the term", "big": os.urandom(3 * 2**20)}
    await store.put(term, rows | odd)
    await store.delete(term, "row/00010", "row/04400")
    await store.delete(term, "z", "a")
    assert await store.get([*odd, "big"]) == [*odd.values(), odd["big"]]
    assert await store.get(list(rows)) == [*[*rows.values()][:10], *[None] * 4390, *[*rows.values()][4400:]]


async def test_rows_are_listed_and_dropped_unless_they_have_changed(store):
    term, rows = await lead(store), {f"key/{number:05}": b"%d" % number for number in range(300)}
    await store.put(term, rows | {"key": b"", "kez": b""})
    assert {key: value async for page in store.rows("key/") for key, value in page.items()} == rows
    await store.put(term, changed := {"key/00299": b"new"})
    await store.drop(term, rows)
    left = {key: value async for page in store.rows("key/") for key, value in page.items()}
    assert changed.items() <= left.items() and "key/00000" not in left


async def test_a_row_past_the_limit_is_refused_before_anything_is_written(store):
    with pytest.raises(ValueError, match="a row holds"):
        await store.put(await lead(store), {"a": b"1", "b": bytes(MAX_VALUE_BYTES)})
    assert await store.get(["a"]) == [None]


async def test_a_snapshot_replaces_the_last_and_frees_its_space(store, backend):
    term = await lead(store)
    for data in (os.urandom(5 * 2**20 + 1), b"", b"small"):
        await store.save_snapshot(term, data)
        assert await store.load_snapshot() == data
    assert len(await backend.scan(b"s/", b"s0", 100)) == 1


@pytest.mark.parametrize("fate", ["delayed", "unanswered"])
@pytest.mark.parametrize("step", range(5))
async def test_a_snapshot_cut_short_leaves_a_whole_one(store, lossy, fate, step):
    term, (old, new, newer) = await lead(store), (os.urandom(1_200_000) for _ in range(3))
    await store.save_snapshot(term, old)
    lossy.fates = ["answered"] * step + [fate]
    with pytest.raises(StoreUnavailable):
        await store.save_snapshot(term, new)
    assert await store.load_snapshot() in (old, new)
    await store.save_snapshot(term, newer)
    await lossy.deliver_copies()
    assert await store.load_snapshot() == newer


async def test_a_damaged_snapshot_is_not_returned(store, backend):
    await store.save_snapshot(await lead(store), b"state")
    await backend.commit(Write(put=[(layout.chunk_key(0, 0), b"stale")]))
    with pytest.raises(StoreUnavailable, match="damaged"):
        await store.load_snapshot()


@pytest.mark.parametrize("fate", ["delayed", "unanswered"])
async def test_late_copies_of_writes_undo_nothing(store, lossy, fate):
    term = await lead(store)
    for write in (lambda: store.append(term, 1, [b"once"]), lambda: store.put(term, {"a": b"1", "b": b"1"})):
        lossy.fates = [fate]
        with pytest.raises(StoreUnavailable):
            await write()
        await write()
    await store.delete(term, "a", "c")
    await store.put(term, {"b": b"2"})
    await lossy.deliver_copies()
    assert await read_all(store) == [b"once"]
    assert await store.get(["a", "b"]) == [None, b"2"]


async def test_a_write_beaten_by_its_own_copy_succeeds(store, lossy):
    lossy.fates = ["doubled"] * 100
    term = await store.campaign("a", "url")
    await store.append(term, 1, [b"once"])
    await store.put(term, {"a": b"1"})
    assert (term.epoch, await read_all(store), await store.get(["a"])) == (1, [b"once"], [b"1"])


async def test_an_append_that_committed_is_never_reported_as_changing_nothing(store, lossy, rivals):
    term = await lead(store)
    lossy.fates = ["unanswered"]
    with pytest.raises(StoreUnavailable):
        await store.append(term, 1, [b"committed"])
    await lead(rivals[0], "b")
    await store.append(term, 1, [b"committed"])
    assert await read_all(rivals[0]) == [b"committed"]


async def test_a_cancelled_call_does_not_answer_the_next(store):
    await store.put(await lead(store), {"a": b"1", "b": b"2"})
    for turns in range(1, 12):
        task = asyncio.create_task(store.get(["a"]))
        for _ in range(turns):
            await asyncio.sleep(0)
        task.cancel()
        assert await store.get(["b"]) == [b"2"]


async def test_a_dump_shows_one_moment(store, backend):
    term = await lead(store)
    await store.put(term, {f"{number:05}": b"old" for number in range(6000)})
    seen = {}
    async for page in backend.dump():
        await store.put(term, {"05999": b"new", "06000": b"new"})
        seen |= {key: value for key, value in page if key.startswith(b"a/")}
    assert [*seen.values()] == [b"old"] * 6000


async def test_a_newer_format_is_refused(store, backend):
    await backend.commit(Write(put=[(layout.IDENTITY, layout.encode(layout.Identity(2, "x")))]))
    with pytest.raises(StoreUnavailable, match="format 2"):
        await store.campaign("a", "url")
    assert await backend.get([layout.TERM]) == [None]


async def test_a_coordinator_does_not_lead_on_a_store_that_was_emptied_under_it(store, backend, rivals):
    term = await lead(store)
    await backend.commit(Write(delete=[EVERY_KEY]))
    with pytest.raises(StoreUnavailable, match="restart this coordinator"):
        await store.campaign(term.name, term.url)
    assert await eventually(lambda: rivals[0].campaign(term.name, term.url)) == term
    with pytest.raises(Deposed):
        await store.append(term, 1, [b"from the old store"])
