"""A push that fails gets smaller, and a refusal is laid only at the change that causes it."""

from tests.stories.test_proposals import land, passed, withdraw_the_rest
from tollgate.core import records as r
from tollgate.core.policy import Idle


def pass_trial(gate):
    gate.world.try_host()
    gate.wait(30)


def test_a_host_that_may_refuse_every_landing_has_no_change_named(gate):
    gate.origin.refuses = {"*"}
    gate.approve("A")
    gate.passes("A")
    gate.wait(30)
    assert gate.paused == "the origin refused a landing: hook declined"
    gate.origin.refuses.clear()
    gate.wait(30)


def test_the_changes_that_a_refused_pass_carries_land_by_builds_of_their_own(begin):
    gate = begin("scouted", workers=4)
    gate.approve("Z")
    gate.play()
    gate.origin.refuses = {"H"}
    gate.approve(*"ABCDEFGHIJKL")
    for _ in range(10):
        gate.play(rounds=2)
        pass_trial(gate)
        if gate.records(r.Refused):
            break
    assert any(gate.ids["H"] in each.landing.steps[0].changes[1:] for each in gate.records(r.LandingIntended))
    gate.expect(merged="ZABCDEFG", queued="HIJKL")
    assert gate.paused.startswith(f"the origin refused to take change {gate.ids['H']}: hook declined")
    gate.withdraw("H")
    gate.play()


def test_the_core_starts_those_builds_whatever_the_policy_does(begin):
    gate = begin(Idle)
    gate.origin.refuses = {"B"}
    gate.approve(*"AB")
    land(gate, passed(gate, "AB"))
    running = gate.running
    withdraw_the_rest(gate)
    assert running == ["A"]
