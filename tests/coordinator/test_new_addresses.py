"""A gate whose addresses change is not taken for a copy of itself."""

from functools import partial

import pytest

from tests.coordinator import rig
from tests.coordinator.test_cut_off import is_refused, one_queued
from tollgate.coordinator.restore.homes import home_of, is_elsewhere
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

    assert is_elsewhere(home(scheme, hosts), home("http", "abc"), is_older=False) == is_copy


@pytest.mark.parametrize("was_standby", [True, False])
async def test_nor_is_a_standby_of_the_last_leader(site, monkeypatch, was_standby):
    await one_queued(site)
    await site.current.kill()
    monkeypatch.setattr("tollgate.coordinator.leadership.leader.home_of", lambda _: Home("new", "names", ""))
    monkeypatch.setattr(rig, "Leader", partial(rig.Leader, may_be_first=not was_standby))
    await site.elect()
    assert await is_refused(site) != was_standby
