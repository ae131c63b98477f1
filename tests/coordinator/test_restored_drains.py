"""Other gates read a gate's drains from the store, even while that gate is stopped."""

from tests.coordinator.backups import restore_into, take_backup
from tollgate.store.connect import open_store


async def test_a_new_store_has_the_backups_drains_before_their_gate_leads(site):
    leader = await site.elect()
    await leader.kill()
    await site.store.save_drains(leader.term, frozenset(["m1"]))
    await restore_into(site, await take_backup(site))
    store = await open_store(site.config)
    drains = await store.drains_of([site.config.gate])
    await store.close()
    assert drains == {site.config.gate: {"m1"}}
