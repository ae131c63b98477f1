"""Runs that are less than a whole build fail nobody, and an outage within a trial only delays it."""

import pytest

from tests.stories.timed import FAILS_AT, LARGE, RUN, SMALL, TimedStory
from tollgate.core.model import Focus
from tollgate.core.policy import Idle
from tollgate.core.rules import RuleViolation
from tollgate.policy.registry import POLICIES


@pytest.fixture
def gate():
    (gate := TimedStory(Idle)).approve("B", effect="breaks")
    return gate


def is_ever_proven(gate, *, within):
    end = gate.age + within
    gate.until(lambda: gate.planner.is_proven(gate.tree("B")) or gate.age >= end)
    return gate.planner.is_proven(gate.tree("B"))


def reject(gate):
    """The referee and the audit then check it."""
    gate.world.read_main()
    gate.planner.begin_planning(main_is_fresh=True)
    assert gate.planner.reject(gate.planner.failures(gate.tree("B"))[0])
    gate.finish()
    gate.the_end()
    return gate.verdict("B")


@pytest.mark.parametrize(("kind", "tests"), [("chain", "t"), ("scout", ""), ("scout", "abcdefghijk")])
def test_only_a_scout_may_ask_for_named_tests_and_only_for_a_few(gate, kind, tests):
    with pytest.raises(RuleViolation):
        gate.planner.start(gate.tree("B"), kind, 0, "", focus=Focus(tuple(tests), then_rest=True))


def test_a_failure_that_the_job_tolerates_in_a_whole_build_fails_nobody(gate):
    gate.is_lucky = lambda build: build.kind == "chain"
    scouts = [gate.starts("B", "scout") for _ in range(30)]
    gate.until(lambda: all(each.failure for each in scouts))
    gate.planner.suspect(gate.tree("B"), 0, is_likely=True)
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


def test_a_verdict_follows_an_outage_that_took_the_first_builds(gate):
    gate.accuses("B")
    meet_an_outage(gate, gate.builds("ZB"))
    assert is_ever_proven(gate, within=4 * RUN) and reject(gate)


def test_so_it_does_if_the_outage_fails_controls_too(gate):
    gate.accuses("B")
    gate.each_tick = lambda: gate.age < FAILS_AT + RUN and meet_an_outage(gate, gate.trial_builds)
    assert is_ever_proven(gate, within=8 * RUN) and reject(gate)
