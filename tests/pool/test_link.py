import asyncio
import time

import pytest

from tollgate.protocol.connection import patience
from tollgate.runtime.tasks import race


async def test_patience_runs_out_on_a_peer_that_never_answers():
    with pytest.raises(TimeoutError):
        async with patience(0.1):
            await asyncio.Event().wait()


async def test_patience_outlasts_a_stall_of_its_own_process():
    turns = 0
    async with patience(0.03):
        while (turns := turns + 1) < 10:
            time.sleep(0.03)  # noqa: ASYNC251
            await asyncio.sleep(0)
    assert turns == 10


async def test_the_losers_of_a_race_have_cleaned_up_when_it_ends():
    tidied = []

    async def loser():
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(0.01)
            tidied.append(True)

    assert await race(loser(), asyncio.sleep(0, "won")) == "won"
    assert tidied
