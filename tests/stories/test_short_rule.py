"""What the short rule needs. No policy acts here, and each story withholds one thing.

B is the suspect. A stays ahead of it, so that the core starts nothing by itself.
"""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.stories.timed import FAILS_AT, RUN, SHARDS, SMALL, TimedStory
from tollgate.core.model import Build, Symptom
from tollgate.core.policy import Idle
from tollgate.core.selection import diffs

# When each build of B's tree starts. The last one fails after the first control has passed.
BUILDS_AT, CONTROLS_AT = (0, 0, 4, 4, 8, 8, 12, 70), (0, 4)


def begin(*, pull=False, **settings):
    gate = TimedStory(Idle, **settings)
    gate.approve("A")
    gate.approve("B", effect="breaks", pull=pull)
    gate.approve("C")
    return gate


def starts_control(gate, names="AB"):
    gate.planner.controls.start_round(gate.tree(names), 0, 1)
    control = gate.world.state.builds[gate.world.state.next_build - 1]
    gate.settle()
    return control


def is_met(gate, builds_at=BUILDS_AT, controls_at=CONTROLS_AT, *, behind="AC", until=RUN + 14):
    gate.starts(behind)
    while gate.age < until:
        for _ in range(builds_at.count(gate.age)):
            gate.starts("AB")
        for _ in range(controls_at.count(gate.age)):
            starts_control(gate)
        gate.tick()
    return gate.planner.is_proven(gate.tree("AB"))


def nth_build(gate, number, name="ZAB"):
    return lambda build: build in gate.builds(name)[number : number + 1]


def test_eight_failures_among_two_passed_controls_give_a_pending_verdict():
    gate = begin()
    assert is_met(gate)
    gate.lands("A")
    gate.world.read_main()
    gate.planner.begin_planning(main_is_fresh=True)
    assert gate.planner.reject(gate.planner.failures(gate.tree("B"))[0])
    gate.settle()
    assert gate.verdict("B").is_pending and gate.change("B").confirmation == "pending"
    gate.withdraw("C")
    gate.finish()
    assert gate.change("B").confirmation == "confirmed"
    gate.the_end()


@pytest.mark.parametrize(
    "withheld",
    [
        pytest.param({"builds_at": BUILDS_AT[1:]}, id="seven failures"),
        pytest.param({"controls_at": CONTROLS_AT[:1]}, id="one control"),
        pytest.param({"builds_at": (*BUILDS_AT[:-1], 50)}, id="no failure ends after a control's pass"),
        pytest.param({"builds_at": (70,) * 8}, id="all began together"),
        pytest.param({"behind": "A"}, id="nothing behind it has passed"),
        pytest.param({"behind": "ABC"}, id="nothing without it has passed"),
    ],
)
def test_nothing_less_will_do(withheld):
    assert not is_met(begin(), **withheld)


@pytest.mark.parametrize("is_newer", [False, True])
def test_a_control_on_a_newer_base_than_the_failures_does_not_count(is_newer):
    gate = begin(selective=True, selects_tests=True)
    state, older = gate.world.state, diffs.main_as_base(gate.world.state)
    gate.lands("A")
    gate.began, gate.world.gate.planner.suspect_head = gate.world.time, lambda head: None
    newer = diffs.main_as_base(state)
    gate.starts("C")
    while gate.age < RUN + 14:
        with patch.object(diffs, "base_for", return_value=older):
            for _ in range(BUILDS_AT.count(gate.age)):
                gate.starts("B")
        with patch.object(diffs, "base_for", return_value=newer if is_newer else older):
            for _ in range(CONTROLS_AT.count(gate.age)):
                starts_control(gate, "B")
        gate.tick()
    assert gate.planner.is_proven(gate.tree("B")) != is_newer


@pytest.mark.parametrize("upset", ["promote", "pushes_to_main"])
def test_its_grounds_do_not_outlive_their_prefix(upset):
    gate = begin()
    assert is_met(gate)
    gate.approve("D")
    getattr(gate, upset)("D" if upset == "promote" else "X")
    assert not gate.planner.is_proven(gate.tree("DAB" if upset == "promote" else "AB"))


def test_the_failures_must_be_on_two_machines():
    seat = Build.seat
    with patch.object(Build, "seat", lambda build, shard: replace(seat(build, shard), machine="m0")):
        assert not is_met(begin())


def test_builds_that_only_name_the_test_convict_nobody():
    gate = begin()
    gate.is_lucky = gate.is_slow = lambda build: build.change == gate.ids["B"]
    gate.each_tick = lambda: [
        gate.workers.show(job, (Symptom(job.shard, 1, "B"),))
        for job in gate.workers.jobs
        if gate.is_slow(gate.world.state.builds[job.run.build]) and not job.held.symptoms
    ]
    assert not is_met(gate, until=3 * RUN)


def test_one_of_the_first_eight_is_waited_for_until_it_is_a_straggler():
    gate = begin()
    gate.is_lucky = gate.is_slow = nth_build(gate, 6)
    assert not is_met(gate, (*BUILDS_AT, 14))
    gate.goes_on(RUN / 10)
    assert gate.planner.is_proven(gate.tree("AB"))


def test_a_pass_of_its_tree_is_a_veto():
    gate = begin()
    gate.is_lucky = nth_build(gate, 0)
    assert not is_met(gate, (0, *BUILDS_AT))


