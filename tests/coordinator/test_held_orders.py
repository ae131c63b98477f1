"""A leader that starts while the origin is away keeps withdrawals and pauses for when it is back."""

import asyncio
import contextlib
import json
import re

import pytest

from tests.coordinator.backups import (
    catch_up_from,
    elect_again,
    lead_until_caught_up,
    restore_into,
    resume,
    take_backup,
)
from tests.coordinator.forge_rig import Team
from tests.coordinator.rig import Trap, until
from tests.coordinator.test_cut_off import elect_without_origin, one_queued
from tests.git.replica import fail_over, snapshot
from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing import held_orders
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.service import guard
from tollgate.runtime.tokens import Caller


@pytest.fixture(autouse=True)
def no_wait_for_the_comparison(monkeypatch):
    async def give_up(_):
        raise TimeoutError

    monkeypatch.setattr(Takeover, "until_may_answer", give_up)
    monkeypatch.setattr(guard, "CONFIRM_SECONDS", 60)


async def is_held(request):
    with pytest.raises(Unavailable) as doubt:
        await request
    return str(doubt.value).endswith(guard.HELD)


def bring_origin_back(site):
    (site.folder / "away").rename(site.host.path)
    site.farm.held = False


async def reasons(site):
    await site.ask(lambda service: service.changes())
    return [each.detail for each in site.current.leader.engine.state.pauses if each.kind == "admin"]


async def shown(site):
    """The orders that a pause lists for an admin."""
    await site.ask(lambda service: service.changes())
    listings = (
        re.search("not carried out: (.*). Give", each.detail)
        for each in site.current.leader.engine.state.pauses
    )
    return [order for found in listings if found for order in found[1].split("; ")]


@pytest.mark.parametrize("fails_over", [False, True])
async def test_a_withdrawal_holds(site, fails_over):
    change = await one_queued(site)
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(change.id))
    if fails_over:
        await site.current.kill()
        await site.elect()
    bring_origin_back(site)
    assert (await site.verdict(change.id)).state == "withdrawn"
    await site.check()


async def test_a_strangers_withdrawal_does_not(site):
    change = await one_queued(site)
    await elect_without_origin(site)
    stranger = Caller("eve", "approver", frozenset(["eve"]))
    assert not await is_held(site.current.service.withdraw(change.id, by=stranger))
    bring_origin_back(site)
    assert (await site.verdict(change.id)).state == "merged"


@pytest.mark.parametrize(("when", "ending"), [("before", "withdrawn"), ("after", "merged")])
async def test_a_withdrawal_waits_for_the_outcome_of_the_last_leaders_push(site, when, ending):
    change = await one_queued(site)
    site.current.checkpoints.traps.append(trap := Trap(f"{when} push main"))
    site.farm.held = False
    await until(lambda: trap.sprung)
    await site.current.kill()
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(change.id))
    bring_origin_back(site)
    assert (await site.verdict(change.id)).state == ending
    await site.check()


async def test_a_pause_holds_once_and_does_not_come_back(site):
    await one_queued(site)
    await elect_without_origin(site)
    for _ in range(2):
        assert await is_held(site.current.service.pause("a freeze", key="one"))
    backup = await take_backup(site)
    bring_origin_back(site)
    assert (await reasons(site), site.titles()) == (["a freeze"], [])
    await resume(site)
    await lead_until_caught_up(site)
    assert await reasons(site) == []
    await catch_up_from(site, backup)
    assert await reasons(site) == []


async def test_an_old_disk_catches_up_first(site):
    merged = await one_queued(site)
    backup = await take_backup(site)
    site.farm.held = False
    await site.verdict(merged.id)
    await site.ask(lambda service: service.pause("earlier"))
    await restore_into(site, backup, marked=False)
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(merged.id))
    assert await is_held(site.current.service.pause("later"))
    await site.current.kill()
    bring_origin_back(site)
    await lead_until_caught_up(site)
    assert (await reasons(site), await shown(site)) == (["earlier"], ['pause for "later"'])
    assert (await site.change(merged.id)).state == "merged"


async def test_a_leader_that_catches_up_as_the_time_runs_out_gives_a_firm_answer(site, monkeypatch):
    change = await one_queued(site)
    await elect_without_origin(site)

    async def just_too_late(takeover):
        (site.folder / "away").rename(site.host.path)
        await until(lambda: takeover.may_answer)
        raise TimeoutError

    monkeypatch.setattr(Takeover, "until_may_answer", just_too_late)
    monkeypatch.setattr("tollgate.coordinator.landing.outbox.ENDING_SECONDS", 60)
    assert (await site.current.service.withdraw(change.id)).state == "withdrawn"


