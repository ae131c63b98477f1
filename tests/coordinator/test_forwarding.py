"""A coordinator takes only so many writes at once. The others wait, or are told when to come back."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from tests.coordinator.rig import until
from tollgate.base.errors import Overloaded
from tollgate.coordinator.http import forwarding, limits
from tollgate.coordinator.http.reply import Reply
from tollgate.runtime.net import client_session, json_errors, json_response
from tollgate.runtime.tasks import shared_task
from tollgate.store.interface import Term


async def test_a_read_waits_behind_no_write_and_a_write_whose_caller_left_is_dropped(monkeypatch):
    monkeypatch.setattr(forwarding, "MOST_WRITES", 1)
    taken, passed_on, may_answer = {}, [], asyncio.Event()

    async def lead(request):
        passed_on.append(request.path)
        if request.method == "POST":
            await may_answer.wait()
        return json_response({})

    async def stand_by(request):
        taken[request.path] = request
        # A coordinator's handlers outlast their callers.
        return (await asyncio.shield(shared_task(forwarder.via_leader(request, None)))).to(request)

    leader_app, standby_app = web.Application(), web.Application(middlewares=[json_errors])
    leader_app.router.add_route("*", "/{name}", lead)
    standby_app.router.add_route("*", "/{name}", stand_by)
    async with (
        TestServer(leader_app) as leader,
        TestServer(standby_app) as standby,
        client_session() as session,
    ):
        term = Term(1, "leader", str(leader.make_url("")))
        election = SimpleNamespace(leader=None, other=term, changed=asyncio.Event())
        forwarder, writes = forwarding.Forwarder(session, election), {}
        for path in ("/first", "/left", "/last"):
            writes[path] = asyncio.ensure_future(session.post(standby.make_url(path)))
            await until(lambda path=path: path in taken)
        assert (await session.get(standby.make_url("/read"))).status == 200
        writes.pop("/left").cancel()
        await until(lambda: not taken["/left"].transport)
        may_answer.set()
        assert [(await each).status for each in writes.values()] == [200, 200]
    assert passed_on == ["/first", "/read", "/last"]


def app_of(forwarder, answer=None):
    async def handle(request):
        return (await forwarder.via_leader(request, lambda _: answer(request))).to(request)

    app = web.Application(middlewares=[json_errors])
    app.router.add_route("*", "/{path:.*}", handle)
    return app


@pytest.mark.parametrize("limit", ["MOST_APPROVALS", "MOST_PASSED_ON"])
async def test_an_approval_with_no_turn_is_told_when_to_come_back_and_an_order_passes(monkeypatch, limit):
    monkeypatch.setattr(forwarding, limit, 1)
    monkeypatch.setattr(forwarding, "LONGEST_WAIT_SECONDS", 0.01)
    served, may_answer = [], asyncio.Event()

    async def answer(request):
        served.append(request.method)
        if request.method == "POST":
            await may_answer.wait()
        return Reply(200, b"{}")

    leading = SimpleNamespace(leader=object(), other=None, changed=asyncio.Event())
    following = SimpleNamespace(leader=None, changed=asyncio.Event())
    async with (
        client_session() as session,
        TestServer(app_of(forwarding.Forwarder(session, leading), answer)) as leader,
        TestServer(app_of(forwarding.Forwarder(session, following))) as standby,
    ):
        following.other = Term(1, "leader", str(leader.make_url("")))
        first = asyncio.ensure_future(session.post(standby.make_url("/v1/changes")))
        await until(lambda: served)
        refusal = await session.post(standby.make_url("/v1/changes"))
        assert (refusal.status, refusal.headers["Retry-After"]) == (503, "5")
        assert (await session.delete(standby.make_url("/v1/changes/1"))).status == 200
        may_answer.set()
        assert (await first).status == 200
    assert served == ["POST", "DELETE"]


async def test_a_newcomer_is_refused_at_once_while_the_line_stands(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(limits, "time", clock)
    narrow, served = limits.Lane(1, 1000, Overloaded), []

    async def enter(name):
        async with narrow.place():
            served.append(name)

    async with narrow.place():
        waiting = asyncio.ensure_future(enter("in line"))
        await asyncio.sleep(0)
        clock.monotonic = lambda: 501
        with pytest.raises(Overloaded):
            await enter("too many")
    await waiting
    await enter("later")
    assert served == ["in line", "later"]
