"""The dashboard of a real gate, in Chromium."""

import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.cluster.harness import DEADLINE_SECONDS, Api, Gate, Project, until
from tollgate.dashboard.routes import CROWDED

MARKUP = '<img src=x onerror="document.title=1"> & "quotes"'
expect.set_options(timeout=DEADLINE_SECONDS * 1000)


# Playwright runs an event loop of its own, which must be gone before any asyncio test or fixture runs.
@pytest.fixture
def page(gate):
    """Fails the test if a script throws, the policy is broken, or anything is asked of another host."""
    program = shutil.which("chromium") or pytest.skip("chromium is not on PATH")
    faults, asked = [], []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=program).new_page()
        page.set_default_timeout(DEADLINE_SECONDS * 1000)
        page.on("pageerror", lambda error: faults.append(str(error)))
        page.on("console", lambda line: "Failed to load resource" in line.text or faults.append(line.text))
        page.on("request", lambda request: asked.append(request.url))
        yield page
    assert faults == []
    assert [url for url in asked if not url.startswith(tuple(gate.api.urls))] == []


@pytest.fixture
def gate(tmp_path):
    gate = Gate(tmp_path, Project(tmp_path))
    gate.job = f"test -e broken && cat broken && exit 1; {gate.job}"
    yield gate
    gate.down()


def viewer_token(gate):
    return (gate.folder / "tokens" / "viewer").read_text().strip()


def visit(page, gate):
    page.goto(f"{gate.api.urls[0]}/#token={viewer_token(gate)}")


def test_a_drained_machine_is_not_called_idle_and_hides_no_queue(gate, page):
    api = gate.up("--workers", 1, "--coordinators", 2)
    gate.hold()
    api.approve(gate.project.branch("queued-one"))
    until(gate.runs)
    gate.cli("drain", "machine-1")
    visit(page, gate)
    expect(page.locator(".pool")).to_contain_text("machine-1draining")

    gate.cluster.send(cells := gate.cluster.nodes("cell"), signal.SIGSTOP)
    leader = api.status()["leader"]
    gate.cluster.send([each for each in gate.cluster.nodes() if each.name == leader], signal.SIGKILL)
    expect(page.locator(".pool")).to_contain_text("has yet to hear from a drained machine")
    expect(page.locator("main")).to_contain_text("queued-one")
    gate.cluster.send(cells, signal.SIGCONT)


def test_a_link_asks_for_the_token_once_and_then_leads_to_its_page(gate, page):
    api = gate.up("--workers", 1)
    change = api.approve(gate.project.branch("linked"))
    page.goto(f"{api.urls[0]}/#/changes/{change}")
    page.get_by_label("Token").fill("wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_role("status")).to_contain_text("does not take that token")
    page.get_by_label("Token").fill(viewer_token(gate))
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator(".summary h1")).to_contain_text("Add linked")
    page.reload()
    expect(page.locator(".summary h1 .pill")).to_have_text("merged")

    page.goto(f"{api.urls[0]}/#/changes/999")
    expect(page.get_by_role("status")).to_contain_text("There is no change 999")
    page.get_by_role("button", name="Sign out").click()
    page.reload()
    expect(page.get_by_label("Token")).to_be_visible()
    visit(page, gate)
    expect(page.locator(".endings")).to_contain_text("Add linked")
    assert viewer_token(gate) not in page.url


