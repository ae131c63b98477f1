"""Preempted machines say nothing of a tree, and hide none that is deadly or can't be built."""

import pytest

from tests.simulation.spot import POOLS, SpotDay
from tollgate.core.losses.lost_builds import DEADLY_LOSSES

RUN_SECONDS = 2100


def lose(gate, name, times, after):
    """Each build is lost so many seconds into its run. Returns how many it took to pause the gate, if any."""
    for count in range(1, times + 1):
        while name not in gate.running:
            gate.wait(1)
        gate.wait(after)
        gate.loses(name)
        if gate.paused:
            return count
    return None


def land(gate, *names):
    gate.wait(RUN_SECONDS)
    gate.passes(*names)


@pytest.fixture
def gate(gate):
    gate.approve("A")
    land(gate, "A")
    gate.approve("K")
    return gate


@pytest.mark.parametrize(("after", "losses"), [(60, DEADLY_LOSSES), (RUN_SECONDS - 60, 13)])
def test_the_later_a_tree_takes_its_machine_down_the_more_losses_it_takes_to_tell(gate, after, losses):
    assert lose(gate, "AK", 20, after) == losses
    gate.withdraw("K")


def test_a_pool_that_has_been_losing_most_runs_explains_more_of_them(gate):
    assert not lose(gate, "AK", 10, RUN_SECONDS - 60)
    land(gate, "AK")
    gate.approve("L")
    gate.fail_over()
    assert not lose(gate, "AKL", 15, RUN_SECONDS - 60)
    assert lose(gate, "AKL", DEADLY_LOSSES, 10)
    gate.withdraw("L")


def test_a_build_on_top_that_lasts_shows_that_quick_losses_were_bad_luck(gate):
    gate.approve("L")
    gate.wait(RUN_SECONDS - 600)
    assert not lose(gate, "AK", 10, 10)
    gate.play()
    gate.expect(merged="AKL")


def test_a_tree_that_has_passed_is_never_suspected(gate):
    gate.pause("a freeze")
    land(gate, "AK")
    state = gate.world.state
    for _ in range(30):
        gate.planner.start(state.child(state.root, gate.ids["K"]), "chain", 0, "a copy")
        gate.wait(30)
        gate.wait(30)
        gate.loses("AK")
    assert gate.paused == "a freeze"
    gate.resume()


def test_a_pass_with_a_narrower_diff_does_not_clear_a_tree(gate):
    gate.approve("B")
    gate.fails("AKB")
    land(gate, "AK")
    state = gate.world.state
    suspect = state.child(state.root, gate.ids["B"])
    narrow = gate.planner.start(suspect, "scout", 0, "on the new main")
    gate.settle()
    gate.passes(*(run for run in gate.workers.runs if run.build == narrow.id))
    assert lose(gate, "AKB", 30, after=1)
    gate.withdraw("B")


def test_losses_after_notice_never_count(gate):
    for _ in range(30):
        gate.wait(30)
        gate.workers.give_notice(gate.workers.nodes[gate.run("AK").seats[0].worker])
        gate.settle()
        gate.loses("AK")
    assert not gate.paused
    gate.play()
    gate.expect(merged="AK")


@pytest.mark.parametrize("culprit", [None, "aborts", "kills"])
@pytest.mark.parametrize("seed", range(len(POOLS)))
def test_with_a_fifth_preempted_an_hour_every_change_ends_rightly(seed, culprit):
    (day := SpotDay(seed, ("scouted", "wide", "classic")[seed % 3], POOLS[seed], culprit)).play()
    assert day.losses and day.outcome == "right"
