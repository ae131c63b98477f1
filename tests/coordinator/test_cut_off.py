"""A coordinator misses a restore or a take-over, or comes back while the origin is away."""

import asyncio
import contextlib
import functools
from types import SimpleNamespace

import pytest

from tests.coordinator.backups import elect_again, refusal, restore_into, resume, take_backup
from tests.coordinator.rig import PATIENCE_SECONDS, until
from tollgate.base.errors import Unavailable
from tollgate.base.gates import Tenant
from tollgate.coordinator.landing.branch_state import UNCOMPARED, BranchState
from tollgate.coordinator.leadership.election import Election
from tollgate.coordinator.restore.own_backup import about_to_overwrite
from tollgate.coordinator.service import guard
from tollgate.local.ports import reserve_url
from tollgate.store.backup import Contents, restore
from tollgate.store.connect import open_backend


@pytest.fixture(autouse=True)
def impatient(monkeypatch):
    monkeypatch.setattr(guard, "CONFIRM_SECONDS", 1)


async def one_queued(site):
    site.farm.held = True
    await site.elect()
    return await site.approve(site.host.change("A"))


async def elect_without_origin(site):
    site.host.path.rename(site.folder / "away")
    leader = (await site.elect()).leader
    await site.paused()
    await until(lambda: leader.engine.view.pauses.find("origin"))


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("was_standby", [False, True])
async def test_a_store_that_went_back_neither_answers_nor_acts_without_the_origin(site, disk, was_standby):
    change, backup = await one_queued(site), await take_backup(site)
    site.farm.held = False
    await site.verdict(change.id)
    if was_standby:
        await site.start_standby()
    await (restore_into(site, backup, marked=False) if disk == "old" else site.use_store(site.folder / "new"))
    await elect_without_origin(site)
    service = site.current.service
    requests = service.change(change.id), service.withdraw(change.id), service.pause("a freeze")
    for answer in await asyncio.gather(*requests, return_exceptions=True):
        assert isinstance(answer, Unavailable) and "compare its store" in str(answer)
    assert not await site.events("withdrawn")


async def test_a_standby_that_has_seen_the_fence_answers_without_the_origin(site):
    change = await one_queued(site)
    await site.start_standby()
    await elect_without_origin(site)
    assert (await site.change(change.id)).state == "queued"


@functools.cache
def address(place):
    return reserve_url()


def move(site, place):
    site.configure("cluster", coordinators={"moved": address(place)})


async def ask_to_take_over(site):
    with contextlib.suppress(Unavailable):
        await site.current.service.take_over()


async def replace_by_a_new_gate(site):
    await site.use_store(site.folder / "new.sqlite")
    move(site, 2)
    await site.elect()
    await refusal(site)
    await ask_to_take_over(site)
    await elect_again(site)
    await site.change(1)


async def is_refused(site):
    term, takeover = site.current.task, site.current.leader._takeover
    await until(lambda: term.done() or takeover.branch not in UNCOMPARED - {BranchState.REFUSED})
    return takeover.branch is BranchState.REFUSED


@pytest.fixture
async def restored(site, other):
    """A restored copy of `site`, which has yet to start, and its own link to the origin.

    It may replace `site`, as if it had overwritten that store.
    """
    await one_queued(site)
    await other.elect()
    await site.current.kill()
    await restore_into(
        other, await take_backup(site), confirmed=False, overwrote=await about_to_overwrite(site.store)
    )
    (link := other.folder / "link.git").symlink_to(site.host.path)
    other.configure("repo", url=str(link))
    return other, link


@pytest.mark.parametrize("was_asked", [False, True])
async def test_a_copy_that_was_replaced_while_cut_off_is_refused(site, restored, was_asked):
    copy, link = restored
    link.unlink()
    leader = (await copy.elect()).leader
    await until(lambda: leader.engine.view.pauses.find("origin"))
    if was_asked:
        await ask_to_take_over(copy)
    await replace_by_a_new_gate(site)
    link.symlink_to(site.host.path)
    assert await is_refused(copy)


async def test_so_is_one_whose_successor_has_its_addresses(site, restored):
    copy, link = restored
    link.unlink()
    move(copy, 2)
    leader = (await copy.elect()).leader
    await until(lambda: leader.engine.view.pauses.find("origin"))
    await copy.current.kill()
    await replace_by_a_new_gate(site)
    await site.current.kill()
    link.symlink_to(site.host.path)
    await copy.elect()
    assert await is_refused(copy)


async def test_so_is_one_that_could_read_but_not_push(site, restored):
    copy, _ = restored
    hook = site.host.hook("pre-receive", "exit 1")
    leader = await copy.elect()
    await until(lambda: leader.checkpoints.tried["push fence"])
    await leader.kill()
    hook.unlink()
    await replace_by_a_new_gate(site)
    await copy.elect()
    assert await is_refused(copy)


async def test_so_is_one_that_stopped_in_the_middle_of_its_own_take_over(site, restored):
    copy, _ = restored
    await site.elect()
    await site.change(1)
    move(copy, 1)
    leader = await copy.elect()
    await refusal(copy)
    await ask_to_take_over(copy)
    await until(leader.task.done)
    await replace_by_a_new_gate(site)
    await copy.elect()
    assert await is_refused(copy)


async def test_a_gate_among_several_ends_its_process_if_it_has_missed_a_restore(site):
    await one_queued(site)
    backup = await take_backup(site)
    await site.current.kill()
    await site.store.resign(site.current.term)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((backend := await open_backend(site.config)).close)
        await restore(backend, Contents(backup), True, lambda _: None)
    move(site, 1)
    config = SimpleNamespace(cluster=site.config.cluster, tenant=Tenant())
    thawed = Election(SimpleNamespace(config=config, store=site.store), "moved")
    with pytest.raises(Unavailable, match="the store was restored"):
        await asyncio.wait_for(thawed._win(), PATIENCE_SECONDS)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="only the origin could tell a running gate that it was replaced",
)
async def test_a_running_gate_that_is_replaced_while_cut_off_gives_no_answers(site, other):
    (link := other.folder / "link.git").symlink_to(site.host.path)
    other.configure("repo", url=str(link))
    change = await one_queued(other)
    link.unlink()
    await site.elect()
    await replace_by_a_new_gate(site)
    await site.ask(lambda service: service.withdraw(change.id))
    with pytest.raises(Unavailable):
        await other.current.service.change(change.id)


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_change_that_was_merged_by_hand_before_a_take_over_holds_up_no_other(site, method):
    site.configure("repo", merge_method=method)
    first, second = await one_queued(site), await site.approve(site.host.change("B"))
    await site.current.kill()
    site.host.set_main(first.commit)
    await replace_by_a_new_gate(site)
    await resume(site)
    site.farm.held = False
    assert (await site.verdict(second.id)).state == "merged"