def test_it_follows_changes_to_their_verdicts_and_keeps_their_text_as_text(gate, page):
    # Builds are held, so the suspect and its controls all need workers of their own.
    api = gate.up("--workers", 8)
    visit(page, gate)
    expect(page.locator(".chain")).to_contain_text("Nothing is queued for main")
    gate.hold()
    good = api.approve(gate.project.branch("good"), author="ann")
    gate.chain_builds(1)
    bad = api.approve(
        gate.project.branch("bad", {"broken": f"\x1b[31m{MARKUP}\x1b[0m\n"}), title=MARKUP, author=MARKUP
    )
    expect(page.locator(".cell")).to_have_text([f"{good}", f"! {bad}"])
    expect(page.locator(".suspects")).to_contain_text(MARKUP)

    page.locator(".queue").get_by_role("link", name=MARKUP, exact=True).click()
    expect(page.get_by_label("Filter by author")).to_have_value(MARKUP)
    expect(page.locator(".queue tbody tr")).to_have_count(1)
    page.locator(".suspects a").click()
    expect(page.locator(".summary")).to_contain_text("Why it is a suspect")
    expect(page.locator(".summary bdi")).to_have_text(MARKUP)
    expect(page.locator(".log")).to_have_text(MARKUP)
    assert page.locator("main img").count() == 0

    page.goto(f"{api.urls[0]}/#/changes/{good}")
    expect(page.locator(".log")).to_have_text("testing")
    gate.release()
    expect(page.locator(".log")).to_have_text("testing passed")
    expect(page.locator(".builds")).to_contain_text("deciding")
    page.goto(f"{api.urls[0]}/#/builds/{api.verdict(bad)['build']}?shard=0")
    expect(page.locator(".build .pill")).to_have_text("failed")
    expect(page.locator(".log")).to_have_text(MARKUP)

    page.get_by_role("link", name="Tollgate").click()
    expect(page.locator(".endings .pill")).to_have_text(["failed", "merged"])
    rates = re.compile(r"^([\d.]+) verdicts and \1 approvals$")
    expect(page.locator(".throughput .figure")).to_have_text(rates)
    expect(page.locator(".plots svg")).to_have_count(4)
    # Only the report knows which builds decided a change.
    expect(page.locator(".waste")).not_to_contain_text("useful")


def test_four_hundred_changes_fit_the_first_screen_and_can_be_filtered(gate, page):
    api = gate.up("--workers", 2, "--policy", "classic")
    gate.hold()
    with ThreadPoolExecutor(50) as pool:
        list(
            pool.map(
                lambda each: api.approve(each[1], author=f"dev-{each[0] % 10}"),
                enumerate(gate.project.many_commits(400)),
            )
        )
    page.set_viewport_size({"width": 1280, "height": 720})
    visit(page, gate)
    expect(page.locator(".cell")).to_have_count(400)
    expect(page.locator(".cell").last).to_be_in_viewport(ratio=1)
    assert page.locator(".cell").last.bounding_box()["width"] >= 20
    window = api.status()["window"]
    expect(page.locator(".edge + .cell")).to_have_attribute("title", re.compile(rf"^{window + 1}\. "))

    expect(page.locator(".length .figure")).to_contain_text("400 now")
    expect(page.locator(".length g").last).to_contain_text("queued: 400")
    expect(page.locator(".outlook")).to_contain_text(re.compile(r"\d+ approved and 0 ended in the last"))
    assert "0 ended in the last" in gate.cli("status").stdout

    page.get_by_role("link", name="Next").click()
    expect(page.locator(".queue .aside")).to_contain_text(re.compile("21.40 of 400"))
    page.get_by_label("Filter by author").fill("DEV-3")
    expect(page.locator(".queue .aside")).to_contain_text(re.compile("1.20 of 40P"))
    expect(page.locator(".cell:not(.faded)")).to_have_count(40)
    expect(page.locator(".queue a.quiet")).to_have_text(["dev-3"] * 20)

    page.set_viewport_size({"width": 390, "height": 800})
    assert page.locator("html").evaluate("html => html.scrollWidth") == 390


