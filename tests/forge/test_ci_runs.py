"""A check on the forge passes only by runs that have begun and ended, and with no need of a webhook."""

import base64
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from aiohttp import web

from tests.coordinator.rig import until
from tests.forge import test_ci_checks
from tests.forge.gitea_actions import LABEL, Runner
from tests.forge.github import model
from tests.forge.test_ci_checks import BRANCH, push_workflow, read, watch
from tollgate.base.config import Ci, Security
from tollgate.ci.one_run import AFTER_A_PASS
from tollgate.ci.trial import TrialReports
from tollgate.forge.ci_reports import NO_START
from tollgate.forge.gitea import action_runs, ci_source
from tollgate.forge.gitea.action_runs import UNTOLD
from tollgate.forge.github.ci_source import GitHubSource
from tollgate.forge.interface import ForgeError
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import serve

gitea, follow, actions = test_ci_checks.gitea, test_ci_checks.follow, test_ci_checks.actions
JOB = {"runs-on": LABEL, "steps": [{"run": "true"}]}
PIPELINE = "acme/shop/pipeline/head"


@pytest.fixture(params=["webhooks", "no webhooks", "an owner"])
def follow_actions(request, gitea_team, follow):
    """In each of the ways in which the gate learns of a run's jobs."""

    async def follow_actions(*names):
        if request.param == "an owner":
            gitea_team._token = gitea_team.owner.new_token(gitea_team.repo, "all")
        checks = await follow(gitea_team, *names, account="gitea-actions")
        if request.param != "webhooks":
            gitea_team.lose_webhooks()
        checks.has_heard = lambda: request.param != "webhooks" or checks._source._runs.announced
        return checks

    return follow_actions


@pytest.mark.parametrize(("last", "state"), [("success", "passed"), ("failure", "failed")])
async def test_a_workflow_with_no_name_waits_for_every_leg_of_a_name(gitea_team, follow_actions, last, state):
    runner, checks = Runner(gitea_team), await follow_actions(name := "/ on linux (push)")
    legs = {"name": "on ${{ matrix.os }}", "strategy": {"matrix": {"os": ["linux"], "db": ["a", "b"]}}}
    text = json.dumps({"on": "push", "jobs": {"test": JOB | legs}})
    commit = gitea_team.project.branch(BRANCH, {".gitea/workflows/ci.yml": text})
    runner.end(runner.take(1)["test"], "success")
    await until(checks.has_heard)
    (early,) = await checks.read(commit)
    assert early.state == "running" or early.doubt
    second = runner.take(1)["test"]
    assert await read(checks, commit) == {name: "running"}
    runner.end(second, last)
    assert [(each.state, each.doubt) for each in await checks.read(commit)] == [(state, "")]


@pytest.mark.parametrize("event", ["create", "push"])
async def test_another_workflows_job_of_the_same_name_holds_no_pass(gitea_team, follow_actions, event):
    runner, checks = Runner(gitea_team), await follow_actions("CI / build (push)")
    texts = {
        f".gitea/workflows/{name}.yml": json.dumps(
            {"name": name, "on": on, "jobs": {name: JOB | {"name": "build"}}}
        )
        for name, on in (("CI", "push"), ("Release", event))
    }
    commit, tasks = gitea_team.project.branch(BRANCH, texts), runner.take(2)
    runner.end(tasks["Release"], "skipped")
    runner.end(tasks["CI"], "success")
    await until(checks.has_heard)
    assert [(each.state, each.doubt) for each in await checks.read(commit)] == [("passed", "")]


async def test_a_job_that_no_runner_has_taken_is_only_awaited(gitea_team, follow_actions):
    runner, checks = Runner(gitea_team), await follow_actions("CI / taken (push)", "CI / queued (push)")
    commit = push_workflow(gitea_team, taken={}, queued={"runs-on": "none"})
    runner.take(1)
    await until(
        lambda: (
            len({each["context"] for each in gitea_team.call(gitea_team.owner, "GET", f"/statuses/{commit}")})
            == 2
        )
    )
    await until(checks.has_heard)
    assert [each.is_awaited for each in await checks.read(commit)] == [False, True]


UNWORKED = "${{ matrix.os || 'a' }}"


