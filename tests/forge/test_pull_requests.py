"""What people do on a pull request, and what they then see there. Gitea and the gate are real."""

import time

import pytest

from tests.cluster.harness import until


def test_an_approving_review_shows_progress_and_ends_as_merged(team):
    first, second = team.open("first"), team.open("second", title="Tidy <b>up</b>")
    first.review()
    status = first.shows("position 1")
    second.review()
    second.shows("position 2")
    change = second.queued()
    assert (change["commit"], change["author"]) == (second.commit, "ann")
    assert change["title"] == f"Tidy <b>up</b> (#{second.number})"
    assert status["status"] == "pending"
    assert status["target_url"] == f"{team.api.urls[0]}/#/changes/{first.queued()['id']}"

    team.gate.release()
    assert first.merged()["merge_commit_sha"] == first.changes()[0]["merged_as"]
    second.merged()
    assert first.status()["status"] == "success"
    assert len(first.comments()) == 1
    assert {"first", "second"} <= team.main().keys()

    team.gate.hold()
    third = team.open("third")
    third.say("/merge")
    third.shows("verdict expected at")


def test_a_failure_quotes_the_log_as_text(team):
    log = "FAILED test_tolls\n```\n@rob closes #1\n"
    broken = team.open("broken-one", {"broken": log})
    broken.review()
    team.gate.release()
    comment = broken.is_told("**Failed.**")
    assert f"````text\ntesting\n{log}````" in comment
    assert f"/#/builds/{broken.changes()[0]['build']}?shard=0" in comment
    assert broken.shows("Failed")["status"] == "failure"
    assert broken.read()["state"] == "open"


def test_a_failed_commit_is_queued_again_only_by_a_new_approval(team):
    broken = team.open("twice", {"broken": "no\n"})
    broken.review()
    team.gate.release()
    broken.is_told("**Failed.**")
    broken.say("Is that a flake?")
    broken.say("/merge")
    until(lambda: sum("**Failed.**" in each for each in broken.comments()) == 2)
    assert [each["state"] for each in broken.changes()] == ["failed", "failed"]


UNDOINGS = {
    "pushed": (lambda pull, _: pull.push({"more": "1"}, on=pull.commit), "was pushed after the approval"),
    "force-pushed": (lambda pull, _: pull.push({"other": "1"}), "was pushed after the approval"),
    "closed": (lambda pull, _: pull.edit(state="closed"), "the pull request was closed"),
    "retargeted": (lambda pull, _: pull.edit(base="release"), "the target changed to release"),
    "dismissed": (lambda pull, review: pull.dismiss(review), "rob's review was dismissed"),
    "rejected": (lambda pull, _: pull.review(event="REQUEST_CHANGES"), "rob"),
    "cancelled": (lambda pull, _: pull.say("/cancel"), "rob cancelled it"),
    "drafted": (lambda pull, _: pull.edit(title="WIP: wait"), "work in progress"),
}


@pytest.mark.parametrize("name", UNDOINGS)
def test_an_approval_is_withdrawn_when_its_pull_request_is(team, name):
    undo, why = UNDOINGS[name]
    pull = team.open(name)
    review = pull.review()
    pull.shows("position")
    undo(pull, review)
    assert why in pull.is_told("**Withdrawn.**")
    pull.shows("Withdrawn")
    assert [(each["commit"], each["state"]) for each in pull.changes()] == [(pull.commit, "withdrawn")]


def test_a_deleted_pull_request_is_withdrawn(team):
    pull = team.open("deleted")
    pull.review()
    change = pull.queued()
    team.call(team.owner, "DELETE", f"/issues/{pull.number}")
    assert team.api.verdict(change["id"])["state"] == "withdrawn"


def test_reopening_does_not_bring_an_approval_back(team):
    pull = team.open("reopened", title="WIP: soon")
    pull.review()
    pull.edit(state="closed")
    pull.edit(state="open", title="Ready")
    pull.shows("Not queued: the pull request was closed")
    assert pull.changes() == []


