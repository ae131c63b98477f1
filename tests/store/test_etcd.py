"""What etcd's manual and change log say that it may do."""

import asyncio
import contextlib
import os
import re
import shlex

import pytest

from tests.store.rig import NAMES, Writer, eventually, lead, read_all
from tollgate.store.backend import PIECE_BYTES, Write
from tollgate.store.backup import Contents, back_up, restore
from tollgate.store.connect import open_backend
from tollgate.store.etcd import (
    BULK_WRITE_SECONDS,
    HEDGE_SECONDS,
    OUTVOTED_PATH,
    EtcdBackend,
    Header,
    MemberError,
    Pair,
    RangeReply,
    Step,
    TxnReply,
)
from tollgate.store.fenced import FencedStore
from tollgate.store.guard.gateway import OWN, Gateway
from tollgate.store.guard.peers import Status
from tollgate.store.guard.process import find_etcd
from tollgate.store.interface import StoreUnavailable, StoreUnreadable, Term


@pytest.fixture
async def backend(trio):
    backend = await open_backend(trio.config)
    yield backend
    await backend.close()


async def tell_etcd(trio, name, path, body, reply=object):
    """Through the member's private socket, as its guard does."""
    with contextlib.chdir(trio.folder / name):
        gateway = Gateway()
        try:
            return await gateway.ask(OWN, path, body, reply, 30)
        finally:
            await gateway.close()


async def test_an_answer_from_before_an_earlier_one_is_not_believed():
    answers = (
        [(1, 9, b"new")] * 2 + [(1, 8, b"stale")] + [(1, 9, b"new")] * 2 + [(2, 1, b"of a new cluster")] * 2
    )

    class Scripted:
        async def ask(self, name, path, *_):
            assert path != OUTVOTED_PATH
            cluster, revision, value = answers.pop(0)
            return RangeReply(Header(revision, cluster_id=cluster), [Pair(b"key", value)])

    backend = EtcdBackend(Scripted(), NAMES)
    for expected in (b"new", b"new", b"of a new cluster"):
        assert await backend.scan(b"a", b"z", 1) == [(b"key", expected)]


async def test_members_that_all_differ_count_as_a_damaged_store_which_a_restore_may_replace():
    class Damaged:
        async def ask(self, name, *_):
            return RangeReply(Header(9, cluster_id=1), [Pair(b"key", name.encode())])

    with pytest.raises(StoreUnreadable, match="restore a backup"):
        await EtcdBackend(Damaged(), NAMES).scan(b"a", b"z", 1)


@pytest.mark.parametrize("bad", ["a", "b"])
async def test_a_row_that_one_disk_has_damaged_is_outvoted_and_copied_again(trio, connect, bad):
    store = await connect(trio.config)
    term = await lead(store)
    await store.append(term, 1, [b"change 2 was withdrawn"])
    await store.put(term, {"row": b"change 2 was withdrawn"})
    db = trio.folder / bad / "etcd/member/snap/db"
    await eventually(lambda: asyncio.to_thread(lambda: db.read_bytes().count(b"a/row")))
    # In place, under the running etcd.
    with db.open("r+b") as file:
        for found in re.finditer(b"change 2 was", file.read()):
            os.pwrite(file.fileno(), b"change 3", found.start())

    async def is_set_aside():
        reader = await connect(trio.config)
        assert await read_all(reader) == await reader.get(["row"]) == [b"change 2 was withdrawn"]
        return (trio.folder / bad / "etcd.set-aside").exists()

    await eventually(is_set_aside)
    await trio.ready()
    row = await tell_etcd(trio, bad, "/v3/kv/range", {"key": b"a/row"}, RangeReply)
    assert row.kvs[0].value == b"change 2 was withdrawn"


async def test_a_check_of_the_fence_goes_through_the_log(trio, connect):
    store, leader = await connect(trio.config), await trio.ready()
    term = await lead(store)

    async def log_end():
        return int((await tell_etcd(trio, leader, "/v3/maintenance/status", {}))["raftIndex"])

    before = await log_end()
    await store.append(term, 1, [])
    assert await log_end() > before


