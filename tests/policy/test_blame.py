"""Blame by itself, on hand-written builds."""

from types import SimpleNamespace

import numpy as np
import pytest

from tollgate.core.model import Build, Candidate, Change, ShardResult
from tollgate.policy.scouted import blame
from tollgate.policy.scouted.batches import grid, pools
from tollgate.policy.scouted.blame import Blame
from tollgate.policy.scouted.evidence import Evidence
from tollgate.policy.scouted.job import Job
from tollgate.policy.scouted.likelihood import Likelihood
from tollgate.policy.scouted.line import Line
from tollgate.policy.scouted.traits import Traits
from tollgate.policy.scouted.tuning import Tuning
from tollgate.policy.scouted.weighing import NEAR, Weighing

RUN = 1000


class Lab:
    """Builds of one shard that all start at 0. A `range` of changes is built in place."""

    def __init__(self, count: int = 10, *, shuffled: bool = False) -> None:
        changes = {
            id: Change(id=id, commit="c", key="k", approved_at=0, place=id) for id in range(1, count + 1)
        }
        root = Candidate(id=1, parent=None, change=None, depth=0)
        self.state = state = SimpleNamespace(
            changes=changes, queue=list(changes), candidates={1: root}, root=root
        )
        self.traits = Traits(passes=[RUN], spreads=[0.7 if shuffled else 0.0] * 20, moves=[False] * 20)
        self.line, self.builds = Line(state, ()), []
        self.evidence = Evidence(state, self.line, 1)
        self.blame = Blame(self.evidence, self.line, self.traits, Tuning())

    def _tree(self, members) -> Candidate:
        candidates = self.state.candidates
        tip = candidates[1]
        for change in members:
            id = tip.children.setdefault(change, len(candidates) + 1)
            tip = candidates.setdefault(
                id, Candidate(id=id, parent=tip.id, change=change, depth=tip.depth + 1)
            )
        return tip

    def start(self, *trees) -> list[Build]:
        for members in trees:
            names = {"kind": "scout", "candidate": self._tree(members).id, "change": max(members), "job": "j"}
            build = Build(id=len(self.builds) + 1, base="main", base_depth=0, shards=1, planned_at=0, **names)
            build.state, build.started_at = "running", 0
            self.builds.append((build, isinstance(members, range)))
        return [build for build, _ in self.builds[-len(trees) :]]

    def end(self, builds: list[Build], outcome: str, seconds: float, test: str | None = None) -> None:
        for build in builds:
            result = ShardResult(shard=0, worker="w", tree="t", outcome=outcome, seconds=seconds, test=test)
            build.results, build.state, build.ended_at = [result], outcome, seconds

    def fail(self, *trees, test: str | None = "t") -> None:
        self.end(self.start(*trees), "failed", 300, test)

    def passes(self, *trees) -> None:
        self.end(self.start(*trees), "passed", RUN)

    def likely(self, now: float = 310) -> dict[int, float]:
        job = Job(self.traits, 1, RUN)
        for build, placed in self.builds:
            self.blame.news += self.evidence.read(build, job, placed=placed)
        for turn in range(4):
            list(self.blame.weigh(Likelihood(self.evidence, job, now), now + turn * RUN))
        chances = {id: self.blame.chance(entry) for id, entry in self.line.entries.items()}
        return {id: chance for id, chance in chances.items() if chance > 0.2}


def prefixes(first: int, last: int) -> list[range]:
    return [range(1, top + 1) for top in range(first, last + 1)]


def test_the_change_common_to_the_failed_pools_is_blamed():
    lab = Lab()
    lab.fail((3, 4, 5), (5, 6, 7), (1, 5, 8))
    assert lab.likely().keys() == {5} and lab.likely()[5] > 0.97


def test_a_known_culprit_that_the_evidence_has_forgotten_changes_nothing(monkeypatch):
    monkeypatch.setattr(blame, "Weighing", lambda *given: Weighing(*given[:-1], {lab.evidence.first - 1: 1}))
    lab = Lab()
    lab.fail((3, 4, 5), (5, 6, 7), (1, 5, 8))
    assert lab.likely().keys() == {5}


def test_builds_that_run_on_past_a_failure_show_it_was_a_flake():
    lab = Lab()
    lab.fail((3, 4))
    lab.start((3, 5), (4, 6))
    assert lab.likely(now=300).keys() == {3, 4}
    assert lab.likely(now=400) == {}


def test_a_known_flaky_test_says_less_than_a_new_name():
    flaky, fresh = Lab(), Lab()
    flaky.traits.flaky_signs = fresh.traits.flaky_signs = {"wobbly": 30}
    flaky.fail((3,), test="wobbly")
    fresh.fail((3,), test="solid")
    assert flaky.likely() == {}
    assert fresh.likely()[3] > 0.7


@pytest.mark.parametrize("partner_stays", [True, False])
def test_a_pair_blames_the_later_change_and_only_on_top_of_the_earlier(partner_stays):
    lab = Lab()
    lab.state.changes[1].state = "queued" if partner_stays else "withdrawn"
    lab.fail((1, 2, 5), (1, 2, 6))
    lab.passes((1, 5), (2, 6))
    assert lab.likely().keys() == ({2} if partner_stays else set())
    assert not partner_stays or lab.likely()[2] > 0.75


