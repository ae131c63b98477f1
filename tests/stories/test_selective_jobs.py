"""A job may test only what differs from its base. A pass on a newer base may then have skipped a failure."""

import pytest

from tests.stories.test_proposals import land, start, withdraw_the_rest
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
