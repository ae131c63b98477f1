"""What a verdict by short runs needs, and what follows when they tell nothing."""

import pytest
from msgspec import json
from msgspec.structs import replace

from tests.policy import traffic
from tests.stories.test_ladder_rules import (
    begin,  # noqa: F401
    ending,
    fails_as_b,
    is_ever_proven,
    is_proven,
    reject,
)
from tests.stories.timed import FAILS_AT, LARGE, RUN, SHORT_RUN, TimedStory
from tollgate.audit.findings import Findings
from tollgate.audit.record_checks import replay
from tollgate.core import records as r
from tollgate.core.model import Focus, Seat, Symptom
from tollgate.core.rules import RuleViolation
from tollgate.core.verdicts.short_trial import ShortTrial
from tollgate.policy.registry import POLICIES

FEW = 16


@pytest.fixture
def gate(begin):  # noqa: F811
    return begin(workers=FEW, runs_named_tests=True)


def seen(gate):
    return ShortTrial(gate.world.state, gate.tree("B"), ()).evidence


def test_only_a_scout_may_ask_for_named_tests(gate):
    for kind, tests in (("chain", "t"), ("scout", ""), ("scout", "abcdefghijk")):
        with pytest.raises(RuleViolation):
            gate.planner.start(gate.tree("B"), kind, 0, "", focus=Focus(tuple(tests), then_rest=True))


@pytest.mark.parametrize(("workers", "runs"), [(FEW, 5), (LARGE, 12)])
def test_a_verdict_takes_so_many_short_runs_and_no_whole_control(begin, workers, runs):  # noqa: F811
    gate = begin(workers=workers, runs_named_tests=True)
    usual = gate.world.gate.hang_limit(1), gate.world.state.trend.run_seconds
    assert ending(gate, gate.accuses("B")) == "proved"
    assert min(len(seen(gate).failures), len(seen(gate).passes)) == runs
    deciding = gate.world.state.builds[reject(gate).build]
    assert (deciding.kind, deciding.focus) == ("chain", None)
    assert gate.age < 2 * FAILS_AT + 2 * SHORT_RUN
    assert not [each for each in gate.records(r.Planned) if each.purpose == "control"]
    assert (gate.world.gate.hang_limit(1), gate.world.state.trend.run_seconds) == usual


def test_a_test_that_flakes_takes_nine_and_one_more_for_each_flake(gate):
    ladder = gate.accuses("B")
    gate.is_down = lambda build: build.id == ladder.builds[0]
    assert ending(gate, ladder) == "proved"
    assert min(len(seen(gate).failures), len(seen(gate).passes)) == 10


def test_one_pass_with_the_suspect_ends_it_and_clears_nothing(gate):
    ladder = gate.accuses("B")
    gate.is_lucky = lambda build: build.id == ladder.builds[1]
    assert ending(gate, ladder) == "passed"
    assert not gate.world.state.builds[reject(gate).control].only


def test_a_test_that_has_both_passed_and_failed_alone_takes_more_whole_runs(gate):
    ladder = gate.accuses("B")
    gate.is_lucky = lambda build: build.is_short and bool(seen(gate).failures)
    assert ending(gate, ladder) == "passed"
    gate.until(lambda: is_proven(gate))
    assert len(gate.planner.failures(gate.tree("B"))) >= 8


def test_a_test_that_fails_alone_on_any_tree_proves_nothing(gate):
    gate.is_down = lambda build: build.is_short
    assert ending(gate, gate.accuses("B")) == "sentries_failed"
    gate.until(lambda: is_proven(gate))
    assert len(gate.planner.failures(gate.tree("B"))) >= 5
    assert not gate.world.state.builds[reject(gate).control].only


def test_a_large_pool_tries_again_after_two_flakes_in_a_row(begin):  # noqa: F811
    gate = begin(runs_named_tests=True)
    ladder = gate.accuses("B")
    gate.is_down = lambda build: build.id in ladder.builds[2:]
    assert ending(gate, ladder) == "sentries_failed"
    assert gate.world.state.builds[reject(gate).control].is_short


def test_it_waits_a_short_outage_out(gate):
    ladder, over = gate.accuses("B"), gate.age + 4 * SHORT_RUN
    gate.is_down = lambda build: gate.age < over
    gate.name_of = lambda build, test: None if gate.age < over else test
    assert ending(gate, ladder) == "proved"


def test_a_sentry_counts_only_if_it_confirms_the_test(gate):
    gate.world.confirms = lambda job: False
    assert ending(gate, gate.accuses("B")) == "unfit"
    assert not gate.world.state.builds[reject(gate).control].only


