"""An error that nobody foresaw holds up one change, which status names. The term goes on."""

import asyncio

import pytest

from tests.coordinator.rig import PATIENCE_SECONDS, until
from tollgate.coordinator.storage import snapshots
from tollgate.core.gate import Gate
from tollgate.core.ledger import BrokenInvariant
from tollgate.git.origin.origin import Origin


def raising_if(is_poisoned, method):
    async def call(self, *arguments, **options):
        if is_poisoned(*arguments):
            raise RecursionError
        return await method(self, *arguments, **options)

    return call


async def notice(site, words: str) -> str:
    async with asyncio.timeout(PATIENCE_SECONDS):
        while True:
            for each in (await site.ask(lambda service: service.status())).notices:
                if words in each:
                    return each
            await asyncio.sleep(0.02)


async def goes_on_without(site, leader, poisoned: int, other: int) -> None:
    assert (await site.ask(lambda service: service.withdraw(poisoned))).state == "withdrawn"
    assert (await site.verdict(other)).state == "merged"
    assert not leader.task.done()


async def test_an_error_in_a_landing_leaves_the_change_free_to_be_withdrawn(site, monkeypatch):
    def holds_the_first(_mark, _id, _base, steps, *_):
        return steps[0].changes[0].id == 1

    monkeypatch.setattr(Origin, "land", raising_if(holds_the_first, Origin.land))
    leader = await site.elect()
    site.farm.held = True
    for name in "AB":
        await site.approve(site.host.change(name))
    site.farm.held = False
    assert "RecursionError" in await notice(site, "the landing that begins with change 1")
    await goes_on_without(site, leader, 1, 2)


async def test_an_error_in_archiving_is_shown_and_ends_no_term(site, monkeypatch, eager_snapshots):
    monkeypatch.setattr(snapshots, "change_rows", lambda *_: 1 / 0)
    leader = await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    await notice(site, "stops archiving")
    assert (await site.verdict((await site.approve(site.host.change("B"))).id)).state == "merged"
    assert not leader.task.done()


async def test_an_error_of_the_core_is_not_taken_for_its_callers(site, monkeypatch):
    monkeypatch.setattr(Gate, "landed", lambda *_: 1 / 0)
    leader = await site.elect()
    await site.approve(site.host.change("A"))
    await until(leader.task.done)
    with pytest.raises(BrokenInvariant):
        await leader.task
