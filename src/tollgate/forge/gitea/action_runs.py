"""The jobs of Gitea Actions that stand behind a commit's statuses.

Jobs may share a name, and Gitea writes no status that repeats that name's last state. So only the jobs show
which have yet to pass, or to get a runner.
"""

from collections.abc import Awaitable, Callable, Sequence
from datetime import datetime

from msgspec import Struct
from msgspec.structs import replace

from tollgate.forge.ci_reports import CI_BRANCHES, CheckResult, state_of
from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.gitea.workflows import Workflows
from tollgate.forge.interface import ForgeError, ForgeRefused

MOST_ASKS = 100
REMEMBERED_NUMBERS = 1000

UNTOLD = "no webhook of Gitea told this leader of its jobs, and several may have that name"
NO_JOB = "no job of a run that the gate's push began has that name"
REMEMBERED_RUNS = 50_000
# A runner may take a job before Gitea has written its first status.
EARLY_TASK_SECONDS = 60
READINGS_OF_JOBS = 5


class RunIds:
    """Finds the id of a run of Gitea Actions from the number in its link, where no list or webhook gives it.

    Ids count the runs of all repositories, and numbers only this one's, so ids grow at least as fast.
    """

    def __init__(self, number_of: Callable[[int], Awaitable[int | None]]) -> None:
        """`number_of` gives None for an id that no run of this repository has."""
        self._number_of = number_of
        # By number, the least id that its run can have.
        self._least: dict[int, int] = {}

    def note(self, number: int, least_id: int) -> None:
        self._least[number] = least_id
        if len(self._least) > REMEMBERED_NUMBERS:
            del self._least[min(self._least)]

    def is_on_the_way_to(self, number: int) -> bool:
        """After a search that found nothing: whether it only ran out of calls."""
        return number in self._least

    async def find(self, number: int) -> int | None:
        """None if that takes too many calls. The next search goes on from there."""
        for _ in range(MOST_ASKS):
            ahead = (id - earlier for earlier, id in self._least.items() if earlier <= number)
            id = number + max(ahead, default=0)
            if (found := await self._number_of(id)) is None:
                self.note(number, id + 1)
            elif found < number:
                self.note(found, id)
                self.note(number, id + number - found)
            elif found == number:
                self.note(found, id)
                return id
            else:
                # Its run was deleted, or hidden for a moment, so the search has gone too far.
                self._least.clear()
                break
        return None


class Job(Struct):
    name: str
    status: str
    head_branch: str = ""
    conclusion: str = ""
    run_id: int = 0
    head_sha: str = ""
    html_url: str = ""
    id: int = 0


class _Run(Struct):
    id: int
    head_sha: str
    status: str
    event: str = ""
    run_number: int = 0
    html_url: str = ""
    # Gitea writes this as `FILE@REF`.
    path: str = ""


class _Task(Struct):
    """A job that a runner has taken."""

    id: int
    name: str
    status: str
    head_branch: str
    url: str
    created_at: datetime

    @property
    def job(self) -> Job:
        if self.status == "running":
            return Job(self.name, "in_progress", self.head_branch)
        return Job(self.name, "completed", self.head_branch, self.status)


class _Jobs(Struct):
    total_count: int
    jobs: list[Job] | None = None


class _Runs(Struct):
    workflow_runs: list[_Run] | None = None


class _Tasks(Struct):
    workflow_runs: list[_Task] | None = None


