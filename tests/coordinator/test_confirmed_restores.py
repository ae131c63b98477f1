"""A restored or copied store acts only once an admin has said that the gate which held the branch is gone."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.coordinator.backups import (
    catch_up_from,
    elect_again,
    lead_until_caught_up,
    refusal,
    restore_in_place,
    restore_into,
    take_backup,
)
from tests.coordinator.rig import until
from tests.coordinator.test_cut_off import ask_to_take_over, is_refused, one_queued
from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.condition import Condition
from tollgate.coordinator.restore.own_backup import COMPARED_ROWS, copy_of
from tollgate.store.backup import Contents


async def merge(site, name):
    return await site.verdict((await site.approve(site.host.change(name))).id)


async def old_backup(site):
    await site.elect()
    await merge(site, "A")
    backup = await take_backup(site)
    await merge(site, "B")
    return backup


@pytest.mark.parametrize("marked", [True, False])
async def test_a_copy_at_the_live_gates_addresses_waits_and_tells_only_why(site, other, marked):
    backup = await old_backup(site)
    await other.elect()
    await restore_into(other, backup, marked=marked, confirmed=False)
    for _ in range(2):
        await other.elect()
        assert "tollgate take-over" in await refusal(other)
    with pytest.raises(Unavailable, match="restored or copied"):
        await other.current.service.change(1)
    status = await other.current.service.status()
    assert (status.queued, status.main) == (None, None)
    assert (await merge(site, "C")).state == "merged"

    await site.current.kill()
    await ask_to_take_over(other)
    assert (await other.change(3)).state == "merged"
    assert "was restored" in await other.paused()


async def test_it_waits_even_if_the_origin_has_no_refs(site):
    backup = await old_backup(site)
    await restore_into(site, backup, confirmed=False)
    for ref in site.host.git("for-each-ref", "--format=%(refname)", "refs/tollgate").split():
        site.host.git("update-ref", "-d", ref)
    await site.elect()
    assert await is_refused(site)
    assert not site.host.git("for-each-ref", "refs/tollgate")


async def test_it_does_not_even_try_the_host(site, monkeypatch):
    await restore_into(site, await old_backup(site), confirmed=False)
    monkeypatch.setattr(Condition, "check_host", check := Mock(side_effect=asyncio.Event().wait))
    await site.elect()
    await refusal(site)
    assert not check.called
    await ask_to_take_over(site)
    await until(lambda: check.called)


async def test_the_confirmation_outlasts_its_term(site):
    await one_queued(site)
    backup = await take_backup(site)
    await site.elect(above_epoch=10)
    await site.change(1)
    await restore_into(site, backup, confirmed=False)
    await site.elect()
    await refusal(site)
    site.unanswered.append(asyncio.create_task(site.current.service.take_over()))
    await elect_again(site)
    assert (await site.change(1)).state == "queued"


async def test_the_flag_of_a_restore_replaces_only_the_copy_that_made_the_backup(site):
    backup = await old_backup(site)
    flag = copy_of(Contents(backup, COMPARED_ROWS))
    await restore_into(site, backup, confirmed=False, may_replace=flag)
    await lead_until_caught_up(site)
    await restore_into(site, backup, confirmed=False, may_replace=flag)
    await site.elect()
    assert await is_refused(site)


async def test_to_overwrite_the_holders_store_is_confirmation_enough(site):
    backup = await old_backup(site)
    for _ in range(2):
        await restore_in_place(site, backup)
        await lead_until_caught_up(site)
        assert (await site.change(2)).state == "merged"


async def test_also_if_the_first_try_was_with_the_wrong_backup(site):
    backup = await old_backup(site)
    await restore_in_place(site, await take_backup(site, "wrong"))
    await restore_in_place(site, backup)
    await lead_until_caught_up(site)


async def test_but_not_to_overwrite_an_old_copy_of_it(site, other):
    backup = await old_backup(site)
    await other.elect()
    await restore_into(other, backup, marked=False, confirmed=False)
    await restore_in_place(other, backup)
    await other.elect()
    assert await is_refused(other)


async def test_nor_a_store_that_was_replaced(site, other):
    backup = await old_backup(site)
    await site.current.kill()
    await other.elect()
    await catch_up_from(other, backup)
    await site.elect(above_epoch=100)
    await until(lambda: site.current.leader._takeover.refusal)
    await restore_in_place(site, backup)
    await site.elect()
    assert await is_refused(site)


async def test_a_backup_does_not_carry_the_right_of_its_store(site, other):
    await restore_in_place(site, await old_backup(site))
    await other.elect()
    await restore_into(other, await take_backup(site, "second"), confirmed=False)
    await other.elect()
    assert await is_refused(other)
