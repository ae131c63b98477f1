"""Signing in and acting, in Chromium on a phone's screen."""

import shutil
import signal

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.cluster.harness import DEADLINE_SECONDS
from tests.dashboard.test_browser import MARKUP, gate  # noqa: F401
from tests.forge.gitea_server import PASSWORD, running_gitea
from tests.signin.provider import running_provider

# ruff: noqa: F811


@pytest.fixture
def page():
    program = shutil.which("chromium") or pytest.skip("chromium is not on PATH")
    faults = []
    with sync_playwright() as playwright:
        # A provider's page may want styles from the internet.
        offline = [
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
            "--no-proxy-server",
        ]
        browser = playwright.chromium.launch(executable_path=program, args=offline)
        page = browser.new_page(viewport={"width": 360, "height": 740}, timezone_id="Asia/Tokyo")
        page.set_default_timeout(DEADLINE_SECONDS * 1000)
        page.on("pageerror", lambda error: faults.append(str(error)))
        yield page
    assert faults == []


def press(scope, name):
    scope.get_by_role("button", name=name, exact=True).click()


def act(page, name):
    press(page.locator("main"), name)
    assert page.evaluate("document.documentElement.scrollWidth") == 360
    press(page.get_by_role("dialog"), name)
    expect(page.get_by_role("dialog")).to_be_hidden()


def test_each_person_is_offered_what_they_may_do(gate, page, tmp_path):
    def sign_in(name):
        press(page, "Continue with single sign-on")
        press(page, name)

    def become(name, *actions):
        press(page, "Sign out")
        with page.expect_response("**/actions"):
            sign_in(name)
        expect(page.locator("#me")).to_have_text(f"{name}@example.com")
        expect(page.locator(".summary bdi")).to_have_text(MARKUP)
        expect(page.locator(".summary button")).to_have_text(list(actions))

    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 2, "--coordinators", 2)
        gate.hold()
        api.approve(gate.project.branch("first"))
        change = api.approve(gate.project.branch("second"), title=MARKUP)
        page.goto(f"{api.urls[0]}/sign-in?code=someone-elses&state=unknown")
        expect(page.get_by_role("status")).to_contain_text("not begun in this tab")
        sign_in("guest")
        expect(page.get_by_role("status")).to_contain_text("is in none of the groups")
        page.goto(f"{api.urls[0]}/#/changes/{change}?token={api.token}")
        become("bob")
        become("author", "Withdraw")
        expect(page.locator("#pause")).to_be_hidden()
        act(page, "Withdraw")
        expect(page.locator(".summary")).to_contain_text("Withdrawn byauthor@example.com")
        act(page, "Retry")
        become("ada", "Withdraw", "Promote")
    act(page, "Promote")
    assert (api.change(change + 1)["position"], api.change(change + 1)["urgent"]) == (1, False)

    press(page, "Pause…")
    page.get_by_label("Reason").fill(MARKUP)
    page.get_by_label("From").fill("2100-01-01T09:00")
    page.get_by_label("Until").fill("2099-01-01T09:00")
    press(page, "Pause")
    expect(page.get_by_role("alert")).to_contain_text("must end after it begins")
    page.get_by_label("Until").fill("")
    press(page, "Pause")
    expect(page.get_by_role("status")).to_contain_text(f"A pause is planned: {MARKUP}")
    assert [(each["by"], each["since"]) for each in api.status()["pauses"]] == [
        ("ada@example.com", 4102444800)
    ]
    act(page, "Call off")

    gate.cli("pause", "--reason", "an incident", "--until", "2100-01-01T00:00Z")
    gate.cluster.send([gate.cluster.node("coordinator-1")], signal.SIGKILL)
    expect(page.get_by_role("status")).to_contain_text("now reads from coordinator-2")
    api.get("/v1/changes")
    act(page, "Resume")
    assert api.status()["pauses"] == []


