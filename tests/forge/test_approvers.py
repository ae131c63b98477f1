"""The forge's rules hold for every approver but an admin, through the API and the command line too."""

import pytest

from tests.cluster.harness import refusal, tollgate, until


@pytest.fixture(scope="module")
def ruled(connected):
    """Reviews queue nothing here, so that what is queued is the token's doing."""
    connected.gate.down()
    config = connected.gate.folder / "tollgate.toml"
    config.write_text(config.read_text().replace("sync_seconds", 'queue_on = "command"\nsync_seconds'))
    connected.gate.cli("up")
    return connected


@pytest.fixture
def team(ruled, team):
    team.require(approvals=1)
    return team


def as_approver(team):
    token = team.gate.cluster.token("approver")
    return {"cwd": team.project.clone, "TOLLGATE_URL": team.api.urls[0], "TOLLGATE_TOKEN": token}


def approve(team, commit, key):
    token = team.gate.cluster.token("approver")
    return team.api.ask("POST", "/v1/changes", {"commit": commit, "key": key}, token)


def test_a_token_lands_a_pull_request_only_once_its_rules_are_met(team):
    team.require(approvals=1, checks=("lint",))
    pull = team.open("by-token")
    assert "it has 0 of 1 required approvals" in refusal("approve", pull.commit, **as_approver(team))
    pull.review()
    status, reply = approve(team, pull.commit, "mine")
    assert status == 409 and "the required check lint has not passed" in reply["error"]
    team.report(pull.commit, "lint", "success")
    status, change = approve(team, pull.commit, "mine")
    assert (status, change["key"], change["pull"]) == (201, "mine", pull.number)
    pull.shows("position 1")
    team.gate.release()
    pull.merged()
    status, again = approve(team, pull.commit, "mine")
    assert (status, again["id"], again["state"]) == (200, change["id"], "merged")


def test_only_an_admin_lands_what_no_pull_request_allows(team):
    bare = team.project.branch("bare")
    bottom = team.open("unread")
    top = team.open("on-unread", on=bottom.commit)
    top.review()
    moved = team.open("moved-on")
    moved.review()
    moved.push({"later": "1"}, on=moved.commit)
    for commit, why in (
        (bare, "not the head of an open pull request"),
        (moved.commit, "not the head of an open pull request"),
        (top.commit, f"it is built on #{bottom.number}"),
    ):
        status, reply = approve(team, commit, commit)
        assert status == 409 and why in reply["error"]
    assert approve(team, top.commit, f"{team.forge}/{top.number}/1")[0] == 400
    ids = [team.api.approve(commit) for commit in (bare, bottom.commit)]
    team.gate.release()
    assert team.api.endings(*ids) == ["merged", "merged"]
    assert "admin" in refusal("revert", ids[0], **as_approver(team))


def test_a_tokens_retry_of_a_stack_queues_all_of_it(team):
    bottom = team.open("stack-bottom")
    pulls = [bottom, team.open("stack-top", on=bottom.commit)]
    for pull in pulls:
        pull.review()
    ids = [approve(team, pull.commit, pull.branch)[1]["id"] for pull in pulls]
    for id in reversed(ids):
        team.gate.cli("withdraw", id)
    tollgate("retry", *ids, **as_approver(team))
    team.gate.release()
    for pull in pulls:
        until(lambda pull=pull: [each["state"] for each in pull.changes()] == ["withdrawn", "merged"])


def test_a_tokens_retry_of_a_parent_brings_its_queued_child_along(team):
    first, bottom = team.open("held-first"), team.open("held-bottom")
    pulls = [first, bottom, team.open("held-top", on=bottom.commit)]
    for pull in pulls:
        pull.review()
    ids = [approve(team, pull.commit, pull.branch)[1]["id"] for pull in pulls]
    team.gate.cli("withdraw", ids[1])
    tollgate("retry", ids[1], **as_approver(team))
    team.gate.release()
    for pull in pulls[1:]:
        until(lambda pull=pull: [each["state"] for each in pull.changes()] == ["withdrawn", "merged"])


def test_a_token_is_nobody_on_a_list_of_those_who_may_merge(team):
    team.require(mergers=("rob",))
    pull = team.open("listed")
    assert "none of those who may merge" in approve(team, pull.commit, "listed")[1]["error"]
    pull.review()
    assert approve(team, pull.commit, "listed")[0] == 201


def test_what_a_token_queued_is_withdrawn_with_its_pull_request_and_not_retried(team):
    pushed, dismissed, cancelled = pulls = [team.open(name) for name in ("t-push", "t-dismiss", "t-cancel")]
    reviews = [pull.review() for pull in pulls]
    ids = [approve(team, pull.commit, pull.branch)[1]["id"] for pull in pulls]
    team.gate.kill("coordinator-1")
    pushed.push({"more": "1"}, on=pushed.commit)
    dismissed.dismiss(reviews[1])
    cancelled.say("/cancel")
    team.gate.cli("up")
    assert team.api.endings(*ids) == ["withdrawn"] * 3
    dismissed.shows("Withdrawn: it has 0 of 1 required approvals")
    done = tollgate("retry", ids[1], status=1, **as_approver(team))
    assert "0 of 1 required approvals" in done.stderr + done.stdout
    dismissed.review()
    tollgate("retry", ids[1], **as_approver(team))
    until(lambda: [each["state"] for each in dismissed.changes()] == ["withdrawn", "queued"])
