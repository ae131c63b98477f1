"""Two `pending` with no link are one job's or two jobs'. Only a build that lasts its timeout tells which."""

from unittest import mock

import pytest
from msgspec.structs import replace

from tests.coordinator.rig import until
from tollgate.ci import follower
from tollgate.ci.executor import CiExecutor
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import TWO_STARTS, CheckResult
from tollgate.forge.gitea.ci_source import GiteaSource
from tollgate.runtime.tasks import race

ONE_JOB = "running running passed"


@pytest.fixture
def statuses(site, ci, monkeypatch):
    """By commit, or under `None` for any other, what each leader reads on the forge."""
    statuses, run = {None: ONE_JOB}, CiExecutor.run
    source = mock.Mock(GiteaSource, poll_gap_seconds=0, has_spare_quota=True)
    source.history.side_effect = lambda commit, **_: [
        CheckResult(name="test", state=each, by="ci") for each in statuses.get(commit, statuses[None]).split()
    ]

    async def run_with_a_forge(executor):
        executor.read_from(checks := ForgeChecks(source, replace(site.config.ci, account="ci"), 0.02))
        await race(run(executor), checks.run())

    monkeypatch.setattr(CiExecutor, "run", run_with_a_forge)
    monkeypatch.setattr(follower, "DOUBT_SECONDS", 0)
    return statuses


async def held(site):
    """The build that waits for a second ending, once the status tells of it."""
    pool = site.current.leader.pool
    await until(lambda: any(TWO_STARTS in each for each in pool.notices))
    return next(each.build for each in pool._follower.builds.values() if each.awaits_second_ending)


def outlast_the_timeout(site):
    site.current.leader.engine.now._offset += site.config.ci.timeout_seconds + 1


async def land_after_the_timeout(site):
    await site.elect()
    await site.approve(site.host.change("a"))
    await held(site)
    assert site.host.main == site.host.first
    outlast_the_timeout(site)
    assert (await site.verdict(1)).state == "merged"


async def test_a_job_with_two_pendings_and_no_link_waits_only_once(site, statuses):
    await land_after_the_timeout(site)
    await site.approve(site.host.change("b"))
    assert (await site.verdict(2)).state == "merged"
    await site.current.kill()
    await site.elect()
    outlast_the_timeout(site)
    await site.approve(site.host.change("c"))
    assert (await site.verdict(3)).state == "merged"


@pytest.mark.parametrize(("second", "ending"), [("failed", "failed"), ("passed", "lost")])
async def test_the_first_of_two_jobs_with_no_link_lands_nothing(site, statuses, second, ending):
    await site.elect()
    await site.approve(site.host.change("a"))
    build = await held(site)
    statuses[build.ci.commit] = f"{ONE_JOB} {second}"
    await until(lambda: not build.live)
    assert (build.state, site.host.main) == (ending, site.host.first)


async def test_a_namesake_that_is_added_later_pauses_the_gate_and_is_waited_for(site, statuses):
    await land_after_the_timeout(site)
    await site.approve(site.host.change("b"))
    build = site.current.leader.engine.state.builds[(await site.verdict(2)).build]
    statuses[build.ci.commit] = f"{ONE_JOB} passed"
    await until(lambda: site.current.leader.engine.state.pauses)
    assert "another run of it passed" in await site.paused()
    await site.ask(lambda service: service.resume(every=True))
    await site.approve(site.host.change("c"))
    await held(site)


async def test_a_pending_that_was_sent_twice_by_chance_holds_no_build(site, ci, statuses):
    statuses[None] = "running"
    statuses |= {(await ci.begin()).commit: ONE_JOB, None: "running passed"}
    assert (await site.verdict(1)).state == "merged"
