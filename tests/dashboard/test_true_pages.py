"""What pages say after a sign-out, a failover or a retry, in Chromium."""

import signal
import time

from playwright.sync_api import expect

from tests.cluster.early import LARGE_POOL, EarlyJob
from tests.cluster.harness import Api, until
from tests.dashboard.test_actions import page, press  # noqa: F401
from tests.dashboard.test_browser import gate  # noqa: F401
from tests.signin.provider import running_provider

# ruff: noqa: F811


def test_signing_out_clears_every_tab_and_its_title(gate, page):
    api, context = gate.up("--workers", 1), page.context.browser.new_context()
    change = api.approve(gate.project.branch("secret"))
    for tab in (tabs := [context.new_page(), context.new_page()]):
        # A tab in the background does not poll.
        tab.add_init_script("Object.defineProperty(document, 'hidden', { value: true })")
        tab.goto(f"{api.urls[0]}/#/changes/{change}?token={api.token}")
        expect(tab).to_have_title(f"Change {change}: Add secret · Tollgate")
    press(tabs[1], "Sign out")
    for tab in tabs:
        expect(tab).to_have_title("Tollgate")
        expect(tab.locator(".summary")).to_have_count(0)


def test_a_dialog_takes_no_blank_reason_and_does_not_outlive_a_sign_out_in_another_tab(gate, page):
    api, context = gate.up("--workers", 1), page.context.browser.new_context()
    asking, other = context.new_page(), context.new_page()
    for tab in (asking, other):
        tab.goto(f"{api.urls[0]}/#token={api.token}")
    press(asking, "Pause…")
    asking.get_by_label("Reason").fill("   ")
    press(asking, "Pause")
    expect(asking.locator("dialog input:invalid")).to_have_count(1)
    press(other, "Sign out")
    expect(asking.locator("dialog")).to_be_empty()
    expect(asking.get_by_label("Token")).to_be_editable()
    assert api.status()["pauses"] == []


def test_retry_is_not_offered_for_a_child_whose_parent_was_withdrawn(gate, page):
    api = gate.up("--workers", 1)
    gate.hold()
    parent = api.approve(gate.project.branch("parent"))
    child = api.approve(gate.project.branch("child"), after=parent)
    gate.cli("withdraw", parent)
    assert api.endings(child) == ["failed"]
    with page.expect_response("**/actions") as offered:
        page.goto(f"{api.urls[0]}/#/changes/{child}?token={api.token}")
    assert offered.value.json() == {"actions": []}
    expect(page.locator(".summary")).to_contain_text(f"tollgate retry {parent} {child}")
    page.goto(f"{api.urls[0]}/#/changes/{parent}")
    expect(page.locator(".summary button")).to_have_text(["Retry"])
    assert len(gate.json("retry", parent, child)) == 2


def test_signing_out_ends_the_sign_in_at_every_coordinator(gate, page, tmp_path):
    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 1, "--coordinators", 2)
        page.goto(api.urls[0])
        press(page, "Continue with single sign-on")
        press(page, "ada")
        page.get_by_text("ada@example.com").wait_for()
    session = page.evaluate("localStorage.getItem('tollgate.token')")
    with page.expect_response(lambda response: response.request.method == "DELETE"):
        press(page, "Sign out")
    page.get_by_label("Token").wait_for()
    assert Api(api.urls[1:], session).send("POST", "/v1/pause", {})[0] == 401


def test_a_page_at_another_name_whose_coordinator_died_says_where_to_act(gate, page, tmp_path):
    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 1, "--coordinators", 2)
        page.goto(f"{api.urls[0].replace('127.0.0.1', 'localhost')}/#token={api.token}")
        press(page, "Pause…")
        page.get_by_label("Reason").fill("a freeze")
        with page.expect_request("**/v1/pause") as sent:
            press(page, "Pause")
        assert "tollgate-own-page" in sent.value.headers
        expect(page.get_by_role("dialog")).to_be_hidden()
        expect(page.get_by_role("status")).to_contain_text("a freeze")
        gate.cluster.send([gate.cluster.node("coordinator-1")], signal.SIGKILL)
        expect(page.get_by_role("status")).to_contain_text("now reads from coordinator-2")
        press(page.locator("main"), "Resume")
        press(page.get_by_role("dialog"), "Resume")
        expect(page.get_by_role("alert")).to_contain_text("Nothing was done")
        press(page, "Close")
        press(page, "Sign out")
        press(page, "Continue with single sign-on")
        page.wait_for_url(f"{api.urls[1]}/**")
        press(page, "Continue with single sign-on")
        press(page, "ada")
        expect(page.locator("#me")).to_have_text("ada@example.com")


