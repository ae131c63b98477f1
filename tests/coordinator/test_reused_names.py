"""A named gate's data from before 0.6.0 does not say which repository it is of."""

import shutil
from unittest import mock

import pytest

from tests.coordinator.test_cut_off import ask_to_take_over, is_refused, one_queued
from tollgate.coordinator.restore import comparison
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


async def test_its_own_repository_needs_no_take_over_unless_a_queue_could_land(site, monkeypatch):
    monkeypatch.setattr(comparison, "gate_at", lambda _: "rel")
    with mock.patch.object(Identity, "move_to"):
        await site.elect()
        await site.verdict((await site.approve(site.host.change("A"))).id)
        await site.current.kill()
    await site.elect()
    assert not await is_refused(site)


async def test_the_default_gate_needs_none_for_its_queue_either(site):
    with mock.patch.object(Identity, "move_to"):
        await one_queued(site)
        await site.current.kill()
    await site.elect()
    assert not await is_refused(site)


async def test_it_is_refused_in_a_fork_and_is_confirmed_once_in_its_own_repository(old):
    point_at_a_clone(old, "--bare")
    for _ in range(2):
        await old.elect()
        assert await is_refused(old)
        await old.current.kill()
    old.configure("repo", url=str(old.host.path))
    await old.elect()
    assert await is_refused(old)
    await ask_to_take_over(old)
    assert (await old.change(1)).state == "queued"
    await old.elect()
    assert not await is_refused(old)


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


@pytest.mark.parametrize("kind", ["--mirror", "--bare"])
async def test_a_dry_run_vouches_for_no_other_repository(old, kind):
    point_at_a_clone(old, kind)
    for is_dry in (True, False):
        old.configure("repo", dry_run=is_dry)
        await old.current.kill()
        await old.elect()
        assert await is_refused(old)


async def test_an_old_dry_run_goes_on_and_is_confirmed_when_its_queue_goes_live(site):
    site.configure("repo", dry_run=True)
    with mock.patch.object(Identity, "move_to"):
        await one_queued(site)
        await site.current.kill()
    await site.elect()
    assert not await is_refused(site)
    site.configure("repo", dry_run=False)
    await site.elect()
    assert await is_refused(site)


async def test_a_dry_run_follows_its_name_only_when_an_admin_says_so(site):
    change = await one_queued(site)
    await site.current.kill()
    point_at_a_clone(site, "--bare")
    site.configure("repo", dry_run=True)
    await site.elect()
    assert await is_refused(site)
    await ask_to_take_over(site)
    assert (await site.change(change.id)).state == "queued"
