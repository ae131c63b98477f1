"""What a CI's reports to the forge amount to, on real Gitea and on the stand-in for GitHub."""

import asyncio
import contextlib
import functools
import json
import shutil

import pytest
from aiohttp import web

from tests.coordinator.rig import until
from tests.forge.gitea_actions import LABEL, Runner, press_rerun
from tests.forge.gitea_server import running_gitea
from tests.forge.github import model
from tollgate.base.config import Security
from tollgate.base.config_file import parse_config
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.interface import ForgeError, ForgeRefused
from tollgate.forge.registry import checks_on, open_forge
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import client_session, serve
from tollgate.runtime.tasks import Background
from tollgate.runtime.tokens import Tokens

BRANCH, JENKINS = "tollgate-ci/chain/main/1-abc", 90
FINAL = "check_runs_are_final = true"


@pytest.fixture(scope="module")
def gitea():
    with running_gitea(shutil.which("gitea") or pytest.skip("gitea is not on PATH"), actions=True) as server:
        yield server


@pytest.fixture
async def follow():
    """Gives a team's checks as a new leader has them, with the forge's webhooks."""

    async def follow(team, *names, account="", poll_seconds=3600, more=""):
        account = account or {"gitea": "Owner", "github": "CI"}[team.forge]
        (tokens := team.gate.folder / "tokens").mkdir(parents=True, exist_ok=True)
        text = f'repo.url = "x"\nsecurity.tokens_dir = "{tokens}"\n'
        text += "[ci]\nsees_every_file = true\n"
        text += f'checks = {json.dumps(names)}\nmax_builds = 9\naccount = "{account}"\n{more}\n'
        text += f"[{team.forge}]\nsync_seconds = {poll_seconds}\n{team._prepare(tokens)[1]}"
        forge = open_forge(config := parse_config(text, "test"), Tokens(tokens), session)
        checks, app, url = checks_on(forge, config, Tokens(tokens), session), web.Application(), reserve_url()

        async def hear(request):
            checks.notified(await request.read())
            return web.Response(status=202)

        app.router.add_post("/{tail:.*}", hear)
        await stack.enter_async_context(serve(app, url, Security()))
        await forge.connect(url, "secret", {"main"})
        background.start(checks.run())
        checks.forge = forge
        return checks

    async with client_session() as session, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((background := Background()).close)
        yield follow


def watch(checks, commit):
    """The latest state of each check."""
    states = {}
    checks.watch(commit, lambda results: states.update({each.name: each.state for each in results}))
    return states


async def read(checks, commit):
    return {each.name: each.state for each in await checks.read(commit)}


async def test_only_the_named_accounts_status_on_that_commit_counts(new_team, follow):
    commit, other = map(new_team.project.branch, "ab")
    new_team.report(other, "lint", "success")
    new_team.report(commit, "test", "success")
    new_team.report(commit, "lints", "success")
    assert await read(await follow(new_team, "test", "lint"), commit) == {"test": "passed"}
    anothers = await follow(new_team, "test", account="ann")
    assert await read(anothers, commit) == {}
    wrong_account, wrong_name = await anothers.strays(commit)
    assert "ci.account is ann" in wrong_account and "`lints`, which is not in ci.checks" in wrong_name


async def test_an_ending_that_the_gate_never_saw_outlasts_any_rerun(new_team, follow):
    commit, firsts = new_team.project.branch("a"), {"a": "failure", "b": "error", "c": "pending"}
    for states in (firsts, *(dict.fromkeys(firsts, each) for each in ("pending", "success") * 2)):
        for name, state in states.items():
            new_team.report(commit, name, state)
    assert await read(await follow(new_team, *firsts), commit) == {"a": "failed", "b": "error", "c": "error"}
    assert await read(await follow(new_team, "b", more="error_is_failure = true"), commit) == {"b": "failed"}


@pytest.mark.parametrize("way", ["webhooks", "polling"])
async def test_results_arrive_either_way(new_team, follow, way):
    checks = await follow(new_team, "test", "lint", poll_seconds=3600 if way == "webhooks" else 0.05)
    if way == "polling":
        new_team.lose_webhooks()
    good, bad = map(new_team.project.branch, "ab")
    of_good, of_bad = watch(checks, good), watch(checks, bad)
    new_team.report(good, "test", "pending")
    await until(lambda: of_good == {"test": "running"})
    new_team.report(good, "test", "success")
    new_team.report(good, "lint", "success")
    new_team.report(bad, "lint", "failure")
    await until(lambda: (of_good, of_bad) == ({"test": "passed", "lint": "passed"}, {"lint": "failed"}))
    if (new_team.forge, way) == ("github", "webhooks"):
        assert sum(count for call, count in new_team.server.calls.items() if "/commits/" in call) == 2


