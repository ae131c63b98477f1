"""What only GitHub has: its App, its two kinds of rules, its limits, and the trial of assumptions."""

import json
import time
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.cluster.harness import tollgate, until
from tests.forge.github import model, schemas
from tests.forge.github.team import checks_rule, next_second, reviews_rule, rule
from tests.forge.team import seconds_pass
from tollgate.base.config import GitHub, Security
from tollgate.base.config_file import parse_config
from tollgate.forge.github import app
from tollgate.forge.github.client import Client, addresses
from tollgate.forge.interface import ForgeError
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import client_session


@pytest.fixture
def team(github_team):
    github_team.start()
    github_team.connect()
    github_team.gate.hold()
    return github_team


def findings(team, status):
    config = team.gate.folder / "tollgate.toml"
    done = tollgate("check", "--config", config, "--json", status=status)
    return {each["name"]: each["detail"] for each in json.loads(done.stdout) if not each["ok"]}


@pytest.mark.parametrize("label", ["tollgate/land", "tollgate/urgent"])
def test_a_label_of_the_teams_own_is_no_other_gate(github_team, label):
    team = github_team
    team.repo.labels[label] = team.repo.clock.stamp()
    team.start(settings='label = "Tollgate/land"', connected=True)
    team.gate.hold()
    team.open("labelled").label("tollgate/land")
    assert until(lambda: [run["name"] for run in [*team.repo.runs.values()]])[0] == "tollgate"


def test_the_addresses_and_the_pace_follow_from_the_table():
    assert addresses("https://github.com/") == ("https://api.github.com", "https://api.github.com/graphql")
    assert addresses("https://acme.ghe.com")[0] == "https://api.acme.ghe.com"
    assert addresses("https://git.test:8443")[1] == "https://git.test:8443/api/graphql"
    text = 'repo.url = "x"\njobs = [{command = "x"}]\n'
    text += 'github = {url = "http://127.0.0.1", repo = "a/b", app_id = 1}'
    assert parse_config(text, "test").repo.pushes_per_minute == 6


def test_the_stand_in_refuses_what_the_schemas_do_not_allow(github_team):
    runs = schemas.operation(schemas.CLOUD, "POST", "/repos/{owner}/{repo}/check-runs")
    good = {"name": "a", "head_sha": "b", "status": "queued"}
    runs.check_request({}, good)
    for attempt in (
        lambda: runs.check_request({}, good | {"status": "completed", "conclusion": "fine"}),
        lambda: runs.check_request({}, good | {"detail_url": "c"}),
        lambda: runs.check_request({"pages": "1"}, good),
        lambda: runs.reply(201, {"id": "one"}),
        lambda: schemas.webhook("status", "").complete({"state": "passed"}),
        lambda: schemas.query('{ repository(owner: "a", name: "b") { pull(number: 1) { id } } }'),
    ):
        with pytest.raises(schemas.Violation):
            attempt()


def test_setting_up_says_what_is_left_and_leaves_older_approvals_alone(github_team):
    team, repo = github_team, github_team.repo
    old = team.open("old")
    old.review()
    next_second(repo)
    team.start()
    until(lambda: "run `tollgate github connect`" in team.notices())
    key = team.gate.folder / "tokens" / "github.pem"
    key.write_text("a client secret")
    assert "is not the private key" in team.connect(status=1)
    key.write_bytes(b"\xef\xbb\xbf" + team.server.private_key.replace(b"\n", b"\r\n"))
    repo.permissions["checks"] = "read"
    assert "permissions, then accept them as its owner: checks: write" in team.connect(status=1)
    repo.permissions["checks"], repo.bypass[1] = "write", "pull_requests_only"
    repo.events.remove("issue_comment")
    repo.rules = [reviews_rule(1)]
    left = team.connect(status=1)
    assert all(each in left for each in ("events: issue_comment", "bypass list", "status check `tollgate`"))
    repo.bypass[1] = "always"
    repo.events.append("issue_comment")
    team.require()
    team.connect()
    new = team.open("new")
    new.review()
    new.merged()
    assert old.changes() == [] and old.runs() == []
    team.gate.check_promises()


def test_a_review_decision_that_is_not_a_yes_queues_nothing(team):
    repo = team.repo
    repo.rules = [reviews_rule(1, require_code_owner_review=True, required_review_thread_resolution=True)]
    repo.code_owners, repo.decides_reviews = {"owner"}, False
    pull = team.open("owned")
    pull.review()
    pull.shows("Not queued: GitHub does not say whether")
    repo.decides_reviews = True
    pull.shows("Not queued: it lacks a required review")
    pull.model.threads = [{"isResolved": number < 7} for number in range(8)]
    pull.review(team.owner)
    pull.shows("Not queued: a conversation is unresolved")
    assert pull.changes() == []
    pull.model.threads[-1]["isResolved"] = True
    pull.shows("position 1")
    assert len(pull.runs()) == 1


