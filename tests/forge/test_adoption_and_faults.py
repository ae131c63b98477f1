"""What goes wrong between a forge and a real gate."""

import hmac
import json
import urllib.error
import urllib.request

from tests.cluster.harness import tollgate, until
from tests.forge.gitea_server import OPENER
from tollgate.local.ports import reserve_url


def deliver(url, forge, body, secret):
    signature = hmac.new((secret or "").encode(), body, "sha256").hexdigest()
    signed = (
        {"X-Gitea-Signature": signature}
        if forge == "gitea"
        else {"X-Hub-Signature-256": f"sha256={signature}"}
    )
    request = urllib.request.Request(f"{url}/v1/webhooks/{forge}", body, signed if secret else {})
    try:
        with OPENER.open(request, timeout=60) as reply:
            return reply.status
    except urllib.error.HTTPError as error:
        return error.code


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

    secret = (team.gate.folder / "tokens" / f"{team.forge}-webhook").read_text().strip()
    body = json.dumps(
        {"action": "closed", "pull_request": {"number": pull.number, "body": "x" * 200_000}}
    ).encode()
    for url in team.api.urls:
        assert [deliver(url, team.forge, body, each) for each in (None, "guess", secret, secret)] == [
            401,
            401,
            202,
            202,
        ]
        assert deliver(url, team.forge, b"[", secret) == 400
        assert deliver(url, "other", body, secret) == 404
    team.gate.release()
    pull.merged(head)
    assert [each["state"] for each in pull.changes()] == ["withdrawn", "merged"]


def test_a_webhook_that_finds_the_forge_in_trouble_does_not_wait_for_a_distant_sync(gitea_team):
    team = gitea_team
    team.start(sync_seconds=3600, connected=True)
    team.gate.hold()
    team.open("first").review()
    until(lambda: team.api.status()["queued"])
    with team.api_refusing():
        pull = team.open("unlucky")
        pull.review()
        until(lambda: f"/{pull.number} with 401" in team.notices())
    pull.queued()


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
        landed.append(pull.merged()["merged_as"])
        team.project.git("push", "origin", f":{pull.branch}")
    assert len(team.main()) == 8
    assert team.project.git("rev-list", "--reverse", f"{team.project.root}..FETCH_HEAD").split() == landed
    assert [len(pull.changes()) for pull in stack] == [1] * 7


def test_what_happens_while_the_gate_is_down_is_acted_on_once(new_team):
    team = new_team
    team.start()
    team.connect()
    done, kept, moved, raced, extended = map(team.open, ("done", "kept", "moved", "raced", "extended"))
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
    extended.say("/merge")
    added = extended.push({"unreviewed": "2"}, on=extended.commit)
    team.gate.cli("up")
    moved.is_told("the target changed to release")
    raced.shows("Not queued: rob's approval is not of", head)
    extended.shows("Not queued: rob's approval is not of", added)
    team.gate.release()
    kept.merged()
    assert team.main().keys() == {"README", "done", "kept"}
    assert "**Not queued.**" in raced.is_told(f"comment /merge {head}")
    each = int(team.forge == "gitea")
    assert [len(pull.comments()) for pull in (done, kept, moved, raced)] == [each, each, each, 1]


def test_a_commit_that_lands_after_a_later_push_does_not_pass_for_merged(new_team):
    team = new_team
    team.start()
    team.connect()
    team.gate.hold()
    pull = team.open("late")
    pull.review()
    change = pull.queued()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        pull.push({"unreviewed": "1"}, on=pull.commit)
        team.gate.cli("promote", change["id"], "--urgent")
        team.gate.release()
        assert team.api.verdict(change["id"])["state"] == "merged"
    pull.is_told("has **not** landed")
    assert pull.state() == "open"
    assert team.main().keys() == {"README", "late"}


def test_a_status_of_the_last_leader_that_arrives_late_is_put_right(github_team):
    team = github_team
    team.start(connected=True)
    team.gate.hold()
    pull = team.open("overwritten")
    pull.review()
    stale = pull.shows("position")
    team.restart()
    team.gate.release()
    pull.merged()
    pull.runs()[-1]["output"]["title"] = stale["description"]
    pull.merged()


def test_a_dry_run_writes_nothing_on_a_pull_request(new_team):
    team = new_team
    team.start(repo="dry_run = true")
    team.connect()
    pull = team.open("tried")
    pull.say("/merge")
    change = pull.queued()
    until(lambda: team.api.change(change["id"])["phase"] == "passed")
    pull.say("/cancel")
    assert team.api.verdict(change["id"])["state"] == "withdrawn"
    pull.say("/merge")
    pull.queued()
    assert (pull.status()["description"], pull.comments()) == ("", [])


def test_beside_another_gate_the_status_has_the_branchs_name_and_opens_no_other_button(new_team):
    team = new_team
    team.start(sync_seconds=3600, connected=True)
    early = team.open("early", base="release")
    until(lambda: early.approve_by_token()[0] == 409)
    config = team.gate.folder / "release.toml"
    text = (team.gate.folder / "tollgate.toml").read_text()
    config.write_text(text.replace("[repo]", '[repo]\nbranch = "release"'))
    tollgate(team.forge, "connect", "--config", config, "--gate-url", reserve_url(), status=None)
    team.connect()
    fix = team.open("fix")
    backport = team.propose("fix", fix.commit, base="release")
    fix.review()
    until(lambda: fix.state() == "merged")
    fix.context = "tollgate/main"
    until(lambda: "success" in (fix.status().get("status"), backport.status().get("status")))
    assert backport.status().get("status") != "success"
    if team.forge == "gitea":
        checks = {"enable_status_check": True, "status_check_contexts": ["tollgate"]}
        team.call(team.owner, "POST", "/branch_protections", {"rule_name": "release"} | checks)
        assert "Not all required status checks" in backport.press_merge()


def test_status_does_not_say_that_it_merges_while_the_forge_cannot_be_read(github_team):
    team = github_team
    team.start(connected=True)
    until(lambda: not team.api.status()["stalled"])
    with team.api_refusing():
        until(lambda: team.api.status()["stalled"])
        assert "STALLED: no pull request can land" in team.gate.cli("status").stdout
    until(lambda: not team.api.status()["stalled"])
