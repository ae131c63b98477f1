"""Listeners and outgoing connections, with the same TLS and error rules for every role."""

import asyncio
import contextlib
import ipaddress
import select
import socket
import ssl
import urllib.request
from collections import OrderedDict, defaultdict
from collections.abc import AsyncIterator

import aiohttp
import msgspec
from aiohttp import hdrs, web
from aiohttp.connector import Connection
from aiohttp.tracing import Trace
from aiohttp.typedefs import Handler
from yarl import URL

from tollgate.base.config import Security
from tollgate.base.errors import ClassFull, Overloaded, TollgateError
from tollgate.base.gates import DEFAULT_GATE

# A request's head must arrive within this time, which also bounds an idle connection. It is longer than
# aiohttp's clients keep one. Its body must then grow by LEAST_BODY_BYTES in each such period.
REQUEST_SECONDS = 20.0
LEAST_BODY_BYTES = 1024
# uvloop takes one connection a turn from each listener. With one, a crowd would wait long for a busy server.
LISTENERS = 32
# An ID token may list hundreds of groups.
MOST_HEADER_BYTES = 2**15
CONNECT_SECONDS = 3.0
# A busy peer's kernel takes a connection at once, but the handshake waits for the peer itself. To give that
# up and begin again would only add to its work.
HANDSHAKE_SECONDS = 30.0
# So many handshakes may be under way with one peer.
MOST_HANDSHAKES = 32

# A larger reply goes out in pieces. TLS would take it whole, and hide that it has not left.
PIECE_BYTES = 64 * 2**10
MOST_UNSENT_BYTES = 128 * 2**20


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def listen_host(url: str, security: Security) -> str:
    """The interface to bind for `url`. Refuses plain HTTP beyond loopback unless it was asked for."""
    address = URL(url)
    host = address.host or ""
    if address.scheme == "https" and not (security.tls_cert and security.tls_key):
        raise TollgateError(f"{url} needs security.tls_cert and security.tls_key")
    if is_loopback(host):
        return "127.0.0.1" if host == "localhost" else host
    if address.scheme != "https" and not security.allow_plain:
        raise TollgateError(f"{url} would carry tokens in clear: use https, or set security.allow_plain")
    return "0.0.0.0"


def server_context(security: Security) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(str(security.tls_cert), security.tls_key)
    except OSError as error:
        raise TollgateError(
            f"can't use {security.tls_cert} with the key {security.tls_key}: {error}"
        ) from None
    return context


def client_context(tls_ca: str | None) -> ssl.SSLContext | bool:
    """True stands for the system's CAs."""
    try:
        return ssl.create_default_context(cafile=tls_ca) if tls_ca else True
    except OSError as error:
        raise TollgateError(f"can't use {tls_ca} as a CA: {error}") from None


@contextlib.asynccontextmanager
async def serve(
    app: web.Application, url: str, security: Security, backlog: int = 4096, *, ends_with_caller: bool = False
) -> AsyncIterator[None]:
    """`ends_with_caller`: a handler is cancelled when its connection closes."""
    host = listen_host(url, security)
    context = server_context(security) if url.startswith("https") else None
    app.middlewares.insert(0, _drop_stalled_bodies)
    limit_unsent_replies(app)
    runner = web.AppRunner(
        app,
        access_log=None,
        shutdown_timeout=1,
        keepalive_timeout=REQUEST_SECONDS,
        handler_cancellation=ends_with_caller,
        max_field_size=MOST_HEADER_BYTES,
    )
    await runner.setup()
    try:
        try:
            family = socket.AF_INET6 if ":" in host else socket.AF_INET
            with socket.create_server((host, URL(url).port), family=family, backlog=backlog) as listener:
                for _ in range(LISTENERS):
                    await web.SockSite(runner, listener.dup(), ssl_context=context, backlog=backlog).start()
        except OSError as error:
            raise TollgateError(f"can't listen on {url}: {error}") from None
        yield
    finally:
        await runner.cleanup()


@contextlib.asynccontextmanager
async def serve_locally(app: web.Application, socket_file: str) -> AsyncIterator[None]:
    """Serves on a Unix socket, behind another server that guards it against slow requests."""
    limit_unsent_replies(app)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=1, max_field_size=MOST_HEADER_BYTES)
    await runner.setup()
    try:
        await web.UnixSite(runner, socket_file, backlog=4096).start()
        yield
    finally:
        await runner.cleanup()


def has_hung_up(request: web.Request) -> bool:
    """Asks the kernel, since a process that was frozen reads a request before the end of its connection."""
    if request.transport is None or request.transport.is_closing():
        return True
    poll = select.poll()
    poll.register(request.transport.get_extra_info("socket").fileno(), select.POLLRDHUP)
    return bool(poll.poll(0))


