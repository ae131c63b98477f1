import asyncio
import itertools
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.stepping_down import try_as_standby
from tollgate.git.mirror.remote import PushRateLimit
from tollgate.runtime.tasks import race


async def test_pushes_keep_their_distance_and_go_in_order_of_asking():
    pace, sent = PushRateLimit(pushes_per_minute=1200), []

    async def push(name, filling_seconds):
        async with pace.turn():
            await asyncio.sleep(filling_seconds)
            await pace.spend()
            sent.append((name, time.monotonic()))

    await asyncio.gather(push("first", 0), push("slow to fill", 0.1), push("last", 0))
    assert [name for name, _ in sent] == ["first", "slow to fill", "last"]
    assert all(later - earlier >= 0.05 for (_, earlier), (_, later) in itertools.pairwise(sent))


async def test_a_turn_that_is_not_used_costs_nothing():
    pace = PushRateLimit(pushes_per_minute=1)
    async with asyncio.timeout(30):
        async with pace.turn():
            pass
        await pace.spend()


async def test_a_push_that_is_slow_to_reach_the_host_does_not_crowd_its_window():
    pace, arrived = PushRateLimit(pushes_per_minute=1200), []
    for delay in (0.04, *[0] * 7):
        await pace.spend()
        await asyncio.sleep(delay)
        arrived.append(time.monotonic())
        pace.note_end()
    assert arrived[6] - arrived[0] >= 6 * 60 / 1200


async def test_a_new_leader_keeps_its_distance_from_the_last_ones_push():
    pace, began = PushRateLimit(pushes_per_minute=600), time.monotonic()
    pace.note_other_pusher()
    await pace.spend()
    assert time.monotonic() - began >= 60 / 600


async def test_a_leader_whose_lease_may_be_over_pushes_only_once_it_is_renewed():
    pace = PushRateLimit(pushes_per_minute=60)
    pace.note_lease(-1)
    push = asyncio.create_task(pace.spend())
    await asyncio.sleep(0)
    assert not push.done()
    pace.note_lease(60)
    await push


async def test_a_trial_of_the_host_is_not_outdated_by_the_landings_ahead_of_it(leaders, host):
    leader = await leaders.next(pushes_per_minute=6000)
    commit, pace = host.change("tried"), leader.mirror.pace
    await leader.mirror.require([commit])

    async def keep_landing():
        for number in itertools.count():
            async with pace.turn():
                while not pace._line._waiters:
                    await asyncio.sleep(0.01)
                host.set_main(host.change(f"landed-{number}", host.main))

    assert await race(leader.origin.host.refusal_to_merge([commit]), keep_landing()) is None


async def test_a_trials_ref_is_dropped_once_it_has_stayed_behind(leaders, host):
    check = (await leaders.next()).origin.host
    for name in ("left", "in-use"):
        host.git("update-ref", f"refs/tollgate/check/{name}", host.first)
        await check.drop_leftovers()
    assert (
        host.git("for-each-ref", "--format=%(refname)", "refs/tollgate/check") == "refs/tollgate/check/in-use"
    )


async def test_a_standby_stops_its_trial_once_the_leader_has_taken_the_turn_back(leaders, host):
    mirror = (await leaders.standby(pushes_per_minute=60)).mirror
    with pytest.raises(Unavailable, match="no longer waits"):
        await try_as_standby(
            mirror, lambda: not host.refs("refs/tollgate/check"), AsyncMock(return_value=True)
        )


async def test_a_standby_that_is_cut_off_from_the_leader_pushes_no_more(leaders, host):
    async def leader_answers():
        return not host.refs("refs/tollgate/check")

    mirror = (await leaders.standby(pushes_per_minute=600)).mirror
    with pytest.raises(Unavailable, match="no longer waits"):
        await try_as_standby(mirror, lambda: True, leader_answers)
    assert host.refs("refs/tollgate/check")


async def test_a_push_keeps_its_distance_from_one_that_was_slow_to_reach_the_host():
    pace, arrived = PushRateLimit(pushes_per_minute=600), []
    for delay in (0.1, 0):
        await pace.spend()
        await asyncio.sleep(delay)
        arrived.append(time.monotonic())
        pace.note_end()
    assert arrived[1] - arrived[0] >= 60 / 600


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells a leader of that push")
async def test_a_push_keeps_its_distance_from_one_that_a_frozen_leader_had_begun(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr("tollgate.git.mirror.remote.time", SimpleNamespace(monotonic=lambda: clock.now))
    old, new = PushRateLimit(pushes_per_minute=1), PushRateLimit(pushes_per_minute=1)
    await old.spend()
    new.note_other_pusher()
    clock.now = 600.0
    old.note_end()
    push = asyncio.create_task(new.spend())
    await asyncio.sleep(0)
    assert push.cancel()
