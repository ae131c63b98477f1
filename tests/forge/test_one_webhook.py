"""One account and one webhook for the gates of a repository."""

from tests.cluster.harness import Api, until
from tests.forge.team import seconds_pass
from tollgate.forge.gitea.settings import WEBHOOK_PATH
from tollgate.local.ports import reserve_url

RELEASE = '[[gates]]\nname = "rel"\nbranch = "release"\n'


def test_a_pull_request_goes_to_the_gate_of_its_branch(new_team):
    team = new_team
    # Only webhooks bring news in time.
    team.start(settings=RELEASE, sync_seconds=3600)
    team.connect(status=None)
    team.restart()
    pulls = {"main": team.open("feature"), "release": team.open("fix", base="release")}
    for branch, pull in pulls.items():
        pull.context = f"tollgate/{branch}"
        pull.review()
    for pull in pulls.values():
        pull.shows("Merged as")
    release = Api([f"{url}/gates/rel" for url in team.api.urls], team.api.token)
    for api, pull in zip((team.api, release), pulls.values(), strict=True):
        ended = until(lambda api=api: api.get("/v1/changes?state=ended")["changes"])
        assert [(each["pull"], each["state"]) for each in ended] == [(pull.number, "merged")]
    assert "/gates/rel/#/" in pulls["release"].status()["target_url"]
    assert "feature" in team.main() and "fix" not in team.main()


def test_gitea_has_one_webhook_which_keeps_each_branchs_age_until_a_gate_moves(gitea_team):
    team = gitea_team

    def hooks():
        found = team.call(team.owner, "GET", "/hooks")
        assert all(hook["active"] and "pull_request_review" in hook["events"] for hook in found)
        return [hook["config"]["url"] for hook in found]

    team.start(settings=RELEASE)
    team.connect("--gate", "default", status=None)
    seconds_pass()
    assert "require `tollgate/main` on main in place of `tollgate`" in team.connect(status=1)
    team.protect(enable_status_check=True, status_check_contexts=["tollgate/main"])
    team.connect()
    (shared,) = hooks()
    of_main, _, age = shared.partition("&branch=release&since=")
    assert int(of_main.partition("?branch=main&since=")[2]) < int(age)
    team.connect("--gate", "rel", "--gate-url", elsewhere := reserve_url(), status=None)
    assert hooks() == [of_main, f"{elsewhere}{WEBHOOK_PATH}?branch=release&since={age}"]


def test_a_branch_whose_gate_was_removed_counts_as_one_with_none(new_team):
    team = new_team
    team.start(settings=RELEASE)
    team.connect(status=None)
    team.gate.down()
    config = team.gate.folder / "tollgate.toml"
    config.write_text(config.read_text().replace(RELEASE, ""))
    team.connect(status=None)
    team.gate.cli("up")
    bottom = team.open("unreviewed", base="release")
    top = team.open("top", on=bottom.commit)
    assert "it is built on" in top.approve_by_token()[1].get("error", "")
