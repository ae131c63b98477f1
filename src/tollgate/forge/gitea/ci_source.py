"""A CI's reports, as Gitea's commit statuses have them."""

import re

import msgspec
from msgspec import Struct, field
from yarl import URL

from tollgate.base.config import Ci, Gitea
from tollgate.forge.ci_reports import CheckResult, state_of
from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.interface import ForgeRefused

ACTIONS = "gitea-actions"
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
    creator: wire.User | None = None


class _Delivery(_Report, kw_only=True):
    sha: str = ""
    state: str = ""
    sender: wire.User | None = None


class _Run(Struct):
    id: int
    head_sha: str
    status: str


class _Runs(Struct):
    workflow_runs: list[_Run] | None = None


class GiteaSource:
    poll_gap_seconds = 0.02
    has_spare_quota = True

    def __init__(self, api: GiteaApi, settings: Gitea, ci: Ci) -> None:
        self._api, self._site, self._ci = api, URL(settings.url).origin(), ci

    async def history(self, commit: str) -> list[CheckResult]:
        statuses = dict[int, _Status]()
        # The default order is by whole seconds, which could hide one between two pages.
        newest_first = f"{self._api.repo}/statuses/{commit}?sort=leastindex"
        async for status in self._api.paged(newest_first, list[_Status], list):
            statuses[status.id] = status
            if status.id == 1 and len(statuses) > 1:
                break
        return _without_reruns([self._result(each, each.creator) for _, each in sorted(statuses.items())])

    def in_webhook(self, body: bytes) -> tuple[str, CheckResult] | None:
        delivery = msgspec.json.decode(body, type=_Delivery)
        return (delivery.sha, self._result(delivery, delivery.sender)) if delivery.context else None

    async def cancel(self, commit: str) -> None:
        """The call came after release 1.27."""
        if str(self._ci.account).casefold() != ACTIONS:
            return
        if (self._api.version or (await self._api.get("/version", wire.Version)).version).startswith("1."):
            return
        runs = f"{self._api.repo}/actions/runs"
        for run in (await self._api.get(f"{runs}?head_sha={commit}", _Runs)).workflow_runs or ():
            if run.head_sha == commit and run.status != "completed":
                try:
                    await self._api.send("POST", f"{runs}/{run.id}/cancel")
                except ForgeRefused as error:
                    # It has just ended.
                    if error.code != 409:
                        raise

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
        state = state_of(said, error_is_failure=self._ci.error_is_failure)
        return CheckResult(
            name=report.context, state=state, url=url, said=said, by=by, run=job[1] if job else ""
        )


def _without_reruns(history: list[CheckResult]) -> list[CheckResult]:
    """Once a job that did not pass has been run again, no later pass in its workflow run counts."""
    unpassed, rerun, results = set[tuple[str, str]](), set[str](), []
    for each in history:
        if each.by == ACTIONS and each.run:
            if (each.run, each.name) in unpassed:
                rerun.add(each.run)
            if each.rules_out_a_pass:
                unpassed.add((each.run, each.name))
        results.append(each.after_a_rerun() if each.run in rerun else each)
    return results