def test_a_review_of_an_older_commit_queues_nothing(team):
    pull = team.open("older")
    head = pull.push({"later": "1"}, on=pull.commit)
    pull.review(commit_id=pull.commit)
    pull.shows(f"Not queued: rob's approval is not of {head[:10]}", head)
    assert pull.changes() == []
    pull.say(f"/merge {head[:10]}")
    assert pull.queued()["commit"] == head


def test_a_reader_can_neither_queue_nor_cancel(team):
    pull = team.open("outsider")
    pull.review(team.reader)
    pull.say("/merge", team.reader)
    pull.shows("Not queued: eve may not merge into main")
    assert pull.changes() == []
    pull.review()
    pull.queued()
    pull.say("/cancel", team.reader)
    pull.say("/cancel", team.author)
    assert "ann cancelled it" in pull.is_told("**Withdrawn.**")


def test_a_comment_edited_into_a_command_queues_nothing(team):
    pull = team.open("edited")
    comment = pull.say("Not yet.")
    # Gitea's times are whole seconds.
    time.sleep(1.1)
    team.call(team.author, "PATCH", f"/issues/comments/{comment}", {"body": "/merge"})
    pull.shows("Not queued: rob's /merge was edited")
    assert pull.changes() == []


def test_an_approval_is_found_behind_many_reviews_and_comments(team):
    pull = team.open("chatty")
    for number in range(7):
        pull.review(event="COMMENT")
        pull.say(f"Point {number}")
    pull.review()
    assert pull.queued()["commit"] == pull.commit


def test_an_approved_pull_request_waits_for_its_dependency(team):
    needed, pull = team.open("needed"), team.open("dependent")
    owner, repo = team.repo.split("/")
    link = {"owner": owner, "repo": repo, "index": needed.number}
    team.call(team.author, "POST", f"/issues/{pull.number}/dependencies", link)
    pull.review()
    pull.shows(f"Not queued: it depends on #{needed.number}")
    needed.edit(state="closed")
    assert pull.queued()["commit"] == pull.commit


def test_a_stack_approved_from_the_top_waits_for_its_bottom(team):
    bottom = team.open("bottom")
    top = team.open("top", on=bottom.commit)
    top.review()
    top.shows(f"Not queued: it is built on #{bottom.number}")
    bottom.review()
    assert (bottom.queued()["position"], top.queued()["position"]) == (1, 2)


def test_a_pull_request_from_a_fork_lands(team):
    fork = team.reader.call("POST", f"/repos/{team.repo}/forks", {})["full_name"]
    commit = team.project.branch("forked", push=False)
    team.project.git("push", team.reader.git_url(fork), "forked")
    details = {"head": "eve:forked", "base": "main", "title": "From outside"}
    number = team.call(team.reader, "POST", "/pulls", details)["number"]
    team.call(team.reviewer, "POST", f"/issues/{number}/comments", {"body": "/merge"})
    team.gate.release()
    until(lambda: team.call(team.owner, "GET", f"/pulls/{number}")["merged"])
    assert team.project.git("show", f"{commit}:forked") == team.main()["forked"]


def test_a_suspect_is_warned_before_its_verdict(new_team):
    team = new_team
    team.gate.job = f"test -e broken && echo FAILED test_tolls && exit 1; {team.gate.job}"
    team.start("--policy", "scouted", job='failure_pattern = "^FAILED (?P<test>.+)"')
    team.connect()
    team.gate.hold()
    slow, broken = team.open("slow"), team.open("doubtful", {"broken": "yes"})
    slow.review()
    slow.queued()
    broken.review()
    assert broken.shows("Likely to fail: position 2")["status"] == "pending"
    assert "Not all required status checks" in broken.press_merge()
    broken.is_told("**Likely to fail.**")
    team.gate.release()
    assert "The failing test:\n\n```text\ntest_tolls\n```" in broken.is_told("**Failed.**")
    broken.shows("Failed: test_tolls")
    slow.merged()
    assert len(broken.comments()) == 2
