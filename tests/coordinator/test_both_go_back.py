"""The store goes back, and the origin has lost, or never had, what would show that."""

import asyncio
import itertools
from unittest import mock
from unittest.mock import AsyncMock

import pytest
from aiohttp import web

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, restore_into, resume, take_backup
from tests.coordinator.rig import until
from tests.git.replica import fail_over, snapshot
from tollgate.base.config import Security
from tollgate.coordinator.restore import last_seen
from tollgate.coordinator.restore.last_seen import LastSeen
from tollgate.coordinator.restore.recovery import CHANGE_ID_GAP
from tollgate.coordinator.storage import engine
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import client_session, json_response, serve

NO_TRACE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows what was lost")
FOLDERS = ["the leader's", "a standby's", pytest.param("none", marks=NO_TRACE)]


async def one_queued_in_a_backup(site):
    (disk := site.folder / "leader").mkdir()
    site.disk, site.farm.held = disk, True
    await site.elect()
    return await site.approve(site.host.change("A")), await take_backup(site)


async def keep_folder(site, whose):
    if whose != "the leader's":
        site.disk = site.folder / "other"
        site.disk.mkdir()
    if whose == "a standby's":
        state, seen = await load_state(site.store), LastSeen(site.disk)
        following = asyncio.create_task(seen.follow(site.store, lambda: state))
        await until(lambda: seen.read(site.current.leader._identity.owner.gate).index)
        following.cancel()


@pytest.mark.parametrize("marked", [True, False])
@pytest.mark.parametrize("folder", FOLDERS)
async def test_refs_from_the_very_time_of_the_backup_are_known_to_be_old(site, folder, marked):
    change, backup = await one_queued_in_a_backup(site)
    copy = snapshot(site.host)
    await site.ask(lambda service: service.withdraw(change.id))
    later = await site.approve(site.host.change("B"))
    await site.ask(lambda service: service.pause("a freeze"))
    await keep_folder(site, folder)
    await restore_into(site, backup, marked=marked)
    fail_over(site.host, copy)
    state = (await lead_until_caught_up(site)).leader.engine.state
    assert state.untraced == {change.id} and state.next_change > later.id
    assert (await resume(site, confirm=str(change.id))).paused == "a freeze"


@pytest.mark.parametrize(
    ("peer", "marked"),
    [*itertools.product(["knows better", "knows no more"], [True, False]), ("is down", True)],
)
async def test_a_leader_that_was_down_since_the_backup_asks_its_peers(site, monkeypatch, peer, marked):
    monkeypatch.setattr(last_seen, "BRIEF_SECONDS", 60)
    change, backup = await one_queued_in_a_backup(site)
    copy, seen, url = snapshot(site.host), LastSeen(site.disk), reserve_url()
    if peer != "knows no more":
        await site.ask(lambda service: service.withdraw(change.id))
    await keep_folder(site, "none")
    await restore_into(site, backup, marked=marked)
    fail_over(site.host, copy)

    async def answer(request):
        return json_response(seen.read(request.query["gate"]), 503 if peer == "is down" else 200)

    (app := web.Application()).router.add_get(last_seen.HIGH_WATER_PATH, answer)
    if peer == "is down":
        monkeypatch.setattr(last_seen, "START_SECONDS", 0.2)
    async with serve(app, url, Security()), client_session(None) as session:
        # The rig's leader has no session and no peers.
        tokens = mock.Mock(header=lambda _: {})
        monkeypatch.setattr(
            "tollgate.coordinator.leadership.leader.high_water_marks_at",
            lambda *given: last_seen.high_water_marks_at(session, tokens, [url], *given[-2:]),
        )
        state = (await lead_until_caught_up(site)).leader.engine.state
    assert state.untraced == (set() if peer == "knows no more" else {change.id})


async def test_a_silent_peer_costs_a_restore_only_a_confirmation(site, monkeypatch):
    merged, backup = await one_queued_in_a_backup(site)
    site.farm.held = False
    await site.verdict(merged.id)
    site.farm.held = True
    withdrawn, queued = [await site.approve(site.host.change(name)) for name in "WB"]
    await site.ask(lambda service: service.withdraw(withdrawn.id))
    await site.ask(lambda service: service.pause("a freeze"))
    silent = mock.AsyncMock(return_value=[None])
    monkeypatch.setattr("tollgate.coordinator.leadership.leader.high_water_marks_at", silent)
    assert (await catch_up_from(site, backup)).leader.engine.state.untraced == {queued.id}
    assert (await resume(site, confirm=str(queued.id))).paused == "a freeze"
    await resume(site)
    site.farm.held = False
    states = [(await site.verdict(each.id)).state for each in (merged, withdrawn, queued)]
    assert (states, site.titles()) == (["merged", "withdrawn", "merged"], ["A", "B"])


async def test_a_queue_with_no_refs_is_confirmed_before_it_lands(site):
    change, backup = await one_queued_in_a_backup(site)
    await site.ask(lambda service: service.withdraw(change.id))
    await keep_folder(site, "none")
    await restore_into(site, backup, marked=False)
    site.host.delete_refs("refs/tollgate")
    await lead_until_caught_up(site)
    assert "may have been withdrawn: 1." in (await resume(site)).paused


async def test_a_catch_up_stores_all_of_the_orders_or_none(site, monkeypatch):
    _, backup = await one_queued_in_a_backup(site)
    for machine in ("machine-1", "machine-2"):
        await site.ask(lambda service: service.drain(machine, drained=True))  # noqa: B023
    monkeypatch.setattr(engine, "PIECE_BYTES", 1)
    checkpoints = (await catch_up_from(site, backup)).checkpoints
    assert checkpoints.in_order("before store caught_up", "after store drained")


async def test_a_store_on_an_old_disk_gives_no_answers_while_the_origin_is_away(site):
    change, backup = await one_queued_in_a_backup(site)
    await site.ask(lambda service: service.withdraw(change.id))
    await keep_folder(site, "none")
    await restore_into(site, backup, marked=False)
    site.host.path.rename(site.folder / "away")
    leader = (await site.elect()).leader
    await until(lambda: leader.engine.view.pauses.find("origin"))
    assert not leader._takeover.may_answer


async def test_a_restore_that_skips_ids_does_not_read_each_of_them(site, monkeypatch):
    await site.elect()
    merged = await site.verdict((await site.approve(site.host.change("A"))).id)
    await site.ask(lambda service: service.pause("a freeze"))
    # A coordinator that gives no answer may have seen any id.
    monkeypatch.setattr(
        "tollgate.coordinator.leadership.leader.high_water_marks_at", AsyncMock(return_value=[None])
    )
    asked, changes = [], Archive.changes
    monkeypatch.setattr(Archive, "changes", lambda self, ids: asked.extend(ids) or changes(self, ids))
    state = (await catch_up_from(site, await take_backup(site))).leader.engine.state
    assert state.next_change > CHANGE_ID_GAP > 10 * len(asked)
    pages = [page async for page in Archive(site.store, state).changes_backwards(500)]
    assert [[change.id for change in page] for page in pages] == [[merged.id]]
