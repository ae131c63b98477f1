import asyncio
from types import SimpleNamespace

from tests.coordinator.rig import until
from tollgate.coordinator.merging.lanes import Lanes
from tollgate.runtime import turns as module
from tollgate.runtime.turns import Turns


async def test_an_urgent_job_waits_neither_for_earlier_ones_nor_for_one_that_is_stuck():
    served, unstuck = [], asyncio.Event()

    async def serve(job: int) -> None:
        served.append(job)
        if job == 50:
            await unstuck.wait()

    lanes = Lanes(1, serve)
    running = asyncio.create_task(lanes.run())
    lanes.add(50, 50)
    await until(lambda: served)
    for priority in (70, 60, 2, 1):
        lanes.add(priority, priority)
    await until(lambda: len(served) == 3)
    assert served == [50, 1, 2]
    unstuck.set()
    await until(lambda: len(served) == 5)
    assert served[3:] == [60, 70]
    running.cancel()


async def test_any_amount_of_background_work_gets_fewer_turns_than_one_urgent_job(monkeypatch):
    monkeypatch.setattr(module, "TURN_SECONDS", -1)
    turns, taken = Turns(), []

    async def work(in_background: bool) -> None:
        while len(taken) < 100:
            await turns.take(in_background=in_background)
            taken.append(in_background)

    await asyncio.gather(work(False), *(work(True) for _ in range(6)))
    assert 10 < taken.count(True) < 50


async def test_short_work_of_several_steps_waits_for_one_turn_of_long_work_at_most(monkeypatch):
    clock = SimpleNamespace(turns=0)
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.turns))

    async def work() -> None:
        turns = Turns()
        while clock.turns < 100:
            clock.turns += 1
            await turns.take()

    working = asyncio.gather(*(work() for _ in range(6)))
    await asyncio.sleep(0)
    before = clock.turns
    for _ in range(module.PASSES_BETWEEN_TURNS):
        await asyncio.sleep(0)
    assert clock.turns - before <= 1
    await working


async def test_a_task_that_has_just_given_way_does_not_do_so_again_in_a_helper(monkeypatch):
    clock = SimpleNamespace(now=0)
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    outer, inner, clock.now = Turns(), Turns(), 1
    assert [await outer.take(), await inner.take()] == [True, False]
    clock.now = 2
    assert await inner.take()