@pytest.mark.parametrize(
    ("name", "most_asks"),
    [("${{ matrix.os }}", 0), (UNWORKED, 1000)],
)
async def test_a_matrix_that_excludes_a_leg_passes_with_no_webhook(
    gitea_team, follow, monkeypatch, name, most_asks
):
    monkeypatch.setattr(action_runs, "MOST_ASKS", most_asks)
    runner, matrix = Runner(gitea_team), {"os": ["a", "b"], "exclude": [{"os": "b"}]}
    checks = await follow(gitea_team, "CI / a (push)", account="gitea-actions")
    gitea_team.lose_webhooks()
    commit = push_workflow(gitea_team, test={"name": name, "strategy": {"matrix": matrix}})
    runner.end(runner.take(1)["test"], "success")
    assert [(each.state, each.doubt) for each in await checks.read(commit)] == [("passed", "")]


async def test_a_build_waits_while_the_search_counts_past_other_repositories_runs(gitea_team, follow):
    runner, matrix = Runner(gitea_team), {"os": ["a", "b"], "exclude": [{"os": "b"}]}
    checks = await follow(gitea_team, "CI / a (push)", account="gitea-actions")
    gitea_team.lose_webhooks()
    commit = push_workflow(gitea_team, test={"name": UNWORKED, "strategy": {"matrix": matrix}})
    runner.end(runner.take(1)["test"], "success")
    ids = checks._source._runs._ids
    # It starts so far below the run's id, and no id on the way is one of this repository's.
    ids.note(1, -2 * action_runs.MOST_ASKS)
    readings = [*await checks.read(commit)]
    while readings[-1].is_awaited:
        readings += await checks.read(commit)
    assert len(readings) > 1 and {each.doubt for each in readings} == {""} and readings[-1].state == "passed"


@pytest.mark.parametrize(
    "matrix",
    [
        "{v: [3.1, 3.10]}",
        "{v: [a], db: [x, y]}",
        "{v: [a], db: [x], include: [{v: a, db: y}]}",
        "{db: [x, y], include: [{db: x, v: a}, {db: y, v: a}]}",
    ],
)
async def test_one_of_two_legs_of_a_name_passes_nothing_with_no_webhook(
    gitea_team, follow, monkeypatch, matrix
):
    monkeypatch.setattr(action_runs, "MOST_ASKS", 0)
    runner, name = Runner(gitea_team), f"CI / on {'3.1' if '3.1' in matrix else 'a'} (push)"
    checks = await follow(gitea_team, name, account="gitea-actions")
    gitea_team.lose_webhooks()
    job = f"test:\n    name: on ${{{{ matrix.v }}}}\n    strategy: {{matrix: {matrix}}}"
    text = test_ci_checks.workflow(job=job).replace("none", LABEL)
    commit = gitea_team.project.branch(BRANCH, {".gitea/workflows/ci.yml": text})
    runner.end(runner.take(1)["test"], "success")
    assert [each.doubt for each in await checks.read(commit)] == [UNTOLD]
    monkeypatch.setattr(action_runs, "MOST_ASKS", 1000)
    assert await read(checks, commit) == {name: "running"}


async def test_the_search_for_a_runs_id_leaps_and_goes_on_where_it_stopped():
    numbers = {150 + 2 * number: number for number in range(1, 50_000)}
    ids = action_runs.RunIds(AsyncMock(side_effect=numbers.get))
    assert [await ids.find(each) for each in (1, 1, 40_000)] == [None, 152, 80_150]
    del numbers[80_152]
    assert [await ids.find(each) for each in (40_001, 40_002)] == [None, 80_154]


async def test_a_workflow_is_read_though_its_last_edit_has_a_far_date(gitea_team, follow):
    checks = await follow(gitea_team, "CI / test (push)", account="gitea-actions")
    files = {".gitea/workflows/ci.yml": json.dumps({"name": "CI", "on": "push", "jobs": {"test": JOB}})}
    gitea_team.project.branch("odd", files, push=False)
    gitea_team.project.git("commit", "--amend", "--no-edit", "--date=@1700000000000 +0000")
    commit = gitea_team.project.branch(BRANCH, {"a": "a"}, on="odd")
    writers = await checks._source._runs.workflows.writers(commit, {"CI / test (push)"})
    assert writers == {"CI / test (push)": [*files]}


