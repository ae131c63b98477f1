"""Heads that a pull request on Gitea had only while the gate was down, where the log of pushes lacks them."""

import pytest

from tests.cluster.harness import until
from tests.forge.team import seconds_pass


@pytest.fixture
def team(gitea_team):
    gitea_team.start(connected=True)
    gitea_team.gate.hold()
    return gitea_team


def commit(team, name, on=None):
    return team.project.branch(name, on=on, push=False)


def answer(pull):
    """Why a token can't queue it. Empty if it has."""
    return until(lambda: (reply := pull.approve_by_token())[0] != 503 and reply)[1].get("error", "")


def test_a_doubt_about_a_private_fork_holds_only_what_may_be_built_on_it(team):
    team.gate.kill("coordinator-1")
    bottom = team.open_from_fork("bottom")
    top = team.open("top", on=bottom.commit)
    single = team.open("single")
    commit(team, "others-first")
    git = team.project.git
    tree = git("rev-parse", "HEAD^{tree}")
    by = "Bob <bob@example.com> 1700000000 +0000"
    (raw := team.project.clone.parent / "raw").write_text(
        f"tree {tree}\nparent {team.project.root}\nauthor {by}\ncommitter {by}\n\nAdd others-first\n"
    )
    others = team.open("others", on=git("hash-object", "-w", "-t", "commit", str(raw)))
    bottom.push_to_fork(commit(team, "amended"))
    head = commit(team, "amended-again")
    restacked = team.open("restacked", on=commit(team, "restacked-first", on=head))
    bottom.commit = bottom.push_to_fork(head)
    team.gate.cli("up")
    assert f"it may be built on #{bottom.number}" in answer(top)
    team.restart()
    top.review()
    top.shows(f"it may be built on #{bottom.number}")
    assert top.changes() == []

    assert [answer(each) for each in (single, others, bottom, restacked)] == [""] * 4
    seconds_pass()
    top.commit = top.push({"top": "1"}, on=commit(team, "taken-over"))
    assert answer(top) == ""


@pytest.mark.parametrize("pushes_before", [0, 1, 2])
def test_the_log_of_a_renamed_branch_is_read_under_its_earlier_name(team, pushes_before):
    team.gate.kill("coordinator-1")
    bottom = team.open("bottom")
    top = team.open("top", on=bottom.commit)
    innocent = team.open("innocent", on=commit(team, "innocent-first"))
    heads = [bottom.commit, *(bottom.push({"attempt": str(each)}) for each in range(pushes_before))]
    team.wait_until_logged(heads[-1])
    bottom.rename_branch("renamed")
    seconds_pass(2)
    for attempt in range(pushes_before, 2):
        bottom.push({"attempt": str(attempt)})
    team.gate.cli("up")
    assert f"it is built on #{bottom.number} at {bottom.commit[:10]}" in answer(top)
    assert answer(innocent) == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like one plain amendment")
def test_a_head_is_doubted_though_the_fork_went_back_to_a_known_one_before_it_was_amended(team):
    bottom = team.open_from_fork("bottom")
    team.catch_up()
    team.gate.kill("coordinator-1")
    top = team.open("top", on=bottom.push_to_fork(commit(team, "dropped")))
    bottom.push_to_fork(bottom.commit)
    bottom.push_to_fork(commit(team, "amended"))
    team.gate.cli("up")
    assert answer(top)
