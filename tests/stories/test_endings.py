"""The first change gets its verdict in a bounded number of runs, and a lucky pass does not land it."""

import pytest

from tests.stories.story import Story
from tests.stories.timed import HUNG_AT, LARGE, SHARDS, TimedStory
from tollgate.core.losses.lost_builds import proven_machines
from tollgate.core.model import Symptom


class Noisy(TimedStory):
    # What every build shows early on, though it may pass: a test's name, or None for a silence.
    shows = ()
    hangs_too = False

    def _go_on(self, job, build, age):
        if self.shows and age >= 6 and not job.held.symptoms:
            self.workers.show(job, tuple(Symptom(job.shard, age, each) for each in self.shows))
        if not (self.hangs_too and build.attempt % 2 and job.shard and self.world.culprit(job.run)):
            super()._go_on(job, build, age)
        elif age >= HUNG_AT:
            self.world.end(job, "timeout", silence=age)


TROUBLES = {
    "a tolerated test on main": ("breaks", {"shows": ("quarantined",)}),
    "quiet controls": ("hangs", {"shows": (None,)}),
    "many tests in a random order": ("breaks", {"name_of": lambda build, test: f"test {build.id * 7 % 5}"}),
    "fails or hangs": ("breaks", {"hangs_too": True}),
}


@pytest.mark.parametrize(("workers", "runs"), [(SHARDS, 22), (8 * SHARDS, 8), (LARGE, 6)])
@pytest.mark.parametrize("trouble", TROUBLES)
def test_a_broken_change_ends_whatever_its_job_prints(policy, trouble, workers, runs):
    gate, (effect, traits) = Noisy(policy, workers=workers, runs_named_tests=True), TROUBLES[trouble]
    vars(gate).update(traits)
    gate.approve("B", effect=effect)
    gate.until(lambda: gate.change("B").state == "failed", runs=runs)
    gate.finish()
    gate.the_end()


def test_a_veto_of_the_short_rule_is_followed_by_the_full_proof(policy):
    gate = TimedStory(policy)
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.until(
        lambda: any(each.state == "passed" for each in gate.builds("-B")) or len(gate.builds("-B")) > 4
    )
    gate.shard_ends(gate.workers.history[gate.builds("-B")[-1].id][-1], 1, "failed", "B")
    gate.finish(runs=8)
    assert not gate.verdict("B").is_pending
    gate.the_end()


def test_timeouts_on_one_machine_count_once_retries_have_found_no_other(begin):
    gate = begin(workers=2, machines=2)
    gate.approve("A")
    while gate.change("A").state == "queued":
        assert len(gate.builds("A")) <= 8
        if gate.running == ["-A"]:
            gate.passes("-A")
        else:
            run = gate.run("A")
            gate.shard_ends(run, [seat.machine for seat in run.seats].index("m0"), "timeout")
    assert gate.change("A").reason == "timeout"


@pytest.mark.parametrize("workers", [SHARDS, 8 * SHARDS, LARGE])
@pytest.mark.parametrize("effect", ["breaks", "hangs"])
def test_one_pass_does_not_land_a_tree_that_has_failed_again_and_again(policy, workers, effect):
    gate = TimedStory(policy, workers=workers)
    gate.approve("B", effect=effect)
    tries = gate.world.state.chain_builds
    gate.is_lucky = lambda build: build in tries(gate.world.state.candidates[build.candidate])[2:3]
    gate.finish(runs=40)
    gate.expect(failed="B")
    gate.the_end()


@pytest.mark.parametrize("workers", [SHARDS, 8 * SHARDS])
@pytest.mark.parametrize("effect", ["breaks", "hangs"])
def test_a_good_change_survives_four_unlucky_runs_and_lands_on_as_many_passes(policy, workers, effect):
    gate = TimedStory(policy, workers=workers)
    gate.is_lucky = lambda build: build.attempt > 4
    gate.approve("B", effect=effect)
    gate.finish(runs=40)
    gate.expect(merged="B")
    states = [each.state for each in gate.builds("ZB")]
    assert states.count("passed") >= states.count("failed") > 1
    gate.the_end()


def test_a_quick_shard_that_passes_does_not_show_that_a_machine_is_sound(begin):
    gate = begin(workers=4, machines=2)
    gate.approve("A")
    for _ in range(30):
        gate.wait(30)
        for run in list(gate.workers.runs):
            gate.shard_ends(run, 0, "passed")
            if run in gate.workers.runs:
                gate.aborts(run)
    gate.expect(queued="A")
    gate.play()
    gate.expect(merged="A")


@pytest.mark.parametrize("workers", [8, LARGE])
def test_the_state_does_not_grow_while_main_is_red(begin, workers):
    gate = begin(workers=workers)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("A")
    for _ in range(300):
        gate.play(rounds=1)
        gate.world.archive_ended(1000)
    assert len(gate.world.state.builds) < 60
    gate.pushes_to_main("Y", repairs="X")
    gate.play()


@pytest.mark.parametrize("workers", [8 * SHARDS, LARGE])
@pytest.mark.parametrize(("effect", "term_seconds"), [("breaks", 10), ("hangs", 30)])
def test_any_policy_gets_its_verdict_though_leaders_keep_changing(policy, workers, effect, term_seconds):
    gate = TimedStory(policy, workers=workers)
    gate.approve("A")
    gate.approve("B", effect=effect)
    gate.approve("C")
    gate.each_tick = lambda: gate.age % term_seconds or (gate.archives(), gate.fail_over())
    gate.finish()
    gate.expect(merged="AC", failed="B")
    gate.the_end()


def test_a_change_that_always_hangs_ends_within_six_hangs_in_a_pool_of_one_build(begin):
    gate, hangs = begin(workers=2, machines=2), 0
    gate.approve("A")
    while gate.change("A").state == "queued":
        if gate.running == ["-A"]:
            gate.passes("-A")
        else:
            gate.shard_ends(gate.run("A"), 0, "timeout")
            hangs += 1
    assert hangs <= 6


def test_a_machine_that_has_aborted_a_build_is_proven_only_by_a_whole_pass():
    gate = Story(machines=1)
    gate.approve("A")
    gate.aborts(first := gate.run("A"))
    state, later = gate.world.state, gate.run("A")
    aborted = [state.builds[first.build]]
    gate.shard_ends(later, 0, "passed")
    assert not proven_machines(state, aborted)
    gate.pause()
    gate.shard_ends(later, 1, "passed")
    assert proven_machines(state, aborted) == {aborted[0].aborted_on}
