"""Nothing behind the first change holds it up for long."""

import pytest

from tests.stories.timed import RUN, SHARDS, TimedStory


@pytest.mark.parametrize("policy", ["wide", "scouted"])
def test_builds_that_never_end_give_their_workers_to_the_first_changes_proof(policy):
    gate = TimedStory(policy, workers=4 * SHARDS)
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.is_slow = lambda build: build.change == gate.ids["C"]
    for _ in range(4):
        gate.starts("C", "scout")
    gate.until(lambda: gate.change("B").state == "failed", runs=10)
    assert any(each.note == "the first change needs its workers" for each in gate.builds("ZC"))


def test_builds_of_the_usual_length_keep_their_workers(policy):
    gate = TimedStory(policy, workers=2 * SHARDS)
    gate.approve("B", effect="breaks")
    gate.approve(*"CDE")
    gate.finish()
    assert not any("first change needs" in each.note for each in gate.world.state.builds.values())


def test_on_a_red_main_a_slow_build_behind_it_may_be_the_fix():
    gate = TimedStory("scouted", workers=SHARDS)
    gate.approve(*"BC")
    gate.is_slow = lambda build: build.kind != "main" and build.change == gate.ids["C"]
    gate.is_down = lambda build: gate.world.state.health != "red" or not gate.is_slow(build)
    gate.until(lambda: gate.world.state.health == "red")
    gate.until(
        lambda: any(gate.is_slow(each) and each.state == "running" for each in gate.world.state.live())
    )
    (fix,) = (each for each in gate.world.state.live() if each.state == "running")
    gate.goes_on(4 * RUN)
    assert fix.state == "running", fix.note
