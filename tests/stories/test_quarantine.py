"""One proof has one list of quarantined tests, whatever an admin or a landing does meanwhile."""

import pytest

from tests.stories.timed import LARGE, RUN, SMALL, TimedStory
from tollgate.base.wording import LIST_LOST
from tollgate.core import records as r
from tollgate.core.quarantine.model import Withheld

DAY = 86_400


@pytest.fixture(
    params=[(LARGE, False), (SMALL, False), (LARGE, True)], ids=["short rule", "four steps", "full"]
)
def gate(request):
    """A break of the patch B fails the test B, unless that is excused."""
    workers, confirm_first = request.param
    gate = TimedStory("scouted", workers=workers, confirm_first=confirm_first)
    gate.is_lucky = lambda build: "B" in given(gate, build)
    yield gate
    gate.is_down = lambda build: False
    gate.finish(runs=60)
    gate.the_end()


def given(gate, build):
    return gate.workers.history[build.id][-1].quarantined


def quarantine(gate, test, file="elsewhere", seconds=10 * DAY):
    gate.world.quarantine(test, file, seconds)
    gate.settle()


def a_break_is_queued(gate):
    gate.approve("A")
    gate.approve("B", effect="breaks")
    gate.approve("C")


def cited(gate, verdict):
    ids = (verdict.build, verdict.first_failure, verdict.control, verdict.last_control)
    return [gate.world.state.builds[id] for id in (*ids, *verdict.failures, *verdict.controls) if id]


def test_an_order_voids_no_build_and_each_has_the_list_of_its_planning(gate):
    quarantine(gate, "old", seconds=RUN / 2)
    gate.approve("A")
    quarantine(gate, "new")
    gate.approve("C")
    gate.goes_on(0.6 * RUN)
    gate.approve("D")
    gate.finish()
    deciding = [gate.world.state.builds[gate.change(name).build] for name in "ACD"]
    assert [given(gate, each) for each in deciding] == [("old",), ("new", "old"), ("new",)]
    assert [each.build for each in gate.records(r.BuildEnded) if each.state == "cancelled"] == []


@pytest.mark.parametrize("after_runs", [0.1, 0.5, 0.9])
def test_a_proof_has_one_list_though_that_changes_meanwhile(gate, after_runs):
    a_break_is_queued(gate)
    gate.until_on_trial("B")
    gate.goes_on(after_runs * RUN)
    quarantine(gate, "another")
    gate.until(lambda: gate.change("B").state == "failed")
    assert len({given(gate, each) for each in cited(gate, gate.verdict("B"))}) == 1


@pytest.mark.parametrize(("test", "ending"), [("another", "failed"), ("B", "merged")])
def test_a_finished_proof_stands_unless_its_test_is_quarantined_before_the_verdict(gate, test, ending):
    pause = gate.pause()
    a_break_is_queued(gate)
    state = gate.world.state
    gate.until(lambda: gate.planner.is_proven(gate.tree("AB")))
    quarantine(gate, test)
    gate.resume(pause)
    assert (gate.change("B").state == "failed") == (ending == "failed")
    gate.until(lambda: gate.ids["B"] not in state.queue, runs=60)
    assert gate.change("B").state == ending


def test_failures_from_before_a_quarantine_convict_nobody_beside_controls_that_excuse_the_test(gate):
    gate.is_down = lambda build: not build.subject and build.change and "service" not in given(gate, build)
    gate.approve("A", "C")
    gate.until_on_trial("A")
    quarantine(gate, "service")
    gate.finish(runs=60)
    gate.expect(merged="AC")


def test_a_later_quarantine_overturns_no_verdict(gate):
    a_break_is_queued(gate)
    gate.until(lambda: gate.change("B").state == "failed")
    quarantine(gate, "B")
    gate.fail_over()
    gate.finish()
    gate.hears_appeals_in_time()
    assert (gate.change("B").confirmation, gate.change("B").retried_as) == ("confirmed", None)


def test_a_change_that_edits_the_tests_file_must_pass_it(gate):
    quarantine(gate, "B", "B/file")
    a_break_is_queued(gate)
    gate.finish()
    gate.expect(merged="AC", failed="B")
    assert gate.world.state.builds[gate.change("B").build].withheld == (Withheld("B", gate.ids["B"]),)
    assert any("this change edits its file" in each for each in gate.change("B").evidence)


def test_a_proof_goes_on_with_its_list_when_an_edit_ahead_of_it_lands(gate):
    quarantine(gate, "other", "A/file")
    gate.is_slow = lambda build: build.change == gate.ids["A"] and gate.age < 1.2 * RUN
    a_break_is_queued(gate)
    gate.until(lambda: gate.change("B").state == "failed")
    assert {given(gate, each) for each in cited(gate, gate.verdict("B"))} == {()}


def test_a_test_that_an_edit_has_passed_by_luck_holds_nobody_up_once_that_has_landed(gate):
    quarantine(gate, "service", "A/file")
    gate.is_down = lambda build: build.id != first and "service" not in given(gate, build)
    gate.approve("A")
    first = gate.change("A").builds[0]
    gate.goes_on(0.8 * RUN)
    gate.approve("C")
    gate.finish(runs=30)
    gate.expect(merged="AC")


def test_a_quarantine_ends_the_pause_of_a_red_main(gate):
    gate.is_down = lambda build: "service" not in given(gate, build)
    gate.approve("A")
    gate.until(lambda: gate.world.state.health == "red")
    quarantine(gate, "service")
    gate.finish()
    gate.expect(merged="A")


def test_a_verdict_whose_list_a_restore_has_lost_is_not_built_with_another():
    quarantine(gate := TimedStory("scouted"), "other")
    a_break_is_queued(gate)
    gate.finish()
    gate.world.state.quarantine.listings.clear()
    builds = len(gate.change("B").builds)
    gate.next_round()
    gate.wait(2)
    assert (gate.change("B").no_return, len(gate.change("B").builds)) == (LIST_LOST, builds)
