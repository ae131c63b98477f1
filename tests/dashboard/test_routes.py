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
