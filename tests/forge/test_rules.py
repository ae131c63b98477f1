"""Orders of events that a real Gitea gives only in a race, and rules too many to try there one by one."""

import json
from datetime import UTC, datetime

import pytest

from tollgate.forge.gitea.rules import Timeline, blocker
from tollgate.forge.gitea.wire import Check, End, Event, Protection, PullRequest, Review, User

OLD, HEAD = "a" * 40, "b" * 40
AT = datetime(2030, 1, 1, tzinfo=UTC)
PULL = PullRequest(
    number=1,
    state="open",
    updated_at=AT,
    title="Tolls",
    merged=False,
    draft=False,
    head=End("topic", HEAD),
    base=End("main", "c" * 40),
    user=User("ann"),
)


def push(commit):
    return "pull_push", json.dumps({"commit_ids": [commit]})


def say(text):
    return "comment", text


TIMELINES = {
    "after the push": ([push(HEAD), say("/merge")], [True]),
    "with a remark below": ([push(HEAD), say("/merge\r\nThanks!")], [True]),
    "before the push": ([push(OLD), say("/merge"), push(HEAD)], [False]),
    "the push is not recorded yet": ([push(OLD), say("/merge")], [False]),
    "a force push wiped the earlier one": ([say("/merge"), push(HEAD)], [False]),
    "the full id needs no record": ([push(OLD), say(f"/merge {HEAD}")], [True]),
    "a short id could be forged later": ([say(f"/merge {HEAD[:10]}"), push(HEAD)], [False]),
    "another commit is named": ([push(HEAD), say(f"/merge {OLD[:10]}")], [False]),
    "retargeted between two": (
        [push(HEAD), say("/merge"), ("change_target_branch", ""), say("/merge")],
        [False, True],
    ),
    "only mentioned": ([push(HEAD), say("Shall I\n/merge"), say("> /merge"), say("/merge later")], []),
}


@pytest.mark.parametrize("name", TIMELINES)
def test_a_merge_comment_stands_only_for_the_commit_that_was_there(name):
    entries, standing = TIMELINES[name]
    events = [Event(id, kind, AT, AT, body, user=User("rob")) for id, (kind, body) in enumerate(entries)]
    signals = Timeline(PULL, events, []).signals({"rob"}, AT)
    assert [not signal.void for signal in signals] == standing


def review(state, *, official=True, stale=False):
    return Review(1, state, HEAD, official, stale, dismissed=False)


@pytest.mark.parametrize(
    ("rule", "reviews", "checks", "expected"),
    [
        (Protection(required_approvals=1), [review("APPROVED", official=False)], [], "0 of 1"),
        (
            Protection(required_approvals=1, ignore_stale_approvals=True),
            [review("APPROVED", stale=True)],
            [],
            "0 of 1",
        ),
        (Protection(required_approvals=1), [review("APPROVED", stale=True)], [], None),
        (Protection(block_on_rejected_reviews=True), [review("REQUEST_CHANGES")], [], "requested changes"),
        (Protection(block_on_official_review_requests=True), [review("REQUEST_REVIEW")], [], "outstanding"),
        (
            Protection(),
            [review("REQUEST_CHANGES"), review("REQUEST_REVIEW")],
            [Check("lint", "failure")],
            None,
        ),
        (Protection(enable_status_check=True), [], [Check("lint", "pending")], "lint"),
        (
            Protection(enable_status_check=True),
            [],
            [Check("tollgate", "failure"), Check("lint", "skipped")],
            None,
        ),
    ],
)
def test_the_branch_rules_block_what_the_merge_button_would(rule, reviews, checks, expected):
    found = blocker(PULL, rule, reviews, checks)
    assert expected in found if expected else found == ""


@pytest.mark.parametrize(
    ("pattern", "context", "met"),
    [
        ("ci/{lint,unit}", "ci/unit", True),
        ("ci/{lint,unit}", "ci/docs", False),
        ("ci*", "ci/a/b", True),
        (r"CI \[x\]", "CI [x]", True),
        ("CI [x]", "CI [x]", False),
        ("a[!x]", "ab", True),
        ("a[^x]", "ab", True),
        ("a[", "a", False),
        ("CI / test (push), 3.11", "CI / test (push), 3.11", True),
    ],
)
def test_a_required_check_is_matched_as_gitea_does(pattern, context, met):
    rule = Protection(enable_status_check=True, status_check_contexts=[pattern])
    assert (blocker(PULL, rule, [], [Check(context, "success")]) == "") == met