async def test_a_webhook_alone_passes_nothing(new_team, follow):
    new_team.report(commit := new_team.project.branch("a"), "test", "failure")
    checks, told = await follow(new_team, "test"), []
    checks.watch(commit, told.extend)
    new_team.report(commit, "test", "success")
    await until(lambda: len(told) > 1)
    assert [each.state for each in told] == ["running", "failed"]


async def test_an_outage_of_the_forge_is_shown_and_decides_nothing(new_team, follow):
    checks, commit = await follow(new_team, "test", poll_seconds=0.05), new_team.project.branch("a")
    with new_team.api_refusing():
        states = watch(checks, commit)
        await until(lambda: checks.notices)
        new_team.report(commit, "test", "success")
        await until(lambda: states == {"test": "running"})
        with pytest.raises(ForgeError):
            await checks.read(commit)
    await until(lambda: states == {"test": "passed"})
    assert not checks.notices


def push_workflow(team, **jobs):
    usual = {"runs-on": LABEL, "steps": [{"run": "true"}]}
    workflow = {"name": "CI", "on": "push", "jobs": {name: usual | job for name, job in jobs.items()}}
    return team.project.branch(BRANCH, {".gitea/workflows/ci.yml": json.dumps(workflow)})


async def test_gitea_actions_skipped_and_cancelled_jobs_neither_pass_nor_fail(gitea_team, follow):
    endings, runner = ("success", "failure", "skipped", "cancelled"), Runner(gitea_team)
    commit = push_workflow(gitea_team, **{each: {} for each in endings}, after={"needs": "failure"})
    checks = await follow(
        gitea_team, *(f"CI / {each} (push)" for each in (*endings, "after")), account="gitea-actions"
    )
    for job, task in runner.take(len(endings)).items():
        runner.end(task, job)
    while "running" in (states := [*(await read(checks, commit)).values()]):
        await asyncio.sleep(0.05)
    assert states == ["passed", "failed", "error", "error", "error"]
    # As older releases write it.
    gitea_team.server.run_sql("UPDATE commit_status SET state = 'success' WHERE state = 'skipped'")
    assert [*(await read(checks, commit)).values()] == states
    await checks.cancel(commit)


@pytest.mark.parametrize(("files", "is_owner"), [(1, False), (2, True)])
@pytest.mark.parametrize(("first", "last", "state"), [("a", "failure", "failed"), ("b", "success", "passed")])
async def test_gitea_actions_jobs_that_share_a_name_must_all_pass(
    gitea_team, follow, files, is_owner, first, last, state
):
    runner, job = Runner(gitea_team), {"name": "test", "runs-on": LABEL, "steps": [{"run": "true"}]}
    workflows = [*(("CI", ids) for ids in (["ab"] if files == 1 else "ab")), ("Unnamed", "c")]
    texts = {
        f".gitea/workflows/{ids}.yml": json.dumps(
            {"name": name, "on": "push", "jobs": dict.fromkeys(ids, job)}
        )
        for name, ids in workflows
    }
    if is_owner:
        gitea_team._token = gitea_team.owner.new_token(gitea_team.repo, "all")
    checks = await follow(gitea_team, "CI / test (push)", account="gitea-actions")
    if is_owner:
        gitea_team.lose_webhooks()
    commit, tasks = gitea_team.project.branch(BRANCH, texts), runner.take(3)
    await until(lambda: is_owner or len(checks._source._runs.announced) == len(texts))
    del tasks["c"]
    runner.end(tasks.pop(first), "success")
    assert await read(checks, commit) == {"CI / test (push)": "running"}
    (new_leaders,) = await (await follow(gitea_team, "CI / test (push)", account="gitea-actions")).read(
        commit
    )
    assert new_leaders.state == "running"
    runner.end(*tasks.values(), last)
    assert await read(checks, commit) == {"CI / test (push)": state}