def test_a_short_run_that_only_names_the_test_is_no_failure(gate):
    def name_it():
        for job in gate.workers.jobs:
            if gate.is_slow(gate.world.state.builds[job.run.build]):
                gate.workers.show(job, (Symptom(job.shard, 1, "B"),))

    gate.is_slow, gate.each_tick = lambda build: build.purpose == "ladder", name_it
    gate.accuses("B")
    gate.until(lambda: any(each.told_of("B") for each in seen(gate).with_it))
    assert not seen(gate).failures


def test_failures_that_all_come_at_once_are_not_enough(gate):
    gate.is_slow = lambda build: build.purpose == "ladder"
    ladder = gate.accuses("B")
    gate.until(lambda: len(seen(gate).with_it) > 6)
    gate.is_slow = lambda build: False
    gate.until(lambda: len(seen(gate).failures) > 5)
    assert ladder.is_open
    assert ending(gate, ladder) == "proved"


def test_the_failures_must_come_from_three_machines(gate):
    assert ending(gate, gate.accuses("B")) == "proved"
    evidence = seen(gate)
    evidence.failures = [
        replace(each, seats=(Seat("w", f"m{n % 2}"),)) for n, each in enumerate(evidence.failures)
    ]
    assert evidence.outcome() is None


def test_a_whole_build_must_fail_that_very_test(gate):
    gate.name_of = lambda build, test: None if build.kind == "chain" else test
    assert ending(gate, gate.accuses("B")) == "proved"
    assert not is_ever_proven(gate, within=FAILS_AT + 3 * SHORT_RUN)


def test_nor_does_the_verdict_cite_a_whole_build_that_failed_another(gate):
    other = gate.starts("B")
    gate.name_of = lambda build, test: "another" if build is other else test
    gate.accuses("B")
    gate.until(lambda: is_proven(gate))
    state, suspect = gate.world.state, gate.tree("B")
    failed = [other, *gate.planner.failures(suspect)]
    assert ShortTrial(state, suspect, failed).proof().deciding.told_of("B")


@pytest.mark.parametrize("struck", [1, 3], ids=["one flake", "one outage"])
def test_a_change_that_only_makes_a_test_need_others_is_not_failed_by(gate, struck):
    unlucky = [gate.starts("B") for _ in range(struck)]
    gate.is_lucky = lambda build: build.kind == "chain" and build not in unlucky
    ladder = gate.accuses("B")
    assert ending(gate, ladder) == "proved"
    assert not is_ever_proven(gate, within=2 * RUN)
    assert gate.world.state.passed(gate.tree("B"))


def flakes_in_place(gate, times):
    def is_lucky(build):
        return (
            build in [each for each in gate.world.state.builds_of(gate.tree("B")) if not each.focus][times:]
        )

    gate.is_lucky = is_lucky


@pytest.mark.parametrize(("workers", "flakes"), [(FEW, 2), (FEW, 4), (LARGE, 6)])
def test_a_change_that_only_makes_a_test_need_others_is_not_failed_by_flakes(begin, workers, flakes):  # noqa: F811
    flakes_in_place(gate := begin(workers=workers, runs_named_tests=True), flakes)
    assert ending(gate, gate.accuses("B")) == "proved"
    assert not is_ever_proven(gate, within=2 * RUN)


def test_nor_by_an_outage_that_a_sentry_meets_in_that_place(gate):
    flakes_in_place(gate, 8)
    ladder = gate.accuses("B")
    gate.until(lambda: any(each.state == "running" for each in seen(gate).in_place))
    fails_as_b(gate, next(each for each in seen(gate).in_place if each.subject))
    assert ending(gate, ladder) == "proved"
    assert not is_ever_proven(gate, within=2 * RUN)


@pytest.mark.parametrize("is_known", [True, False], ids=["known to flake", "flakes in a sentry"])
def test_nor_by_seven_flakes_of_an_unsteady_test(gate, is_known):
    for name in "XY" * is_known:
        gate.approve(name)
        gate.promote(name)
        fails_as_b(gate, gate.starts(name))
        gate.lands(name)
    flakes_in_place(gate, 7)
    ladder = gate.accuses("B")
    gate.is_down = lambda build: not is_known and build.id == ladder.builds[0]
    assert ending(gate, ladder) == "proved"
    assert not is_ever_proven(gate, within=3 * RUN)
    assert gate.world.state.passed(gate.tree("B"))


def test_one_whole_failure_is_not_enough_though_it_comes_late(gate):
    assert ending(gate, gate.accuses("B")) == "proved"
    unlucky = gate.world.state.chain_builds(gate.tree("B"))[0]
    gate.is_lucky = lambda build: build.kind == "chain" and build is not unlucky
    assert not is_ever_proven(gate, within=2 * RUN)


