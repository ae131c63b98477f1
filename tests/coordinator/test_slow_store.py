"""A store behind a slow or lossy link."""

import asyncio
import contextlib
import itertools
import math
from types import SimpleNamespace

import pytest

from tests.coordinator.rig import PATIENCE_SECONDS
from tollgate.coordinator.leadership import election
from tollgate.coordinator.leadership.election import Election
from tollgate.coordinator.storage import snapshots, write_times
from tollgate.coordinator.storage.snapshots import Loader, load_state
from tollgate.coordinator.storage.write_times import WriteTimes
from tollgate.core.records import Paused, encode_record
from tollgate.core.requests import Requests
from tollgate.store import backend, fenced
from tollgate.store.backend import PIECE_BYTES
from tollgate.store.interface import StoreUnavailable


def lossy(monkeypatch, owner, method, fails):
    """Makes the calls fail for whose number and arguments `fails` is true."""
    call, numbers = getattr(owner, method), itertools.count(1)

    async def failing(*arguments):
        if fails(next(numbers), *arguments):
            raise StoreUnavailable("no answer")
        return await call(*arguments)

    monkeypatch.setattr(owner, method, failing)


@pytest.fixture
async def ended(site, monkeypatch):
    """A coordinator that has landed a change and died. The least page of the log is two records."""
    monkeypatch.setattr(snapshots, "LEAST_PAGE", 2)
    leader = await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    await leader.kill()
    return leader


async def test_a_coordinator_gets_its_state_though_each_term_carries_only_one_page(site, ended, monkeypatch):
    expected, states = await load_state(site.store), []
    lossy(monkeypatch, site.store, "read", lambda _, __, limit: limit > 2)

    def leader(_context, _term, state, **_):
        states.append(state)
        raise StoreUnavailable("that will do")

    monkeypatch.setattr(election, "Leader", leader)
    site.configure("cluster", coordinators={"next": "http://unused"})
    mirror = SimpleNamespace(pace=SimpleNamespace(note_other_pusher=lambda: None))
    candidate = Election(SimpleNamespace(config=site.config, store=site.store, mirror=mirror), "next")
    for _ in range(expected.index + 2):
        with pytest.raises(StoreUnavailable):
            await candidate._serve(ended.term)
    assert states[0] == expected


async def test_what_was_fetched_gives_way_to_a_newer_snapshot(site, ended):
    loader = Loader(site.store)
    await loader.load(through=3)
    leader = await site.elect()
    await site.verdict((await site.approve(site.host.change("B"))).id)
    await site.store.trim(leader.term, await leader.leader._snapshots.save() - 1)
    await leader.kill()
    assert await loader.load() == await load_state(site.store)


@pytest.mark.parametrize("lost", [0, 3])
async def test_and_to_a_store_that_has_gone_back(site, ended, monkeypatch, lost):
    loader, log = Loader(site.store), await site.store.read(0, 1000)
    await loader.load()
    # Without those, or else with another last record.
    other = (len(log), encode_record(Paused(0.0, "in the other history")))
    log = log[:-lost] if lost else [*log[:-1], other]

    async def read(after, limit):
        return log[after : after + limit]

    monkeypatch.setattr(site.store, "read", read)
    assert await loader.load() == await load_state(site.store)


async def test_a_snapshot_is_saved_though_the_link_breaks_after_each_piece(site, monkeypatch):
    monkeypatch.setattr(fenced, "PIECE_BYTES", 100)
    leader = (await site.elect()).leader
    chunks = itertools.count()

    def breaks(_, write):
        return any(key.startswith(b"s/") for key, _ in write.put) and next(chunks) % 2

    lossy(monkeypatch, site.store._backend, "commit", breaks)
    for _ in range(100):
        # The state moves on.
        await site.ask(lambda service: service.pause("for a moment"))
        await site.ask(lambda service: service.resume())
        with contextlib.suppress(StoreUnavailable):
            index = await leader._snapshots.save()
            break
    assert (await snapshots.load_snapshot(site.store)).index == index


@pytest.mark.parametrize(("quick_seconds", "grows"), [(0, False), (math.inf, True)])
async def test_a_burst_of_records_goes_in_small_appends_unless_they_are_quick(
    site, monkeypatch, quick_seconds, grows
):
    """The lease is renewed behind each."""
    monkeypatch.setattr(backend, "QUICK_WRITE_SECONDS", quick_seconds)
    engine, sizes = (await site.elect()).leader.engine, []
    lossy(monkeypatch, site.store, "append", lambda *facts: sizes.append(sum(map(len, facts[-1]))))
    for number in range(40):
        engine.request(Requests.pause, f"{number:12000}")
    await engine.stored()
    assert sum(sizes) > 7 * PIECE_BYTES
    assert (max(sizes) > PIECE_BYTES) == grows
    assert len(await site.events("paused")) == 40


async def test_status_says_when_a_slow_store_holds_merging_up_and_when_that_is_over(site, monkeypatch):
    await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    site.farm.held = True
    change, append = await site.approve(site.host.change("B")), site.store.append

    async def slow_append(*arguments):
        await asyncio.sleep(write_times.SLOW_SECONDS)
        await append(*arguments)

    async def status_once(condition):
        async with asyncio.timeout(PATIENCE_SECONDS):
            while not condition(status := await site.ask(lambda service: service.status())):
                pass
        return status

    with monkeypatch.context() as patch:
        patch.setattr(site.store, "append", slow_append)
        status = await status_once(lambda status: status.stalled)
        assert status.stalled.startswith("the store is slow: a write takes over")
        assert status.stalled in status.notices
        assert "the store is slow" in (await site.change(change.id)).stalled
    await status_once(lambda status: "store" not in f"{status.stalled} {status.notices}")


@pytest.mark.parametrize(
    ("writes", "queue", "run_seconds", "is_slow", "stalls"),
    [
        ([2.5, 2.2, 3.0], [1], 3.0, True, True),
        ([2.5, 2.2, 3.0], [1], 2100.0, True, False),
        ([2.5, 2.2, 3.0], [], 3.0, True, False),
        ([0.01, 30.0, 2.0], [1], 3.0, False, False),
        ([30.0], [1], 3.0, False, False),
    ],
)
def test_it_is_a_stall_only_if_changes_wait_longer_for_writes_than_for_tests(
    writes, queue, run_seconds, is_slow, stalls
):
    times, state = WriteTimes(), SimpleNamespace(queue=queue, trend=SimpleNamespace(run_seconds=run_seconds))
    for seconds in writes:
        times.note(seconds)
    assert ("over 2 s" in (times.notice or ""), bool(times.stall(state))) == (is_slow, stalls)