@pytest.mark.parametrize(
    ("folder", "second", "state"),
    [
        (".gitea/workflows", {}, "error"),
        (".github/workflows/a b", {}, "error"),
        (".gitea/workflows", {"on": {"pull_request": None}}, "passed"),
        (".gitea/workflows", {"jobs": {"b": {"runs-on": "none", "steps": [{"run": "true"}]}}}, "passed"),
    ],
)
async def test_a_second_workflow_that_could_write_the_status_unseen_is_refused(
    gitea_team, follow, folder, second, state
):
    runner, job = Runner(gitea_team), {"name": "test", "runs-on": LABEL, "steps": [{"run": "true"}]}
    texts = {
        f"{folder}/{id}.yml": json.dumps({"name": "CI", "on": "push", "jobs": {id: job}} | more)
        for id, more in (("a", {}), ("b", second))
    }
    commit, tasks = gitea_team.project.branch(BRANCH, texts), runner.take(1 if second else 2)
    checks = await follow(gitea_team, "CI / test (push)", account="gitea-actions")
    runner.end(tasks["a"], "success")
    await until(lambda: checks._source._runs.announced)
    (result,) = await checks.read(commit)
    assert result.state == state
    assert second or f"{folder}/a.yml and {folder}/b.yml" in result.said


def workflow(name="name: CI", on="push", job="test:", more=""):
    return f"{name}\non: {on}\njobs:\n  {job}\n    runs-on: none\n    steps: [run: x]\n{more}"


MATRIX = "\n    strategy: {matrix: {n: [1]}}"
NAMESAKES = [
    workflow("name: CI\nx: &common {name: test}", job="b:\n    <<: *common"),
    workflow("name: CI\t# after a tab"),
    workflow(more="---\n"),
    workflow(more="env: {A: &x 1, B: &x 2}"),
    workflow(job="test:\n    name: ~"),
    workflow(job="b:\n    name: ${{ 'test' }}"),
    workflow(on="{push: {branches: '*/**', tags: [v1]}}"),
    workflow(on="{push: {branches: [main, tollgate-ci/chain/**]}}"),
    workflow(on="{push: {branches-ignore: [main]}}"),
]
OTHERS = [
    workflow(job="te:"),
    workflow(job="te:" + MATRIX),
    workflow(""),
    workflow("name: ${{ github.ref }}", job="docs:"),
    workflow("name: Docs\t# after a tab"),
    workflow(on="{push: {branches: [main, 'release/**']}, pull_request: }"),
    workflow(on="{push: {tags: ['*']}}"),
    workflow(on="{push: {branches-ignore: [tollgate-ci/**]}}"),
    "# name: CI\n",
]


async def test_the_files_that_can_write_a_status_are_those_that_gitea_runs_for_it(gitea_team, follow):
    texts = {f".gitea/workflows/{id}.yml": text for id, text in enumerate(NAMESAKES + OTHERS, 10)}
    commit = gitea_team.project.branch(BRANCH, texts)
    source = (await follow(gitea_team, "any"))._source
    statuses = {"CI / test (push)", "CI / te (1) (push)", "/ test (push)", "Docs / test (push)"}
    writers = await source._runs.workflows.writers(commit, statuses)
    assert [texts[each.split()[0]] for each in writers["CI / test (push)"]] == NAMESAKES
    assert OTHERS[1] in [texts[each.split()[0]] for each in writers["CI / te (1) (push)"]]
    assert OTHERS[2] in [texts[each.split()[0]] for each in writers["/ test (push)"]]
    assert writers["Docs / test (push)"] == [".gitea/workflows/23.yml (which the gate can't parse)"]

    # The last four start no run.
    runs = functools.partial(gitea_team.call, gitea_team.owner, "GET", "/actions/runs")
    await until(lambda: runs()["total_count"] == len(texts) - 4)


async def test_the_first_of_two_jobs_that_write_one_status_passes_nothing(gitea_team, follow):
    commit = gitea_team.project.root
    for state, job in (("pending", 1), ("pending", 2), ("success", 2)):
        status = {"context": "test", "state": state, "target_url": f"https://ci.example/{job}"}
        gitea_team.call(gitea_team.owner, "POST", f"/statuses/{commit}", status)
    assert await read(await follow(gitea_team, "test"), commit) == {"test": "error"}


