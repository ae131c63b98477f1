"""Defects that show late, or only beside another change, set the longest waits."""

import math
from itertools import groupby

import pytest

from tests.policy.test_blame import Lab
from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.core.model import Change
from tollgate.policy.scouted import batches, policy
from tollgate.policy.scouted.batches import PLACED_BATCH, WHY
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.relatives import RELATED, Relatives
from tollgate.policy.scouted.tuning import Tuning


def test_a_relative_in_a_quiet_project_is_the_likelier_partner():
    paths = [("quiet/a",), ("busy/a",), ("busy/b",), ("other/a",), ("busy/c",), ("quiet/b", "busy/d")]
    entries = [
        Entry(Change(id=id, commit="c", key="k", approved_at=0, place=id, paths=each), id)
        for id, each in enumerate(paths)
    ]
    relatives = Relatives(Queue())
    for entry in entries[:-1]:
        relatives.add(entry)
    relatives.remove(entries[4])
    relatives.add(entries[-1])
    assert entries[-1].relatives == pytest.approx({0: RELATED / 2, 1: RELATED / 4, 2: RELATED / 4})


def land(lab: Lab, last: int) -> None:
    for id in range(1, last + 1):
        lab.state.changes[id].state = "merged"
    for entry in lab.line.pass_ended():
        lab.evidence.ended(entry)


@pytest.mark.parametrize("partner", [40, 41, 42])
def test_builds_without_its_partner_do_not_clear_a_culprit_once_that_has_landed(partner):
    lab, ahead = Lab(110), range(1, 101)
    lab.fail(*[(*ahead, 105, 106), (*ahead, 105, 107), (*ahead, 104, 105)] * 3)
    lab.passes(*[(*ahead, 104, 106, 107), (*(id for id in ahead if id != partner), 105)] * 3)
    assert lab.likely().keys() == {105}
    land(lab, 100)
    assert lab.likely(now=10 * RUN).get(105, 0) > 0.9


def test_the_failures_of_a_change_that_needed_another_stay_its_own_once_it_has_landed():
    lab = Lab()
    lab.fail((2, 5, 6), (2, 5, 7), (2, 5, 8), (2, 9), (2, 10))
    lab.passes((1, 2), (6, 7, 8, 9, 10))
    assert lab.likely() == {}
    land(lab, 3)
    assert lab.likely(now=10 * RUN) == {}


@pytest.fixture
def vague_batches(monkeypatch):
    """Each change is in one scout, as if other breaks had stopped the rest."""

    def in_threes(batch, *_):
        return [list(each) for _, each in groupby(batch, key=lambda entry: entry.column // 3)]

    monkeypatch.setattr(batches, "pools", in_threes)


def late_break(**tuning) -> Play:
    """The first breaks show that tests keep their order and shard."""
    defects = {number: defect(0.2, test=f"t{number}") for number in (20, 50, 80, 110)} | {251: defect(0.9)}
    traffic, job = changes(400, 150, defects), {"runs_all_tests": True}
    return Play(traffic, tuning=Tuning(own_builds=False, **tuning), workers=3000, job=job)


def longest_wait_for_a_pass(play: Play) -> float:
    play.to_the_end()
    passes = (each for each in play.builds if (each.kind, each.state) == ("chain", "passed"))
    return max(each.ended_at - play.sim.world.change(each.change).approved_at for each in passes)


def test_each_likely_outcome_of_a_late_doubt_is_built_at_once(vague_batches):
    play, patient = late_break(), late_break(futures_after=math.inf)
    assert longest_wait_for_a_pass(play) < 2.3 * RUN < 2.7 * RUN < longest_wait_for_a_pass(patient)
    assert play.failed == patient.failed == [20, 50, 80, 110, 251]


def test_surveys_go_round_the_changes_of_which_one_stops_a_shard(vague_batches):
    play = late_break().until(251 / 150 + 1.25)
    doubted = {id for id in play.state.queue if play.chance(id) > 0.1}
    assert 251 in doubted and max(map(play.chance, doubted)) < 0.8
    surveys = (
        set(play.state.members(each)) for each in play.builds if each.why == WHY[PLACED_BATCH] and each.live
    )
    assert set().union(*(each for each in surveys if not each & doubted)) >= set(range(260, 390))


def test_stages_that_disagree_about_a_build_cannot_spin(monkeypatch):
    rounds = []

    def cancel_all(round):
        rounds.append(round)
        assert len(rounds) < 1000
        for build in round.planner.state.live():
            round.planner.cancel(build, "another stage does not want it")

    monkeypatch.setattr(policy, "make_way", cancel_all)
    play = Play(changes(1, RUN)).until(5 / RUN)
    assert len(play.chain_builds()) > 1
    monkeypatch.undo()
    assert play.to_the_end().merged == 1
