"""Short runs show a hunt where its test begins to fail. They are hints, and probes take over if they fail."""

import pytest

from tests.policy.traffic import RUN, Play, changes
from tollgate.lab.workloads.truth import Truth
from tollgate.lab.workloads.workload import Defect

PAIRS = {n: Defect(test=f"c{n}/t", at=0.6, with_=(f"c{n - 29}",), tests=6) for n in (170, 180, 195)}
JOB = {"order": "shuffled", "suite_tests": 1500}


def short_runs(play):
    return [each for each in play.builds if each.focus]


def suspects(play):
    return [entry.change.id for entry in play.policy.line.queued(0, 1000) if entry.suspect]


def test_short_runs_find_three_pairs_within_a_run():
    play = Play(changes(220, 150, PAIRS), rerun_minutes=1, **JOB).until(max(PAIRS) / 150 + 1)
    assert short_runs(play)
    assert suspects(play) == list(PAIRS)
    play.to_the_end()
    assert play.failed == list(PAIRS)
    assert all(each.kind == "scout" and each.is_short for each in short_runs(play))


def test_a_job_that_ignores_the_names_gets_probes_and_is_soon_asked_no_more():
    play = Play(changes(220, 150, PAIRS), job={"runs_named_tests": True}, **JOB)
    assert play.until(max(PAIRS) / 150 + 4).failed == list(PAIRS)
    asked = short_runs(play)
    assert asked and max(each.planned_at for each in asked) < min(each.planned_at for each in asked) + RUN
    assert all(each.ended_at - each.began_at < 0.5 * RUN for each in asked if each.began_at)


def test_a_test_that_passes_alone_clears_nobody(monkeypatch):
    monkeypatch.setattr(Truth, "rerun", lambda *_: (60, []))
    broken = {170: Defect(test="c170/t", at=0.3, with_=("c141",))}
    play = Play(changes(220, 150, broken), rerun_minutes=1).until(170 / 150 + 1.4)
    assert any(each.confirms("c170/t") for each in short_runs(play))
    assert suspects(play) == [170]


@pytest.mark.parametrize("job", [{}, {"runs_named_tests": False}])
def test_a_job_that_has_none_is_never_asked(job):
    play = Play(changes(60, 150, {30: Defect(test="t", at=0.3)}), job=job)
    play.to_the_end()
    assert play.failed == [30] and not short_runs(play)
