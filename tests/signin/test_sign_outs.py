"""Reads share one look at the list of ended sessions."""

import asyncio

import pytest

from tollgate.coordinator.signin.sessions import SignOuts
from tollgate.runtime.tokens import Unauthorized
from tollgate.store.interface import SignIns, StoreUnavailable


class Sessions:
    def __init__(self):
        self._ended = set()

    async def sign_out(self, session, expires_at):
        self._ended.add(session)

    async def sign_ins(self):
        await asyncio.sleep(0)
        return SignIns("era", set(self._ended))


async def test_a_read_that_comes_during_a_look_waits_for_it():
    here, there = SignOuts(store := Sessions()), SignOuts(store)
    await there.add("a.b.c", 0)
    reads = (here.require_absent("a.b.c", "era") for _ in range(4))
    assert [*map(type, await asyncio.gather(*reads, return_exceptions=True))] == [Unauthorized] * 4


async def test_a_read_is_refused_though_its_look_times_out(monkeypatch):
    monkeypatch.setattr("tollgate.coordinator.signin.sessions.LOOK_SECONDS", 0.01)
    here, there = SignOuts(store := Sessions()), SignOuts(store)
    await there.add("a.b.c", 0)
    store.sign_ins = asyncio.Event().wait
    (outcome,) = await asyncio.gather(here.require_absent("a.b.c", "era"), return_exceptions=True)
    assert isinstance(outcome, Unauthorized | StoreUnavailable)


async def test_a_sign_out_elsewhere_counts_at_once():
    here, there = SignOuts(store := Sessions()), SignOuts(store)
    await here.require_absent("a.b.c", "era")
    await there.add("a.b.c", 0)
    with pytest.raises(Unauthorized):
        await here.require_absent("a.b.c", "era")