async def test_an_order_that_comes_before_the_row_is_read_leaves_the_earlier_ones(site, monkeypatch):
    change = await one_queued(site)
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(change.id))
    await site.current.kill()
    may_load, load = asyncio.Event(), Takeover.load

    async def load_late(takeover):
        await may_load.wait()
        await load(takeover)

    with monkeypatch.context() as slow:
        slow.setattr(Takeover, "load", load_late)
        # This leader dies before it gets any further.
        slow.setattr(Takeover, "run", lambda *_: asyncio.Event().wait())
        await site.elect()
        asyncio.get_running_loop().call_soon(may_load.set)
        with contextlib.suppress(Unavailable):
            await site.current.service.pause("a freeze")
        await site.current.kill()
    bring_origin_back(site)
    await lead_until_caught_up(site)
    assert site.current.leader.engine.state.queue == []


async def test_a_pause_that_only_the_backup_has_is_shown_after_a_restore(site):
    await one_queued(site)
    await elect_without_origin(site)
    assert await is_held(site.current.service.pause("a freeze"))
    await restore_into(site, await take_backup(site))
    bring_origin_back(site)
    await lead_until_caught_up(site)
    assert await shown(site) == ['pause for "a freeze"']
    assert [each.kind for each in site.current.leader.engine.state.pauses] == ["restored"]


async def test_a_pause_that_a_restored_store_is_given_in_the_term_that_catches_up_holds(site):
    await one_queued(site)
    await restore_into(site, await take_backup(site))
    await elect_without_origin(site)
    assert await is_held(site.current.service.pause("a freeze"))
    bring_origin_back(site)
    assert (await reasons(site), await shown(site)) == (["a freeze"], [])


@pytest.mark.parametrize(
    ("name", "listed"),
    [
        ("", ["withdraw change 2"]),
        ("ada@example.com", ["withdraw change 2 (by ada@example.com)"]),
        ("eve", []),
    ],
)
async def test_a_withdrawal_of_a_change_that_the_backup_lacks(site, name, listed):
    await one_queued(site)
    backup = await take_backup(site)
    later = await site.approve(site.host.change("later"))
    await restore_into(site, backup)
    await elect_without_origin(site)
    assert await is_held(
        site.current.service.withdraw(later.id, by=Caller(name, "approver", frozenset({name} - {""})))
    )
    await site.current.kill()
    bring_origin_back(site)
    await lead_until_caught_up(site)
    assert await shown(site) == listed


async def go_back_to_just_before_an_approval(site):
    await one_queued(site)
    origin = site.current.leader._pins._origin
    pin = origin.pin

    async def pin_and_copy(*arguments):
        await pin(*arguments)
        await site.current.leader.engine.stored()
        await take_backup(site, "snapshot")

    origin.pin = pin_and_copy
    later = await site.approve(site.host.change("later"))
    await restore_into(site, site.folder / "snapshot", marked=False)
    return later


async def test_a_withdrawal_of_a_change_that_only_a_pin_tells_of(site):
    later = await go_back_to_just_before_an_approval(site)
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(later.id))
    bring_origin_back(site)
    assert (await shown(site), site.titles()) == ([f"withdraw change {later.id}"], [])
    await site.ask(lambda service: service.withdraw(later.id))
    assert not (await resume(site)).pauses


async def test_a_leader_that_has_yet_to_adopt_a_pin_does_not_deny_its_change(site):
    later = await go_back_to_just_before_an_approval(site)
    site.host.hook("pre-receive", "exit 1")
    await site.elect()
    await until(lambda: site.current.leader.engine.view.pauses.find("origin"))
    assert await is_held(site.current.service.withdraw(later.id))


@pytest.mark.parametrize("after_restore", [False, True])
async def test_a_backups_withdrawal_of_an_unused_id_spares_a_later_change(site, after_restore):
    first = await one_queued(site)
    if after_restore:
        await restore_into(site, await take_backup(site, "earlier"))
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(first.id + 1))
    backup = await take_backup(site)
    await site.current.kill()
    (site.folder / "away").rename(site.host.path)
    await lead_until_caught_up(site)
    later = await site.approve(site.host.change("later"))
    await catch_up_from(site, backup)
    assert (await site.change(later.id)).state == "queued"


async def test_also_if_another_copy_of_the_store_gave_that_id(site):
    first, earlier = await one_queued(site), await take_backup(site, "earlier")
    await restore_into(site, earlier)
    await elect_without_origin(site)
    await is_held(site.current.service.withdraw(first.id + 1))
    given_up = await take_backup(site)
    await site.current.kill()
    (site.folder / "away").rename(site.host.path)
    await catch_up_from(site, earlier)
    later = await site.approve(site.host.change("later"))
    await catch_up_from(site, given_up)
    assert (await site.change(later.id)).state == "queued"