def test_a_required_check_counts_only_from_its_app_and_in_its_latest_run(team):
    repo = team.repo
    repo.rules = [*(rule(kind) for kind in ["deletion", "non_fast_forward"] * 3)]
    repo.rules.append(checks_rule({"context": "unit", "integration_id": 15}))
    repo.classic = {"requiresStatusChecks": True, "checks": [{"context": "lint"}]}
    pull = team.open("checked")

    def run(name, conclusion, app=15):
        repo.save_run({"name": name, "head_sha": pull.commit, "conclusion": conclusion}, app=app)

    for number in range(7):
        run(f"other-{number}", "failure")
    run("unit", "success", app=16)
    team.report(pull.commit, "unit", "success")
    pull.review()
    pull.shows("the required check lint has not passed")
    run("lint", "skipped")
    pull.shows("the required check unit has not passed")
    run("unit", "failure")
    run("unit", "success")
    pull.queued()
    run("unit", None)
    run("unit", "failure")
    assert "the required check unit" in pull.is_told("**Withdrawn.**")


def test_a_rule_that_the_gate_cannot_judge_is_not_landed_past(team):
    repo, pull = team.repo, team.open("ruled")
    reviewers = [{"file_patterns": ["*"], "minimum_approvals": 1, "reviewer": {"id": 1, "type": "Team"}}]
    size = rule("max_file_size", ruleset=2, max_file_size=1)
    repo.bypass[2], repo.rules = "always", [size]
    pull.review()
    for rules, classic, name in (
        ([size], None, "max_file_size"),
        ([rule("workflows", workflows=[])], None, "workflows"),
        ([rule("required_linear_history")], None, "required_linear_history"),
        ([reviews_rule(0, required_reviewers=reviewers)], None, "required_reviewers"),
        ([reviews_rule(0, allowed_merge_methods=["squash"])], None, "allowed_merge_methods"),
        ([size], {"lockBranch": True}, "lock_branch"),
    ):
        repo.classic, repo.rules = classic, rules
        pull.shows(f"can't judge or meet the branch's rule `{name}`")
        until(lambda name=name: name in team.notices())
    del repo.permissions["administration"]
    repo.classic, repo.rules = None, []
    until(lambda: "administration: read" in team.notices())
    assert pull.changes() == []
    # GitHub itself judges this one at the gate's push.
    repo.bypass[2], repo.rules, repo.permissions["administration"] = "never", [size], "read"
    pull.queued()


def test_only_those_whom_a_classic_rule_lets_push_may_merge(team):
    team.repo.permissions["members"], team.repo.teams["release"] = "read", {"rob"}
    team.repo.classic = {"restrictsPushes": True, "pushers": [model.APP_ID, "acme/release"]}
    pull = team.open("restricted")
    pull.say("/merge", team.author)
    pull.is_told("ann may not merge into main")
    pull.say("/merge")
    assert pull.queued()["approved_by"] == "rob"


def test_on_a_fork_a_command_needs_a_review_of_the_head_or_its_id(github_team):
    team = github_team
    team.start(settings='queue_on = "command"')
    team.connect()
    unread, reviewed = team.open_from_fork("unread"), team.open_from_fork("reviewed")
    unread.say("/merge")
    unread.is_told(f"comment /merge {unread.commit}")
    unread.say(f"/merge {unread.commit}")
    reviewed.review()
    reviewed.say("/merge")
    unread.merged()
    reviewed.merged()


def test_a_carried_pull_request_is_merged_with_one_check_run_and_no_comment(team):
    pulls = [team.open(f"carried-{number}") for number in range(3)]
    for pull in pulls:
        pull.say("/merge")
        pull.shows("position")
    team.gate.kill("coordinator-1")
    team.gate.cli("up")
    team.gate.release()
    for pull in pulls:
        pull.merged()
        assert (len(pull.runs()), pull.comments()) == (1, [])


def test_tokens_are_renewed_and_retry_after_is_obeyed(github_team):
    team, server = github_team, github_team.server
    server.token_seconds = 4
    team.start()
    team.connect()
    until(lambda: not team.notices())
    first = set(server.tokens)
    server.limits.slow_down(5)
    pull = team.open("patient")
    pull.review()
    until(lambda: "slow down" in team.notices())
    pull.merged()
    assert all(server.tokens[each] < server.clock.now() for each in first)


