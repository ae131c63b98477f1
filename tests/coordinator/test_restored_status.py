"""Until the store has been compared with the origin, `status` gives only the reason."""

import pytest

from tests.coordinator.backups import lead_until_caught_up, restore_into, take_backup
from tests.coordinator.test_landing import until_paused
from tollgate.base.errors import Unavailable
from tollgate.coordinator.service import guard


@pytest.mark.parametrize("sign", ["mark", "folder", "none"])
async def test_it_never_shows_the_backups_main(site, sign):
    async def shown():
        status = await site.ask(lambda service: service.status())
        return status.main, status.main_health

    site.disk = site.folder / "disk" if sign == "folder" else None
    await site.elect()
    await site.verdict((await site.approve(site.host.change("A"))).id)
    backup = await take_backup(site)
    await site.verdict((await site.approve(site.host.change("B"))).id)
    await site.current.kill()
    await restore_into(site, backup, marked=sign == "mark")
    away = site.host.path.rename(site.folder / "away")
    await site.elect()
    meanwhile = await shown()
    await site.current.kill()
    away.rename(site.host.path)
    await lead_until_caught_up(site)
    assert (meanwhile, (await shown())[0]) == ((None, "unknown"), site.host.main)


@pytest.mark.parametrize("field", ["queued", "pauses"])
async def test_nor_a_queue_or_a_pause_that_has_ended_since(site, field):
    await site.elect()
    await site.ask(lambda service: service.pause("a freeze"))
    change = await site.approve(site.host.change("A"))
    backup = await take_backup(site)
    await site.ask(lambda service: service.resume())
    await site.verdict(change.id)
    await site.current.kill()
    await restore_into(site, backup)
    site.host.path.rename(site.folder / "away")
    await site.elect()
    status = await site.ask(lambda service: service.status())
    assert status.paused and status.queued is None
    assert site.current.leader.readings(None) == {"leader": 1, "paused": 1, "store_up": True}
    stale = {"queued": status.queued, "pauses": "a freeze" in str(status.pauses)}
    assert not stale[field]


async def test_every_other_answer_names_the_outage_that_keeps_it_from_comparing(site, monkeypatch):
    await site.elect()
    await site.current.kill()
    site.host.path.rename(site.folder / "away")
    await site.elect()
    await until_paused(site, "can't fetch from the origin")
    monkeypatch.setattr(guard, "CONFIRM_SECONDS", 1.0)
    with pytest.raises(Unavailable, match="can't fetch from the origin"):
        await site.current.service.change(1)
    with pytest.raises(Unavailable, match=r"can't fetch from the origin.*Nothing lands until this order"):
        await site.current.service.pause("a freeze")
