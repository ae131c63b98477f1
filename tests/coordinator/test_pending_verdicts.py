"""A verdict that is not yet confirmed is safe from failovers and restores, and so is its end."""

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, lead_until_caught_up, resume, take_backup
from tests.coordinator.rig import FakePool, until
from tests.coordinator.test_appeals import overturned, returns_and_lands, stays_out, withdraw
from tests.coordinator.test_outbox import REFUSE_FENCE
from tests.coordinator.test_webhooks import hook  # noqa: F401
from tests.git.rig import FENCE
from tollgate.base.config import Job
from tollgate.base.errors import Conflict, Unavailable
from tollgate.coordinator.landing import outbox
from tollgate.core.appeals import proofs
from tollgate.core.gate import Gate


@pytest.fixture(autouse=True)
def large_pool(monkeypatch):
    monkeypatch.setattr(FakePool, "live", 60)
    # How many controls an outage strikes here is a race, and after two the proof would rest for minutes.
    monkeypatch.setattr(proofs, "REST_PER_ROUND", 0)


async def fails_early(site):
    """It has no pull request. No more controls end until the test lets them."""
    await site.verdict((await site.approve(site.host.change("first"))).id)
    state = site.current.leader.engine.state
    await until(lambda: not state.live_builds)
    site.farm.held, site.farm.controls_left = True, 3
    failed, behind = [await site.approve(site.host.change(name)) for name in ("broken", "behind")]
    site.farm.held = False
    assert (await site.verdict(behind.id)).state == "merged"
    failed = await site.change(failed.id)
    assert failed.confirmation == "pending"
    return failed


async def proof_goes_on(site, *, is_mended):
    """If it was an outage, the controls that were held have met it."""
    state = site.current.leader.engine.state
    if is_mended:
        await until(lambda: any(each.job_kind == "main" for each in state.live()))
        site.farm.struck = {each.id for each in state.live() if each.job_kind == "main"}
    site.farm.controls_left, site.farm.is_mended = None, is_mended


async def confirmed(site, failed):
    await proof_goes_on(site, is_mended=False)
    await until(lambda: site.current.leader.engine.state.changes[failed.id].upheld_by)


async def backup_and_verdict(site, backup_is):
    await lead_until_caught_up(site)
    backup = await take_backup(site, "early")
    failed = await fails_early(site)
    return await take_backup(site) if backup_is == "newer" else backup, failed


@pytest.mark.parametrize("backup_is", ["older than the verdict", "newer"])
@pytest.mark.parametrize("ending", ["confirmed", "returns", "withdrawn"])
async def test_its_proof_goes_on_after_a_restore(site, backup_is, ending):
    backup, failed = await backup_and_verdict(site, backup_is)
    if ending == "withdrawn":
        await withdraw(site, failed.id)
    site.host.forget_branches()
    engine = (await catch_up_from(site, backup)).leader.engine
    # A real pool finds that no worker has these.
    for build in [each for each in engine.state.live() if each.is_kept or each.is_of_appeal]:
        engine.submit(Gate.build_lost, build.id, "its worker went away", None)
    await resume(site)
    assert (await site.change(failed.id)).confirmation == "pending"
    await proof_goes_on(site, is_mended=ending != "confirmed")
    if ending == "confirmed":
        await confirmed(site, failed)
        await site.check()
    elif ending == "returns":
        await returns_and_lands(site, failed)
    else:
        assert "withdrawn" in await stays_out(site, failed)


@pytest.mark.parametrize("backup_is", ["older than the verdict", "newer"])
async def test_a_restore_keeps_a_confirmation(site, backup_is):
    backup, failed = await backup_and_verdict(site, backup_is)
    await confirmed(site, failed)
    with pytest.raises(Conflict, match="already ended"):
        await withdraw(site, failed.id)
    site.farm.controls_left = 0
    await catch_up_from(site, backup)
    restored = await site.change(failed.id)
    assert (restored.confirmation, len(restored.upheld_by), restored.may_return) == ("confirmed", 4, False)


async def test_a_withdrawal_is_refused_as_needless_only_once_the_origin_has_the_confirmation(
    site, monkeypatch
):
    monkeypatch.setattr(outbox, "ENDING_SECONDS", 0.3)
    leader = await site.elect()
    failed = await fails_early(site)
    site.host.hook("pre-receive", REFUSE_FENCE)
    await confirmed(site, failed)
    with pytest.raises(Unavailable, match="has yet to take the confirmation"):
        await leader.service.withdraw(failed.id)


async def test_a_new_leader_takes_a_confirmation_to_the_origin_that_the_last_did_not(site):
    leader = await site.elect()
    failed = await fails_early(site)
    # The end of its search for a partner would write its ending again too.
    await until(lambda: leader.leader.engine.state.changes[failed.id].searched)
    trap = leader.trap("after store upheld")
    await proof_goes_on(site, is_mended=False)
    await until(lambda: trap.sprung)
    assert "upheld_by" not in site.host.git("log", FENCE)
    await site.elect()
    await until(lambda: "upheld_by" in site.host.git("log", FENCE))


@pytest.mark.parametrize("ending", ["confirmed", "overturned"])
async def test_webhooks_hear_of_the_verdict_and_of_its_end(site, hook, ending):  # noqa: F811
    receiver = hook(events=("failed", "confirmed", "overturned"))
    await site.elect()
    failed = await fails_early(site)
    await receiver.hears(f"failed {failed.id}")
    assert "not yet confirmed" in receiver.taken[0]["change"]["verdict"]
    await proof_goes_on(site, is_mended=ending == "overturned")
    await receiver.hears(f"failed {failed.id}", f"{ending} {failed.id}")
    assert receiver.taken[-1]["change"]["confirmation"] == ending


async def test_an_edit_of_the_jobs_returns_it_and_counts_as_no_wrong_verdict(site, hook):  # noqa: F811
    receiver = hook(events=("overturned",))
    await site.elect()
    failed = await fails_early(site)
    site.config = replace(site.config, jobs=(Job(command="another test"),))
    leader = await site.elect()
    await proof_goes_on(site, is_mended=False)
    lapsed = await overturned(site, failed)
    assert "could not be completed" in lapsed.verdict and not lapsed.overturned_by
    assert (await site.verdict(lapsed.retried_as)).confirmation == "confirmed"
    await receiver.hears(f"overturned {failed.id}")
    assert (await site.ask(lambda service: service.report(2, 10))).total.overturned == 0
    metrics = leader.leader._metrics.render({})
    assert b"tollgate_overturned_total 0.0" in metrics and b"tollgate_lapsed_total 1.0" in metrics
    await site.check()
