import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from aiohttp import web

from tollgate.api import client as client_module
from tollgate.api.client import MOST_REQUESTS, ApiError, Client
from tollgate.base.config import Security
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import json_response, serve


@pytest.fixture
async def coordinator():
    """Starts a server that gives its answers in turn, and then repeats the last. Returns its URL."""

    async def start(*answers, seen=None, health=None):
        answers = list(answers)

        async def handle(request):
            if request.path == "/healthz":
                return await health() if health else json_response({})
            if seen is not None:
                seen.append((request.headers["Authorization"], await request.read()))
            answer = answers.pop(0) if len(answers) > 1 else answers[0]
            return await answer(request) if callable(answer) else json_response(answer[1], answer[0])

        app = web.Application()
        app.router.add_route("*", "/{path:.*}", handle)
        await stack.enter_async_context(serve(app, url := reserve_url(), Security()))
        return url

    async with contextlib.AsyncExitStack() as stack:
        yield start


async def test_the_same_request_is_sent_until_it_gets_a_definite_answer(coordinator):
    async def hang_up(request):
        request.transport.abort()
        return web.Response()

    seen, statuses = [], []
    url = await coordinator((503, {"error": "no leader"}), hang_up, (201, {"id": 1}), seen=seen)
    async with Client([url], "secret") as client:
        reply = await client.request(
            "POST", "/v1/changes", {"key": "k"}, on_attempt=lambda r: statuses.append(r.status)
        )

    assert (reply.json(), statuses) == ({"id": 1}, [503, 0, 201])
    assert seen == [("Bearer secret", b'{"key":"k"}')] * 3


async def test_a_refusal_is_final(coordinator):
    seen = []
    async with Client([await coordinator((409, {"error": "too late"}), seen=seen)], "t") as client:
        with pytest.raises(ApiError, match="too late") as refusal:
            await client.call("DELETE", "/v1/changes/1")
    assert (refusal.value.status, len(seen)) == (409, 1)


async def test_a_coordinator_that_freezes_is_left_for_another(coordinator):
    frozen = asyncio.Event()

    async def freeze(request):
        frozen.set()
        await asyncio.Event().wait()

    async def health():
        return await freeze(None) if frozen.is_set() else json_response({})

    async def late_health():
        await frozen.wait()
        return json_response({})

    urls = [
        reserve_url(),
        await coordinator(freeze, health=health),
        await coordinator((200, "ok"), health=late_health),
    ]
    async with Client(urls, "t") as client:
        assert await client.get("/v1/status") == "ok"
    assert frozen.is_set()


async def test_once_every_coordinator_has_been_slow_it_waits_longer_for_them(coordinator, monkeypatch):
    async def slow_health():
        await asyncio.sleep(0.3)
        return json_response({})

    async def slow_answer(_):
        await asyncio.sleep(1.5)
        return json_response("ok")

    monkeypatch.setattr("tollgate.api.client.PROBE_SECONDS", 0.2)
    urls = [await coordinator(slow_answer, health=slow_health) for _ in range(2)]
    async with Client(urls, "t", patience=10) as client:
        assert await client.get("/v1/status") == "ok"


async def test_out_of_patience_it_gives_the_gates_reason_before_a_refused_connection(coordinator):
    async with Client(
        [await coordinator((503, {"error": "no quorum"})), reserve_url()], "t", patience=0
    ) as client:
        with pytest.raises(Unavailable, match="no quorum"):
            await client.get("/v1/status")


async def test_a_server_that_is_no_coordinator_is_named(coordinator):
    async def page(request):
        return web.Response(text="<html>")

    async with Client([await coordinator(page)], "t") as client:
        with pytest.raises(TollgateError, match="is it a coordinator"):
            await client.get("/v1/status")


async def test_a_coordinator_that_answers_other_requests_is_not_left_for_a_late_probe(
    coordinator, monkeypatch
):
    probed, seen = asyncio.Queue(), []

    async def health():
        probed.put_nowait(None)
        await asyncio.Event().wait()

    async def answer(request):
        for _ in range(2 * (request.method == "POST")):
            await probed.get()
        return json_response("ok")

    monkeypatch.setattr("tollgate.api.client.PROBE_SECONDS", 0.2)
    async with Client([await coordinator(answer, health=health)], "t") as client:
        late = asyncio.create_task(client.request("POST", "/v1/changes", on_attempt=seen.append))
        while not seen:
            await client.get("/v1/status")
        late.cancel()
    assert seen[0].status == 200


async def test_a_burst_is_sent_so_many_at_a_time_and_all_of_it_is_answered(coordinator):
    under_way, counts, is_full = set(), [], asyncio.Event()

    async def answer_once_full(request):
        under_way.add(id(request))
        counts.append(len(under_way))
        if len(under_way) == MOST_REQUESTS:
            is_full.set()
        await is_full.wait()
        await asyncio.sleep(0.01)
        under_way.remove(id(request))
        return json_response({})

    async with Client([await coordinator(answer_once_full)], "secret", patience=0) as client:
        await asyncio.gather(*(client.call("POST", "/v1/changes") for _ in range(MOST_REQUESTS + 200)))
    assert (len(counts), max(counts)) == (MOST_REQUESTS + 200, MOST_REQUESTS)


def busy(status=503, body=None):
    async def answer(_):
        return web.json_response(body or {"error": "busy"}, status=status, headers={"Retry-After": "7"})

    return answer


@pytest.fixture
def rests(monkeypatch):
    """The client's sleeps, which pass at once on its own clock."""
    rests, sleep = [], asyncio.sleep

    async def note(seconds):
        rests.append(seconds)
        await sleep(0)

    monkeypatch.setattr(client_module, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": note}))
    monkeypatch.setattr(client_module, "time", SimpleNamespace(monotonic=lambda: sum(rests)))
    monkeypatch.setattr(client_module, "SUSPECT_SECONDS", 1000)
    return rests


async def test_a_busy_gate_is_left_alone_for_as_long_as_it_asks_at_no_cost_in_patience(coordinator, rests):
    async with Client(
        [await coordinator(busy(), busy(), busy(), (201, {"id": 1}))], "t", patience=1
    ) as client:
        assert await client.call("POST", "/v1/changes", {}) == {"id": 1}
    assert len(set(rests)) == 3 and all(7 <= each <= 14 for each in rests)


@pytest.mark.parametrize(
    ("answer", "patience", "least", "most"),
    [(busy(), 1, 600, 614), (busy(), 0, 0, 0), (busy(429, ["a proxy's"]), 20, 20, 35)],
)
async def test_the_wait_for_a_turn_has_an_end(coordinator, rests, answer, patience, least, most):
    async with Client([await coordinator(answer)], "t", patience=patience) as client:
        with pytest.raises(Unavailable):
            await client.call("POST", "/v1/changes", {})
    assert least <= sum(rests) <= most
