"""Replies from the origin that get lost, refs that someone deletes, and a host that allows few pushes."""

import asyncio
import itertools
import time

import pytest

from tests.coordinator.backups import resume
from tests.coordinator.rig import Trap, lost_reply, until
from tests.git.rig import FENCE, PINS
from tollgate.coordinator.landing import lander
from tollgate.git.mirror.remote import OriginDown, Remote

REFS = {"all": "refs/tollgate", "fence": FENCE, "pins": PINS}


@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize("term", ["first", "later"])
async def test_a_lost_reply_to_a_new_leaders_fence_is_not_taken_for_a_restore(site, when, term):
    if term == "later":
        await site.elect()
        await site.verdict((await site.approve(site.host.change("Z"))).id)
    leader = await site.elect(trap := Trap(f"{when} push fence", lost_reply("push")))
    assert (await site.verdict((await site.approve(site.host.change("A"))).id)).state == "merged"
    assert trap.sprung and not leader.task.done() and not await site.events("restored")
    await site.check()


@pytest.mark.parametrize("period", [3, 4, 7])
async def test_a_day_goes_as_usual_when_every_so_many_replies_are_lost(site, monkeypatch, period):
    """Each command does its work, and then its reply is lost. That goes for reads as for pushes."""
    monkeypatch.setattr(lander, "RETRY_SECONDS", 0.02)
    talk, seen = Remote._talk, {}

    async def lossy(self, git_dir, command, *more):
        reply = await talk(self, git_dir, command, *more)
        count = next(seen.setdefault(command[0], itertools.count(period - 1)))
        # The first few are each lost once, so that every step of a takeover meets a loss and still ends.
        if count % period == 0 and count < 12 * period:
            raise OriginDown("the reply was lost")
        return reply

    monkeypatch.setattr(Remote, "_talk", lossy)
    await site.elect()
    site.farm.held = True
    changes = [await site.approve(site.host.change(name)) for name in ("A", "W", "broken", "B")]
    seen.clear()
    leader = await site.elect()
    await site.ask(lambda service: service.withdraw(changes[1].id))
    site.farm.held = False
    states = [(await site.verdict(change.id)).state for change in changes]
    assert states == ["merged", "withdrawn", "failed", "merged"]
    await site.check()
    assert not leader.task.done() and not await site.events("restored")
    assert (site.titles(), len(await site.events("main_moved"))) == (["A", "B"], 1)


@pytest.mark.parametrize("refs", REFS)
@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.usefixtures("pin_layout")
async def test_deleted_refs_are_put_back(site, refs, failover):
    site.was_standby = True
    await site.elect()
    site.farm.held = True
    changes = [await site.approve(site.host.change(name)) for name in "ABC"]
    if failover:
        await site.current.kill()
    site.host.delete_refs(REFS[refs])
    if failover:
        await site.elect()
    await until(lambda: site.host.refs(FENCE) and set(site.host.pins()) == {each.id for each in changes})
    site.farm.held = False
    await site.verdict(changes[-1].id)
    await site.check()
    assert site.titles() == ["A", "B", "C"] and set(site.farm.starts.values()) == {1}


async def test_a_queued_commit_that_the_origin_has_lost_goes_back_from_the_mirror(site):
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    site.host.delete_refs("refs/tollgate")
    site.host.forget_branches()
    await until(lambda: site.host.pins() == [change.id])
    await site.elect()
    site.farm.held = False
    assert (await site.verdict(change.id)).state == "merged"


async def test_an_old_leader_does_not_land_when_its_successors_fence_is_deleted(site):
    old = await site.elect(trap := Trap("before push main"))
    change = asyncio.create_task(site.approve(site.host.change("A")))
    await until(lambda: trap.sprung)
    site.configure("queue", min_workers=1000)
    new = await site.elect()
    id = (await change).id
    await site.ask(lambda service: service.withdraw(id))
    await new.kill()
    site.host.delete_refs("refs/tollgate")
    await old.wake()
    assert site.titles() == []


@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("was_standby", [True, False])
async def test_a_landing_in_doubt_is_found_on_main_once_its_fence_is_deleted(site, method, was_standby):
    site.was_standby = was_standby
    site.configure("repo", merge_method=method)
    host = site.host
    old = await site.elect(trap := Trap("after push main"))
    parent = asyncio.create_task(site.approve(bottom := host.commit(host.first, {"src/A.txt": "one\n"})))
    await until(lambda: trap.sprung)
    await old.kill()
    host.delete_refs("refs/tollgate")
    await site.elect()
    if not was_standby:
        await resume(site)
    landed = await site.verdict((await parent).id)
    assert landed.merged_as == host.main and landed.build
    # Without the squash history, this child would conflict with its parent's line.
    child = await site.approve(host.commit(bottom, {"src/A.txt": "two\n"}))
    assert (await site.verdict(child.id)).state == "merged"
    await site.check()


async def test_paced_approvals_share_pushes_and_a_waiting_landing_holds_up_no_withdrawal(site, monkeypatch):
    talk, pushes = Remote._talk, []

    async def counting(self, git_dir, command, *more):
        if command[0] == "push" and "--dry-run" not in command:
            pushes.append(time.monotonic())
        return await talk(self, git_dir, command, *more)

    monkeypatch.setattr(Remote, "_talk", counting)
    site.configure("repo", pushes_per_minute=60)
    commits = [site.host.change(f"c{number}") for number in range(12)]
    leader = await site.elect()
    site.farm.held = True
    changes = await asyncio.gather(*map(site.approve, commits))
    assert leader.checkpoints.done["push pin"] <= 2
    first = min(change.id for change in changes)
    async with leader.leader._lander._mirror.pace.turn():
        site.farm.held = False
        await until(lambda: leader.leader.engine.state.landing)
        withdrawal = asyncio.create_task(leader.service.withdraw(first))
        await until(lambda: leader.leader.engine.state.changes[first].state == "withdrawn")
    await withdrawal
    await site.check()
    assert len(site.titles()) == 11
    assert min(later - earlier for earlier, later in itertools.pairwise(pushes)) >= 1
