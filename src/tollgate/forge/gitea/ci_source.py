"""A CI's reports, as Gitea's commit statuses have them."""

import re
import time
from datetime import datetime

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace
from yarl import URL

from tollgate.base.config import Ci, Gitea
from tollgate.forge.ci_reports import JENKINS_RUN, CheckResult, state_of
from tollgate.forge.gitea import wire
from tollgate.forge.gitea.action_runs import ActionRuns, Job
from tollgate.forge.gitea.api import GiteaApi

ACTIONS = "gitea-actions"
# How long a `success` of Jenkins must stand, if it may be that of a checkout and Jenkins can't be asked.
SETTLING_SECONDS = 60.0
# Actions link to a job by a path with no host.
_RUN = re.compile(r"(/.+/actions/runs/\d+)/jobs/\d+")
# Actions report a cancelled job as `failure`, and older releases report a skipped one as `success`.
_TRUE_ENDINGS = {"cancel": "cancelled", "skip": "skipped"}


class _Report(Struct, kw_only=True):
    context: str = ""
    description: str = ""
    target_url: str = ""


class _Status(_Report, kw_only=True):
    # It counts from 1 on each commit.
    id: int
    state: str = field(name="status")
    created_at: datetime
    creator: wire.User | None = None


class _Delivery(_Report, kw_only=True):
    sha: str = ""
    state: str = ""
    sender: wire.User | None = None
    workflow_job: Job | None = None


class GiteaSource:
    poll_gap_seconds = 0.02
    has_spare_quota = True

    def __init__(self, api: GiteaApi, settings: Gitea, ci: Ci) -> None:
        self._api, self._site, self._ci = api, URL(settings.url).origin(), ci
        self._is_actions, self._runs = str(ci.account).casefold() == ACTIONS, ActionRuns(api)

    async def history(self, commit: str, *, is_last: bool = False) -> list[CheckResult]:
        statuses = dict[int, _Status]()
        # The default order is by whole seconds, which could hide one between two pages.
        newest_first = f"{self._api.repo}/statuses/{commit}?sort=leastindex"
        async for status in self._api.paged(newest_first, list[_Status], list):
            statuses[status.id] = status
            if status.id == 1 and len(statuses) > 1:
                break
        written = [each for _, each in sorted(statuses.items())]
        history = _without_reruns([self._result(each, each.creator) for each in written])
        if self._ci.jenkins_url and not self._is_actions:
            return history
        if not self._is_actions:
            now = self._api.clock.earliest(time.time())
            return _without_checkouts(history, [now - each.created_at.timestamp() for each in written])
        own = [each for each in history if each.by == ACTIONS and each.name in self._ci.checks]
        ended = {each.name for each in own if each.rules_out_a_pass}
        unsettled = [each for each in own if each.name not in ended]
        if not any(is_last or each.state == "passed" for each in unsettled):
            return history
        judged = await self._runs.judge(commit, unsettled, written[0].created_at.timestamp())
        return [each for each in history if each not in unsettled] + judged

    def in_webhook(self, body: bytes) -> tuple[str, CheckResult] | None:
        delivery = msgspec.json.decode(body, type=_Delivery)
        # There is no `workflow_run` event for a workflow that main lacks.
        if delivery.workflow_job:
            self._runs.announce(delivery.workflow_job)
        return (delivery.sha, self._result(delivery, delivery.sender)) if delivery.context else None

    async def cancel(self, commit: str) -> None:
        if self._is_actions:
            await self._runs.cancel(commit)

    def forget(self, commit: str) -> None:
        """Nothing is kept."""

    def _result(self, report: _Status | _Delivery, writer: wire.User | None) -> CheckResult:
        said, url, job = report.state, report.target_url, _RUN.fullmatch(report.target_url)
        # The API names no creator for Actions, nor for an account that has been deleted.
        by = writer.login if writer else ACTIONS if job else ""
        if by == ACTIONS and job:
            words = report.description.lower()
            said = next((ending for stem, ending in _TRUE_ENDINGS.items() if stem in words), said)
            url = f"{self._site}{url}"
        elif said == "warning" and JENKINS_RUN.fullmatch(url):
            # Jenkins calls a run with failed tests unstable.
            said = "failure"
        state = state_of(said, error_is_failure=self._ci.error_is_failure)
        return CheckResult(
            name=report.context, state=state, url=url, said=said, by=by, run=job[1] if job else ""
        )


def _without_checkouts(history: list[CheckResult], ages: list[float]) -> list[CheckResult]:
    """Jenkins's plugin posts the run's present result at each checkout, which a pipeline may have set.

    So a run's first status is never its ending. Its second is a checkout's if the first was posted before
    one, which nothing shows. See journal/bugs/185-jenkins-passes-at-checkout.md.
    """
    results: list[CheckResult] = []
    for each, age in zip(history, ages, strict=True):
        is_plugins = each.name.endswith("/pipeline/head") and JENKINS_RUN.fullmatch(each.url)
        earlier = sum(
            (other.name, other.url, other.by) == (each.name, each.url, each.by) for other in results
        )
        is_early = not earlier or (earlier == 1 and age < SETTLING_SECONDS)
        results.append(
            replace(each, state="running") if is_plugins and is_early and each.state == "passed" else each
        )
    return results


def _without_reruns(history: list[CheckResult]) -> list[CheckResult]:
    """Once a job that did not pass has been run again, no later pass in its workflow run counts."""
    unpassed, rerun, results = set[tuple[str, str]](), set[str](), []
    for each in history:
        if each.by == ACTIONS and each.run:
            if (each.run, each.name) in unpassed:
                rerun.add(each.run)
            if each.rules_out_a_pass:
                unpassed.add((each.run, each.name))
        results.append(each.as_no_pass("rerun") if each.run in rerun else each)
    return results
