"""A leader can merge the first change, but can't pack its tree."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tests.coordinator.rig import until
from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership import stepping_down
from tollgate.coordinator.leadership.stepping_down import SteppingDown
from tollgate.local.ports import reserve_url
from tollgate.packs.publish.packer import Packer
from tollgate.runtime.tasks import race


async def test_a_leader_that_cannot_pack_makes_way_for_a_peer_that_passes_every_trial(site, monkeypatch):
    monkeypatch.setattr(stepping_down, "CHECK_SECONDS", 0.01)
    monkeypatch.setattr(stepping_down, "MERGE_REST_SECONDS", 0.01)
    monkeypatch.setattr(stepping_down, "peer_passes", peer := AsyncMock(return_value=True))
    leader = (await site.elect()).leader
    # The tree is too large for the sidecar, and git has no memory for it.
    monkeypatch.setattr("tollgate.packs.publish.publisher.is_light", lambda *_: False)
    monkeypatch.setattr(Packer, "_frame", Mock(side_effect=Unavailable("no memory")))
    await site.approve(site.host.change("A"))
    assembler = leader._assembler
    await until(lambda: "can't pack its tree" in str(assembler.front_trouble.lasting))

    site.configure("cluster", coordinators={"a": reserve_url(), "b": reserve_url()})
    context = SimpleNamespace(config=site.config, mirror=assembler._mirror, merger=assembler._merger)
    trials = stepping_down.step_down_if_merges_fail(context, "a", leader.condition)
    with pytest.raises(SteppingDown):
        await race(trials, until(lambda: peer.await_count > 3))
