"""A job may test only what differs from its base. A pass on a newer base may then have skipped a failure."""

import pytest

from tests.stories.test_proposals import candidate, land, passed, start, withdraw_the_rest
from tollgate.base.config import Job
from tollgate.core import bases
from tollgate.core.policy import Idle
from tollgate.core.rules import RuleViolation


def test_a_change_that_breaks_the_tests_of_one_ahead_does_not_land_once_that_has(begin, policy):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play(rounds=1)
    gate.approve("C")
    gate.play()
    gate.expect(merged="AC", failed="B")


@pytest.fixture
def gate(begin):
    story = begin(Idle)
    story.approve(*"ABCDEFG")
    yield story
    withdraw_the_rest(story)


def land_a(gate):
    build = start(gate, "A")
    gate.passes("A")
    assert land(gate, build)


def test_retries_and_carriers_get_the_base_of_the_build_that_failed_and_scouts_do_not(gate):
    first = start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    assert {start(gate, names).base for names in ("B", "BC")} == {first.base}
    assert start(gate, "B", "scout").base == start(gate, "C").base == gate.origin.main != first.base
    gate.passes(*gate.running)


@pytest.mark.parametrize("names", ["B", "BC"])
def test_a_pass_on_a_newer_base_lands_nothing_that_has_since_failed_on_an_older_one(gate, names, monkeypatch):
    start(gate, "AB")
    older = gate.run("AB")
    land_a(gate)
    with monkeypatch.context() as patch:
        patch.setattr(bases, "of_chain_build", lambda state, *_: bases.of_main(state))
        newer = start(gate, names)
    gate.passes(gate.workers.history[newer.id][0])
    gate.shard_ends(older, 0, "failed")
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, newer)


def test_a_failed_scout_binds_no_base(gate):
    start(gate, "AB", "scout")
    gate.fails("AB")
    land_a(gate)
    assert start(gate, "B").base == gate.origin.main


def test_in_a_long_chain_the_next_build_can_carry_a_flake_though_main_has_moved(gate):
    flaky = start(gate, "ABCDE")
    land_a(gate)
    carrier = start(gate, "BCDEF")
    gate.fails("ABCDE")
    gate.passes("ABCDEF")
    assert carrier.base == flaky.base and land(gate, carrier)


def test_so_can_one_near_the_front_of_a_long_chain(gate):
    flaky = start(gate, "AB")
    land_a(gate)
    for names in ("D", "E", "F", "G"):
        start(gate, names, "scout")
    assert start(gate, "BC").base == flaky.base != gate.origin.main
    gate.passes(*gate.running)


def test_a_failure_that_no_running_build_can_carry_is_retried_at_once(gate):
    flaky = start(gate, "ABC")
    land_a(gate)
    assert start(gate, "BCD").base != flaky.base
    gate.fails("ABC")
    assert [(build.state, build.base) for build in gate.builds("ABC")][1:] == [("running", flaky.base)]


def test_a_change_runs_every_test_that_a_build_on_top_of_it_does(gate):
    on_top = start(gate, "ABC")
    land_a(gate)
    assert start(gate, "B").base == on_top.base


def test_a_promotion_voids_a_failed_build_but_its_change_keeps_that_base(gate):
    first = start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    gate.promote("G")
    assert start(gate, "GB").base == first.base != gate.origin.main


UPSETS = {
    "a push": lambda gate: gate.pushes_to_main("X"),
    "two pushes": lambda gate: [gate.pushes_to_main(name) for name in "XY"],
    "a promotion": lambda gate: gate.promote("G"),
    "a withdrawal": lambda gate: gate.withdraw("B"),
    "another merge": lambda gate: gate.world.gate.assembled(gate.world.now, candidate(gate, "B").id, "other"),
    "other jobs": lambda gate: gate.fail_over(jobs=(Job(command="other", shards=2),)),
}


