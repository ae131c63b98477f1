"""A change that the host refuses fails in the push that passes it, and no outage of the host fails one."""

import pytest

from tollgate.core import records as r
from tollgate.core.rules import RuleViolation

METHODS = ["merge", "squash"]


def goes_on(gate, rounds=40):
    """Builds end, and the host is tried whenever the gate asks."""
    for _ in range(rounds):
        gate.play(rounds=1)
        gate.world.try_host()
        gate.wait(30)


def until_set_aside(gate, count=1):
    for _ in range(40):
        gate.play(rounds=1)
        gate.world.try_host()
        gate.wait(30)
        if len(gate.records(r.Refused)) == count:
            return
    raise AssertionError("nothing is set aside")


def a_is_set_aside_and_b_has_passed(gate):
    gate.origin.refuses = {"A"}
    gate.approve(*"AB")
    until_set_aside(gate)
    gate.passes("B")
    gate.expect(queued="AB")


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("workers", [2, 60])
def test_the_queue_goes_on_behind_a_change_that_the_host_refuses(begin, policy, method, workers):
    gate = begin(policy, workers=workers, repo={"merge_method": method})
    gate.origin.refuses = {"B"}
    gate.approve(*"ABCD")
    goes_on(gate)
    gate.expect(merged="ACD", failed="B")
    assert (gate.change("B").reason, gate.change("B").note) == ("refused", "hook declined")
    assert not gate.paused


@pytest.mark.parametrize("window", [{}, {"window_start": 1, "window_floor": 1, "window_ceiling": 1}])
@pytest.mark.parametrize(("effect", "reason"), [("breaks", "tests"), ("aborts", "unbuildable")])
def test_children_broken_changes_and_other_refused_ones_fail_in_the_same_push(
    begin, policy, window, effect, reason
):
    gate = begin(policy, **window)
    gate.origin.refuses = {"A", "D"}
    gate.approve("A")
    gate.approve("B", on="A")
    gate.approve("C", effect=effect)
    gate.approve(*"DE")
    goes_on(gate, 80)
    gate.expect(merged="E", failed="ABCD")
    assert [gate.change(name).reason for name in "ABCD"] == ["refused", "parent", reason, "refused"]
    assert gate.commits == ["E"]


def test_on_a_red_main_a_second_fix_lands_behind_one_that_the_host_refuses(begin, policy):
    gate = begin(policy)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("C")
    gate.play(rounds=6)
    assert gate.world.state.health == "red"
    gate.origin.refuses = {"A"}
    gate.approve(*"AB", repairs="X")
    for name in "BA":
        gate.promote(name)
    goes_on(gate)
    gate.expect(merged="CB", failed="A")


def test_with_nobody_to_take_its_place_it_keeps_its_pass_and_lands_once_the_host_allows(begin, policy):
    gate = begin(policy)
    gate.origin.refuses = {"A"}
    gate.approve("A")
    gate.approve("B", on="A")
    goes_on(gate)
    assert gate.paused == f"the origin refused to take change {gate.ids['A']}: hook declined"
    runs = gate.runs
    gate.origin.refuses = set()
    gate.wait(30)
    gate.expect(merged="AB")
    assert gate.runs == runs


def test_a_change_that_is_approved_later_takes_its_place(gate):
    gate.origin.refuses = {"A"}
    gate.approve("A")
    goes_on(gate)
    gate.approve("B")
    goes_on(gate)
    gate.expect(merged="B", failed="A")


def test_a_freeze_of_the_whole_branch_sets_nobody_aside(begin, policy):
    gate = begin(policy)
    gate.origin.refuses = {"*"}
    gate.approve(*"AB")
    goes_on(gate)
    assert not gate.records(r.Refused)
    gate.origin.refuses = set()
    gate.wait(30)
    gate.expect(merged="AB")


def test_a_freeze_that_lets_only_an_empty_commit_through_fails_nobody(begin, policy):
    gate = begin(policy)
    gate.origin.refuses = set("ABC")
    gate.approve(*"ABC")
    goes_on(gate)
    assert len(gate.records(r.Refused)) == 2
    gate.origin.refuses = set()
    goes_on(gate)
    gate.expect(merged="ABC")


def test_a_refusal_that_ends_while_the_next_change_is_built_fails_nobody(gate):
    a_is_set_aside_and_b_has_passed(gate)
    gate.origin.refuses = set()
    goes_on(gate)
    gate.expect(merged="AB")


def test_it_gets_another_turn_though_all_behind_it_have_left(gate):
    a_is_set_aside_and_b_has_passed(gate)
    gate.withdraw("B")
    goes_on(gate)
    assert f"refused to take change {gate.ids['A']}: hook declined" in gate.paused
    gate.origin.refuses = set()
    goes_on(gate)
    gate.expect(merged="A", withdrawn="B")


def test_a_new_leader_makes_its_own_trial(gate):
    a_is_set_aside_and_b_has_passed(gate)
    gate.holding_pushes = True
    gate.world.try_host()
    gate.settle()
    assert gate.world.state.landing.changes == [gate.ids["A"], gate.ids["B"]]
    gate.holding_pushes, gate.origin.refuses = False, set()
    gate.fail_over()
    gate.expect(queued="AB")
    goes_on(gate)
    gate.expect(merged="AB")


def test_it_does_not_fail_if_the_host_refuses_the_push_that_says_so(gate):
    a_is_set_aside_and_b_has_passed(gate)
    gate.world.try_host()
    gate.origin.refuses = {"*"}
    gate.settle()
    gate.expect(queued="AB")
    gate.origin.refuses = set()
    goes_on(gate)
    gate.expect(merged="AB")


def test_no_policy_can_land_it_or_fail_it_without_a_push_or_by_an_earlier_flake(gate):
    gate.origin.refuses = {"A"}
    gate.approve(*"AB")
    gate.fails("A")
    until_set_aside(gate)
    flake, *_, refused = gate.builds("A")
    assert (flake.reason, refused.reason) == ("tests", "refused")
    for build in (flake, refused):
        with pytest.raises(RuleViolation):
            gate.planner.reject(build)
    assert not gate.planner.land([refused])
    with pytest.raises(RuleViolation):
        gate.planner.land([next(each for each in gate.builds("A") if each.state == "passed")])
    goes_on(gate)
    assert gate.change("A").build == refused.id


def test_a_change_that_passes_only_under_a_refused_one_gets_its_own_verdict(begin):
    gate = begin("wide")
    gate.origin.refuses = {"B"}
    gate.approve("A", effect="breaks")
    gate.approve("B", repairs="A")
    gate.approve("C")
    goes_on(gate, 80)
    gate.expect(merged="C", failed="AB")
    assert [gate.change(name).reason for name in "AB"] == ["tests", "refused"]
