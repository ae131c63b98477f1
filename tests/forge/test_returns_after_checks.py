"""A pull request that left the queue only for a pending check returns by itself, unless it is withdrawn."""

import pytest

from tests.cluster.harness import until
from tests.forge.test_requests import LINT, queued, stays_out, world  # noqa: F401

SETTINGS = "hold_seconds = 1e-9\nsync_seconds = 0.001"


@pytest.fixture
def forge(world):  # noqa: F811
    world.start(SETTINGS)
    return world


def leaves(forge, pull):
    forge.require(pending=LINT)
    assert not forge.may_land(pull.changes[-1])
    forge.recheck_holds()
    forge.tick()
    assert pull.states[-1] == "withdrawn"
    return pull


def call_off(forge, change):
    return forge.runner.run(forge._bridge.call_off_return(change))


@pytest.mark.parametrize("way", ["a review", "a command", "a token"])
def test_it_returns_each_time_and_under_any_leader(forge, way):
    pull = forge.open()
    {
        "a review": pull.review,
        "a command": lambda: pull.say("/merge"),
        "a token": lambda: forge.approve_by_token(pull),
    }[way]()
    for times in (1, 2):
        assert leaves(forge, pull).status.text == f"Not queued: {LINT}"
        forge.start(SETTINGS)
        forge.require()
        assert pull.states == [*["withdrawn"] * times, "queued"]
    assert forge.may_land(pull.changes[-1])


@pytest.mark.parametrize("is_by_token", [False, True])
@pytest.mark.parametrize("how", ["/cancel", "a push", "a request for changes", "a withdrawal", "a restore"])
def test_it_stays_out_after_anything_that_would_have_withdrawn_it(forge, how, is_by_token):
    pull = forge.open()
    forge.approve_by_token(pull) if is_by_token else pull.say("/merge")
    leaves(forge, pull)
    {
        "/cancel": lambda: pull.say("/cancel"),
        "a push": pull.push,
        "a request for changes": pull.refuse,
        "a withdrawal": lambda: call_off(forge, pull.changes[0]),
        # The backup may lack a withdrawal.
        "a restore": lambda: setattr(forge.queue, "restored_at", forge.now),
    }[how]()
    stays_out(forge, pull, "withdrawn")
    pull.say("/merge")
    assert pull.states == ["withdrawn", "queued"]


@pytest.mark.parametrize("is_by_token", [False, True])
def test_a_withdrawal_of_the_first_change_reaches_the_last_in_its_place(forge, is_by_token):
    pull = forge.open()
    forge.approve_by_token(pull) if is_by_token else pull.review()
    leaves(forge, pull)
    forge.require()
    assert call_off(forge, pull.changes[0]) == pull.changes[1]
    assert not forge.may_land(pull.changes[1])


def test_also_if_the_gate_queued_that_one_after_an_overturn(forge):
    pull = leaves(forge, queued(forge))
    forge.require()
    forge.queue.amend(pull.changes[1].id, state="failed", reason="tests", ended_at=forge.now)
    forge.tick()
    pull.say("/merge")
    forge.queue.amend(pull.changes[2].id, retry_of=pull.changes[1].id)
    assert call_off(forge, pull.changes[0]) == pull.changes[2]


def test_but_not_a_change_that_a_later_request_queued(forge):
    pull = leaves(forge, queued(forge))
    call_off(forge, pull.changes[0])
    forge.require()
    pull.say("/merge")
    assert call_off(forge, pull.changes[0]) == pull.changes[0]
    assert forge.may_land(pull.changes[1])


@pytest.mark.parametrize("ending", ["failed", "withdrawn"])
def test_any_other_ending_of_the_change_that_returned_is_final(forge, ending):
    pull = leaves(forge, queued(forge))
    forge.require()
    forge.end(pull.changes[1], ending)
    stays_out(forge, pull, "withdrawn", ending)


@pytest.mark.parametrize("when", ["while it is queued", "while it is out"])
def test_the_gates_own_question_still_needs_an_answer(forge, when):
    pull = queued(forge)
    if when == "while it is queued":
        forge.miss_a_change_of(pull)
    leaves(forge, pull)
    if when == "while it is out":
        forge.miss_a_change_of(pull)
    assert pull.changes[0].note.startswith("it may return") == (when == "while it is out")
    stays_out(forge, pull, "withdrawn")
    pull.say("/merge")
    assert pull.states == ["withdrawn", "queued"]


def test_one_that_the_gate_had_queued_after_an_overturn_is_promised_no_return(forge):
    pull = queued(forge)
    forge.queue.amend(pull.changes[0].id, retry_of=99)
    assert not leaves(forge, pull).changes[0].note.startswith("it may return")
    stays_out(forge, pull, "withdrawn")


def held_up(team, *pulls):
    """A check that main has come to require keeps the first from landing, until it has left the queue."""
    changes = []
    for pull in pulls:
        pull.review()
        changes.append(pull.queued()["id"])
    team.require(checks=("scan",))
    for pull in pulls[1:]:
        team.report(pull.commit, "scan", "success")
    team.gate.release()
    pulls[0].shows("Not queued: the required check scan")
    return changes


def test_on_a_forge_it_returns_with_the_layer_that_fell_with_it(new_team):
    team = new_team
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    bottom = team.open("bottom")
    top, other = team.open("top", on=bottom.commit), team.open("other")
    assert team.api.endings(*held_up(team, bottom, top, other)) == ["withdrawn", "failed", "merged"]
    top.is_told("so may this pull request, by itself. `/cancel` prevents that.")
    team.report(bottom.commit, "scan", "success")
    bottom.merged()
    top.merged()
    assert [each["state"] for each in bottom.changes()] == ["withdrawn", "merged"]


@pytest.mark.parametrize("has_returned", [False, True])
def test_a_withdrawal_through_the_api_is_final_on_a_forge(new_team, has_returned):
    team = new_team
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    (first,) = held_up(team, pull := team.open("unwanted"))
    team.gate.cli("pause")
    if has_returned:
        team.report(pull.commit, "scan", "success")
        pull.queued()
    status, reply = team.api.ask("DELETE", f"/v1/changes/{first}")
    assert (status, reply["called_off"]) == (200, True) and "will not return by itself" in reply["verdict"]
    assert [each["state"] for each in pull.changes()] == ["withdrawn"] * (1 + has_returned)
    team.restart()
    team.report(pull.commit, "scan", "success")
    until(lambda: "scan" not in pull.status()["description"].partition("waiting")[0])
    (later := team.open("later")).review()
    team.report(later.commit, "scan", "success")
    later.queued()
    assert len(pull.changes()) == 1 + has_returned


def test_it_also_reaches_a_change_in_its_place_that_has_failed_and_might_be_overturned(github_team):
    team = github_team
    team.gate.job += "; [ ! -e unwanted ] || [ ! -e other ]"
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    first, second = held_up(team, pull := team.open("unwanted"), other := team.open("other"))
    assert team.api.endings(second) == ["merged"] and other.merged()
    team.report(pull.commit, "scan", "success")
    returned = team.api.verdict(pull.queued()["id"])
    assert (returned["reason"], returned["may_return"]) == ("tests", True)
    assert team.api.ask("DELETE", f"/v1/changes/{first}")[0] == 200
    assert not team.api.change(returned["id"])["may_return"]
