"""A CI's reports, as GitHub's check runs and commit statuses have them."""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.config import Ci
from tollgate.forge.ci_reports import CI_BRANCHES, CheckResult, state_of
from tollgate.forge.github import wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.limits import Need
from tollgate.forge.interface import ForgeRefused
from tollgate.runtime.tasks import both

ACTIONS = "github-actions[bot]"
OVERWRITABLE = (
    "an App can overwrite a failed check run, so report by commit statuses,"
    " or set ci.check_runs_are_final if each attempt gets a new check run"
)
NO_JOB = "any workflow can write a commit status, so name the job itself in ci.checks"
ANY_RUN = "a webhook does not say what began the run"


class _App(Struct):
    slug: str = ""


class _Suite(Struct):
    # A webhook may leave it out.
    id: int = -1


class _CheckRun(Struct):
    id: int
    name: str
    head_sha: str
    conclusion: str | None
    status: str = "in_progress"
    app: _App | None = None
    check_suite: _Suite | None = None
    html_url: str | None = None


class _Status(Struct):
    id: int = 0
    context: str = ""
    state: str = ""
    target_url: str | None = None
    creator: wire.Account | None = None


class _Delivery(_Status):
    sha: str = ""
    sender: wire.Account | None = None
    check_run: _CheckRun | None = None
    repository: wire.Named | None = None


class _WorkflowRun(Struct):
    id: int
    status: str | None
    event: str
    head_branch: str | None
    check_suite_id: int = 0
    # If GitHub left it out, no pass would count.
    run_attempt: int = 0

    @property
    def is_the_gates(self) -> bool:
        """Anyone may start another on that commit, where the workflow may do less."""
        return self.event == "push" and (self.head_branch or "").startswith(CI_BRANCHES)


class GitHubSource:
    # A reading takes two calls, and GitHub allows 900 a minute.
    poll_gap_seconds = 0.5

    def __init__(self, api: GitHubApi, ci: Ci) -> None:
        self._api, self._ci = api, ci
        self._is_actions = ACTIONS in (account := str(ci.account).casefold(), f"{account}[bot]")

    @property
    def has_spare_quota(self) -> bool:
        return self._api.limits.has_room("core", Need.MINOR)

    async def problems(self) -> list[str]:
        if not self._is_actions or (await self._api.permissions()).get("actions") == "write":
            return []
        self._api.app.forget()
        return ["Give the GitHub App the permission Actions: read and write, to see reruns and cancel runs."]

    async def history(self, commit: str, *, is_last: bool = False) -> list[CheckResult]:
        path = f"{self._api.repo}/commits/{commit}"
        runs, statuses = await both(
            self._api.all(f"{path}/check-runs?filter=all", list[_CheckRun], under="check_runs"),
            self._api.all(f"{path}/statuses", list[_Status]),
        )
        results = [self._of_run(each) for each in sorted(runs, key=lambda each: each.id)]
        if not (self._is_actions or self._ci.check_runs_are_final):
            results = [each.as_no_pass(OVERWRITABLE) for each in results]
        results += [
            self._of_status(each, each.creator) for each in sorted(statuses, key=lambda each: each.id)
        ]
        if not self._is_actions:
            return results
        if not (self._absent(results) or any(each.state != "running" for each in results)):
            return results
        # They are read last, so that they show any rerun that a pass came from.
        workflows = await self._workflow_runs(commit)
        suites = {str(each.id): each.check_suite.id for each in runs if each.check_suite}
        results = [vetted for each in results if (vetted := _vetted(each, suites.get(each.run), workflows))]
        if any(each.is_the_gates and each.status != "completed" for each in workflows):
            results += (
                CheckResult(name=name, state="running", is_awaited=True, by=ACTIONS)
                for name in self._awaited(results)
            )
        return results

    def in_webhook(self, body: bytes) -> tuple[str, CheckResult] | None:
        news = msgspec.json.decode(body, type=_Delivery)
        # The App may be installed on a fork too, which has the same commits.
        if not (news.repository and self._api.is_own(news.repository.full_name)):
            return None
        if news.check_run:
            result = self._of_run(news.check_run)
            return news.check_run.head_sha, replace(result, doubt=ANY_RUN if self._is_actions else "")
        return (news.sha, self._of_status(news, news.sender)) if news.context else None

    async def cancel(self, commit: str) -> None:
        for run in await self._workflow_runs(commit) if self._is_actions else ():
            if run.is_the_gates and run.status != "completed":
                try:
                    await self._api.order(f"{self._api.repo}/actions/runs/{run.id}/cancel")
                except ForgeRefused as error:
                    # It has just ended.
                    if error.code != 409:
                        raise
        self.forget(commit)

    def forget(self, commit: str) -> None:
        """A page of check runs is large, and nothing will ask for it again."""
        replies = self._api.client.replies
        for url in [url for url in replies if commit in url]:
            del replies[url]

    def _absent(self, results: list[CheckResult]) -> list[str]:
        shown = {each.name for each in results if each.by == ACTIONS}
        return [name for name in self._ci.checks if name not in shown]

    def _awaited(self, results: list[CheckResult]) -> list[str]:
        """A job that needs others has no check run until they have ended, and may be a namesake.

        So while a workflow runs, the last check to pass stays open.
        """
        named = [each for each in results if each.by == ACTIONS and each.name in self._ci.checks]
        if absent := self._absent(results):
            return absent
        return [named[-1].name] if all(each.state == "passed" for each in named) else []

    async def _workflow_runs(self, commit: str) -> list[_WorkflowRun]:
        path = f"{self._api.repo}/actions/runs?head_sha={commit}"
        return await self._api.all(path, list[_WorkflowRun], under="workflow_runs")

    def _of_run(self, run: _CheckRun) -> CheckResult:
        said, by = run.conclusion or "pending", f"{run.app.slug}[bot]" if run.app else ""
        state = state_of(said, error_is_failure=False)
        return CheckResult(
            name=run.name,
            state=state,
            url=run.html_url or "",
            said=said,
            by=by,
            run=str(run.id),
            is_awaited=not run.conclusion and run.status != "in_progress",
        )

    def _of_status(self, status: _Status, writer: wire.Account | None) -> CheckResult:
        return CheckResult(
            name=status.context,
            state=state_of(status.state, error_is_failure=self._ci.error_is_failure),
            url=status.target_url or "",
            said=status.state,
            by=writer.login if writer else "",
        )


def _vetted(result: CheckResult, suite: int | None, workflows: list[_WorkflowRun]) -> CheckResult | None:
    """A job counts only in a run that the gate's push started, and passes only at its first attempt."""
    if result.by != ACTIONS:
        return result
    if not result.run:
        return result.as_no_pass(NO_JOB)
    if not (source := next((each for each in workflows if each.check_suite_id == suite), None)):
        return None if result.state == "passed" else result
    if not source.is_the_gates:
        return None
    return result if source.run_attempt == 1 else result.as_no_pass("rerun")
