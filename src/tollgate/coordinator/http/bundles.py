"""Takes a crowd of approvals from a standby to the leader on few connections. See journal/admission.md.

A request that is passed on by itself holds a connection until its answer, and so costs both ends a handshake.
A bundle is one request that holds many. Each is checked as if it had come alone, and is answered as soon
as it is done, so that none waits for another.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import aiohttp
import msgspec
import structlog
from aiohttp import hdrs, web
from msgspec import Struct

from tollgate.base.errors import Unavailable
from tollgate.coordinator.http.reply import Reply
from tollgate.runtime.net import has_hung_up, json_errors, json_response
from tollgate.runtime.tasks import shared_task
from tollgate.runtime.tokens import Tokens
from tollgate.store.interface import Term

log = structlog.get_logger()

BUNDLE_PATH = "/internal/approvals"
# Beside the seconds that an approval takes in a crowd.
GATHER_SECONDS = 0.1
MOST_IN_A_BUNDLE = 200
_SIZE_BYTES = 4


class Asked(Struct, array_like=True):
    path: str
    headers: dict[str, str]
    body: bytes


class _Answer(Struct, array_like=True):
    number: int
    status: int
    body: bytes
    retry_after: str | None


@dataclass
class _Waiter:
    request: web.Request
    asked: Asked
    reply: asyncio.Future[Reply]


class _Bundle:
    def __init__(self, term: Term, session: aiohttp.ClientSession, tokens: Tokens) -> None:
        self.term, self.waiters, self.is_sent = term, list[_Waiter](), False
        self.task = shared_task(self._send(session, tokens))
        self.task.add_done_callback(self._ended)

    async def _send(self, session: aiohttp.ClientSession, tokens: Tokens) -> None:
        await asyncio.sleep(GATHER_SECONDS)
        self.is_sent = True
        sent = [each for each in self.waiters if not (each.reply.done() or has_hung_up(each.request))]
        body, headers = msgspec.msgpack.encode([each.asked for each in sent]), tokens.header("cluster")
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, asyncio.IncompleteReadError):
            async with session.post(
                self.term.url + BUNDLE_PATH, data=body, headers=headers, raise_for_status=True
            ) as reply:
                for _ in sent:
                    size = int.from_bytes(await reply.content.readexactly(_SIZE_BYTES))
                    answer = msgspec.msgpack.decode(await reply.content.readexactly(size), type=_Answer)
                    if not (waiting := sent[answer.number].reply).done():
                        waiting.set_result(Reply(answer.status, answer.body, retry_after=answer.retry_after))
                # Its end frees the connection for the next bundle.
                await reply.read()

    def _ended(self, _: object) -> None:
        self.is_sent = True
        for each in self.waiters:
            if not each.reply.done():
                why = f"the leader, {self.term.name}, does not answer at {self.term.url}"
                each.reply.set_exception(Unavailable(why))


class Bundles:
    """The standby's end."""

    def __init__(self, session: aiohttp.ClientSession, tokens: Tokens) -> None:
        self._session, self._tokens = session, tokens
        self._last: _Bundle | None = None

    async def send(self, request: web.Request, term: Term, asked: Asked) -> Reply:
        bundle = self._last
        if not bundle or bundle.is_sent or bundle.term != term or len(bundle.waiters) >= MOST_IN_A_BUNDLE:
            bundle = self._last = _Bundle(term, self._session, self._tokens)
        bundle.waiters.append(waiter := _Waiter(request, asked, asyncio.get_running_loop().create_future()))
        try:
            return await waiter.reply
        except asyncio.CancelledError:
            # The leader drops a request whose sender has given up, and only the connection's end tells it so.
            if bundle.is_sent:
                bundle.task.cancel()
            raise


Approve = Callable[[web.Request, bytes], Awaitable[web.StreamResponse]]


async def serve_bundle(approve: Approve, tokens: Tokens, request: web.Request) -> web.StreamResponse:
    """The leader's end. `approve` takes a request and its body."""
    tokens.require(request.headers.get("Authorization"), "cluster")
    # Not `request.read`, after which the request could not be cloned.
    bundle = msgspec.msgpack.decode(await request.content.read(), type=list[Asked])
    response = web.StreamResponse()

    async def answer(number: int, asked: Asked) -> None:
        own = request.clone(rel_url=asked.path, headers=asked.headers)
        try:
            reply = await json_errors(own, lambda each: approve(each, asked.body))
        except Exception:
            log.exception("an unexpected error in an approval")
            reply = json_response({"error": "an internal error: see the leader's log"}, 500)
        assert isinstance(reply, web.Response)
        assert isinstance(reply.body, bytes)
        retry_after = reply.headers.get(hdrs.RETRY_AFTER)
        data = msgspec.msgpack.encode(_Answer(number, reply.status, reply.body, retry_after))
        with contextlib.suppress(ConnectionError):
            await response.write(len(data).to_bytes(_SIZE_BYTES) + data)

    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        await asyncio.gather(*(answer(*each) for each in enumerate(bundle)))
    return response
