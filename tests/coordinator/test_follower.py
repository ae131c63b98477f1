"""A standby's copy of the state must be what the store holds, or be given up."""

import pytest

from tollgate.base.errors import TollgateError
from tollgate.coordinator.storage.follower import Follower
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.core.records import FORMAT, Elected, Paused, encode_record


async def land(site, name):
    leader = await site.elect()
    await site.verdict((await site.approve(site.host.change(name))).id)
    return leader


@pytest.fixture
async def follower(site):
    await (await land(site, "A")).kill()
    follower = Follower(site.store)
    await follower.follow()
    return follower


def replace_log(monkeypatch, store, log):
    async def read(after, limit):
        return list(enumerate(log, 1))[after : after + limit]

    monkeypatch.setattr(store, "read", read)


async def test_a_new_leader_reads_only_what_it_has_not_followed(site, follower, monkeypatch):
    monkeypatch.setattr(site.store, "load_snapshot", None)
    await (await land(site, "B")).kill()
    assert await follower.take() == await load_state(site.store)


async def test_the_state_of_one_term_is_not_that_of_the_next(site, follower):
    (await follower.take()).next_change += 1
    assert await follower.take() == await load_state(site.store)


async def test_one_that_has_fallen_behind_the_log_reads_the_snapshot(site, follower):
    leader = await land(site, "B")
    await site.store.trim(leader.term, await leader.leader._snapshots.save() - 1)
    await leader.kill()
    assert await follower.take() == await load_state(site.store)


@pytest.mark.parametrize(("lost", "others"), [(3, 0), (1, 1), (3, 5)])
async def test_a_copy_gives_way_to_a_store_that_has_gone_back(site, follower, monkeypatch, lost, others):
    log = [data for _, data in await site.store.read(0, 1000)]
    other = encode_record(Paused(0.0, "in the other history"))
    replace_log(monkeypatch, site.store, log[:-lost] + [other] * others)
    assert await follower.take() == await load_state(site.store)


async def test_a_later_format_is_refused_each_time(site, follower, monkeypatch):
    log = [data for _, data in await site.store.read(0, 1000)]
    replace_log(monkeypatch, site.store, [*log, encode_record(Elected(0.0, 9, "new", FORMAT + 1))])
    for read in (follower.follow, follower.take):
        with pytest.raises(TollgateError, match="upgrade it"):
            await read()