async def result_of(team, follow, statuses, name="test"):
    for state, _, page in (each.partition(" ") for each in statuses.split(", ")):
        status = {"context": name, "state": state, "target_url": page and f"https://ci.example/{page}"}
        team.call(team.owner, "POST", f"/statuses/{team.project.root}", status)
    (result,) = await (await follow(team, name)).read(team.project.root)
    return result.doubt or ("awaited" if result.is_awaited else result.state)


@pytest.mark.parametrize(
    ("statuses", "expected"),
    [
        ("success 1", NO_START),
        ("success 1, pending 1", "passed"),
        ("pending 1, success 1, pending 1", "error"),
        ("pending 1, pending 1, success 1", "passed"),
        ("pending, pending, success", "error"),
        ("pending, pending, success, success", "error"),
        ("pending, success, success", "passed"),
        ("pending job/a/", "awaited"),
        ("pending job/7/, success job/7/", "passed"),
        ("pending #/buildrequests/1", "awaited"),
        ("pending #/buildrequests/1, pending #/builders/2/builds/3, success #/builders/2/builds/3", "passed"),
        ("pending #builders/2/builds/3, success #builders/2/builds/3, pending #buildrequests/1", "passed"),
        ("pending #/buildrequests/1, pending #/buildrequests/2, success #/builders/2/builds/3", "error"),
    ],
)
async def test_a_status_passes_by_one_run_that_has_begun(gitea_team, follow, statuses, expected):
    assert await result_of(gitea_team, follow, statuses) == expected


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two jobs of which one has passed post the same"
)
async def test_a_run_with_two_pendings_and_no_link_passes(gitea_team, follow):
    assert await result_of(gitea_team, follow, "pending, pending, success") == "passed"


LIKE_A_SOUND_RUN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sound run posts the same")


@pytest.mark.parametrize(
    ("states", "settling_seconds", "expected"),
    [
        ("success", -5, "running"),
        ("success success", -5, "passed"),
        ("pending success", 60, "running"),
        ("pending success", -5, "passed"),
        ("pending pending success", 60, "passed"),
        ("pending warning", 60, "failed"),
        pytest.param("pending pending success", 60, "running", marks=LIKE_A_SOUND_RUN, id="a later checkout"),
    ],
)
async def test_jenkins_passes_by_its_ending_and_not_by_its_checkout(
    gitea_team, follow, monkeypatch, states, settling_seconds, expected
):
    monkeypatch.setattr(ci_source, "SETTLING_SECONDS", settling_seconds)
    statuses = ", ".join(["pending job/a/", *(f"{state} job/a/1/" for state in states.split())])
    assert await result_of(gitea_team, follow, statuses, PIPELINE) == expected


@pytest.fixture
async def jenkins(gitea_team, follow):
    """A stand-in that has one run, of which the forge has an early pass. It says what `run` holds."""
    page, url = "ci/job/a/job/tollgate-ci%252Fchain/1/", reserve_url()
    rig = SimpleNamespace(run={}, asked=[], url=f"{url}/ci")

    async def answer(request):
        rig.asked.append(request.raw_path)
        if request.headers.get("Authorization") != f"Basic {base64.b64encode(b'gate:made-up').decode()}":
            return web.Response(status=403)
        return web.json_response({"_class": "org.jenkinsci.plugins.workflow.job.WorkflowRun", **rig.run})

    async def state(configured=rig.url, login="gate:made-up"):
        checks = await follow(gitea_team, PIPELINE, more=f'jenkins_url = "{configured}"')
        (gitea_team.gate.folder / "tokens/jenkins").write_text(login)
        return (await checks.read(gitea_team.project.root))[0].state

    for said in ("pending", "pending", "success"):
        status = {"context": PIPELINE, "state": said, "target_url": f"{url}/{page}display/redirect"}
        gitea_team.call(gitea_team.owner, "POST", f"/statuses/{gitea_team.project.root}", status)
    (app := web.Application()).router.add_get("/{tail:.*}", answer)
    rig.state, rig.api = state, f"/{page}api/json?tree=building,result"
    async with serve(app, url, Security()):
        yield rig


async def test_with_its_address_a_pass_is_what_jenkins_says_of_the_run(jenkins):
    for building, result, expected in [
        (True, "SUCCESS", "running"),
        (True, None, "running"),
        (False, "UNSTABLE", "failed"),
        (False, "FAILURE", "failed"),
        (False, "ABORTED", "error"),
        (False, "SUCCESS", "passed"),
    ]:
        jenkins.run = {"building": building, "result": result}
        assert await jenkins.state() == expected
    assert set(jenkins.asked) == {jenkins.api}


