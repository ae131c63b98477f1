"""Someone's `git pull` and push leaves the gate's landings behind the second parent of a merge."""

import pytest

from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.git.replica import snapshot
from tollgate.base.errors import Gone
from tollgate.git.commits import trailers

PULL = "Merge branch 'main' of example.invalid:project"


async def merged_as(site, id):
    try:
        return (await site.change(id)).merged_as
    except Gone:
        return None


def pull_and_push(host, names, tip=None):
    files = {f"src/{name}.txt": f"{name}\n" for name in names}
    host.set_main(host.commit(host.change("hotfix"), files, PULL, extra=f"merge {tip or host.main}\n"))


def name_no_gate(monkeypatch):
    """As releases before 0.5.0."""

    def without_gate(step):
        return trailers(step).replace(f"Tollgate-Gate: {step.gate}\n", "")

    for module in ("commits", "origin.squash"):
        monkeypatch.setattr(f"tollgate.git.{module}.trailers", without_gate)


async def lose_refs_behind_a_pull(site, method):
    """Returns two changes that landed after the backup, which has the first one queued."""
    site.configure("repo", merge_method=method)
    await site.elect()
    host, site.farm.held = site.host, True
    queued = await site.approve(host.change("A"))
    backup = await take_backup(site)
    site.farm.held = False
    landed = [await site.verdict(queued.id), await site.verdict((await site.approve(host.change("B"))).id)]
    await site.current.kill()
    pull_and_push(host, "AB")
    host.delete_refs("refs/tollgate")
    await catch_up_from(site, backup)
    return landed


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_without_the_refs_merges_come_back_from_behind_a_pull(site, method):
    landed = await lose_refs_behind_a_pull(site, method)
    assert [await merged_as(site, each.id) for each in landed] == [each.merged_as for each in landed]


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_landing_that_names_no_gate_counts_if_its_change_is_known_and_is_listed_if_not(
    site, monkeypatch, method
):
    name_no_gate(monkeypatch)
    known, unknown = await lose_refs_behind_a_pull(site, method)
    assert [await merged_as(site, each.id) for each in (known, unknown)] == [known.merged_as, None]
    assert f"changes {unknown.id} have landed after all. The latest are: {unknown.merged_as[:12]}." in (
        await site.paused()
    )


@pytest.mark.parametrize("is_named", [True, False])
async def test_a_pull_does_not_hide_that_the_refs_were_set_back(site, monkeypatch, is_named):
    if not is_named:
        name_no_gate(monkeypatch)
    await site.elect()
    host, site.farm.held = site.host, True
    lands, unwanted = await site.approve(host.change("A")), await site.approve(host.change("B"))
    backup, old_refs = await take_backup(site), snapshot(host)
    await site.ask(lambda service: service.withdraw(unwanted.id))
    site.farm.held = False
    landed = await site.verdict(lands.id)
    await site.current.kill()
    pull_and_push(host, "A")
    host.git("fetch", "--quiet", "--prune", str(old_refs), "+refs/tollgate/*:refs/tollgate/*")

    await catch_up_from(site, backup)
    assert await merged_as(site, lands.id) == landed.merged_as
    assert f"may have been withdrawn: {unwanted.id}." in (await resume(site)).paused


async def test_the_landings_of_another_branchs_gate_are_not_taken_from_behind_a_merge(site, other):
    host = site.host
    host.git("branch", "release", host.first)
    other.configure("repo", branch="release")
    await site.elect()
    await other.elect()
    await site.ask(lambda service: service.changes())
    backup = await take_backup(site)
    theirs = await other.verdict((await other.approve(host.change("A"))).id)
    await site.current.kill()
    pull_and_push(host, "A", theirs.merged_as)
    host.delete_refs("refs/tollgate/branches/main")

    await catch_up_from(site, backup)
    assert await merged_as(site, theirs.id) is None
    assert "name no gate" not in await site.paused()
