"""A copy of a request undoes no later order, however late a proxy delivers it."""

import pytest
from aiohttp import web

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, refusal, restore_into, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_cut_off import one_queued
from tollgate.api.client import Client
from tollgate.api.schemas import ApprovalRequest, RetryRequest
from tollgate.base.config import Security
from tollgate.base.errors import TollgateError, Unavailable, Undated
from tollgate.coordinator.service.late_requests import seen_in
from tollgate.coordinator.storage.archive import Archive, change_rows
from tollgate.core.state import State
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import json_errors, json_response, serve
from tollgate.runtime.tokens import Caller

RAW = Caller("", "admin", is_undated=True)


async def test_no_attempt_at_an_approval_is_served_after_a_later_withdrawal(site):
    late, attempts, site.farm.held = (await site.elect()).leader.late_requests, [], True

    async def answer(request):
        attempts.append(seen_in(request.headers))
        with late.serving(request.path, attempts[-1]):
            return json_response("served")

    (app := web.Application(middlewares=[json_errors])).router.add_post("/v1/changes", answer)
    async with serve(app, url := reserve_url(), Security()), Client([url], "", dates_requests=True) as client:
        assert await client.call("POST", "/v1/changes") == "served"
        change = await site.approve(site.host.change("A"))
        await site.ask(lambda service: service.withdraw(change.id))
        for seen in attempts:
            with pytest.raises(Undated), late.serving("/v1/changes", seen):
                pass
        assert await client.call("POST", "/v1/changes") == "served"


async def approve_raw(site, commit, key, **more):
    request = ApprovalRequest(commit=commit, key=key, **more)
    return (await site.ask(lambda service: service.approve(request, RAW, is_undated=True)))[0]


@pytest.mark.parametrize("seen", ["nan", "inf", "soon", ""])
def test_a_date_is_a_finite_number(seen):
    with pytest.raises(TollgateError, match="must be a number"):
        seen_in({"Tollgate-Seen": seen})


async def test_an_undated_approval_brings_back_no_withdrawn_commit(site):
    change = await one_queued(site)
    child = site.host.change("B", parent=change.commit)
    await site.ask(lambda service: service.withdraw(change.id))
    for commit in (change.commit, child):
        with pytest.raises(Undated, match="bring back change 1"):
            await approve_raw(site, commit, "late")
    assert (await approve_raw(site, change.commit, change.key)).id == change.id
    assert (await approve_raw(site, site.host.change("C"), "unrelated")).state == "queued"
    await site.approve(change.commit, "dated")
    assert (await approve_raw(site, child, "on a queued parent")).state == "queued"


async def test_a_withdrawal_is_still_known_once_it_is_archived(site):
    change = await one_queued(site)
    await site.ask(lambda service: service.withdraw(change.id))
    [ended] = await Archive(site.store, site.current.leader.engine.state).changes([change.id])
    await site.store.put(site.current.term, change_rows(ended))
    assert await Archive(site.store, State()).withdrawals({change.commit, "0" * 40}) == {change.commit: 1}


async def test_an_undated_retry_undoes_only_the_withdrawal_that_it_names(site):
    def retry(id, key):
        return site.ask(lambda service: service.retry(RetryRequest(changes=[id], key=key), RAW))

    await one_queued(site)
    await site.ask(lambda service: service.withdraw(1))
    assert (await retry(1, "first")).changes[0].id == 2
    await site.ask(lambda service: service.withdraw(2))
    with pytest.raises(Undated, match="bring back change 2"):
        await retry(1, "late")
    assert (await retry(1, "first")).changes[0].state == "withdrawn"
    assert (await retry(2, "named")).changes[0].state == "queued"


@pytest.mark.parametrize("options", [{}, {"every": True}])
async def test_an_undated_resume_ends_only_the_pause_that_it_names(site, options):
    await site.elect()
    await site.ask(lambda service: service.resume(RAW, **options))
    id = (await site.ask(lambda service: service.pause("a freeze", RAW))).pause_id
    with pytest.raises(Undated, match=f"pause {id}"):
        await site.ask(lambda service: service.resume(RAW, **options))
    assert not (await site.ask(lambda service: service.resume(RAW, id))).pauses


async def test_a_resume_that_names_no_pause_is_confirmed_only_once_the_origin_has_it(site):
    await site.elect()
    await site.ask(lambda service: service.pause("a freeze"))
    site.host.path.rename(site.folder / "away")
    await until(lambda: site.current.leader.engine.view.pauses.find("origin"))
    with pytest.raises(Unavailable):
        await site.current.service.resume()


async def test_an_undated_promotion_passes_no_other_and_no_pause(site):
    def promote(id, urgent=False):
        return site.ask(lambda service: service.promote(id, urgent=urgent, by=RAW))

    await one_queued(site)
    for name in "BC":
        await site.approve(site.host.change(name))
    for _ in range(2):
        await promote(2)
    with pytest.raises(Undated, match="pass change 2"):
        await promote(3)
    await site.ask(lambda service: service.pause("a freeze"))
    with pytest.raises(Undated, match="through pause"):
        await promote(2, urgent=True)


async def test_an_undated_request_ends_no_drain(site):
    await site.elect()
    for drained in (False, True):
        await site.ask(lambda service: service.drain("machine-1", drained=drained, by=RAW))  # noqa: B023
    with pytest.raises(Undated, match="end the drain"):
        await site.ask(lambda service: service.drain("machine-1", drained=False, by=RAW))


async def test_an_undated_take_over_replaces_nobody(site, other):
    await one_queued(site)
    await other.elect()
    await refusal(other)
    with pytest.raises(Undated):
        await other.current.service.take_over(RAW)


def date_for(leader, path):
    with pytest.raises(Undated) as refused, leader.leader.late_requests.serving(path, 0):
        pass
    return refused.value.facts["index"]


@pytest.mark.parametrize("arrives", ["before the store is compared", "once it has caught up"])
async def test_a_date_from_before_a_restore_is_older_than_every_order(site, arrives):
    await lead_until_caught_up(site)
    backup, site.farm.held = await take_backup(site), True
    for name in "ABC":
        change = await site.approve(site.host.change(name))
        await site.ask(lambda service: service.withdraw(change.id))  # noqa: B023
    last = int(date_for(site.current, "/v1/changes"))
    if arrives == "once it has caught up":
        leader = await catch_up_from(site, backup)
    else:
        await restore_into(site, backup, confirmed=False)
        leader = await site.elect()
        await refusal(site)
    late = leader.leader.late_requests
    for action in ("changes", "retries", "promote", "pause", "resume", "drain", "quarantine", "take-over"):
        for seen in range(last + 1):
            with pytest.raises(Undated), late.serving(f"/v1/{action}", seen):
                pass
        with late.serving(f"/v1/{action}", date_for(leader, f"/v1/{action}")):
            pass