class ActionRuns:
    def __init__(self, api: GiteaApi) -> None:
        self._api, self.workflows = api, Workflows(api)
        # The id of each run that a webhook has told of, by its commit and the number in its link.
        self.announced: dict[tuple[str, str], int] = {}
        self._ids = RunIds(self._number_of)

    def announce(self, job: Job) -> None:
        number = _number(job.html_url)
        self.announced[job.head_sha, number] = job.run_id
        if number.isdecimal():
            self._ids.note(int(number), job.run_id)
        if len(self.announced) > REMEMBERED_RUNS:
            del self.announced[next(iter(self.announced))]

    async def judge(self, commit: str, statuses: Sequence[CheckResult], since: float) -> list[CheckResult]:
        """One result for each name among these starts and passes. The first was written at `since`."""
        by_name = {each.name: each for each in sorted(statuses, key=lambda each: each.state == "passed")}
        writers = await self.workflows.writers(commit, {*by_name})
        numbers = {name: {_number(each.run) for each in statuses if each.name == name} for name in by_name}
        if (listed := await self._listed(commit)) is None:
            ids = {each: self.announced.get((commit, each)) for own in numbers.values() for each in own}
            # A run whose statuses Gitea left out is unknown, so the commit must leave room for no other.
            by_name = {name: _of_one_workflow(each, writers[name]) for name, each in by_name.items()}
        else:
            ids = {_number(run.html_url): run.id for run in listed if run.event == "push"}
            for run in listed:
                for name, files in writers.items():
                    if any(f"/{run.path.partition('@')[0]}" in file for file in files):
                        numbers[name].add(_number(run.html_url))
        jobs = {number: await self._jobs(id) for number, id in ids.items() if id}
        begun = await self._begun(ids.keys() - jobs.keys(), since)
        results = []
        for name, status in by_name.items():
            own = [job for each in numbers[name] for job in _named(name, (jobs | begun).get(each, []))]
            result = _by_jobs(status, own)
            for number, known in ((each, begun[each]) for each in numbers[name] & begun.keys()):
                if result.state == "passed" and await self.workflows.may_have_more(commit, name, len(known)):
                    if not all(job.conclusion for job in known):
                        result = replace(result, state="running")
                    elif instead := await self._learn_id(commit, number, result):
                        result = instead
                    else:
                        return await self.judge(commit, statuses, since)
            results.append(result)
        return results

    async def _learn_id(self, commit: str, number: str, passed: CheckResult) -> CheckResult | None:
        """Finds the id that a webhook would have told. Failing that, it returns what the pass means now."""
        if number.isdecimal() and (id := await self._ids.find(int(number))):
            for job in (own := [each for each in await self._jobs(id) if each.head_sha == commit]):
                self.announce(job)
            if own and self.announced.get((commit, number)):
                return None
        elif number.isdecimal() and self._ids.is_on_the_way_to(int(number)):
            # A doubt would lose the build, and the next one's run is only further off.
            return replace(passed, state="running", is_awaited=True)
        return replace(passed, doubt=UNTOLD)

    async def _number_of(self, id: int) -> int | None:
        run = await self._api.find(f"{self._api.repo}/actions/runs/{id}", _Run)
        return run.run_number if run else None

    async def cancel(self, commit: str) -> None:
        """The call came after release 1.27."""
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

    async def _listed(self, commit: str) -> list[_Run] | None:
        """None unless the gate's account may list them, which on release 1.25 takes an owner."""
        path = f"{self._api.repo}/actions/runs?head_sha={commit}"
        runs = self._api.paged(path, _Runs, lambda page: page.workflow_runs)
        try:
            return [run async for run in runs if run.head_sha == commit]
        except ForgeRefused as error:
            await self._api.confirm(error, 403)
            return None

    async def _jobs(self, run: int) -> list[Job]:
        """Gitea lists them in no order, so a job that ends between two pages can push another out of both."""
        path, totals = f"{self._api.repo}/actions/runs/{run}/jobs", list[int]()

        def jobs_on(page: _Jobs) -> list[Job] | None:
            totals.append(page.total_count)
            return page.jobs

        for _ in range(READINGS_OF_JOBS):
            totals.clear()
            by_id = {job.id: job async for job in self._api.paged(path, _Jobs, jobs_on)}
            if len(by_id) >= max(totals):
                return [*by_id.values()]
        raise ForgeError(f"Gitea's pages keep leaving out some jobs of run {run}")

    async def _begun(self, numbers: set[str], since: float) -> dict[str, list[Job]]:
        """The jobs that have got a runner, of runs whose ids are unknown. The newest task comes first."""
        found: dict[str, dict[int, Job]] = {number: {} for number in numbers}
        path = f"{self._api.repo}/actions/tasks"
        if numbers:
            async for task in self._api.paged(path, _Tasks, lambda page: page.workflow_runs):
                if task.created_at.timestamp() < since - EARLY_TASK_SECONDS:
                    break
                # A new task shifts the pages, so one may come twice.
                found.get(_number(task.url), {})[task.id] = task.job
        return {number: [*jobs.values()] for number, jobs in found.items()}


def _number(link: str) -> str:
    return link.rpartition("/actions/runs/")[2].partition("/")[0]


def _named(status: str, jobs: Sequence[Job]) -> list[Job]:
    """Picks from one run's jobs. A status is `WORKFLOW / JOB (push)`, and both names may hold slashes."""
    fitting = (job.name for job in jobs if f" {status}".endswith(f" / {job.name} (push)"))
    name = max(fitting, key=len, default=None)
    return [job for job in jobs if job.name == name and job.head_branch.startswith(CI_BRANCHES)]


def _by_jobs(status: CheckResult, jobs: Sequence[Job]) -> CheckResult:
    if status.rules_out_a_pass:
        return status
    if said := next((job.conclusion for job in jobs if job.conclusion not in ("", "success")), None):
        return replace(status, state=state_of(said, error_is_failure=False), said=said)
    if status.state == "passed" and all(job.conclusion for job in jobs):
        return status if jobs else replace(status, doubt=NO_JOB)
    return replace(status, state="running", is_awaited=all(job.status != "in_progress" for job in jobs))


def _of_one_workflow(result: CheckResult, files: list[str]) -> CheckResult:
    why = f"{' and '.join(files)} can each write this status, so give each workflow its own name"
    return result.as_no_pass(why) if len(files) > 1 else result
