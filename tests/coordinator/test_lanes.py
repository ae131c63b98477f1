import asyncio
from types import SimpleNamespace

from tests.coordinator.rig import until
from tollgate.coordinator.merging.lanes import Lanes
from tollgate.runtime import turns as module
from tollgate.runtime.turns import Turns, thin_out, urgently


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


async def test_urgent_work_gets_most_of_the_loop_until_it_proves_long(monkeypatch):
    done = []
    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: len(done) / 1000))

    async def work(name: str) -> None:
        turns = Turns()
        while len(done) < 1000:
            done.append(name)
            await turns.take()

    async def urgent() -> None:
        with urgently():
            await work("urgent")

    await asyncio.gather(urgent(), *(work("other") for _ in range(6)))
    assert 125 < done[:250].count("urgent") < 230
    assert done[500:].count("urgent") < 125


async def test_a_crowd_goes_on_in_order_and_a_few_in_each_pass():
    gone_on, counts = [], [0]

    async def member(number: int) -> None:
        await thin_out()
        gone_on.append(number)

    crowd = asyncio.gather(*map(member, range(500)))
    while not crowd.done():
        await asyncio.sleep(0)
        counts.append(len(gone_on) - sum(counts))
    assert gone_on == list(range(500))
    assert max(counts) <= module.TASKS_A_PASS
    assert len(counts) < 3 * 500 / module.TASKS_A_PASS
