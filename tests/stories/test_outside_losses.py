"""Something outside may take machines down under any build. No change is then to blame."""

import pytest

from tests.stories.test_preemption import RUN_SECONDS, land, lose
from tests.stories.timed import TimedStory
from tollgate.core.losses.lost_builds import DEADLY_LOSSES


@pytest.fixture
def gate(gate):
    """It is paused over the losses of "K"."""
    gate.approve("A")
    land(gate, "A")
    gate.approve("K")
    assert lose(gate, "AK", 20, 30) == DEADLY_LOSSES and "change 2" in gate.paused
    return gate


def lose_main(gate, times, after=30):
    for _ in range(times):
        while not gate.running:
            gate.wait(30)
        gate.wait(after)
        gate.loses(*gate.running)
        TimedStory.archives(gate)


@pytest.mark.parametrize("fails_over", [False, True])
def test_if_main_alone_loses_them_too_no_change_is_named_and_the_pause_ends_with_its_cause(gate, fails_over):
    lose_main(gate, DEADLY_LOSSES)
    assert "no change is the cause" in gate.paused and not gate.running
    if fails_over:
        gate.fail_over()
    began = gate.world.time
    lose_main(gate, 2)
    assert "no change is the cause" in gate.paused and gate.world.time - began >= 3 * RUN_SECONDS
    while not gate.running:
        gate.wait(60)
    land(gate, *gate.running)
    assert not gate.paused
    gate.play()
    gate.expect(merged="AK")


def test_if_main_alone_lasts_the_pause_stays_and_nothing_more_runs(gate):
    lose_main(gate, DEADLY_LOSSES - 1)
    gate.wait(30)
    land(gate, *gate.running)
    gate.wait(10 * RUN_SECONDS)
    assert "change 2" in gate.paused and not gate.running
    gate.withdraw("K")


def test_losses_as_late_as_preemptions_excuse_no_change(gate):
    lose_main(gate, 2 * DEADLY_LOSSES, after=RUN_SECONDS - 60)
    gate.wait(RUN_SECONDS)
    assert "change 2" in gate.paused and not gate.running
    gate.withdraw("K")


def test_the_build_of_main_ends_with_the_pause(gate):
    assert gate.running
    gate.withdraw("K")
    assert not gate.running
