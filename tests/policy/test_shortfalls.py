"""Aims of tuning that a policy misses. No promise or document states them: see journal/chaotic-tests.md."""

import re

import pytest

from tests.policy import test_new_policy as failovers
from tests.policy.test_backlogs import longest_wait
from tests.policy.test_blame import Lab
from tests.policy.test_scouted import day_of_short_steps
from tests.policy.traffic import PROOF, Play, changes, defect

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def test_blame_is_sure_of_the_change_common_to_three_failed_pools():
    lab = Lab()
    lab.fail((3, 4, 5), (5, 6, 7), (1, 5, 8))
    assert lab.likely() == {5: 1.0}


@pytest.mark.parametrize("has_silent_build", [False, True])
def test_blame_is_sure_of_a_culprit_after_three_failures(has_silent_build):
    lab = Lab()
    lab.fail((3, 4), (3, 5), (3, 6))
    chances = lab.likely()
    if has_silent_build:
        lab.start(3)
        chances = lab.likely(now=900)
    assert chances == {3: 1.0}


def test_one_failure_of_a_test_that_has_never_flaked_is_believed():
    lab = Lab()
    lab.rates.flaky_names = {"wobbly": 30}
    lab.fail((3,), test="solid")
    assert lab.likely()[3] > 0.9


def test_a_pair_is_blamed_while_the_builds_of_each_half_still_run():
    lab = Lab()
    lab.fail((1, 2, 5), (1, 2, 6))
    lab.start(1, 5), lab.start(2, 6)
    assert lab.likely()[2] > 0.9


def test_builds_that_run_just_past_a_failure_clear_it():
    lab = Lab()
    lab.fail((3, 4))
    lab.start(3, 5), lab.start(4, 6)
    lab.likely(now=300)
    assert lab.likely(now=350) == {}


def test_the_suspicion_of_a_pair_names_the_partner():
    play = Play(changes(450, 150, {320: defect(0.9, 280)}, project={320: 280})).until(320 / 150 + 1.1)
    assert re.search(r"change 280\b", " ".join(play.policy.suspicion(play.state.changes[320])))


def test_no_build_is_left_on_top_of_a_failed_change():
    assert not Play(changes(8, 1000, {3: defect(0.5)})).until(0.9).live_on_top_of(3)


def test_a_new_leader_cancels_no_build_for_a_change_that_is_back_in_the_chain():
    play = failovers.long_queue(failovers.FAILOVER).until(3)
    assert not failovers.given_up(play, "land")


def test_the_wait_holds_when_a_step_does_one_unit_of_work():
    assert longest_wait(day_of_short_steps(work_per_step=1)) < 3.5 + PROOF
