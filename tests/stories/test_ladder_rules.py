"""What a ladder and its verdict need. No policy acts here, and each story withholds one thing."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.stories.timed import FAILS_AT, HUNG_AT, LARGE, RUN, SMALL, TICK, TimedStory
from tollgate.core import records as r
from tollgate.core.diffs import bases
from tollgate.core.model import HUNG, Base, Symptom
from tollgate.core.policy import Idle
from tollgate.core.verdicts import ladder_trial, watch
from tollgate.core.verdicts.ladder_planner import Lead

# Stated here again, so that a change of the rule is noticed.
FAILURES, MORE_PER_FAILED_CONTROL, MARGIN = 12, 4, 20
EARLY, LATE = MARGIN + TICK, FAILS_AT + TICK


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
    return ladder_trial.evidence(gate.world.state, gate.tree(names))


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
    assert first.told_of("B") < control.started_index < control.ended_index < second.started_index
    assert (builds[verdict.build].kind, builds[verdict.build].state) == ("chain", "failed")


@pytest.mark.parametrize("failed_controls", [0, 1, 2])
def test_it_takes_twelve_failures_and_four_more_for_each_control_that_fails_alike(gate, failed_controls):
    ladder = gate.accuses("B")
    for control in seen(gate).controls[:failed_controls]:
        fails_as_b(gate, control)
    # Each of the rest is made to fail by hand.
    gate.until(lambda: seen(gate).with_it[0].told_of("B"))
    gate.is_lucky = lambda build: build.purpose == "ladder"
    gate.each_tick = lambda: [gate.planner.cancel(each, "lost") for each in seen(gate).with_it if each.live]
    gate.until(lambda: seen(gate).passed_controls)
    gate.each_tick = lambda: None
    needed = FAILURES + MORE_PER_FAILED_CONTROL * failed_controls
    while len(seen(gate).failures) < needed:
        assert ladder.is_open
        gate.until(lambda: any(each.state == "running" for each in seen(gate).with_it))
        fails_as_b(gate, next(each for each in seen(gate).with_it if each.state == "running"))
    assert ladder.cited


def meet_an_outage(gate, builds):
    for run in [each for each in gate.workers.runs if each.build in {build.id for build in builds}]:
        for shard in run.unfinished:
            gate.shard_ends(run, shard, "failed")


def test_builds_that_an_outage_took_are_replaced_at_the_next_rung(gate):
    gate.accuses("B")
    meet_an_outage(gate, first := seen(gate).with_it)
    gate.goes_on(FAILS_AT + MARGIN)
    assert len(seen(gate).failures) >= len(first)


def test_outages_that_fail_sentries_too_do_not_make_it_mistaken(gate):
    ladder = gate.accuses("B")
    gate.each_tick = lambda: gate.age < FAILS_AT + RUN and meet_an_outage(gate, gate.ladder_builds)
    assert ending(gate, ladder) == "proved"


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
        each.ended_index < build.started_index for each in seen(gate).passed_controls
    )
    assert ending(gate, ladder) == "passed"


def test_sentries_show_an_outage_that_began_after_the_controls_got_through(begin):
    gate = begin("none")
    gate.is_down = lambda build: not build.subject or gate.age > 70
    ladder = gate.accuses("B", "service")
    assert ending(gate, ladder) == "sentries_failed"


def test_failures_of_another_test_do_not_count(gate):
    ladder = gate.accuses("B")
    gate.name_of = lambda build, test: "another" if build.purpose == "ladder" else test
    assert ending(gate, ladder) == "mistaken"


@pytest.mark.parametrize(("silent_sentries", "apart"), [(0, 5), (1, MARGIN)])
def test_silence_proves_a_hang_only_once_two_builds_that_began_apart_are_stopped(
    begin, silent_sentries, apart
):
    gate = begin("hangs")
    ladder = gate.accuses("B", HUNG)
    gate.until(lambda: seen(gate).sentries)
    for sentry in seen(gate).sentries[:silent_sentries]:
        job = next(each for each in gate.workers.jobs if each.run.build == sentry.id)
        gate.workers.show(job, (Symptom(job.shard, 1, None),))
    assert ending(gate, ladder) == "proved"
    assert gate.world.now - ladder.opened_at >= HUNG_AT + apart
    reject(gate)


def test_a_job_that_names_a_test_as_it_times_out_leaves_a_record_that_can_be_read(gate):
    scout = gate.starts("B", "scout")
    gate.shard_ends(gate.run("ZB"), 1, "timeout", "B")
    gate.planner.suspect(gate.tree("B"), 0, leads=[Lead(scout, "B")])
    gate.settle()
    gate.fail_over()
    assert gate.ladder("B").causes == {"B"}


def test_a_failure_of_a_tree_without_the_change_opens_nothing(gate):
    gate.approve("C")
    fails_as_b(gate, scout := gate.starts("C", "scout"))
    gate.planner.suspect(gate.tree("B"), 0, leads=[Lead(scout, "B")])
    assert gate.ladder("B") is None


def test_a_ladder_that_has_no_builds_yet_counts_against_the_budget(gate):
    """Or else all suspects of one moment would get a ladder."""
    scout = gate.starts("B", "scout")
    gate.until(lambda: scout.told_of("B"))
    ladders, suspect = gate.planner.ladders, gate.tree("B")
    ladders.open(suspect, [Lead(scout, "B")], 0, Base(scout.base_depth, scout.base))
    assert not gate.ladder("B").builds
    assert ladders._holdings() == [(suspect.depth, FAILURES)]


def test_a_build_that_has_not_failed_opens_nothing(gate):
    gate.planner.suspect(gate.tree("B"), 0, leads=[Lead(gate.starts("B", "scout"), "B")])
    assert gate.ladder("B") is None


def test_a_control_that_began_before_the_first_failure_does_not_count(gate):
    scout = gate.starts("B", "scout")
    gate.planner.controls.test_main(gate.change("B"), "too early")
    gate.goes_on(FAILS_AT)
    (early,) = gate.builds("-B")
    gate.planner.suspect(gate.tree("B"), 0, leads=[Lead(scout, "B")])
    assert early not in seen(gate).controls


def test_a_control_on_a_newer_base_does_not_count(begin):
    gate = begin(selective=True)
    gate.approve("C", effect="breaks", only_with="B", tested_with="B")
    gate.origin.patches["B"].effect = "none"
    gate.starts("BC")
    gate.lands("B")
    gate.until_open("C")
    state, suspect = gate.world.state, gate.tree("C")
    gate.planner.controls.start_round(suspect, 0, bases.of_main(state), 1)
    assert state.builds[state.next_build - 1] not in ladder_trial.evidence(state, suspect).controls


@pytest.mark.parametrize("lost", ["control", "whole build"])
def test_a_ladder_ends_once_no_new_control_could_show_its_diff(begin, lost):
    gate = begin("none", selective=True)
    gate.approve("C", "D", "E")
    gate.approve("F", effect="breaks")
    gate.starts("BCDEF")

    def passes(name, runs):
        build = gate.starts(name)
        gate.is_slow = lambda each: each is build and gate.world.now - build.started_at < runs * RUN
        gate.until(lambda: not build.live)
        return build

    for name, runs in ("B", 1), ("C", 6), ("D", 1):
        gate.planner.land([passes(name, runs)])
        gate.settle()
    slow = passes("E", 6)
    ladder = gate.accuses("EF")
    # This slow landing changes which landings a new control's diff shows.
    gate.planner.land([slow])
    gate.settle()
    if lost == "whole build":
        hold_back_whole_builds(gate)
        gate.goes_on(RUN + TICK)
        gate.each_tick, gate.is_lucky = (lambda: None), (lambda build: False)
    for control in gate.builds("-F") if lost == "control" else ():
        gate.world.gate.build_lost(gate.world.now, control.id, "its worker left", None)
    gate.until(lambda: gate.planner.is_proven(gate.tree("F")), runs=3)
    assert ladder.setup.also
    assert len(gate.builds("-F")) < 30


def test_controls_that_hang_on_a_change_ahead_do_not_pile_up(begin):
    gate = begin("hangs")
    gate.approve("C")
    gate.accuses("BC", HUNG)
    gate.until(lambda: gate.ladder("C").tries)
    opened = gate.ladder("C").opened_index
    assert not [each for each in gate.builds("-C") if each.state == "running" and each.started_index < opened]


def test_a_clock_that_goes_back_while_nothing_runs_does_not_put_the_next_rung_off(gate):
    ladder = gate.accuses("B")
    gate.until(lambda: seen(gate).passed_controls)
    for build in gate.ladder_builds:
        gate.planner.cancel(build, "lost")
    gate.settle()
    assert not gate.ladder_builds
    gate.world.clock_offset -= 86_400
    gate.until(lambda: ladder.cited, runs=1)


# Witnesses.


def witnesses(gate, *starts):
    """Passes of a busy queue begin at these times. The first failure begins at 0."""
    gate.approve(*(names := "CDEF"[: len(starts)]))
    begins = dict(zip(starts, names, strict=True))
    gate.each_tick = lambda: gate.age in begins and gate.starts(begins[gate.age])
    with patch.object(watch, "IDLE_BELOW", 0):
        ladder = gate.accuses("B")
        assert ending(gate, ladder) == "proved"
    return ladder.cited.witnesses


def test_witnesses_let_the_second_failure_begin_before_a_control_has_passed(begin):
    gate = begin(runs_all_tests=True)
    assert len(witnesses(gate, EARLY, LATE)) == 2
    verdict, builds = reject(gate), gate.world.state.builds
    assert builds[verdict.second_failure].started_index < builds[verdict.control].ended_index


def test_by_default_the_queue_has_no_witnesses(gate):
    assert witnesses(gate, EARLY, LATE) == ()
    assert gate.about("B", r.Witnessed) == []


@pytest.mark.parametrize(
    "starts", [(EARLY,), (LATE,), (MARGIN - TICK, LATE), (EARLY, FAILS_AT - TICK)], ids=str
)
def test_it_takes_one_that_is_early_and_one_that_is_late(begin, starts):
    assert witnesses(begin(runs_all_tests=True), *starts) == ()


def test_a_pass_of_one_shard_is_no_witness(begin):
    gate = begin(runs_all_tests=True)
    gate.starts = lambda names, kind="scout": gate.planner.start(gate.tree(names), kind, 0, "half", only=[1])
    assert witnesses(gate, EARLY, LATE) == ()


def test_a_policys_build_of_bare_main_is_no_witness(begin):
    gate = begin(runs_all_tests=True)

    def start_main_instead(names, kind="chain"):
        if names == "B":
            return TimedStory.starts(gate, names, kind)
        return gate.planner.start(gate.world.state.root, "main", 0, "a policy's own")

    gate.starts = start_main_instead
    assert witnesses(gate, EARLY, LATE) == ()


def test_a_pass_whose_shards_began_apart_is_no_witness(begin):
    gate = begin(runs_all_tests=True, rerun_lost_shards=True)

    def start_and_lose_a_shard(names, kind="chain"):
        build = TimedStory.starts(gate, names, kind)
        if names != "B":
            gate.settle()
            gate.workers.restart(gate.workers.nodes[build.seat(0).worker])
            gate.settle()
        return build

    gate.starts = start_and_lose_a_shard
    assert witnesses(gate, EARLY, LATE) == ()
    assert len(gate.records(r.ShardMoved)) == 2


def test_the_second_failure_begins_well_after_a_control_that_began_late(begin):
    gate = begin(runs_all_tests=True)
    gate.approve("C", "D")
    gate.each_tick = lambda: gate.age in (EARLY, LATE) and gate.starts("C" if gate.age == EARLY else "D")
    ladder = gate.accuses("B")
    gate.until(lambda: gate.age >= EARLY + RUN - TICK)
    for control in seen(gate).controls:
        gate.world.gate.build_lost(gate.world.now, control.id, "its worker left", None)
    verdict, builds = reject(gate), gate.world.state.builds
    assert ladder.cited.witnesses
    assert builds[verdict.second_failure].started_at >= builds[verdict.control].started_at + MARGIN


def witnessed(begin):
    """A story whose ladder is complete, with the control and the second failure that it cites."""
    gate = begin(runs_all_tests=True)
    gate.approve("C", "D")
    gate.each_tick = lambda: gate.age in (EARLY, LATE) and gate.starts("C" if gate.age == EARLY else "D")
    ladder = gate.accuses("B")
    gate.until(lambda: ladder.cited)
    return gate, gate.world.state.builds[ladder.cited.control], gate.world.state.builds[ladder.cited.second]


def test_a_witness_that_got_by_before_the_first_failure_shows_nothing(begin):
    """That failure may have straggled, and met an outage that began later."""
    gate, control, second = witnessed(begin)
    ladder = gate.ladder("B")
    assert seen(gate)._witnesses(control, second)
    straggling = tuple(replace(each, seconds=RUN) for each in ladder.setup.firsts)
    with patch.object(ladder, "setup", replace(ladder.setup, firsts=straggling)):
        assert not seen(gate)._witnesses(control, second)


def test_a_second_failure_that_began_too_soon_has_no_witnesses(begin):
    """The planner starts none so soon, but the rule must be enough by itself."""
    gate, control, second = witnessed(begin)
    for apart in (MARGIN - TICK, MARGIN):
        witnesses = seen(gate)._witnesses(control, replace(second, started_at=control.started_at + apart))
        assert bool(witnesses) == (apart == MARGIN)


# The verdict.


def test_a_failure_that_the_job_tolerates_in_a_whole_build_fails_nobody(gate):
    gate.is_lucky = lambda build: build.kind == "chain"
    gate.accuses("B")
    assert not is_ever_proven(gate, within=3 * RUN)
    assert gate.world.state.passed(gate.tree("B"))


def test_whole_builds_that_fail_another_test_decide_nothing(gate):
    gate.name_of = lambda build, test: "another" if build.kind == "chain" else test
    ladder = gate.accuses("B")
    gate.until(lambda: ladder.setback or is_proven(gate))
    assert ladder.setback == "mistaken"


def hold_back_whole_builds(gate):
    gate.is_lucky = lambda build: build.kind == "chain"
    gate.each_tick = lambda: [
        gate.planner.cancel(each, "lost") for each in gate.world.state.live() if each.kind == "chain"
    ]


def test_whole_builds_that_failed_before_the_ladder_decide_nothing(gate):
    gate.starts("B"), gate.starts("B")
    ladder = gate.until_open("B")
    hold_back_whole_builds(gate)
    assert ending(gate, ladder) == "proved"
    assert not is_ever_proven(gate, within=RUN)


def test_one_whole_build_is_not_enough_if_the_others_only_name_the_test(gate):
    def name_it():
        cancel_whole_builds()
        for job in gate.workers.jobs:
            if gate.is_slow(gate.world.state.builds[job.run.build]):
                gate.workers.show(job, (Symptom(job.shard, 1, "B"),))

    ladder = gate.accuses("B")
    gate.tick()
    fails_as_b(gate, gate.world.state.chain_builds(gate.tree("B"))[0])
    hold_back_whole_builds(gate)
    cancel_whole_builds, gate.each_tick = gate.each_tick, name_it
    gate.is_lucky, gate.is_slow = lambda build: True, lambda build: build.purpose == "ladder"
    assert ending(gate, ladder) == "proved"
    assert not is_ever_proven(gate, within=RUN)


@pytest.mark.parametrize(("test", "counts"), [(None, False), ("B", False), ("a flake", True)])
def test_whole_builds_beside_failed_controls_decide_only_if_no_outage_explains_both(gate, test, counts):
    ladder = gate.accuses("B")
    gate.tick()
    for run in [each for each in gate.workers.runs if gate.world.state.builds[each.build].subject]:
        gate.shard_ends(run, 0, "failed", test)
    for build in gate.world.state.chain_builds(gate.tree("B"))[:2]:
        fails_as_b(gate, build)
    hold_back_whole_builds(gate)
    assert ending(gate, ladder) == "proved"
    assert is_ever_proven(gate, within=RUN) == counts
    assert not counts or reject(gate)


def test_a_control_must_pass_after_the_deciding_build_has_failed(gate):
    ladder = gate.accuses("B")
    hold_back_whole_builds(gate)
    assert ending(gate, ladder) == "proved"
    for build in gate.world.state.live():
        gate.planner.cancel(build, "lost")
    gate.each_tick, gate.is_lucky = (lambda: None), (lambda build: False)
    gate.is_down = lambda build: bool(build.subject)
    assert not is_ever_proven(gate, within=2 * RUN)
    assert len(gate.planner.failures(gate.tree("B"))) > 1 or gate.world.state.health == "red"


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