async def test_a_slow_part_of_a_snapshot_is_not_slowed_further_by_copies():
    large = []

    class Slow:
        async def ask(self, name, path, body, reply, seconds, *more):
            if len(str(body)) > PIECE_BYTES:
                large.append(name)
                await asyncio.sleep(2 * HEDGE_SECONDS)
            return TxnReply(succeeded=True, responses=[Step()])

    await FencedStore(EtcdBackend(Slow(), NAMES), 1).save_snapshot(Term(1, "a", "url"), bytes(PIECE_BYTES))
    assert large == ["a"]


@pytest.mark.parametrize(
    "read", [lambda store: store.scan(b"a", b"z", 100), lambda store: store.get([b"key"] * 100)]
)
async def test_no_member_is_asked_twice_for_a_large_read_that_is_slow(read, monkeypatch):
    monkeypatch.setattr("tollgate.store.etcd.HEDGE_SECONDS", 0.001)
    under_way, copies = [], []

    class Slow:
        async def ask(self, name, path, body, reply, *_):
            under_way.append(name)
            copies.append(under_way.count(name))
            try:
                await asyncio.sleep(0.2)
            finally:
                under_way.remove(name)
            return reply()

    await read(EtcdBackend(Slow(), NAMES))
    assert max(copies) == 1


async def test_a_restore_gives_its_scans_and_writes_the_time_that_a_large_store_needs(
    trio, backend, connect, tmp_path
):
    await lead(await connect(trio.config))
    await back_up(backend, file := tmp_path / "backup", lambda _: None)
    ask, allowed = backend._members.ask, []

    async def noted(name, path, body, reply, seconds, *more):
        if "range_end" in body or body.get("compare"):
            allowed.append(seconds)
        return await ask(name, path, body, reply, seconds, *more)

    backend._members.ask = noted
    await restore(backend, Contents(file), True, lambda _: None)
    assert round(min(allowed), 1) >= BULK_WRITE_SECONDS


async def test_a_dump_has_no_huge_page(trio, backend, connect):
    store = await connect(trio.config)
    await store.save_snapshot(await lead(store), os.urandom(20 * 2**20))
    sizes = [sum(len(value) for _, value in page) async for page in backend.dump()]
    assert max(sizes) <= 2 * 2**20 < 20 * 2**20 < sum(sizes)


async def test_a_backup_overtaken_by_compaction_says_so_at_once(trio, backend, connect, tmp_path):
    store = await connect(trio.config)
    await store.put(await lead(store), {"row": b"1"})
    pages = backend.dump()
    await anext(pages)
    await backend.commit(Write(put=[(b"later", b"1")]))
    now = (await tell_etcd(trio, "a", "/v3/kv/range", {"key": b"later"}, RangeReply)).header.revision
    await tell_etcd(trio, "a", "/v3/kv/compaction", {"revision": now, "physical": True})
    with pytest.raises(StoreUnavailable, match="run it again"):
        await asyncio.wait_for(anext(pages), 10)
    assert (await back_up(backend, tmp_path / "backup", str)).rows


async def test_the_alarm_of_a_dead_member_does_not_stop_the_store(trio, connect):
    store = await connect(trio.config)
    writer = Writer(store, await lead(store))
    member = (await tell_etcd(trio, "c", "/v3/maintenance/status", {}, Status)).header.member_id
    await trio.kill("c")
    await writer.write()
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": str(member)}
    await tell_etcd(trio, "a", "/v3/maintenance/alarm", alarm)
    await asyncio.wait_for(writer.write(), 20)
    await writer.check()


async def test_a_member_with_a_full_disk_leaves_the_other_two_in_peace(trio, tmp_path, monkeypatch):
    cramped = tmp_path / "cramped"
    cramped.write_text(f'#!/bin/sh\nulimit -f 1000\nexec {shlex.quote(str(find_etcd()))} "$@"\n')
    cramped.chmod(0o755)
    monkeypatch.setenv("TOLLGATE_ETCD", str(cramped))

    async def elections():
        # During an election, etcd gives no answer.
        with contextlib.suppress(MemberError):
            return int((await tell_etcd(trio, "a", "/v3/maintenance/status", {}))["raftTerm"])

    await trio.kill("c")
    trio.wipe("c")
    trio.start("c")
    await trio.says("c", "etcd ended")
    before = await eventually(elections)
    await asyncio.sleep(10)
    assert 0 < await eventually(elections) - before <= 5
