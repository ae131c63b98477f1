"""The audit notices a record in which a CI's reports do not bear a verdict out."""

import pytest

from tollgate.audit.checks import audit
from tollgate.audit.evidence import Evidence
from tollgate.audit.shell import Git
from tollgate.core.losses import ci_losses


def breached(site, events) -> set[str]:
    main = site.host.main
    return {each.check for each in audit(Evidence(events, Git(site.host.path), main, main))[1].breaches}


@pytest.mark.parametrize(("report", "state"), [(0, "failed"), (0, "error"), (1, "running")])
async def test_a_pass_that_its_checks_do_not_show(site, ci, report, state):
    await ci.report(await ci.begin(), "running")
    await ci.finish(1)
    events = await site.events()
    [each for each in events if each["type"] == "check_reported"][report]["check"]["state"] = state
    assert breached(site, events) == {"shards"}


async def test_two_builds_with_one_commit(site, ci):
    await ci.report(first := await ci.begin(), "error")
    await ci.finish(1)
    events = await site.events()
    [each for each in events if each["type"] == "started"][-1]["ci"]["commit"] = first.commit
    assert breached(site, events) == {"shards"}


async def test_a_change_that_is_failed_after_too_few_losses(site, ci, monkeypatch):
    monkeypatch.setattr(ci_losses, "ROUNDS", 3)
    await site.elect()
    await site.approve(site.host.change("unrunnable"))
    async with ci.serving():
        await site.verdict(1)
    assert breached(site, await site.events()) == {"unbuildable"}