def test_a_failed_change_leads_to_its_cause_and_a_phone_shows_verdicts_at_once(gate, page):
    api, project = gate.up("--workers", 4), gate.project
    gate.hold()
    parent = api.approve(
        commit := project.branch("bad", {"broken": "no\n"}), author="ann", title="Break it " * 12
    )
    child = api.approve(project.branch("child", on=commit), author="bo")
    page.set_viewport_size({"width": 390, "height": 800})
    visit(page, gate)
    page.get_by_label("Filter by author").fill("child")
    expect(page.locator(".queue tbody tr")).to_have_count(1)
    for column in ("State", "Verdict"):
        expect(page.locator(f".queue td[data-head={column}]")).to_be_in_viewport(ratio=1)
    gate.release()
    verdict = page.locator(".ended td[data-head=Verdict]")
    expect(verdict).to_contain_text(f"it depends on change {parent}, which did not land")
    expect(verdict).to_be_in_viewport(ratio=1)

    # The chain may be a second behind, and have that link too.
    page.locator(".ended").get_by_role("link", name="Add child").click()
    expect(page.locator(".summary")).to_contain_text(f"tollgate retry {child}")
    page.locator(".because a").click()
    expect(page.locator("h1 bdi")).to_contain_text("Break it")
    expect(page.locator(".reasons")).to_contain_text("on exactly what had landed ahead of it")
    for address, content in {
        "/": ".endings li",
        "/history": ".ended td",
        "/report": ".projects td",
        f"/changes/{parent}": ".builds td",
    }.items():
        page.goto(f"{api.urls[0]}/#{address}")
        expect(page.locator(content).first).to_be_visible()
        assert (
            page.locator("html, .card").evaluate_all("all => all.filter(e => e.scrollWidth > e.clientWidth)")
            == []
        )


def test_a_change_that_fails_beside_a_landed_one_is_told_which_and_is_no_flake(gate, page):
    gate.job = f"test -e left -a -e right && echo FAILED test_pair && exit 1; {gate.job}"
    api = gate.up("--workers", 4, settings="[[jobs]]\ntest_pattern = '^FAILED (?P<test>.+)'\n")
    earlier = [api.approve(gate.project.branch(name)) for name in ("one", "left", "two")]
    assert api.endings(*earlier) == ["merged"] * 3
    right = api.approve(gate.project.branch("right"))
    page.goto(f"{api.urls[0]}/#/changes/{right}?token={viewer_token(gate)}")
    expect(page.locator(".where")).to_contain_text(f"its tests failed together with change {earlier[1]}")
    expect(page.locator(".because")).to_contain_text("Add left")
    expect(page.locator(".reasons li", has_text="test_pair")).to_have_count(1)
    expect(page.locator(".probes")).to_contain_text("It tests the failed commit alone")
    expect(page.locator(".summary")).not_to_contain_text("tollgate retry")
    assert "The commit passes alone" in gate.cli("show", right).stdout

    gate.cli("revert", earlier[1], "--wait")
    gate.cli("retry", right, "--wait")
    page.get_by_role("link", name="Flakes").click()
    expect(page.locator(".flakes")).to_have_text(re.compile("No test has both failed and passed"))
    assert gate.json("flakes") == []
    gate.check_promises()


def test_a_build_on_a_teams_own_ci_links_to_its_checks(gate, page, tmp_path):
    (settings := tmp_path / "ci.toml").write_text(
        '[ci]\nsees_every_file = true\nchecks = ["<b>test", "lint"]\nmax_builds = 1'
    )
    gate.cli("up", "--config", settings, "--repo", gate.project.origin)
    api = gate.api
    change = api.approve(gate.project.branch("a"))
    build = until(lambda: api.change(change)["current_build"])
    commit = until(lambda: api.get(f"/v1/builds/{build}")["ci"])["commit"]
    report = {"commit": commit, "name": "<b>test", "state": "running", "url": "https://ci.example/1"}
    api.ask("POST", "/v1/checks", report | {"run": "1"}, gate.cluster.token("ci"))
    page.goto(f"{api.urls[0]}/#/builds/{build}?token={viewer_token(gate)}")
    expect(page.get_by_role("link", name="<b>test")).to_have_attribute("href", report["url"])
    expect(page.locator("body")).to_contain_text("<b>test (running), lint (expected)")