async def test_git_keeps_its_token_while_the_api_is_down_until_it_expires(github_team, tmp_path, monkeypatch):
    server = github_team.server
    (tmp_path / "github.pem").write_bytes(server.private_key)
    settings = GitHub(url=server.url, repo=model.REPO, app_id=model.APP_ID)
    signed_in = app.App(settings, Security(tokens_dir=str(tmp_path)))
    first, began = await signed_in.for_git(), time.time()
    server.api_is_down = True
    monkeypatch.setattr(app, "time", SimpleNamespace(time=lambda: began + 3000))
    assert await signed_in.for_git() == first
    monkeypatch.setattr(app, "time", SimpleNamespace(time=lambda: began + 3700))
    with pytest.raises(ForgeError):
        await signed_in.for_git()


def test_when_the_quota_is_short_progress_gives_way_and_verdicts_do_not(team):
    limits = team.server.limits
    warm = team.open("warm")
    warm.review()
    warm.shows("position 1")
    limits.spend("core", limits.quota // 2)
    good, broken = team.open("good"), team.open("bad", {"broken": "yes"})
    for pull in (good, broken):
        pull.review()
        pull.queued()
    until(lambda: broken.queued()["phase"] == "building")
    assert good.runs() == broken.runs() == []
    team.gate.release()
    good.merged()
    broken.is_told("**Failed.**")


def test_when_the_quota_is_short_no_refusal_that_must_wait_holds_up_a_try(team):
    pull = team.open("tried")
    seconds_pass()
    team.server.limits.spend("core", team.server.limits.quota // 2)
    warm = team.open("warm")
    warm.review()
    team.gate.release()
    warm.merged()
    for who in (team.reader, team.reviewer, *[team.reader] * 12):
        pull.say("/try", who)
    pull.is_told("**The try passed.**")
    pull.say("/try", team.reviewer)
    until(lambda: len(pull.texts()) == 2)
    assert all("**The try passed.**" in each for each in pull.texts())


def test_a_writer_who_deletes_the_gates_refs_costs_no_promise(team):
    pulls = [team.open(f"kept-{number}") for number in range(3)]
    for pull in pulls:
        pull.review()
        pull.queued()
    refs = team.project.origin_git("for-each-ref", "--format=:%(refname)", "refs/tollgate").split()
    team.project.git("push", "origin", *refs)
    team.gate.release()
    for pull in pulls:
        pull.merged()
        assert len(pull.changes()) == 1
    team.gate.check_promises()


def test_check_tries_each_assumption_and_names_those_that_fail(team):
    repo = team.repo
    team.require(approvals=1)
    team.open("waiting")
    main = team.project.main
    assert findings(team, status=0) == {}
    repo.notices_merges = repo.decides_reviews = False
    assert findings(team, status=1).keys() == {"GitHub: review decision", "GitHub: carried merges"}
    assert team.project.main == main and "check" not in team.project.origin_git("for-each-ref")
    assert [each.state for each in repo.pulls if each.author == model.APP] == [
        *["merged"] * 2,
        *["closed"] * 2,
    ]


def test_talk_costs_no_reading_and_hides_no_approval_whose_webhook_was_lost(team):
    pull, marker = team.open("talkative"), team.open("marker")
    # Each is read once, for its commits.
    until(lambda: {pull.number, marker.number} <= team.server.read)
    first = team.open("first")
    first.review()
    first.queued()
    team.server.read.clear()
    pull.say("Looks fine.")
    pull.review(event="COMMENT")
    pull.label("bug")
    marker.review()
    marker.shows("position 2")
    assert pull.number not in team.server.read
    team.server.hook = {}
    with team.repo.lock:
        pull.review()
        for number in range(12):
            team.repo.comment(pull.model, "ann", f"Remark {number}")
    assert pull.queued()["commit"] == pull.commit


def test_a_landing_waits_for_the_log_to_say_what_has_changed(team):
    cancelled, chatty = pulls = [team.open(name) for name in ("cancelled", "chatty")]
    for pull in pulls:
        pull.review()
        pull.shows("position")
    seconds_pass(3)
    team.server.log_is_late = True
    team.lose_webhooks()
    with team.repo.lock:
        cancelled.delete(cancelled.say("/cancel"))
        chatty.delete(chatty.say("Never mind."))
    team.gate.release()
    until(lambda: "GitHub has yet to say how" in str(team.api.status()) or cancelled.state() == "merged")
    team.server.log_is_late = False
    assert team.api.endings(*(pull.changes()[0]["id"] for pull in pulls)) == ["withdrawn", "merged"]


async def test_api_calls_go_through_the_environments_proxy(monkeypatch):
    async def proxy(request):
        return web.json_response({"asked": request.raw_path})

    async with RawTestServer(proxy, host="127.0.0.1") as server, client_session() as session:
        monkeypatch.setenv("http_proxy", str(server.make_url("")))
        monkeypatch.setenv("no_proxy", "")
        settings = GitHub(url=reserve_url(), repo="a/b", app_id=1)
        reply = await Client(settings, Security(), session).getitem("/meta")
    assert reply == {"asked": f"{settings.url}/api/v3/meta"}
