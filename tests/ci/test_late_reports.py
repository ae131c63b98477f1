"""A failure that the CI reports after a pass keeps that build from landing, and pauses the gate."""

import asyncio
import math
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, take_backup
from tests.coordinator.rig import until
from tests.coordinator.test_identity import take_over, until_refused
from tollgate.ci import late_reports
from tollgate.coordinator.leadership import pool_reports
from tollgate.core.ci_runs import CI_MACHINE
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import CheckResult
from tollgate.forge.gitea.ci_source import GiteaSource
from tollgate.forge.interface import ForgeError
from tollgate.packs.publish.added_content import AddedContent
from tollgate.runtime.tasks import race


async def lands_by_another_build(site, ci, pushed):
    await site.ask(lambda service: service.resume(every=True))
    return await ci.finish(1) == ["merged"] and (await site.change(1)).build != pushed.build


async def test_a_late_failure_calls_off_a_landing_that_is_not_yet_pushed(site, ci, monkeypatch):
    asking, go_on = asyncio.Event(), asyncio.Event()

    async def slowly(*_):
        asking.set()
        await go_on.wait()

    monkeypatch.setattr(AddedContent, "first_unconfirmed", slowly)
    await ci.report(pushed := await ci.begin(), "passed")
    await asking.wait()
    await ci.report(pushed, "failed", run="2")
    go_on.set()
    assert await lands_by_another_build(site, ci, pushed)


@pytest.mark.parametrize("late", ["failed", "passed", "running", "error"])
async def test_a_resume_lands_no_build_that_has_had_a_second_run(site, ci, late):
    pushed = await ci.begin()
    await site.ask(lambda service: service.pause("for lunch"))
    await ci.report(pushed, "passed")
    await ci.post(pushed, late, run="2")
    await site.current.kill()
    await site.elect()
    assert await lands_by_another_build(site, ci, pushed)


async def test_a_failure_during_a_push_that_is_then_refused_is_not_forgotten(site, ci, tmp_path):
    pushed, began, go_on = await ci.begin(), tmp_path / "began", tmp_path / "go on"
    wait = f"touch {began}; until [ -e '{go_on}' ]; do sleep 0.02; done; exit 1"
    hook = site.host.hook("pre-receive", f"if grep -q ' refs/heads/main'; then {wait}; fi")
    await ci.report(pushed, "passed")
    await until(began.exists)
    await ci.report(pushed, "failed", run="2")
    go_on.touch()
    await until(lambda: not site.current.leader.engine.state.landing)
    hook.unlink()
    assert await lands_by_another_build(site, ci, pushed)


async def test_a_late_failure_pauses_after_archiving_and_a_failover(site, ci):
    await ci.report(pushed := await ci.begin(), "passed")
    await site.verdict(1)
    await site.current.leader._snapshots.save()
    await site.current.kill()
    state = (await site.elect()).leader.engine.state
    assert pushed.build not in state.builds
    await ci.report(pushed, "failed", run="2")
    assert state.pauses


@pytest.mark.parametrize("store", ["from before the build", "from amid the build", "new"])
async def test_a_late_failure_pauses_after_a_restore_or_a_take_over(site, ci, store):
    await site.elect()
    await site.paused()
    backup = "before" in store and await take_backup(site)
    await site.approve(site.host.change("a"))
    pushed = await ci.next()
    backup = backup or await take_backup(site)
    await ci.report(pushed, "passed")
    await site.verdict(1)
    if store == "new":
        await site.current.kill()
        await site.use_store(site.folder / "new.sqlite")
        await site.elect()
        await until_refused(site)
        await take_over(site)
    else:
        await catch_up_from(site, backup)
    await ci.report(pushed, "passed")
    state = site.current.leader.engine.state
    assert all(each.by != CI_MACHINE for each in state.pauses)
    await ci.report(pushed, "failed", run="2")
    assert any("another run of it failed" in each.detail for each in state.pauses)