async def restart_in_an_outage(site, times):
    await elect_without_origin(site)
    for _ in range(times):
        await site.current.kill()
        await site.elect()
        await site.paused()
    await site.current.kill()
    (site.folder / "away").rename(site.host.path)
    await lead_until_caught_up(site)


async def test_restarts_in_an_outage_lose_no_approval_that_only_a_pin_tells_of(site):
    later = await go_back_to_just_before_an_approval(site)
    await restart_in_an_outage(site, 1)
    assert (await site.change(later.id)).commit == later.commit


async def test_nor_do_they_make_an_old_store_look_current(site):
    change, backup = await one_queued(site), await take_backup(site)
    await site.ask(lambda service: service.withdraw(change.id))
    await restore_into(site, backup, marked=False)
    await restart_in_an_outage(site, 12)
    assert (await site.change(change.id)).state == "withdrawn"


async def test_even_if_only_a_folder_shows_that_it_is_old(site):
    site.disk = site.folder / "disk"
    site.disk.mkdir()
    change, backup = await one_queued(site), await take_backup(site)
    copy, takeover = snapshot(site.host), site.current.leader._takeover
    await site.ask(lambda service: service.withdraw(change.id))
    await until(lambda: takeover._comparison.high_water.last_endings)
    await restore_into(site, backup, marked=False)
    fail_over(site.host, copy)
    await restart_in_an_outage(site, 12)
    assert site.current.leader.engine.state.untraced == {change.id}


async def test_a_pause_that_a_restored_store_held_stays_ended_at_the_next_restore(site):
    await one_queued(site)
    await restore_into(site, await take_backup(site, "earlier"))
    await elect_without_origin(site)
    await is_held(site.current.service.pause("a freeze"))
    backup = await take_backup(site)
    await site.current.kill()
    (site.folder / "away").rename(site.host.path)
    await lead_until_caught_up(site)
    assert await shown(site) == ['pause for "a freeze"']
    await site.ask(lambda service: service.resume(every=True))
    await catch_up_from(site, backup)
    assert not await reasons(site)


async def test_a_withdrawal_outlasts_a_leader_that_dies_just_after_it_has_caught_up(site, monkeypatch):
    await one_queued(site)
    backup = await take_backup(site)
    await lead_until_caught_up(site)
    later = await site.approve(site.host.change("later"))
    await restore_into(site, backup, marked=False)
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(later.id))
    has_caught_up = asyncio.Event()

    async def stand_still(*_):
        has_caught_up.set()
        await asyncio.Event().wait()

    with monkeypatch.context() as patch:
        patch.setattr(QueuePins, "adopt", stand_still)
        (site.folder / "away").rename(site.host.path)
        await elect_again(site)
        await until(has_caught_up.is_set)
        await site.current.leader.engine.stored()
        await site.current.kill()
    await lead_until_caught_up(site)
    assert await shown(site) == [f"withdraw change {later.id}"]


async def test_the_orders_that_release_0_6_0_held_are_carried_out(site):
    change = await one_queued(site)
    order = {
        "type": "withdrawal",
        "change": 1,
        "commit": change.commit,
        "note": "",
        "by": "",
        "after_restore": False,
    }
    await site.store.put(site.current.term, {"held-orders": json.dumps([[order, 1]]).encode()})
    await site.elect()
    assert (await site.verdict(change.id)).state == "withdrawn"


@pytest.mark.usefixtures("quick_appeals")
@pytest.mark.parametrize("has_returned", [False, True])
async def test_the_withdrawal_of_a_change_that_may_return_holds(site, monkeypatch, has_returned):
    team = await Team(site, monkeypatch, has_forge=False).start()
    failed = await team.fail_early(await team.approve(site.host.change("A")))
    if has_returned:
        await team.until_it_returns(failed)
    await site.current.leader.engine.stored()
    await site.current.kill()
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(failed.id))
    bring_origin_back(site)
    assert not await team.settle()


@pytest.mark.parametrize("fails_over", [False, True])
async def test_nothing_lands_after_an_order_for_which_there_was_no_room(site, monkeypatch, fails_over):
    kept, dropped = await one_queued(site), await site.approve(site.host.change("B"))
    monkeypatch.setattr(held_orders, "MOST_BYTES", 10)
    await elect_without_origin(site)
    assert await is_held(site.current.service.withdraw(kept.id))
    with pytest.raises(Unavailable, match="was not kept"):
        await site.current.service.withdraw(dropped.id)
    if fails_over:
        await site.current.kill()
        await site.elect()
    bring_origin_back(site)
    await until(lambda: site.current.leader.engine.state.pauses)
    assert await shown(site) == ["further withdrawals or pauses, for which there was no room"]
    assert site.current.leader.engine.state.queue == [dropped.id]