@pytest.mark.parametrize(("test", "vetoes"), [("B", True), (None, True), ("a flake", False)])
def test_so_is_a_control_that_fails_alike(test, vetoes):
    gate = begin()
    control = starts_control(gate)
    gate.shard_ends(gate.workers.history[control.id][-1], 0, "failed", test)
    assert is_met(gate, controls_at=(2, 4, 6)) != vetoes


@pytest.mark.parametrize("also_names_its_own", [False, True])
def test_a_known_flake_that_it_fails_too_is_no_veto_beside_a_steady_test(also_names_its_own):
    gate = begin()
    gate.world.state.flaky_tests["flaky"] = 1
    gate.name_of = lambda build, test: test if also_names_its_own else "flaky"
    gate.each_tick = lambda: [
        gate.workers.show(job, (Symptom(job.shard, 1, "flaky"),))
        for job in gate.workers.jobs
        if gate.name(job.run.build) == "ZAB" and not job.held.symptoms
    ]
    gate.shard_ends(gate.workers.history[starts_control(gate).id][-1], 0, "failed", "flaky")
    assert is_met(gate, controls_at=(2, 4, 6)) == also_names_its_own


@pytest.mark.parametrize(("outcome", "vetoes"), [("timeout", True), ("failed", False)])
def test_a_control_that_fails_a_named_test_is_unlike_a_hang(outcome, vetoes):
    gate = begin()
    gate.origin.patches["B"].effect = "hangs"
    gate.shard_ends(
        gate.workers.history[starts_control(gate).id][-1], 0, outcome, None if vetoes else "flaky"
    )
    assert is_met(gate, (0, 0, 4, 4, 8, 8, 12, 12), (2, 4, 6), until=2 * RUN) != vetoes


def test_the_pass_of_a_single_shard_is_no_veto():
    gate = begin()
    gate.planner.start(gate.tree("AB"), "scout", 0, "another shard", only=[0])
    assert is_met(gate)


def test_even_one_that_has_been_excused_since():
    gate = begin()

    def fail_one():
        if gate.age == 20:
            control = starts_control(gate)
            gate.shard_ends(gate.workers.history[control.id][-1], 0, "failed", "B")
            control.excused = True

    gate.each_tick = fail_one
    assert not is_met(gate)


def test_the_archive_does_not_take_such_a_veto_away():
    gate = begin()

    def fail_one_and_archive():
        if gate.age == 20:
            control = starts_control(gate)
            gate.shard_ends(gate.workers.history[control.id][-1], 0, "failed", "B")
            control.excused = True
            gate.world.archive_ended(1000)
            gate.settle()

    gate.each_tick = fail_one_and_archive
    assert not is_met(gate)


def test_nor_that_of_other_suspects_controls_on_a_main_that_has_moved_on():
    gate = begin()
    failed = starts_control(gate, "C")
    gate.shard_ends(gate.workers.history[failed.id][-1], 0, "failed", "B")
    gate.lands("A")
    gate.archives()
    assert failed.id in gate.world.state.builds
    gate.withdraw("C")
    gate.archives()
    assert failed.id not in gate.world.state.builds


@pytest.mark.parametrize(("shown_by", "vetoes"), [(slice(2, 3), True), (slice(3), False)])
def test_and_one_that_only_names_the_test_unless_a_control_has_passed_with_that(shown_by, vetoes):
    gate = begin()
    gate.each_tick = lambda: [
        gate.workers.show(job, (Symptom(job.shard, 1, "B"),))
        for job in gate.workers.jobs
        if job.run.build in {each.id for each in gate.builds("-B")[shown_by]} and not job.held.symptoms
    ]
    assert is_met(gate, controls_at=(*CONTROLS_AT, 50)) != vetoes


@pytest.mark.parametrize(("failed", "vetoes"), [(1, False), (2, True)])
def test_and_so_are_other_suspects_controls_that_fail_alike_on_main(failed, vetoes):
    gate = begin()

    def fail_some():
        for _ in range(failed * (gate.age == FAILS_AT)):
            control = starts_control(gate, "C")
            gate.shard_ends(gate.workers.history[control.id][-1], 0, "failed", "B")

    gate.each_tick = fail_some
    assert is_met(gate) != vetoes


@pytest.mark.parametrize("settings", [{"confirm_first": True}, {"workers": SMALL - SHARDS}], ids=str)
def test_it_does_not_apply_under_confirm_first_or_in_a_small_pool(settings):
    assert not is_met(begin(**settings))


def test_nor_to_an_urgent_change():
    gate = begin()
    gate.promote("B", urgent=True)
    gate.promote("A", urgent=True)
    assert not is_met(gate)


def test_nor_to_one_whose_work_has_been_approved_again_and_so_could_not_return():
    gate = begin(pull=True)
    gate.write("D")
    gate.world.approve("D", "amended", pull=ord("B"))
    assert not is_met(gate)


def test_a_child_on_the_same_branch_is_no_such_approval():
    gate = begin(pull=True)
    gate.write("D", on="B")
    gate.world.approve("D", "on top", pull=ord("B"))
    assert is_met(gate)


def test_the_full_proof_takes_three_failures_that_begin_after_a_controls_pass():
    gate = begin(confirm_first=True)
    early, controls_at = tuple(range(0, 32, 4)), (0, 10, 20, 30, 42, 90)
    assert not is_met(gate, (*early, 110, 144), controls_at, until=2 * RUN)
    gate.starts("AB")
    gate.goes_on(FAILS_AT + 2)
    assert gate.planner.is_proven(gate.tree("AB"))
