"""Which builds start first, and that none is forgotten."""

import asyncio
from unittest import mock

import pytest

from tests.coordinator.rig import FakePool, until
from tests.git.rig import LINES
from tollgate.base.errors import NotFound
from tollgate.coordinator.merging import assembler, dispatcher
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.merging.rehearsal import Line
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.gate import Gate
from tollgate.core.policy import Idle
from tollgate.git.command import GitFailed
from tollgate.git.merge.conflicts import ConflictFinder
from tollgate.git.merge.merger import Merger
from tollgate.packs.publish.publisher import Publisher
from tollgate.packs.transfer import TreeRequest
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
    diff_of, has_begun, go_on = Assembler.diff_of, asyncio.Event(), asyncio.Event()

    async def held(*arguments):
        if not has_begun.is_set():
            has_begun.set()
            await go_on.wait()
        return await diff_of(*arguments)

    monkeypatch.setattr(Assembler, "diff_of", held)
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
    added, failures = Publisher._added, [GitFailed("no room")]

    async def failing_once(*arguments):
        if failures:
            raise failures.pop()
        return await added(*arguments)

    monkeypatch.setattr(assembler, "RETRY_SECONDS", 0)
    monkeypatch.setattr(Publisher, "_added", failing_once)
    await running(chain.start(0, 3, 7))
    assert not failures


async def test_a_build_whose_merge_must_be_made_again_holds_up_no_other(chain, monkeypatch):
    await running(chain.start(7))
    merge, go_on = Merger.make, asyncio.Event()

    async def held(*arguments):
        await go_on.wait()
        return await merge(*arguments)

    monkeypatch.setattr(Merger, "make", held)
    unsaved, saved = chain.start(3, 7)
    await running([saved])
    assert unsaved.state == "waiting"
    go_on.set()
    await running([unsaved])


async def test_the_builds_of_a_chain_share_one_wait_for_their_merges(chain, monkeypatch):
    make, sizes = Merger.make, []
    monkeypatch.setattr(
        Merger, "make", lambda *arguments: sizes.append(len(arguments[1])) or make(*arguments)
    )
    await running(chain.start(*range(8)))
    assert sizes == [8]


async def test_a_scout_that_loses_a_change_before_its_merge_is_cancelled(site, chain, monkeypatch):
    tree_of, go_on, state = Assembler.tree_of, asyncio.Event(), chain.engine.state

    async def late(*arguments):
        await go_on.wait()
        # As if it had been archived.
        with mock.patch.dict(state.changes):
            del state.changes[1]
            return await tree_of(*arguments)

    monkeypatch.setattr(Assembler, "tree_of", late)
    scout = chain.planner.start(chain.places[2], "scout", 1, "")
    await site.ask(lambda service: service.withdraw(1))
    go_on.set()
    await until(lambda: not scout.live)
    assert (scout.state, scout.note) == ("cancelled", chain.places[2].void)


async def test_a_build_is_not_lost_while_the_mirror_cannot_show_its_base(site, chain, monkeypatch):
    has, main, faults = Merger.has, chain.engine.state.main, [False] * 3
    monkeypatch.setattr(dispatcher, "RETRY_SECONDS", 0)
    monkeypatch.setattr(
        Merger, "has", lambda self, id: faults.pop() if faults and id == main else has(self, id)
    )
    builds = chain.start(0, 1, 2)
    await until(lambda: all(build.state != "waiting" for build in builds))
    assert not faults and {build.state for build in builds} == {"running"}


async def test_a_merge_that_differs_during_a_landing_loses_no_build(site, chain, monkeypatch):
    await running(chain.start(3))
    merging, disown, ignored = site.current.leader._assembler, Gate._disown, [None] * 3
    del merging._merged[chain.places[3].id]
    monkeypatch.setattr(assembler, "RETRY_SECONDS", 0)
    monkeypatch.setattr(merging.coverage, "objection", mock.AsyncMock(return_value="it no longer merges"))
    # As it does for as long as a push is under way.
    monkeypatch.setattr(Gate, "_disown", lambda *given: ignored.pop() if ignored else disown(*given))
    builds = chain.start(5, 6, 7)
    await until(lambda: not any(build.live for build in builds))
    assert {(build.state, build.note) for build in builds} == {("cancelled", chain.places[0].void)}


async def test_the_merges_of_a_chain_that_was_cut_are_let_go(site, chain):
    await running(builds := chain.start(*range(8)))
    chain.planner.cancel_above(chain.places[2], "a suspect")
    (merging := site.current.leader._assembler)._let_go()
    assert [bool(merging.saved_tree(each.candidate)) for each in builds] == [True] * 3 + [False] * 5
    await running(chain.start(7))


