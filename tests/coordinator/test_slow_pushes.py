"""A client waits for an order that is behind a slow push to main, but not for one that the host refuses."""

import asyncio

import pytest
from aiohttp import web

from tests.coordinator.rig import until
from tollgate.api.client import Client
from tollgate.base.config import Security
from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing import outbox
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import json_response, serve


@pytest.fixture(params=["drain", "withdraw"])
def order(request):
    if request.param == "withdraw":
        return lambda service: service.withdraw(2)
    return lambda service: service.drain("machine-1", drained=True)


@pytest.fixture
async def client(site, monkeypatch, order):
    """Its patience is shorter than one attempt at the order."""

    async def drain(_):
        try:
            return json_response(await order(site.current.service))
        except Unavailable as doubt:
            return json_response({"error": str(doubt), **doubt.facts}, doubt.status)

    await site.elect()
    await site.ask(lambda service: service.changes())
    monkeypatch.setattr(outbox, "ENDING_SECONDS", 0.2)
    monkeypatch.setattr("tollgate.coordinator.service.guard.CONFIRM_SECONDS", 60)
    (app := web.Application()).router.add_put("/drain", drain)
    async with serve(app, url := reserve_url(), Security()), Client([url], "", patience=0) as client:
        yield client


async def test_an_order_outlasts_a_slow_landing(site, client, order):
    held, replies = site.folder / "held", []
    site.host.hook(
        "pre-receive",
        f"grep -q ' refs/heads/main$' || exit 0\ntouch '{held}'\nwhile [ -e '{held}' ]; do sleep 0.1; done",
    )
    await site.approve(site.host.change("A"))
    await until(held.exists)
    site.farm.held = True
    await site.approve(site.host.change("B"))
    asking = asyncio.create_task(client.request("PUT", "/drain", on_attempt=replies.append))
    site.unanswered.append(asking)
    await until(lambda: asking.done() or len(replies) > 2)
    gave_up = asking.done()
    held.unlink()
    assert not gave_up
    await site.ask(order)


async def test_but_not_a_host_that_refuses_it(site, client):
    site.farm.held = True
    for name in "AB":
        await site.approve(site.host.change(name))
    site.host.hook("pre-receive", "exit 1")
    with pytest.raises(Unavailable):
        await client.request("PUT", "/drain")