@web.middleware
async def _drop_stalled_bodies(request: web.Request, handler: Handler) -> web.StreamResponse:
    body = request.content
    if body.is_eof():
        return await handler(request)

    async def watch() -> None:
        while (transport := request.transport) and not body.is_eof():
            needed, was_reading = body.total_bytes + LEAST_BODY_BYTES, transport.is_reading()
            await asyncio.sleep(REQUEST_SECONDS)
            # While reading is paused, the handler is the slow one. It may have resumed only just now.
            if not body.is_eof() and body.total_bytes < needed and was_reading and transport.is_reading():
                transport.abort()

    watching = asyncio.create_task(watch())
    try:
        return await handler(request)
    except ConnectionError:
        if request.transport:
            raise
        raise web.HTTPRequestTimeout from None
    finally:
        watching.cancel()


class _PacedConnector(aiohttp.TCPConnector):
    """A crowd of requests makes its TLS connections a few at a time. A probe stands in no line."""

    def __init__(self, tls_ca: str | None) -> None:
        super().__init__(ssl=client_context(tls_ca), limit=0)
        self._handshakes = defaultdict[URL, asyncio.Semaphore](lambda: asyncio.Semaphore(MOST_HANDSHAKES))

    async def connect(
        self, req: aiohttp.ClientRequest, traces: list[Trace], timeout: aiohttp.ClientTimeout
    ) -> Connection:
        if not req.is_ssl():
            return await super().connect(req, traces, timeout)
        is_probe = req.url.name == "healthz"
        async with contextlib.nullcontext() if is_probe else self._handshakes[req.url.origin()]:
            return await super().connect(req, traces, aiohttp.ClientTimeout(sock_connect=HANDSHAKE_SECONDS))


def client_session(tls_ca: str | None = None) -> aiohttp.ClientSession:
    """A session with no overall deadline: each caller states its own."""
    return aiohttp.ClientSession(
        connector=_PacedConnector(tls_ca),
        timeout=aiohttp.ClientTimeout(total=None, sock_connect=CONNECT_SECONDS),
    )


def proxy_for(url: URL) -> str | None:
    """Returns the proxy that the environment names.

    aiohttp's `trust_env` would also send the account's `.netrc` to any host.
    """
    return (
        None if urllib.request.proxy_bypass(url.host or "") else urllib.request.getproxies().get(url.scheme)
    )


def gate_in(request: web.Request) -> str:
    """The gate that a request names, for a handler that is routed both with `GATE_ROUTE` and without."""
    return request.match_info.get("gate", DEFAULT_GATE)


def json_response(body: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def error_response(error: TollgateError) -> web.Response:
    response = json_response({"error": str(error), **error.facts}, error.status)
    if isinstance(error, Overloaded | ClassFull):
        response.headers[hdrs.RETRY_AFTER] = str(error.retry_seconds)
    return response


@web.middleware
async def json_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except TollgateError as error:
        return error_response(error)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, web.RequestPayloadError) as error:
        return json_response({"error": f"bad request: {error}"}, 400)
    except web.HTTPClientError as error:
        return json_response({"error": error.text}, error.status)


def limit_unsent_replies(app: web.Application) -> None:
    """Bounds what a server holds for callers that are slow to take their replies, or never do."""
    unsent = _Unsent()

    @web.middleware
    async def send(request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await handler(request)
        body = response.body if isinstance(response, web.Response) else None
        if not isinstance(body, bytes) or len(body) <= PIECE_BYTES or request.method == "HEAD":
            return response
        stream = web.StreamResponse(status=response.status, headers=response.headers)
        stream.content_length = len(body)
        with contextlib.suppress(ConnectionError):
            await unsent.send(request, stream, body)
        return stream

    app.middlewares.insert(0, send)


class _Unsent:
    """When it is full, the reply that has stood still longest is dropped, to bar no new caller."""

    def __init__(self) -> None:
        # Replies go by the id of their body, since many callers may share one. The last to have moved comes
        # last.
        self._replies = OrderedDict[int, tuple[int, set[asyncio.Transport]]]()
        self._bytes = 0

    async def send(self, request: web.Request, stream: web.StreamResponse, body: bytes) -> None:
        if not (transport := request.transport):
            return
        key = id(body)
        if key not in self._replies:
            self._make_room(len(body))
            self._replies[key] = len(body), set()
            self._bytes += len(body)
        _, callers = self._replies[key]
        callers.add(transport)
        try:
            await stream.prepare(request)
            for start in range(0, len(body), PIECE_BYTES):
                await stream.write(body[start : start + PIECE_BYTES])
                if transport not in callers:
                    return
                self._replies.move_to_end(key)
        finally:
            if callers == {transport}:
                self._bytes -= self._replies.pop(key)[0]
            callers.discard(transport)

    def _make_room(self, needed: int) -> None:
        while self._replies and self._bytes + needed > MOST_UNSENT_BYTES:
            _, (size, callers) = self._replies.popitem(last=False)
            self._bytes -= size
            while callers:
                callers.pop().abort()
