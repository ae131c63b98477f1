import asyncio
import fcntl
import os
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.git.rig import LINES, damage, full_disk, run_git
from tests.packs.rig import files_of
from tollgate.git.command import GitFailed
from tollgate.git.mirror.mirror import Main
from tollgate.local.ports import reserve_ports
from tollgate.packs.faults import FetchFailed, ServerFault
from tollgate.packs.publish import packer, publisher
from tollgate.worker.cache import cache as cache_module
from tollgate.worker.cache import folder, repository
from tollgate.worker.cache import repository as shared


def noise(size: int) -> str:
    return os.urandom(size).hex()


def total(transfers) -> int:
    return sum(size for _, size in transfers)


async def test_each_object_crosses_to_a_cell_once_and_to_a_machine_once(network, host):
    commits = [host.change(name) for name in "abcde"]
    # Two objects on one folder stand for two processes of one machine.
    caches = [network.machine(f"machine-{number % 3}") for number in range(6)]
    for chain in (commits, commits[1:]):
        tickets = await network.chain(*chain)
        await asyncio.gather(*(cache.ensure(network.cell_url, each) for cache in caches for each in tickets))
        assert [len(files_of(caches[0], ticket.tree)) for ticket in tickets] == list(range(3, len(chain) + 3))

    assert len(network.to_cell) == 3
    assert Counter(network.to_machines) == dict.fromkeys(network.to_cell, 3)
    for counter, crossed in (
        (network.relay.received, network.to_cell),
        (network.relay.sent, network.to_machines),
    ):
        counted = {
            each.labels["kind"]: each.value for each in counter.collect()[0].samples if "total" in each.name
        }
        assert counted == {
            "trees": total(crossed) - counted["streams"],
            "sources": 0,
            "streams": total(each for each in crossed if "streams" in each[0]),
        }
    indexes = map(str, caches[0].git_dir.glob("objects/pack/*.idx"))
    rows = [line.split() for line in run_git(caches[0].git_dir, "verify-pack", "-v", *indexes).splitlines()]
    objects = [(row[0], row[1]) for row in rows if len(row[0]) == 40]
    assert len(objects) == len(set(objects)) and {kind for _, kind in objects} == {"tree", "blob", "commit"}


async def test_an_idle_machine_catches_up_in_one_request_and_packs_do_not_pile_up(network, host, monkeypatch):
    monkeypatch.setattr(folder, "MOST_SMALL_PACKS", 4)
    idle, busy = network.machine("idle"), network.machine("busy")
    await network.deliver(idle, host.change("first"))
    trees = []
    for number in range(12):
        texts = {f"f{each}": f"{LINES}{number} {each}" for each in range(3)}
        trees.append(await network.deliver(busy, host.commit(host.first, texts)))
    network.to_machines.clear()
    await network.deliver(idle, host.change("last"))
    assert len(network.to_machines) == 1
    assert all(len(files_of(cache, tree)) == 5 for cache in (idle, busy) for tree in trees)
    assert len(list(busy.git_dir.glob("objects/pack/*.pack"))) <= 5


async def test_a_failover_does_not_send_the_repository_again(network, host):
    host.set_main(host.commit(host.first, {"large": noise(2**21)}))
    cache = network.machine()
    await network.deliver(cache, host.change("a"))
    await network.leader.land(host.change("landed"))
    await network.elect()
    network.restart_cell()
    network.to_cell.clear()
    assert "src/landed.txt" in files_of(cache, await network.deliver(cache, host.change("b")))
    assert total(network.to_cell) < 10_000


async def test_a_ticket_outlives_its_leader(network, host):
    commit = host.change("a")
    [ticket] = await network.chain(commit)
    network.has_leader = False
    cache = network.machine()
    fetch = asyncio.create_task(cache.ensure(network.cell_url, ticket))
    await network.elect()
    network.has_leader = True
    await network.chain(commit)
    await fetch
    assert "src/a.txt" in files_of(cache, ticket.tree)


