"""Bugs of returns and late orders that are still open. See docs/reference/known-issues.md."""

import pytest
from msgspec.structs import replace

from tests.coordinator.forge_rig import ADMIN, Team
from tests.coordinator.rig import until
from tests.coordinator.test_returns import fail_for_good, version
from tollgate.core import gate

pytestmark = [
    pytest.mark.usefixtures("quick_appeals"),
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md"),
]


async def test_a_change_whose_commit_was_purged_does_not_say_that_it_may_return(site, monkeypatch):
    team = await Team(site, monkeypatch, has_forge=False).start()
    failed = await team.fail_early(await team.approve(site.host.change("A")))
    await until(lambda: failed.id not in site.host.pins())
    await site.current.kill()
    site.host.delete_refs("refs/tollgate/branches/main/@failed")
    site.host.forget_branches()
    await team.start()
    await site.ask(lambda service: service.changes())
    assert not (await site.change(failed.id)).may_return


async def test_no_appeal_ends_because_many_others_are_open(site, monkeypatch):
    monkeypatch.setattr(gate, "THRESHOLDS", replace(gate.THRESHOLDS, most_appeals=1))
    team = await Team(site, monkeypatch).start()
    team.wants_early_verdicts = False
    pulls = [await team.propose(site.host.change(name)) for name in "AB"]
    changes = [team.state.change_of(each.head) for each in pulls]
    team.struck = {each.id for each in changes}
    site.configure("queue", confirm_first=True)
    await team.start()
    await team.decide(*changes)
    assert await team.settle() == {"A", "B"}


async def test_a_late_copy_of_a_pause_with_no_key_or_date_begins_no_second_one(site):
    await site.elect()
    undated = ADMIN._replace(is_undated=True)
    await site.ask(lambda service: service.pause("a freeze", undated))
    await site.ask(lambda service: service.resume(ADMIN))
    await site.ask(lambda service: service.pause("a freeze", undated))
    assert not site.current.leader.engine.state.pauses


async def test_a_retry_leaves_out_a_child_that_was_amended_by_id_after_it_failed(site, monkeypatch):
    team = await Team(site, monkeypatch).start()
    parent = await team.approve(version(team, "parent"))
    await fail_for_good(team, parent, await team.approve(version(team, "old", "both", on=parent.commit)))
    await team.decide(await team.approve(version(team, "both")))
    await team.retry(parent)
    assert "old" not in await team.settle()