async def test_so_it_does_if_its_build_was_waiting_at_the_backup(site, ci):
    first = await ci.begin(max_builds=1)
    await site.approve(site.host.change("b"))
    await until(lambda: site.current.leader.pool._queued)
    backup = await take_backup(site)
    await ci.report(first, "passed")
    await ci.report(pushed := await ci.next(first), "passed")
    await site.verdict(2)
    await catch_up_from(site, backup)
    await ci.report(pushed, "failed", run="2")
    assert any("another run of it failed" in each.detail for each in site.current.leader.engine.state.pauses)


@pytest.mark.parametrize("most", [1, 2])
async def test_ending_the_pause_over_one_late_report_hides_no_other(site, ci, monkeypatch, most):
    monkeypatch.setattr(pool_reports, "MOST_CI_PAUSES", most)
    await ci.report(pushed := await ci.begin(), "passed")
    await site.verdict(1)
    await ci.report(pushed, "passed", run="by hand")
    state = site.current.leader.engine.state
    [harmless] = state.pauses
    for _ in range(2):
        await ci.report(pushed, "failed", run="3")
    assert (len(state.pauses), len(await site.events("paused"))) == (most, 2)
    await site.ask(lambda service: service.resume(pause=harmless.id))
    assert "another run of it failed" in await site.paused()
    await site.check()


@pytest.fixture
async def forge(site, ci):
    """It sends no webhooks."""
    await ci.begin()
    source = mock.Mock(GiteaSource, poll_gap_seconds=0, has_spare_quota=True)
    source.history.return_value = []
    site.current.leader.pool.read_from(ForgeChecks(source, replace(site.config.ci, account="ci"), 0.02))
    return source


def status(state):
    return CheckResult(name="test", state=state, by="ci")


@pytest.mark.parametrize(("late", "pauses"), [("failed", 1), ("running", 0)])
async def test_a_landing_waits_until_the_forge_has_been_read_again(
    site, ci, forge, monkeypatch, late, pauses
):
    monkeypatch.setattr(late_reports, "RETRY_SECONDS", 0.02)
    await site.ask(lambda service: service.pause("for lunch"))
    await ci.report(pushed := await ci.next(), "passed")
    assert (await ci.ended(pushed)).state == "passed"
    forge.history.side_effect, calls = ForgeError("it is down"), forge.history.call_count
    await site.ask(lambda service: service.resume())
    await until(lambda: forge.history.call_count > calls + 1)
    forge.history.side_effect, forge.history.return_value = None, [status(late)]
    state = site.current.leader.engine.state
    await until(lambda: state.candidates[state.builds[pushed.build].candidate].void)
    assert len(state.pauses) == pauses
    assert site.host.main == site.host.first


async def test_a_late_failure_that_may_be_of_any_run_counts_only_once_it_is_read(site, ci, forge):
    await ci.report(pushed := await ci.next(), "passed")
    await site.verdict(1)
    leader = site.current.leader
    leader.pool.late.heard(pushed.commit, replace(status("failed"), doubt="of any run"))
    assert not leader.engine.state.pauses
    forge.history.return_value = [status("failed")]
    await race(leader.pool.late.run(), until(lambda: leader.engine.state.pauses))


async def test_a_failure_on_the_forge_after_the_landing_is_found_with_no_webhook(site, ci, forge):
    await ci.report(await ci.next(), "passed")
    await site.verdict(1)
    forge.history.return_value, leader = [status("failed")], site.current.leader
    await race(leader.pool.late.run(), until(lambda: leader.engine.state.pauses))
    assert "another run of it failed" in await site.paused()


async def test_a_build_whose_results_can_never_be_read_is_lost_with_no_blame(site, ci, forge, monkeypatch):
    monkeypatch.setattr("tollgate.ci.tracker.RETRY_SECONDS", 0.02)
    forge.history.side_effect = ForgeError("it refuses this commit")
    await ci.report(pushed := await ci.next(), "passed")
    tracked = site.current.leader.pool._tracker.builds[pushed.build]
    await until(lambda: max(tracked.pushed_at, tracked.unreadable_at) < math.inf)
    site.current.leader.engine.now._offset += site.config.ci.timeout_seconds + 1
    assert "can't be read: it refuses this commit" in (await ci.ended(pushed)).note
    assert not site.current.leader.engine.state.builds[pushed.build].aborted_on
