"""Tries on a team's own CI."""

import pytest

from tests.coordinator.test_tries import ask, reaches, result
from tollgate.base.errors import Conflict


async def test_they_are_off_until_the_operator_turns_them_on(site, ci):
    await site.elect()
    with pytest.raises(Conflict, match=r"`enabled = true` under \[tries\]"):
        await ask(site, site.host.change("a"))
    assert "try" not in {each.kind for each in ci.branches()}


@pytest.mark.parametrize("selects_tests", [False, True])
async def test_one_has_a_branch_of_its_own_kind_and_no_late_report_on_it_pauses(site, ci, selects_tests):
    site.configure("tries", enabled=True)
    site.configure("ci", selects_tests=selects_tests)
    await site.elect()
    good = await ask(site, site.host.change("a"))
    await ci.report(first := await ci.next(kind="try"), "passed")
    assert (await result(site, good.id)).state == "passed"
    await ci.report(first, "failed", run="2")
    bad = await ask(site, site.host.change("b"))
    await ci.report(await ci.next(first, kind="try"), "failed", tests=["test_b"])
    assert (await result(site, bad.id)).tests == ["test_b"]
    assert await site.paused() is None
    await ci.finish()


async def test_one_gives_way_to_the_queue_and_outlasts_its_leader(site, ci):
    site.configure("tries", enabled=True)
    site.configure("ci", max_builds=1)
    leader = await site.elect()
    await ci.finish((await site.approve(site.host.change("first"))).id)
    tried = await ask(site, site.host.change("a"))
    first = await ci.next(kind="try")
    change = await site.approve(site.host.change("b"))
    await ci.report(await ci.next(first), "passed")
    assert (await site.verdict(change.id)).state == "merged"
    again = await ci.next(first, kind="try")
    await reaches(site, tried.id, "running")
    await leader.kill()
    await site.elect()
    async with ci.serving():
        assert (await result(site, tried.id)).build.id == again.build
    await ci.finish()
