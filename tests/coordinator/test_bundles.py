"""A crowd of approvals goes from a standby to the leader in bundles, and each fares as it would alone."""

import asyncio
from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from tests.coordinator.rig import until
from tollgate.base.errors import Overloaded
from tollgate.coordinator.http import bundles, forwarding
from tollgate.coordinator.http.reply import Reply
from tollgate.runtime.net import client_session, has_hung_up, json_errors
from tollgate.runtime.tasks import shared_task
from tollgate.runtime.tokens import Tokens, create_tokens
from tollgate.store.interface import Term


class Pair:
    """The leader answers each approval with its body, once the test lets it."""

    def __init__(self, session, tokens):
        self.session, self.tokens = session, tokens
        self.at_leader, self.at_standby, self.may_answer = {}, {}, defaultdict(asyncio.Event)
        self.election = SimpleNamespace(leader=None, changed=asyncio.Event())
        self.forwarder = forwarding.Forwarder(session, self.election, bundles.Bundles(session, tokens))

    async def lead(self, request, body):
        self.tokens.require(request.headers.get("Authorization"), "admin")
        self.at_leader[name := body.decode()] = request
        await self.may_answer[name].wait()
        if name == "too many":
            raise Overloaded("later")
        if name == "fault":
            raise KeyError(name)
        return Reply(201, body).to(request)

    async def stand_by(self, request):
        work = shared_task(self.forwarder.via_leader(request, None))
        self.at_standby[request.headers["Name"]] = request, work
        return (await asyncio.shield(work)).to(request)

    def approve(self, name, right="admin"):
        headers = self.tokens.header(right) | {"Name": name}
        url = self.standby.make_url("/v1/changes")
        return asyncio.ensure_future(self.session.post(url, data=name, headers=headers))

    async def in_one_bundle(self, monkeypatch, *names):
        """The bundle leaves once all have reached the standby."""
        is_full, sleep = asyncio.Event(), lambda _: is_full.wait()
        monkeypatch.setattr(bundles, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": sleep}))
        asked = {name: self.approve(name, "worker" if name == "no right" else "admin") for name in names}
        await until(lambda: len(getattr(self.forwarder._bundles._last, "waiters", ())) == len(names))
        return asked, is_full.set


@pytest.fixture
async def pair(tmp_path, monkeypatch):
    monkeypatch.setattr(forwarding, "MOST_ALONE", 0)
    create_tokens(tmp_path / "tokens")
    leader_app, standby_app = (web.Application(middlewares=[json_errors]) for _ in range(2))
    async with client_session() as session:
        pair = Pair(session, Tokens(tmp_path / "tokens"))
        leader_app.router.add_post(bundles.BUNDLE_PATH, partial(bundles.serve_bundle, pair.lead, pair.tokens))
        standby_app.router.add_post("/v1/changes", pair.stand_by)
        async with TestServer(leader_app) as pair.leader, TestServer(standby_app) as pair.standby:
            pair.election.other = Term(1, "leader", str(pair.leader.make_url("")))
            yield pair
            for each in pair.may_answer.values():
                each.set()


async def test_each_has_its_own_rights_and_its_own_answer_and_waits_for_no_other(pair, monkeypatch):
    asked, send = await pair.in_one_bundle(monkeypatch, "slow", "quick", "no right", "too many", "fault")
    send()
    for name in ("quick", "too many", "fault"):
        pair.may_answer[name].set()
    replies = [await asked[name] for name in ("quick", "no right", "too many", "fault")]
    assert [each.status for each in replies] == [201, 403, 503, 500]
    assert (await replies[0].text(), replies[2].headers["Retry-After"]) == ("quick", "5")
    assert len({each.transport for each in pair.at_leader.values()}) == 1
    assert all(each.path == "/v1/changes" for each in pair.at_leader.values())
    assert all(forwarding.FORWARDED in each.headers for each in pair.at_leader.values())
    pair.may_answer["slow"].set()
    assert await (await asked["slow"]).text() == "slow"


async def test_one_whose_caller_has_left_is_not_sent(pair, monkeypatch):
    asked, send = await pair.in_one_bundle(monkeypatch, "left", "stayed")
    asked["left"].cancel()
    await until(lambda: has_hung_up(pair.at_standby["left"][0]))
    send()
    pair.may_answer["stayed"].set()
    assert (await asked["stayed"]).status == 201
    assert list(pair.at_leader) == ["stayed"]


async def test_the_leader_can_tell_that_the_standby_has_given_one_up(pair, monkeypatch):
    asked, send = await pair.in_one_bundle(monkeypatch, "given up", "other")
    send()
    await until(lambda: len(pair.at_leader) == 2)
    pair.at_standby["given up"][1].cancel()
    await until(lambda: has_hung_up(pair.at_leader["given up"]))
    assert (await asked["other"]).status == 503
    await asyncio.gather(asked["given up"], return_exceptions=True)


async def test_only_a_coordinator_may_send_a_bundle(pair):
    url, headers = pair.leader.make_url(bundles.BUNDLE_PATH), pair.tokens.header("worker")
    assert (await pair.session.post(url, data=b"\x90", headers=headers)).status == 403