@pytest.mark.parametrize("upset", UPSETS)
def test_every_change_that_may_have_failed_a_build_keeps_its_tests_once_that_is_void(gate, upset):
    start(gate, "ABCD")
    gate.fails("ABCD")
    land_a(gate)
    UPSETS[upset](gate)
    gate.world.archive_ended(100)
    assert land(gate, passed(gate, queued(gate)[0]))
    gate.world.archive_ended(100)
    for name in queued(gate)[:4]:
        diff = set(gate.world.diff(gate.workers.history[start(gate, name).id][0]))
        assert ("A" in diff) == (name <= "D") and not diff & {"X", "Y"}


def queued(gate):
    return [gate.world.change(id).commit for id in gate.world.state.queue]


def test_a_change_that_has_passed_keeps_no_base_for_a_void_failure_on_top(gate):
    passed(gate, "AB")
    start(gate, "ABC")
    gate.fails("ABC")
    land_a(gate)
    gate.promote("G")
    assert start(gate, "GB").base == gate.origin.main != start(gate, "GBC").base


def test_a_withdrawal_binds_no_change_behind_the_first_failure_and_spoils_no_pass(gate):
    for names in ("ABC", "ABCD"):
        start(gate, names)
        gate.fails(names)
    land_a(gate)
    earlier = passed(gate, "C")
    gate.withdraw("B")
    assert start(gate, "D").base == gate.origin.main
    assert land(gate, earlier)


def test_a_cancelled_build_binds_no_base(gate):
    gate.planner.cancel(start(gate, "ABC"), "its workers are needed")
    land_a(gate)
    assert start(gate, "B").base == start(gate, "BC").base == gate.origin.main


@pytest.fixture
def slow(gate):
    """Runs take 10 s. A has landed, and the build of the slow change B has run for 100 s."""
    first = start(gate, "A")
    gate.wait(10)
    gate.passes("A")
    land(gate, first)
    for _ in range(3):
        start(gate, "C", "scout")
        gate.wait(10)
        gate.passes("AC")
    build = start(gate, "B")
    gate.wait(100)
    return build


def land_slow(gate, slow):
    gate.passes("AB")
    assert land(gate, slow)


def test_once_a_slow_change_has_landed_builds_start_again_without_it(gate, slow):
    builds = [start(gate, names) for names in ("BC", "BCD")]
    land_slow(gate, slow)
    assert [build.state for build in builds] == ["cancelled"] * 2
    assert start(gate, "CD").base == gate.origin.main


def test_a_slow_build_that_is_nearly_done_goes_on(gate, slow):
    gate.planner.cancel(slow, "it starts again with the next one")
    slow, on_top = start(gate, "B"), start(gate, "BC")
    gate.wait(100)
    land_slow(gate, slow)
    assert gate.world.state.slow_landing and on_top.live


def test_a_straggler_that_lands_restarts_nothing(gate, slow):
    passed(gate, "BC")
    late = start(gate, "BCD")
    land_slow(gate, slow)
    assert late.live


@pytest.mark.parametrize("again", ["fails", "passes"])
def test_a_failure_binds_a_slow_base_unless_it_repeats_without_the_slow_change(gate, slow, again):
    first = start(gate, "BCD")
    gate.fails("ABCD")
    land_slow(gate, slow)
    (repeat,) = (build for build in gate.builds("ABCD") if build.live)
    ahead = start(gate, "C")
    assert (repeat.base, ahead.base) == (gate.origin.main, first.base)
    getattr(gate, again)("ABCD")
    assert ahead.live == (again == "passes")
    assert start(gate, "C").base == (first if again == "passes" else repeat).base


def test_a_failure_that_has_repeated_without_the_slow_change_still_needs_its_tests_to_land(gate, slow):
    first = start(gate, "BCD")
    gate.fails("ABCD")
    land_slow(gate, slow)
    gate.fails("ABCD")
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, passed(gate, "CD"))
    assert start(gate, "CD").base == first.base


def test_a_suspect_whose_failure_has_repeated_gets_a_control_without_the_slow_change(gate, slow):
    start(gate, "BC")
    gate.fails("ABC")
    gate.planner.suspect(candidate(gate, "BC"), 0)
    gate.settle()
    land_slow(gate, slow)
    repeat = gate.builds("ABC")[-1]
    gate.shard_ends(gate.workers.history[repeat.id][0], 0, "failed")
    assert [build.base for build in gate.builds("-C") if build.live] == [gate.origin.main]
