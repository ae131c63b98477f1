"""The parts of a guard that act on its rules, against scripted peers."""

import asyncio
import contextlib
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from msgspec.structs import replace

from tests.store.rig import NAMES, eventually
from tollgate.base.config import Security
from tollgate.local.ports import reserve_url
from tollgate.runtime import net
from tollgate.store.etcd import Header, MemberError
from tollgate.store.guard import peers, tunnel
from tollgate.store.guard.member import Member
from tollgate.store.guard.peers import Status
from tollgate.store.guard.process import peer_socket
from tollgate.store.guard.rules import PROTOCOL, Report


class Peers:
    """b and c, which say that they have a quorum. b leads."""

    def __init__(self):
        self.urls, self.asked, self.refused, self.changes = dict.fromkeys(NAMES, ""), [], None, {}

    async def ask(self, name, path, body, reply, seconds, *_):
        if path == peers.REPORT_PATH:
            return replace(Report(name=name, nonce=name, state="running", quorum=True), **self.changes)
        self.asked.append((name, verb := path.rpartition("/")[2], body))
        if verb == self.refused:
            raise MemberError("refused")
        return Status(Header(member_id=ord(name)), leader=ord("b"))


@pytest.fixture(autouse=True)
def in_a_members_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


async def test_the_barrier_commits_on_both_sides_of_a_change_of_leader():
    await peers.barrier(others := Peers(), ["c", "b"])
    steps = [step for step in others.asked if step[1] != "status"]
    assert [verb for _, verb, _ in steps] == ["deleterange", "transfer-leadership", "deleterange"]
    assert steps[1] == ("b", "transfer-leadership", {"targetID": str(ord("c"))})


async def test_a_member_stays_out_while_the_barrier_fails():
    others = Peers()
    others.refused = "transfer-leadership"
    member = Member("a", others, Path("/bin/false"), 2**30, init=False)
    life = asyncio.create_task(member.run())
    await asyncio.sleep(0)
    others.changes = {"knows": (member.report.nonce,)}

    async def held_back():
        return "can't commit yet" in member.report.reason

    try:
        await eventually(held_back, 5)
        assert member.report.state == "waiting"
        assert [*Path().iterdir()] == []
    finally:
        life.cancel()
        await asyncio.wait([life])
        await member.gateway.close()


@pytest.mark.parametrize(
    ("changes", "said"),
    [({"name": "c"}, "is answered by c"), ({"protocol": PROTOCOL + 1}, "speaks guard protocol")],
)
async def test_a_report_from_the_wrong_guard_does_not_count(changes, said):
    others = Peers()
    others.changes = changes
    assert said in (await peers.survey(others, ["b"]))["b"]


@pytest.fixture
async def mouth():
    """The tunnels of a, in its start a1, which knows b's start b1. Its etcd only takes connections."""
    tunnels = tunnel.Tunnels("a", SimpleNamespace(urls={"a": ""}))
    tunnels.nonces["b"] = "b1"
    app, etcd = web.Application(middlewares=[net.json_errors]), asyncio.Queue()
    app.router.add_get(tunnel.PATH, tunnels.accept)
    server = await asyncio.start_unix_server(lambda *ends: etcd.put_nowait(ends), peer_socket("a"))
    async with TestClient(TestServer(app)) as client:

        def dial(theirs="b1", ours="a1"):
            return client.ws_connect(tunnel.PATH, params={"name": "b", "from": theirs, "to": ours})

        with contextlib.closing(server):
            yield tunnels, dial, etcd


async def test_a_tunnel_opens_only_between_two_current_starts(mouth):
    tunnels, dial, etcd = mouth
    async with tunnels.opened("a1"):
        for starts in (("b0", "a1"), ("b1", "a0")):
            with pytest.raises(aiohttp.WSServerHandshakeError, match="503"):
                await dial(*starts)
    with pytest.raises(aiohttp.WSServerHandshakeError, match="503"):
        await dial()
    assert etcd.empty()


async def test_a_dial_that_is_given_up_as_it_is_answered_logs_no_error(mouth, monkeypatch, caplog):
    tunnels, _, etcd = mouth
    prepare = web.WebSocketResponse.prepare

    async def as_the_connection_closes(socket, request):
        # As the event loop does when it reads the caller's end. aiohttp hears of it one turn later.
        request.transport.close()
        return await prepare(socket, request)

    monkeypatch.setattr(web.WebSocketResponse, "prepare", as_the_connection_closes)
    # aiohttp's server for tests cancels a handler whose caller has gone, and a member's does not.
    app, url = web.Application(middlewares=[net.json_errors]), reserve_url()
    app.router.add_get(tunnel.PATH, tunnels.accept)
    async with net.serve(app, url, Security()), tunnels.opened("a1"), aiohttp.ClientSession() as session:
        with pytest.raises(aiohttp.ClientConnectionError):
            await session.ws_connect(url + tunnel.PATH, params={"name": "b", "from": "b1", "to": "a1"})
        reader, writer = await etcd.get()
        with contextlib.closing(writer):
            assert await reader.read() == b""
    assert not [record for record in caplog.records if record.exc_info]


@pytest.mark.parametrize("way", ["in", "out"])
async def test_a_tunnel_carries_nothing_once_the_other_end_has_started_again(mouth, way):
    tunnels, dial, etcd = mouth
    async with tunnels.opened("a1"), dial() as socket:
        reader, writer = await etcd.get()
        with contextlib.closing(writer):
            await socket.send_bytes(b"vote")
            assert await reader.read(4) == b"vote"
            tunnels.nonces["b"] = "b2"
            if way == "in":
                await socket.send_bytes(b"late")
            else:
                writer.write(b"late")
            assert b"".join([message.data async for message in socket]) == b""
            assert await reader.read() == b""