def test_a_sign_in_begins_again_if_the_provider_grants_no_offline_access(gate, page, tmp_path):
    begun = []
    page.on(
        "request", lambda each: each.post_data and each.url.endswith("/v1/sign-in") and begun.append(each)
    )
    refusal = {"error": "no offline tokens", "provider_error": "not_allowed"}
    page.route("**/v1/sessions", lambda route: route.fulfill(status=401, json=refusal), times=1)
    with running_provider(tmp_path) as provider:
        url = provider.serve(gate, "--workers", 1).urls[0]
        page.goto(f"{url}/#/history")
        press(page, "Continue with single sign-on")
        with page.expect_response("**/v1/sessions"):
            press(page, "ada")
        press(page, "ada")
        expect(page.locator("#me")).to_have_text("ada@example.com")
    assert [each.post_data_json.get("offline", True) for each in begun] == [True, False]
    assert page.url == f"{url}/#/history"


def test_gitea_is_a_provider_whose_teams_are_groups(gate, page):
    with running_gitea(shutil.which("gitea") or pytest.skip("gitea is not on PATH")) as gitea:
        url = gate.up("--workers", 1).urls[0]
        gitea.owner.call("POST", "/orgs", {"username": "acme"})
        client = {"name": "Tollgate", "redirect_uris": [f"{url}/sign-in"], "confidential_client": False}
        id = gitea.owner.call("POST", "/user/applications/oauth2", client)["client_id"]
        gate.cli("down")
        gate.up(settings=f'[oidc]\nissuer = "{gitea.url}"\nclient_id = "{id}"\nadmins = ["acme:owners"]')
        page.goto(f"{url}/#/history")
        press(page, "Continue with single sign-on")
        page.locator("#user_name").fill("owner")
        page.locator("#password").fill(PASSWORD)
        press(page, "Sign In")
        press(page, "Authorize Application")
        expect(page.locator("#me")).to_have_text("owner@example.com")
        expect(page.locator("#pause")).to_be_visible()
        assert page.url == f"{url}/#/history"


def test_one_sign_in_serves_every_gate_even_if_the_default_one_is_stopped(gate, page, tmp_path):
    settings = "[repo]\nstopped = true\n"
    for name in ("v1.2024", "v2"):
        gate.project.branch(name)
        settings += f'[[gates]]\nname = "{name}"\nbranch = "{name}"\n'
    with running_provider(tmp_path) as provider:
        url = provider.serve(gate, "--workers", 1, settings=settings).urls[0]
        page.goto(f"{url}/gates/v1.2024/")
        press(page, "Continue with single sign-on")
        press(page, "ada")
        expect(page.locator("#me")).to_have_text("ada@example.com")
    gate.cli("pause", "--gate", "v2")
    page.goto(f"{url}/gates/v2/")
    act(page, "Resume")
    assert gate.json("status", "--gate", "v2")["pauses"] == []


def test_a_promotion_that_a_proxy_sends_twice_passes_no_later_one(gate, page):
    api = gate.up("--workers", 1)
    gate.hold()
    _, own, later = (api.approve(gate.project.branch(name)) for name in "abc")
    copies = []

    def send_twice(route):
        if route.request.headers["tollgate-seen"] != "0" and not copies:
            copies.append(route.fetch().status)
            gate.cli("promote", later)
        route.continue_()

    page.route("**/promote", send_twice)
    page.goto(f"{api.urls[0]}/#/changes/{own}?token={api.token}")
    press(page.locator("main"), "Promote")
    press(page.get_by_role("dialog"), "Promote")
    expect(page.get_by_role("alert")).to_contain_text(f"has promoted change {later}")
    assert (copies, api.change(later)["position"]) == ([200], 1)


def test_a_retry_that_a_proxy_holds_back_undoes_no_later_withdrawal(gate, page):
    api = gate.up("--workers", 1)
    gate.hold()
    change = api.approve(gate.project.branch("one"))
    gate.cli("withdraw", change)
    sent = []
    page.on("request", lambda request: request.method == "POST" and sent.append(request))
    page.goto(f"{api.urls[0]}/#/changes/{change}?token={api.token}")
    act(page, "Retry")
    gate.cli("withdraw", change + 1)
    assert page.request.fetch(sent[-1]).status == 428
    assert api.status()["queued"] == 0
