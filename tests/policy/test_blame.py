import pytest

from tollgate.config import Queue
from tollgate.core.model import ShardResult
from tollgate.policy.scouted import causes
from tollgate.policy.scouted.blame import Blame
from tollgate.policy.scouted.evidence import Evidence
from tollgate.policy.scouted.pools import design
from tollgate.policy.scouted.projects import projects_of
from tollgate.policy.scouted.rates import Average, Rates, recall_rates

RUN = 1000


class Lab:
    """Builds of one shard that all start at 0. Changes 1 and 2 share a project."""

    def __init__(self) -> None:
        self.evidence, self.blame = Evidence(1, 0), Blame()
        self.rates = Rates(pass_variance=Average(0, 100))
        for change in range(10):
            self.evidence.approved(change, frozenset({str(max(change, 2) if change else 0)}))

    def start(self, *members: int) -> int:
        build = len(self.evidence.trials) + 1
        self.evidence.planned[build] = sum(map(self.evidence.bit, members))
        self.evidence.started(build, 0)
        return build

    def end(self, build: int, outcome: str, seconds: float, test: str | None = None) -> None:
        result = ShardResult(shard=0, worker="w", tree="t", outcome=outcome, seconds=seconds, test=test)
        self.evidence.shard_ended(build, result)
        self.evidence.stopped(build, seconds, lost=False)

    def fail(self, *pools: tuple[int, ...], test: str | None = "t") -> None:
        for members in pools:
            self.end(self.start(*members), "failed", 300, test)

    def likely(self, now: float = 350, on: int = -1) -> dict[int, float]:
        self.blame.update(self.evidence, self.rates, RUN, now, True)
        chances = {change: round(self.blame.chance(change, on), 2) for change in range(10)}
        return {change: chance for change, chance in chances.items() if chance > 0.2}


def test_the_change_common_to_the_failed_pools_is_blamed():
    lab = Lab()
    lab.fail((3, 4, 5), (5, 6, 7), (0, 5, 8))
    assert lab.likely() == {5: 1.0}


def test_a_dropped_change_deep_in_their_base_still_explains_the_scouts_that_fail_late(monkeypatch):
    monkeypatch.setattr(causes, "MAX_OWNERS", 3)
    lab = Lab()
    lab.evidence.ended(0, merged=False)
    lab.fail((0, 1, 2, 3, 4, 5), (0, 1, 2, 3, 4, 6), (0, 1, 2, 7, 8, 9), (0, 1, 2, 6, 8, 9))
    lab.start(1, 2)
    assert lab.likely().keys() == {0}


def test_builds_that_run_on_past_a_failure_show_it_was_a_flake():
    lab = Lab()
    lab.fail((3, 4))
    lab.start(3, 5), lab.start(4, 6)
    assert lab.likely(now=300).keys() == {3, 4}
    assert lab.likely(now=350) == {}


def test_a_known_flaky_test_says_less_than_a_new_name():
    flaky, fresh = Lab(), Lab()
    flaky.rates.flaky_tests = fresh.rates.flaky_tests = {"wobbly": 30}
    flaky.fail((3,), test="wobbly")
    fresh.fail((3,), test="solid")
    assert flaky.likely() == {}
    assert fresh.likely()[3] > 0.9


def test_a_pair_blames_the_later_change_and_only_on_top_of_the_earlier():
    lab = Lab()
    lab.fail((1, 2, 5), (1, 2, 6))
    lab.start(1, 5), lab.start(2, 6)
    assert lab.likely()[2] > 0.9
    assert lab.likely(on=~lab.evidence.bit(1)) == {}


def test_a_bystander_is_not_blamed_for_what_two_culprits_explain():
    lab = Lab()
    lab.fail((3, 9), (4, 9), (3, 5), (3, 6), (4, 7), (4, 8), test=None)
    assert lab.likely().keys() == {3, 4}


def test_a_result_that_was_only_late_clears_nobody():
    lab = Lab()
    lab.fail((3, 4))
    late = lab.start(3, 5)
    assert 3 not in lab.likely(now=350)
    lab.end(late, "failed", 300, "t")
    assert lab.likely(now=360)[3] > 0.9


def test_only_a_pass_clears_a_culprit():
    lab = Lab()
    lab.fail((3, 4), (3, 5), (3, 6))
    assert lab.likely() == {3: 1.0}
    silent = lab.start(3)
    assert lab.likely(now=900) == {3: 1.0}
    lab.end(silent, "passed", RUN)
    assert 3 not in lab.likely(now=RUN)


def test_failures_with_nothing_in_common_are_put_down_to_main():
    lab = Lab()
    lab.fail(*((change,) for change in range(10)))
    assert lab.likely() == {}


@pytest.mark.parametrize("each_in", [2, 3])
@pytest.mark.parametrize("size", [8, 15, 28])
def test_each_change_has_its_own_pattern_of_pools(size, each_in):
    layout = design(size, each_in)
    patterns = {frozenset(pool for pool in layout if change in pool) for change in range(size)}
    assert len(patterns) == size
    assert {len(pattern) for pattern in patterns} == {each_in}


def test_a_project_is_the_deepest_glob_or_else_a_directory_cut_short():
    paths = ["libs/a/src/x.py", "libs/a/plugins/p/y.py", "web/ui/src/deep/z.ts", "README"]
    settings = Queue(projects=("libs/*", "libs/*/plugins/*/"), project_depth=2)
    assert projects_of(paths, settings) == {"libs/a", "libs/a/plugins/p", "web/ui", ""}


def test_another_formats_memory_is_learnt_again():
    assert recall_rates({"format": 99, "window": "wide"}) == Rates()
