"""A branch that requires signed commits, on real Gitea and on the stand-in for GitHub."""

import pytest

from tests.cluster.harness import tollgate, until
from tests.forge.github.team import rule
from tests.git.keys import new_key, public, signed_copy, trust


def register(team, account, key):
    """Only Gitea's web page can mark a key as verified."""
    id = account.call("POST", "/user/keys", {"title": team.repo, "key": public(key)})["id"]
    team.server.run_sql(f"UPDATE public_key SET verified = 1 WHERE id = {id}")


def open_signed(team, name, key, on=None):
    commit = team.project.branch(name, on=on, push=False)
    return team.open_at(name, signed_copy(team.project.clone, commit, key))


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_gitea_shows_landings_and_reverts_as_verified(gitea_team, tmp_path, method):
    team, project = gitea_team, gitea_team.project
    gates, anns = new_key(tmp_path / "gates"), new_key(tmp_path / "anns")
    register(team, team.bot, gates)
    register(team, team.author, anns)
    team.protect(require_signed_commits=True)
    team.gate.job = f"! grep PRIVATE {gates} && grep -q PRIVATE {anns}"
    team.start(method=method, repo=f'signing_key = "{gates}"', connected=True)
    unsigned = team.open("unsigned")
    unsigned.review()
    if method == "merge":
        below = project.branch("below", push=False)
        above = open_signed(team, "above", anns, below)
        strangers = open_signed(team, "strangers", new_key(tmp_path / "eves"))
        above.review()
        strangers.review()
        for pull, commit in ((unsigned, unsigned.commit), (above, below), (strangers, strangers.commit)):
            pull.shows(f"{commit[:12]} has no verified signature")
            # An admin's approval is not put to the forge.
            assert commit[:12] in team.gate.refusal("approve", pull.commit)
            assert pull.changes() == []
    else:
        unsigned.merged()
    signed = open_signed(team, "signed", anns)
    signed.review()
    revert = team.gate.json("revert", signed.merged()["id"])
    assert team.api.endings(revert["id"]) == ["merged"]
    assert "signed" not in team.main()
    commits = project.git("rev-list", f"{project.root}..FETCH_HEAD").split()
    assert len(commits) == {"merge": 4, "squash": 3}[method]
    for commit in commits:
        assert team.call(team.owner, "GET", f"/git/commits/{commit}")["commit"]["verification"]["verified"]
    trust(project.clone, gates, anns)
    project.git("verify-commit", *commits)
    assert "SHA256:" in tollgate("check", "--config", team.gate.folder / "tollgate.toml").stdout
    team.gate.check_promises()


def test_github_queues_only_verified_commits_and_must_enforce_the_rule_itself(github_team, tmp_path):
    team = github_team
    gates, anns = new_key(tmp_path / "gates"), new_key(tmp_path / "anns")
    trust(team.project.origin, gates, anns)
    team.repo.rules.append(rule("required_signatures", ruleset=2))
    team.repo.bypass[2] = "never"
    team.start(repo=f'signing_key = "{gates}"', connected=True)
    below = team.project.branch("below", push=False)
    above, signed = open_signed(team, "above", anns, below), open_signed(team, "signed", anns)
    above.review()
    signed.review()
    above.shows(f"{below[:12]} has no verified signature")
    team.project.origin_git("verify-commit", signed.merged()["merged_as"])
    team.repo.bypass[2] = "always"
    until(lambda: "a ruleset that the App may not bypass" in team.notices())