@pytest.mark.parametrize("tail", ["", "display/redirect"])
async def test_jenkins_links_to_a_job_and_then_to_its_run_and_any_more_is_a_second(gitea_team, follow, tail):
    # Each is pending under all but the last of its pages, and passes under that.
    histories = {
        "a a/1 a/1 a/1": "passed",
        "a/1 a a/1": "passed",
        "a a/1": "passed",
        "7 7/7 7/7": "passed",
        "a b a/1 a/1": "error",
        "b a/1 a/1": "error",
        "b a/1": "error",
        "a/1 a/2": "error",
        "a/1 b/1 a/1": "error",
        "a a/1 a/2 a/2": "error",
    }
    commit = gitea_team.project.root
    for name in histories:
        *begun, last = (f"https://ci.example/job/repo/job/{page}/{tail}" for page in name.split())
        for state, url in [*(("pending", url) for url in begun), ("success", last)]:
            status = {"context": name, "state": state, "target_url": url}
            gitea_team.call(gitea_team.owner, "POST", f"/statuses/{commit}", status)
    assert await read(await follow(gitea_team, *histories), commit) == histories


@pytest.mark.parametrize(
    "pages",
    [
        pytest.param(["builds/2", "builds/1"], id="no start"),
        pytest.param(["", "builds/1", "builds/1"], id="no link"),
        pytest.param(["job/a/", "job/a/1/", "job/a/", "job/a/1/"], id="queued twice"),
    ],
)
async def test_a_status_does_not_pass_while_another_run_is_still_pending(gitea_team, follow, pages):
    commit = gitea_team.project.root
    *begun, last = (page and f"https://ci.example/{page}" for page in pages)
    for state, url in [*(("pending", url) for url in begun), ("success", last)]:
        status = {"context": "test", "state": state, "target_url": url}
        gitea_team.call(gitea_team.owner, "POST", f"/statuses/{commit}", status)
    assert await read(await follow(gitea_team, "test"), commit) != {"test": "passed"}


async def test_a_second_pass_of_a_status_is_told_of_and_spoils_the_first(gitea_team, follow):
    checks, commit, late = await follow(gitea_team, "test"), gitea_team.project.branch("a"), set()
    checks.on_unwatched = lambda commit, result: late.add((commit, result.url))
    for job, state in ((1, "passed"), (1, "passed"), (2, "error")):
        status = {"context": "test", "state": "success", "target_url": f"https://ci.example/{job}"}
        gitea_team.call(gitea_team.owner, "POST", f"/statuses/{commit}", status)
        assert await read(checks, commit) == {"test": state}
    await until(lambda: (commit, "https://ci.example/2") in late)


async def test_nobody_passes_for_gitea_actions_by_copying_its_link(gitea_team, follow):
    status = {
        "context": "test",
        "state": "success",
        "target_url": f"/{gitea_team.repo}/actions/runs/1/jobs/0",
    }
    gitea_team.call(gitea_team.author, "POST", f"/statuses/{gitea_team.project.root}", status)
    assert (
        await read(await follow(gitea_team, "test", account="gitea-actions"), gitea_team.project.root) == {}
    )


async def test_gitea_actions_final_job_does_not_pass_on_a_rerun_of_a_job_that_it_needs(gitea_team, follow):
    runner = Runner(gitea_team)
    commit = push_workflow(gitea_team, quick={}, slow={}, final={"needs": ["quick", "slow"]})
    tasks = runner.take(2)
    runner.end(tasks["quick"], "failure")
    (failed,) = await (await follow(gitea_team, "CI / quick (push)", account="gitea-actions")).read(commit)
    runner.end(tasks["slow"], "success")
    checks = await follow(gitea_team, "CI / final (push)", account="gitea-actions")
    press_rerun(gitea_team, failed.url)
    for job in ("quick", "final"):
        runner.end(runner.take(1)[job], "success")
    assert await read(checks, commit) == {"CI / final (push)": "error"}


async def test_a_gitea_that_has_the_call_is_asked_to_cancel_the_commits_unfinished_runs(
    gitea_team, follow, monkeypatch
):
    checks, posted = await follow(gitea_team, "test", account="gitea-actions"), []
    runs = [("ours", "completed"), ("ours", "in_progress"), ("ours", "queued"), ("other", "queued")]
    listed = [{"id": id, "head_sha": commit, "status": status} for id, (commit, status) in enumerate(runs)]

    async def answer_as_gitea_28(_, method, path):
        if method == "POST":
            posted.append(path.partition("/actions/runs/")[2])
            raise ForgeRefused("it has just ended", 409)
        return json.dumps({"version": "28.0.0", "workflow_runs": listed}).encode()

    monkeypatch.setattr(GiteaApi, "send", answer_as_gitea_28)
    await checks.cancel("ours")
    assert posted == ["1/cancel", "2/cancel"]


