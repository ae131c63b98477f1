"""A verdict that comes before its proof is confirmed, or else its change returns with nobody having acted."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.stories.timed import HUNG_AT, LARGE, RUN, SHARDS, TICK, TimedStory
from tollgate.base.errors import Conflict
from tollgate.base.wording import FORCED_OFF, JOBS_EDITED
from tollgate.core import records as r
from tollgate.core.appeals.pending import OVERDUE_RUNS
from tollgate.core.appeals.proofs import DEADLY_FROM, OUT_OF_TIME

DAY = 86_400


@pytest.fixture
def begin():
    stories = []

    def begin_story(policy="scouted", *, child=None, effect="breaks", **settings):
        """It stops at B's verdict. A child of B is called K."""
        stories.append(gate := TimedStory(policy, **settings))
        gate.approve("A")
        gate.approve("B", effect=effect)
        if child is not None:
            gate.approve("K", on="B", **child)
        gate.approve("C")
        gate.until(lambda: gate.change("B").state == "failed")
        assert gate.change("B").confirmation == "pending"
        return gate

    yield begin_story
    for gate in stories:
        gate.each_tick = lambda: None
        gate.finish()
        gate.the_end()


@pytest.fixture
def gate(begin):
    return begin()


def trouble_ends(gate):
    gate.origin.patches["B"].effect = "none"


def until_settled(gate, runs=6):
    gate.until(lambda: gate.change("B").confirmation != "pending", runs=runs)
    return gate.change("B")


def returned(gate, name="B"):
    return gate.world.change(gate.change(name).retried_as)


def later_builds(gate):
    return [each for each in gate.records(r.Planned) if each.purpose in ("proof", "proof_control")]


def test_the_pass_behind_lands_at_once_and_the_proof_follows(begin, policy):
    gate = begin(policy)
    gate.expect(merged="AC", failed="B")
    failed = until_settled(gate, runs=2)
    assert failed.confirmation == "confirmed" and len(failed.upheld_by) == 4
    assert not gate.workers.jobs or all(each.purpose == "partner" for each in gate.world.state.live())
    with pytest.raises(Conflict, match="already ended"):
        gate.withdraw("B")


def test_the_proof_goes_on_with_the_builds_that_it_has(begin, policy):
    gate = begin(policy)
    running = [each for each in gate.builds("-B") if each.live]
    gate.approve("D")
    gate.goes_on(TICK)
    assert running and all(each.state != "cancelled" for each in running)
    until_settled(gate)
    assert sum(each.purpose == "proof_control" for each in later_builds(gate)) <= 2


def test_a_hang_costs_the_queue_one_limit(begin):
    gate = begin(effect="hangs")
    first = min(each.started_at for each in gate.builds("ZAB") if each.kind == "chain" and each.seats)
    assert gate.change("C").ended_at - first < HUNG_AT + RUN


def test_a_good_change_returns_and_lands_though_it_has_no_pull_request(gate):
    trouble_ends(gate)
    gate.finish()
    assert (gate.change("B").confirmation, returned(gate).state) == ("overturned", "merged")
    assert gate.commits[-2:] == ["C", "B"]


def test_one_lucky_pass_only_calls_for_more_failures(gate):
    ended = [each for each in gate.builds("ZAB") if not each.live]
    gate.is_lucky = lambda build: (
        build in [b for b in gate.builds("ZAB") + gate.builds("+B") if b not in ended][:1]
    )
    assert until_settled(gate, runs=12).confirmation == "confirmed" and not gate.change("B").retried_as
    assert gate.builds("~B")


def test_once_it_is_confirmed_only_a_pull_request_returns(gate):
    until_settled(gate)
    trouble_ends(gate)
    gate.hears_appeals_in_time()
    assert (gate.change("B").confirmation, gate.change("B").retried_as) == ("overturned", None)


def test_what_has_returned_gets_the_full_proof_first(gate):
    trouble_ends(gate)
    gate.until(lambda: gate.change("B").retried_as)
    gate.origin.patches["B"].effect = "breaks"
    gate.approve("D")
    gate.until(lambda: returned(gate).state == "failed")
    assert (returned(gate).confirmation, returned(gate).failed_early) == ("confirmed", False)


def test_it_can_be_withdrawn_meanwhile(gate):
    gate.withdraw("B")
    trouble_ends(gate)
    assert until_settled(gate).confirmation == "overturned" and not gate.change("B").retried_as


