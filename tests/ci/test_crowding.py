"""A CI that cancels each run when a newer one starts fails no good change."""

import asyncio
import math
from collections import Counter

import pytest

from tests.ci.rig import FOLDER, honest
from tests.coordinator.rig import until
from tollgate.ci.crowding import NOTICE, Crowding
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gate knows only its own pushes")
async def test_runs_that_another_gates_pushes_cancel_fail_no_good_change(site, ci):
    neighbours_builds = iter(range(1000, 1030))

    def judge(pushed, files):
        if "slow" not in files or not (build := next(neighbours_builds, None)):
            return "passed"
        site.host.git("update-ref", branch := f"{FOLDER}chain/release/{build}-0", site.host.first)
        site.host.git("update-ref", "-d", branch)
        return "error"

    ci.judge = judge
    await site.elect()
    for name in ("a", "slow", "c"):
        await site.approve(site.host.change(name))
    assert await ci.finish(1, 2, 3) == ["merged"] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a timeout is taken for a silent cancel")
async def test_a_build_that_hangs_casts_no_doubt_on_the_ci(site, ci):
    pushed, leader = await ci.begin(), site.current.leader
    follower = leader.pool._follower
    followed = follower.builds[pushed.build]
    await until(lambda: followed.pushed_at < math.inf)
    await ci.report(pushed, "running")
    follower.crowding.excuses_loss(followed.tree, was_crowded=True)
    followed.is_crowded = True
    leader.engine.now._offset += site.config.ci.timeout_seconds + 1
    await ci.ended(pushed)
    assert not follower.crowding.takes_only_one
