"""Which approval answers a request for changes, on a pull request that is then merged into another branch."""

import pytest


@pytest.fixture
def fix(github_team):
    """Its second commit, `refused`, has a request for changes."""
    team = github_team
    team.start(connected=True)
    team.gate.hold()
    team.project.git("push", "origin", f"{team.project.root}:refs/heads/develop")
    fix = team.open("fix", base="develop")
    fix.refused = fix.push({"refused": "1"}, on=fix.commit)
    fix.review(event="REQUEST_CHANGES", commit_id=fix.refused)
    return fix


def amend(team, fix):
    """With a commit that is never its head, which only a merge with no open request can clear."""
    return fix.push({"amended": "1"}, on=team.project.branch("middle", on=fix.commit, push=False))


def refusal_on(team, commit):
    return team.open(f"on-{commit[:10]}", on=commit).approve_by_token()[1].get("error", "")


@pytest.fixture
def after_an_amendment(github_team, fix):
    """The merged head, which was pushed on top of an approved amendment."""
    amended = amend(github_team, fix)
    fix.review(commit_id=amended)
    last = fix.push({"last": "1"}, on=amended)
    fix.merge_by_hand()
    return last


def test_an_approved_amendment_clears_no_refused_commit(github_team, fix, after_an_amendment):
    assert "has requested changes" in refusal_on(github_team, fix.refused)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may lie beneath a copy of the refused one")
def test_an_approved_amendment_is_an_answer_after_a_push(github_team, after_an_amendment):
    assert refusal_on(github_team, after_an_amendment) == ""


def test_approving_a_commit_beneath_a_rebased_copy_is_no_answer(github_team, fix):
    branch = github_team.project.branch
    beneath = branch("reworded", {"fix": "reworded"}, push=False)
    last = fix.push({"last": "1"}, on=branch("copy", {"refused": "1"}, on=beneath, push=False))
    fix.review(commit_id=beneath)
    fix.merge_by_hand()
    assert "has requested changes" in refusal_on(github_team, last)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any later approval takes it off the head")
def test_approving_a_commit_beneath_a_rebased_head_is_no_answer(github_team, fix):
    beneath = github_team.project.branch("reworded", {"fix": "reworded"}, push=False)
    copy = fix.push({"refused": "1"}, on=beneath)
    fix.review(commit_id=beneath)
    fix.merge_by_hand()
    assert "has requested changes" in refusal_on(github_team, copy)


def test_a_correction_that_was_dropped_is_no_answer(github_team, fix):
    fix.review(commit_id=fix.push({"mended": "1"}, on=fix.refused))
    last = fix.push({"last": "1"}, on=fix.refused)
    fix.merge_by_hand()
    assert "has requested changes" in refusal_on(github_team, last)


def test_approving_a_commit_beneath_one_that_is_then_amended_is_no_answer(github_team, fix):
    fix.review(commit_id=fix.commit)
    last = amend(github_team, fix)
    fix.merge_by_hand()
    assert "has requested changes" in refusal_on(github_team, last)
