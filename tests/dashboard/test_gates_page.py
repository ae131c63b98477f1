"""Moving between gates, in Chromium on a phone's screen."""

from playwright.sync_api import expect

from tests.cluster.conftest import gate, project  # noqa: F401
from tests.dashboard.test_actions import act, page  # noqa: F401

# ruff: noqa: F811


def test_the_list_of_gates_leads_to_each_ones_own_pages(gate, page):
    gate.project.git("push", "origin", "HEAD:refs/heads/release")
    api = gate.up(settings='[[gates]]\nname = "rel"\nbranch = "release"\n')
    gate.cli("pause", "--gate", "rel", "--reason", "a freeze")
    gate.cli("approve", gate.project.branch("fix"), "--gate", "rel")
    page.goto(f"{api.urls[0]}/#token={api.token}")
    page.get_by_role("link", name="Gates").click()
    page.get_by_text("a freeze").wait_for()
    assert page.evaluate("document.documentElement.scrollWidth") == 360
    page.get_by_role("link", name="rel", exact=True).click()
    page.get_by_text("Add fix").first.wait_for()
    expect(page.locator("#gate")).to_contain_text("rel")
    act(page, "Resume")
    assert gate.json("status", "--gate", "rel")["paused"] is None
    page.goto(f"{api.urls[0]}/")
    expect(page.locator("#gate")).to_contain_text("default")
    page.locator("#pause").click()
    expect(page.get_by_role("dialog")).to_contain_text("Gate default")
