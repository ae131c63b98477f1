"""Asking for a try, reading it and cancelling it, in Chromium."""

from playwright.sync_api import expect

from tests.cluster.conftest import gate, project  # noqa: F401
from tests.cluster.test_tries import JOB, up
from tests.dashboard.test_actions import page  # noqa: F401

# ruff: noqa: F811


def ask(page, commit):
    page.get_by_role("link", name="Tries").click()
    page.get_by_role("button", name="Try a commit…").click()
    page.get_by_role("textbox", name="Commit").fill(commit)
    page.get_by_role("dialog").get_by_role("button", name="Try a commit").click()


def test_a_try_is_asked_for_read_and_cancelled(gate, project, page):
    api = up(gate, "--workers", 1, settings=JOB)
    page.goto(f"{api.urls[0]}/#/?token={api.token}")
    ask(page, project.branch("bad", {"probe.sh": "echo FAILED test_a; echo the reason; exit 1"}))
    expect(page.get_by_role("heading", level=1)).to_contain_text("Add bad failed", timeout=120_000)
    expect(page.locator(".build .facts")).to_contain_text("test_a")
    expect(page.locator(".build")).to_contain_text("the reason")

    ask(page, project.branch("slow", {"probe.sh": "sleep 600"}))
    page.get_by_role("button", name="Cancel the try").click()
    page.get_by_role("dialog").get_by_role("button", name="Cancel the try").click()
    expect(page.get_by_role("heading", level=1)).to_contain_text("cancelled")
    page.get_by_role("link", name="Tries").click()
    expect(page.locator(".tries .pill")).to_have_text(["cancelled", "failed"])
