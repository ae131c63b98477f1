"""The front, with stand-ins for the processes of its gates."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest
from aiohttp import web
from msgspec.structs import replace
from yarl import URL

from tests.pool.rig import until
from tollgate.base.config import Ci, Config, Gitea, OtherGate, Repo, Security
from tollgate.installation.front import Front, GateConnections
from tollgate.installation.keeper import RunFolder
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import client_session, has_hung_up, serve, serve_locally
from tollgate.runtime.tokens import Tokens

CONFIG = Config(
    repo=Repo(url="https://host/team/mono"),
    ci=Ci(checks=("test",)),
    gitea=Gitea(url="https://host", repo="team/mono"),
    gates=(
        OtherGate(name="rel", branch="release"),
        OtherGate(name="tools", branch="main", url="https://host/team/tools"),
    ),
)


@pytest.fixture
async def site(tmp_path):
    """A gate answers with its entry in `statuses`, or never if that is None."""
    site = SimpleNamespace(url=reserve_url(), seen={}, statuses=dict.fromkeys(CONFIG.gate_names, 200))
    (tmp_path / "ci").write_text("the-ci-token")
    run = RunFolder(tmp_path)
    async with contextlib.AsyncExitStack() as stack:
        for gate in CONFIG.gate_names:

            async def answer(request, gate=gate):
                site.seen[gate] = request
                while site.statuses[gate] is None and not has_hung_up(request):
                    await asyncio.sleep(0.01)
                body = f"{gate} {request.raw_path} {request.host} ".encode() + await request.read()
                return web.Response(status=site.statuses[gate] or 200, body=body)

            (app := web.Application()).router.add_route("*", "/{tail:.*}", answer)
            await stack.enter_async_context(serve_locally(app, run.socket(gate)))
        connections = await stack.enter_async_context(contextlib.aclosing(GateConnections(run.socket)))
        front = Front(connections, Tokens(tmp_path), {each.gate: each for each in CONFIG.every_gate})
        await stack.enter_async_context(serve(front.app, site.url, Security(), ends_with_caller=True))
        session = await stack.enter_async_context(client_session())

        async def post(path, **options):
            async with session.post(URL(site.url + path, encoded=True), **options) as reply:
                return reply.status, await reply.text()

        site.post, site.gates = post, front.gates
        yield site


@pytest.mark.parametrize(
    ("prefix", "gate"), [("", "default"), ("/gates/default", "default"), ("/gates/rel", "rel")]
)
async def test_a_request_reaches_its_gate_as_it_was_sent(site, prefix, gate):
    path, body = "/v1/a%2Fb?q=%26+x", "x" * 500_000
    assert await site.post(prefix + path, data=body) == (
        200,
        f"{gate} {path} {URL(site.url).authority} {body}",
    )


async def test_a_gate_learns_that_its_caller_has_hung_up(site):
    site.statuses["rel"] = None
    call = asyncio.create_task(site.post("/gates/rel/v1/pause"))
    await until(lambda: site.seen, 10)
    call.cancel()
    await until(lambda: has_hung_up(site.seen["rel"]), 10)


async def test_a_request_that_was_given_up_while_the_front_was_frozen_goes_no_further(site):
    await site.post("/gates/rel/v1/resume")
    with socket.create_connection(("127.0.0.1", URL(site.url).port)) as caller:
        caller.sendall(b"POST /gates/rel/v1/pause HTTP/1.1\r\nHost: gate\r\n\r\n")
    for _ in range(5):
        await site.post("/v1/status")
    assert site.seen["rel"].path == "/v1/resume"


async def test_a_webhook_goes_to_its_repositorys_gates_and_fails_if_any_missed_it(site):
    site.statuses["rel"] = 503
    status, _ = await site.post("/v1/webhooks/gitea", json={"repository": {"full_name": "Team/Mono"}})
    assert (status, site.seen.keys()) == (503, {"default", "rel"})


@pytest.mark.parametrize(
    ("statuses", "answer"), [((404, None, 200), 200), ((404, 503, 400), 503), ((404, 400, 404), 400)]
)
async def test_a_cis_report_is_answered_by_the_gate_that_knows_its_commit(site, statuses, answer):
    site.statuses.update(zip(CONFIG.gate_names, statuses, strict=True))
    assert (await site.post("/v1/checks", headers={"Authorization": "Bearer the-ci-token"}))[0] == answer


async def test_a_stopped_gates_webhook_goes_to_no_other_repository(site):
    tools = site.gates["tools"]
    site.gates["tools"] = replace(tools, repo=replace(tools.repo, stopped=True))
    status, _ = await site.post("/v1/webhooks/gitea", json={"repository": {"full_name": "team/tools"}})
    assert (status, site.seen) == (503, {})


async def test_a_damaged_body_is_the_callers_fault(site):
    status, _ = await site.post("/v1/changes", data=b"not gzip", headers={"Content-Encoding": "gzip"})
    assert status == 400


@pytest.mark.parametrize("prefix", ["", "/gates/rel"])
async def test_to_a_cell_a_gate_on_a_ci_is_gone(site, prefix):
    assert (await site.post(f"{prefix}/healthz?for-workers"))[0] == 404
