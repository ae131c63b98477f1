"""When a leader makes way, with a peer that answers as the test says."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from tests.coordinator.rig import until
from tollgate.base.config import Cluster, Config, Job, Repo, Security
from tollgate.base.errors import Unavailable
from tollgate.cell.relay import Relay
from tollgate.coordinator.leadership import election, standbys, stepping_down
from tollgate.coordinator.leadership.election import Election
from tollgate.coordinator.leadership.standbys import Standbys
from tollgate.coordinator.leadership.stepping_down import (
    PEERS_LEAD,
    REACH_PATH,
    SteppingDown,
    is_fit,
    step_down_if_unfit,
)
from tollgate.git.mirror.remote import PushRateLimit
from tollgate.local.ports import reserve_url
from tollgate.protocol.version import PROTOCOL, PROTOCOL_HEADER
from tollgate.runtime.net import client_session, json_response, serve
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens, create_tokens
from tollgate.store.interface import StoreUnavailable, Term

NO_CELL = "has no cell that it reaches and that reaches it"


@pytest.fixture
async def pair(tmp_path, monkeypatch):
    """The leader "a", whose context this is, and stand-ins for the standby "b" and a cell."""
    for module, names in (
        (stepping_down, ("CHECK_SECONDS", "RETRY_SECONDS", "LEAD_SECONDS", "SILENT_LEAD_SECONDS")),
        (stepping_down, ("PUSH_REST_SECONDS",)),
        (standbys, ("CHECK_SECONDS",)),
        (election, ("HEALTH_SECONDS",)),
    ):
        for name in names:
            monkeypatch.setattr(module, name, 0.001)
    urls = {"a": reserve_url(), "b": reserve_url()}
    cluster = Cluster(coordinators=urls, cells={"cell": (cell := reserve_url())})
    create_tokens(tmp_path)

    async def succeed(*_):
        pass

    async def reach(_):
        pair.asked += 1
        return web.json_response({}, headers=pair.protocol)

    async def trial(_):
        pair.held_turn.append(pair.mirror.pace._line.locked())
        if pair.freezes:
            pair.awake.clear()
        await pair.awake.wait()
        return web.json_response({}, status=200 if pair.may_land else 503, headers=pair.protocol)

    async def health(request):
        await pair.awake.wait()
        is_cell = str(request.url.origin()) == cell
        return json_response(
            {"name": "cell", "led": True, "epoch": 1, "workers": 0, "protocol": PROTOCOL, **pair.cell}
            if is_cell
            else pair.said
        )

    def stand_in(url):
        app = web.Application()
        app.router.add_get(REACH_PATH, reach)
        app.router.add_post(stepping_down.PUSH_TRIAL_PATH, trial)
        app.router.add_get("/healthz", health)
        return serve(app, url, Security())

    async with client_session() as session, stand_in(urls["b"]), stand_in(cell):
        pair = SimpleNamespace(
            config=Config(repo=Repo(url="unused"), jobs=(Job(command="test"),), cluster=cluster),
            tokens=Tokens(tmp_path),
            session=session,
            store=SimpleNamespace(get=succeed),
            mirror=SimpleNamespace(probe=succeed, require_push_access=succeed, pace=PushRateLimit(None)),
            disk=SimpleNamespace(problem=None),
            moved=SimpleNamespace(is_damaged=False),
            asked=0,
            protocol=PROTOCOL_HEADER,
            may_land=True,
            held_turn=[],
            freezes=False,
            awake=asyncio.Event(),
            said={"role": "standby", "protocol": PROTOCOL},
            cell={},
        )
        pair.awake.set()
        yield pair


def leader(own_problem=None, *, is_swamped=False):
    load = SimpleNamespace(is_swamped=is_swamped)
    return SimpleNamespace(own_problem=own_problem, is_cut_off=lambda: True, load=load)


async def test_a_leader_whose_fetches_take_three_times_as_long_as_a_peers_stays(pair):
    async def probe():
        enough = pair.asked + 3
        while pair.asked < enough:
            await asyncio.sleep(0)

    pair.mirror.probe = probe
    await race(step_down_if_unfit(pair, "a", leader()), until(lambda: pair.asked > 10 * PEERS_LEAD))
    assert pair.asked > 10 * PEERS_LEAD


@pytest.mark.parametrize(("part", "call"), [("mirror", "probe"), ("store", "get")])
async def test_a_leader_that_gets_no_answer_while_a_peer_gets_many_makes_way(pair, part, call):
    setattr(getattr(pair, part), call, lambda *_: asyncio.Event().wait())
    with pytest.raises(SteppingDown, match="b is fit to lead"):
        await race(step_down_if_unfit(pair, "a", leader()), until(lambda: pair.asked > 2 * PEERS_LEAD))


async def test_a_leader_whose_archive_stays_damaged_makes_way(pair, monkeypatch):
    monkeypatch.setattr(stepping_down, "SILENT_LEAD_SECONDS", 3600)
    pair.moved.is_damaged, otherwise_well = True, leader()
    otherwise_well.is_cut_off = lambda: False
    with pytest.raises(SteppingDown, match="can't read its copy of the archive"):
        await race(step_down_if_unfit(pair, "a", otherwise_well), until(lambda: False))


async def test_a_failure_from_before_an_outage_ended_does_not_cost_a_leader_its_place(pair, monkeypatch):
    monkeypatch.setattr(stepping_down, "SILENT_LEAD_SECONDS", 3600)
    answers = [Unavailable("timed out")]

    async def probe():
        raise answers.pop() if answers else await asyncio.Event().wait()

    pair.mirror.probe = probe
    await race(step_down_if_unfit(pair, "a", leader()), until(lambda: pair.asked > 3 * PEERS_LEAD))
    assert pair.asked > 3 * PEERS_LEAD and not answers


async def test_one_slow_fetch_does_not_cost_a_leader_its_place(pair, monkeypatch):
    monkeypatch.setattr(stepping_down, "SILENT_LEAD_SECONDS", 3600)
    pair.mirror.probe = lambda: asyncio.Event().wait()
    await race(step_down_if_unfit(pair, "a", leader()), until(lambda: pair.asked > 3 * PEERS_LEAD))
    assert pair.asked > 3 * PEERS_LEAD


async def test_a_coordinator_that_may_not_push_is_unfit_to_lead(pair):
    async def refuse():
        raise Unavailable("this key is read-only")

    pair.mirror.require_push_access = refuse
    assert await stepping_down.why_unfit(pair, "a") == "can't push to the origin"


async def test_a_check_of_fitness_that_is_cancelled_at_once_leaves_no_call_unawaited(pair):
    awaited = AsyncMock()
    pair.mirror.probe = called = Mock(side_effect=lambda: awaited())
    check = asyncio.create_task(stepping_down.why_unfit(pair, "a"))
    await asyncio.sleep(0)
    check.cancel()
    await asyncio.wait([check])
    assert check.cancelled() and called.call_count == awaited.await_count


async def test_a_lone_leader_tests_its_access_until_it_may_push_again(pair):
    async def allow():
        pair.mirror.push_trouble = None

    pair.mirror.push_trouble, pair.mirror.require_push_access = "this key is read-only", allow
    del pair.config.cluster.coordinators["b"]
    await race(step_down_if_unfit(pair, "a", leader()), until(lambda: not pair.mirror.push_trouble))
    assert not pair.mirror.push_trouble


async def hold_trials(pair, outcomes):
    """Returns after 40 tries by a leader whose pushes fail. `outcomes` says, in a cycle, which tries pass."""
    tries, outcome = [], itertools.cycle(outcomes)

    async def check_key():
        tries.append(next(outcome))
        if not tries[-1]:
            raise Unavailable("refused")

    failing = SimpleNamespace(pushes_fail=True, host_check=SimpleNamespace(check_key=check_key))
    await race(stepping_down.step_down_if_pushes_fail(pair, "a", failing), until(lambda: len(tries) >= 40))
    return len(tries)


async def test_a_leader_makes_way_for_a_peer_that_the_host_would_let_land(pair):
    pair.mirror.pace = PushRateLimit(60_000)
    with pytest.raises(SteppingDown, match="but would from b"):
        await hold_trials(pair, [False])
    assert pair.held_turn == [True] * stepping_down.PEERS_PASSES, "the two pushed side by side"


@pytest.mark.parametrize("when", ["before its trial", "in its trial"])
async def test_a_peer_that_freezes_does_not_keep_the_turn_to_push(pair, when):
    pair.mirror.pace, pair.freezes = PushRateLimit(1), True
    if when == "before its trial":
        pair.awake.clear()
    asking = stepping_down._peer_may_push(pair, pair.config.cluster.coordinators["b"])
    assert not await asyncio.wait_for(asking, 30)
    assert len(pair.held_turn) == (when == "in its trial")


@pytest.mark.parametrize(
    ("own", "peers"),
    [([True], True), ([False], False), ([False, False, False, True], True)],
    ids=["the change is refused", "all are refused", "the origin is unsteady"],
)
async def test_a_leader_whose_pushes_fail_stays_unless_a_peer_always_does_better(pair, own, peers):
    pair.may_land = peers
    assert await hold_trials(pair, own) >= 40


async def test_a_leader_that_no_cell_can_connect_to_makes_way(pair):
    urls = pair.config.cluster.coordinators
    relay = Relay(None, pair.session, pair.tokens, lambda: urls["a"])
    await race(relay.watch_leader(lambda: True, {*urls.values()}, 0.5), until(lambda: relay.out_of_reach))
    pair.cell["out_of_reach"] = relay.out_of_reach
    assert (relay.problem, await stepping_down.why_unfit(pair, "a")) == (
        "can't connect to the leader",
        NO_CELL,
    )
    with pytest.raises(SteppingDown, match=NO_CELL):
        await step_down_if_unfit(pair, "a", leader())


async def test_a_leader_that_no_standby_can_connect_to_makes_way(pair):
    standby = Election(pair, "b")
    standby.other = Term(1, "a", pair.config.cluster.coordinators["a"])
    await race(standby._watch_leader(), until(lambda: standby.health().error))
    pair.said |= {"error": standby.health().error, "out_of_reach": standby.health().out_of_reach}

    watch = Standbys(pair.config, pair.session, "a")
    await race(watch.run(), until(lambda: watch.none_reaches_leader))

    assert watch.notices == ["coordinator b can't connect to the leader"]
    with pytest.raises(SteppingDown, match="takes no connections"):
        await step_down_if_unfit(pair, "a", leader("takes no connections"))


async def test_but_not_while_it_is_only_too_busy_to_answer(pair):
    busy = leader("takes no connections", is_swamped=True)
    staying = asyncio.create_task(step_down_if_unfit(pair, "a", busy))
    await until(lambda: pair.asked > 3 * PEERS_LEAD or staying.done())
    assert not staying.done()
    busy.load.is_swamped = False
    with pytest.raises(SteppingDown, match="takes no connections"):
        await staying


async def test_a_busy_leader_that_the_origin_refuses_still_makes_way(pair):
    async def refuse():
        raise Unavailable("this key is read-only")

    pair.mirror.require_push_access = refuse
    with pytest.raises(SteppingDown, match="can't push to the origin"):
        await race(
            step_down_if_unfit(pair, "a", leader(is_swamped=True)),
            until(lambda: pair.asked > 100 * PEERS_LEAD),
        )


async def test_an_idle_leader_that_renews_no_lease_says_that_the_store_is_gone(pair, monkeypatch):
    async def renew(_):
        if store_is_gone:
            raise StoreUnavailable("no quorum")

    async def idle(_):
        await asyncio.Event().wait()

    pair.store.renew = pair.store.resign = renew
    store_is_gone, node = False, Election(pair, "a")
    node.leader, node._lease_seconds = (
        SimpleNamespace(condition=leader(), engine=SimpleNamespace(trouble=None)),
        0.05,
    )
    monkeypatch.setattr(node, "_serve", idle)

    async def watch():
        nonlocal store_is_gone
        await until(lambda: not node.health().error)
        store_is_gone = True
        await until(lambda: node.health().error == "the store does not answer")
        return True

    assert await race(node._lead(Term(1, "a", "unused")), watch())


async def test_even_the_first_leader_leaves_a_gap_after_the_pushes_before_it(pair):
    async def take():
        raise StoreUnavailable("the term need go no further")

    pair.mirror.pace, node = PushRateLimit(1), Election(pair, "a")
    node._follower = SimpleNamespace(take=take)
    with pytest.raises(StoreUnavailable):
        await node._serve(Term(1, "a", "unused"))
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0):
            await pair.mirror.pace.until_free()


async def test_a_peer_of_another_protocol_is_not_fit_to_lead(pair):
    url = pair.config.cluster.coordinators["b"]
    assert await is_fit(pair, url)
    pair.protocol = {}
    assert not await is_fit(pair, url)


async def test_the_leader_names_a_standby_of_another_protocol(pair):
    del pair.said["protocol"]
    watch = Standbys(pair.config, pair.session, "a")
    await race(watch.run(), until(lambda: watch.notices))
    assert watch.notices[0].startswith("coordinator b") and "upgrade that coordinator" in watch.notices[0]
