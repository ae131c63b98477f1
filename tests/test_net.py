"""Every server of the gate listens through `net.serve`."""

import asyncio
import contextlib
import socket

import pytest
import uvloop
from aiohttp import web
from yarl import URL

from tollgate.base.config import Security
from tollgate.local.ports import reserve_url
from tollgate.runtime import net

HEAD = b"POST / HTTP/1.1\r\nHost: gate\r\n"


@pytest.fixture
async def url(monkeypatch):
    async def count(request):
        await asyncio.sleep(float(request.query.get("wait", 0)))
        return web.Response(text=str(len(await request.read())))

    monkeypatch.setattr(net, "REQUEST_SECONDS", 0.5)
    app, url = web.Application(middlewares=[net.json_errors], client_max_size=2**26), reserve_url()
    app.router.add_post("/", count)
    async with net.serve(app, url, Security()):
        yield url


@pytest.mark.parametrize("drip", [b"", b"a"], ids=["silent", "dripping"])
@pytest.mark.parametrize(
    "sent",
    [
        b"",
        HEAD + b"Long: ",
        HEAD + b"Content-Length: 0\r\n\r\n" + HEAD + b"Long: ",
        HEAD + b"Content-Length: 100000\r\n\r\nhalf",
        HEAD + b"Transfer-Encoding: chunked\r\n\r\nffff\r\nhalf",
    ],
    ids=["nothing", "head", "second head", "body", "chunk"],
)
async def test_a_half_sent_request_is_dropped(url, sent, drip, caplog):
    reader, writer = await asyncio.open_connection("127.0.0.1", URL(url).port)
    writer.write(sent)
    closed = asyncio.create_task(reader.read())
    async with asyncio.timeout(10):
        while not (await asyncio.wait([closed], timeout=0.1))[0]:
            writer.write(drip if sent else b"")
    with contextlib.suppress(ConnectionError):
        await closed
    writer.close()
    assert not caplog.records


async def test_neither_a_slow_handler_nor_a_long_upload_is_cut_short(url):
    async def upload():
        for _ in range(15):
            yield bytes(2048)
            await asyncio.sleep(0.1)

    async with net.client_session() as session:
        async with session.post(url, data=upload()) as response:
            assert await response.text() == str(15 * 2048)
        async with session.post(url, params={"wait": 1.5}, data=bytes(2**20)) as response:
            assert await response.text() == str(2**20)


async def test_a_body_that_falsely_claims_gzip_gets_a_json_error(url):
    address = URL(str(url))
    async with net.client_session() as session:
        reply = await session.post(address, data=b"plain text", headers={"Content-Encoding": "gzip"})
        assert (reply.status, "error" in await reply.json()) == (400, True)


def test_a_crowd_of_connections_is_taken_in_a_few_turns_of_the_loop():
    async def turns_to_serve(crowd):
        async def note(request):
            served.append(request)
            return web.Response()

        app, url, served, turns = web.Application(), reserve_url(), [], 0
        app.router.add_post("/", note)
        async with net.serve(app, url, Security()):
            with contextlib.ExitStack() as stack:
                for _ in range(crowd):
                    caller = stack.enter_context(socket.create_connection(("127.0.0.1", URL(url).port)))
                    caller.sendall(HEAD + b"Content-Length: 0\r\n\r\n")
                while len(served) < crowd:
                    await asyncio.sleep(0)
                    turns += 1
        return turns

    assert uvloop.run(turns_to_serve(120)) < 30


async def test_a_header_has_room_for_a_token_with_hundreds_of_groups(url):
    reader, writer = await asyncio.open_connection(URL(url).host, URL(url).port)
    with contextlib.closing(writer):
        writer.write(HEAD + b"Authorization: Bearer " + b"a" * 20_000 + b"\r\nContent-Length: 0\r\n\r\n")
        assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
