"""Someone's `git pull` and push leaves the gate's landings behind the second parent of a merge."""

import pytest

from tests.coordinator.backups import catch_up_from, take_backup
from tollgate.base.errors import Gone

PULL = "Merge branch 'main' of example.invalid:project"


async def merged_as(site, id):
    try:
        return (await site.change(id)).merged_as
    except Gone:
        return None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trailers are read along one line of main")
@pytest.mark.parametrize("subject", [PULL])
@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_without_the_refs_merges_come_back_from_behind_a_pull(site, method, subject):
    site.configure("repo", merge_method=method)
    await site.elect()
    host, site.farm.held = site.host, True
    queued = await site.approve(host.change("A"))
    backup = await take_backup(site)
    site.farm.held = False
    landed = [await site.verdict(queued.id), await site.verdict((await site.approve(host.change("B"))).id)]
    await site.current.kill()
    files = {f"src/{name}.txt": f"{name}\n" for name in "AB"}
    host.set_main(host.commit(host.change("hotfix"), files, subject, extra=f"merge {host.main}\n"))
    host.delete_refs("refs/tollgate")

    await catch_up_from(site, backup)
    assert [await merged_as(site, each.id) for each in landed] == [each.merged_as for each in landed]
