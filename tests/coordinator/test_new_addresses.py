"""A gate whose addresses change is not taken for a copy of itself."""

from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.coordinator import rig
from tests.coordinator.test_cut_off import is_refused, one_queued
from tollgate.coordinator.leadership import election
from tollgate.coordinator.leadership.standbys import CoordinatorHealth
from tollgate.coordinator.restore.standing import home_of, is_elsewhere
from tollgate.git.origin.fence import Home


@pytest.mark.parametrize(
    ("scheme", "hosts", "is_copy"), [("http", "abd", False), ("https", "abc", False), ("http", "def", True)]
)
def test_only_a_gate_with_no_address_in_common_is_elsewhere(site, scheme, hosts, is_copy):
    def home(scheme, hosts):
        stores, coordinators = (
            {host: f"{scheme}://{host}:{port}" for host in hosts} for port in (7001, 7101)
        )
        site.configure("cluster", stores=stores, coordinators=coordinators)
        return home_of(site.config)

    assert is_elsewhere(home(scheme, hosts), home("http", "abc")) == is_copy


@pytest.mark.parametrize("was_standby", [True, False])
async def test_nor_is_a_standby_of_the_last_leader(site, monkeypatch, was_standby):
    await one_queued(site)
    await site.current.kill()
    monkeypatch.setattr("tollgate.coordinator.leadership.leader.home_of", lambda _: Home("new", "names"))
    monkeypatch.setattr(rig, "Leader", partial(rig.Leader, may_be_first=not was_standby))
    await site.elect()
    assert await is_refused(site) != was_standby


def test_a_copy_with_a_store_of_its_own_is_elsewhere_though_it_lists_a_live_coordinator():
    assert is_elsewhere(Home("own", "own second"), Home("live", "first second"))


@pytest.mark.parametrize(
    ("is_listed", "leases", "counts"), [(False, 1, False), (False, 4, True), (True, 1, True)]
)
async def test_a_copied_lease_makes_no_standby(site, monkeypatch, is_listed, leases, counts):
    live = "http://live:1"
    site.configure("cluster", coordinators={"a": live if is_listed else "http://a:1", "b": "http://b:1"})
    node = election.Election(SimpleNamespace(config=site.config, store=mock.Mock(), session=None), "b")
    node.other, node._lease_seconds = mock.Mock(url=live), 0.001
    looks = mock.AsyncMock(side_effect=[CoordinatorHealth("leader")] * leases + [EOFError])
    monkeypatch.setattr(election, "ask_health", looks)
    monkeypatch.setattr(election, "HEALTH_SECONDS", node._lease_seconds)
    with pytest.raises(EOFError):
        await node._watch_leader()
    assert node._has_seen_leader == counts
    assert node._has_seen_renewals == (leases > 3)


async def test_a_copy_that_only_saw_a_listed_leader_is_refused(site, monkeypatch):
    await one_queued(site)
    await site.current.kill()
    monkeypatch.setattr("tollgate.coordinator.leadership.leader.home_of", lambda _: Home("new", "names"))
    monkeypatch.setattr(rig, "Leader", partial(rig.Leader, may_be_first=False, may_be_copy=True))
    await site.elect()
    assert await is_refused(site)
