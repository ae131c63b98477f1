"""Reads share one look at the list of ended sessions."""

import asyncio

from tollgate.coordinator.signin.sign_outs import SignOuts
from tollgate.runtime.tokens import Unauthorized


class Sessions:
    def __init__(self):
        self._ended = set()

    async def sign_out(self, session, expires_at):
        self._ended.add(session)

    async def signed_out(self):
        await asyncio.sleep(0)
        return set(self._ended)


async def test_a_read_that_comes_during_a_look_waits_for_it():
    here, there = SignOuts(store := Sessions()), SignOuts(store)
    await there.add("a.b.c", 0)
    reads = (here.require_absent("a.b.c", only_reads=True) for _ in range(4))
    assert [*map(type, await asyncio.gather(*reads, return_exceptions=True))] == [Unauthorized] * 4
