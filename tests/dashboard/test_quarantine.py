"""An admin quarantines a test from the page of flakes, in Chromium."""

from playwright.sync_api import expect

from tests.dashboard.test_actions import press
from tests.dashboard.test_browser import MARKUP, gate, page, viewer_token  # noqa: F401

# ruff: noqa: F811

TEST = "Test<i>&x=1"


def test_an_admin_takes_a_suggestion_and_ends_it_and_a_viewer_only_looks(gate, page, tmp_path):
    once = f"test -e a && mkdir {tmp_path}/once && echo '--- FAIL: {TEST}' && exit 1"
    gate.job = f"""{once}; sed 's/^/[tollgate] EXCUSED /' "$TOLLGATE_QUARANTINE\""""
    api = gate.up("--workers", 2, "--test-output", "go")
    assert api.endings(api.approve(gate.project.branch("a"))) == ["merged"]
    assert f"quarantine add '{TEST}' --reason" in gate.cli("flakes").stdout
    page.goto(f"{api.urls[0]}/#/flakes?token={api.token}")
    dialog, listed = page.get_by_role("dialog"), page.locator(".quarantine.listed")

    press(page.locator(".suggested"), "Quarantine…")
    page.get_by_label("Reason").fill(MARKUP)
    page.get_by_label("Its file").fill("absent")
    press(dialog, "Quarantine")
    expect(page.get_by_role("alert")).to_contain_text("no file or folder absent")
    page.get_by_label("Its file").fill("README")
    press(dialog, "Quarantine")
    expect(listed).to_contain_text(MARKUP)
    expect(page.locator(".suggested")).to_have_count(0)
    assert api.endings(api.approve(gate.project.branch("b"))) == ["merged"]
    expect(listed).to_contain_text("failed 1 of 1 runs")

    press(listed, "Quarantine…")
    page.get_by_label("Test, as a job names it").fill("TestOther")
    page.get_by_label("Reason").fill("It times out")
    press(dialog, "Quarantine")
    expect(listed.locator("tbody tr")).to_have_count(2)
    press(listed.locator("tr", has_text=TEST), "End")
    press(dialog, "End")
    expect(listed.locator("tbody tr")).to_have_count(1)
    assert [each["test"] for each in gate.json("quarantine", "list")] == ["TestOther"]

    press(page, "Sign out")
    page.goto(f"{api.urls[0]}/#/flakes?token={viewer_token(gate)}")
    expect(listed).to_contain_text("It times out")
    expect(page.locator("#page button")).to_have_count(0)
    assert api.ask("POST", "/v1/quarantine", {"test": "a", "reason": "b"}, viewer_token(gate))[0] == 403
