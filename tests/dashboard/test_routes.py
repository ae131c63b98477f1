import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from tollgate.dashboard.routes import add_routes


async def test_files_come_with_their_policy_and_are_cached_until_they_change():
    add_routes(app := web.Application())
    async with TestClient(TestServer(app)) as client:
        page, script = await client.get("/"), await client.get("/static/app.js")
        assert (page.content_type, script.content_type) == ("text/html", "text/javascript")
        assert "default-src 'none'" in page.headers["Content-Security-Policy"]
        assert (await client.get("/", headers={"If-None-Match": page.headers["ETag"]})).status == 304
        assert (await client.get("/", headers={"If-None-Match": script.headers["ETag"]})).status == 200
        assert (await client.get("/static/routes.py")).status == 404
        assert await (await client.put("/")).text() == "this address takes GET or HEAD, not PUT"


@pytest.mark.parametrize(
    ("origin", "site", "may_change"),
    [
        ("http://gate", None, True),
        ("https://balancer", "same-origin", True),
        ("https://standby:7400", "cross-site", True),
        ("http://gate", "cross-site", False),
        ("https://wiki.gate", "same-site", False),
        ("http://gate:81", None, False),
        ("null", None, False),
    ],
)
async def test_any_site_may_read_and_only_the_gates_own_pages_may_change_anything(origin, site, may_change):
    async def done(_):
        return web.Response()

    add_routes(app := web.Application(), ["https://standby:7400"])
    app.router.add_route("*", "/v1/pause", done)
    headers = {"Host": "gate", "Origin": origin} | ({"Sec-Fetch-Site": site} if site else {})
    async with TestClient(TestServer(app), headers=headers) as client:
        for method in ("GET", "POST", "DELETE"):
            asked = await client.options("/v1/pause", headers={"Access-Control-Request-Method": method})
            for answer in (asked, await client.request(method, "/v1/pause")):
                is_readable = "Access-Control-Allow-Origin" in answer.headers
                assert answer.ok == is_readable == (may_change or method == "GET")


async def test_a_proxy_may_rewrite_the_host_of_a_page_that_sends_what_no_other_site_can():
    async def done(_):
        return web.Response()

    add_routes(app := web.Application())
    app.router.add_route("*", "/v1/pause", done)
    async with TestClient(TestServer(app), headers={"Origin": "http://proxy"}) as client:
        assert (await client.post("/v1/pause", headers={"Tollgate-Own-Page": "1"})).ok
        asked = await client.options("/v1/pause", headers={"Access-Control-Request-Method": "GET"})
        assert (
            asked.headers["Access-Control-Allow-Headers"]
            == "Authorization, Tollgate-Seen, Tollgate-First-Seen"
        )
