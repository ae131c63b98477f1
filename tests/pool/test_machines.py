"""A machine's nodes share one link, and each of its processes may die or freeze alone."""

import asyncio
import signal

import psutil
import pytest
from yarl import URL

from tests.pool.rig import alive, until
from tollgate.worker.link.uplink import ranked


async def machine(rig, count=2, cells=1):
    """Returns the process that has the link, and those of the nodes."""
    await rig.up(cells=cells, machines=0, shards=1)
    rig.start_machine("m0", count)
    await until(lambda: rig.pool.live == count)
    # The scan can take seconds, and a leader whose loop stands still loses its cell and its offers.
    return await asyncio.to_thread(link_and_nodes, rig)


def link_and_nodes(rig):
    ports = {URL(url).port for url in rig.cells.values()}
    children = psutil.Process(rig.processes["m0"].pid).children()
    (link,) = (
        child
        for child in children
        if any(to.raddr and to.raddr.port in ports for to in child.net_connections())
    )
    return link, [child for child in children if child != link]


def node_of(rig, build, nodes):
    return next(each for each in psutil.Process(*rig.pids(build)).parents() if each in nodes)


@pytest.mark.parametrize("fault", ["kill", "suspend"])
async def test_a_lost_node_costs_only_its_own_build(rig, fault):
    _, nodes = await machine(rig)
    await rig.run(1, 2)
    getattr(node := node_of(rig, 1, nodes), fault)()
    try:
        await until(lambda: rig.heard.lost and not alive(*rig.pids(1)))
    finally:
        if fault == "suspend":
            node.resume()
    assert rig.heard.lost.keys() == {1}
    rig.pool.release(1)
    await rig.run(3)
    await rig.expect_pass(2, 3)


async def test_a_frozen_node_is_noticed_though_it_is_idle(rig):
    _, (node, _) = await machine(rig)
    node.suspend()
    try:
        await until(lambda: rig.pool.live == 1)
    finally:
        node.resume()
    await until(lambda: rig.pool.live == 2)


async def test_jobs_end_with_their_lease_while_the_link_is_frozen(rig):
    link, _ = await machine(rig)
    await rig.run(1)
    link.suspend()
    try:
        await until(lambda: rig.heard.lost and not alive(*rig.pids(1)))
    finally:
        link.resume()
    rig.pool.release(1)
    await rig.run(2, 3)
    await rig.expect_pass(2, 3)
    assert not rig.heard.outcomes(1)


async def test_a_machine_takes_its_jobs_to_another_cell_and_home_again(rig):
    await machine(rig, cells=2)
    home = next(name for name, url in rig.cells.items() if url == ranked(list(rig.cells.values()), "m0")[0])
    await rig.run(1, 2)
    rig.kill(home)
    await until(lambda: rig.cell_of(1) not in (home, None))
    rig.start(home)
    await until(lambda: rig.cell_of(1) == home)
    await rig.expect_pass(1, 2)
    assert (await rig.log(2)).text == "build 2 shard 0\nthe end\n"


async def test_a_leaving_machine_has_a_link_until_its_last_result_is_in(rig):
    link, _ = await machine(rig)
    await rig.run(1)
    link.terminate()
    rig.processes["m0"].send_signal(signal.SIGTERM)
    await until(lambda: rig.pool.live == 1)
    assert alive(link.pid)
    link.kill()
    await rig.expect_pass(1)
    await until(lambda: rig.processes["m0"].poll() is not None)
    assert rig.processes["m0"].returncode == 0


@pytest.mark.parametrize("supervised", [True, False])
async def test_a_job_inherits_no_way_to_the_link(rig, supervised):
    await (machine(rig) if supervised else rig.up(shards=1))
    await rig.run(1)
    assert not psutil.Process(*rig.pids(1)).net_connections("all")


async def test_a_machine_whose_token_is_refused_stops(rig):
    await rig.up(machines=0)
    (rig.folder / "other").mkdir()
    (rig.folder / "other/worker").write_text("wrong")
    rig.start_machine("m0", 2, "--tokens-dir", rig.folder / "other")
    await until(rig.processes["m0"].poll)
    assert "refuses this worker's token" in (rig.folder / "m0.log").read_text()
