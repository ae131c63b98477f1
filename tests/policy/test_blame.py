"""Blame by itself, on hand-written builds."""

from types import SimpleNamespace

import numpy as np
import pytest

from tollgate.base.config import Queue
from tollgate.core.model import Build, Change, ShardResult, Symptom
from tollgate.policy.scouted.inference.blame import Beliefs, Inference
from tollgate.policy.scouted.inference.columns import Columns
from tollgate.policy.scouted.inference.evidence import observe
from tollgate.policy.scouted.inference.hypotheses import Kind, Options
from tollgate.policy.scouted.inference.odds import Odds
from tollgate.policy.scouted.inference.rates import Rates, Share
from tollgate.policy.scouted.inference.selection import Selection
from tollgate.policy.scouted.inference.table import Moment, Standing, Table
from tollgate.policy.scouted.planning.pools import pools
from tollgate.policy.scouted.planning.verdicts import partners
from tollgate.policy.scouted.tuning import Tuning

RUN, TUNING = 1000, Tuning()


class Lab:
    """Builds of one shard that all start at 0, of jobs that keep their order. 1 and 2 share a project."""

    def __init__(self, count: int = 10, *, main_passed: bool = True) -> None:
        self.changes = {
            id: Change(id=id, commit="c", key="k", approved_at=0, place=id, paths=(f"p{max(id, 2)}/f",))
            for id in range(1, count + 1)
        }
        state = SimpleNamespace(changes=self.changes, queue=list(self.changes), candidates={})
        self.columns, self.builds, self.holds = Columns(state, Queue()), [], []
        self.rates = Rates(shuffled=Share(0, 60, 60), moving=Share(0, 60, 60), blur=Share(0, 60, 60))
        self.landed, self.dropped, self.beliefs = [], [], Beliefs()
        self._depth = int(main_passed)

    def start(self, *members: int) -> Build:
        names = {"kind": "scout", "candidate": 0, "change": max(members), "base": "main", "job": "j"}
        build = Build(id=len(self.builds) + 1, base_depth=self._depth, shards=1, planned_at=0, **names)
        build.state, build.started_at = "running", 0
        self.builds.append(build)
        self.holds.append(self.columns.bits(members))
        return build

    def end(self, build: Build, outcome: str, seconds: float, test: str | None = None) -> None:
        build.results.append(
            ShardResult(shard=0, worker="w", tree="t", outcome=outcome, seconds=seconds, test=test)
        )
        build.state, build.ended_at = outcome, seconds

    def fail(self, *builds, test: str | None = "t") -> None:
        for members in builds:
            self.end(self.start(*members), "failed", 300, test)

    def passes(self, *builds) -> None:
        for members in builds:
            self.end(self.start(*members), "passed", RUN)

    def likely(self, now: float = 350) -> dict[int, float]:
        bits = self.columns.bits
        queued = bits(self.changes) & ~bits([*self.landed, *self.dropped])
        standing = Standing(bits(self.landed), queued, queued | bits(self.landed), 0)
        observations = [observe(build, bool, RUN, TUNING) for build in self.builds]
        table = Table(observations, self.holds, self.columns, standing, Moment(now, RUN, now))
        steps = Inference(table, Odds(table, self.rates, [], TUNING), self.beliefs, TUNING).run()
        with pytest.raises(StopIteration) as end:
            while True:
                next(steps)
        self.beliefs = end.value.value
        return {id: round(chance, 2) for id in self.changes if (chance := self.beliefs.chance(id)) > 0.2}


def test_the_change_common_to_the_failed_pools_is_blamed():
    lab = Lab()
    lab.fail((3, 4, 5), (5, 6, 7), (1, 5, 8))
    assert lab.likely().keys() == {5} and lab.likely()[5] >= 0.99
    assert lab.beliefs.causes[0].lead.blame > 0.99


def test_a_dropped_change_deep_in_their_base_still_explains_the_scouts_that_fail_late():
    lab = Lab()
    lab.dropped = [1]
    lab.fail((1, 2, 3, 4, 5, 6), (1, 2, 3, 4, 5, 7), (1, 2, 3, 8, 9, 10), (1, 2, 3, 7, 9, 10))
    lab.start(2, 3)
    assert lab.likely().keys() == {1} and lab.beliefs.chance(1) > 0.5


@pytest.mark.parametrize("names_all", [True, False])
def test_a_shard_that_failed_another_test_is_an_alibi_only_if_its_job_names_every_failure(names_all):
    lab = Lab()
    lab.rates.names_all = names_all
    lab.fail((3, 4), (3, 5), (3, 6))
    for other in (4, 5, 6) * 3:
        build = lab.start(1, 2, 3, other, 9)
        build.symptoms.append(Symptom(0, 600, "another"))
        lab.end(build, "failed", RUN, "another")
    lab.passes((1, 2, 4, 5, 6))
    assert (lab.likely(now=RUN).get(3, 0) > 0.9) is not names_all


def test_builds_that_run_on_past_a_failure_show_it_was_a_flake():
    lab = Lab()
    lab.fail((3, 4))
    lab.start(3, 5), lab.start(4, 6)
    assert lab.likely(now=300).keys() == {3, 4}
    assert lab.likely(now=400) == {}


def test_a_known_flaky_test_says_less_than_a_new_name():
    flaky, fresh = Lab(), Lab()
    flaky.rates.flaky_names = fresh.rates.flaky_names = {"wobbly": 30}
    flaky.fail((3,), test="wobbly")
    fresh.fail((3,), test="solid")
    assert flaky.likely() == {}
    assert fresh.likely()[3] > 0.7


