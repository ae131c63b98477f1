"""A peer that is busy with handshakes is waited for, and not buried. See journal/bounded-reads.md."""

import asyncio
import contextlib
import socket
import ssl

import trustme
from aiohttp import web

from tests.store.rig import eventually
from tollgate.runtime.net import MOST_HANDSHAKES, client_session

BUSY_SECONDS = 15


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


async def test_a_crowd_shakes_hands_a_few_at_a_time_and_a_probe_does_not_wait_for_it():
    greetings, held = [], []

    async def stay_silent(reader, writer):
        held.append(writer)
        greetings.append(await reader.read(1))

    async def have_begun(count):
        return len(greetings) >= count

    async with await asyncio.start_server(stay_silent, "127.0.0.1") as server, client_session() as session:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        asked = [asyncio.ensure_future(session.get(f"{url}/v1/status")) for _ in range(3 * MOST_HANDSHAKES)]
        await eventually(lambda: have_begun(MOST_HANDSHAKES))
        asked.append(asyncio.ensure_future(session.get(f"{url}/healthz")))
        await eventually(lambda: have_begun(MOST_HANDSHAKES + 1), 10)
        begun = len(held)
        for each in asked:
            each.cancel()
        await asyncio.gather(*asked, return_exceptions=True)
        for writer in held:
            writer.close()
    assert begun == MOST_HANDSHAKES + 1