def test_failing_controls_delay_the_proof_and_queue_nothing(gate):
    gate.is_down = lambda build: True
    lose_all_builds(gate)
    gate.goes_on(20 * RUN)
    assert gate.change("B").confirmation == "pending" and len(later_builds(gate)) < 100
    gate.is_down = lambda build: False
    assert until_settled(gate, runs=30).confirmation == "confirmed"


def fail_for_days(gate, days):
    for _ in range(4 * days):
        gate.wait(DAY / 4)
        gate.goes_on(2 * RUN)


def until_settled_by_the_hour(gate):
    for _ in range(100):
        gate.goes_on(1.5 * RUN)
        if gate.change("B").confirmation != "pending":
            return
        gate.until(lambda: not gate.workers.jobs)
        gate.wait(DAY / 24)


def test_they_do_so_however_long_they_fail(gate):
    gate.is_down = lambda build: True
    lose_all_builds(gate)
    gate.goes_on(2 * RUN)
    fail_for_days(gate, 5)
    assert gate.change("B").confirmation == "pending"
    gate.is_down = lambda build: False
    gate.approve("D")
    until_settled_by_the_hour(gate)
    assert (gate.change("B").confirmation, gate.change("D").state) == ("confirmed", "merged")


def test_a_proof_lapses_if_its_own_main_goes_on_failing_though_a_newer_one_passes(gate):
    gate.is_down = lambda build: build.is_of_appeal
    lose_all_builds(gate)
    gate.goes_on(2 * RUN)
    gate.approve("D")
    gate.goes_on(2 * RUN)
    fail_for_days(gate, 2)
    assert (gate.change("B").confirmation, gate.change("D").state) == ("pending", "merged")
    trouble_ends(gate)
    gate.approve("E")
    assert until_settled(gate, runs=20).lapsed == OUT_OF_TIME
    gate.finish()
    assert returned(gate).state == "merged"


@pytest.mark.parametrize("named", [False, True])
def test_the_builds_of_a_proof_in_long_trouble_grow_rare(begin, named):
    gate = begin(named=named)
    gate.is_down = lambda build: True
    lose_all_builds(gate)
    gate.goes_on(2 * RUN)
    fail_for_days(gate, 1)
    before = len(later_builds(gate))
    gate.goes_on(20 * RUN)
    assert 0 < len(later_builds(gate)) - before < 15
    gate.is_down = lambda build: False
    until_settled_by_the_hour(gate)


