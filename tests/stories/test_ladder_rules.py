"""What a ladder and its verdict need. No policy acts here, and each story withholds one thing."""

from unittest import mock

import pytest

from tests.stories.timed import FAILS_AT, LARGE, RUN, SMALL, TICK, TimedStory
from tollgate.core import diffs
from tollgate.core import records as r
from tollgate.core.model import HUNG, Symptom
from tollgate.core.policy import Idle
from tollgate.core.verdicts.ladder import Evidence

# Stated here again, so that a change of the rule is noticed.
FAILURES, MORE_PER_FAILED_CONTROL = 12, 4


@pytest.fixture
def begin():
    stories = []

    def begin_story(effect="breaks", **settings):
        stories.append(gate := TimedStory(Idle, **settings))
        gate.approve("B", effect=effect)
        return gate

    yield begin_story
    for gate in stories:
        gate.each_tick = lambda: None
        for name in gate.ids:
            if gate.change(name).state == "queued":
                gate.withdraw(name)
        gate.finish()
        gate.the_end()


@pytest.fixture
def gate(begin):
    return begin()


def seen(gate, names="B"):
    return Evidence(gate.world.state, gate.tree(names))


def fails_as_b(gate, build):
    run = next(each for each in gate.workers.runs if each.build == build.id)
    gate.shard_ends(run, run.unfinished[-1], "failed", "B")


def ending(gate, ladder):
    gate.until(lambda: not ladder.is_open)
    return ladder.setback or "proved"


def is_proven(gate):
    return gate.planner.is_proven(gate.tree("B"))


def is_ever_proven(gate, *, within):
    end = gate.age + within
    gate.until(lambda: is_proven(gate) or gate.age >= end)
    return is_proven(gate)


def reject(gate):
    """The referee and the audit then check it."""
    gate.until(lambda: is_proven(gate))
    gate.world.read_main()
    gate.planner.begin_pass(main_is_fresh=True)
    assert gate.planner.reject(gate.planner.failures(gate.tree("B"))[0])
    gate.settle()
    return gate.verdict("B")


def test_a_verdict_cites_a_failure_a_control_and_a_later_failure(gate):
    gate.accuses("B")
    verdict, builds = reject(gate), gate.world.state.builds
    first, control, second = (
        builds[id] for id in (verdict.first_failure, verdict.control, verdict.second_failure)
    )
    assert first.ended_index < control.started_index < control.ended_index < second.started_index
    assert (builds[verdict.build].kind, builds[verdict.build].state) == ("chain", "failed")


@pytest.mark.parametrize("failed_controls", [0, 1, 2])
def test_it_takes_twelve_failures_and_four_more_for_each_control_that_fails_alike(gate, failed_controls):
    ladder = gate.accuses("B")
    for control in seen(gate).controls[:failed_controls]:
        fails_as_b(gate, control)
    # Each rung is made to fail by hand.
    gate.is_lucky = gate.is_slow = lambda build: build.purpose == "ladder"
    gate.goes_on(RUN + FAILS_AT + 2 * TICK)
    needed = FAILURES + MORE_PER_FAILED_CONTROL * failed_controls
    while len(seen(gate).failures) < needed:
        assert ladder.is_open
        fails_as_b(gate, next(each for each in seen(gate).rungs[::-1] if each.state == "running"))
    assert ladder.cited


@pytest.mark.parametrize("declared", [False, True])
def test_one_pass_calls_for_thirteen_whole_passes_without_the_suspect(begin, declared):
    gate = begin(runs_all_tests=declared)
    ladder = gate.accuses("B")
    gate.is_lucky = lambda build: build.id == ladder.builds[0]
    assert ending(gate, ladder) == "proved"
    without = [each for each in gate.world.state.builds.values() if each.subject and not each.only]
    assert sum(each.state == "passed" for each in without) > FAILURES
    assert reject(gate).second_failure


