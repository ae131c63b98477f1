"""Orders of events that real faults rarely bring about, forced by stepping in before a write."""

import asyncio
import contextlib
import os

import pytest

from tests.store.rig import lead, read_all
from tollgate.base.errors import Conflict, TollgateError
from tollgate.coordinator.leadership.lease import keep_lease
from tollgate.store import backup, layout
from tollgate.store.backend import EVERY_KEY, MAX_VALUE_BYTES, Write
from tollgate.store.connect import open_backend
from tollgate.store.fenced import FencedStore
from tollgate.store.interface import Deposed, StoreUnavailable

LEASE_SECONDS = 0.1


class Stepped:
    """Runs each of `before_commit` before one write, and each of `after_get` after one read."""

    def __init__(self, backend):
        self.backend, self.before_commit, self.after_get, self.sent = backend, [], [], []
        self.scan, self.dump = backend.scan, backend.dump

    async def commit(self, write):
        self.sent.append(write)
        if self.before_commit:
            await self.before_commit.pop(0)()
        return await self.backend.commit(write)

    async def get(self, keys):
        values = await self.backend.get(keys)
        if self.after_get:
            await self.after_get.pop(0)()
        return values


async def nothing():
    pass


async def delay():
    raise StoreUnavailable("delayed")


@pytest.fixture
async def backend(sqlite):
    backend = await open_backend(sqlite)
    yield backend
    await backend.close()


@pytest.fixture
def stepped(backend):
    return Stepped(backend)


@pytest.fixture
def store(stepped):
    return FencedStore(stepped, LEASE_SECONDS)


@pytest.fixture
def rival(backend):
    return FencedStore(backend, LEASE_SECONDS)


@pytest.fixture
async def saved(backend, rival, tmp_path):
    """A backup of one row, taken during a term."""
    term = await lead(rival)
    await rival.put(term, {"row": b"saved"})
    await backup.back_up(backend, path := tmp_path / "backup", str)
    return path, term


async def test_a_renewal_that_comes_just_before_a_campaign_wins(store, stepped, rival):
    term = await lead(rival)
    await store.leader()
    await asyncio.sleep(2 * LEASE_SECONDS)
    stepped.before_commit = [lambda: rival.renew(term)]
    assert await store.campaign("late", "url") is None
    await rival.renew(term)


async def test_a_slow_answer_does_not_age_the_lease(store, stepped, rival):
    term = await lead(rival)
    await store.leader()
    stepped.after_get = [lambda: asyncio.sleep(2 * LEASE_SECONDS)]
    assert await store.leader() == term


async def test_a_successors_equal_append_is_not_taken_for_ones_own(store, rival):
    term = await lead(store)
    await rival.append(await lead(rival, "second"), 1, [b"same"])
    with pytest.raises(Deposed):
        await store.append(term, 1, [b"same"])


async def test_an_append_past_the_limit_is_refused(store):
    with pytest.raises(ValueError, match="a row holds"):
        await store.append(await lead(store), 1, [bytes(MAX_VALUE_BYTES)])
    assert await read_all(store) == []


async def test_a_late_pointer_never_names_chunks_that_are_being_overwritten(store, stepped, backend):
    term = await lead(store)
    await store.save_snapshot(term, b"old")
    # The save's last write is held back, and arrives just after the next save has picked its slot.
    original = stepped.commit

    async def hold_pointer(write):
        if layout.SNAPSHOT in dict(write.put):
            stepped.commit, stepped.after_get = original, [lambda: backend.commit(write)]
            await delay()
        return await original(write)

    stepped.commit = hold_pointer
    with pytest.raises(StoreUnavailable):
        await store.save_snapshot(term, b"new")
    stepped.before_commit = [nothing, nothing, nothing, delay]
    with pytest.raises(StoreUnavailable):
        await store.save_snapshot(term, os.urandom(2 * 2**20))
    assert await store.load_snapshot() in (b"old", b"new")


async def test_snapshots_saved_at_once_do_not_mix(store):
    term, snapshots = await lead(store), [os.urandom(size * 2**19) for size in (4, 2)]
    await asyncio.gather(*(store.save_snapshot(term, data) for data in snapshots))
    assert await store.load_snapshot() == snapshots[-1]


async def test_a_late_put_does_not_outlive_a_delete_that_found_nothing(store, stepped, backend):
    term = await lead(store)
    stepped.before_commit = [delay]
    with pytest.raises(StoreUnavailable):
        await store.put(term, {"row": b"late"})
    late = stepped.sent[-1]
    await store.delete(term, "a", "z")
    await backend.commit(late)
    assert await store.get(["row"]) == [None]


async def test_a_new_leaders_first_put_is_written(store, rival):
    await rival.put(await lead(rival), {"row": b"first"})
    await store.put(await lead(store, "second"), {"row": b"second"})
    assert await store.get(["row"]) == [b"second"]


async def test_the_snapshot_of_another_store_is_not_loaded(store, backend, rival):
    await lead(store)
    await backend.commit(Write(delete=[EVERY_KEY]))
    await rival.save_snapshot(await lead(rival), b"another gate's")
    with pytest.raises(StoreUnavailable, match="restart this coordinator"):
        await store.load_snapshot()


async def test_a_leader_that_wakes_as_a_restore_begins_stops_it(stepped, rival, saved):
    path, term = saved
    await rival.put(term, {"row": b"newer"})
    stepped.before_commit = [lambda: rival.renew(term)]
    with pytest.raises(Conflict):
        await backup.restore(stepped, backup.Contents(path), True, str)
    assert await rival.get(["row"]) == [b"newer"]


async def test_a_leader_between_two_renewals_stops_a_restore(backend, saved):
    leader = FencedStore(backend, 2.0)
    keeper = asyncio.create_task(keep_lease(leader, await lead(leader), 2.0))
    with pytest.raises(Conflict):
        await backup.restore(backend, backup.Contents(saved[0]), True, str)
    assert keeper.cancel()


async def test_late_copies_of_a_restores_writes_undo_nothing(stepped, backend, store, saved):
    async def deliver_copies():
        for write in stepped.sent[:-1]:
            if write.delete:
                await backend.commit(write)

    stepped.before_commit = [deliver_copies] * 100
    await backup.restore(stepped, backup.Contents(saved[0]), True, str)
    assert await store.get(["row"]) == [b"saved"]


async def test_a_restore_ends_the_backups_term(backend, store, saved):
    await backup.restore(backend, backup.Contents(saved[0]), True, str)
    with pytest.raises(Deposed):
        await store.renew(saved[1])


async def test_a_half_restored_store_is_not_backed_up(stepped, backend, saved, tmp_path):
    async def start_a_restore():
        stepped.before_commit = [nothing, nothing, delay]
        with contextlib.suppress(StoreUnavailable):
            await backup.restore(stepped, backup.Contents(saved[0]), True, str)

    stepped.after_get = [start_a_restore]
    for _ in ("begun before the restore", "begun after it"):
        with pytest.raises(StoreUnavailable, match="restore has not finished"):
            await backup.back_up(stepped, tmp_path / "half", str)
    assert not (tmp_path / "half").exists()


async def test_a_file_that_appears_during_a_backup_is_kept(backend, saved, tmp_path):
    path = tmp_path / "taken"
    with pytest.raises(TollgateError, match="exists"):
        await backup.back_up(backend, path, lambda _: path.write_text("someone's"))
    assert path.read_text() == "someone's"