async def test_a_dead_leaders_trees_cross_to_a_machine_once_and_may_share_objects(network, host, monkeypatch):
    monkeypatch.setattr(folder, "MOST_SMALL_PACKS", 2)
    commits = [host.change(name) for name in "abc"]
    tickets = await network.chain(*commits)
    await network.elect()
    await network.chain(*commits)
    cache = network.machine()
    for ticket in tickets * 2:
        await cache.ensure(network.cell_url, ticket)
    assert len(network.to_machines) == 2 + len(tickets)  # The root and the base too.
    assert [len(files_of(cache, ticket.tree)) for ticket in tickets] == [3, 4, 5]


async def test_trees_stay_complete_across_streams_and_old_packs_go(network, host, monkeypatch):
    monkeypatch.setattr(publisher, "STREAM_BYTES", 1)
    monkeypatch.setattr(cache_module, "KEPT_STREAMS", 2)
    cache, queued = network.machine(), [host.change(name) for name in "abcdef"]
    for number in range(5):
        queued.append(host.change(f"late-{number}"))
        for ticket in await network.chain(*queued):
            await cache.ensure(network.cell_url, ticket)
            assert files_of(cache, ticket.tree)
        await network.leader.land(queued.pop(0))
    groups = {path.name.partition(".")[0] for path in cache.git_dir.glob("objects/pack/*")}
    assert len(groups) == 3


async def test_main_itself_and_a_rewritten_main_have_tickets(network, host):
    cache = network.machine()
    for commit in (host.first, host.change("a"), host.commit(None, {"only": "this"})):
        host.set_main(commit)
        main = await network.leader.origin.read_main()
        await cache.ensure(network.cell_url, await network.publisher.ticket(main, main.tree))
        assert files_of(cache, main.tree) == host.git("ls-tree", "-r", "--name-only", commit).splitlines()
    await network.elect()
    assert files_of(cache, await network.deliver(cache, host.commit(commit, {"only": None}))) == []


async def test_a_file_that_becomes_a_directory_arrives_whole(network, host):
    cache = network.machine()
    commit = host.commit(host.first, {"src": "now a file", "README": None, 'README/"a\tb/c': "deep"})
    assert len(files_of(cache, await network.deliver(cache, commit))) == 2


@pytest.mark.parametrize("small_bytes", [1, folder.SMALL_BYTES])
@pytest.mark.parametrize("part", ["stream", "root"])
async def test_a_cells_damaged_copy_is_passed_over(network, host, part, small_bytes, monkeypatch):
    monkeypatch.setattr(folder, "SMALL_BYTES", small_bytes)
    [ticket] = await network.chain(host.change("a"))
    await network.machine("first").ensure(network.cell_url, ticket)
    [stream], [root] = network.relay._streams.values(), network.relay._trees._packs.values()
    log = stream.log if part == "stream" else root.result()
    os.pwrite(log._descriptor, b"rot", log.length - 30)
    cache = network.machine("second")
    await cache.ensure(network.cell_url, ticket)
    assert "src/a.txt" in files_of(cache, ticket.tree)


async def test_packs_of_another_version_are_refused(network, host, monkeypatch):
    monkeypatch.setattr(packer, "VERSION", b"TGP2")
    monkeypatch.setattr(shared, "RETRY_SECONDS", 0)
    with pytest.raises(FetchFailed, match="newer version"):
        await network.deliver(network.machine(), host.change("a"))


async def test_a_full_disk_fails_the_fetch_and_leaves_the_cache_usable(network, host):
    [ticket] = await network.chain(host.commit(host.first, {"large": noise(2**21)}))
    await network.machine("first").ensure(network.cell_url, ticket)
    cache = network.machine("second")
    with full_disk(), pytest.raises(FetchFailed, match="too large"):
        await cache.ensure(network.cell_url, ticket)
    assert not list(cache.git_dir.glob("objects/pack/incoming*"))
    await cache.ensure(network.cell_url, ticket)
    assert "large" in files_of(cache, ticket.tree)


async def test_a_pack_that_rots_on_the_machine_does_not_block_later_fetches(network, host, monkeypatch):
    monkeypatch.setattr(folder, "MOST_SMALL_PACKS", 2)
    cache = network.machine()
    for name in "ab":
        await network.deliver(cache, host.change(name))
    damage(next(cache.git_dir.glob("objects/pack/1-*.pack")))
    assert "src/c.txt" in files_of(cache, await network.deliver(cache, host.change("c")))


