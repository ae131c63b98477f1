"""A failed pull request's page, from its verdict to the overturn, in Chromium."""

from playwright.sync_api import expect

from tests.cluster.early import EarlyJob
from tests.cluster.harness import until
from tests.dashboard.test_actions import act, page  # noqa: F401
from tests.forge.conftest import github_team  # noqa: F401
from tests.forge.test_overturns import fails, outage, overturned, start  # noqa: F401
from tests.forge.test_pending_verdicts import fails_early

# ruff: noqa: F811


def test_it_can_be_withdrawn_while_it_might_return_and_then_shows_its_overturn(github_team, outage, page):
    team = github_team
    start(team, outage)
    pull = team.open("a.db")
    pull.say("/merge", team.reviewer)
    failed = fails(pull)
    page.goto(f"{team.api.urls[0]}/#/changes/{failed['id']}?token={team.api.token}")
    expect(page.locator(".summary")).to_contain_text("the gate queues it again by itself")
    act(page, "Withdraw")
    expect(page.locator(".where")).to_contain_text("The gate will not queue it again")
    expect(page.locator("main").get_by_role("button", name="Withdraw")).to_have_count(0)
    outage.end()
    overturned(team, failed)
    expect(page.get_by_role("heading", level=1)).to_contain_text("overturned")
    expect(page.locator(".rebuilds tbody tr", has_text="passed")).to_have_count(12)
    page.get_by_role("link", name="Report").click()
    expect(page.locator(".days")).to_contain_text("1 (1 overturned)")


def test_a_pending_verdict_says_so_until_it_is_confirmed(github_team, tmp_path, page):
    team, job = github_team, EarlyJob(tmp_path)
    (failed,) = fails_early(team, job, "broken").changes()
    page.goto(f"{team.api.urls[0]}/#/?token={team.api.token}")
    expect(page.locator(".side")).to_contain_text("not yet confirmed")
    page.get_by_role("link", name="Report").click()
    expect(page.locator(".days")).to_contain_text("1 (1 not yet confirmed)")
    page.goto(f"{team.api.urls[0]}/#/changes/{failed['id']}")
    expect(page.get_by_role("heading", level=1)).to_contain_text("not yet confirmed")
    expect(page.locator(".pending")).to_contain_text("came before the full proof")
    page.set_viewport_size({"width": 1280, "height": 800})
    page.get_by_role("link", name="History").click()
    expect(page.locator(".ended").get_by_text("not yet confirmed", exact=True)).to_be_in_viewport(ratio=0.99)
    page.go_back()
    job.release_proofs()
    until(lambda: team.api.change(failed["id"])["upheld_by"])
    expect(page.locator(".summary")).to_contain_text("Confirmed by")
    expect(page.locator(".summary")).not_to_contain_text("not yet confirmed")
    for step, build in enumerate(team.api.change(failed["id"])["upheld_by"]):
        page.goto(f"{team.api.urls[0]}/#/changes/{failed['id']}")
        page.locator("dt:text('Confirmed by') + dd a").nth(step).click()
        expect(page.locator(".build")).to_contain_text(f"Build {build}")