def test_passes_and_failed_controls_that_match_its_failures_end_it(gate):
    ladder = gate.accuses("B")
    for control in seen(gate).controls[:2]:
        fails_as_b(gate, control)
    gate.is_lucky = lambda build: build.id in ladder.builds[: FAILURES - 2 * MORE_PER_FAILED_CONTROL]
    assert ending(gate, ladder) == "passed"


def test_an_outage_that_spares_only_the_controls_proves_nothing(gate):
    ladder = gate.accuses("B")
    gate.is_lucky = lambda build: any(
        each.ended_index < build.started_index for each in gate.builds("-B") if each.state == "passed"
    )
    gate.until(lambda: ladder.cited or gate.world.state.passed(gate.tree("B")))
    assert not gate.about("B", r.Proved)


def test_sentries_show_an_outage_that_began_after_the_controls_got_through(begin):
    gate = begin("none")
    gate.is_down = lambda build: not build.subject or gate.age > 70
    ladder = gate.accuses("B")
    assert ending(gate, ladder) == "sentries_failed"


def test_a_failure_counts_whichever_test_it_names(gate):
    gate.name_of = lambda build, test: f"test {build.id}"
    assert ending(gate, gate.accuses("B")) == "proved"


def test_single_shards_that_time_out_where_whole_builds_fail_do_not_count(gate):
    """One that is alone with a shared queue of tests does so for any tree."""
    ladder = gate.accuses("B")
    for build in seen(gate).rungs:
        gate.shard_ends(gate.workers.history[build.id][0], 1, "timeout")
    assert ladder.setback == "mistaken"


def test_a_hang_takes_twelve_timeouts(begin):
    gate = begin("hangs")
    assert ending(gate, gate.accuses("B")) == "proved"
    assert sum(each.reason == "timeout" for each in seen(gate).rungs) >= FAILURES
    reject(gate)


def test_a_job_that_names_a_test_as_it_times_out_leaves_a_record_that_can_be_read(gate):
    gate.starts("B")
    gate.shard_ends(gate.run("ZB"), 1, "timeout", "B")
    gate.planner.suspect(gate.tree("B"), 0, is_likely=True)
    gate.settle()
    gate.fail_over()
    assert gate.ladder("B").causes == {HUNG}


def test_a_failure_of_a_tree_without_the_change_opens_nothing(gate):
    gate.approve("C")
    fails_as_b(gate, gate.starts("C"))
    gate.planner.suspect(gate.tree("B"), 0, is_likely=True)
    assert gate.ladder("B") is None


def test_a_ladder_that_has_no_builds_yet_counts_against_the_budget(gate):
    """Or else all suspects of one moment would get a ladder."""
    scout = gate.starts("B", "scout")
    gate.until(lambda: scout.told_of("B"))
    ladders, suspect = gate.planner.ladders, gate.tree("B")
    ladders.open(suspect, [scout], 0)
    assert not gate.ladder("B").builds
    assert ladders._holdings() == [(suspect.depth, FAILURES)]


def test_a_build_that_has_not_failed_opens_nothing(gate):
    gate.planner.suspect(gate.tree("B"), 0, is_likely=True)
    assert gate.ladder("B") is None


def test_a_control_that_began_before_the_first_failure_does_not_count(gate):
    gate.starts("B")
    gate.planner.controls.test_main(gate.change("B"), "too early")
    gate.goes_on(FAILS_AT)
    early = gate.builds("-B")[0]
    gate.planner.suspect(gate.tree("B"), 0, is_likely=True)
    assert early not in seen(gate).controls


def test_a_control_on_a_newer_base_does_not_count(begin):
    gate = begin(selective=True, selects_tests=True)
    gate.approve("C", effect="breaks", only_with="B", tested_with="B")
    gate.origin.patches["B"].effect = "none"
    gate.starts("BC")
    gate.lands("B")
    gate.until_open("C")
    state, suspect = gate.world.state, gate.tree("C")
    with mock.patch.object(diffs, "base_for", return_value=diffs.main_as_base(state)):
        gate.planner.controls.start_round(suspect, 0, 1)
    assert not Evidence(state, suspect).order.failure_before(state.builds[state.next_build - 1])


