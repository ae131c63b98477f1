import contextlib

import aiohttp
import msgspec
import pytest
from aiohttp import web

from tests.pool.rig import until
from tollgate.base.config import Security
from tollgate.cell.hub import Hub
from tollgate.local.ports import reserve_url
from tollgate.protocol.messages import Gone, Report
from tollgate.protocol.version import PROTOCOL_HEADER
from tollgate.runtime.net import client_session, json_errors, serve
from tollgate.runtime.tokens import Tokens

LEADER = "http://leader:1"


@pytest.fixture
async def cell(tmp_path):
    for right in ("worker", "cluster"):
        (tmp_path / right).write_text(f"the-{right}-token")
    tokens, url, app = Tokens(tmp_path), reserve_url(), web.Application(middlewares=[json_errors])
    hub = Hub(tokens, lease_seconds=600, coordinators=[LEADER])
    app.router.add_get("/machine", hub.serve_machine)
    app.router.add_get("/cluster", hub.serve_leader)
    async with serve(app, url, Security()), client_session() as session, contextlib.AsyncExitStack() as stack:

        async def dial(right, **query):
            path = "machine" if "machine" in query else right
            socket = session.ws_connect(
                f"{url}/{path}", params=query, headers=tokens.header(right) | PROTOCOL_HEADER
            )
            return await stack.enter_async_context(socket)

        yield hub, dial


async def report(socket, worker):
    await socket.send_bytes(msgspec.msgpack.encode([Report(worker=worker, machine="m", boot="1", serial=1)]))


async def closed(socket):
    while (await socket.receive(timeout=10)).type == web.WSMsgType.BINARY:
        pass


async def test_an_ailing_cell_tells_its_workers(cell):
    hub, dial = cell
    worker = await dial("worker", machine="m")
    hub.tell_workers_it_ails()
    while b"Ailing" not in await worker.receive_bytes(timeout=10):
        pass


async def test_a_leader_goes_with_its_token(cell, tmp_path):
    hub, dial = cell
    await dial("cluster", epoch=1, url=LEADER)
    await until(lambda: hub.gates.default.leader, 10)
    (tmp_path / "cluster").write_text("a-longer-token-in-its-place")
    await until(lambda: hub.drop_revoked() or not hub.gates.default.leader, 10)


async def test_a_restarted_cell_obeys_a_leader_at_an_old_address_until_a_listed_one_comes(cell):
    hub, dial = cell
    hub.gates.default._unlisted_from = 0
    await dial("cluster", epoch=9, url="http://an-old-address:1")
    await until(lambda: hub.gates.default.leader, 10)
    await dial("cluster", epoch=1, url=LEADER)
    await until(lambda: hub.gates.default.leader_url == LEADER, 10)
    with pytest.raises(aiohttp.WSServerHandshakeError, match="409"):
        await dial("cluster", epoch=9, url="http://an-old-address:1")


async def test_a_coordinator_that_is_not_listed_does_not_take_the_cell(cell):
    hub, dial = cell
    await dial("cluster", epoch=1, url=LEADER)
    with pytest.raises(aiohttp.WSServerHandshakeError, match="409"):
        await dial("cluster", epoch=2, url="http://a-copy-of-the-gate:1")
    assert (bool(hub.gates.default.leader), hub.gates.default.leader_url) == (True, LEADER)


async def test_a_cell_passes_reports_on_as_they_came_and_skips_what_it_cannot_read(cell):
    _, dial = cell
    worker, leader = await dial("worker", machine="m"), await dial("cluster", epoch=1, url=LEADER)
    known = msgspec.to_builtins(Report(worker="a", machine="m", boot="1", serial=1))
    await worker.send_bytes(msgspec.msgpack.encode([known | {"novelty": 1}]))
    while b"novelty" not in await leader.receive_bytes(timeout=10):
        pass
    batch = [{"type": "Novelty"}, {"type": "Forward", "worker": "a", "command": "the order"}]
    await leader.send_bytes(msgspec.msgpack.encode(batch))
    while b"the order" not in await worker.receive_bytes(timeout=10):
        pass


async def say(hub, socket, *messages):
    """Returns once the hub has read them."""
    mark = f"mark-{len(list(hub.reports()))}"
    await socket.send_bytes(msgspec.msgpack.encode(messages))
    await report(socket, mark)
    await until(lambda: mark in [each.worker for each in hub.reports()], 10)


@pytest.mark.parametrize(
    "news",
    [
        Report(worker="a", machine="m", boot="1", serial=4),
        Report(worker="a", machine="m", boot="another", serial=9),
        Gone(worker="a", silent=False),
    ],
)
async def test_a_link_neither_takes_nor_ends_a_worker_that_has_gone_on_to_another(cell, news):
    hub, dial = cell
    old, new = await dial("worker", machine="m"), await dial("worker", machine="m")
    await say(hub, old, Report(worker="a", machine="m", boot="1", serial=3))
    await say(hub, new, latest := Report(worker="a", machine="m", boot="1", serial=5))
    await say(hub, old, news)
    await old.close()
    await until(lambda: len(list(hub.reports())) <= 2, 10)
    assert latest in hub.reports()


async def test_a_second_process_does_not_get_a_workers_name(cell):
    hub, dial = cell
    first, second = await dial("worker", machine="m"), await dial("worker", machine="m")
    await say(hub, first, known := Report(worker="a", machine="m", boot="1", serial=1))
    await say(hub, second, Report(worker="a", machine="m", boot="2", serial=9))
    while b"NameTaken" not in await second.receive_bytes(timeout=10):
        pass
    assert [each for each in hub.reports() if each.worker == "a"] == [known]


async def test_a_machine_that_reports_for_another_is_dropped(cell):
    hub, dial = cell
    await report(socket := await dial("worker", machine="other"), "a")
    await closed(socket)
    assert not list(hub.reports())
