import asyncio
import time

import pytest

from tests.store.rig import eventually, lead
from tollgate.coordinator.leadership.lease import RENEWALS_PER_LEASE, keep_lease
from tollgate.store.interface import Deposed, StoreUnavailable, Term


async def test_renewals_do_not_wait_for_answers_nor_pile_up():
    sent, answer = [], asyncio.Event()

    class Slow:
        async def renew(self, term):
            sent.append(term)
            await answer.wait()
            raise StoreUnavailable("no quorum") if len(sent) < 20 else Deposed("over")

    keeper = asyncio.create_task(keep_lease(Slow(), Term(1, "a", "url"), 0.02))

    async def several_sent():
        return len(sent) >= RENEWALS_PER_LEASE

    await eventually(several_sent, 5)
    await asyncio.sleep(0.1)
    assert len(sent) == RENEWALS_PER_LEASE
    answer.set()
    with pytest.raises(Deposed):
        await keeper


async def test_look_ups_on_sqlite_do_not_make_a_renewal_wait_turn_by_turn(sqlite, connect):
    store = await connect(sqlite)
    term, turns = await lead(store), 0
    calls = asyncio.gather(*(store.get(["row"]) for _ in range(500)), store.renew(term))
    while not calls.done():
        turns += 1
        time.sleep(0.02)  # noqa: ASYNC251
        await asyncio.sleep(0)
    await calls
    assert turns < 200