def test_an_authors_link_lists_nobody_elses_changes(gate, page):
    api = gate.up("--workers", 1)
    gate.hold()
    ids = [api.approve(gate.project.branch(name), author=name) for name in ("ann", "joanna")]
    page.goto(f"{api.urls[0]}/#/changes/{ids[0]}?token={api.token}")
    page.get_by_role("link", name="ann", exact=True).click()
    (rows := page.locator(".queue tbody tr")).first.wait_for()
    assert rows.count() == 1


def test_a_change_whose_retry_has_landed_advises_no_retry(gate, page, tmp_path):
    gate.job = f"test ! -e broken || test -e {tmp_path / 'mended'}"
    api = gate.up("--workers", 4)
    api.verdict(change := api.approve(gate.project.branch("bad", {"broken": "x"})))
    (tmp_path / "mended").touch()
    gate.cli("retry", change, "--wait")
    page.goto(f"{api.urls[0]}/#/changes/{change}?token={api.token}")
    assert "tollgate retry" not in page.locator(".summary").inner_text()
    expect(page.locator(".summary")).to_contain_text(f"approved again, as change {change + 1}")


def test_the_report_names_a_pause_after_the_queue_has_drained(gate, page):
    api = gate.up("--workers", 1)
    gate.cli("pause", "--reason", "a freeze")
    change = api.approve(gate.project.branch("held"))
    # A pause of under a second is not remembered.
    since = time.monotonic()
    until(lambda: time.monotonic() > since + 2)
    gate.cli("resume")
    api.verdict(change)
    page.goto(f"{api.urls[0]}/#/report?token={api.token}")
    expect(page.locator(".days")).to_contain_text("Merging was paused for")
    assert "Merging was paused for" in gate.cli("report").stdout


def test_a_long_title_does_not_cut_off_the_mark_of_an_urgent_change(gate, page):
    api = gate.up("--workers", 1)
    gate.hold()
    gate.cli("promote", api.approve(gate.project.branch("long-" * 30 + "title")), "--urgent")
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(f"{api.urls[0]}/#/?token={api.token}")
    expect(page.locator(".queue").get_by_text("urgent", exact=True)).to_be_in_viewport(ratio=0.99)


def test_the_quarantine_takes_no_blank_name_and_says_what_it_replaces(gate, page):
    api = gate.up("--workers", 1)
    page.goto(f"{api.urls[0]}/#/flakes?token={api.token}")
    press(page, "Quarantine…")
    expect(page.get_by_role("dialog")).to_contain_text("this replaces its reason and expiry")
    page.get_by_label("Test, as a job names it").fill("   ")
    page.get_by_label("Reason").fill("flaky")
    expect(page.locator("dialog input:invalid")).to_have_count(1)


def test_a_gates_address_is_a_page_even_if_there_are_no_gates(gate, page):
    api = gate.up("--workers", 1)
    answer = page.goto(f"{api.urls[0]}/gates/nope/")
    assert answer.status == 404 and "text/html" in answer.headers["content-type"]
    expect(page.locator("body")).to_contain_text("There is no gate named nope")


def test_a_click_on_a_build_brings_its_panel_into_view(gate, page):
    api = gate.up("--workers", 1)
    api.verdict(change := api.approve(gate.project.branch("good")))
    page.set_viewport_size({"width": 1280, "height": 300})
    page.goto(f"{api.urls[0]}/#/changes/{change}?token={api.token}")
    expect(page.locator(".build")).to_be_visible()
    expect(page.locator(".build")).not_to_be_in_viewport()
    page.locator(".builds tbody a").last.dispatch_event("click")
    expect(page.locator(".build")).to_be_in_viewport()


def test_the_advice_for_a_child_names_a_parent_that_was_withdrawn_after_it_failed(gate, page, tmp_path):
    gate.job = (job := EarlyJob(tmp_path)).command
    api = gate.up(*LARGE_POOL)
    api.verdict(api.approve(gate.project.branch("first")))
    until(lambda: not api.status()["workers"]["busy"])
    job.hold_proofs()
    parent = api.approve(gate.project.branch("parent", {"broken": "x"}))
    child = api.approve(gate.project.branch("child"), after=parent)
    api.verdict(api.approve(gate.project.branch("behind")))
    gate.cli("withdraw", parent)
    assert api.endings(parent, child) == ["failed", "failed"]
    page.goto(f"{api.urls[0]}/#/changes/{child}?token={api.token}")
    expect(page.locator(".summary")).to_contain_text(f"tollgate retry {parent} {child}")
    assert len(gate.json("retry", parent, child)) == 2
