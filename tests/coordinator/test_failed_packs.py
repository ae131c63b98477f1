"""A leader can merge the first change, but can't pack its tree."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.coordinator.rig import until
from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership import merge_trial
from tollgate.coordinator.leadership.making_way import Stranded
from tollgate.local.ports import reserve_url


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its trial against a peer only merges")
async def test_a_leader_that_cannot_pack_makes_way_for_a_peer_that_passes_every_trial(site, monkeypatch):
    monkeypatch.setattr(merge_trial, "CHECK_SECONDS", 0.01)
    monkeypatch.setattr(merge_trial, "REST_SECONDS", 0.01)
    monkeypatch.setattr(merge_trial, "peer_passes", peer := AsyncMock(return_value=True))
    leader = (await site.elect()).leader
    monkeypatch.setattr(type(leader.publisher), "publish", AsyncMock(side_effect=Unavailable("no memory")))
    await site.approve(site.host.change("A"))
    assembler = leader._assembler
    await until(lambda: "can't pack its tree" in str(assembler.front_trouble.lasting))

    site.configure("cluster", coordinators={"a": reserve_url(), "b": reserve_url()})
    context = SimpleNamespace(config=site.config, mirror=assembler._mirror, merger=assembler._merger)
    trials = asyncio.create_task(merge_trial.make_way_for_merges(context, "a", leader.condition))
    await until(lambda: trials.done() or peer.await_count > 3)
    is_still_leading = trials.cancel()
    with contextlib.suppress(Stranded, asyncio.CancelledError):
        await trials
    assert not is_still_leading
