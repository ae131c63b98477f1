"""Builds on real cells and workers, when nothing breaks but the jobs."""

import asyncio
import random

from tests.pool.rig import alive, until


async def test_a_build_lands_on_its_workers_and_reports_the_tree_that_they_verified(rig):
    await rig.up()
    await rig.run(1)
    await rig.expect_pass(1)
    assert {result.tree for result in rig.heard.results[1]} == {rig.tree}
    for history in rig.histories().values():
        assert [(line["event"], line.get("outcome")) for line in history] == [
            ("boot", None),
            ("start", None),
            ("end", "passed"),
        ]


async def test_a_log_can_be_followed_and_read_after_the_end(rig):
    await rig.up(cells=2)
    await rig.run(1)
    async with asyncio.timeout(60):
        while not (live := await rig.log(1, 1)).text:
            await asyncio.sleep(0.05)
    assert (live.text, live.done) == ("build 1 shard 1\n", False)
    await rig.expect_pass(1)
    await rig.lead()
    await until(lambda: rig.pool.live == 2)
    rest = await rig.log(1, 1, live.next)
    assert (rest.text, rest.done) == ("the end\n", True)


async def test_a_failed_shard_frees_its_own_worker_and_the_others_run_until_the_release(rig):
    await rig.up()
    await rig.run(1)
    rig.end(1, 0, status=1)
    await until(lambda: rig.pool.busy == 1)
    assert rig.heard.outcomes(1) == ["failed"]
    assert "the end" in rig.heard.results[1][0].excerpt
    assert alive(*rig.pids(1, 1))
    rig.pool.release(1)
    await until(lambda: rig.pool.busy == 0)
    assert not alive(*rig.pids(1, 1))
    assert rig.histories()[rig.worker(1, 1)][-1]["outcome"] == "cancelled"


async def test_a_job_that_hangs_is_killed_at_its_timeout(rig):
    await rig.up(timeout_seconds=0.5)
    rig.dispatch(1)
    await until(lambda: rig.heard.outcomes(1) == ["timeout", "timeout"])
    assert not any(map(alive, rig.pids(1)))
    assert "timeout of 0.5 s" in rig.heard.results[1][0].excerpt


async def test_a_fetch_that_hangs_loses_the_build_and_fails_nothing(rig):
    await rig.up(cluster={"prepare_seconds": 1})
    rig.packs_flow.clear()
    rig.dispatch(1)
    await until(lambda: rig.heard.lost)
    assert "no checkout after 1 s" in rig.heard.lost[1][0]
    assert rig.heard.outcomes(1) == []
    rig.pool.release(1)
    await until(lambda: rig.pool.busy == 0)


async def test_a_runner_that_is_not_installed_loses_the_build_and_says_so(rig):
    await rig.up(runner="absent")
    rig.dispatch(1)
    await until(lambda: rig.heard.lost)
    assert "no runner named 'absent'" in rig.heard.lost[1][0]


async def test_cancelling_at_any_moment_with_failovers_leaks_no_worker_and_doubles_none_up(rig):
    await rig.up(cells=2, machines=2, each=2)
    chance, live = random.Random(17), []
    for build in range(1000):
        rig.dispatch(build)
        live.append(build)
        await asyncio.sleep(chance.choice([0, 0, 0, 0.001, 0.003, 0.06]))
        while len(live) > chance.randrange(3):
            rig.pool.release(live.pop(chance.randrange(len(live))))
        if build % 100 == 99:
            await rig.lead(*live)
            for waiting in set(live) - rig.heard.started.keys():
                rig.dispatch(waiting)
            await until(lambda: rig.pool.live == 4)
    for build in live:
        rig.pool.release(build)
    await until(lambda: rig.pool.busy == 0)
    assert not any(map(alive, rig.pids("*")))
    await rig.run(1000, 1001)
    await rig.expect_pass(1000, 1001)
    assert not rig.heard.lost
    for history in rig.histories().values():
        assert [line["event"] for line in history[1:]] == ["start", "end"] * (len(history) // 2)
