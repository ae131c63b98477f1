"""Callers that do not take their replies can't fill a server."""

import asyncio
import contextlib
import socket
import ssl

import pytest
import trustme
from aiohttp import web
from yarl import URL

from tollgate.base.config import Security
from tollgate.local.ports import reserve_url
from tollgate.runtime import net
from tollgate.runtime.net import client_session, serve

# More than the kernel's buffers take.
REPLY_BYTES = 16 * 2**20
SHARED = bytes(REPLY_BYTES)


@pytest.fixture(params=["http", "https"])
async def server(request, tmp_path, monkeypatch):
    """It has room for two replies. Gives its address, and its CA."""
    monkeypatch.setattr(net, "MOST_UNSENT_BYTES", 2 * REPLY_BYTES)
    authority, ca, own = trustme.CA(), str(tmp_path / "ca.pem"), str(tmp_path / "own.pem")
    authority.cert_pem.write_to_path(ca)
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(own)

    async def answer(request):
        return web.Response(body=SHARED if request.path == "/shared" else bytes(REPLY_BYTES))

    app = web.Application()
    app.router.add_get("/{which}", answer)
    async with serve(app, url := reserve_url(scheme=request.param), Security(tls_cert=own, tls_key=own)):
        yield URL(url), ca


@contextlib.asynccontextmanager
async def stalled(server, path, count):
    """Callers that have read only their replies' heads."""
    url, ca = server
    tls = ssl.create_default_context(cafile=ca) if url.scheme == "https" else None
    readers = []
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            own = socket.create_connection((url.host, url.port))
            own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**18)
            reader, writer = await asyncio.open_connection(
                sock=own, ssl=tls, server_hostname=tls and url.host
            )
            stack.callback(lambda writer=writer: writer.transport.abort())
            writer.write(f"GET {path} HTTP/1.1\r\nHost: gate\r\n\r\n".encode())
            await reader.readuntil(b"\r\n\r\n")
            readers.append(reader)
        yield readers


async def gets_it_all(reader):
    with contextlib.suppress(asyncio.IncompleteReadError, OSError):
        return bool(await reader.readexactly(REPLY_BYTES))
    return False


async def test_those_who_stalled_make_way_for_a_new_caller(server):
    url, ca = server
    async with stalled(server, "/own", 4) as readers:
        async with client_session(ca) as session, session.get(url / "own") as reply:
            assert len(await reply.read()) == REPLY_BYTES
        assert sorted([await gets_it_all(each) for each in readers]) == [False, False, False, True]


async def test_a_reply_that_many_share_counts_once(server):
    async with stalled(server, "/shared", 4) as readers:
        assert [await gets_it_all(each) for each in readers] == [True] * 4


async def test_a_reply_that_was_taken_leaves_its_room(server):
    async with stalled(server, "/own", 1) as [slow]:
        for _ in range(3):
            async with stalled(server, "/own", 1) as [quick]:
                assert await gets_it_all(quick)
        assert await gets_it_all(slow)
