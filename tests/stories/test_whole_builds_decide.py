"""Runs that are less than a whole build fail nobody, and an outage within a ladder only delays it."""

import pytest

from tests.stories.test_ladder_rules import begin, is_ever_proven, reject, seen  # noqa: F401
from tests.stories.timed import FAILS_AT, LARGE, RUN, SMALL, TimedStory
from tollgate.core.model import Focus
from tollgate.core.rules import RuleViolation
from tollgate.policy.registry import POLICIES


@pytest.fixture
def gate(begin):  # noqa: F811
    return begin()


@pytest.mark.parametrize(("kind", "tests"), [("chain", "t"), ("scout", ""), ("scout", "abcdefghijk")])
def test_only_a_scout_may_ask_for_named_tests_and_only_for_a_few(gate, kind, tests):
    with pytest.raises(RuleViolation):
        gate.planner.start(gate.tree("B"), kind, 0, "", focus=Focus(tuple(tests), then_rest=True))


def test_a_failure_that_the_job_tolerates_in_a_whole_build_fails_nobody(gate):
    gate.accuses("B")
    gate.is_lucky = lambda build: build.kind == "chain"
    assert not is_ever_proven(gate, within=10 * RUN)


@pytest.mark.parametrize("workers", [SMALL, LARGE])
@pytest.mark.parametrize("policy", POLICIES)
def test_a_change_that_flakes_once_and_then_fails_only_in_parts_of_builds_lands(policy, workers):
    gate = TimedStory(policy, workers=workers)
    gate.approve("B", effect="breaks")
    first = next(each for each in gate.world.state.builds_of(gate.change("B")) if each.kind == "chain")
    gate.is_lucky = lambda build: not (build is first or build.only or build.focus)
    gate.finish()
    gate.expect(merged="B")
    gate.the_end()


def meet_an_outage(gate, builds):
    for run in [each for each in gate.workers.runs if each.build in {build.id for build in builds}]:
        for shard in run.unfinished:
            gate.shard_ends(run, shard, "failed")


def test_a_verdict_follows_an_outage_that_took_the_first_rungs(gate):
    gate.accuses("B")
    meet_an_outage(gate, seen(gate).rungs)
    assert is_ever_proven(gate, within=4 * RUN) and reject(gate)


def test_so_it_does_if_the_outage_fails_sentries_too(gate):
    gate.accuses("B")
    gate.each_tick = lambda: gate.age < FAILS_AT + RUN and meet_an_outage(gate, gate.ladder_builds)
    assert is_ever_proven(gate, within=8 * RUN) and reject(gate)
