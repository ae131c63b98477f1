"""A retry of a commit inherits its failures, wherever the gate has had to keep them."""

import pytest

from tests.coordinator.backups import catch_up_from, take_backup
from tests.coordinator.rig import until
from tollgate.core.model import MOST_PASSES


async def archive(site, id):
    leader = site.current.leader
    await until(lambda: not leader.engine.view.seeks_partner(id))
    site.let_appeals_lapse()
    await leader._snapshots.save()
    assert id not in leader.engine.state.changes


@pytest.mark.parametrize("restored", ["never", "before the retry", "after the retry"])
async def test_a_retry_inherits_failures_through_the_archive_and_a_restore(site, restored):
    await site.elect()
    await site.ask(lambda service: service.changes())
    backup = await take_backup(site)
    commit = site.host.change("broken")
    first = await site.verdict((await site.approve(commit)).id)
    assert first.reason == "tests"
    if restored == "before the retry":
        await catch_up_from(site, backup)
    await archive(site, first.id)
    site.farm.held = True
    retry = await site.approve(commit, key="again")
    if restored == "after the retry":
        await catch_up_from(site, backup)
    assert site.current.leader.engine.state.changes[retry.id].inherited.passes == MOST_PASSES
