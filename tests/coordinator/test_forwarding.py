"""A standby passes on only so many writes at once."""

import asyncio
from types import SimpleNamespace

from aiohttp import web
from aiohttp.test_utils import TestServer

from tests.coordinator.rig import until
from tollgate.coordinator.http import forwarding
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
