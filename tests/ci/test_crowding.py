"""A CI that cancels each run when a newer one starts fails no good change."""

import asyncio
import itertools
import math
from collections import Counter

import pytest

from tests.ci.rig import FOLDER, NEIGHBOUR, honest
from tests.coordinator.rig import until
from tollgate.ci.tracker import NOTICE, Crowding
from tollgate.runtime.tasks import race

LOOKS_IN_A_RUN = 20


async def run_only_the_newest(ci):
    looks, running = Counter(), None
    while True:
        await asyncio.sleep(0.02)
        for pushed in sorted(set(ci.branches()) - looks.keys(), key=lambda each: each.build):
            if running:
                await ci.report(running, "error")
            running, looks[pushed] = pushed, 0
        looks[running] += 1
        if running and looks[running] == LOOKS_IN_A_RUN:
            await ci.report(
                running, honest(running, ci.host.git("ls-tree", "-r", "--name-only", running.commit))
            )
            running = None


@pytest.mark.parametrize(("first", "ending"), [("good", "merged"), ("unrunnable", "failed")])
async def test_a_ci_that_cancels_older_runs_gives_each_change_its_verdict(site, ci, first, ending):
    site.configure("ci", max_builds=4)
    await site.elect()
    changes, endings = [await site.approve(site.host.change(name)) for name in (first, *"abcde")], []

    async def follow():
        endings.extend([(await site.verdict(each.id)).state for each in changes])

    await race(run_only_the_newest(ci), follow())
    assert endings == [ending, *["merged"] * 5]
    await site.check()


def test_a_ci_gets_several_builds_again_ever_more_rarely_until_it_has_run_two_at_once():
    crowding = Crowding()
    assert not crowding.excuses_loss("tree", was_crowded=True) and not crowding.takes_only_one
    for results in (1, 8, 64, 64):
        assert crowding.excuses_loss("tree", was_crowded=True)
        for _ in range(results):
            assert crowding.takes_only_one
            crowding.note_result(has_outlived_a_push=False)
        assert not crowding.takes_only_one
    assert crowding.excuses_loss("another", was_crowded=True) and crowding.notices == [NOTICE]
    assert not crowding.excuses_loss("another", was_crowded=False)
    crowding.note_result(has_outlived_a_push=True)
    assert not (crowding.takes_only_one or crowding.excuses_loss("tree", was_crowded=True))


@pytest.mark.parametrize(("first", "ending"), [("slow", "merged"), ("unrunnable", "unbuildable")])
async def test_the_try_that_could_fail_a_change_runs_alone(site, ci, monkeypatch, first, ending):
    # As when quick passes, heard after later pushes, keep clearing the CI.
    monkeypatch.setattr(Crowding, "excuses_loss", lambda *_, **__: False)
    site.configure("ci", max_builds=40)
    leader, names = (await site.elect()).leader, itertools.count()
    state, pool, ended, were_crowded = leader.engine.state, leader.pool, set(), []
    await site.approve(site.host.change(first))
    while 1 in state.queue:
        await until(lambda: 1 not in state.queue or set(ci.branches()) - ended)
        for pushed in sorted(set(ci.branches()) - ended, key=lambda each: each.build):
            ended.add(pushed)
            files = ci.host.git("ls-tree", "-r", "--name-only", pushed.commit)
            tracked, is_cancelled = pool._tracker.builds.get(pushed.build), "slow" in files
            if tracked and tracked.build.change == 1:
                await site.approve(site.host.change(f"quick{next(names)}"))
                await until(lambda tracked=tracked: tracked.is_crowded or pool._room <= 0)
                were_crowded.append(tracked.is_crowded)
                is_cancelled &= tracked.is_crowded
            await ci.report(pushed, "error" if is_cancelled else honest(pushed, files))
    assert (await ci.finish(1), were_crowded) == ([ending], [*[True] * 5, False])


@pytest.mark.parametrize("silence", ["a hang", "a cancel"])
async def test_a_hang_takes_six_tries_and_a_silent_cancel_fails_nobody(site, ci, silence):
    site.configure("ci", max_builds=4)
    leader, tries = (await site.elect()).leader, set()
    state, tracker = leader.engine.state, leader.pool._tracker
    for name in ("first", *"abc"):
        await site.approve(site.host.change(name))
    while state.queue:
        await until(lambda: not leader.pool._queued or leader.pool._room <= 0)
        await until(lambda: all(each.pushed_at < math.inf for each in tracker.builds.values()))
        live = {each.run.commit: each.build for each in tracker.builds.values() if each.build.live}
        running = sorted((each for each in ci.branches() if each.commit in live), key=lambda each: each.build)
        for pushed in running:
            hangs = "first" in ci.host.git("ls-tree", "-r", "--name-only", pushed.commit)
            is_silent = hangs if silence == "a hang" else pushed != running[-1]
            await ci.report(pushed, "running" if is_silent else "passed")
            if (live[pushed.commit].kind, live[pushed.commit].change) == ("chain", 1):
                tries.add(pushed)
            if is_silent and (tracked := tracker.builds.get(pushed.build)):
                tracked.pushed_at -= site.config.ci.timeout_seconds
                tracker._began_at = 0
        await until(lambda running=running: {*running}.isdisjoint(ci.branches()))
        await asyncio.sleep(0)
    first = "unbuildable" if silence == "a hang" else "merged"
    assert await ci.finish(1, 2, 3, 4) == [first, *["merged"] * 3]
    assert len(tries) <= 6


async def test_an_unrunnable_change_fails_though_a_neighbour_keeps_pushing(site, ci):
    leader, builds = (await site.elect()).leader, itertools.count()

    def neighbour_pushes():
        site.host.git("update-ref", f"{FOLDER}chain{NEIGHBOUR}{next(builds)}-{'0' * 12}", site.host.first)

    neighbour_pushes()
    ci.judge = lambda pushed, files: neighbour_pushes() or honest(pushed, files)
    await site.approve(site.host.change("unrunnable"))
    async with ci.serving():
        await until(lambda: leader.engine.state.pauses or not leader.engine.state.queue)
    assert not leader.engine.state.pauses
    assert (await site.change(1)).reason == "unbuildable"
