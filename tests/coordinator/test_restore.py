"""After a restore, each ending is still what clients were told."""

import asyncio

import msgspec
import pytest

from tests.coordinator.backups import go_back_to_backup, restore_into, take_backup
from tests.coordinator.rig import Trap, lost_reply, until
from tests.git.rig import PINS
from tollgate.base.errors import Gone
from tollgate.coordinator.landing import queue_pins


async def told(site, change):
    """What a client learns of an ended change and its deciding build."""
    view = await site.verdict(change.id)
    build = view.build and await site.ask(lambda service: service.build(view.build))
    return msgspec.structs.replace(view, ended_at=None), build


async def back_up_idle(site):
    await site.elect()
    await site.ask(lambda service: service.changes())
    await take_backup(site)


@pytest.mark.parametrize("backup", ["before the approvals", "while they build"])
@pytest.mark.parametrize("host", ["deletes pins", "keeps pins"])
@pytest.mark.usefixtures("pin_layout")
async def test_endings_and_their_builds_outlast_a_restore(site, backup, host):
    if host == "keeps pins":
        site.host.hook("pre-receive", f"grep -q ' {'0' * 40} {PINS}' && exit 1; exit 0")
    await site.elect()
    await site.ask(lambda service: service.changes())
    site.farm.held = True
    if backup == "before the approvals":
        await take_backup(site)
    commits = [site.host.change(name) for name in ("A", "broken", "W")]
    commits += [
        site.host.commit(site.host.first, {"src/A.txt": "other\n"}),
        site.host.change("C", commits[2]),
    ]
    changes = [await site.approve(commit) for commit in commits]
    if backup == "while they build":
        await until(lambda: len(site.farm.running) >= 3)
        await site.paused()
        await take_backup(site)
    await site.elect()
    await site.ask(lambda service: service.withdraw(changes[2].id, "not this week"))
    site.farm.held = False
    before = [await told(site, change) for change in changes]
    assert [view.reason for view, _ in before] == [None, "tests", None, "conflict", "parent"]

    await go_back_to_backup(site)
    assert [await told(site, change) for change in changes] == before
    assert [(await site.approve(change.commit)).id for change in changes] == [each.id for each in changes]
    assert "Resume when you are ready" in await site.paused()
    await site.ask(lambda service: service.resume())
    assert (await site.verdict((await site.approve(site.host.change("D"))).id)).state == "merged"
    assert site.titles() == ["A", "D"]
    if host == "deletes pins":
        await site.check()


@pytest.mark.parametrize("admin_pauses", ["before the backup", "after the restore"])
async def test_the_pause_of_a_restore_is_its_own(site, admin_pauses):
    await site.elect()
    await site.ask(lambda service: service.changes())
    if admin_pauses == "before the backup":
        await site.ask(lambda service: service.pause("an incident"))
    await take_backup(site)
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await go_back_to_backup(site)
    if admin_pauses == "after the restore":
        await site.ask(lambda service: service.pause("an incident"))
    await site.ask(lambda service: service.promote(change.id, urgent=True))
    site.farm.held = False
    await site.elect()
    reason = await site.paused()
    assert "was restored" in reason and "an incident" in reason

    state = site.current.leader.engine.state
    await until(lambda: (first := state.child(state.root, change.id)) and state.passed(first))
    if admin_pauses == "after the restore":
        reason = (await site.ask(lambda service: service.resume())).paused
        assert "was restored" in reason and "an incident" not in reason
    await site.paused()
    assert not state.landing and site.titles() == []
    await site.ask(lambda service: service.resume())
    assert (await site.verdict(change.id)).state == "merged"


@pytest.mark.usefixtures("eager_snapshots")
async def test_recovered_endings_are_the_same_from_the_archive_and_after_a_second_restore(site):
    await site.elect()
    site.farm.held = True
    changes = [await site.approve(site.host.change(name)) for name in ("A", "broken")]
    await until(lambda: len(site.farm.running) == 3)
    await take_backup(site)
    await site.elect()
    site.farm.held = False
    before = [await told(site, change) for change in changes]
    for _ in range(2):
        state = (await go_back_to_backup(site)).leader.engine.state
        await site.change(changes[0].id)
        while state.changes:
            await site.ask(lambda service: service.resume())
            await site.ask(lambda service: service.pause("for a moment"))
        assert [await told(site, change) for change in changes] == before


@pytest.mark.parametrize("ask", ["withdraw", "change", "by_key", "story", "approve", "events"])
async def test_nobody_hears_of_an_ending_before_the_origin_has_it(site, ask):
    leader = await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    trap = leader.trap("before push unpin", alone=True)
    withdrawal = asyncio.create_task(leader.service.withdraw(change.id))
    await until(lambda: trap.sprung)
    answer = asyncio.ensure_future(
        {
            "withdraw": lambda: withdrawal,
            "change": lambda: leader.service.change(change.id),
            "by_key": lambda: leader.service.by_key(change.key),
            "story": lambda: leader.service.story(change.id),
            "approve": lambda: site.approve(change.commit),
            "events": lambda: leader.service.events(0, 1000),
        }[ask]()
    )
    assert not (await asyncio.wait([answer], timeout=0.5))[0]
    trap.go_on.set()
    await asyncio.gather(answer, withdrawal)
    assert not site.pins


async def test_a_withdrawal_outlasts_a_lost_reply_to_its_push(site):
    await back_up_idle(site)
    await site.elect(Trap("before push unpin", lost_reply("push")))
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await site.ask(lambda service: service.withdraw(change.id))
    await go_back_to_backup(site)
    assert (await site.change(change.id)).state == "withdrawn"


async def test_a_withdrawal_is_taken_while_the_origin_is_down_and_status_says_what_that_risks(
    site, monkeypatch
):
    monkeypatch.setattr(queue_pins, "ENDING_SECONDS", 1)
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    away = site.host.path.rename(site.folder / "away")
    assert (await site.ask(lambda service: service.withdraw(change.id))).state == "withdrawn"
    assert "a restore would lose them" in " ".join((await site.current.service.status()).notices)
    away.rename(site.host.path)
    await site.check()


async def test_an_approval_keeps_its_acknowledged_id_though_an_earlier_try_left_a_pin(site):
    await back_up_idle(site)
    leader = await site.elect(Trap("after push pin", lost_reply("push")))
    leader.trap("before push unpin", alone=True)
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    assert site.host.pins() == [change.id - 1, change.id]
    await go_back_to_backup(site)
    assert (await site.change(change.id)).state == "queued"


async def test_with_the_refs_gone_too_it_drops_nothing_and_says_what_it_does_not_know(site):
    await site.elect()
    site.farm.held = True
    landed, waiting = [await site.approve(site.host.change(name)) for name in "AB"]
    await until(lambda: len(site.farm.running) == 3)
    await site.paused()
    await take_backup(site)
    await site.ask(lambda service: service.withdraw(waiting.id))
    site.farm.held = False
    landed = await site.verdict(landed.id)
    failed = await site.verdict((await site.approve(site.host.change("broken"))).id)
    await restore_into(site, site.folder / "backup")
    site.host.delete_refs("refs/tollgate")

    await site.elect()
    assert (await site.change(landed.id)).merged_as == landed.merged_as
    assert (await site.ask(lambda service: service.build(landed.build))).state == "passed"
    assert f"may have been withdrawn: {waiting.id}." in await site.paused()
    with pytest.raises(Gone, match="lost in a restore"):
        await site.change(failed.id)
    assert (await site.approve(site.host.change("C"))).id > failed.id
