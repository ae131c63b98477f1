"""A named gate's data from before 0.6.0 does not say which repository it is of."""

import shutil
from unittest import mock

import pytest

from tests.coordinator.test_cut_off import is_refused, one_queued
from tollgate.coordinator.landing import takeover
from tollgate.coordinator.storage.identity import Identity


@pytest.fixture
async def old(site, monkeypatch):
    monkeypatch.setattr(takeover, "gate_at", lambda _: "rel")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mirror has the gate's fence too")
async def test_it_is_refused_in_a_mirror(old):
    point_at_a_clone(old, "--mirror")
    await old.elect()
    assert await is_refused(old)


async def test_the_fence_that_a_coordinator_remembers_vouches_for_no_fork(old):
    point_at_a_clone(old, "--bare")
    shutil.copytree(old.folder / "coordinator-1", old.folder / "coordinator-2")
    await old.elect()
    assert await is_refused(old)
