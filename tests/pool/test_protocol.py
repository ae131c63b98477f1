"""Nodes refuse a peer of any other protocol, and say what to upgrade."""

import contextlib

import aiohttp
import msgspec
import pytest
from aiohttp import web

from tests.pool.rig import until
from tollgate.base.config import Security
from tollgate.local.ports import reserve_url
from tollgate.protocol.connection import PADDING
from tollgate.protocol.messages import Report, Synced
from tollgate.protocol.version import PROTOCOL
from tollgate.runtime.net import serve

LATER = {"Tollgate-Protocol": str(PROTOCOL + 1)}


@pytest.mark.parametrize(
    ("path", "named", "remedy"),
    [
        ("/v1/machine?machine=odd", {}, "upgrade machine odd"),
        ("/v1/worker?worker=odd&boot=1", {}, "upgrade machine odd"),
        ("/v1/machine?machine=odd", LATER, "upgrade the cells"),
    ],
)
async def test_a_cell_refuses_a_machine_and_the_leader_names_it_until_it_gives_up(rig, path, named, remedy):
    await rig.up()
    headers = rig.tokens.header("worker") | named
    async with rig.session.ws_connect(rig.cells["cell0"] + path, headers=headers) as socket:
        why = await socket.receive_str()
        assert why.endswith(remedy)
        assert (await socket.receive()).type == aiohttp.WSMsgType.CLOSE
    await until(lambda: rig.pool.notices == [why])
    assert rig.pool.live == 2 and why in (rig.folder / "cell0.log").read_text()
    await until(lambda: not rig.pool.notices)


async def test_a_cell_refuses_a_leader_and_stays_with_its_own(rig):
    await rig.up()
    cell, query = rig.cells["cell0"], {"epoch": 9, "url": rig.url}
    with pytest.raises(aiohttp.WSServerHandshakeError, match="426"):
        await rig.session.ws_connect(f"{cell}/v1/leader", params=query, headers=rig.tokens.header("cluster"))
    async with rig.session.get(f"{cell}/healthz", headers=PADDING) as reply:
        assert (await reply.json())["error"].endswith("upgrade the leader")
    assert f"upgrade the coordinator at {rig.url}" in (rig.folder / "cell0.log").read_text()
    await rig.run(1)
    await rig.expect_pass(1)


@contextlib.asynccontextmanager
async def earlier_cell(heard):
    """It speaks as 0.6.0 does, and takes anyone."""

    async def serve_link(request):
        await (socket := web.WebSocketResponse()).prepare(request)
        news = [Report(worker="old", machine="old", boot="1", serial=1), Synced()]
        is_leader = "epoch" in request.query
        await socket.send_bytes(msgspec.msgpack.encode(news if is_leader else {"lease_seconds": 5.0}))
        heard.extend([frame.data async for frame in socket])
        return socket

    app, url = web.Application(), reserve_url()
    app.router.add_get("/v1/{link}", serve_link)
    async with serve(app, url, Security()):
        yield url


async def test_a_leader_and_a_machine_refuse_an_earlier_cell(rig):
    await rig.up()
    async with earlier_cell(heard := []) as url:
        await rig.lead(cells={"cell0": url})
        rig.cells = {"cell0": url}
        rig.start_worker("new", "new")
        await until(lambda: any(each.endswith("upgrade cell cell0") for each in rig.pool.notices))
        await until(lambda: "upgrade that cell" in (rig.folder / "new.log").read_text())
        assert (rig.pool.live, rig.pool.connected, heard, len(rig.pool.notices)) == (0, False, [], 1)
