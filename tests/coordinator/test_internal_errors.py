"""An error that nobody foresaw holds up one change, which status names. The term goes on."""

import asyncio

import pytest

from tests.coordinator.rig import PATIENCE_SECONDS, until
from tollgate.api.schemas import ApprovalRequest
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.merging.job_bases import JobBases
from tollgate.coordinator.storage import snapshots
from tollgate.core.gate import Gate
from tollgate.core.ledger import BrokenInvariant
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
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


async def test_an_error_in_one_approval_spares_the_rest_of_its_batch(site, monkeypatch):
    commits = [site.host.change(name) for name in "ABCDE"]
    monkeypatch.setattr(Mirror, "inspect", raising_if(lambda batch, *_: commits[2] in batch, Mirror.inspect))
    leader = await site.elect()
    await site.ask(lambda service: service.changes())
    approvals = (leader.service.approve(ApprovalRequest(commit=each, key=each)) for each in commits)
    answers = await asyncio.gather(*approvals, return_exceptions=True)
    assert [isinstance(answer, Fault) for answer in answers] == [False, False, True, False, False]
    await notice(site, f"the approval of commit {commits[2]}")
    assert [(await site.verdict(id)).state for id in range(1, 5)] == ["merged"] * 4


@pytest.mark.parametrize("stage", ["merge", "base"])
async def test_an_error_in_making_a_build_holds_up_only_that_change(site, monkeypatch, stage):
    commits = [site.host.change(name) for name in "ABC"]
    if stage == "merge":
        poisoned = raising_if(lambda _, commit, *__: commit == commits[1], Merger.plan)
        monkeypatch.setattr(Merger, "plan", poisoned)
    else:
        monkeypatch.setattr(
            JobBases, "diff_of", raising_if(lambda build, *_: build.change == 2, JobBases.diff_of)
        )
    site.configure("queue", max_carry=1)
    leader = await site.elect()
    for commit in commits:
        await site.approve(commit)
    assert (await site.verdict(1)).state == "merged"
    await notice(site, "change 2")
    await goes_on_without(site, leader, 2, 3)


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
    async with asyncio.timeout(PATIENCE_SECONDS):
        # Only new records bring a snapshot on, and the last may have begun just before A ended.
        while "stops archiving" not in " ".join((await site.ask(lambda service: service.status())).notices):
            await site.ask(lambda service: service.pause("for a moment"))
            await site.ask(lambda service: service.resume())
    assert (await site.verdict((await site.approve(site.host.change("B"))).id)).state == "merged"
    assert not leader.task.done()


async def test_an_error_of_the_core_is_not_taken_for_its_callers(site, monkeypatch):
    monkeypatch.setattr(Gate, "landed", lambda *_: 1 / 0)
    leader = await site.elect()
    await site.approve(site.host.change("A"))
    await until(leader.task.done)
    with pytest.raises(BrokenInvariant):
        await leader.task
