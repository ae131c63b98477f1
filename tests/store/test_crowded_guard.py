"""However many gates scan at once, a guard gives its etcd only a few."""

import asyncio
from types import SimpleNamespace

from aiohttp.test_utils import TestClient, TestServer

from tests.store.rig import eventually
from tollgate.runtime.net import json_response
from tollgate.runtime.tokens import Tokens, create_tokens
from tollgate.store.guard.main import MOST_SCANS, _app


async def test_scans_wait_their_turn_and_a_write_does_not(tmp_path):
    under_way, counts, may_answer = [], [], asyncio.Event()

    async def forward(path, body):
        if path.endswith("range"):
            under_way.append(body)
            counts.append(len(under_way))
            await may_answer.wait()
            under_way.pop()
        return json_response({})

    async def is_full():
        return len(under_way) >= MOST_SCANS

    create_tokens(tmp_path)
    member = SimpleNamespace(
        report=SimpleNamespace(state="running", cluster=1),
        gateway=SimpleNamespace(forward=forward),
        tunnels=SimpleNamespace(accept=forward),
    )
    tokens = Tokens(tmp_path)
    async with TestClient(TestServer(_app(member, tokens)), headers=tokens.header("cluster")) as client:
        scans = asyncio.gather(*(client.post("/v3/kv/range") for _ in range(5 * MOST_SCANS)))
        await eventually(is_full)
        assert (await client.post("/v3/kv/txn")).status == 200
        may_answer.set()
        assert {each.status for each in await scans} == {200}
    assert max(counts) == MOST_SCANS
