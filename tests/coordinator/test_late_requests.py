"""A copy of a dated request undoes nothing, however late a proxy delivers it."""

import pytest
from aiohttp import web

from tollgate.api.client import Client
from tollgate.api.headers import SEEN_HEADER
from tollgate.base.config import Security
from tollgate.coordinator.service.late_requests import Undated
from tollgate.local.ports import reserve_url
from tollgate.runtime.lateness import number_in
from tollgate.runtime.net import json_errors, json_response, serve


async def test_no_attempt_at_an_approval_is_served_after_a_later_withdrawal(site):
    late, attempts, site.farm.held = (await site.elect()).leader.late_requests, [], True

    async def answer(request):
        attempts.append(number_in(request, SEEN_HEADER))
        late.require_timely(request.path, 0, attempts[-1])
        return json_response("served")

    (app := web.Application(middlewares=[json_errors])).router.add_post("/v1/changes", answer)
    async with serve(app, url := reserve_url(), Security()), Client([url], "", dates_requests=True) as client:
        assert await client.call("POST", "/v1/changes") == "served"
        change = await site.approve(site.host.change("A"))
        await site.ask(lambda service: service.withdraw(change.id))
        for seen in attempts:
            with pytest.raises(Undated):
                late.require_timely("/v1/changes", 0, seen)
        assert await client.call("POST", "/v1/changes") == "served"