async def test_a_new_leader_compares_no_tree_with_main_but_the_first(site, chain, monkeypatch):
    monkeypatch.setattr(assembler, "SAVED_EVERY", 3)
    await running(chain.start(*range(8)))
    await chain.engine.stored()
    await site.current.kill()
    chain, added, pairs = Chain((await site.elect()).leader.engine), Publisher._added, []
    monkeypatch.setattr(Publisher, "_added", lambda *given: pairs.extend(given[-1]) or added(*given))
    for place in (7, 6, 4):
        await running(chain.start(place))
    depths = {each.tree: each.depth for each in chain.engine.state.candidates.values()}
    assert [(depths[old], depths[new]) for old, new in pairs] == [(0, 3), (3, 6), (6, 8), (6, 7), (3, 5)]


async def test_a_rebuilt_chain_searches_for_no_rival_again(site, monkeypatch):
    monkeypatch.setitem(POLICIES, "classic", Idle)
    leader, site.farm.held, host = (await site.elect()).leader, True, site.host
    edits = [host.commit(host.first, {"src/lines.txt": text, name: ""}) for text, name in ("ax", "ay", "bz")]
    ids = [(await site.approve(commit)).id for commit in (host.change("first"), *edits)]
    find, searches, state = ConflictFinder.find, [], leader.engine.state
    monkeypatch.setattr(ConflictFinder, "find", lambda *arguments: searches.append(1) or find(*arguments))

    async def rivals(*places):
        planner, tip = leader.engine.submit(lambda gate, _: gate.planner), state.root
        for place in places:
            tip = planner.extend(tip, state.changes[ids[place]])
        planner.assemble(tip)
        await until(lambda: tip.broken)
        return [ids.index(each) for each in tip.rivals], len(searches)

    assert await rivals(0, 1, 3) == await rivals(1, 3) == ([1], 1)
    # Its twin has the same edit.
    assert await rivals(2, 3) == ([2], 2)


async def test_a_rehearsal_leaves_git_nothing_to_merge_for_the_same_chain(site, monkeypatch):
    monkeypatch.setitem(POLICIES, "classic", Idle)
    leader, site.farm.held, host = (await site.elect()).leader, True, site.host
    for line in (3, 6, 9):
        commit = host.commit(host.first, {"src/lines.txt": LINES.replace(f"line {line}", "edited")})
        for each in (commit, host.change(f"child{line}", commit)):
            await site.approve(each)
    chain, merging = Chain(leader.engine), leader._assembler
    await running(chain.start(5))
    (merger := merging._merger).forget()
    await Line.of(leader.engine.state).rehearse(leader._mirror, merger)
    before = merger.by_git
    merging._merged = {id: each for id, each in merging._merged.items() if id == leader.engine.state.root_id}
    await running(chain.start(5))
    assert (merger.by_git, merging.merges) == (before, 12)


async def test_a_new_leader_merges_a_running_scout_again_only_for_a_worker_that_asks(site, chain):
    state = chain.engine.state
    pairs = [chain.planner.extend(chain.places[0], state.changes[id]) for id in state.queue[2:4]]
    await running(scouts := [chain.planner.start(each, "scout", 0, "") for each in pairs])
    await chain.engine.stored()
    await site.current.kill()
    leader = (await site.elect()).leader
    await until(lambda: leader._assembler.main)
    await running(Chain(leader.engine).start(0))
    wanted = TreeRequest(pairs[0].tree, state.root.tree)
    with pytest.raises(NotFound):
        await leader.publisher._pack_tree(wanted, fresh=False)
    await until(lambda: leader._assembler.saved_tree(scouts[0].candidate))
    assert (await leader.publisher._pack_tree(wanted, fresh=False)).length
    assert not leader._assembler.saved_tree(scouts[1].candidate)


async def test_a_long_round_of_planning_does_not_wait_for_the_store_at_each_step(site, monkeypatch):
    left = []

    class Slow(Idle):
        def plan(self, planner):
            return planner.now if left and left.pop() else None

    monkeypatch.setitem(POLICIES, "classic", Slow)
    engine = (await site.elect()).leader.engine
    await site.approve(site.host.change("first"))
    append, is_writing, may_write = Engine._append, asyncio.Event(), asyncio.Event()

    async def held(*arguments):
        is_writing.set()
        await may_write.wait()
        await append(*arguments)

    monkeypatch.setattr(Engine, "_append", held)
    stored = asyncio.ensure_future(engine.stored())
    await is_writing.wait()
    left += [True] * 100
    engine.step()
    await until(lambda: not left)
    may_write.set()
    await stored
