"""`status` is answered before a restored gate has caught up."""

import pytest

from tests.coordinator.backups import lead_until_caught_up, restore_into, take_backup

UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a restart in an outage")


@pytest.mark.parametrize("sign", ["mark", "folder", pytest.param("none", marks=UNSEEN)])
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
