"""Pauses with times, through restores and around a push that waits for its turn."""

import time

from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.coordinator.rig import until
from tollgate.coordinator.service.commands import THE_GATE

DAY = 86400


async def pause(site, reason, start=None, until=None):
    times = [days and time.time() + days * DAY for days in (start, until)]
    return (await site.ask(lambda service: service.pause(reason, THE_GATE, *times))).pause_id


def pass_days(site, days):
    engine = site.current.leader.engine
    engine.now.time_of_day = lambda: time.time() + days * DAY
    engine.step()


async def test_a_restore_brings_back_plans_and_ends_and_no_plan_that_was_cancelled(site):
    await site.elect()
    cancelled, _ = await pause(site, "cancelled", 1, 2), await pause(site, "in the backup", 3, 4)
    await take_backup(site)
    await site.elect()
    await pause(site, "next week", 7, 8)
    await pause(site, "today", until=1)
    before = (await site.ask(lambda service: service.resume(pause=cancelled))).pauses
    assert [(each.reason, each.in_force) for each in before] == [
        ("today", True),
        ("in the backup", False),
        ("next week", False),
    ]
    await catch_up_from(site, site.folder / "backup")
    assert (await resume(site)).pauses == before
    pass_days(site, 7.5)
    assert await site.paused() == "next week"


async def test_one_that_has_begun_holds_under_a_leader_whose_clock_is_behind(site):
    await site.elect()
    id = await pause(site, "freeze", 1, 2)
    pass_days(site, 1.5)
    assert await site.paused() == "freeze"
    await site.elect()
    assert await site.paused() == "freeze"
    change = await site.approve(site.host.change("A"))
    await site.ask(lambda service: service.resume(pause=id))
    assert (await site.verdict(change.id)).state == "merged"
    await site.check()


async def test_a_landing_that_waits_for_its_turn_is_called_off_at_the_start(site):
    site.configure("repo", pushes_per_minute=6000)
    leader = (await site.elect()).leader
    site.farm.held, main = True, site.host.main
    await site.approve(site.host.change("A"))
    await pause(site, "freeze", 1, 2)
    leader._mirror.pace._free_at = time.monotonic() + DAY
    site.farm.held = False
    await until(lambda: leader.engine.state.landing)
    pass_days(site, 1.5)
    await until(lambda: not leader.engine.state.landing)
    assert site.host.main == main


async def test_times_go_by_the_clock_even_if_it_was_set_during_the_term(site, monkeypatch):
    site.configure("repo", poll_seconds=600)
    real, error = time.time, -3 * DAY
    monkeypatch.setattr(time, "time", lambda: real() + error)
    state = (await site.elect()).leader.engine.state
    await pause(site, "a day", 1, 2)
    error = 0
    await until(lambda: not (state.planned_pauses or state.pauses))
    await pause(site, "begun", -1, 1)
    assert await site.paused() == "begun"


async def test_a_blank_reason_is_no_reason(site):
    await site.elect()
    status = await site.ask(lambda service: service.pause(" \t"))
    assert [each.reason for each in status.pauses] == ["paused by an admin"]
