"""One post to one receiver."""

import asyncio
import base64

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tollgate.base.config import Webhook
from tollgate.coordinator.webhooks.sender import Receiver
from tollgate.runtime.tokens import WEBHOOK_SECRET, Tokens


@pytest.fixture
def post(tmp_path):
    async def to(handler, target="/", login=""):
        async with RawTestServer(handler) as server, aiohttp.ClientSession() as session:
            settings = Webhook(url=f"http://{login}127.0.0.1:{server.port}{target}")
            await Receiver(settings, Tokens(tmp_path))._post(session, b"{}")

    (tmp_path / WEBHOOK_SECRET).write_text("a-secret-of-the-webhooks-for-tests\n")
    return to


@pytest.mark.parametrize("body", [b"", b"not gzip"], ids=["slow", "damaged"])
async def test_a_200_counts_whatever_its_body_does(post, body):
    taken = []

    async def answer(request):
        taken.append(await request.read())
        await (response := web.StreamResponse(headers={"Content-Encoding": "gzip"})).prepare(request)
        await response.write(body)
        await asyncio.Event().wait()

    await post(answer)
    assert taken == [b"{}"]


@pytest.mark.parametrize(
    ("target", "sent"), [("/a%40b?sp=%2Frun", "/a%40b?sp=%2Frun"), ("/é", "/%C3%A9"), ("?a=1", "/?a=1")]
)
async def test_the_address_and_its_login_are_used_as_written(post, target, sent):
    taken = []

    async def answer(request):
        taken.append((request.raw_path, base64.b64decode(request.headers["Authorization"][6:]).decode()))
        return web.Response()

    await post(answer, target, "ann:€%40@")
    assert taken == [(sent, "ann:€@")]
