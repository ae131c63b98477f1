"""Setting up, the branch's own rules, and what goes wrong between a real Gitea and a real gate."""

import hmac
import json
import time
import urllib.error
import urllib.request

from tests.cluster.harness import until
from tests.forge.gitea_server import OPENER
from tests.forge.team import Team
from tollgate.local.ports import reserve_url


def notices(team):
    return " ".join(team.api.status()["notices"])


def deliver(url, body, secret):
    signature = {"X-Gitea-Signature": hmac.new(secret.encode(), body, "sha256").hexdigest()} if secret else {}
    try:
        with OPENER.open(
            urllib.request.Request(f"{url}/v1/webhooks/gitea", body, signature), timeout=60
        ) as reply:
            return reply.status
    except urllib.error.HTTPError as error:
        return error.code


def test_setting_up_names_what_is_missing_and_leaves_older_approvals_alone(new_team):
    team = new_team
    old = team.open("old")
    old.review()
    team.start()
    until(lambda: "no webhook for the gate: run `tollgate gitea connect`" in notices(team))

    team.call(team.owner, "PUT", "/collaborators/gate", {"permission": "write"})
    assert f"make gate an administrator of {team.repo}" in team.connect(status=1)
    assert not (team.gate.folder / "tokens" / "gitea-webhook").exists()
    team.call(team.owner, "PUT", "/collaborators/gate", {"permission": "admin"})
    team.protect(enable_merge_whitelist=True, merge_whitelist_usernames=["rob"])
    assert "add gate to those who may merge into main" in team.connect(status=1)
    until(lambda: "add gate to those who may merge into main" in notices(team))
    team.protect(enable_merge_whitelist=True, merge_whitelist_usernames=["rob", "gate"])
    until(lambda: not notices(team))

    team.gate.hold()
    new = team.open("new")
    new.say("/merge", team.author)
    new.shows("Not queued: ann may not merge into main")
    new.review()
    new.queued()
    # Gitea's times are whole seconds. Connecting again must not disown what is queued.
    time.sleep(1.1)
    team.connect()
    assert len(team.call(team.owner, "GET", "/hooks")) == 1
    team.gate.release()
    new.merged()
    assert old.changes() == [] and old.status()["description"] == ""
    old.say("/merge")
    old.merged()


def test_the_branch_rules_hold_though_the_gate_pushes_past_them(gitea, tmp_path):
    gitea.owner.call("POST", "/orgs", {"username": "tolls"})
    details = {
        "name": "mergers",
        "permission": "write",
        "units_map": {"repo.code": "write", "repo.pulls": "write"},
    }
    mergers = gitea.owner.call("POST", "/orgs/tolls/teams", details)["id"]
    team = Team(gitea, tmp_path, "tolls")
    for name in ("rob", "gate"):
        gitea.owner.call("PUT", f"/teams/{mergers}/members/{name}")
    team.call(team.owner, "PUT", "/teams/mergers")
    team.protect(required_approvals=2, enable_status_check=True, status_check_contexts=["tollgate", "ci/*"])
    team.protect(enable_merge_whitelist=True, merge_whitelist_teams=["mergers"])
    try:
        team.start()
        team.connect()
        team.gate.hold()
        pull = team.open("ruled")
        pull.say("/merge", team.author)
        pull.shows("Not queued: ann may not merge into main")
        pull.review()
        pull.shows("Not queued: it has 1 of 2 required approvals")
        second = pull.review(team.owner)
        pull.shows("Not queued: the required check ci/* has not passed")
        for number in range(7):
            check = {"context": f"ci/{number}", "state": "success" if number else "failure"}
            team.call(team.owner, "POST", f"/statuses/{pull.commit}", check)
        assert pull.changes() == []
        team.call(team.owner, "POST", f"/statuses/{pull.commit}", {"context": "ci/0", "state": "success"})
        pull.queued()
        pull.dismiss(second)
        assert "1 of 2 required approvals" in pull.is_told("**Withdrawn.**")
    finally:
        team.gate.down()


