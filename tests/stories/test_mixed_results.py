"""A tree that both passes and fails is judged by all of its results."""

import pytest

from tests.stories.story import Story
from tests.stories.timed import HUNG_AT, LARGE, RUN, SHARDS, TimedStory
from tollgate.core.health.main_watch import likely_fix
from tollgate.core.policy import Idle


def is_of_b(gate: TimedStory, build) -> bool:
    return build.kind != "main" and build.change == gate.ids["B"]


@pytest.mark.parametrize("flakes", [[0], [2, 3, 4]])
def test_an_outage_that_fails_every_early_build_and_later_flakes_do_not_fail_a_good_change(policy, flakes):
    gate = TimedStory(policy, named=False)
    gate.approve("B")
    # Only B needs the service so early in a run.
    gate.is_down = lambda build: is_of_b(gate, build)
    gate.until(lambda: any(each.state == "passed" for each in gate.builds("-B")))
    ended = max(each.id for each in gate.builds("ZB") if not each.live)

    def flakes_now(build) -> bool:
        later = [each for each in gate.builds("ZB") if each.id > ended and each.kind == "chain"]
        return build in later and later.index(build) in flakes

    gate.is_down = flakes_now
    gate.finish(runs=8)
    gate.expect(merged="B")
    gate.the_end()


def test_a_whole_pass_reopens_even_a_complete_proof():
    gate = TimedStory(Idle, workers=8 * SHARDS)
    gate.approve("B", effect="breaks")
    gate.accuses("B")
    gate.until(lambda: gate.planner.is_proven(gate.tree("B")))
    lucky = gate.starts("B")
    gate.passes(gate.workers.history[lucky.id][-1])
    assert not gate.planner.is_proven(gate.tree("B"))


def fails_five_times_and_is_overtaken(gate: TimedStory) -> int:
    gate.approve("B", effect="breaks")
    gate.until(lambda: sum(each.state == "failed" for each in gate.builds("ZB")) >= 5)
    gate.approve("P")
    gate.promote("P")
    first_anew = gate.world.state.next_build
    gate.withdraw("P")
    return first_anew


@pytest.mark.parametrize("workers", [SHARDS, 8 * SHARDS, LARGE])
def test_a_trees_failures_outlast_a_promotion_that_comes_and_goes(policy, workers):
    gate = TimedStory(policy, workers=workers)
    first_anew = fails_five_times_and_is_overtaken(gate)
    gate.is_lucky = lambda build: build in [b for b in gate.builds("ZB") if b.id >= first_anew][:2]
    gate.finish(runs=40)
    gate.expect(failed="B", withdrawn="P")
    gate.the_end()


def test_a_good_tree_makes_up_for_such_failures_side_by_side(policy):
    gate = TimedStory(policy, workers=10 * SHARDS)
    fails_five_times_and_is_overtaken(gate)
    gate.is_lucky, began = lambda build: True, gate.age
    gate.until(lambda: gate.change("B").state == "merged")
    assert sum(each.state == "passed" for each in gate.builds("ZB")) >= 10 and gate.age - began < 3 * RUN


def test_a_flake_ahead_does_not_forgive_the_failures_of_a_change_whose_job_names_no_tests():
    gate = Story(Idle)
    gate.approve(*"GABCDE")
    state, planner = gate.world.state, gate.planner
    trees = [state.root]
    for name in "GABCDE":
        trees.append(planner.extend(trees[-1], gate.change(name)))
    for tree in (*trees[1:], *[trees[2]] * 3, trees[1]):
        planner.start(tree, "chain", 0, "the story says so")
    gate.settle()
    gate.fails("G", "GA", "GAB", "GABC", "GABCD", "GABCDE", "GA", "GA")
    gate.passes("G", "GA")
    assert gate.builds("GA")[0].excused and not state.passed(trees[2])


def test_a_slow_pass_raises_a_hangs_limit_once_however_many_timeouts_it_excuses(monkeypatch):
    gate, factors = TimedStory(workers=8 * SHARDS), {}
    scheduler = gate.world.leader.scheduler

    def dispatch(effect, ticket, usual=scheduler.dispatch):
        factors[effect.build] = effect.patience
        usual(effect, ticket)

    monkeypatch.setattr(scheduler, "dispatch", dispatch)
    gate.approve("B", effect="hangs")
    gate.until(
        lambda: sum(each.reason == "timeout" for each in gate.builds("ZB")) > 1 and "-B" in gate.running
    )
    control = gate.run("-B")
    for job in [each for each in gate.workers.jobs if each.run is control]:
        gate.world.end(job, "passed", silence=HUNG_AT)
    gate.goes_on(2 * HUNG_AT)
    assert {factors[each.id] for each in gate.builds("ZB")} == {1, 4}


def test_a_pass_from_before_an_outage_is_not_shown_as_the_fix_of_a_red_main():
    gate = TimedStory(confirm_first=True)
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.until(lambda: any(each.state == "passed" and each.kind == "chain" for each in gate.builds("ZC")))
    gate.is_down = lambda build: True
    gate.until(lambda: gate.paused)
    for _ in range(RUN):
        gate.tick()
        assert likely_fix(gate.world.state) is None


def test_a_change_that_passed_before_main_turned_red_is_shown_as_the_fix_once_it_passes_again():
    gate = TimedStory(confirm_first=True)
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.until(lambda: any(each.state == "passed" and each.kind == "chain" for each in gate.builds("ZC")))
    gate.is_down = lambda build: build.kind == "main" or build.change != gate.ids["C"]
    gate.until(lambda: likely_fix(gate.world.state) is gate.change("C"), runs=4)


def test_the_chain_above_an_outvoted_tree_is_searched_once_for_each_new_pass(monkeypatch):
    gate = TimedStory(Idle)
    gate.approve(*"ABC")
    gate.is_down = lambda build: is_of_b(gate, build)
    failed = [gate.starts("AB") for _ in range(3)]
    gate.until(lambda: not any(each.live for each in failed))
    state, tree, walks = gate.world.state, gate.tree("AB"), []
    subtree = type(state).subtree
    monkeypatch.setattr(type(state), "subtree", lambda self, top: walks.append(top) or subtree(self, top))
    assert {state.passes_lacking(tree) for _ in range(10)} == {6}
    assert len(walks) <= 1
    on_top = gate.starts("ABC")
    gate.until(lambda: not on_top.live)
    assert state.passes_lacking(tree) == 5
    gate.withdraw("C")
    assert state.passes_lacking(tree) == 6
