"""Under every policy, a large pool fails a broken change soon, and a good one never."""

import pytest

from tests.stories.timed import HUNG_AT, LARGE, RUN, SHARDS, SMALL, TimedStory

DAY = 86_400


@pytest.fixture(params=["default", "confirm first", "runs all tests"])
def begin(request, policy):
    stories = []

    def begin_story(**settings):
        settings["confirm_first"] = request.param == "confirm first"
        settings["runs_all_tests"] = request.param == "runs all tests" and not settings.get("selective")
        stories.append(TimedStory(policy, **settings))
        return stories[-1]

    yield begin_story
    for story in stories:
        story.the_end()


@pytest.fixture
def gate(begin):
    return begin()


def queue_a_break(gate, **truth):
    gate.approve("A")
    gate.approve("B", **{"effect": "breaks"} | truth)
    gate.approve("C")


def wait_of(gate, name):
    return gate.change(name).ended_at - gate.change(name).approved_at


def is_failed_soon(gate, *, runs=4):
    gate.until(lambda: gate.change("B").state != "queued", runs=runs)
    gate.finish()
    assert (gate.change("B").confirmation, gate.change("C").state) == ("confirmed", "merged")


@pytest.mark.parametrize("named", [True, False])
@pytest.mark.parametrize("truth", [{}, {"only_with": "A"}, {"effect": "hangs"}], ids=str)
def test_a_broken_change_fails_no_later_than_in_a_smaller_pool(begin, named, truth):
    large, small = begin(named=named), begin(named=named, workers=SMALL)
    for gate in (large, small):
        queue_a_break(gate, **truth)
        gate.finish()
        gate.expect(merged="AC", failed="B")
    assert wait_of(large, "B") <= wait_of(small, "B")


# Good changes.


@pytest.mark.parametrize("named", [True, False])
@pytest.mark.parametrize("spells", [[(0, 60)], [(0, 160)], [(0, 500)], [(0, 60), (90, 260)]], ids=str)
def test_outages_at_any_time_fail_nobody(begin, named, spells):
    for offset in range(20, 140, 30):
        gate = begin(named=named)
        gate.has_outages(*((offset + start, offset + end) for start, end in spells))
        for name in "ABCD":
            gate.approve(name)
            gate.goes_on(24)
        gate.finish()
        gate.expect(merged="ABCD")


def test_a_change_that_passes_one_run_in_five_fails(gate):
    gate.is_lucky = lambda build: build.attempt % 5 == 0
    gate.approve("B", effect="breaks")
    gate.finish()
    gate.expect(failed="B")


def passes_only_later(gate):
    gate.is_lucky = lambda build: build.attempt >= 9 or gate.change("B").state == "merged"
    gate.approve("B", effect="breaks")


def test_a_change_whose_later_builds_all_pass_lands(gate):
    passes_only_later(gate)
    gate.finish()
    gate.expect(merged="B")


def test_a_long_silence_that_ends_in_a_pass_fails_nobody(gate):
    queue_a_break(gate, effect="is quiet")
    gate.finish()
    gate.expect(merged="ABC")


def fails_with_a_partner_that_has_yet_to_land(gate):
    gate.pause()
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A")
    gate.until_on_trial("B")


def test_a_change_lands_once_the_partner_that_it_fails_with_is_withdrawn(gate):
    fails_with_a_partner_that_has_yet_to_land(gate)
    builds = gate.trial_builds
    gate.withdraw("A")
    gate.resume()
    assert builds
    assert not any(each.live for each in builds)
    gate.finish()
    gate.expect(merged="B", withdrawn="A")


def test_a_change_lands_once_it_is_promoted_past_its_partner(gate):
    fails_with_a_partner_that_has_yet_to_land(gate)
    gate.promote("B")
    gate.resume()
    gate.until(lambda: gate.change("B").state == "merged")
    gate.finish()
    gate.expect(merged="B", failed="A")


def test_a_change_lands_once_a_push_from_outside_has_mended_it(gate):
    queue_a_break(gate)
    gate.until_on_trial("B")
    gate.pushes_to_main("X", repairs="B")
    gate.finish()
    gate.expect(merged="ABC")


