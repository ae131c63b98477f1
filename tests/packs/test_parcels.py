"""A large change's files travel beside the stream."""

import asyncio
import secrets

import pytest

from tests.packs.rig import files_of
from tollgate.packs.publish import packer, publisher
from tollgate.packs.publish.packer import Packer

LARGE = 200_000


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    monkeypatch.setattr(packer, "MOST_STREAMED_BYTES", LARGE // 2)
    monkeypatch.setattr(packer, "MOST_STREAMED_FILES", 20)


def large_change(host, files: int = 1) -> str:
    return host.commit(host.first, {f"large/{n}": secrets.token_hex(LARGE // files) for n in range(files)})


def copies(record: list[tuple[str, int]]) -> int:
    return sum(size for _, size in record) // LARGE


@pytest.mark.parametrize("files", [1, 50])
async def test_no_other_build_waits_for_a_large_change(network, host, monkeypatch, files):
    asked, go_on, pack = asyncio.Event(), asyncio.Event(), Packer.parcel

    async def held(*arguments, **options):
        asked.set()
        await go_on.wait()
        async for chunk in pack(*arguments, **options):
            yield chunk

    monkeypatch.setattr(Packer, "parcel", held)
    cache, small, large = network.machine(), host.change("a"), large_change(host, files)
    # A scout holds both, and only the whole of it is published.
    main = await network.leader.origin.read_main()
    both = await network.leader.merged(await network.leader.merged(main.history, large), small)
    ticket = await network.publisher.ticket(main, both.tree)
    waiting = asyncio.create_task(cache.ensure(network.cell_url, ticket))
    await asked.wait()
    assert "src/a.txt" in files_of(cache, await network.deliver(cache, small))
    assert not waiting.done()
    go_on.set()
    await waiting
    assert len(files_of(cache, ticket.tree)) == 3 + files


async def test_a_parcel_crosses_once_for_all_futures_and_streams_and_then_goes(network, host, monkeypatch):
    monkeypatch.setattr(publisher, "STREAM_BYTES", 1)
    caches, large = [network.machine(), network.machine()], large_change(host)
    for name in "abcdef":
        for ticket in await network.chain(host.change(name), large, host.change(f"behind-{name}")):
            await asyncio.gather(*(cache.ensure(network.cell_url, ticket) for cache in caches))
            assert files_of(caches[0], ticket.tree)
    assert (copies(network.to_cell), copies(network.to_machines)) == (1, 1)
    for name in "gh":
        await network.deliver(caches[0], host.change(name))
    assert sum(path.stat().st_size for path in caches[0].git_dir.rglob("*.pack")) < LARGE


async def test_a_build_on_a_main_that_has_gained_a_large_change_is_complete(network, host):
    await network.deliver(network.machine(), host.change("a"))
    await network.leader.land(large_change(host))
    cache = network.machine("new")
    assert "large/0" in files_of(cache, await network.deliver(cache, host.change("b")))
    assert "large/0" in files_of(cache, await network.deliver(cache, host.change("c")))


async def test_a_tree_whose_parcel_went_with_its_leader_comes_by_itself(network, host):
    cache, small, large = network.machine(), host.change("a"), large_change(host)
    first, second = await network.chain(small, large)
    await cache.ensure(network.cell_url, first)
    await network.elect()
    await network.leader.origin.read_main()
    await network.leader.merged(await network.leader.merged(host.first, small), large)
    await cache.ensure(network.cell_url, second)
    assert "large/0" in files_of(cache, second.tree)


async def test_a_stream_is_not_closed_for_being_as_long_as_the_queue(network, host, monkeypatch):
    monkeypatch.setattr(publisher, "STREAM_BYTES", 40_000)
    monkeypatch.setattr(publisher, "LARGE_PACK_BYTES", 10_000)
    queued = [host.commit(host.first, {name: secrets.token_hex(20_000)}) for name in "abc"]
    tips = [(await network.chain(*queued, host.change(name)))[-1] for name in "def"]
    assert len({tip.stream for tip in tips}) == 1


async def test_a_folder_that_was_sent_without_its_large_files_needs_their_parcel_in_any_tree(network, host):
    large = large_change(host)
    await network.chain(host.change("a"), large)
    ticket = (await network.chain(host.change("b"), large))[-1]
    await (cache := network.machine()).ensure(network.cell_url, ticket)
    assert "large/0" in files_of(cache, ticket.tree)
