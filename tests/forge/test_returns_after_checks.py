"""A pull request that left the queue only for a pending check returns by itself, unless it is withdrawn.

tests/coordinator/test_returns_after_checks.py has the many orders of events, on a forge in memory.
"""

import pytest

from tests.cluster.harness import until
from tests.forge.test_requests import LINT, queued, stays_out, world  # noqa: F401


def test_the_gates_own_question_still_needs_an_answer(world):  # noqa: F811
    world.start("hold_seconds = 1e-9\nsync_seconds = 0.001")
    world.miss_a_change_of(pull := queued(world))
    world.require(pending=LINT)
    assert not world.may_land(pull.changes[0])
    world.recheck_holds()
    world.tick()
    assert not pull.changes[0].left_for_check
    stays_out(world, pull, "withdrawn")
    pull.say("/merge")
    assert pull.states == ["withdrawn", "queued"]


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
