"""Builds of good trees that fail or run on in vain must not cost the queue another run."""

import pytest

from tests.stories.test_lucky_passes import has_failed
from tests.stories.timed import LARGE, RUN, SMALL, TimedStory
from tollgate.core.model import Build, Symptom
from tollgate.policy.scouted.tuning import Tuning
from tollgate.policy.scouted.verdicts import known_outcome


def own_builds(gate: TimedStory, name: str) -> list[Build]:
    return [each for each in gate.world.state.builds_of(gate.change(name)) if each.kind == "chain"]


def test_a_change_makes_up_its_passes_in_the_middle_of_the_queue():
    gate = has_failed("scouted", LARGE)
    gate.is_lucky = lambda build: True
    for name in "WABC":
        gate.approve(name)
    # All behind it are built anew, and B is then neither first nor last.
    gate.withdraw("W")
    gate.until(lambda: gate.change("C").state == "merged", runs=1.2)
    # The pass of C is one of the seven that it owes.
    assert sum(each.state == "passed" for each in own_builds(gate, "B")) == 6


def test_builds_that_have_flaked_do_not_keep_their_replacements_from_starting():
    gate = TimedStory("scouted")
    gate.approve("A")
    gate.goes_on(0.1 * RUN)
    for number in range(Tuning.most_copies):
        gate.world.state.flaky_tests[f"flaky/{number}"] = 1
        gate.world.gate.policy.traits.flaky_signs[f"flaky/{number}"] = 50
    for number in range(Tuning.most_copies):
        build = next(each for each in own_builds(gate, "A") if not each.symptoms)
        job = next(each for each in gate.workers.jobs if each.run.build == build.id)
        gate.workers.show(job, (Symptom(job.shard, 1, f"flaky/{number}"),))
        gate.goes_on(0.04 * RUN)
    assert any(each.live and not each.symptoms for each in own_builds(gate, "A"))


@pytest.mark.parametrize(("tests", "outcome"), [("abcd", None), ("aaaa", 1.0)])
def test_a_tree_that_has_passed_is_held_to_be_broken_only_if_one_test_keeps_failing(tests, outcome):
    gate = TimedStory("scouted", workers=SMALL)
    gate.approve("A")
    state, names = gate.world.state, iter(tests)
    gate.is_slow = lambda build: True
    for passes in (False, False, True, False, False):
        gate.goes_on(0.3 * RUN)
        build = gate.starts("A")
        for job in [each for each in gate.workers.jobs if each.run.build == build.id][
            : None if passes else 1
        ]:
            gate.world.end(job, "passed" if passes else "failed", None if passes else next(names))
        gate.settle()
    assert known_outcome(gate.world.gate.policy._round, state.candidates[build.candidate]) == outcome