def test_history_comes_in_pages_and_a_flake_is_shown_but_not_held_against_its_change(gate, page, tmp_path):
    flaked = tmp_path / "flaked"
    gate.job = f"test -e unlucky && mkdir {flaked} && echo 'FAILED <b>test_clock' && exit 1; {gate.job}"
    api = gate.up("--workers", 4, settings="[[jobs]]\nfailure_pattern = '^FAILED (?P<test>.+)'\n")
    unlucky = api.approve(gate.project.branch("unlucky"), title="The first of all")
    assert api.endings(unlucky) == ["merged"]
    gate.hold()
    for commit in gate.project.many_commits(22):
        api.ask("DELETE", f"/v1/changes/{api.approve(commit)}")
    visit(page, gate)
    page.get_by_role("link", name="All history").click()
    expect(page.locator(".ended tbody tr")).to_have_count(20)
    page.get_by_role("link", name="Next").click()
    expect(page.locator(".ended tbody tr").last).to_contain_text("The first of all")
    page.get_by_label("Filter by author").fill(api.change(unlucky)["commit"][:8])
    expect(page.locator(".ended .aside")).to_have_text("1 change")

    page.get_by_role("link", name="Flakes").click()
    expect(page.locator(".proven .name")).to_have_text("<b>test_clock")
    page.get_by_role("link", name=f"change {unlucky}").click()
    expect(page.locator(".builds")).to_contain_text("Not held against this change: <b>test_clock")
    expect(page.locator("main .red")).to_have_count(0)

    api.approve(gate.project.branch("waiting"))
    gate.cli("pause", "--reason", "release freeze")
    page.get_by_role("link", name="Report").click()
    expect(page.locator(".causes li").first).to_contain_text("Merging is paused: release freeze")
    expect(page.locator(".projects")).to_contain_text("(top level)")


def test_a_long_log_opens_at_its_first_failure_as_a_terminal_would_show_it(gate, page):
    passes = "".join(
        f"tests/test_errors.py::test_error_{number} PASSED{' .' * 12}\n" for number in range(40_000)
    )
    bar = "\x1b]0;title\x07  0%\r\x1b[K 50%\r\x1b[2K\x1b[1m\x1b(B100% done!\b\r\n"
    failure = "tests/test_cart.py::test_total \x1b[31mFAILED\x1b[0m\r\n"
    api = gate.up("--workers", 2)
    log = f"ERRORS: 0\n{passes}{bar}{failure}{passes}FAILED tests/test_cart.py::test_total - no\n"
    change = api.approve(gate.project.branch("bad", {"broken": log}))
    assert api.endings(change) == ["failed"]
    for width in (1280, 390):
        page.set_viewport_size({"width": width, "height": 800})
        page.goto("about:blank")
        page.goto(f"{api.urls[0]}/#/builds/{api.change(change)['build']}?token={viewer_token(gate)}")
        mark = page.locator(".log mark")
        expect(mark).to_have_text("tests/test_cart.py::test_total FAILED")
        expect(mark).to_be_in_viewport(ratio=1)
        assert mark.evaluate("mark => mark.previousSibling.data") == "\n".join(
            [*passes.splitlines()[-1:], "100% done", ""]
        )
    page.get_by_role("button", name="End").click()
    expect(mark).not_to_be_in_viewport()
    page.get_by_role("button", name="First failure").click()
    expect(mark).to_be_in_viewport()


def test_an_outdated_link_signs_nobody_out_and_an_unknown_address_says_so(gate, page):
    api = gate.up("--workers", 1)
    visit(page, gate)
    expect(page.locator(".chain")).to_be_visible()
    page.goto(f"{api.urls[0]}/#/history?token=rotated-away")
    expect(page.get_by_role("status")).to_contain_text("The token in that link is out of date")
    expect(page.locator(".ended")).to_be_visible()
    page.reload()
    expect(page.locator(".ended")).to_be_visible()
    for address in ("#/nowhere", "#nowhere", "#/changes/abc", f"#/changes/{'9' * 30}", "changes/1"):
        page.goto("about:blank")
        page.goto(f"{api.urls[0]}/{address}")
        expect(page.locator("main")).to_contain_text("There is no page at this address")
    page.get_by_role("link", name="Go to the queue").click()
    expect(page.locator(".chain")).to_be_visible()


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_it_moves_to_another_coordinator_when_its_own_is_lost(gate, page, blow):
    api = gate.up("--workers", 1, "--coordinators", 2)
    visit(page, gate)
    expect(page.locator(".chain")).to_be_visible()
    own, other = gate.cluster.nodes("coordinator")
    gate.cluster.send([own], blow)
    try:
        expect(page.get_by_role("status")).to_contain_text(f"This page now reads from {other.name}")
        Api(api.urls[1:], api.token).approve(gate.project.branch("later"))
        expect(page.locator("#page:not(.stale) .endings")).to_contain_text("Add later")
    finally:
        gate.cluster.send([own], signal.SIGKILL)