async def test_and_none_if_jenkins_does_not_say(jenkins):
    with pytest.raises(ForgeError, match="can't read a run of Jenkins"):
        await jenkins.state()
    jenkins.run = {"building": False, "result": "SUCCESS"}
    with pytest.raises(ForgeError, match="answers 403"):
        await jenkins.state(login="gate:wrong")
    with pytest.raises(ForgeError, match="USER:API_TOKEN"):
        await jenkins.state(login="")


async def test_a_link_to_another_address_is_not_followed(jenkins):
    jenkins.run = {"building": False, "result": "SUCCESS"}
    assert (await jenkins.state(configured=f"{jenkins.url}-other"), jenkins.asked) == ("error", [])


@pytest.mark.parametrize(
    ("states", "is_early"),
    [
        ("pending failure", False),
        ("pending success failure", True),
        ("pending pending success warning", True),
    ],
)
async def test_check_sees_a_pass_at_checkout_though_the_run_has_since_failed(
    gitea_team, follow, states, is_early
):
    statuses = ", ".join(["pending job/a/", *(f"{state} job/a/1/" for state in states.split())])
    assert await result_of(gitea_team, follow, statuses, PIPELINE) == "failed"
    reports = TrialReports(Ci(checks=(PIPELINE,)), await follow(gitea_team, PIPELINE), None)
    assert [each.said == AFTER_A_PASS for each in await reports.read(gitea_team.project.root)] == [is_early]


async def test_a_build_stays_open_while_a_workflow_may_yet_start_a_namesake(github_team, follow, actions):
    for name, conclusion in (("build", None), ("lint", "success"), ("test", "success")):
        github_team.repo.save_job(actions, name, conclusion)
    checks = await follow(github_team, "lint", "test", account="github-actions")
    assert await read(checks, actions["head_sha"]) == {"lint": "passed", "test": "running"}
    actions["status"] = "completed"
    assert await read(checks, actions["head_sha"]) == {"lint": "passed", "test": "passed"}


async def test_a_status_that_any_workflow_could_write_passes_nothing(github_team, follow, actions):
    github_team.repo.set_status(actions["head_sha"], "test", "success", model.ACTIONS)
    actions["status"] = "completed"
    checks = await follow(github_team, "test", account="github-actions")
    assert await read(checks, actions["head_sha"]) == {"test": "error"}


@pytest.mark.parametrize("conclusion", ["skipped", "failure"])
async def test_a_job_of_a_run_that_no_push_began_ends_no_build(github_team, follow, actions, conclusion):
    repo, commit = github_team.repo, actions["head_sha"]
    states = watch(checks := await follow(github_team, "test", account="github-actions"), commit)
    repo.save_job(repo.start_workflow(commit, BRANCH, "create"), "test", conclusion)
    await until(lambda: states)
    repo.save_job(actions, "test", "success")
    actions["status"] = "completed"
    assert await read(checks, commit) == {"test": "passed"}


async def test_a_queued_check_run_is_only_awaited(github_team, follow, actions):
    github_team.repo.save_job(actions, "test", None)["status"] = "queued"
    (result,) = await (await follow(github_team, "test", account="github-actions")).read(actions["head_sha"])
    assert result.is_awaited


@pytest.mark.parametrize("way", ["webhooks", "polling"])
async def test_a_pass_reaches_a_new_leader_that_has_no_quota_to_spare(
    github_team, follow, actions, monkeypatch, way
):
    monkeypatch.setattr(GitHubSource, "has_spare_quota", False)
    github_team.repo.save_job(actions, "lint", None)["conclusion"] = "success"
    poll_seconds, told = 3600 if way == "webhooks" else 0.05, []
    checks = await follow(github_team, "lint", "test", account="github-actions", poll_seconds=poll_seconds)
    if way == "polling":
        github_team.lose_webhooks()
    checks.watch(actions["head_sha"], told.extend, is_adopted=True)
    actions["status"] = "completed"
    github_team.repo.save_job(actions, "test", "success")
    await until(lambda: [each.state for each in told[-2:]] == ["passed", "passed"])