@pytest.mark.parametrize("offset", range(0, RUN // 2, 10))
def test_a_service_that_flaps_in_step_with_the_runs_does_not_hide_a_good_tree(begin, offset):
    """It fails the tree's builds just when it spares the controls that begin with them."""
    gate, period = begin(named=False), RUN // 2
    trouble_ends(gate)
    gate.is_down = lambda build: True
    lose_all_builds(gate)
    gate.until(lambda: sum(each.state == "failed" for each in gate.builds("+-B")) >= 2)
    gate.is_down = lambda build: (
        ((gate.age + offset) % period < 0.6 * period) == (build.purpose != "proof_control")
    )
    gate.until(lambda: any(each.state == "passed" for each in gate.builds("+B")), runs=10)
    gate.is_down = lambda build: False
    assert until_settled(gate, runs=20).confirmation == "overturned"


def test_once_controls_have_failed_no_result_times_the_next_build(begin):
    gate = begin(named=False)
    gate.is_down = lambda build: True
    lose_all_builds(gate)
    gate.goes_on(4 * RUN)
    before = len(later_builds(gate))
    gate.goes_on(10 * RUN)
    purposes = [each.purpose for each in later_builds(gate)[before:]]
    assert len(purposes) > 10 and all(one != other for one, other in pairwise(purposes))
    gate.is_down = lambda build: False
    until_settled(gate, runs=30)


def test_a_service_that_keeps_flapping_confirms_nothing(begin):
    """It fails every build of the tree, and every second control."""
    gate = begin(named=False)
    gate.is_down = lambda build: build in gate.builds("+-B")[::2]
    lose_all_builds(gate)
    gate.goes_on(60 * RUN)
    assert gate.change("B").confirmation == "pending"
    gate.is_down = lambda build: False
    assert until_settled(gate, runs=30).confirmation == "confirmed"


def test_a_suite_that_merely_flakes_does_not_keep_the_proof_from_ending(begin):
    gate = begin(named=False)
    gate.is_down = lambda build: build in gate.builds("+-B")[3::5]
    lose_all_builds(gate)
    assert until_settled(gate, runs=20).confirmation == "confirmed"


def test_a_tree_that_takes_its_workers_down_is_soon_tried_only_once_an_hour(gate):
    def take_them_down():
        for job in gate.workers.jobs:
            if gate.world.state.builds[job.run.build].purpose == "proof":
                gate.workers.restart(job.node)
        gate.settle()

    gate.each_tick = take_them_down
    lose_all_builds(gate)
    gate.goes_on(3000)
    assert DEADLY_FROM <= len(gate.builds("+B")) < DEADLY_FROM + 5
    gate.each_tick = lambda: None
    assert until_settled(gate, runs=40).confirmation == "confirmed"


def lose_all_builds(gate):
    for job in gate.workers.jobs:
        gate.workers.restart(job.node)
    gate.settle()


def edit_the_jobs(gate):
    gate.fail_over(jobs=(replace(gate.world.config.jobs[0], command="other"),))


def force_its_main_off(gate):
    del gate.origin.line[-2:]
    gate.poll()


def have_no_workers_for_a_day(gate):
    gate.has_workers(0)
    gate.wait(DAY)
    gate.has_workers(LARGE)


@pytest.mark.parametrize(
    ("upset", "why"),
    [
        (edit_the_jobs, JOBS_EDITED),
        (force_its_main_off, FORCED_OFF),
        (have_no_workers_for_a_day, OUT_OF_TIME),
    ],
)
def test_a_verdict_that_cannot_be_proved_does_not_stand(gate, upset, why):
    upset(gate)
    failed = until_settled(gate)
    assert (failed.confirmation, failed.lapsed, failed.overturned_by) == ("overturned", why, ())
    assert returned(gate).inherited.passes == 7
    gate.finish()
    assert (returned(gate).state, returned(gate).confirmation) == ("failed", "confirmed")


@pytest.mark.parametrize("is_good", [False, True])
def test_failovers_and_archiving_at_every_step_change_nothing(gate, is_good):
    if is_good:
        trouble_ends(gate)
    gate.each_tick = lambda: gate.age % 6 or (gate.archives(), gate.fail_over())
    assert until_settled(gate).confirmation == ("overturned" if is_good else "confirmed")


def test_the_archive_takes_none_of_the_proofs_builds(gate):
    own = gate.builds("ZAB")
    gate.has_workers(0)
    gate.wait(13 * 3600)
    gate.archives()
    assert gate.builds("ZAB") == own
    gate.has_workers(LARGE)


def test_a_push_from_outside_does_not_end_the_proof(gate):
    gate.pushes_to_main("X")
    assert until_settled(gate).confirmation == "confirmed"


def test_a_full_pool_puts_the_proof_off_for_only_so_long(gate):
    lose_all_builds(gate)
    gate.has_workers(SHARDS)
    gate.approve(*(f"N{number}" for number in range(5)))
    gate.each_tick = lambda: gate.approve(f"M{gate.age}") if len(gate.world.state.queue) < 5 else None
    until_settled(gate, runs=OVERDUE_RUNS + 24)
    assert gate.world.state.queue
    gate.has_workers(LARGE)


@pytest.mark.parametrize("pull", [False, True])
def test_a_child_is_pending_with_its_parent_and_returns_with_it(begin, pull):
    gate = begin(child={"pull": pull})
    assert (gate.change("K").reason, gate.change("K").confirmation) == ("parent", "pending")
    trouble_ends(gate)
    gate.finish()
    assert returned(gate, "K").state == "merged" and "".join(gate.commits).endswith("CBK")


@pytest.mark.parametrize("pull", [False, True])
def test_it_also_follows_a_parent_that_its_author_has_approved_again(begin, pull):
    gate = begin(child={"pull": pull})
    trouble_ends(gate)
    gate.world.approve("B", "again")
    gate.finish()
    assert (gate.change("B").confirmation, gate.change("B").retried_as) == ("overturned", None)
    assert returned(gate, "K").state == "merged" and "".join(gate.commits).endswith("CBK")


@pytest.mark.parametrize("pull", [False, True])
def test_or_is_confirmed_with_it(begin, pull):
    gate = begin(child={"pull": pull})
    until_settled(gate)
    assert gate.change("K").confirmation == "confirmed"
    assert not gate.world.state.may_return(gate.change("K"))


def test_a_selective_job_keeps_its_diff_for_the_proof(begin):
    gate = begin(selective=True, selects_tests=True)
    lose_all_builds(gate)
    assert until_settled(gate).confirmation == "confirmed"
    assert {each.base for each in later_builds(gate)} == {
        gate.world.referee.builds[gate.change("B").build].base
    }
