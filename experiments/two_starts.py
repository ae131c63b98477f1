"""Five rules for `pending`, `pending`, `success` with no link, each in a real leader against two CIs.

One CI has a job that starts twice. The other has two jobs of one name, and the second, which the change
breaks, has lost its runner. A rule must land the first CI's change, and not the second's.
"""

import asyncio
import contextlib
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.ci.conftest import *  # noqa: F403
from tollgate.ci.executor import CiExecutor
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import CheckResult
from tollgate.forge.gitea.ci_source import GiteaSource
from tollgate.runtime.tasks import race

# It stands for `ci.timeout_seconds`.
WAIT_SECONDS = 2
# The description of each status.
CIS = {
    "one job": ["queued", "started", "done"],
    "one job, same words": ["pending", "pending", "done"],
    "two jobs": ["started", "started", "done"],
    "two jobs, own words": ["linux started", "windows queued", "linux done"],
}


class Rules:
    """Each takes three statuses, and returns those that the gate is to judge."""

    def __init__(self) -> None:
        self._main_passed_at = None

    def at_once(self, statuses, is_of_main):
        return statuses[1:]

    def by_descriptions(self, statuses, is_of_main):
        return statuses[1:] if statuses[0].said != statuses[1].said else statuses

    def by_balance(self, statuses, is_of_main):
        """Each start needs an ending of its own."""
        starts = sum(each.state == "running" for each in statuses)
        return statuses[starts - 1 :] if 2 * starts <= len(statuses) else statuses[:1]

    def by_declaration(self, statuses, is_of_main):
        """The operator has truly said that main's one job starts twice. A change may then add a namesake."""
        return statuses[1:] if sum(each.state == "running" for each in statuses) == 2 else statuses

    def by_mains_habit(self, statuses, is_of_main):
        """No change can hang a job of main's own tree, so its silence is taken for proof of one job."""
        if is_of_main and not self._main_passed_at:
            self._main_passed_at = time.monotonic()
        is_learnt = self._main_passed_at and time.monotonic() > self._main_passed_at + WAIT_SECONDS
        return statuses[1:] if is_learnt else statuses[:1] if is_of_main else statuses


@pytest.mark.parametrize("kind", CIS)
@pytest.mark.parametrize(
    "rule", ["at_once", "by_descriptions", "by_balance", "by_declaration", "by_mains_habit"]
)
async def test_rule(site, ci, monkeypatch, rule, kind):
    statuses = [
        CheckResult(name="test", state=state, said=said, by="ci")
        for state, said in zip(("running", "running", "passed"), CIS[kind], strict=True)
    ]
    judge, run = getattr(Rules(), rule), CiExecutor.run
    source = mock.Mock(GiteaSource, poll_gap_seconds=0, has_spare_quota=True)
    source.history.side_effect = lambda commit, **_: judge(
        statuses, any((each.commit, each.kind) == (commit, "main") for each in ci.branches())
    )

    async def run_with_a_forge(executor):
        executor.read_from(checks := ForgeChecks(source, replace(site.config.ci, account="ci"), 0.1))
        await race(run(executor), checks.run())

    monkeypatch.setattr(CiExecutor, "run", run_with_a_forge)
    await site.elect()
    await site.approve(site.host.change("a"))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(site.verdict(1), 10 * WAIT_SECONDS)
    print(f"\n{rule}, {kind}: {(await site.change(1)).state}")
