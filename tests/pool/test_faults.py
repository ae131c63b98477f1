"""Leaders, cells and workers die, freeze and are cut off under running builds."""

import asyncio
import contextlib

import psutil
import pytest
from yarl import URL

from tests.pool.listener import Recorder
from tests.pool.rig import LEASE, alive, until
from tollgate.local.ports import reserve_url
from tollgate.pool.pool import Pool
from tollgate.worker.link.uplink import ranked


async def test_a_new_leader_adopts_recorded_builds_and_stops_the_others(rig):
    await rig.up(each=4)
    await rig.run(1, 2)
    await rig.lead(1)
    await until(lambda: not any(map(alive, rig.pids(2))))
    assert all(map(alive, rig.pids(1)))
    await rig.expect_pass(1)


async def test_a_build_whose_start_was_never_stored_is_not_run_twice(rig):
    await rig.up(each=4)
    await rig.run(1)
    await rig.lead()
    await until(lambda: not any(map(alive, rig.pids(1))))
    await rig.run(2)
    await rig.expect_pass(2)
    assert len(rig.pids(1)) == 2


async def test_jobs_and_results_outlast_a_long_time_without_a_leader(rig):
    await rig.up(cells=2)
    await rig.run(1)
    await rig.resign()
    rig.end(1, 0)
    await asyncio.sleep(2 * LEASE)
    await rig.lead(1)
    await rig.expect_pass(1)


async def test_a_result_that_was_never_stored_reaches_the_next_leader(rig):
    await rig.up()
    await rig.run(1)
    rig.heard.quorum.clear()
    rig.end(1)
    await until(lambda: len(rig.heard.results[1]) == 2)
    await until(lambda: rig.heard.awaits_quorum or rig.pool.busy < 2)
    # A shard's log is done once its result is acknowledged. Reading it goes as far as the worker and back.
    assert [(await rig.log(1, shard)).done for shard in (0, 1)] == [False, False]
    assert rig.pool.busy == 2
    rig.heard.results.clear()
    await rig.lead(1)
    rig.heard.quorum.set()
    await rig.expect_pass(1)


async def test_a_woken_old_leader_stops_nothing_and_a_dead_epoch_is_not_obeyed_for_ever(rig):
    await rig.up()
    await rig.lead()
    await rig.run(1)
    old = Pool(rig.config, rig.tokens, rig.session, 1, rig.url, told := Recorder())
    term = asyncio.create_task(old.run())
    try:
        await until(lambda: told.sizes)
        assert told.sizes == [(0, 0)]
        await rig.expect_pass(1)
        await rig.resign()
        await until(lambda: old.live == 2)
    finally:
        term.cancel()
        await asyncio.wait([term])


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_losing_a_cell_loses_no_build_and_no_log(rig, fault):
    await rig.up(cells=2, each=4)
    await rig.run(1, 2)
    cell = rig.cell_of(1)
    getattr(rig, fault)(cell)
    rig.end(2)
    await until(lambda: rig.heard.outcomes(2) == ["passed", "passed"])
    await asyncio.sleep(LEASE)
    rig.resume(cell)
    await asyncio.sleep(LEASE / 2)
    await rig.expect_pass(1, 2)
    assert (await rig.log(1)).text == "build 1 shard 0\nthe end\n"
    assert rig.heard.sizes[-1] == (4, 1)


async def test_idle_workers_go_back_to_a_cell_that_was_restarted(rig):
    await rig.up(cells=2)
    home = next(name for name, url in rig.cells.items() if url == ranked(list(rig.cells.values()), "m0")[0])
    rig.kill(home)
    await until(lambda: rig.pool.summary()[0].cell not in (home, None))
    rig.start(home)
    await until(lambda: rig.pool.summary()[0].cell == home)
    assert rig.heard.sizes[-1] == (2, 1)


async def test_a_fetch_that_was_caught_in_a_frozen_cell_goes_on_through_another(rig):
    await rig.up(cells=2)
    rig.packs_flow.clear()
    rig.dispatch(1)
    await until(lambda: rig.heard.started)
    rig.pause(rig.cell_of(1))
    rig.packs_flow.set()
    await rig.run(1)
    await rig.expect_pass(1)


