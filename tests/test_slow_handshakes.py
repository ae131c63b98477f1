"""See journal/bugs/new-burst-over-tls-crawls.md."""

import asyncio
import contextlib
import socket
import ssl

import pytest
import trustme
from aiohttp import web

from tollgate.runtime.net import client_session

BUSY_SECONDS = 15


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a busy peer is taken for a dead one")
async def test_a_request_waits_for_a_coordinator_that_is_busy_with_other_handshakes(tmp_path):
    authority, context = trustme.CA(), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.cert_pem.write_to_path(ca := str(tmp_path / "ca.pem"))
    authority.issue_cert("127.0.0.1").configure_cert(context)
    runner = web.AppRunner(web.Application())
    await runner.setup()

    async def accept_late(listener):
        await asyncio.sleep(BUSY_SECONDS)
        await web.SockSite(runner, listener, ssl_context=context).start()

    async with contextlib.AsyncExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        stack.push_async_callback(runner.cleanup)
        stack.callback(asyncio.create_task(accept_late(listener)).cancel)
        session = await stack.enter_async_context(client_session(ca))
        async with session.get(f"https://127.0.0.1:{listener.getsockname()[1]}/") as reply:
            assert reply.status == 404
