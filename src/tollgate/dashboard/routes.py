"""Serves the dashboard's files. They hold no data, so they need no token."""

import hashlib
from collections.abc import Iterable
from importlib import resources
from pathlib import PurePath

from aiohttp import web
from aiohttp.typedefs import Handler
from yarl import URL

from tollgate.dashboard.other_sites import limit_other_sites

CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# Trusted Types makes the browser refuse any string that a script would have it parse as HTML.
POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src {sources}; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)
HEADERS = {"X-Content-Type-Options": "nosniff", "Referrer-Policy": "no-referrer", "Cache-Control": "no-cache"}
# The leader sends this while it has many readers. A page then takes its overviews from a standby.
CROWDED = "Tollgate-Crowded"


def add_routes(app: web.Application, coordinators: Iterable[str] = ()) -> None:
    """`coordinators` are the addresses that a page may use, besides its own."""
    origins = list(dict.fromkeys(str(URL(url).origin()) for url in coordinators))
    headers = HEADERS | {"Content-Security-Policy": POLICY.format(sources=" ".join(["'self'", *origins]))}
    folder = resources.files(__package__) / "static"
    for file in folder.iterdir():
        if content_type := CONTENT_TYPES.get(PurePath(file.name).suffix):
            path = "/" if file.name == "index.html" else f"/static/{file.name}"
            app.router.add_get(path, _serving(file.read_bytes(), content_type, headers))
    missing = (folder / "missing.html").read_text()

    @web.middleware
    async def unrouted(request: web.Request, handler: Handler) -> web.StreamResponse:
        error = request.match_info.http_exception
        if isinstance(error, web.HTTPMethodNotAllowed):
            text = f"this address takes {' or '.join(sorted(error.allowed_methods))}, not {request.method}"
            raise web.HTTPMethodNotAllowed(request.method, error.allowed_methods, text=text)
        if not isinstance(error, web.HTTPNotFound):
            return await handler(request)
        if "text/html" in request.headers.get("Accept", ""):
            return web.Response(status=404, text=missing, content_type="text/html", headers=headers)
        raise web.HTTPNotFound(
            text="there is nothing at this address: the dashboard is at /, and /openapi.json lists the API"
        )

    limit_other_sites(app, origins, CROWDED)
    app.middlewares.append(unrouted)


def _serving(body: bytes, content_type: str, common: dict[str, str]) -> Handler:
    # The policy is part of the version: a page must not keep one that lacks a new coordinator.
    version = hashlib.sha256(body + repr(common).encode()).hexdigest()[:16]
    headers = common | {"ETag": f'"{version}"'}

    async def serve(request: web.Request) -> web.Response:
        if request.headers.get("If-None-Match") == headers["ETag"]:
            return web.Response(status=304, headers=headers)
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=headers)

    return serve
