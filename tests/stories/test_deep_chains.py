"""What keeps the work for one event small, however deep the chain."""

import pytest

from tests.stories.test_proposals import flaked, passed, withdraw_the_rest
from tests.stories.timed import RUN, TimedStory
from tollgate.core import ledger, planner
from tollgate.core.policy import Idle


@pytest.fixture
def voided(gate, monkeypatch):
    """A's withdrawal has voided six builds, and the gate has not taken a step since."""
    monkeypatch.setattr(ledger, "CANCELLED_AT_ONCE", 2)
    gate.approve(*"ABCDEF")
    gate.world.withdraw(gate.ids["A"])
    yield gate
    gate.settle()
    assert gate.running == ["B", "BC", "BCD", "BCDE", "BCDEF"]
    gate.play()


def test_void_builds_are_cancelled_in_several_steps_before_anything_is_planned(voided):
    world, live = voided.world, []
    for _ in range(3):
        live.append(len(world.state.live_builds))
        world.step()
    assert live == [4, 2, 0]


def test_a_void_build_that_is_yet_to_be_cancelled_takes_no_result(voided):
    run = voided.run("ABCDEF")
    for shard in run.shards:
        voided.world.report_result(run, run.end(shard, "passed", 1))
    assert [(each.state, each.results) for each in voided.builds("ABCDEF")] == [("cancelled", [])]


def test_no_change_is_in_two_batches_for_the_archive(gate):
    gate.approve("A")
    gate.world.withdraw(gate.ids["A"])
    gate.settle()
    core = gate.world.gate
    core.archived(batch := core.archivable(10))
    assert batch.changes and not core.archivable(10).changes


def test_a_change_is_not_archived_before_its_builds_are_cancelled(gate, monkeypatch):
    monkeypatch.setattr(ledger, "CANCELLED_AT_ONCE", 0)
    gate.approve("A")
    gate.world.withdraw(gate.ids["A"])
    assert gate.builds("A")[0].live and not gate.world.gate.archivable(10).changes
    monkeypatch.undo()
    gate.settle()
    assert gate.world.gate.archivable(10).changes == (gate.ids["A"],)


def test_a_new_leader_cancels_the_rest(voided):
    voided.world.step()
    voided.fail_over()
    assert voided.builds("ABCDEF")[0].state == "cancelled"


def test_a_trial_with_no_news_is_worked_out_again_only_after_a_while(monkeypatch):
    monkeypatch.setattr(planner, "RESTS_FROM", 1)
    gate, looks, trial = TimedStory(Idle), [], planner.FullProofPlanner
    gate.approve("B", effect="breaks")
    gate.starts("B")
    gate.until_on_trial("B")
    monkeypatch.setattr(planner, "FullProofPlanner", lambda *given: looks.append(1) or trial(*given))
    gate.world.step()
    assert not looks
    gate.world.time += 0.05 * RUN
    gate.world.step()
    assert looks
    gate.until(lambda: gate.planner.is_proven(gate.tree("B")))


def test_a_policy_that_hears_of_excused_builds_is_not_made_anew(begin):
    class Hearing(Idle):
        def excused(self, builds):
            heard.extend(builds)

    gate, heard = begin(Hearing), []
    gate.approve(*(names := "ABCDEF"))
    policy = gate.world.gate.policy
    builds = [flaked(gate, names[:count]) for count in range(1, 7)]
    passed(gate, "A")
    assert sorted(each.id for each in heard) == [each.id for each in builds]
    assert gate.world.gate.policy is policy
    withdraw_the_rest(gate)
