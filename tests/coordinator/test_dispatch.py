"""Which builds start first, and that none is forgotten."""

import asyncio

import pytest

from tests.coordinator.rig import FakePool, until
from tollgate.coordinator.merging import assembler
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.core.policy import Idle
from tollgate.git.command import GitFailed
from tollgate.packs.publish.packer import Packer
from tollgate.policy.registry import POLICIES


class Chain:
    """Every queued change on top of the last. Only the test plans builds."""

    def __init__(self, engine):
        self.engine, tip = engine, engine.state.root
        self.places = [tip := self.planner.extend(tip, engine.state.changes[id]) for id in engine.state.queue]

    @property
    def planner(self):
        return self.engine.submit(lambda gate, _: gate.planner)

    def start(self, *places):
        return [self.planner.start(self.places[place], "chain", place, "") for place in places]


async def running(builds):
    await until(lambda: all(build.state == "running" for build in builds))


@pytest.fixture
async def chain(site, monkeypatch):
    monkeypatch.setitem(POLICIES, "classic", Idle)
    leader, site.farm.held = (await site.elect()).leader, True
    await asyncio.gather(*(site.approve(site.host.change(f"c{number}")) for number in range(8)))
    return Chain(leader.engine)


@pytest.fixture
def first_base(monkeypatch):
    """The first event is set once the first base has begun. It ends only after the second is."""
    bases_of, has_begun, go_on = Assembler.bases_of, asyncio.Event(), asyncio.Event()

    async def held(*arguments):
        if not has_begun.is_set():
            has_begun.set()
            await go_on.wait()
        return await bases_of(*arguments)

    monkeypatch.setattr(Assembler, "bases_of", held)
    return has_begun, go_on


async def test_the_front_does_not_wait_for_the_base_of_a_build_behind_it(chain, first_base):
    behind = chain.start(5, 6)
    await first_base[0].wait()
    await running(chain.start(0, 1))
    assert [build.state for build in behind] == ["waiting", "waiting"]
    first_base[1].set()
    await running(behind)


async def test_a_new_priority_is_not_undone_by_the_dispatch_that_it_overtook(chain, first_base, monkeypatch):
    dispatch, given = FakePool.dispatch, {}

    def noted(pool, order, ticket):
        given[order.build] = order.priority
        dispatch(pool, order, ticket)

    monkeypatch.setattr(FakePool, "dispatch", noted)
    promoted, last = chain.start(5, 6)
    await first_base[0].wait()
    chain.planner.prioritize(promoted, 0)
    await running([promoted])
    first_base[1].set()
    await running([last])
    assert given[promoted.id] == 0


async def test_builds_whose_pack_failed_start_later(chain, monkeypatch):
    added, failures = Packer.added, [GitFailed("no room")]

    async def failing_once(*arguments):
        if failures:
            raise failures.pop()
        return await added(*arguments)

    monkeypatch.setattr(assembler, "RETRY_SECONDS", 0)
    monkeypatch.setattr(Packer, "added", failing_once)
    await running(chain.start(0, 3, 7))
    assert not failures


async def test_a_build_whose_merge_must_be_made_again_holds_up_no_other(chain, monkeypatch):
    await running(chain.start(7))
    merge, go_on = Assembler._merge, asyncio.Event()

    async def held(*arguments):
        await go_on.wait()
        return await merge(*arguments)

    monkeypatch.setattr(Assembler, "_merge", held)
    unsaved, saved = chain.start(3, 7)
    await running([saved])
    assert unsaved.state == "waiting"
    go_on.set()
    await running([unsaved])
