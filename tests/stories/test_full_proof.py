"""The full proof counts only builds that began apart, and waits for none that can't help it."""

import pytest

from tests.stories.story import Story
from tests.stories.timed import FAILS_AT, LARGE, RUN, SHARDS, SMALL, TICK, TimedStory
from tollgate.core.policy import Idle
from tollgate.core.proof.full_proof import FAILURES, MOST_PASSES, PASSES


def busy_gate(policy: str = "classic") -> TimedStory:
    gate = TimedStory(policy, workers=SMALL, confirm_first=True)
    gate.approve("B", effect="breaks")
    gate.approve(*"CDEFGHIJKLMNOPQRSTU")
    return gate


def is_failed(gate: TimedStory) -> bool:
    return gate.change("B").state == "failed"


def test_a_policy_that_keeps_adding_tries_cannot_starve_the_controls():
    class Stubborn(Idle):
        def plan(self, planner):
            state = planner.state
            if head := state.head and planner.extend(state.root, state.head):
                if planner.is_proven(head):
                    planner.reject(planner.failures(head)[0])
                elif sum(each.live for each in state.chain_builds(head)) < 8:
                    planner.start(head, "chain", 0, "it may yet pass")
                    return planner.now
            return None

    gate = Story(Stubborn, workers=2, confirm_first=True)
    gate.approve("B", effect="breaks")
    gate.play(rounds=150)
    gate.expect(failed="B")


def test_copies_that_begin_together_count_once(policy):
    gate = busy_gate(policy)
    gate.until(lambda: is_failed(gate))
    assert len({each.planned_at for each in gate.builds("-B") if each.state == "passed"}) >= PASSES
    assert len({each.planned_at for each in gate.builds("ZB") if each.state == "failed"}) >= FAILURES


@pytest.mark.parametrize("straggler", range(3, 8))
def test_a_control_that_straggles_does_not_hold_up_a_busy_queue(straggler):
    gate = busy_gate()
    gate.is_slow = lambda build: build.subject and build in gate.builds("-B")[straggler : straggler + 1]
    gate.until(lambda: is_failed(gate), runs=4)


def test_a_control_that_fails_another_test_does_not_stop_the_rounds():
    gate = TimedStory(workers=16 * SHARDS)
    gate.approve("B", effect="breaks")
    gate.until(lambda: len(gate.builds("-B")) > 2)
    gate.fails("-B", test="a flake")
    before = len(gate.builds("ZB"))
    gate.goes_on(RUN / 2)
    assert len(gate.builds("ZB")) > before + 1


def test_after_a_red_spell_the_proof_does_not_wait_for_a_build_that_is_already_excused(policy):
    gate = TimedStory(policy, workers=16 * SHARDS)
    gate.approve("B", effect="breaks")
    gate.until(lambda: len(gate.builds("-B")) > 2)
    slow = [each for each in gate.builds("ZB") if each.live]
    gate.is_lucky = gate.is_slow = lambda build: build in slow
    gate.is_down = lambda build: build not in slow
    gate.until(lambda: gate.paused)
    gate.is_down = lambda build: False
    gate.until(lambda: not gate.paused)
    gate.goes_on(FAILS_AT + 2 * TICK)
    assert slow and gate.planner.failures(gate.tree("B"))


@pytest.mark.parametrize("confirm_first", [False, True])
def test_controls_that_hang_on_a_change_ahead_do_not_pile_up(confirm_first):
    gate, counts = TimedStory(Idle, confirm_first=confirm_first), []
    gate.approve("B", effect="hangs")
    gate.approve("C", "D")
    gate.accuses("BC")
    gate.each_tick = lambda: counts.append(sum(each.live for each in gate.builds("-C")))
    gate.goes_on(10 * RUN)
    assert 0 < max(counts) <= MOST_PASSES


@pytest.mark.parametrize("workers", [SMALL, LARGE])
@pytest.mark.parametrize("confirm_first", [False, True])
def test_a_clock_that_goes_back_neither_puts_the_rounds_off_nor_starts_them_at_once(workers, confirm_first):
    def cost(seconds_back: float) -> tuple[float, int]:
        gate = TimedStory(workers=workers, confirm_first=confirm_first)
        gate.approve("B", effect="breaks")
        gate.approve("C")
        gate.until(lambda: any(each.state == "passed" for each in gate.builds("-B")))
        gate.world.clock_offset -= seconds_back
        age, first = gate.age, gate.world.state.next_build
        for build in list(gate.world.state.live()):
            gate.planner.cancel(build, "lost")
        gate.until(lambda: is_failed(gate) and gate.change("B").confirmation == "confirmed")
        return gate.age - age, gate.world.state.next_build - first

    (seconds, builds), (usual_seconds, usual_builds) = cost(86_400), cost(0)
    assert seconds < usual_seconds + RUN and builds < 2 * usual_builds
