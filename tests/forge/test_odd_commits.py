"""Commits that git takes, and that Gitea can't put in a reply."""

import pytest

from tests.cluster.harness import until
from tollgate.forge.gitea.rules import names_branch

pytestmark = pytest.mark.parametrize("connected", ["gitea"], indirect=True)
DATES = {"far": "1700000000000 +0000", "zone": "1700000000 +2400"}


def dated(team, folder, name, date, on):
    git = team.project.git
    tree = git("rev-parse", team.project.branch(name, on=on, push=False) + "^{tree}")
    people = f"author A <a@example.com> {date}\ncommitter A <a@example.com> {date}"
    (file := folder / "commit").write_text(f"tree {tree}\nparent {on}\n{people}\n\nOddly dated\n")
    return git("hash-object", "-w", "-t", "commit", file)


@pytest.mark.parametrize("kind", DATES)
def test_with_one_at_mains_tip_the_rules_hold_and_pull_requests_land(team, tmp_path, kind):
    team.require(approvals=1)
    team.main()
    tip = dated(team, tmp_path, f"tip-{kind}", DATES[kind], team.project.git("rev-parse", "FETCH_HEAD"))
    team.force_main(tip)
    until(lambda: team.api.status()["main"] == tip)
    pull = team.open(f"after-{kind}")
    assert "0 of 1 required approvals" in pull.approve_by_token()[1]["error"]
    pull.review()
    team.gate.release()
    pull.merged()


@pytest.mark.parametrize("kind", DATES)
def test_one_in_a_pull_request_casts_no_doubt_on_the_others(team, tmp_path, kind):
    team.require()
    odd = team.open_at(f"odd-{kind}", dated(team, tmp_path, f"in-{kind}", DATES[kind], team.project.root))
    other = team.open(f"beside-{kind}", on=team.project.branch(f"first-{kind}", push=False))
    odd.say("Look at its date.")
    assert [each.approve_by_token()[1].get("error") for each in (other, odd)] == [None, None]
    team.gate.release()
    odd.merged()


def test_the_gate_picks_the_rule_that_gitea_does(team):
    for rule in ("rel/*", "REL/one", "Stable", "{a,b}-[0-9]", "rel/**", "v?.x"):
        team.call(team.owner, "POST", "/branch_protections", {"rule_name": rule, "enable_push": True})
    branches = ("rel/one", "rel/two/deep", "stable", "a-1", "c-1", "v1.x", "v10.x")
    team.project.git("push", "origin", *(f"{team.project.root}:refs/heads/{each}" for each in branches))
    for priority in (2, 99):
        team.call(team.owner, "PATCH", "/branch_protections/rel%2F*", {"priority": priority})
        rules = [each["rule_name"] for each in team.call(team.owner, "GET", "/branch_protections")]
        for branch in branches:
            told = team.call(team.owner, "GET", f"/branches/{branch}")["effective_branch_protection_name"]
            assert next((each for each in rules if names_branch(each, branch)), "") == told
