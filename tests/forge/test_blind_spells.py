"""After the gate could not see the forge, it asks again. More cases run in memory, in `test_claims.py`."""

import pytest

from tests.cluster.harness import until
from tests.forge.team import seconds_pass

UNSEEN = "while the gate could not see"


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


def test_what_may_be_a_lost_head_of_a_private_fork_is_queued_only_once_a_person_confirms_it(team):
    known = team.open("known", on=commit(team, "known-first"))
    team.catch_up()
    seconds_pass(3)
    known.say("Thanks!")
    team.catch_up()
    team.gate.kill("coordinator-1")
    bottom = team.open_from_fork("bottom")
    top, single = team.open("top", on=bottom.commit), team.open("single")
    for name in ("amended", "amended-again"):
        bottom.push_to_fork(commit(team, name))
    team.gate.cli("up")
    assert UNSEEN in answer(top)
    top.review()
    top.shows(f"it brings commit {bottom.commit[:10]}")
    team.restart()
    assert UNSEEN in answer(top) and top.changes() == []

    team.main()
    team.force_main(newer := commit(team, "newer", on="FETCH_HEAD"))
    until(lambda: team.api.status()["main"] == newer)
    later = team.open("later", on=commit(team, "later-first", on=newer))
    assert [answer(each) for each in (known, single, later)] == [""] * 3
    seconds_pass()
    top.say("/merge")
    top.queued()


@pytest.mark.parametrize("pushes_before", [0, 1, 2])
def test_a_head_from_before_a_branch_was_renamed_does_not_land_unasked(team, pushes_before):
    team.gate.kill("coordinator-1")
    bottom = team.open("bottom")
    top = team.open("top", on=bottom.commit)
    heads = [bottom.commit, *(bottom.push({"attempt": str(each)}) for each in range(pushes_before))]
    team.wait_until_logged(heads[-1])
    bottom.rename_branch("renamed")
    seconds_pass(2)
    for attempt in range(pushes_before, 2):
        bottom.push({"attempt": str(attempt)})
    team.gate.cli("up")
    assert bottom.commit[:10] in answer(top)


def test_a_head_is_doubted_though_the_fork_went_back_to_a_known_one_before_it_was_amended(team):
    bottom = team.open_from_fork("bottom")
    team.catch_up()
    team.gate.kill("coordinator-1")
    top = team.open("top", on=bottom.push_to_fork(commit(team, "dropped")))
    bottom.push_to_fork(bottom.commit)
    bottom.push_to_fork(commit(team, "amended"))
    team.gate.cli("up")
    assert UNSEEN in answer(top)


def test_a_cancel_that_comes_and_goes_while_the_gate_is_down_lands_nothing_unasked(
    new_team,
):
    team = new_team
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    silent, by_token, renewed, draft = pulls = [*map(team.open, ("silent", "by-token", "renewed", "draft"))]
    draft.edit(draft=True)
    for pull in (silent, renewed, draft):
        pull.review()
    assert answer(by_token) == ""
    ids = [pull.queued()["id"] for pull in pulls[:3]]
    draft.shows("Not queued")
    team.lose_webhooks()
    if team.forge == "github":
        # As if it had not listed the deliveries that failed.
        team.server.hook = {}
    team.gate.kill("coordinator-1")
    seconds_pass(2)
    for pull in pulls:
        pull.delete(pull.say("/cancel"))
    team.gate.cli("up")
    for pull in pulls[:3]:
        pull.shows(UNSEEN)
        until(lambda pull=pull: any(UNSEEN in each for each in pull.comments()))
    draft.edit(draft=False)
    draft.shows(UNSEEN)

    team.restart()
    renewed.say("/merge")
    until(lambda: UNSEEN not in renewed.status()["description"])
    team.gate.release()
    assert team.api.endings(*ids) == ["withdrawn", "withdrawn", "merged"]
    assert f"after 1s of waiting, it changed {UNSEEN}" in team.api.change(ids[0])["note"]
    assert sum("keeps its place" in each for each in silent.comments()) == 1
    assert team.main().keys() == {"README", "renewed"}


def test_an_ordinary_failover_asks_nobody_again(new_team):
    team = new_team
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    queued, busy = team.open("queued"), team.open("busy")
    queued.say("/merge")
    change = queued.queued()
    queued.say("Thanks!")
    queued.shows("position")
    seconds_pass(3)
    team.catch_up()
    begun_before = commit(team, "begun-before")
    team.gate.kill("coordinator-1")
    head = busy.push({"amended": "1"})
    if team.forge == "gitea":
        team.wait_until_logged(head)
    busy.review(commit_id=head)
    team.gate.cli("up")
    queued.say("It is back.")
    (pushed_after := team.open("pushed-after", on=begun_before)).review()
    ids = [change["id"], busy.queued()["id"], pushed_after.queued()["id"]]
    team.gate.release()
    assert team.api.endings(*ids) == ["merged"] * 3


def test_nor_does_one_that_comes_between_a_comment_and_the_next_sync(new_team):
    team = new_team
    team.start(settings="hold_seconds = 1", sync_seconds=600, connected=True)
    team.gate.hold()
    chatty, marker = team.open("chatty"), team.open("marker")
    chatty.review()
    change = chatty.queued()
    seconds_pass(2)
    chatty.say("Thanks!")
    # Its answer shows that the webhooks have come, and needs no listing.
    for count in (1, 2):
        marker.say("/merge", team.reader)
        until(lambda count=count: len(marker.comments()) == count)
    team.restart()
    team.gate.release()
    assert team.api.endings(change["id"]) == ["merged"]


def test_an_older_comment_that_is_a_cancel_only_during_an_outage_lands_nothing_unasked(gitea_team):
    team = gitea_team
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    comment = (pull := team.open("second-thoughts")).say("Hm.")
    pull.review()
    change = pull.queued()
    team.lose_webhooks()
    team.gate.kill("coordinator-1")
    pull.reword(comment, "/cancel")
    pull.delete(comment)
    team.gate.cli("up")
    team.gate.release()
    assert team.api.endings(change["id"]) == ["withdrawn"]


def test_nor_does_one_that_is_edited_back_though_edits_that_the_gate_heard_of_ask_nobody(gitea_team):
    team = gitea_team
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    restored, tidied = pulls = [*map(team.open, ("restored", "tidied"))]
    comment, before, after, reworded = restored.say("Hm."), *map(tidied.say, "abc")
    for pull in pulls:
        pull.review()
    ids = [pull.queued()["id"] for pull in pulls]
    seconds_pass(3)
    tidied.delete(before)
    team.catch_up()
    team.gate.kill("coordinator-1")
    for text in ("/cancel", "Hm."):
        restored.reword(comment, text)
    team.gate.cli("up")
    restored.shows(UNSEEN)
    tidied.delete(after)
    tidied.reword(reworded, "d")
    team.catch_up()
    team.gate.release()
    assert team.api.endings(*ids) == ["withdrawn", "merged"]
