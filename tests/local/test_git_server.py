import asyncio
import json

from tests.cluster.harness import TOLLGATE, Project
from tollgate.api.client import Client
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import client_session


async def test_gits_complaints_are_logged_as_json(tmp_path):
    origin, url = Project(tmp_path).origin, reserve_url()
    server = await asyncio.create_subprocess_exec(
        *TOLLGATE, "git", "--repo", origin, "--listen", url, stderr=asyncio.subprocess.PIPE
    )
    try:
        async with Client([url], "", patience=120) as client, client_session() as session:
            await client.request("GET", "/")
            headers = {"Content-Type": "application/x-git-upload-pack-request"}
            await (await session.post(f"{url}/git-upload-pack", data=b"nonsense", headers=headers)).read()
    finally:
        server.terminate()
        _, log = await server.communicate()

    lines = log.decode().splitlines()
    assert all(line.startswith("{") for line in lines)
    assert any("protocol error" in json.loads(line).get("error", "") for line in lines)
