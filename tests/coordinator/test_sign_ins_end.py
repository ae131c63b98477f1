"""No sign-in outlasts a restore or a take-over, since the store may then lack its sign-out."""

from tests.coordinator.backups import (
    lead_until_caught_up,
    refusal,
    restore_in_place,
    restore_into,
    take_backup,
)
from tests.coordinator.test_cut_off import one_queued
from tests.coordinator.test_identity import take_over


async def test_a_restore_ends_them_before_any_coordinator_leads(site):
    await lead_until_caught_up(site)
    backup, era = await take_backup(site), await site.store.begin_sign_ins()
    await restore_in_place(site, backup)
    assert (await site.store.sign_ins()).era != era


async def test_so_does_an_old_copy_of_the_store_once_it_is_seen_to_be_old(site):
    change, backup = await one_queued(site), await take_backup(site)
    await site.ask(lambda service: service.withdraw(change.id))
    await restore_into(site, backup, marked=False, confirmed=False)
    era = await site.store.begin_sign_ins()
    await site.elect()
    await refusal(site)
    assert (await site.store.sign_ins()).era != era


async def test_a_take_over_ends_them_and_a_failover_does_not(site, other):
    await one_queued(site)
    era = await site.store.begin_sign_ins()
    await lead_until_caught_up(site)
    assert (await site.store.sign_ins()).era == era

    await other.elect()
    await refusal(other)
    era = await other.store.begin_sign_ins()
    await take_over(other)
    assert (await other.store.sign_ins()).era != era
