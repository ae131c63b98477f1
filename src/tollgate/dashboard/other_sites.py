"""A page of any site may read the API, if it has a token. Only the gate's own pages may change anything.

The gate sets no cookies, so another site has no token to send. But a proxy in front of it may turn its own
cookie into one, so the sender's site is checked too.
"""

from collections.abc import Collection

from aiohttp import web
from aiohttp.typedefs import Handler

# A browser lets no other site send this, since no preflight allows it. A proxy may have rewritten Host.
OWN_PAGE = "Tollgate-Own-Page"


def limit_other_sites(app: web.Application, own_origins: Collection[str], exposed_header: str) -> None:
    allowed = {
        "Access-Control-Allow-Origin": "*",
        "Access-Control-Allow-Headers": "Authorization, Tollgate-Seen",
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
