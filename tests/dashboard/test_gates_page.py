"""Moving between gates, in Chromium on a phone's screen."""

import re

import pytest
from playwright.sync_api import expect

from tests.cluster.conftest import gate, project  # noqa: F401
from tests.cluster.harness import Api
from tests.dashboard.test_actions import act, page, press  # noqa: F401
from tests.signin.provider import running_provider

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


def test_signing_out_on_a_stopped_gates_page_ends_the_sign_in(gate, page, tmp_path):
    gate.project.git("push", "origin", "HEAD:refs/heads/release")
    settings = '[[gates]]\nname = "rel"\nbranch = "release"\n'
    with running_provider(tmp_path) as provider:
        url = provider.serve(gate, "--workers", 1, settings=settings).urls[0]
        page.goto(f"{url}/gates/rel/")
        press(page, "Continue with single sign-on")
        press(page, "ada")
        expect(page.locator("#me")).to_have_text("ada@example.com")
        session = page.evaluate("localStorage.getItem('tollgate.token')")
        gate.cli("down")
        provider.serve(gate, "--workers", 1, settings=f"{settings}stopped = true\n")
    expect(page.get_by_role("status")).to_contain_text("stopped")
    assert Api([url], session).ask("GET", "/v1/me")[0] == 200
    with page.expect_response(lambda response: response.request.method == "DELETE"):
        press(page, "Sign out")
    assert Api([url], session).ask("GET", "/v1/me")[0] == 401


def test_a_stopped_or_mistyped_gate_has_a_page_that_leads_to_the_others(gate, page):
    gate.project.git("push", "origin", "HEAD:refs/heads/release")
    api = gate.up(settings='[repo]\nstopped = true\n[[gates]]\nname = "rel"\nbranch = "release"\n')
    page.goto(f"{api.urls[0]}/gates/rel/#token={api.token}")
    expect(page.locator("#gate")).to_contain_text("rel")
    for name, words in (
        ("default", "Gate default has stopped = true"),
        ("rle", "There is no gate named rle"),
    ):
        page.goto(f"{api.urls[0]}/gates/{name}/")
        expect(page.locator(".card")).to_contain_text(words)
        expect(page.locator(".card")).not_to_have_css("border-radius", "0px")
        page.get_by_role("link", name="See all gates").click()
        page.get_by_role("link", name="rel", exact=True).wait_for()


@pytest.mark.parametrize("kind", ["", "[[jobs]]\nruns_all_tests = true\n"], ids=["undeclared", "declared"])
def test_a_mistyped_job_on_another_branch_names_that_branch_and_the_typo_and_no_change(gate, page, kind):
    gate.project.git("push", "origin", "HEAD:refs/heads/release/1.x")
    gate.job = "pytset"
    api = gate.up(settings=f'[repo]\nbranch = "release/1.x"\n{kind}')
    change = api.approve(gate.project.branch("innocent"))
    page.goto(f"{api.urls[0]}/#/changes/{change}?token={api.token}")
    banners = page.get_by_role("status")
    expect(banners).to_contain_text("release/1.x itself fails its tests")
    expect(banners).to_contain_text(re.compile("pytset: (command )?not found"))
    assert not re.search(rf"\bmain\b|change {change}\b", banners.inner_text())
    # Only the diff of a job that declares nothing can be the cause.
    assert ("diff" in banners.inner_text()) == (not kind)
    assert not re.search(r"\bmain\b", page.locator(".summary").inner_text())
    gate.project.git("push", "origin", f"{gate.project.branch('outside')}:refs/heads/release/1.x")
    expect(banners).to_contain_text("release/1.x was moved")