def test_it_takes_overviews_from_a_standby_while_the_leader_is_crowded(gate, page):
    api = gate.up("--workers", 1, "--coordinators", 2)
    status = api.status()
    leader = status["api"].pop(status["leader"])
    ((name, standby),) = status["api"].items()

    def call_it_crowded(route):
        reply = route.fetch()
        route.fulfill(response=reply, headers=reply.headers | {CROWDED: "1"})

    page.route(f"{leader}/v1/overview", call_it_crowded, times=1)
    with page.expect_response(lambda reply: reply.url == f"{standby}/v1/overview" and reply.status == 200):
        page.goto(f"{leader}/#token={viewer_token(gate)}")
    gate.cluster.send([each for each in gate.cluster.nodes() if each.name == name], signal.SIGKILL)
    Api([leader], api.token).approve(gate.project.branch("later"))
    expect(page.locator("#page:not(.stale) .endings")).to_contain_text("Add later")
    expect(page.locator(".elsewhere")).to_have_count(0)


def test_a_page_of_a_frozen_gate_does_not_look_live(gate, page):
    gate.up("--workers", 1, "--coordinators", 1)
    visit(page, gate)
    expect(page.locator(".chain")).to_be_visible()
    gate.cluster.send(coordinators := gate.cluster.nodes("coordinator"), signal.SIGSTOP)
    try:
        expect(page.get_by_role("status")).to_contain_text("The gate is slow to answer")
        expect(page.locator("#page.stale")).to_be_visible()
    finally:
        gate.cluster.send(coordinators, signal.SIGCONT)
    expect(page.locator("#page:not(.stale)")).to_be_visible()
    expect(page.get_by_role("status")).not_to_contain_text("slow to answer")


def test_a_change_behind_a_suspect_links_to_it(gate, page):
    api = gate.up("--workers", 8)
    gate.hold()
    bad = api.approve(gate.project.branch("bad", {"broken": "FAILED"}))
    behind = api.approve(gate.project.branch("behind"))
    page.set_viewport_size({"width": 360, "height": 700})
    page.goto(f"{api.urls[0]}/#/changes/{behind}?token={viewer_token(gate)}")
    expect(page.locator(".hold-up")).to_contain_text("without it")
    assert f"Change {bad} is ahead of it" in str(gate.cli("show", behind))
    page.locator(".hold-up a").first.click()
    expect(page.locator(".summary h1 .pill")).to_have_text("suspect")


def test_the_link_to_a_stand_in_needs_no_sign_in_and_the_banner_goes_with_the_cause(gate, page):
    api = gate.up("--workers", 1, "--coordinators", 2)
    visit(page, gate)
    expect(page.locator(".chain")).to_be_visible()
    own, _ = gate.cluster.nodes("coordinator")
    gate.cluster.send([own], signal.SIGKILL)
    link = page.get_by_role("link", name="Open it there")
    assert viewer_token(gate) not in link.get_attribute("href")
    gate.cli("up")
    expect(page.get_by_role("status")).not_to_contain_text("now reads from")

    gate.cluster.send(gate.cluster.nodes("coordinator")[:1], signal.SIGKILL)
    link.click()
    expect(page).to_have_url(f"{api.urls[1]}/#/")
    expect(page.locator(".chain")).to_be_visible()


