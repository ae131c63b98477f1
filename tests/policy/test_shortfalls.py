"""Aims of tuning that a policy misses. No promise or document states them: see journal/chaotic-tests.md."""

import re

import pytest

from tests.policy.test_backlogs import longest_wait
from tests.policy.test_scouted import day_of_short_steps
from tests.policy.traffic import PROOF, Play, changes, defect

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md"
)


def test_the_suspicion_of_a_pair_names_the_partner():
    play = Play(changes(450, 150, {320: defect(0.9, 280)}, project={320: 280})).until(320 / 150 + 1.1)
    assert re.search(r"change 280\b", " ".join(play.policy.suspicion(play.state.changes[320])))


def test_the_wait_holds_when_a_step_does_one_unit_of_work():
    assert longest_wait(day_of_short_steps(work_per_step=1)) < 3.5 + PROOF
