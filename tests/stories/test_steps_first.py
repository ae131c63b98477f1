"""A small pool fails a change after the four steps, and makes up the proof's counts on spare workers."""

import pytest

from tests.stories.timed import HUNG_AT, RUN, SHARDS, TimedStory
from tollgate.core.appeals.pending import OVERDUE_RUNS


def queue_a_break(policy="scouted", *, builds=4, behind="C", effect="breaks", **settings):
    gate = TimedStory(policy, workers=builds * SHARDS, **settings)
    gate.approve("B", effect=effect)
    gate.approve(*behind)
    return gate


def failed(gate, name="B"):
    gate.until(lambda: gate.change(name).state == "failed", runs=40)
    return gate.change(name)


def failures(gate):
    return [each for each in gate.builds("ZB") if (each.kind, each.state) == ("chain", "failed")]


@pytest.mark.parametrize("builds", [1, 2, 4, 16])
def test_the_verdict_has_the_four_steps_and_is_confirmed_once_the_counts_are_complete(policy, builds):
    gate = queue_a_break(policy, builds=builds)
    assert failed(gate).confirmation == "pending" and gate.verdict("B").last_control
    assert len(failures(gate)) == 4
    gate.finish()
    assert gate.change("B").confirmation == "confirmed"
    gate.the_end()


def test_one_broken_change_costs_the_next_under_two_runs_and_a_half_of_a_pool_of_four(policy):
    gate = queue_a_break(policy)
    gate.until(lambda: gate.change("C").state == "merged")
    assert gate.age < (1 + 2.5) * RUN


def test_a_hang_costs_it_two_limits(policy):
    gate = queue_a_break(policy, effect="hangs")
    assert failed(gate).confirmation == "pending" and gate.age < 2 * HUNG_AT + 1.5 * RUN


def test_with_nobody_behind_it_the_full_proof_comes_first():
    assert failed(queue_a_break(behind="")).confirmation == "confirmed"


def test_so_it_does_once_its_tree_has_passed():
    gate = queue_a_break()
    gate.is_lucky = lambda build: build.change == gate.ids["B"] and build.attempt == 3
    assert failed(gate).confirmation == "confirmed"


def test_a_test_that_has_flaked_must_fail_more_often():
    gate = queue_a_break()
    gate.world.state.flaky_tests["B"] = 2
    assert failed(gate).confirmation == "pending" and len(failures(gate)) >= 7


def test_a_good_change_returns_and_lands():
    failed(gate := queue_a_break())
    gate.origin.patches["B"].effect = "none"
    gate.finish()
    assert gate.commits[-2:] == ["C", "B"]
    gate.the_end()


def test_the_queue_has_the_workers_first():
    failed(gate := queue_a_break(builds=1, behind="CDE"))
    began = gate.age
    gate.until(lambda: not gate.world.state.queue)
    assert gate.age - began < 3.2 * RUN and gate.change("B").confirmation == "pending"


def test_no_verdict_comes_early_while_an_earlier_proof_is_overdue():
    failed(gate := queue_a_break(builds=2))
    gate.is_slow = lambda build: build.purpose == "proof_control"
    gate.goes_on(OVERDUE_RUNS * RUN)
    gate.approve("X", effect="breaks")
    gate.approve("D")
    assert (failed(gate, "X").confirmation, gate.change("B").confirmation) == ("confirmed", "pending")
