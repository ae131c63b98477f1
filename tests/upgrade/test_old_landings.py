"""Commits that an earlier release landed, and that someone then forces off main."""

import asyncio
import contextlib
import math
import zlib
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, take_backup
from tests.coordinator.conftest import eager_snapshots, site  # noqa: F401
from tests.coordinator.rig import PATIENCE_SECONDS
from tests.coordinator.test_what_is_approved import push
from tollgate.coordinator.approvals import admission
from tollgate.coordinator.landing import outbox
from tollgate.coordinator.storage import snapshots
from tollgate.core.model import Approval
from tollgate.migrate.endings import first_id_since_upgrade


async def as_of_format_3(site, leader):  # noqa: F811
    """There a queued change held all that it covered, landed or not."""
    await leader.kill()
    site.config = replace(site.config, jobs=tuple(replace(job, sealed=True) for job in site.config.jobs))
    old = replace(await snapshots.load_state(site.store), format=3, holders={})
    for id in old.queue:
        for commit in old.changes[id].covers:
            old.holders.setdefault(commit, []).append(id)
    await site.store.save_snapshot(leader.term, zlib.compress(b"\n".join(snapshots.snapshot_lines(old))))


@pytest.mark.parametrize("is_archived", [False, True])
async def test_a_top_that_is_queued_across_the_upgrade_does_not_bring_its_bottom_back(
    site,  # noqa: F811
    request,
    is_archived,
):
    leader, host = await site.elect(), site.host
    await site.ask(lambda service: service.pause("for the upgrade"))
    bottom = await site.approve(host.change("Secret"))
    top = await site.approve(host.change("Top", bottom.commit))
    await site.ask(lambda service: service.promote(bottom.id, urgent=True))
    assert (await site.verdict(bottom.id)).state == "merged"
    if is_archived:
        request.getfixturevalue("eager_snapshots")
        async with asyncio.timeout(PATIENCE_SECONDS):
            # Only new records bring a snapshot on.
            while bottom.id in leader.leader.engine.state.changes:
                id = (await site.ask(lambda service: service.pause("for a moment"))).pause_id
                await site.ask(lambda service: service.resume(pause=id))  # noqa: B023
    await as_of_format_3(site, leader)
    await site.elect()
    await push(site, host.first)
    await site.ask(lambda service: service.resume())
    assert (await site.verdict(top.id)).state == "failed"
    assert host.main == host.first


async def test_one_that_lands_such_a_commit_again_on_purpose_still_does(site):  # noqa: F811
    leader, host = await site.elect(), site.host
    first = await site.verdict((await site.approve(host.change("First"))).id)
    await push(site, host.first)
    site.farm.held = True
    again = await site.approve(host.change("Again", first.commit))
    await as_of_format_3(site, leader)
    await site.elect()
    site.farm.held = False
    assert (await site.verdict(again.id)).state == "merged"


@contextlib.contextmanager
def earlier_release(monkeypatch):
    """Its endings don't say who was queued, nor its approvals whether their titles were given."""
    ending_of = outbox.ending_of

    def old_ending_of(*facts):
        ending = ending_of(*facts)
        return replace(ending, change=replace(ending.change, next_change=0))

    with monkeypatch.context() as patch:
        patch.setattr(outbox, "ending_of", old_ending_of)
        patch.setattr(admission, "Approval", lambda **facts: Approval(**facts | {"title_given": None}))
        yield


@pytest.mark.parametrize("one_has_ended", [True, False])
async def test_and_keeps_that_commit_through_a_restore(site, monkeypatch, one_has_ended):  # noqa: F811
    await site.elect()
    host, backup = site.host, await take_backup(site)
    with earlier_release(monkeypatch):
        first = await site.verdict((await site.approve(host.change("First"))).id)
        await push(site, host.first)
    if one_has_ended:
        await site.verdict((await site.approve(host.change("After the upgrade"))).id)
    site.farm.held = True
    again = await site.approve(host.change("Again", first.commit))
    await catch_up_from(site, backup)
    assert first.commit in (await site.change(again.id)).covers


async def test_one_from_before_the_upgrade_does_not_get_a_landed_commit_back(site, monkeypatch):  # noqa: F811
    """The two share a commit, and neither needs the other."""
    await site.elect()
    host, backup = site.host, await take_backup(site)
    await site.ask(lambda service: service.pause("so that only one lands"))
    shared = host.change("Secret")
    with earlier_release(monkeypatch):
        first, second = [await site.approve(host.change(name, shared)) for name in ("First", "Second")]
        await site.ask(lambda service: service.promote(first.id, urgent=True))
        await site.verdict(first.id)
        await push(site, host.first)
    await site.approve(host.change("After the upgrade"))
    await catch_up_from(site, backup)
    assert shared not in (await site.change(second.id)).covers


@pytest.mark.parametrize(("title_given", "first"), [(None, math.inf), (False, 2)])
def test_only_an_approval_of_this_release_dates_the_upgrade(title_given, first):
    queued = Mock(Approval, id=2, title_given=title_given)
    assert first_id_since_upgrade([], [queued]) == first
