"""An idle gate rests longer, and many gates take turns to start."""

import asyncio
import os

import pytest

from tests.coordinator.rig import loop_runs_dry
from tollgate.runtime import idleness, start_slots
from tollgate.runtime.idleness import Idleness, rest, stir, stretched
from tollgate.runtime.start_slots import StartSlots

HOUR = 3600


@pytest.fixture
def long_idle(monkeypatch):
    monkeypatch.setattr(idleness, "REST_SHARE", 1e12)


@pytest.mark.usefixtures("long_idle")
async def test_a_gate_that_runs_alone_never_rests_longer():
    assert stretched(1, if_idle=HOUR) == 1


async def test_rests_grow_with_the_idle_time_and_start_again_with_work(monkeypatch):
    now, queue = [0.0], []
    monkeypatch.setattr(idleness, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    Idleness(lambda: not queue).govern()

    def at(seconds):
        now[0] = seconds
        return stretched(1, if_idle=30)

    assert [at(seconds) for seconds in (1, 10, HOUR)] == [1, 5, 30]
    queue.append("a change")
    assert at(2 * HOUR) == 1
    queue.clear()
    assert at(2 * HOUR + 8) == 4


@pytest.mark.usefixtures("long_idle")
async def test_news_ends_every_long_rest_and_counts_as_no_time():
    Idleness(lambda: True).govern()
    resting = [asyncio.create_task(rest(0, if_idle=HOUR)) for _ in range(3)]
    await loop_runs_dry()
    assert not any(each.done() for each in resting)
    stir()
    assert await asyncio.gather(*resting) == [0, 0, 0]


async def test_only_so_many_gates_have_a_place_and_none_keeps_it_for_ever(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    first, second, third, fourth = gates = [StartSlots(tmp_path) for _ in range(4)]
    monkeypatch.setattr(start_slots, "HOLD_SECONDS", HOUR)
    assert [each.try_to_enter() for each in gates] == [True, True, False, False]
    first.leave()
    monkeypatch.setattr(start_slots, "HOLD_SECONDS", 0)
    assert third.try_to_enter()
    monkeypatch.setattr(start_slots, "HOLD_SECONDS", HOUR)
    assert not first.try_to_enter()
    await fourth.enter()
    for each in (second, fourth):
        each.leave()


async def test_neither_frozen_holders_nor_a_lost_folder_keep_a_gate_out(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    *frozen, last = (StartSlots(tmp_path) for _ in range(3))
    assert all(each.try_to_enter() for each in frozen) and not last.try_to_enter()
    for file in tmp_path.glob("place-*"):
        os.utime(file, (0, 0))
    assert last.try_to_enter() and StartSlots(tmp_path / "gone").try_to_enter()
    for each in frozen:
        each.leave()
