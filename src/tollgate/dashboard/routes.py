"""Serves the dashboard's files. They hold no data, so they need no token.

A page of any site may read the API, if it has a token. Only the gate's own pages may change anything. The
gate sets no cookies, so another site has no token to send. But a proxy in front of it may turn its own cookie
into one, so the sender's site is checked too.
"""

import hashlib
import html
import re
from collections.abc import Collection, Iterable
from http import HTTPStatus
from importlib import resources
from pathlib import PurePath

from aiohttp import web
from aiohttp.typedefs import Handler
from yarl import URL

from tollgate.base.errors import TollgateError

CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# Trusted Types makes the browser refuse any string that a script would have it parse as HTML.
POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src {sources}; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)
HEADERS = {"X-Content-Type-Options": "nosniff", "Referrer-Policy": "no-referrer", "Cache-Control": "no-cache"}
# The leader sends this while it has many readers. A page then takes its overviews from a standby.
CROWDED = "Tollgate-Crowded"
STATIC = resources.files(__package__) / "static"
ERROR_PAGE = (resources.files(__package__) / "error.html").read_text()

# A browser lets no other site send this, since no preflight allows it. A proxy may have rewritten Host.
OWN_PAGE = "Tollgate-Own-Page"


def add_routes(app: web.Application, coordinators: Iterable[str] = ()) -> None:
    """`coordinators` are the addresses that a page may use, besides its own."""
    origins = list(dict.fromkeys(str(URL(url).origin()) for url in coordinators))
    headers = HEADERS | {"Content-Security-Policy": POLICY.format(sources=" ".join(["'self'", *origins]))}
    for file in STATIC.iterdir():
        if content_type := CONTENT_TYPES.get(PurePath(file.name).suffix):
            path = "/" if file.name == "index.html" else f"/static/{file.name}"
            app.router.add_get(path, _serving(file.read_bytes(), content_type, headers))

    @web.middleware
    async def unrouted(request: web.Request, handler: Handler) -> web.StreamResponse:
        error = request.match_info.http_exception
        if isinstance(error, web.HTTPMethodNotAllowed):
            text = f"this address takes {' or '.join(sorted(error.allowed_methods))}, not {request.method}"
            raise web.HTTPMethodNotAllowed(request.method, error.allowed_methods, text=text)
        if not isinstance(error, web.HTTPNotFound):
            return await handler(request)
        if _wants_page(request):
            return _error_page(404, "there is no page at this address", "/", "Go to the queue.")
        raise web.HTTPNotFound(
            text="there is nothing at this address: the dashboard is at /, and /openapi.json lists the API"
        )

    limit_other_sites(app, origins, CROWDED)
    app.middlewares.append(unrouted)


@web.middleware
async def errors_as_pages(
    request: web.Request, handler: Handler, link: str = "/#/gates", label: str = "See all gates."
) -> web.StreamResponse:
    """Shows an error as a page, when a browser asks for a gate that does not run."""
    try:
        return await handler(request)
    except TollgateError as error:
        if not _wants_page(request):
            raise
        return _error_page(error.status, str(error), link, label)


def _wants_page(request: web.Request) -> bool:
    return "text/html" in request.headers.get("Accept", "")


def _error_page(status: int, message: str, link: str, label: str) -> web.Response:
    sentence = re.sub("`([^`]*)`", r"<code>\1</code>", html.escape(message[:1].upper() + message[1:]))
    return web.Response(
        status=status,
        text=ERROR_PAGE.format(title=HTTPStatus(status).phrase, sentence=sentence, link=link, label=label),
        content_type="text/html",
        headers=HEADERS | {"Content-Security-Policy": POLICY.format(sources="'none'")},
    )


def _serving(body: bytes, content_type: str, common: dict[str, str]) -> Handler:
    # The policy is part of the version: a page must not keep one that lacks a new coordinator.
    version = hashlib.sha256(body + repr(common).encode()).hexdigest()[:16]
    headers = common | {"ETag": f'"{version}"'}

    async def serve(request: web.Request) -> web.Response:
        if request.headers.get("If-None-Match") == headers["ETag"]:
            return web.Response(status=304, headers=headers)
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=headers)

    return serve


def limit_other_sites(app: web.Application, own_origins: Collection[str], exposed_header: str) -> None:
    allowed = {
        "Access-Control-Allow-Origin": "*",
        "Access-Control-Allow-Headers": "Authorization, Tollgate-Seen, Tollgate-First-Seen",
        "Access-Control-Expose-Headers": f"Date, {exposed_header}",
        "Access-Control-Max-Age": "7200",
    }

    def may_send(request: web.Request, method: str) -> bool:
        # A page that has lost its coordinator uses another. It may come from a load balancer that is unknown.
        origin = request.headers.get("Origin")
        if method in ("GET", "HEAD") or origin is None or origin in own_origins:
            return True
        # Browsers send this only over TLS and to loopback.
        if site := request.headers.get("Sec-Fetch-Site"):
            return site == "same-origin"
        return OWN_PAGE in request.headers or origin.partition("://")[2] == request.host

    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        asked = request.method == "OPTIONS" and request.headers.get("Access-Control-Request-Method")
        if not may_send(request, asked or request.method):
            raise web.HTTPForbidden(text="a page of another site may only read: use the gate's own dashboard")
        if asked:
            return web.Response(status=204, headers=allowed | {"Access-Control-Allow-Methods": asked})
        return await handler(request)

    async def let_it_be_read(request: web.Request, response: web.StreamResponse) -> None:
        is_a_pages = "Origin" in request.headers and request.path.startswith("/v1/")
        if is_a_pages and may_send(request, request.method):
            response.headers.update(allowed)

    app.middlewares.append(check)
    app.on_response_prepare.append(let_it_be_read)
