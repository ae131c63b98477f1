"""An admin waives main's jobs from a change's page, in Chromium."""

from playwright.sync_api import expect

from tests.dashboard.test_actions import act, page, press  # noqa: F401
from tests.forge.conftest import github_team  # noqa: F401
from tests.forge.test_jobs_file import weakens_its_own_test

# ruff: noqa: F811


def test_a_failed_edit_is_waived_and_retried(github_team, page):
    pull = weakens_its_own_test(github_team)
    api = github_team.api
    page.goto(f"{api.urls[0]}/#/changes/{pull.changes()[0]['id']}?token={api.token}")
    expect(page.locator("body")).to_contain_text("Jobs from .tollgate.toml")
    press(page.locator("main"), "Waive")
    page.get_by_label("Reason").fill("<b>It is meant to go</b>")
    press(page.get_by_role("dialog"), "Waive")
    expect(page.get_by_role("dialog")).to_be_hidden()
    act(page, "Retry")
    pull.merged()
    expect(page.locator(".summary")).to_contain_text("the admin token: <b>It is meant to go</b>")
