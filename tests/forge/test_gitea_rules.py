"""Gitea's rules, which are too many to try one by one on a real server."""

from datetime import UTC, datetime

import pytest

from tollgate.base.config import Gitea
from tollgate.forge.gitea.rules import beyond_judging, opened_by_other_gates, refusal, unmet_checks
from tollgate.forge.gitea.wire import Check, End, Protection, PullRequest, Review

HEAD = "b" * 40
PULL = PullRequest(
    number=1,
    state="open",
    created_at=datetime(2030, 1, 1, tzinfo=UTC),
    updated_at=datetime(2030, 1, 1, tzinfo=UTC),
    title="Tolls",
    merged=False,
    draft=False,
    head=End("topic", HEAD),
    base=End("main", "c" * 40),
)


@pytest.mark.parametrize(
    ("version", "settings", "expected"),
    [
        ("1.24.7", {}, ""),
        ("1.26.0+dev-12-gabc", {}, ""),
        ("1.27.3", {}, "required_workflows"),
        ("28.3.0", {}, "required_workflows"),
        ("28.3.0", {"required_workflows": ()}, ""),
        ("29.0.1", {"required_workflows": ()}, "does not know the rules"),
        ("29.0.1", {"required_workflows": (), "accepted_version": "29.0"}, ""),
        ("29.0.1", {"accepted_version": "29.0"}, "required_workflows"),
        ("29.10.0", {"required_workflows": (), "accepted_version": "29.1"}, "does not know the rules"),
        ("1.28.0+dev", {"required_workflows": ()}, "does not know the rules"),
        ("11.0.1+gitea-1.22.0", {}, "does not know the rules"),
        ("development", {}, "does not know the rules"),
    ],
)
def test_a_version_whose_rules_are_not_all_in_sight_blocks(version, settings, expected):
    found = beyond_judging(version, Protection("main"), Gitea(url="http://127.0.0.1", repo="a/b", **settings))
    assert expected in found if expected else found == ""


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
    found = refusal(PULL, rule, reviews) or "".join(unmet_checks(rule, checks, {"main"}))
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
    assert (unmet_checks(rule, [Check(context, "success")], {"main"}) == ("", "")) == met


def test_a_check_that_has_failed_is_told_from_one_that_has_not_ended():
    rule = Protection(enable_status_check=True, status_check_contexts=["absent", "ci/*"])
    failed, pending = unmet_checks(rule, [Check("ci/a", "pending"), Check("ci/b", "warning")], {"main"})
    assert "ci/b" in failed and "absent" in pending


@pytest.mark.parametrize("order", [1, -1])
def test_two_checks_of_one_name_must_both_pass(order):
    rule = Protection(enable_status_check=True, status_check_contexts=["ci"])
    checks = [Check("ci", "failure"), Check("ci", "success")][::order]
    assert "ci" in unmet_checks(rule, checks, {"main"})[0]


def test_no_gate_waits_for_a_gates_status():
    rule = Protection(enable_status_check=True, status_check_contexts=["tollgate", "tollgate/main", "*"])
    assert unmet_checks(rule, [Check("tollgate/release", "failure")], {"main", "release"}) == ("", "")


@pytest.mark.parametrize(
    ("patterns", "opened"),
    [(["tollgate"], False), (["tollgate/main", "*"], False), (["tollgate*", "lint"], True), ([], True)],
)
def test_a_pattern_that_another_gates_status_meets_is_noticed(patterns, opened):
    rule = Protection(enable_status_check=True, status_check_contexts=patterns)
    assert opened_by_other_gates(rule, "main", {"main", "release"}) == opened
    assert not opened_by_other_gates(rule, "main", {"main"})