@contextlib.asynccontextmanager
async def wire(target, most_bytes=65536):
    """A way to `target` that stays open but carries nothing once the event is cleared, or past that size."""
    url, flowing, tasks = reserve_url(), asyncio.Event(), []
    flowing.set()

    async def pump(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                await (flowing if len(data) <= most_bytes else asyncio.Event()).wait()
                writer.write(data)

    async def join(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", URL(target).port)
        tasks.extend(map(asyncio.create_task, (pump(reader, far_writer), pump(far_reader, writer))))

    server = await asyncio.start_server(join, "127.0.0.1", URL(url).port)
    try:
        yield url, flowing
    finally:
        server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def test_a_cell_that_is_cut_off_from_the_leader_alone_sends_its_workers_away(rig):
    await rig.up(cells=2)
    await rig.run(1)
    cell = rig.cell_of(1)
    async with wire(rig.cells[cell]) as (url, flowing):
        await rig.lead(1, cells={cell: url})
        await until(lambda: rig.pool.live == 2)
        flowing.clear()
        await until(lambda: rig.heard.lost or rig.cell_of(1) not in (cell, None))
        await rig.expect_pass(1)


async def test_workers_leave_a_cell_that_is_cut_off_from_the_leader_and_from_its_peers(rig):
    await rig.up(cells=2)
    home, peer = rig.cells
    # To this cell, its peer never answers.
    lonely = rig.folder / "lonely.toml"
    lonely.write_text((rig.folder / "gate.toml").read_text().replace(rig.cells[peer], reserve_url()))
    rig.kill(home)
    rig.kill(peer)
    await until(lambda: not rig.pool.connected)
    rig.start(home, "cell", "--config", lonely, "--dir", rig.folder / home)
    await rig.run(1)
    rig.start(peer)
    await until(lambda: not rig.pool.notices)
    async with wire(rig.cells[home]) as (url, flowing):
        await rig.lead(1, cells={home: url})
        await until(lambda: rig.pool.live == 2)
        flowing.clear()
        await until(lambda: rig.heard.lost or rig.cell_of(1) not in (home, None))
        await rig.expect_pass(1)


async def test_workers_leave_a_cell_that_cannot_write_to_its_disk(rig):
    await rig.up(cells=2)
    cell = rig.pool.summary()[0].cell
    psutil.Process(rig.processes[cell].pid).rlimit(psutil.RLIMIT_FSIZE, (0, 0))
    await until(lambda: f"cell {cell} can't write to its disk: File too large" in rig.pool.notices)
    async with rig.session.get(rig.cells[cell] + "/healthz") as response:
        assert response.status == 503
    await rig.run(1)
    assert rig.cell_of(1) != cell
    await rig.expect_pass(1)


async def test_a_worker_leaves_a_cell_if_large_packets_are_lost_on_the_way_to_it(rig):
    await rig.up(cells=2, machines=0, shards=1)
    async with wire(rig.cells["cell0"], most_bytes=1200) as (lossy, _):
        cells = [lossy, rig.cells["cell1"]]
        machine = next(name for name in map("m{}".format, range(99)) if ranked(cells, name)[0] == lossy)
        where = "--cell", ",".join(cells), "--tokens-dir", rig.folder / "tokens"
        rig.start("w", "worker", *where, "--machine", machine, "--dir", rig.folder / machine)
        await until(lambda: [each.cell for each in rig.pool.summary()] == ["cell1"])
        await rig.run(1)
        await rig.expect_pass(1)


async def test_a_second_process_under_a_workers_name_does_not_go_to_another_cell(rig):
    await rig.up(cells=2, each=1, shards=1)
    await rig.run(1)
    home, first = rig.cell_of(1), rig.processes["m0-0"]
    rig.processes["first"] = first
    rig.start_worker("m0-0", "m0", "--dir", rig.folder / "second")
    (rig.folder / "first.log").touch()
    await until(lambda: "another process is attached" in (rig.folder / "m0-0.log").read_text())
    rig.kill(home)
    await until(lambda: rig.heard.lost or rig.cell_of(1) not in (home, None))
    await rig.expect_pass(1)


async def test_a_leader_that_is_cut_off_from_every_cell_has_no_workers_but_loses_no_build(rig):
    await rig.up()
    await rig.run(1)
    async with wire(rig.cells["cell0"]) as (url, flowing):
        await rig.lead(1, cells={"cell0": url})
        await until(lambda: rig.pool.live == 2)
        flowing.clear()
        await until(lambda: rig.heard.sizes[-1] == (0, 0))
        await asyncio.sleep(1.5 * LEASE)
        flowing.set()
        await rig.expect_pass(1)


async def test_without_any_cell_a_job_ends_with_its_lease_and_the_pool_comes_back(rig):
    await rig.up()
    await rig.run(1)
    rig.kill("cell0")
    await until(lambda: not any(map(alive, rig.pids(1))))
    await until(lambda: rig.heard.sizes[-1] == (0, 0))
    rig.start("cell0")
    await until(lambda: rig.heard.lost)
    assert rig.heard.lost[1][1] is None
    assert len(rig.pids(1)) == 2
    rig.pool.release(1)
    await rig.run(2)
    await rig.expect_pass(2)


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_a_lost_worker_takes_its_job_along_and_loses_the_build(rig, fault):
    await rig.up()
    await rig.run(1)
    worker = rig.worker(1)
    getattr(rig, fault)(worker)
    await until(lambda: not alive(*rig.pids(1, 0)))
    await until(lambda: rig.heard.lost)
    assert rig.heard.lost[1][1] == "m0"
    rig.pool.release(1)
    await until(lambda: rig.heard.sizes[-1] == (1, 1))
    (rig.start if fault == "kill" else rig.resume)(worker)
    await rig.run(2)
    await rig.expect_pass(2)
    assert rig.heard.outcomes(1) == []


async def test_a_build_offered_to_a_frozen_worker_is_lost_and_the_next_goes_elsewhere(rig):
    await rig.up(each=3)
    for frozen in range(2):
        rig.pause(f"m0-{frozen}")
    rig.dispatch(1)
    await until(lambda: rig.pool.live == 1)
    rig.resume("m0-0")
    rig.pool.release(1)
    rig.dispatch(2)
    await until(lambda: rig.heard.started)
    assert {seat.worker for seat in rig.heard.started[2]} == {"m0-0", "m0-2"}
    rig.end(2)
    await until(lambda: rig.heard.outcomes(2) == ["passed", "passed"])
    assert [(build, machine) for build, (_, machine) in rig.heard.lost.items()] == [(1, None)]