def test_controls_that_hang_on_a_change_ahead_do_not_pile_up(begin):
    gate = begin("hangs")
    gate.approve("C")
    gate.accuses("BC")
    gate.until(lambda: any(each.silent_index for each in gate.builds("-C")))
    gate.planner.ladders.close(gate.tree("BC").id, "dropped")
    gate.until(lambda: gate.ladder("C").tries)
    opened = gate.ladder("C").opened_index
    hung = (each for each in gate.builds("-C") if each.state == "running" and each.silent_index)
    assert not [each for each in hung if each.silent_index < opened]


def test_no_sentry_starts_while_an_earlier_one_waits_for_its_turn_on_a_machine(gate):
    gate.accuses("B")
    gate.until(lambda: seen(gate).sentries)
    (sentry,) = seen(gate).sentries
    gate.world.gate.shard_prepares(gate.world.now, sentry.id, sentry.shard_numbers[0], preparing=True)
    gate.goes_on(RUN / 2)
    assert seen(gate).sentries == [sentry]
    gate.world.gate.shard_prepares(gate.world.now, sentry.id, sentry.shard_numbers[0], preparing=False)
    gate.settle()
    assert len(seen(gate).sentries) == 2


def test_a_clock_that_goes_back_while_nothing_runs_does_not_put_the_next_rung_off(gate):
    ladder = gate.accuses("B")
    gate.until(lambda: seen(gate).order.passed_controls)
    for build in gate.ladder_builds:
        gate.planner.cancel(build, "lost")
    assert not gate.ladder_builds
    gate.world.clock_offset -= 86_400
    gate.until(lambda: ladder.cited, runs=1)


# The verdict.


def hold_back_whole_builds(gate):
    gate.is_lucky = lambda build: build.kind == "chain"
    gate.each_tick = lambda: [
        gate.planner.cancel(each, "lost") for each in gate.world.state.live() if each.kind == "chain"
    ]


def test_whole_builds_that_failed_before_the_ladder_decide_nothing(gate):
    gate.starts("B"), gate.starts("B")
    gate.until_open("B")
    hold_back_whole_builds(gate)
    assert not is_ever_proven(gate, within=3 * RUN)
    assert len(seen(gate).failures) >= FAILURES


def test_rungs_that_only_name_the_test_do_not_count(gate):
    def name_it():
        for job in gate.workers.jobs:
            if gate.is_slow(gate.world.state.builds[job.run.build]):
                gate.workers.show(job, (Symptom(job.shard, 1, "B"),))

    gate.accuses("B")
    gate.each_tick = name_it
    gate.is_lucky = gate.is_slow = lambda build: build.purpose == "ladder"
    assert not is_ever_proven(gate, within=3 * RUN)


def test_a_control_must_pass_after_the_deciding_build_has_failed(gate):
    ladder = gate.accuses("B")
    gate.until(lambda: seen(gate).order.passed_controls)
    gate.is_slow = lambda build: bool(build.subject)
    assert ending(gate, ladder) == "proved"
    assert not is_ever_proven(gate, within=2 * RUN)


@pytest.mark.parametrize("upset", ["promote", "pushes_to_main"])
def test_no_ladder_outlives_its_prefix(gate, upset):
    gate.approve("C")
    gate.accuses("B")
    gate.until(lambda: is_proven(gate))
    getattr(gate, upset)("C")
    assert gate.ladder("B") is None


def test_a_large_pool_gives_no_verdict_by_the_rule_of_a_small_one(gate):
    gate.has_workers(SMALL)
    gate.starts("B")
    gate.until(lambda: is_proven(gate))
    gate.has_workers(LARGE)
    assert not is_proven(gate)
    assert reject(gate).second_failure
