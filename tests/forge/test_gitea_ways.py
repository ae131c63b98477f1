"""Where a real Gitea does what its API's description would not lead one to expect."""

import pytest

from tests.cluster.harness import until
from tests.forge.team import Team
from tollgate.config import Gitea, Security
from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.interface import ForgeError
from tollgate.net import client_session
from tollgate.tokens import Tokens


def test_those_who_may_write_through_a_team_may_merge(gitea, tmp_path):
    gitea.owner.call("POST", "/orgs", {"username": "roads"})
    team, people, ids = Team(gitea, tmp_path, "roads"), {}, {}
    for name, code in (("coders", "write"), ("writers", "read")):
        details = {
            "name": name,
            "permission": "read",
            "units_map": {"repo.code": code, "repo.pulls": "write"},
        }
        people[name], ids[name] = (
            gitea.account(f"{name}-1"),
            gitea.owner.call("POST", "/orgs/roads/teams", details)["id"],
        )
        gitea.owner.call("PUT", f"/teams/{ids[name]}/members/{name}-1")
        team.call(team.owner, "PUT", f"/teams/{name}")
    try:
        team.start()
        assert (
            "Add gate to these Gitea teams, or their members' approvals don't count: coders."
            in team.connect(status=1)
        )
        gitea.owner.call("PUT", f"/teams/{ids['coders']}/members/gate")
        team.connect()
        pull = team.open("by-team")
        pull.review(people["writers"])
        pull.shows("Not queued: writers-1 may not merge")
        pull.review(people["coders"])
        pull.merged()
    finally:
        team.gate.down()


def test_a_change_to_a_protected_file_is_not_queued(new_team):
    team = new_team
    team.protect(protected_file_patterns="LICENSE; keys/*.pem")
    team.start()
    team.connect()
    guarded = team.open("guarded", {f"a{number}": "1" for number in range(6)} | {"keys/Root.pem": "1"})
    free = team.open("free", {"keys/old/root.pem": "1", "keys/root.v2.pem": "1"})
    guarded.review()
    free.review()
    guarded.shows("Not queued: it changes keys/Root.pem, which is a protected file")
    free.merged()
    assert guarded.changes() == []
    team.protect(require_signed_commits=True)
    assert "stop requiring signed commits" in team.connect(status=1)


def test_connect_refuses_a_token_that_lacks_a_scope(new_team):
    team = new_team
    team.start()
    for missing, scopes in {
        "issue": ("read:issue", "read:organization"),
        "organization": ("write:issue",),
    }.items():
        token = team.bot.new_token(f"no-{missing}", "write:repository", "read:user", *scopes)
        (team.gate.folder / "tokens" / "gitea").write_text(token)
        assert f"with `{missing}` set to Read" in team.connect(status=1)


def test_a_repository_without_an_issue_tracker_is_gated(new_team):
    team = new_team
    team.call(team.owner, "PATCH", "", {"has_issues": False})
    team.start()
    team.connect()
    pull = team.open("no-issues")
    pull.say("/merge")
    pull.merged()
    until(lambda: not team.api.status()["notices"])


@pytest.fixture
async def api(new_team, tmp_path):
    (tmp_path / "gitea").write_text(new_team.bot.new_token(new_team.repo, "read:repository", "read:issue"))
    async with client_session() as session:
        yield GiteaApi(
            Gitea(url=new_team.server.url, repo=new_team.repo), Security(), Tokens(tmp_path), session
        )


async def test_a_timeline_read_in_pages_goes_on_past_empty_ones(new_team, api):
    pull = new_team.open("long", {"long": "line\n" * 20})
    remarks = [{"path": "long", "body": "Hm.", "new_position": line} for line in range(1, 16)]
    pull.review(event="COMMENT", comments=remarks)
    pull.say("/cancel")
    path, kind = f"{api.repo}/issues/{pull.number}/timeline", list[wire.Event]
    assert await api.all(f"{path}?page=2", kind) == []
    api.version = "1.26.0"
    paged = await api.filtered(path, kind)
    assert paged == await api.all(path, kind) and paged[-1].body == "/cancel"


async def test_a_renamed_repository_is_named(new_team, api):
    new_team.call(new_team.owner, "PATCH", "", {"name": "renamed"})
    with pytest.raises(ForgeError, match=r"it is at \S*owner/renamed now"):
        await api.send("GET", api.repo)