def test_a_red_main_fails_nobody_and_ends_every_trial(gate):
    gate.pushes_to_main("X", effect="breaks")
    gate.approve(*"ABC")
    gate.until(lambda: gate.world.state.health == "red")
    gate.goes_on(3 * RUN)
    assert not [each for each in gate.trial_builds if each.kind == "chain"]
    gate.pushes_to_main("Y", repairs="X")
    gate.finish()
    gate.expect(merged="ABC")


# Upsets, none of which may leave a suspect waiting.


@pytest.mark.parametrize("effect", ["breaks", "hangs"])
def test_no_failover_puts_a_verdict_off(begin, effect):
    calm, rough = begin(), begin()
    for gate in (calm, rough):
        queue_a_break(gate, effect=effect)
        gate.until_on_trial("B")
    rough.each_tick = lambda: rough.age % 6 or (rough.archives(), rough.fail_over())
    for gate in (calm, rough):
        gate.until(lambda gate=gate: gate.change("B").state == "failed")
        gate.each_tick = lambda: None
        gate.finish()
    assert wait_of(rough, "B") == wait_of(calm, "B")


def lose_all_builds(gate):
    for job in gate.workers.jobs:
        gate.workers.restart(job.node)
    gate.settle()


def lose_the_pool_for_a_day(gate):
    gate.has_workers(0)
    gate.wait(DAY)
    gate.has_workers(LARGE)
    gate.goes_on(RUN / 5)
    lose_all_builds(gate)


def move_the_clock(gate, seconds):
    gate.world.clock_offset += seconds


UPSETS = {
    "a promotion": lambda gate: gate.promote("C"),
    "a push from outside": lambda gate: gate.pushes_to_main("X"),
    "lost builds": lose_all_builds,
    "a day without workers": lose_the_pool_for_a_day,
    "a pause": lambda gate: (gate.pause(), gate.goes_on(RUN), gate.resume()),
    "an outage": lambda gate: (gate.has_outages((gate.age, gate.age + 2 * RUN)), gate.goes_on(2 * RUN)),
    "a clock that goes back": lambda gate: move_the_clock(gate, -DAY),
    "a clock that jumps on": lambda gate: move_the_clock(gate, DAY),
}


@pytest.mark.parametrize("upset", UPSETS)
@pytest.mark.parametrize("after", [0, 50])
def test_a_verdict_follows_soon_after_any_upset(gate, upset, after):
    queue_a_break(gate)
    gate.until_on_trial("B")
    gate.goes_on(after)
    UPSETS[upset](gate)
    is_failed_soon(gate)


def test_a_clock_that_goes_back_does_not_multiply_a_trials_builds(gate):
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.until(lambda: any(each.state == "passed" for each in gate.builds("-B")))
    move_the_clock(gate, -DAY)
    first = gate.world.state.next_build
    for build in gate.world.state.live():
        gate.planner.cancel(build, "its workers are wanted elsewhere")
    is_failed_soon(gate)
    assert gate.world.state.next_build - first < 30


@pytest.mark.parametrize("effect", ["breaks", "hangs"])
def test_a_verdict_follows_a_red_spell_that_began_once_the_proof_was_complete(begin, effect):
    gate = begin(named=False)
    gate.pause()
    gate.is_slow = lambda build: build.change == gate.ids["A"]
    queue_a_break(gate, effect=effect)
    gate.until(lambda: gate.planner.is_proven(gate.tree("AB")))
    gate.is_down = lambda build: True
    lose_all_builds(gate)
    gate.until(lambda: gate.world.state.health == "red")
    assert not gate.planner.is_proven(gate.tree("AB"))
    gate.is_down = gate.is_slow = lambda build: False
    gate.resume()
    is_failed_soon(gate, runs=6)


