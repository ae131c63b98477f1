"""An objection counts for its own pull request, whatever else happens to that one."""

import pytest

from tests.cluster.harness import until
from tests.forge.conftest import team_on
from tests.forge.team import seconds_pass

only_on_gitea = pytest.mark.parametrize("connected", ["gitea"], indirect=True)


def test_a_cancel_keeps_the_commits_of_a_squash_by_hand_out_of_mains_history(team):
    pull = team.open("squashed")
    pull.review()
    change = pull.queued()
    pull.merge_by_hand(squash=True)
    pull.say("/cancel its first commit has a key")
    team.gate.release()
    assert team.api.verdict(change["id"])["note"] == "rob cancelled it"


def test_a_squash_by_hand_that_main_has_undone_clears_nothing(team):
    bottom = team.open("undone")
    top = team.open("on-undone", on=bottom.commit)
    bottom.merge_by_hand(squash=True)
    team.main()
    team.project.git("checkout", "--detach", "FETCH_HEAD")
    team.project.git("revert", "--no-edit", "HEAD")
    team.force_main(undoing := team.project.git("rev-parse", "HEAD"))
    until(lambda: team.api.status()["main"] == undoing)
    assert "never cleared" in top.approve_by_token()[1].get("error", "")


def test_a_squash_by_hand_that_was_forced_off_main_clears_nothing(team):
    team.main()
    before, bottom = team.project.git("rev-parse", "FETCH_HEAD"), team.open("forced-off")
    top = team.open("on-forced-off", on=bottom.commit)
    bottom.merge_by_hand(squash=True)
    team.main()
    until(lambda: team.api.status()["main"] == team.project.git("rev-parse", "FETCH_HEAD"))
    team.force_main(before)
    until(lambda: team.api.status()["main"] == before)
    assert "never cleared" in top.approve_by_token()[1].get("error", "")


def test_a_squash_by_hand_does_not_clear_an_earlier_head_whose_work_it_lacks(team):
    bottom = team.open("earlier", {"earlier": "kept", "secret": "key"})
    top = team.open("on-earlier", on=bottom.commit)
    assert "built on" in top.approve_by_token()[1].get("error", "")
    bottom.push({"secret": "removed"}, on=bottom.commit)
    bottom.merge_by_hand(squash=True)
    assert "never cleared" in top.approve_by_token()[1].get("error", "")


@only_on_gitea
def test_a_mere_mark_of_a_merge_clears_nothing(team):
    bottom = team.open("marked")
    top = team.open("on-marked", on=bottom.commit)
    assert not bottom.press_merge(team.author, Do="manually-merged", MergeCommitID=team.project.root)
    assert "never cleared" in top.approve_by_token()[1].get("error", "")


@pytest.mark.parametrize(("event", "text"), [("COMMENT", "/cancel"), ("REQUEST_CHANGES", "No.")])
def test_a_review_counts_though_it_is_deleted_before_the_gate_looks(gitea_team, event, text):
    team = gitea_team
    team.start(sync_seconds=3600, connected=True)
    team.gate.hold()
    pull = team.open("reviewed")
    pull.review()
    change = pull.queued()
    leader = team.gate.cluster.process(team.gate.cluster.node("coordinator-1"))
    leader.suspend()
    try:
        review = pull.review(team.owner, event, body=text)
        team.call(team.owner, "DELETE", f"/pulls/{pull.number}/reviews/{review}")
    finally:
        leader.resume()
    assert team.owner.name in team.api.verdict(change["id"])["note"]
    pull.shows("Withdrawn")
    seconds_pass(2)
    pull.say("/merge")
    pull.queued()


def test_a_cancel_in_another_repository_withdraws_nothing(gitea_team, request, tmp_path):
    team = gitea_team
    team.start(sync_seconds=3600, connected=True)
    team.gate.hold()
    (hook,) = team.call(team.owner, "GET", "/hooks")
    hook["config"]["secret"] = (team.gate.folder / "tokens/gitea-webhook").read_text().strip()
    (folder := tmp_path / "neighbour").mkdir()
    with team_on("gitea", request, folder) as neighbour:
        neighbour.call(neighbour.owner, "POST", "/hooks", hook)
        own, other = team.open("own"), neighbour.open("other")
        own.review()
        change = own.queued()
        other.say("/cancel")
        # Only a later webhook can tell of this one.
        (later := team.open("later")).review()
        later.queued()
        team.gate.release()
        assert (own.number, team.api.endings(change["id"])) == (other.number, ["merged"])


@pytest.mark.parametrize(("is_squashed", "ending"), [(True, "withdrawn"), (False, "failed")])
def test_a_verdict_of_conflict_waits_until_the_forge_says_whether_it_was_merged_by_hand(
    new_team, is_squashed, ending
):
    team = new_team
    team.start(connected=True)
    team.gate.hold()
    (pull := team.open("edited")).review()
    change = pull.queued()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        if is_squashed:
            pull.merge_by_hand(squash=True)
        team.main()
        team.force_main(team.project.branch("edit", {"edited": "more"}, on="FETCH_HEAD", push=False))
        until(lambda: team.api.status()["paused"] and team.api.change(change["id"])["phase"] == "failing")
        assert team.api.change(change["id"])["state"] == "queued"
    assert team.api.endings(change["id"]) == [ending]
    until(lambda: not team.api.status()["paused"])