async def test_a_tree_is_never_published_in_part(network, host):
    main = await network.leader.origin.read_main()
    merged = await network.leader.merged(main.history, host.change("a"))
    await network.publisher.ticket(main, main.tree)
    lost = Main(main.commit, "1" * 40, main.history)
    with pytest.raises(GitFailed):
        await network.publisher.ticket(lost, merged.tree)
    with pytest.raises(GitFailed):
        await network.publisher.ticket(main, "1" * 40)


async def test_a_frozen_neighbour_does_not_stall_the_machine(network, host, monkeypatch):
    monkeypatch.setattr(repository, "FROZEN_SECONDS", 0.2)
    cache = network.machine()
    cache.git_dir.mkdir()
    with (cache.git_dir / "fetching").open("w") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        assert files_of(cache, await network.deliver(cache, host.change("a")))


async def test_a_silent_cell_can_be_abandoned_for_another(network, host):
    [ticket] = await network.chain(host.change("a"))
    cache, port, accepted = network.machine(), reserve_ports(), asyncio.Queue()
    async with await asyncio.start_server(lambda _, writer: accepted.put_nowait(writer), "127.0.0.1", port):
        stuck = asyncio.create_task(cache.ensure(f"http://127.0.0.1:{port}", ticket))
        writer = await accepted.get()
        cache.downloads.abandon(f"http://127.0.0.1:{port}")
        with pytest.raises(ServerFault, match="went silent"):
            await stuck
        writer.close()
    await cache.ensure(network.cell_url, ticket)
    assert files_of(cache, ticket.tree)


async def test_damage_found_by_many_workers_empties_the_cache_once(network, host):
    [ticket] = await network.chain(host.change("a"))
    first, second = network.machine(), network.machine()
    for cache in (first, second):
        await cache.ensure(network.cell_url, ticket)
    await first.discard()
    assert not list(first.git_dir.glob("objects/pack/*"))
    await first.ensure(network.cell_url, ticket)
    await second.discard()
    assert files_of(first, ticket.tree)


async def test_packs_need_the_right_token_and_a_well_formed_name(network, host):
    await network.leader.origin.read_main()
    tree, worker = f"trees/{host.tree(host.first)}", network.tokens.header("worker")
    for url, headers, status in [
        (f"{network.cell_url}/packs/{tree}", {}, 401),
        (f"{network.leader_url}/internal/packs/{tree}", worker, 403),
        (f"{network.cell_url}/packs/trees/--all", worker, 404),
        (f"{network.cell_url}/packs/trees/{host.git('rev-parse', 'main:README')}", worker, 404),
        (f"{network.cell_url}/packs/sources?ask=e30", worker, 503),
        (f"{network.cell_url}/packs/streams/1-a?start=-1&need=5", worker, 404),
        (f"{network.cell_url}/packs/streams/1-a?start=0&need=5", worker, 404),
        (f"{network.cell_url}/packs/{tree}", worker, 200),
    ]:
        async with network.session.get(url, headers=headers) as response:
            assert response.status == status, url


async def test_a_cache_that_lacks_a_tickets_root_does_not_cover_it(network):
    ticket = (await network.supply(cache := network.machine(), network.host.change("a"))).ticket
    assert cache.covers(ticket) and not cache.covers(replace(ticket, root="0" * 40))


async def test_trees_whose_parents_a_stream_lacks_are_not_each_compared_with_main(network, monkeypatch):
    main, trees = await network.leader.origin.read_main(), []
    onto, added, compared = main.history, network.publisher._added, []
    for number in range(8):
        trees.append((onto := await network.leader.merged(onto, network.host.change(f"c{number}"))).tree)

    async def noted(*arguments):
        found = await added(*arguments)
        compared.extend(path for each in found[0] for path in each.files.values())
        return found

    monkeypatch.setattr(network.publisher, "_added", noted)
    await network.publisher.publish(main, zip(trees[::2], trees[1::2], strict=True))
    assert len(compared) == 8
    await (cache := network.machine()).ensure(
        network.cell_url, await network.publisher.ticket(main, trees[7])
    )
    assert {f"src/c{number}.txt" for number in range(8)} < set(files_of(cache, trees[7]))
