"""A crowd of readers shares answers and takes turns. Only an overview is ever stale."""

import asyncio
import gc
import gzip
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request

from tests.coordinator.rig import loop_runs_dry
from tollgate.base.errors import NotFound, Unavailable
from tollgate.coordinator.http import limits
from tollgate.coordinator.http.limits import LONGEST_WAIT_SECONDS, Budget, lane_for_reads
from tollgate.coordinator.http.reply import Reply
from tollgate.runtime.tasks import SharedReads


class Source:
    """It reads its value at once, and answers when it is let go."""

    def __init__(self):
        self.value, self.reads = b"old", 0
        self.has_read, self.may_answer = asyncio.Event(), asyncio.Event()

    async def __call__(self):
        reply = Reply(200, self.value)
        self.reads += 1
        self.has_read.set()
        await self.may_answer.wait()
        return reply


async def test_a_reader_never_gets_the_answer_of_a_read_that_began_before_it_asked():
    shared, source = SharedReads(), Source()
    first = asyncio.create_task(shared.fresh("key", source))
    await source.has_read.wait()
    source.value = b"new"
    later = asyncio.gather(*(shared.fresh("key", source) for _ in range(100)))
    source.may_answer.set()
    assert {each.body for each in await later} == {b"new"}
    assert ((await first).body, source.reads) == (b"old", 2)


async def test_a_reader_who_leaves_takes_nothing_from_the_others():
    shared, source = SharedReads(), Source()
    leaves, stays = (asyncio.create_task(shared.fresh("key", source)) for _ in range(2))
    await source.has_read.wait()
    leaves.cancel()
    source.may_answer.set()
    assert (await stays).body == b"old"


async def test_a_read_that_fails_after_its_readers_have_left_is_no_fault(caplog):
    async def fail():
        await source()
        raise NotFound("there is no such change")

    source = Source()
    reader = asyncio.create_task(SharedReads().fresh("key", fail))
    await source.has_read.wait()
    reader.cancel()
    await asyncio.wait([reader])
    source.may_answer.set()
    del reader
    await loop_runs_dry()
    gc.collect()
    assert "there is no such change" not in caplog.text


async def test_a_read_that_hangs_does_not_hold_up_the_next():
    shared, hung, source = SharedReads(), Source(), Source()
    first = asyncio.create_task(shared.fresh("key", hung))
    await hung.has_read.wait()
    source.may_answer.set()
    assert await shared.fresh("key", source)
    hung.may_answer.set()
    await first


async def test_a_recent_answer_is_used_only_for_as_long_as_is_allowed():
    shared, source = SharedReads(), Source()
    source.may_answer.set()
    await shared.recent("key", source, 3600)
    source.value = b"new"
    assert (await shared.recent("key", source, 3600)).body == b"old"
    assert (await shared.recent("key", source, 0)).body == b"new"


def test_a_large_answer_is_compressed_for_those_who_ask():
    reply = Reply(200, b"[]" * 5000)
    assert reply.to(make_mocked_request("GET", "/")).body == reply.body
    response = reply.to(make_mocked_request("GET", "/", {"Accept-Encoding": "gzip, br"}))
    assert (gzip.decompress(response.body), response.headers["Content-Encoding"]) == (reply.body, "gzip")


@pytest.fixture
def clock(monkeypatch):
    """Time passes only by work and by the budget's own sleeps."""
    clock = SimpleNamespace(now=100.0, monotonic=lambda: clock.now, thread_time=lambda: clock.now)

    async def sleep(seconds):
        await asyncio.sleep(0)
        clock.now += seconds

    monkeypatch.setattr(limits, "time", clock)
    monkeypatch.setattr(limits, "asyncio", SimpleNamespace(Lock=asyncio.Lock, sleep=sleep))
    return clock


async def crowd(clock, budget, readers, seconds):
    async def work():
        clock.now += seconds

    async def read():
        await budget.wait_turn()
        await budget.metered(work())

    return await asyncio.gather(*(read() for _ in range(readers)), return_exceptions=True)


@pytest.mark.parametrize(("is_crowded", "seconds"), [(True, 4), (False, 1)])
async def test_only_a_crowd_is_held_to_its_share(clock, is_crowded, seconds):
    assert await crowd(clock, Budget(0.25, lambda: is_crowded), 1000, 0.001) == [None] * 1000
    assert clock.now - 100 == pytest.approx(seconds, rel=0.02)


async def test_readers_who_would_wait_too_long_are_refused(clock):
    answers = await crowd(clock, Budget(0.25, lambda: True), 1000, 0.01)
    assert answers.count(None) == pytest.approx(0.25 * LONGEST_WAIT_SECONDS / 0.01, abs=2)
    assert isinstance(answers[-1], Unavailable)


async def test_a_reader_who_gets_no_place_in_time_is_refused_and_takes_none(monkeypatch):
    monkeypatch.setattr(limits, "LONGEST_WAIT_SECONDS", 0.01)
    lane = lane_for_reads(2)
    for _ in range(2):
        async with lane.place(), lane.place():
            with pytest.raises(Unavailable, match="try again"):
                async with lane.place():
                    pytest.fail("a third had a place")


async def test_metered_work_can_raise_and_be_cancelled():
    async def work():
        try:
            await asyncio.Event().wait()
        finally:
            raise NotFound("it was told")

    with pytest.raises(NotFound):
        async with asyncio.timeout(0):
            await Budget(0.25, lambda: True).metered(work())