@pytest.fixture
def actions(github_team):
    """A workflow's run on a build's branch."""
    github_team.repo.permissions["actions"] = "write"
    return github_team.repo.start_workflow(github_team.project.branch(BRANCH), BRANCH)


async def test_only_success_passes_a_check_run(github_team, follow, actions):
    others = ("neutral", "skipped", "cancelled", "timed_out", "action_required")
    expected = {"success": "passed", "failure": "failed"} | dict.fromkeys(others, "error")
    for conclusion in expected:
        github_team.repo.save_job(actions, conclusion, conclusion)
    checks = await follow(github_team, *expected, account="github-actions")
    assert await read(checks, actions["head_sha"]) == expected


async def test_an_apps_rerun_is_no_pass_as_a_new_check_run_or_in_place(github_team, follow):
    commit = github_team.project.branch("a")

    def report(name, conclusion, id=None, app=JENKINS):
        return github_team.repo.save_run(
            {"name": name, "head_sha": commit, "conclusion": conclusion}, id, app
        )

    report("anew", "failure")
    report("anew", "success")
    report("twice", None)
    report("twice", "success")
    checks = await follow(github_team, "anew", "in place", "twice", "anothers", account="jenkins", more=FINAL)
    states = watch(checks, commit)
    report("anothers", "failure", app=model.ACTIONS)
    first = report("in place", "failure")
    await until(lambda: "in place" in states)
    report("in place", "success", first["id"])
    assert await read(checks, commit) == {"anew": "failed", "in place": "failed", "twice": "running"}


async def test_a_failure_that_an_app_overwrote_unseen_is_no_pass(github_team, follow):
    run = {"name": "test", "head_sha": github_team.project.branch("a")}
    first = github_team.repo.save_run(run | {"conclusion": "failure"}, None, JENKINS)
    github_team.repo.save_run(run | {"conclusion": "success"}, first["id"], JENKINS)
    checks = await follow(github_team, "test", account="jenkins")
    assert await read(checks, run["head_sha"]) == {"test": "error"}
    trusting = await follow(github_team, "test", account="jenkins", more=FINAL)
    assert await read(trusting, run["head_sha"]) == {"test": "passed"}


async def test_github_actions_passes_only_at_the_first_attempt_of_the_gates_own_run(
    github_team, follow, actions
):
    repo, commit = github_team.repo, actions["head_sha"]
    checks = await follow(github_team, "final", account="github-actions[bot]")
    assert await read(checks, commit) == {"final": "running"}
    for branch, event in (("elsewhere", "push"), (BRANCH, "workflow_dispatch")):
        repo.save_job(repo.start_workflow(commit, branch, event), "final", "success")
        assert await read(checks, commit) == {"final": "running"}
    actions["run_attempt"] = 2
    repo.save_job(actions, "final", "success")
    assert await read(checks, commit) == {"final": "error"}


async def test_a_forks_webhook_fails_nothing(github_team, follow):
    checks, commit = await follow(github_team, "test"), github_team.project.root
    states, news = watch(checks, commit), {"sha": commit, "context": "test", "state": "failure"}
    for repository, expected in (("eve/shop", {}), (model.REPO, {"test": "failed"})):
        checks.notified(
            json.dumps(news | {"sender": {"login": "ci"}, "repository": {"full_name": repository}})
        )
        assert states == expected


async def test_only_the_builds_own_workflow_runs_are_cancelled(github_team, follow, actions):
    repo, commit = github_team.repo, actions["head_sha"]
    others = [repo.start_workflow(commit, "elsewhere"), repo.start_workflow(github_team.project.root, BRANCH)]
    checks = await follow(github_team, "test", account="github-actions")
    for _ in range(2):
        await checks.cancel(commit)
    assert [each.get("conclusion") for each in (actions, *others)] == ["cancelled", None, None]


async def test_the_permission_for_actions_is_asked_for_only_where_actions_is_the_ci(github_team, follow):
    assert not (await (await follow(github_team, "test")).forge.check()).problems
    (problem,) = (await (await follow(github_team, "test", account="github-actions")).forge.check()).problems
    assert "Actions: read and write" in problem
