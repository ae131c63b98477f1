"""A named gate's data from before 0.6.0 does not say which repository it is of."""

import shutil
from unittest import mock

import pytest

from tests.coordinator.test_cut_off import ask_to_take_over, is_refused, one_queued
from tollgate.coordinator.restore import comparison
from tollgate.coordinator.restore.last_seen import Sighting
from tollgate.coordinator.storage.identity import Identity


@pytest.fixture
async def old(site, monkeypatch):
    monkeypatch.setattr(comparison, "gate_at", lambda _: "rel")
    with mock.patch.object(Identity, "move_to"):
        await one_queued(site)
        await site.current.kill()
    return site


def point_at_a_clone(site, kind):
    site.host.git("clone", kind, ".", clone := str(site.folder / "clone.git"))
    site.configure("repo", url=clone)


async def test_its_own_repository_needs_no_take_over(old):
    await old.elect()
    assert not await is_refused(old)


async def test_it_is_refused_in_a_fork_until_its_url_is_put_right(old):
    point_at_a_clone(old, "--bare")
    for _ in range(2):
        await old.elect()
        assert await is_refused(old)
        await old.current.kill()
    old.configure("repo", url=str(old.host.path))
    await old.elect()
    assert not await is_refused(old)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with no folder, it looks like any upgrade")
async def test_it_is_refused_in_a_mirror(old):
    point_at_a_clone(old, "--mirror")
    await old.elect()
    assert await is_refused(old)


async def test_the_fence_that_a_coordinator_remembers_vouches_for_no_fork(old):
    point_at_a_clone(old, "--bare")
    shutil.copytree(old.folder / "coordinator-1", old.folder / "coordinator-2")
    await old.elect()
    assert await is_refused(old)


async def test_a_gate_that_never_stored_its_repository_is_refused_in_another(site):
    # As before 0.6.0.
    with mock.patch.object(Identity, "move_to"):
        await one_queued(site)
        await site.current.kill()
    site.host.git("clone", "--bare", ".", fork := str(site.folder / "fork.git"))
    site.configure("repo", url=fork)
    await site.elect()
    assert await is_refused(site)


async def elect_in_the_same_folder(site):
    await site.current.kill()
    last = int(site.current.term.name.rpartition("-")[2])
    shutil.copytree(site.folder / f"coordinator-{last}", site.folder / f"coordinator-{last + 1}")
    await site.elect()


@pytest.mark.parametrize("kind", ["--mirror", "--bare"])
@pytest.mark.parametrize("dry_run", [False, True])
async def test_a_coordinator_remembers_where_it_took_approvals(old, kind, dry_run):
    point_at_a_clone(old, kind)
    for is_dry in (dry_run, False):
        old.configure("repo", dry_run=is_dry)
        await elect_in_the_same_folder(old)
        assert await is_refused(old)
    old.configure("repo", url=f"file://{old.host.path}/")
    await elect_in_the_same_folder(old)
    assert not await is_refused(old)


async def test_so_does_a_peer(old, monkeypatch):
    remembers = mock.AsyncMock(return_value=[None, Sighting(first_origin=str(old.folder / "origin"))])
    monkeypatch.setattr("tollgate.coordinator.leadership.leader.sightings_at", remembers)
    point_at_a_clone(old, "--mirror")
    await old.elect()
    assert await is_refused(old)
    remembers.return_value = [None, None]
    await old.current.kill()
    await old.elect()
    assert await is_refused(old)


async def test_an_alias_of_the_account_is_no_other_repository(old, monkeypatch):
    (settings := old.folder / ".gitconfig").write_text(f'[url "{old.folder}/"]\ninsteadOf = short:\n')
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(settings))
    old.configure("repo", url="short:origin.git")
    await elect_in_the_same_folder(old)
    assert not await is_refused(old)


async def test_a_dry_run_follows_its_name_only_when_an_admin_says_so(site):
    change = await one_queued(site)
    await site.current.kill()
    point_at_a_clone(site, "--bare")
    site.configure("repo", dry_run=True)
    await site.elect()
    assert await is_refused(site)
    await ask_to_take_over(site)
    assert (await site.change(change.id)).state == "queued"