@pytest.mark.parametrize("partner_stays", [True, False])
def test_a_pair_blames_the_later_change_and_only_on_top_of_the_earlier(partner_stays):
    lab = Lab()
    lab.dropped = [] if partner_stays else [1]
    lab.fail((1, 2, 5), (1, 2, 6))
    lab.passes((1, 5), (2, 6))
    assert lab.likely() == ({2: pytest.approx(1, abs=0.1)} if partner_stays else {})


def test_a_bystander_is_not_blamed_for_what_two_culprits_explain():
    lab = Lab()
    lab.fail((3, 9), (4, 9), (3, 5), (3, 6), (4, 7), (4, 8), test=None)
    assert lab.likely().keys() == {3, 4}


def test_a_bystander_with_an_alibi_is_not_blamed_however_many_failed_builds_hold_it():
    lab = Lab(60)
    for last in range(10, 60):
        lab.fail((1, 5, *range(10, last + 1)), (1, 6, *range(10, last + 1)))
    lab.fail((1, 5), (2, 5), (1, 6), (2, 6))
    lab.passes((1, 2), (1, 3))
    assert lab.likely().keys() == {5, 6}


def test_a_result_that_was_only_late_clears_nobody():
    lab = Lab()
    lab.fail((3, 4))
    late = lab.start(3, 5)
    assert 3 not in lab.likely(now=350)
    lab.end(late, "failed", 300, "t")
    assert lab.likely(now=360)[3] > 0.9


@pytest.mark.parametrize(("members", "chance"), [((3,), 0.9), ((1, 2, 3), 0.5)])
def test_only_a_pass_clears_a_culprit(members, chance):
    lab = Lab()
    lab.fail((3, 4), (3, 5), (3, 6))
    assert lab.likely().keys() == {3} and lab.beliefs.chance(3) > 0.9
    silent = lab.start(*members)
    assert lab.likely(now=900).keys() == {3} and lab.beliefs.chance(3) > chance
    assert lab.beliefs.causes[0].lead.culprit == 3
    lab.end(silent, "passed", RUN)
    assert 3 not in lab.likely(now=RUN + 100)


def test_a_pass_clears_a_culprit_at_once():
    lab = Lab()
    lab.fail((3, 4), (3, 5), (3, 6))
    lab.likely()
    silent = lab.start(3)
    lab.likely(now=900)
    lab.end(silent, "passed", RUN)
    assert 3 not in lab.likely(now=RUN)


@pytest.mark.parametrize("has_passed", [False, True])
def test_a_partner_is_certain_only_once_passes_have_cleared_all_others(has_passed):
    """A job may select its tests, so a build that failed another one later need not have run this one."""
    lab = Lab()
    lab.fail(*((1, 2, 3, 5, last) for last in range(6, 11)))
    lab.passes((1, 2, 3), (1, 5), (1, 2, 3, *range(6, 11)))
    for _ in range(3):
        lab.end(lab.start(1, 2, 5), *(("passed", RUN) if has_passed else ("failed", 900, "another")))
    lab.likely(now=RUN)
    assert partners(lab.beliefs, 5, TUNING) == ([3] if has_passed else [])


def test_failures_with_nothing_in_common_are_put_down_to_main():
    lab = Lab(main_passed=False)
    lab.fail(*((id,) for id in range(1, 11)))
    assert lab.likely() == {}
    assert [each.likeliest.kind for each in lab.beliefs.all_findings()] == [Kind.MAIN]


def test_a_test_that_fails_in_every_other_build_is_put_down_to_an_unknown_cause():
    lab = Lab(60)
    for last in range(1, 61):
        (lab.fail if last % 2 else lab.passes)(range(1, last + 1))
    assert lab.likely() == {}


def test_a_change_that_a_later_one_mends_still_fails_where_it_stands():
    lab = Lab(40)
    lab.fail((1, 2, 3, 4), (1, 2, 3, 5))
    lab.passes((1, 2), *(range(1, last) for last in range(12, 40)))
    assert lab.likely().keys() == {3}


def test_a_landed_change_is_not_taken_to_need_one_that_never_landed():
    lab = Lab()
    lab.landed, lab.dropped = [2], [1]
    lab.fail((2, 3, 4), (2, 3, 4, 5), (2, 3, 4, 6), (2, 3, 4, 7))
    lab.passes((1, 2, 3))
    assert lab.likely().keys() <= {3, 4} and lab.beliefs.chance(4) > 0.5


def test_the_tests_that_one_change_fails_are_one_cause():
    lab = Lab()
    for test in "abc":
        lab.fail((3, 4), (3, 4), test=test)
    lab.likely()
    (cause,) = lab.beliefs.causes
    assert {each.pattern.signature.test for each in cause.findings} == set("abc")
    assert lab.beliefs.chance(3) + lab.beliefs.chance(4) <= 1


@pytest.mark.parametrize("size", [8, 15, 28])
def test_each_change_has_its_own_pair_of_pools(size):
    dealt = pools(range(size), 0)
    patterns = {frozenset(n for n, pool in enumerate(dealt) if change in pool) for change in range(size)}
    assert len(patterns) == size
    assert {len(pattern) for pattern in patterns} == {2}


@pytest.mark.timeout(20)
def test_a_hypothesis_that_pays_for_itself_is_chosen_once():
    gains, fires = np.ones((1, 1), np.float32), np.ones((1, 1), np.float32)
    case = SimpleNamespace(gains=gains, losses=0 * gains, failed=np.array([True]))
    options = Options.of(Kind.ALONE, np.array([0]), -1, 0, fires, 0.5, 0.0, 1.0, 1.0)
    with pytest.raises(StopIteration) as end:
        next(Selection(case, options, TUNING).best([], np.array([True])))
    assert end.value.value == ([0], {})