def test_webhooks_alone_are_enough_and_must_be_signed(new_team):
    team = new_team
    team.start("--coordinators", 2, sync_seconds=3600)
    cluster = team.gate.cluster
    leader = team.api.status()["leader"]
    team.connect("--gate-url", cluster.node(leader).url)
    # The other one takes over, so every webhook from here on goes through a standby.
    team.gate.kill(leader)
    until(lambda: team.api.status()["leader"] not in (None, leader))
    team.gate.cli("up")
    team.gate.hold()

    pull = team.open("hooked")
    pull.review()
    pull.queued()
    head = pull.push({"again": "1"})
    pull.is_told("**Withdrawn.**")
    pull.say("/merge")
    assert pull.queued()["commit"] == head

    secret = (team.gate.folder / "tokens" / "gitea-webhook").read_text().strip()
    body = json.dumps(
        {"action": "closed", "pull_request": {"number": pull.number, "body": "x" * 200_000}}
    ).encode()
    for url in team.api.urls:
        assert [deliver(url, body, each) for each in (None, "guess", secret, secret)] == [401, 401, 202, 202]
        assert deliver(url, b"[", secret) == 400
    team.gate.release()
    pull.merged()
    assert [each["state"] for each in pull.changes()] == ["withdrawn", "merged"]


def test_a_squashed_stack_lands_in_order_with_every_webhook_lost(new_team):
    team = new_team
    team.start(method="squash")
    team.connect("--gate-url", reserve_url())
    stack = [team.open("layer-0")]
    for number in range(1, 7):
        stack.append(team.open(f"layer-{number}", on=stack[-1].commit))
    for pull in stack:
        pull.review()
    landed = []
    for pull in stack:
        landed.append(pull.merged()["merge_commit_sha"])
        team.call(team.author, "DELETE", f"/branches/{pull.branch}")
    assert len(team.main()) == 8
    assert team.project.git("rev-list", "--reverse", f"{team.project.root}..FETCH_HEAD").split() == landed
    assert [len(pull.changes()) for pull in stack] == [1] * 7


def test_what_happens_while_the_gate_is_down_is_acted_on_once(new_team):
    team = new_team
    team.start()
    team.connect()
    done, kept, moved, raced = map(team.open, ("done", "kept", "moved", "raced"))
    done.review()
    done.merged()
    team.gate.hold()
    for pull in (kept, moved):
        pull.review()
        pull.queued()

    team.gate.kill("coordinator-1")
    moved.edit(base="release")
    raced.say("/merge")
    head = raced.push({"unreviewed": "1"})
    team.gate.cli("up")
    moved.is_told("the target changed to release")
    raced.shows("Not queued: rob's approval is not of", head)
    team.gate.release()
    kept.merged()
    assert team.main().keys() == {"README", "done", "kept"}
    assert [len(pull.comments()) for pull in (done, kept, moved, raced)] == [1, 1, 1, 0]


def test_a_push_that_is_seen_too_late_does_not_land_or_pass_for_merged(new_team):
    team = new_team
    team.start()
    team.connect()
    team.gate.hold()
    pull = team.open("late")
    pull.review()
    change = pull.queued()
    token = team.gate.folder / "tokens" / "gitea"
    working = token.read_text()
    token.write_text("revoked")
    until(lambda: "401" in notices(team))
    pull.push({"unreviewed": "1"}, on=pull.commit)
    team.gate.release()
    assert team.api.verdict(change["id"])["state"] == "merged"
    token.write_text(working)
    pull.is_told("has **not** landed")
    assert pull.read()["state"] == "open"
    assert team.main().keys() == {"README", "late"}


def test_nothing_is_withdrawn_while_gitea_is_down_or_hides_the_repository(new_team):
    team = new_team
    team.start()
    team.connect()
    team.gate.hold()
    pull = team.open("patient")
    pull.review()
    pull.shows("position 1")

    team.server.stop()
    try:
        until(lambda: "does not answer" in notices(team))
    finally:
        team.server.start()
    team.call(team.owner, "DELETE", "/collaborators/gate")
    pull.say("A webhook about a pull request that the gate can't see")
    until(lambda: f"GET /api/v1/repos/{team.repo} with 404" in notices(team))
    team.call(team.owner, "PUT", "/collaborators/gate", {"permission": "admin"})
    team.protect(enable_push=True, enable_push_whitelist=True, push_whitelist_usernames=["gate"])
    team.gate.release()
    pull.merged()
    assert len(pull.changes()) == 1
    until(lambda: not notices(team))
