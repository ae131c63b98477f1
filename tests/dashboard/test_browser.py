"""The dashboard of a real gate, in Chromium."""

import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.cluster.harness import DEADLINE_SECONDS, ENVIRONMENT, Gate, Project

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


def many_commits(project, count):
    stream = "".join(
        f"commit refs/heads/many/{number}\ncommitter Author <author@example.com> 0 +0000\ndata 0\n"
        f"from {project.root}\nM 100644 inline file-{number}\ndata 0\n\n"
        for number in range(count)
    )
    command = ["git", "fast-import", "--quiet"]
    subprocess.run(command, cwd=project.origin, env=ENVIRONMENT, input=stream, text=True, check=True)
    return project.origin_git("for-each-ref", "--format=%(objectname)", "refs/heads/many").split()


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
    api = gate.up("--workers", 4)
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
    expect(page.locator(".throughput .figure")).to_have_text("1 merged and 1 failed in all")
    expect(page.locator(".plots svg")).to_have_count(3)


def test_four_hundred_changes_fit_the_first_screen_and_can_be_filtered(gate, page):
    api = gate.up("--workers", 2, "--policy", "classic")
    gate.hold()
    with ThreadPoolExecutor(50) as pool:
        list(
            pool.map(
                lambda each: api.approve(each[1], author=f"dev-{each[0] % 10}"),
                enumerate(many_commits(gate.project, 400)),
            )
        )
    page.set_viewport_size({"width": 1280, "height": 720})
    visit(page, gate)
    expect(page.locator(".cell")).to_have_count(400)
    expect(page.locator(".cell").last).to_be_in_viewport(ratio=1)
    assert page.locator(".cell").last.bounding_box()["width"] >= 20
    window = api.status()["window"]
    expect(page.locator(".edge + .cell")).to_have_attribute("title", re.compile(rf"^{window + 1}\. "))

    page.get_by_role("link", name="Next").click()
    expect(page.locator(".queue .aside")).to_contain_text(re.compile("21.40 of 400"))
    page.get_by_label("Filter by author").fill("DEV-3")
    expect(page.locator(".queue .aside")).to_contain_text(re.compile("1.20 of 40P"))
    expect(page.locator(".cell:not(.faded)")).to_have_count(40)
    expect(page.locator(".queue a.quiet")).to_have_text(["dev-3"] * 20)

    page.set_viewport_size({"width": 390, "height": 800})
    assert page.locator("html").evaluate("html => html.scrollWidth") == 390


def test_it_says_why_nothing_merges_and_when_it_has_lost_the_gate(gate, page):
    api = gate.up("--workers", 4)
    banners = page.get_by_role("status")
    visit(page, gate)
    gate.cli("drain", "machine-1")
    expect(page.locator(".pool")).to_contain_text("machine-1drained")
    api.ask("POST", "/v1/pause", {"reason": MARKUP})
    expect(banners).to_contain_text(f"Merging is paused: {MARKUP}")
    gate.cli("resume")
    expect(banners).to_be_empty()

    project = gate.project
    red = project.branch("red", {"broken": "on main\n"})
    project.git("push", "origin", "red:main")
    expect(banners).to_contain_text("from outside the gate")
    api.approve(project.branch("bystander"))
    expect(banners).to_contain_text("main itself is failing")
    project.git("checkout", "--quiet", red)
    project.git("rm", "--quiet", "broken")
    fix = api.approve(project.branch("fix", on=red))
    expect(banners).to_contain_text(f"tollgate promote {fix}")

    gate.cluster.send(gate.cluster.nodes("coordinator"), signal.SIGKILL)
    expect(banners).to_contain_text("This coordinator does not answer")
    expect(page.locator("#page.stale .cell")).to_have_count(2)
    gate.cli("up")
    expect(page.locator("#page:not(.stale) .cell")).to_have_count(2)
