"""What ladders may share with each other and with the queue, and how they spend less."""

import pytest

from tests.stories.test_ladder_rules import EARLY, begin, ending, reject, seen, witnesses  # noqa: F401
from tests.stories.timed import FAILS_AT, RUN, SHARDS, TICK
from tollgate.core import records as r
from tollgate.core.verdicts import watch
from tollgate.core.verdicts.ladder import late_witness
from tollgate.core.verdicts.ladder_planner import Lead


@pytest.fixture
def gate(begin):  # noqa: F811
    return begin(runs_all_tests=True)


def planned(gate, purpose):
    return [each for each in gate.records(r.Planned) if each.purpose == purpose]


def behind_a(gate):
    gate.approve("A")
    gate.promote("A")


def test_two_ladders_have_one_row_of_sentries_and_an_outage_ends_both(gate):
    gate.approve("C", effect="breaks")
    scout = gate.starts("C", "scout")
    gate.name_of = lambda build, test: "B"
    ladder = gate.accuses("B")
    gate.planner.suspect(gate.tree("C"), 0, leads=[Lead(scout, "B")])
    other, gate.is_down = gate.ladder("C"), lambda build: build.why == watch.AS_A_SENTRY
    assert ending(gate, ladder) == ending(gate, other) == "sentries_failed"
    starts = [each.at for each in planned(gate, "sentry") if not each.subject]
    assert 3 < len(starts) == len(set(starts))


def test_by_default_each_sentry_runs_its_suspects_tests(begin):  # noqa: F811
    gate = begin()
    assert ending(gate, gate.accuses("B")) == "proved"
    assert {each.subject for each in planned(gate, "sentry")} == {gate.ids["B"]}


def test_sentries_take_the_exact_prefix_once_a_control_has_failed_alike(gate):
    behind_a(gate)
    gate.name_of = lambda build, test: "B"
    ladder = gate.accuses("AB")
    lucky = seen(gate, "AB").controls[0]
    gate.is_down = lambda build: bool(build.subject) and build is not lucky
    assert ending(gate, ladder) == "sentries_failed"


def test_an_idle_pool_has_a_witness_under_way_before_the_first_failure(gate):
    ladder = gate.accuses("B")
    assert ending(gate, ladder) == "proved"
    assert ladder.cited.witnesses == (planned(gate, "sentry")[0].build, reject(gate).control)


def test_that_witness_stops_once_the_change_has_passed(gate):
    behind_a(gate)
    gate.lands("A")
    assert [gate.world.state.builds[each.build].state for each in planned(gate, "sentry")] == ["cancelled"]


def test_bare_main_is_no_late_witness_to_an_early_one_of_the_queue(gate):
    assert witnesses(gate, EARLY) == ()
    assert any(each.state == "passed" for each in seen(gate).sentries)
    assert late_witness(gate.ladder("B")) is None


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_new_build_of_the_change_ahead_is_a_control_if_it_runs_every_test(begin, is_declared):  # noqa: F811
    behind_a(gate := begin(runs_all_tests=is_declared))
    gate.is_slow = lambda build: is_declared and build.purpose == "control"
    gate.accuses("AB")
    ahead = gate.starts("A")
    assert (ahead in seen(gate, "AB").controls) == is_declared
    gate.until(lambda: not ahead.live)
    gate.planner.land([ahead])
    gate.settle()
    gate.archives()
    assert (reject(gate).control == ahead.id) == is_declared


def test_not_while_an_older_one_may_land_that_change_first(gate):
    behind_a(gate)
    gate.starts("A")
    gate.accuses("AB")
    assert gate.starts("A") not in seen(gate, "AB").controls


def test_a_red_main_that_fails_the_same_test_ends_a_complete_ladder(gate):
    gate.name_of = lambda build, test: "B"
    ladder = gate.accuses("B")
    assert ending(gate, ladder) == "proved"
    gate.is_down = lambda build: True
    for _ in range(2):
        gate.planner.controls.test_main(gate.change("B"), "the story says so")
        gate.goes_on(RUN)
    gate.until(lambda: gate.world.state.health == "red")
    assert ladder.setback == "dropped"


def fail_early(gate):
    """As under shuffled tests."""
    build = seen(gate).with_it[0]
    run = next(each for each in gate.workers.runs if each.build == build.id)
    gate.shard_ends(run, SHARDS - 1, "failed", "B")


def test_once_the_shard_is_known_young_builds_give_way_to_enough_single_shards(gate):
    gate.approve("C")
    scout = gate.starts("BC", "scout")
    gate.until(lambda: not scout.live)
    gate.planner.suspect(gate.tree("B"), 0, leads=[Lead(scout, "B")])
    gate.goes_on(2 * TICK)
    assert not any(each.only for each in seen(gate).with_it)
    fail_early(gate)
    gate.goes_on(FAILS_AT / 2)
    live = [each.only for each in seen(gate).with_it if each.live]
    assert set(live) == {(SHARDS - 1,)}
    assert len(live) >= 14


def test_a_ladder_that_has_shown_nothing_follows_a_better_lead_once(gate):
    gate.approve("C")
    scouts = [gate.starts("BC", "scout") for _ in range(3)]
    gate.name_of = lambda build, test: f"test {build.id}"
    gate.until(lambda: not any(each.live for each in scouts))
    for scout in scouts:
        gate.planner.suspect(gate.tree("B"), 0, leads=[Lead(scout, f"test {scout.id}")])
        gate.settle()
    assert gate.ladder("B").causes == {f"test {scouts[1].id}"}
