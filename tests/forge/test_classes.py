"""A pull request whose class is full waits, says why, and is queued when its turn comes."""

import pytest

from tests.cluster.harness import until

WAITS = "it waits its turn, since class {} may have only 1 queued"


def start(team, rule, name="agents"):
    team.start(settings=f'[[classes]]\nname = "{name}"\nmax_queued = 1\n{rule}', connected=True)
    team.gate.hold()


def login(who):
    return getattr(who, "name", who)


def held(team):
    return team.api.status()["classes"][0]["held"]


def test_a_stack_waits_by_its_author_through_a_failover_and_lands_layer_by_layer(new_team):
    team = new_team
    start(team, f'authors = ["{login(team.author)}"]')
    first, cancelled, bottom = (team.open(name) for name in ("first", "cancelled", "bottom"))
    top = team.open("top", on=bottom.commit)
    first.review()
    assert first.queued()["class"] == "agents"
    for pull in (cancelled, bottom):
        pull.review()
        assert pull.shows(WAITS.format("agents"))["status"] == "pending"
    top.review()
    top.shows(f"#{bottom.number}")
    assert [bottom.approve_by_token()[0] for _ in range(2)] == [429, 429]
    cancelled.say("/cancel", team.reviewer)
    until(lambda: held(team) == 1)
    team.restart()
    until(lambda: held(team) == 1)
    assert team.api.status()["queued"] == 1
    team.gate.release()
    assert [pull.merged()["id"] for pull in (first, bottom, top)] == [1, 2, 3]
    assert cancelled.changes() == []
    team.gate.check_promises()


@pytest.mark.parametrize("way", ["label", "approver"])
def test_only_those_that_match_wait(new_team, way):
    team = new_team
    start(team, 'labels = ["bulk"]' if way == "label" else f'approvers = ["{login(team.owner)}"]', "bulk")
    first, second, other = (team.open(name) for name in ("first", "second", "other"))
    for pull in (first, second) if way == "label" else ():
        pull.label("bulk")
    first.say("/merge", team.owner)
    first.queued()
    second.say("/merge", team.owner)
    second.shows(WAITS.format("bulk"))
    other.say("/merge", team.reviewer)
    assert other.queued()["class"] is None
    team.gate.release()
    assert [pull.merged()["id"] for pull in (first, other, second)] == [1, 2, 3]


def test_a_request_from_outside_the_class_takes_a_pull_request_out_of_its_line(new_team):
    team = new_team
    start(team, f'approvers = ["{login(team.owner)}"]')
    first, second = team.open("first"), team.open("second")
    first.say("/merge", team.owner)
    first.queued()
    second.say("/merge", team.owner)
    second.shows(WAITS.format("agents"))
    second.say("/merge", team.reviewer)
    assert second.queued()["class"] is None
    until(lambda: held(team) == 0)
    team.gate.release()
    assert [pull.merged()["id"] for pull in (first, second)] == [1, 2]
    assert len(second.changes()) == 1
