"""One outage, at every offset and of every length, leaves no good change failed, whatever its job prints."""

from dataclasses import dataclass
from itertools import product

import pytest

from tests.stories.timed import HUNG_AT, LARGE, RUN, SHARDS, TimedStory
from tollgate.core.model import Symptom
from tollgate.policy.registry import POLICIES

POOLS = {"one build": SHARDS, "eight builds": 8 * SHARDS, "large": LARGE}


@dataclass(frozen=True)
class Kind:
    # What its builds show early on, though they may pass: a test's name, or None for a silence.
    shows: tuple[str | None, ...] = ()
    # When builds reach the service, with the change and without it, and how long those with it run.
    reached_at: tuple[int, int] = (90, 90)
    run: int = RUN
    # A job that finds the service down "fails" at once, "goes on" and fails at its end, or "hangs".
    then: str = "fails"
    # The shard of the service's test without the change. With it, that is shard 0.
    shard_without: int = 0
    selective: bool = False


KINDS = {
    "stops at its first failure": Kind(reached_at=(30, 30)),
    "a tolerated test": Kind(shows=("quarantined",), reached_at=(130, 10), run=140),
    "a quiet rebuild": Kind(shows=(None,), reached_at=(130, 10), run=140, then="hangs"),
    "a test that now comes first": Kind(reached_at=(10, 90), then="goes on"),
    "a test that now comes last": Kind(reached_at=(90, 10), then="goes on"),
    "hangs": Kind(then="hangs"),
    "moving shards": Kind(shard_without=1),
    "selective": Kind(selective=True),
}


class Outage(TimedStory):
    kind = Kind()

    def _go_on(self, job, build, age):
        kind, world, has_it = self.kind, self.world, "A" in self.origin.trees[job.run.tree]
        if has_it and self.fails_otherwise(build):
            world.end(job, "failed", "another cause")
            return
        if has_it and kind.shows and age >= 6 and not job.held.symptoms:
            self.workers.show(job, tuple(Symptom(job.shard, age, each) for each in kind.shows))
        has_test = job.shard == (0 if has_it else kind.shard_without) and world.has_tests(job.run)
        reached_at = kind.reached_at[not has_it]
        is_struck = has_test and age >= reached_at and self.is_down_at(self.age - age + reached_at)
        if is_struck and kind.then == "hangs":
            if age >= HUNG_AT * job.order.patience:
                world.end(job, "timeout")
        elif (is_struck and kind.then == "fails") or age >= (kind.run if has_it else RUN):
            world.end(job, "failed" if is_struck else "passed", "service" if is_struck else None)

    def is_down_at(self, age):
        return False

    def fails_otherwise(self, build):
        return False


@pytest.mark.parametrize(
    ("pool", "setting"),
    [("one build", None), ("eight builds", "runs_named_tests"), ("large", None), ("large", "runs_all_tests")],
)
@pytest.mark.parametrize("kind", KINDS)
def test_a_good_change_lands(kind, setting, pool):
    settings = {"selective": KINDS[kind].selective and setting != "runs_all_tests"} | (
        {setting: True} if setting else {}
    )
    for offset, length in product((0, 20, 80, 120, 200), (15, 60, 150, 400, 900)):
        gate = Outage("scouted", workers=POOLS[pool], confirm_first=True, **settings)
        gate.kind, gate.is_down_at = KINDS[kind], range(offset, offset + length).__contains__
        gate.approve("A")
        gate.finish(runs=60)
        assert gate.change("A").state == "merged", (offset, length)
        gate.the_end()


def with_another_behind(kind, outage, policy="scouted", *, is_suspected=False, **settings):
    """Returns whether A was failed for a while. Nobody acts, and it has no pull request."""
    gate = Outage(policy, selective=kind.selective and "runs_all_tests" not in settings, **settings)
    gate.kind, gate.is_down_at = kind, lambda age: outage.start <= age < outage.stop
    gate.fails_otherwise = lambda build: is_suspected and build.attempt <= 2 and build.change == gate.ids["A"]
    gate.approve("A", "C")
    gate.finish(runs=60)
    assert sorted("".join(gate.commits)) == ["A", "C", "Z"], outage
    gate.the_end()
    return gate.change("A").state == "failed"


@pytest.mark.parametrize(
    ("pool", "setting"),
    [*((each, None) for each in POOLS), ("eight builds", "runs_named_tests"), ("large", "runs_all_tests")],
)
@pytest.mark.parametrize("kind", KINDS)
def test_it_lands_in_the_end_though_a_verdict_may_come_before_its_proof(kind, setting, pool):
    settings = {setting: True} if setting else {}
    for offset, length in product((0, 20, 80, 120, 200), (15, 60, 150, 400, 900)):
        with_another_behind(KINDS[kind], range(offset, offset + length), workers=POOLS[pool], **settings)


@pytest.mark.parametrize("confirm_first", [False, True])
def test_so_it_does_in_the_worst_case_for_the_short_rule(confirm_first):
    """It is suspected for another reason, and an outage ends before any control has reached the test."""
    kind = Kind(reached_at=(30, 90), then="goes on")
    has_failed = [
        with_another_behind(kind, range(at, at + 56), policy, is_suspected=True, confirm_first=confirm_first)
        for at, policy in product(range(20, 44, 4), POLICIES)
    ]
    assert any(has_failed) != confirm_first


@pytest.mark.parametrize("runs", [10, 30, 500])
def test_one_whose_new_test_alone_needs_the_service_fails_and_then_returns_and_lands(runs):
    gate = TimedStory("scouted")
    gate.is_down = lambda build: build.kind != "main" and gate.age < runs * RUN
    gate.approve("A", pull=True)
    gate.finish()
    assert (
        "If this change adds the test that failed, no control could run it" in gate.change("A").evidence[-1]
    )
    gate.hears_appeals_in_time()
    assert gate.change("A").confirmation == "overturned" and gate.commits == ["Z", "A"]