def test_it_says_why_nothing_merges_and_when_it_has_lost_the_gate(gate, page):
    api = gate.up("--workers", 4)
    banners = page.get_by_role("status")
    visit(page, gate)
    gate.cli("drain", "machine-1")
    expect(page.locator(".pool")).to_contain_text("machine-1drained")
    api.ask("POST", "/v1/pause", {"reason": MARKUP})
    expect(banners).to_contain_text(f"Merging is paused: {MARKUP}")
    second = gate.json("pause", "--reason", "a freeze")["pause_id"]
    expect(banners).to_contain_text(f"Merging is paused: a freeze (pause {second}, by the admin token")
    expect(banners).to_contain_text(f"Merging is paused: {MARKUP} (pause ")
    gate.cli("resume", "--all")
    expect(banners).to_be_empty()

    project = gate.project
    red = project.branch("red", {"broken": "on main\n"})
    project.git("push", "origin", "red:main")
    expect(banners).to_contain_text("from outside the gate")
    api.approve(project.branch("bystander"))
    expect(banners).to_contain_text("main itself is failing")
    expect(banners).to_contain_text(re.compile(r"Build \d+ of main alone failed in job test, shard 0"))
    project.git("checkout", "--quiet", red)
    project.git("rm", "--quiet", "broken")
    fix = api.approve(project.branch("fix", on=red))
    expect(banners).to_contain_text(f"tollgate promote {fix}")

    gate.cluster.send(gate.cluster.nodes("coordinator"), signal.SIGKILL)
    expect(banners).to_contain_text("This coordinator does not answer")
    expect(page.locator("#page.stale .cell")).to_have_count(2)
    gate.cli("up")
    expect(page.locator("#page:not(.stale) .cell")).to_have_count(2)


def test_a_change_keeps_the_failed_tests_of_a_shard_that_was_stopped(gate, page, tmp_path):
    gate.job = (
        "test -e broken || exit 0; echo FAILED test_$TOLLGATE_SHARD; test $TOLLGATE_SHARD = 0 || sleep 600;"
        f" until test -e {tmp_path}/go; do sleep 0.1; done; exit 1"
    )
    settings = "[[jobs]]\nshards = 2\ntest_pattern = '^FAILED (?P<test>.+)'\n"
    api = gate.up("--workers", 4, "--policy", "classic", settings=settings)
    change = api.approve(gate.project.branch("bad", {"broken": "no"}))
    until(lambda: all(f"test_{shard}" in str(api.get("/v1/events?after=0")) for shard in (0, 1)))
    (tmp_path / "go").touch()
    first = api.get(f"/v1/changes/{change}/story")["builds"][0]["id"]
    until(lambda: api.get(f"/v1/builds/{first}")["state"] == "failed")

    assert "test_0, test_1" in gate.cli("show", change).stdout
    page.goto(f"{api.urls[0]}/#/changes/{change}?build={first}&shard=1&token={viewer_token(gate)}")
    expect(page.locator(".build .facts")).to_contain_text("test_0, test_1")
    expect(page.locator(".shards")).to_contain_text("Stopped after test_1 failed")


def test_a_withdrawn_change_is_not_excused_and_a_log_outlasts_its_cells_absence(gate, page):
    api = gate.up("--workers", 1, "--coordinators", 2, "--policy", "classic")
    gate.cli("pause", "--reason", "ticket change 4711")
    change = api.approve(gate.project.branch("bad", {"broken": "no"}))
    until(lambda: api.change(change)["phase"] == "failing")
    for route, part in ((f"changes/{change}", ".where"), ("report", ".causes")):
        page.goto("about:blank")
        page.goto(f"{api.urls[0]}/#/{route}?token={viewer_token(gate)}")
        expect(page.locator(part)).to_contain_text("ticket change 4711")
        expect(page.get_by_role("link", name="change 4711")).to_have_count(0)
    gate.cli("withdraw", change)
    assert "not held against" not in gate.cli("show", change).stdout

    build = api.get(f"/v1/changes/{change}/story")["builds"][0]["id"]
    [log] = gate.folder.glob(f"nodes/cell-*/logs-v1/*/{build}.*")
    cluster = gate.cluster
    cluster.send([cluster.node(log.parts[-4])], signal.SIGKILL)
    page.goto(f"{api.urls[0]}/#/changes/{change}?build={build}")
    expect(page.locator(".build")).to_contain_text("so the log can't be read now")
    expect(page.locator(".builds")).not_to_contain_text("Not held against")
    gate.cli("up")
    expect(page.locator(".log")).to_have_text("no")
    expect(page.locator(".build")).not_to_contain_text("The log is gone")
    expect(page.locator(".build")).not_to_contain_text("can't be read")
    assert api.send("GET", f"/v1/builds/{build}/log?offset={2**53 - 1}")[0] == 200
