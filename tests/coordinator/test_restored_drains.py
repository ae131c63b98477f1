"""Other gates read a gate's drains from the store, even while that gate is stopped."""

import pytest

from tests.coordinator.backups import catch_up_from, restore_into, take_backup
from tollgate.store.backup import Contents, restore
from tollgate.store.connect import open_backend, open_store


async def stored_drains(site):
    store = await open_store(site.config)
    drains = await store.drains_of([site.config.gate])
    await store.close()
    return drains


async def restore_in_place(site, backup):
    backend = await open_backend(site.config)
    await restore(backend, Contents(backup), True, lambda _: None, dry_run=False)
    await backend.close()


async def test_a_new_store_has_the_backups_drains_before_their_gate_leads(site):
    leader = await site.elect()
    await leader.kill()
    await site.store.save_drains(leader.term, frozenset(["m1"]))
    await restore_into(site, await take_backup(site))
    assert await stored_drains(site) == {site.config.gate: {"m1"}}


async def test_they_outlast_a_later_restore_of_an_older_backup(site):
    await site.elect()
    await site.ask(lambda service: service.changes())
    older = await take_backup(site, "older")
    await site.ask(lambda service: service.drain("machine-1", drained=True))
    await site.current.kill()
    await catch_up_from(site, await take_backup(site))
    await site.current.leader._drains.until_known_to_all()
    await site.current.kill()
    await restore_in_place(site, older)
    assert await stored_drains(site) == {site.config.gate: {"machine-1"}}


@pytest.mark.parametrize("order", [(1, 0), (0, 1), (1, 0, 0)])
async def test_they_outlast_restores_between_which_their_gate_never_leads(site, order):
    leader, backups = await site.elect(), []
    await leader.kill()
    for machines in ([], ["m1"]):
        await site.store.save_drains(leader.term, frozenset(machines))
        backups.append(await take_backup(site, f"backup-{len(backups)}"))
    await restore_into(site, backups[order[0]])
    for number in order[1:]:
        await restore_in_place(site, backups[number])
    assert await stored_drains(site) == {site.config.gate: {"m1"}}