def test_a_change_that_fails_alone_is_cleared_by_a_pass_where_it_stands():
    lab = Lab()
    lab.fail((5, 6), (5, 7))
    assert lab.likely().keys() == {5}
    lab.passes(range(1, 6))
    assert lab.likely() == {}


def test_a_bystander_with_an_alibi_is_not_blamed_however_many_failed_builds_hold_it():
    lab = Lab(60)
    lab.fail(*prefixes(10, 60), (1, 5), (2, 5), (1, 6), (2, 6))
    lab.passes((1, 2), (1, 3))
    assert lab.likely().keys() == {5, 6}


def test_a_nameless_flake_does_not_take_the_blame_for_the_failures_behind_it():
    lab = Lab(160)
    lab.fail((120, 140), *prefixes(130, 160), test=None)
    lab.passes((120, 141), (121, 140), *prefixes(125, 129))
    assert lab.likely().keys() == {130}


def test_shuffled_builds_that_have_not_failed_yet_do_not_clear_a_culprit():
    lab = Lab(200, shuffled=True)
    lab.fail((100, 101), (100, 102), *prefixes(103, 190)[::3])
    lab.start(*prefixes(103, 190)[1::3], *prefixes(103, 190)[2::3])
    assert lab.likely().keys() == {100}
    assert len(lab.blame.hunts) == 1


def test_failures_with_nothing_in_common_are_put_down_to_an_outage():
    lab = Lab()
    lab.fail(*((id,) for id in range(1, 11)))
    assert lab.likely() == {}


def test_a_test_that_fails_in_every_other_build_is_taken_to_be_unsteady():
    lab = Lab(60)
    lab.fail(*prefixes(1, 60)[::2])
    lab.passes(*prefixes(1, 60)[1::2])
    assert lab.likely() == {}


def test_a_change_that_a_later_one_mends_still_fails_where_it_stands():
    lab = Lab(40)
    lab.fail((3, 4), (3, 5), *prefixes(3, 8))
    lab.passes((1, 2), *prefixes(12, 40))
    assert lab.likely().keys() == {3}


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


def test_a_dropped_change_deep_in_their_base_still_explains_the_scouts_that_fail_late():
    lab = Lab()
    lab.state.changes[1].state = "withdrawn"
    lab.fail((1, 2, 3, 4, 5, 6), (1, 2, 3, 4, 5, 7), (1, 2, 3, 8, 9, 10), (1, 2, 3, 7, 9, 10))
    lab.start((2, 3))
    assert lab.likely(350).keys() == {1} and lab.likely(350)[1] > 0.5


def test_a_result_that_was_only_late_clears_nobody():
    lab = Lab()
    lab.fail((3, 4))
    late = lab.start((3, 5))
    assert 3 not in lab.likely(now=350)
    lab.end(late, "failed", 300, "t")
    assert lab.likely(now=360)[3] > 0.9


@pytest.mark.parametrize(("members", "chance"), [((3,), 0.9), ((1, 2, 3), 0.5)])
def test_only_a_pass_clears_a_culprit_and_that_at_once(members, chance):
    lab = Lab()
    lab.fail((3, 4), (3, 5), (3, 6))
    assert lab.likely(350).keys() == {3} and lab.likely(350)[3] > 0.9
    silent = lab.start(members)
    assert lab.likely(now=900).keys() == {3} and lab.likely(now=900)[3] > chance
    lab.end(silent, "passed", RUN)
    assert 3 not in lab.likely(now=RUN)


def test_the_tests_that_one_change_fails_are_one_cause():
    lab = Lab()
    for test in "abc":
        lab.fail((3, 4), (3, 4), test=test)
    assert sum(lab.likely(350).values()) <= 1


def test_rows_that_are_alike_all_count_towards_a_changes_weight():
    lab = Lab(30)
    lab.start((4, 20), (4, 20), (20, 21), range(1, 22))
    lab.likely()
    weights = lab.evidence.weight_with(range(3, 22), np.arange(4), np.array([1.0, 2, 4, 8]))
    assert weights.tolist() == [11, *[8] * 15, 15, 12, 0]


def test_a_hunt_reads_only_the_builds_near_its_failure(monkeypatch):
    lab, read, silences = Lab(2000), [], Likelihood.silences

    def counted(likelihood, anchor, pattern, rows):
        read.append(len(rows))
        return silences(likelihood, anchor, pattern, rows)

    monkeypatch.setattr(Likelihood, "silences", counted)
    lab.start(*((id,) for id in range(1, 2001)))
    lab.fail((1000, 1001), (1000, 1002))
    assert lab.likely(now=300).keys() == {1000}
    assert max(read) < 2 * NEAR


@pytest.mark.parametrize("size", [8, 15, 70])
@pytest.mark.parametrize("deal", [grid, lambda batch: pools(batch, 0, 2), lambda batch: pools(batch, 1, 4)])
def test_no_change_is_in_all_the_pools_of_another(size, deal):
    dealt = deal(range(size))
    words = [{n for n, pool in enumerate(dealt) if change in pool} for change in range(size)]
    assert all(sum(word <= other for other in words) == 1 for word in words)
