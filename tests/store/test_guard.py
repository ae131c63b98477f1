"""Real guards and real etcd, with bad disks, kills, pauses and partitions."""

import asyncio
import signal

import aiohttp
import msgspec
import pytest

from tests.store.rig import NAMES, Writer, config_with, eventually, lead
from tollgate.base.config import Cluster
from tollgate.local.ports import reserve_url
from tollgate.store.interface import StoreUnavailable


@pytest.fixture
async def writer(trio, connect):
    store = await connect(trio.config)
    writer = Writer(store, await lead(store))
    await writer.write(5)
    return writer


async def refusal(writer) -> str:
    with pytest.raises(StoreUnavailable) as refused:
        await writer.store.renew(writer.term)
    return str(refused.value)


async def write_without_c(trio, writer):
    """Leaves writes on a and b alone, and a copy of b's disk from before them."""
    await trio.copy_disk("b")
    trio.links.isolate("c")
    await writer.write(10)


def spoil(trio, name, disk):
    if disk == "old":
        trio.put_back_disk(name)
    elif disk == "empty":
        trio.wipe(name)
    elif disk == "corrupt":
        [wal] = (trio.folder / name).glob("etcd/member/wal/*.wal")
        with wal.open("r+b") as file:
            file.seek(100)
            file.write(b"\xff" * 200)


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_bad_disk_forms_no_quorum_with_a_member_that_is_behind(trio, writer, disk):
    await write_without_c(trio, writer)
    await trio.kill("a", "b")
    spoil(trio, "b", disk)
    trio.links.heal()
    trio.start("b")
    await trio.says("b", "can't check its disk without both other members [a: ")
    await trio.says("c", "no quorum")
    text = await refusal(writer)
    assert "a: can't be reached; b: waiting: it can't check its disk" in text
    assert "c: running: no quorum" in text
    trio.start("a")
    await trio.ready()
    await writer.write()
    await writer.check()


@pytest.mark.parametrize("disk", ["good", "old", "empty", "corrupt"])
async def test_all_die_at_once_and_one_disk_comes_back(trio, writer, disk):
    await write_without_c(trio, writer)
    await trio.kill(*NAMES)
    spoil(trio, "b", disk)
    trio.links.heal()
    trio.start(*NAMES)
    await trio.ready()
    await trio.kill("a")
    await writer.write()
    await writer.check()


async def test_every_member_is_replaced_in_turn(trio, writer):
    for _ in NAMES:
        name = next(
            name for name in (await trio.ready(), *NAMES) if not (trio.folder / f"{name}.new").exists()
        )
        await trio.kill(name)
        trio.wipe(name)
        (trio.folder / f"{name}.new").touch()
        await writer.write(3)
        trio.start(name)
    await trio.ready()
    await writer.check()


async def test_two_empty_disks_pause_the_store_in_spite_of_init(trio, writer):
    await trio.kill(*NAMES)
    trio.keep_disk("b")
    trio.wipe("a")
    trio.wipe("b")
    trio.start(*NAMES)
    await trio.says("a", "only c has readable data")
    assert "writes may be missing" in await refusal(writer)
    await trio.kill("b")
    trio.put_back_disk("b")
    trio.start("b")
    await trio.ready()
    await writer.check()


async def test_three_unreadable_disks_are_not_taken_for_empty_ones(trio, writer):
    await trio.kill(*NAMES)
    for name in NAMES:
        spoil(trio, name, "corrupt")
    trio.start(*NAMES)
    await trio.says("a", "no member has readable data")
    assert [*trio.folder.glob("*/etcd.set-aside")] == []


async def test_a_paused_leader_is_left_and_catches_up(trio, writer):
    leader = await trio.ready()
    trio.send(leader, signal.SIGSTOP)
    await writer.write(5)
    trio.send(leader, signal.SIGCONT)
    await trio.ready()
    await trio.kill(next(name for name in NAMES if name != leader))
    await writer.write()
    await writer.check()


@pytest.mark.parametrize("cut", ["both ways", "deaf", "mute", "can't dial", "one link"])
async def test_writes_go_on_when_the_leader_is_cut_off(trio, writer, cut):
    leader = await trio.ready()
    others = [name for name in NAMES if name != leader]
    for other in others[:1] if cut == "one link" else others:
        if cut in ("both ways", "deaf", "one link"):
            trio.links.cut(other, leader)
        if cut in ("both ways", "mute", "one link"):
            trio.links.cut(leader, other)
    if cut == "can't dial":
        trio.links.refused |= {(leader, other) for other in others}
        await trio.kill(leader)
        trio.start(leader)
        await trio.says(leader, "can't check its disk")
    await writer.write(10)
    trio.links.heal()
    await trio.ready()
    await writer.write()
    await writer.check()


async def test_nothing_is_written_or_read_while_all_are_apart(trio, writer):
    for name in NAMES:
        trio.links.isolate(name)
    await asyncio.gather(*(trio.says(name, "no quorum") for name in NAMES))
    assert (await refusal(writer)).count("running: no quorum") == 3
    with pytest.raises(StoreUnavailable):
        await writer.store.read(0, 1)
    trio.links.heal()
    await writer.write()
    await writer.check()


async def test_a_killed_etcd_is_started_again_and_distrusted(trio, writer):
    before = (await trio.reports())["a"].nonce
    trio.links.isolate("a")
    [etcd] = trio.etcds("a")
    etcd.kill()
    await trio.says("a", "waiting")
    trio.links.heal()
    await trio.ready()
    assert (await trio.reports())["a"].nonce != before
    await writer.check()


async def test_a_stopped_guard_takes_its_etcd_along(trio, writer):
    leader = await trio.ready()
    [etcd] = trio.etcds(leader)
    guard = trio.guards.pop(leader)
    guard.terminate()
    assert await asyncio.to_thread(guard.wait) == 0
    assert not etcd.is_running()
    await writer.write()
    assert "Traceback" not in (trio.folder / f"{leader}.log").read_text()


async def test_a_member_moves_to_a_new_address_while_its_old_machine_still_runs(trio, writer, connect):
    old_url, new_url = trio.config.cluster.stores["c"], reserve_url()
    urls = trio.config.cluster.stores | {"c": new_url}
    moved = config_with(Cluster(stores=urls), trio.config.security)
    for name in NAMES:
        (trio.folder / f"{name}.toml").write_bytes(msgspec.toml.encode(moved))
    (trio.folder / "c").rename(trio.folder / "old-c")
    trio.guards["old-c"] = trio.guards.pop("c")
    trio.config = moved
    trio.start("c")
    await trio.says("c", "has not been reached at its address by a and b")
    await writer.write(3)
    await trio.kill("a", "b")
    trio.start("a", "b")
    await trio.ready()
    writer.store = await connect(moved)
    await writer.write(3)
    await writer.check()
    async with aiohttp.ClientSession() as session:

        async def old_machine_is_out() -> bool:
            return (await session.get(f"{old_url}/healthz")).status == 503

        assert await eventually(old_machine_is_out)
