"""A second run under one check's name loses the build, or pauses the gate if it comes too late for that."""

from unittest import mock

import pytest

from tollgate.ci.inbox import Inbox
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import CheckResult

ONE, TWO = "https://ci/1", "https://ci/2"


@pytest.mark.parametrize(
    ("first", "then", "ending"),
    [
        ("a", [("running", "b"), ("passed", "b")], "lost"),
        ("a", [("passed", "b")], "lost"),
        ("a", [("passed", None)], "lost"),
        ("a", [("failed", "b")], "failed"),
        ("a", [("running", "a"), ("passed", "a")], "passed"),
        (None, [("running", "a"), ("passed", "a")], "lost"),
        (None, [("running", None), ("passed", None)], "lost"),
    ],
)
async def test_a_rerun_with_the_same_link_hides_no_lost_failure(ci, first, then, ending):
    await ci.post(pushed := await ci.begin(), "running", url=ONE, run=first)
    for state, run in then:
        await ci.post(pushed, state, url=ONE, run=run)
    assert (await ci.ended(pushed)).state == ending


@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize(("state", "url"), [("passed", TWO), ("failed", ONE)])
async def test_a_second_ending_after_a_pass_pauses_the_gate_once(site, ci, failover, state, url):
    await ci.report(pushed := await ci.begin(), "passed", url=ONE)
    await site.verdict(1)
    if failover:
        await site.current.kill()
        await site.elect()
    for harmless in ("passed", "running", "error"):
        await ci.report(pushed, harmless, url=ONE)
    assert not site.current.leader.engine.state.pauses
    await ci.report(pushed, state, url=url, run=url[-1])
    await ci.report(pushed, "failed", url="https://ci/3")
    await site.approve(site.host.change("b"))
    await ci.report(second := await ci.next(pushed), "passed")
    await ci.ended(second)
    assert f"`test` passed build {pushed.build}, and then another run of it {state}" in await site.paused()
    assert (await site.change(2)).state == "queued"
    assert len(site.current.leader.engine.state.pauses) == 2, "one for each ending"
    await site.ask(lambda service: service.resume(every=True))
    assert await ci.finish(2) == ["merged"]


@pytest.mark.parametrize(("run", "pauses"), [("", 1), ("a listed run", 0)])
async def test_so_does_a_second_status_on_the_forge(site, ci, run, pauses):
    await ci.report(pushed := await ci.begin(), "passed", url=ONE)
    site.current.leader.pool.read_from(forge := mock.Mock(ForgeChecks))
    forge.on_unwatched(pushed.commit, CheckResult(name="test", state="passed", url=TWO, run=run))
    assert len(site.current.leader.engine.state.pauses) == pauses


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows a run that has not reported")
async def test_a_run_that_has_yet_to_report_keeps_its_change_from_landing(site, ci):
    await ci.report(pushed := await ci.begin(), "passed", url=ONE)
    await site.verdict(1)
    await ci.report(pushed, "failed", url=TWO)
    assert (await site.change(1)).state != "merged"


async def test_the_first_of_two_jobs_with_one_link_and_no_run_passes_nothing(ci):
    pushed = await ci.begin()
    for _job in range(2):
        await ci.post(pushed, "running", url=ONE)
    await ci.post(pushed, "passed", url=ONE)
    await ci.post(pushed, "failed", url=ONE)
    assert (await ci.ended(pushed)).state != "passed"


async def test_a_rerun_hides_no_failed_run_that_the_gate_never_heard_of(site, ci):
    pushed = await ci.begin()
    with mock.patch.object(Inbox, "report", side_effect=ConnectionError), pytest.raises(ConnectionError):
        await ci.report(pushed, "failed", url=ONE, run="first")
    await ci.post(pushed, "passed", url=TWO, run="rerun")
    assert (await ci.ended(pushed)).state != "passed"