def test_a_pool_of_forty_builds_stops_a_hang_within_a_run_and_one_limit_of_its_first_timeout(begin):
    queue_a_break(gate := begin(workers=40 * SHARDS), effect="hangs")
    gate.until_on_trial("B")
    began = gate.world.now
    is_failed_soon(gate)
    assert gate.change("B").ended_at - began < RUN + HUNG_AT + RUN / 4


def test_a_verdict_comes_though_the_pool_has_shrunk_a_little(gate):
    queue_a_break(gate)
    gate.until_on_trial("B")
    gate.has_workers(SMALL)
    gate.finish(runs=4)
    gate.expect(merged="AC", failed="B")


def test_a_trial_does_not_starve_a_pool_that_has_shrunk_to_one_build(gate):
    queue_a_break(gate)
    gate.until_on_trial("B")
    gate.has_workers(2)
    gate.finish()
    gate.expect(merged="AC", failed="B")


@pytest.mark.parametrize("workers", [SMALL, 4 * SHARDS, SHARDS])
def test_a_pool_that_shrinks_does_not_forget_that_its_tree_has_passed(gate, workers):
    passes_only_later(gate)
    gate.until(lambda: any(each.state == "passed" for each in gate.builds("ZB")))
    gate.has_workers(workers)
    gate.finish(runs=40)
    gate.expect(merged="B")


@pytest.mark.parametrize("workers", [SMALL, 4 * SHARDS, SHARDS])
@pytest.mark.parametrize("effect", ["breaks", "hangs"])
def test_a_trial_goes_on_in_a_pool_that_has_shrunk(gate, workers, effect):
    queue_a_break(gate, effect=effect)
    gate.until_on_trial("B")
    gate.has_workers(workers)
    is_failed_soon(gate, runs=60)


def test_a_suspect_is_failed_soon_once_the_pool_has_grown(begin):
    gate = begin(workers=LARGE)
    gate.has_workers(SMALL)
    queue_a_break(gate)
    gate.goes_on(1.2 * RUN)
    gate.has_workers(LARGE)
    is_failed_soon(gate)


def test_a_change_that_fails_another_test_each_time_gets_its_verdict(gate):
    gate.name_of = lambda build, test: f"{test}{build.id}"
    queue_a_break(gate)
    is_failed_soon(gate, runs=8)


def test_a_change_whose_first_failures_were_an_outage_gets_its_verdict(gate):
    gate.has_outages((0, 80))
    queue_a_break(gate)
    gate.until(lambda: gate.change("B").state == "failed", runs=6)
    gate.finish()
    assert gate.change("C").state == "merged"


def test_a_hang_that_always_loses_its_first_builds_gets_its_verdict(gate):
    queue_a_break(gate, effect="hangs")
    gate.until_on_trial("B")
    gate.goes_on(HUNG_AT - 10)
    lose_all_builds(gate)
    is_failed_soon(gate)


def test_many_suspects_get_their_verdicts_and_leave_most_of_the_pool_to_the_queue(gate):
    broken, held = "BCDEFGHIJKLMNOPQRSTU", []
    gate.approve(*broken, effect="breaks")
    gate.approve("A")
    gate.each_tick = lambda: held.append(sum(each.unfinished for each in gate.trial_builds))
    gate.finish(runs=2 * len(broken))
    gate.expect(merged="A", failed=broken)
    assert 0 < max(held) < LARGE / 2


# A job that tests only what changed.


def test_a_trial_keeps_the_base_on_which_the_change_breaks_a_landed_ones_test(begin):
    gate = begin(selective=True)
    queue_a_break(gate, only_with="A", tested_with="A")
    is_failed_soon(gate)


def test_a_break_that_shows_only_once_its_partner_has_landed(begin):
    gate = begin(selective=True)
    gate.approve("A")
    gate.goes_on(RUN - 20)
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.approve("C")
    is_failed_soon(gate, runs=6)


def test_a_break_of_a_withdrawn_changes_test_is_still_found(begin):
    gate = begin(selective=True)
    queue_a_break(gate, tested_with="A")
    gate.until_on_trial("B")
    gate.withdraw("A")
    gate.finish()
    gate.expect(merged="C", failed="B", withdrawn="A")
