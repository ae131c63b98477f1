"""A CI's reports, as Gitea's commit statuses have them."""

import re

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace
from yarl import URL

from tollgate.base.config import Ci, Gitea
from tollgate.forge.ci_reports import CheckResult, state_of
from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.gitea.workflows import Workflows
from tollgate.forge.interface import ForgeRefused

ACTIONS = "gitea-actions"
UNTOLD = "no webhook of Gitea told this leader of its jobs"
REMEMBERED_RUNS = 50_000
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


class _Run(Struct):
    id: int
    head_sha: str
    status: str
    conclusion: str = ""
    html_url: str = ""

    def wrote(self, result: CheckResult) -> bool:
        return bool(result.run) and self.html_url.endswith(result.run)


class _Job(Struct):
    name: str
    run_id: int
    head_sha: str
    html_url: str
    conclusion: str = ""


class _Delivery(_Report, kw_only=True):
    sha: str = ""
    state: str = ""
    sender: wire.User | None = None
    workflow_job: _Job | None = None


class _Jobs(Struct):
    jobs: list[_Job] | None = None


class _Runs(Struct):
    workflow_runs: list[_Run] | None = None


class GiteaSource:
    poll_gap_seconds = 0.02
    has_spare_quota = True

    def __init__(self, api: GiteaApi, settings: Gitea, ci: Ci) -> None:
        self._api, self._site, self._ci = api, URL(settings.url).origin(), ci
        self._announced: dict[int, _Run] = {}
        self._workflows = Workflows(api)

    async def history(self, commit: str) -> list[CheckResult]:
        statuses = dict[int, _Status]()
        # The default order is by whole seconds, which could hide one between two pages.
        newest_first = f"{self._api.repo}/statuses/{commit}?sort=leastindex"
        async for status in self._api.paged(newest_first, list[_Status], list):
            statuses[status.id] = status
            if status.id == 1 and len(statuses) > 1:
                break
        history = _without_reruns([self._result(each, each.creator) for _, each in sorted(statuses.items())])
        passed = {each.name: each for each in history if (each.by, each.state) == (ACTIONS, "passed")}
        if str(self._ci.account).casefold() != ACTIONS or passed.keys().isdisjoint(self._ci.checks):
            return history
        # Jobs may share a name, and Gitea writes no status that repeats that name's last state. So only the
        # list of jobs shows which have yet to pass.
        if (runs := await self._runs_of(commit)) is None:
            # Webhooks tell of runs too, but one may be lost. So the commit must leave room for no other.
            runs = [run for run in self._announced.values() if run.head_sha == commit]
            writers = await self._workflows.writers(commit, passed.keys() & self._ci.checks)
            history = [_of_one_workflow(each, writers.get(each.name, [])) for each in history]
        waiting = await self._with_unpassed_jobs(runs, history)
        kept = [
            each
            if each.state != "passed" or any(run.wrote(each) for run in runs)
            else replace(each, doubt=UNTOLD)
            for each in history
            if not (each.state == "running" and each.name in passed and any(run.wrote(each) for run in runs))
        ]
        return kept + [replace(passed[name], state="running") for name in passed.keys() & waiting]

    async def _with_unpassed_jobs(self, runs: list[_Run], history: list[CheckResult]) -> set[str]:
        """The names under which such jobs report. A run with no status of a job may use any that fits."""
        names = set[str]()
        for run in runs:
            if run.conclusion == "success":
                continue
            path = f"{self._api.repo}/actions/runs/{run.id}/jobs"
            async for job in self._api.paged(path, _Jobs, lambda page: page.jobs or []):
                if job.conclusion != "success":
                    fitting = [
                        each for each in history if each.name.rpartition(" (")[0].endswith(f" / {job.name}")
                    ]
                    own = [*filter(run.wrote, fitting)]
                    names.update(each.name for each in own or fitting)
        return names

    async def _runs_of(self, commit: str) -> list[_Run] | None:
        """None unless the gate's account may list them, which on release 1.25 takes an owner."""
        path = f"{self._api.repo}/actions/runs?head_sha={commit}"
        runs = self._api.paged(path, _Runs, lambda page: page.workflow_runs or [])
        try:
            return [run async for run in runs if run.head_sha == commit]
        except ForgeRefused as error:
            await self._api.confirm(error, 403)
            return None

    def in_webhook(self, body: bytes) -> tuple[str, CheckResult] | None:
        delivery = msgspec.json.decode(body, type=_Delivery)
        # There is no `workflow_run` event for a workflow that main lacks.
        if job := delivery.workflow_job:
            page = job.html_url.rpartition("/jobs/")[0]
            self._announced[job.run_id] = _Run(job.run_id, job.head_sha, "", html_url=page)
            if len(self._announced) > REMEMBERED_RUNS:
                del self._announced[next(iter(self._announced))]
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


def _of_one_workflow(result: CheckResult, files: list[str]) -> CheckResult:
    why = f"{' and '.join(files)} can each write this status, so give each workflow its own name"
    return result.as_no_pass(why) if len(files) > 1 else result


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
