"""A change's page shows its jobs that do not vote, in Chromium."""

from playwright.sync_api import expect

from tests.dashboard.test_actions import page  # noqa: F401
from tests.forge.conftest import github_team  # noqa: F401
from tests.forge.test_advice import merges_before_its_lint_fails

# ruff: noqa: F811


def test_a_failure_after_the_verdict_leads_to_its_log(github_team, page):
    (change,) = merges_before_its_lint_fails(github_team).changes()
    page.goto(f"{github_team.api.urls[0]}/#/changes/{change['id']}?token={github_team.api.token}")
    lint = page.locator(".advice tbody tr", has_text="lint")
    expect(lint).to_contain_text("failed")
    lint.get_by_role("link").click()
    expect(page.locator(".build")).to_contain_text("bad: @style")
