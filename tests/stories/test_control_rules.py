"""Which controls allow a verdict. The policy proposes nothing, and the story proposes in its place."""

import pytest

from tests.stories.test_proposals import candidate, reject, start, withdraw_the_rest
from tollgate.core import bases, rules
from tollgate.core.control_planner import RETRY_SECONDS
from tollgate.core.model import Base
from tollgate.core.policy import Idle


@pytest.fixture
def gate(begin):
    story = begin(Idle, selective=True)
    story.approve(*"ABC")
    yield story
    withdraw_the_rest(story)
    story.play()


def suspect(gate, names):
    """Returns the suspect's own build."""
    gate.planner.suspect(candidate(gate, names), 0)
    gate.settle()
    return gate.world.state.chain_builds(candidate(gate, names))[-1]


def fail(gate, build):
    gate.shard_ends(gate.workers.history[build.id][0], 0, "failed")
    return build


def test_the_own_build_goes_to_the_pool_only_once_its_control_has_started(gate):
    world = gate.world
    gate.planner.suspect(own := candidate(gate, "A"), 0)
    world.merge(own.id)
    world.step()
    assert [gate.name(build) for build in world.leader.unreleased] == ["-A"]
    gate.settle()
    assert gate.running == ["-A", "A"]


def test_a_control_that_had_ended_shows_nothing_about_a_first_failure(gate):
    own = suspect(gate, "A")
    gate.passes("-A")
    gate.planner.cancel(own, "no longer suspected")
    assert not reject(gate, fail(gate, start(gate, "A")))


def test_a_control_on_a_newer_base_may_have_skipped_the_test(gate, monkeypatch):
    old_main = Base(0, gate.origin.main)
    landing = start(gate, "A")
    gate.passes("A")
    gate.planner.land([landing])
    gate.settle()
    suspect(gate, "B")
    monkeypatch.setattr(bases, "of_chain_build", lambda *_: old_main)
    failure = fail(gate, start(gate, "B"))
    gate.passes("-B")
    assert not reject(gate, failure)


def test_a_control_from_before_a_red_spell_shows_nothing_after_it(gate):
    fail(gate, start(gate, "A"))
    gate.passes("-A")
    fail(gate, start(gate, "", "main"))
    while not gate.paused:
        gate.wait(RETRY_SECONDS)
        gate.fails("-A")
    gate.wait(RETRY_SECONDS)
    gate.passes("-A")
    assert not gate.paused and not reject(gate, fail(gate, start(gate, "A")))


def test_nobody_is_blamed_while_main_is_red(gate):
    own = suspect(gate, "B")
    fail(gate, start(gate, "B"))
    gate.passes("-B")
    fail(gate, suspect(gate, "A"))
    gate.fails("-A")
    gate.wait(RETRY_SECONDS)
    gate.fails("-A", "-A", "-A")
    gate.promote("B")
    assert gate.paused and own.live and not rules.verdict(gate.world.state, candidate(gate, "B"), 4)


def test_a_short_pool_spends_no_control_on_a_suspect_whose_build_may_yet_pass(gate):
    gate.has_workers(8)
    running = start(gate, "A")
    assert suspect(gate, "A") is running and gate.running == ["A"]
    fail(gate, running)
    assert gate.running == ["-A", "A"]


def test_one_flaked_control_does_not_show_that_the_tests_fail_without_the_change(gate):
    gate.planner.suspect(candidate(gate, "B"), 1)
    gate.planner.suspect(candidate(gate, "A"), 0, copies=2)
    gate.planner.suspect(candidate(gate, "C"), 2)
    gate.settle()
    builds = [start(gate, "A") for _ in range(3)]
    gate.passes("-B", "-C")
    gate.fails("-A")
    assert not any(reject(gate, build) for build in [fail(gate, each) for each in builds])


def test_a_suspect_on_main_that_is_not_first_may_have_a_failed_control(gate):
    builds = [suspect(gate, "B"), start(gate, "B"), start(gate, "B")]
    gate.fails("-B")
    for build in builds:
        fail(gate, build)
    assert suspect(gate, "B").live
