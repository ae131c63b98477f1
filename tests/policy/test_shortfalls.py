"""Aims of tuning that a policy misses. No promise or document states them: see journal/chaotic-tests.md."""

import re

import pytest

from tests.policy.test_backlogs import longest_wait
from tests.policy.test_blame import Lab
from tests.policy.test_scouted import day_of_short_steps
from tests.policy.traffic import PROOF, Play, changes, defect

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def test_two_nameless_culprits_are_found_beside_a_bystander():
    lab = Lab()
    lab.fail((3, 9), (4, 9), (3, 5), (3, 6), (4, 7), (4, 8), test=None)
    assert lab.likely(350).keys() == {3, 4}


def test_two_culprits_are_found_though_nearly_every_scout_that_began_with_them_failed():
    lab = Lab(60)
    for last in range(10, 60):
        lab.fail((1, 5, *range(10, last + 1)), (1, 6, *range(10, last + 1)))
    lab.fail((1, 5), (2, 5), (1, 6), (2, 6))
    lab.passes((1, 2), (1, 3))
    assert lab.likely(350).keys() == {5, 6}


def test_a_change_that_a_later_one_mends_is_blamed_by_its_scouts_alone():
    lab = Lab(40)
    lab.fail((1, 2, 3, 4), (1, 2, 3, 5))
    lab.passes((1, 2), *(range(1, last) for last in range(12, 40)))
    assert lab.likely(350).keys() == {3}


def test_the_suspicion_of_a_pair_names_the_partner():
    play = Play(changes(450, 150, {320: defect(0.9, 280)}, project={320: 280})).until(320 / 150 + 1.1)
    assert re.search(r"change 280\b", " ".join(play.policy.suspicion(play.state.changes[320])))


def test_the_wait_holds_when_a_step_does_one_unit_of_work():
    assert longest_wait(day_of_short_steps(work_per_step=1)) < 3.5 + PROOF
