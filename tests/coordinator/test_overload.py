"""A busy loop keeps its lease, and one that is stuck does not."""

import asyncio
import gc
import time
import weakref
from types import SimpleNamespace

import pytest

from tests.coordinator.rig import PATIENCE_SECONDS, loop_runs_dry, until
from tollgate.base.config import Cluster, Config, Job, Repo
from tollgate.coordinator import main
from tollgate.coordinator.leadership import lease
from tollgate.coordinator.leadership.lease import HELPED_UNTIL, LeaseHelper, LoopLoad
from tollgate.store.interface import Term

LEASE, TERM = 0.2, Term(1, "a", "unused")


@pytest.fixture
async def helper(monkeypatch):
    """It is told that the loop last renewed the lease `overdue` leases ago."""
    helper = SimpleNamespace(renewed=[], looks=0, overdue=0)

    async def open_store(_):
        return SimpleNamespace(renew=renew, close=lambda: asyncio.sleep(0))

    async def renew(term):
        helper.renewed.append(term)

    class Counted(LeaseHelper):
        async def _look(self, store):
            await super()._look(store)
            helper.looks += 1

    monkeypatch.setattr(lease, "open_store", open_store)
    cluster = Cluster(
        coordinators={"a": "http://localhost:1", "b": "http://localhost:2"}, lease_seconds=LEASE
    )
    config = Config(repo=Repo(url="unused"), jobs=(Job(command="test"),), cluster=cluster)
    task = asyncio.create_task(
        Counted(config, lambda: (TERM, time.monotonic() - helper.overdue * LEASE)).run()
    )
    await loop_runs_dry()
    yield helper
    task.cancel()


def hold_the_loop(until, *, works):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not until():
        assert time.monotonic() < deadline
        if not works:
            time.sleep(LEASE)


async def test_a_loop_that_never_gets_round_to_its_lease_keeps_it(helper):
    helper.overdue = 0.9
    hold_the_loop(lambda: len(helper.renewed) > 2, works=True)
    assert set(helper.renewed) == {TERM}


@pytest.mark.parametrize(
    ("overdue", "works"), [(0.9, False), (HELPED_UNTIL + 1, True)], ids=["it is blocked", "it spins for ever"]
)
async def test_a_stuck_loop_lets_it_go(helper, overdue, works):
    hold_the_loop(lambda: helper.looks > 2, works=works)
    helper.overdue, enough = overdue, helper.looks + 5
    hold_the_loop(lambda: helper.looks > enough, works=works)
    assert not helper.renewed


async def test_a_loop_that_has_come_through_a_long_step_is_helped_through_the_next(helper):
    helper.overdue = HELPED_UNTIL + 1
    hold_the_loop(lambda: helper.looks > HELPED_UNTIL * lease.LOOKS_PER_LEASE, works=True)
    assert not helper.renewed
    helper.overdue, enough = 0, helper.looks + 2
    await until(lambda: helper.looks > enough)
    helper.overdue = HELPED_UNTIL + 1
    hold_the_loop(lambda: helper.renewed, works=True)


async def test_what_an_ended_term_leaves_is_freed(monkeypatch):
    monkeypatch.setattr(main, "LOOKS_A_SECOND", 64)
    monkeypatch.setattr(main, "FULL_SECONDS", main.BUSY_FULL_SECONDS)
    election, usual, term = SimpleNamespace(leader=None, terms_ended=0), gc.get_threshold(), LoopLoad()
    term.itself, left = term, weakref.ref(term)
    collecting = asyncio.create_task(main._collect_garbage(election))
    try:
        await loop_runs_dry()
        del term
        gc.collect()
        assert left()
        election.terms_ended += 1
        await until(lambda: left() is None)
    finally:
        collecting.cancel()
        gc.unfreeze()
        gc.set_threshold(*usual)


async def test_a_loop_that_works_without_rest_is_swamped(monkeypatch):
    monkeypatch.setattr(lease, "BUSY_SECONDS", 0.05)
    load = LoopLoad()
    watching = asyncio.create_task(load.run())
    await asyncio.sleep(0)
    assert not load.is_swamped
    enough = time.thread_time() + 0.1
    hold_the_loop(lambda: time.thread_time() > enough, works=True)
    await loop_runs_dry()
    watching.cancel()
    assert load.is_swamped