def test_a_sentry_must_pass_after_that_failure(gate):
    assert ending(gate, gate.accuses("B")) == "proved"
    gate.is_slow = lambda build: build.is_short
    assert not is_ever_proven(gate, within=RUN)
    gate.is_slow = lambda build: False
    assert is_ever_proven(gate, within=SHORT_RUN)


def test_short_runs_fail_nobody_on_a_main_that_has_not_passed(gate):
    gate.pushes_to_main("P")
    assert ending(gate, gate.accuses("B")) == "proved"
    gate.until(lambda: is_proven(gate))
    assert gate.world.state.health == "green"


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("workers", [FEW, LARGE])
def test_any_policy_gets_its_verdict_so_though_leaders_keep_changing(policy, workers):
    gate = TimedStory(policy, workers=workers, runs_named_tests=True)
    gate.approve("A")
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.each_tick = lambda: gate.age % 10 or (gate.archives(), gate.fail_over())
    gate.finish()
    gate.expect(merged="AC", failed="B")
    assert gate.about("B", r.Proved)[-1].cited.again
    gate.the_end()


def test_short_runs_that_take_as_long_as_whole_ones_are_given_up_for_a_while():
    gate = TimedStory(workers=FEW, runs_named_tests=True)
    gate.is_slow = lambda build: build.is_short
    for name in "BC":
        gate.approve(name, effect="breaks")
        gate.until(lambda: not gate.world.state.queue)
    gate.finish()
    gate.expect(failed="BC")
    assert (gate.setbacks("B"), gate.about("C", r.LadderOpened)) == (["unfit"], [])
    gate.the_end()


def test_a_change_that_breaks_a_flaky_test_holds_a_small_pool_for_six_runs_at_most():
    changes = traffic.changes(40, 1, {35: traffic.defect(0.99, test="flaky/1")})
    play = traffic.Play(changes, workers=4, shards=1, flake_rate=0.2, flaky_tests=1, rerun_minutes=3)
    play.to_the_end()
    endings = play.sim.endings
    assert endings["c35"].at - max(endings["c34"].at, changes[34].at) <= 6 * traffic.RUN


@pytest.mark.parametrize(("workers", "share", "ladders"), [(8, 0.3, 1), (8, 0.1, 2), (16, 0.3, 2)])
def test_a_crowded_pool_goes_back_to_runs_in_turn_if_short_ones_cost_more(workers, share, ladders):
    changes = traffic.changes(12, 1, {n: traffic.defect(0.5, test=f"t{n}") for n in (3, 9)})
    play = traffic.Play(changes, workers=workers, shards=1, rerun_minutes=share * traffic.RUN / 60)
    records = []
    play.sim.on_record = records.append
    play.to_the_end()
    assert (play.failed, sum(isinstance(each, r.Proved) for each in records)) == ([3, 9], ladders)


def first(events, type, **fields):
    return next(each for each in events if each["type"] == type and fields.items() <= each.items())


def result_of(events, cited):
    return first(events, "shard_ended", build=first(events, "rejected")[cited])["result"]


@pytest.mark.parametrize(
    ("doctor", "complaint"),
    [
        (lambda all: result_of(all, "control").pop("confirmed"), "twice in turn"),
        (lambda all: result_of(all, "last_control").pop("confirmed"), "after that"),
        (lambda all: result_of(all, "build").update(test="another"), "did not fail as its ladder did"),
        (
            lambda all: result_of(all, "second_failure").update(test="x", confirmed=["B"]),
            "passed in its ladder",
        ),
        (lambda all: first(all, "ladder_opened")["setup"]["short"].update(runs=9), "did not fail 9 times"),
        (lambda all: first(all, "ladder_opened")["setup"]["short"].update(machines=5), "too few machines"),
        (lambda all: first(all, "ladder_opened")["setup"]["short"].update(in_place=6), "its usual place"),
        (lambda all: first(all, "proved")["cited"].pop("again"), "twice in turn"),
        (
            lambda all: (c := first(all, "proved")["cited"]).update(again=[c["control"], c["second"]]),
            "in turn",
        ),
    ],
)
def test_the_audit_objects_if_any_part_is_missing(gate, doctor, complaint):
    gate.accuses("B")
    reject(gate)
    doctor(events := [json.decode(data) | {"index": n} for n, data in enumerate(gate.world.log, 1)])
    replay(events, findings := Findings())
    assert complaint in str(findings.breaches)
