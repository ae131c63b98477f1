"""What keeps a deep chain thin, and keeps it from being built again for nothing."""

from collections import Counter
from types import SimpleNamespace

import pytest

from tests.policy.test_blame import Lab, prefixes
from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.lab.workloads.workload import Withdraw
from tollgate.policy.scouted.evidence import Failure
from tollgate.policy.scouted.job import Job
from tollgate.policy.scouted.likelihood import Likelihood
from tollgate.policy.scouted.verdicts import known_outcome

ALL_TESTS, THIN = {"runs_all_tests": True}, Queue(thin_chain=True)


def test_copies_stand_together_at_the_last_place_that_can_carry():
    play = Play([*changes(400, 20_000), Withdraw(at=0.99 * RUN, id="c1")], THIN, workers=2400).until(1.3)
    copies = Counter(build.change for build in play.chain_builds(live=True) if 20 < build.change <= 180)
    assert sum(place - 1 not in copies for place in copies) == 160 // THIN.max_carry
    assert sum(count > 1 for count in copies.values()) >= 160 // THIN.max_carry - 1


def test_stragglers_are_learnt_though_a_copy_lands_first_and_they_are_cancelled():
    play = Play(changes(600, 300), workers=2400, stragglers=0.04)
    play.to_the_end()
    assert play.policy.traits.mishaps.value == pytest.approx(1 - 0.96**4, rel=0.5)


def test_a_suspect_whose_own_builds_have_failed_stays_out_though_blame_forgets_it():
    play = Play(changes(400, 150, {220: defect(0.1)}), job=ALL_TESTS, workers=2400).until(220 / 150 + 0.8)
    behind = [build for build in play.chain_builds(live=True) if build.change > 220]
    for hunt in play.policy.blame.hunts.values():
        hunt.anchor.stands = False
    for failure in play.policy.evidence.by_sign["t"]:
        failure.stands = False
    play.until(220 / 150 + 1)
    assert behind and not [build for build in behind if build.state == "cancelled"]
    assert not play.live_on_top_of(220)
    assert not play.policy.blame.hunts


@pytest.mark.parametrize(("test", "outcome"), [("t", 1.0), (None, None)])
def test_copies_that_fail_together_condemn_a_change_only_if_they_name_a_test(test, outcome):
    lab = Lab()
    lab.fail(*[(1,)] * 4, test=test)
    builds, state = [build for build, _ in lab.builds], lab.state
    for build in builds:
        build.reason, build.named_at = "tests", {test: 1} if test else {}
    state.root = state.candidates[1]
    state.passed, state.chain_builds = lambda _: None, lambda _: builds
    round = SimpleNamespace(planner=SimpleNamespace(state=state), job=Job(lab.traits, 1, RUN))
    assert known_outcome(round, state.candidates[2]) == outcome


def test_two_breaks_of_one_test_are_not_put_down_to_an_unsteady_relative():
    lab = Lab(400, shuffled=True)
    lab.fail((2, 299, 300), (2, 300, 301), *prefixes(10, 60))
    lab.passes((2, 298), *prefixes(2, 9))
    assert lab.likely().keys() == {10, 300}


def test_a_test_that_is_broken_in_one_shard_and_flakes_in_another_is_no_compile_error():
    lab = Lab()
    (build,) = lab.start((1,))
    likelihood = Likelihood(lab.evidence, Job(lab.traits, 4, RUN), RUN)
    twice, stopping = (Failure(build, 0, "t", 0, 300, shards=2, stopped=stopped) for stopped in (0, 2))
    assert not likelihood.pattern(twice, [twice]).is_broad
    assert likelihood.pattern(stopping, [stopping]).is_broad


def test_under_squash_a_second_try_is_made_twice_even_in_a_short_pool():
    play = Play(changes(300, 3000), squash=True, workers=400, flake_rate=0.1)
    play.to_the_end()
    tries = Counter(build.candidate for build in play.chain_builds())
    flaked = [
        each for each in play.chain_builds() if each.failure and each.attempt == 1 and 100 < each.change < 200
    ]
    assert flaked
    assert all(tries[build.candidate] >= 3 for build in flaked)
