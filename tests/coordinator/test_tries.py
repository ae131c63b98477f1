"""Tries through a leader, with real git and a real store."""

import asyncio

import pytest

from tests.coordinator.backups import catch_up_from, go_back_to_backup, resume, take_backup
from tests.coordinator.rig import PATIENCE_SECONDS, until
from tollgate.api.tries import TryRequest
from tollgate.audit.evidence import Ran
from tollgate.audit.findings import Findings
from tollgate.audit.sides import check_sides
from tollgate.base.errors import Conflict, NotFound


async def ask(site, commit, key=None):
    request = TryRequest(commit=commit, key=key or commit)
    return (await site.ask(lambda service: service.leader.service.tries.ask(request, "ann")))[0]


async def read(site, id):
    return await site.ask(lambda service: service.leader.service.tries.one(id))


async def reaches(site, id, *states):
    async with asyncio.timeout(PATIENCE_SECONDS):
        while (view := await read(site, id)).state not in states:
            await asyncio.sleep(0.02)
    return view


async def result(site, id):
    return await reaches(site, id, "passed", "failed", "cancelled", "lost")


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_a_try_has_the_tree_that_its_change_would_and_its_pass_spares_that_no_build(site, method):
    site.configure("repo", merge_method=method)
    await site.elect()
    first, commit = site.host.change("a"), site.host.change("b")
    await site.verdict((await site.approve(first)).id)
    refs = site.host.git("for-each-ref", "--points-at", commit)
    tried = await result(site, (await ask(site, commit)).id)
    assert (tried.state, tried.build.base) == ("passed", site.host.main)
    assert site.host.git("for-each-ref", "--points-at", commit) == refs
    change = await site.verdict((await site.approve(commit)).id)
    deciding = await site.ask(lambda service: service.build(change.build))
    assert (deciding.tree, deciding.attempt) == (tried.build.tree, 1)
    assert deciding.id != tried.build.id
    await site.check()


async def test_a_key_gives_the_same_try_after_a_failover(site):
    site.farm.held = True
    leader = await site.elect()
    first = await reaches(site, (await ask(site, commit := site.host.change("a"))).id, "running")
    await leader.kill()
    await site.elect()
    assert (await ask(site, commit)).id == first.id
    site.farm.held = False
    assert (await result(site, first.id)).build.id == first.build.id


async def test_tries_run_while_an_admin_has_paused_merging(site):
    await site.elect()
    await site.ask(lambda service: service.pause("a freeze"))
    assert (await result(site, (await ask(site, site.host.change("broken"))).id)).reason == "tests"


async def test_turning_tries_off_cancels_those_under_way(site):
    site.farm.held = True
    leader = await site.elect()
    first = await reaches(site, (await ask(site, site.host.change("a"))).id, "running")
    await leader.kill()
    site.configure("tries", enabled=False)
    await site.elect()
    assert (await read(site, first.id)).state == "cancelled"
    with pytest.raises(Conflict, match="turned tries off"):
        await ask(site, site.host.change("b"))


async def test_a_restore_keeps_the_backups_tries_and_uses_no_later_id_again(site):
    await site.elect()
    kept = await result(site, (await ask(site, site.host.change("a"))).id)
    await take_backup(site)
    await site.elect()
    later = await result(site, (await ask(site, site.host.change("b"))).id)
    await site.verdict((await site.approve(site.host.change("c"))).id)
    await go_back_to_backup(site)
    await resume(site)
    assert (await read(site, kept.id)).state == "passed"
    again = await result(site, (await ask(site, later.commit)).id)
    assert again.state == "passed" and again.id > later.build.id
    with pytest.raises(NotFound, match="restore"):
        await read(site, later.id)
    await site.check()


async def test_a_restore_runs_no_try_that_may_have_been_cancelled(site):
    site.farm.held = True
    await site.elect()
    tried = await reaches(site, (await ask(site, site.host.change("a"))).id, "running")
    await catch_up_from(site, await take_backup(site))
    after = await read(site, tried.id)
    assert after.state == "cancelled" and "restored" in after.note


async def test_the_audit_finds_a_decision_that_rests_on_a_try_and_a_try_that_was_not_confined(site):
    await site.elect()
    run = (await result(site, (await ask(site, commit := site.host.change("a"))).id)).build
    await site.verdict((await site.approve(commit)).id)
    await until(lambda: not site.farm.running)
    events = await site.events()

    def breaches(*ran):
        check_sides(events, ran, "default", findings := Findings())
        return len(findings.breaches)

    assert breaches(Ran("start", "w", 0, run.id, tree=run.tree, is_try=True)) == 0
    assert breaches(Ran("start", "w", 0, run.id, tree=run.tree)) == 1
    [intent] = (each for each in events if each["type"] == "landing_intended")
    intent["landing"]["steps"][0]["build"] = run.id
    assert breaches() == 1
