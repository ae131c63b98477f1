"""What counts as a flake, and as useful time. Stories supply the builds."""

import math
from collections import Counter

import pytest

from tests.coordinator.test_catalog import EmptyStore
from tests.policy.traffic import Play, changes
from tests.stories.story import Story
from tests.stories.timed import LARGE, SMALL, TimedStory
from tollgate.base.config import Job
from tollgate.coordinator.history.indexer import Indexer
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.status.delays import slow_now
from tollgate.coordinator.status.progress import HoldUps
from tollgate.core.model import Symptom
from tollgate.lab.sim import replay


@pytest.fixture
def history(tmp_path):
    indexers = []

    def of(gate):
        indexers.append(Indexer(gate.world.config, tmp_path, EmptyStore(), gate.world.state))
        return HistoryQueries(indexers[-1])

    yield of
    for indexer in indexers:
        indexer.catalog.close()


async def test_a_flake_costs_the_builds_on_top_and_the_second_try(history):
    gate = Story("classic")
    gate.approve(*"ABC")
    gate.wait(100)
    gate.fails("A", test="test_clock")
    gate.play()
    gate.expect(merged="ABC")
    (flake,) = (await history(gate).flakes(10)).flakes
    assert (flake.test, flake.failures, flake.since_change) == ("test_clock", 1, gate.ids["A"])
    assert (flake.proven, flake.same_tree_passed) == (True, 1)
    assert (flake.wasted_runs, flake.worker_seconds, flake.wait_seconds) == (3, 3 * 2 * 100, 3 * 100)


def fail_by_flakes() -> Story:
    """A fails after 100 and 300 seconds, and six times at its verdict, after 600. B and C stay queued."""
    gate = Story("classic", confirm_first=True)
    gate.approve(*"ABC")
    for seconds in (100, 200):
        gate.wait(seconds)
        gate.fails("A", test="test_clock")
    gate.wait(300)
    gate.passes("-A")
    gate.fails("A", test="test_clock")
    while gate.change("A").state == "queued":
        gate.passes(*(name for name in gate.running if name == "-A"))
        gate.fails(*(name for name in gate.running if name == "A"), test="test_clock")
    gate.wait(100)
    gate.expect(failed="A", queued="BC")
    return gate


async def test_flakes_that_fail_a_good_change_are_listed_once_its_retry_passes(history):
    gate = fail_by_flakes()
    unlucky = gate.ids["A"]
    gate.withdraw("B")
    gate.withdraw("C")
    assert (await history(gate).flakes(10)).flakes == []
    gate.approve("A")
    gate.play()
    assert gate.change("A").state == "merged"
    (flake,) = (await history(gate).flakes(10)).flakes
    assert (flake.test, flake.failures, flake.since_change) == ("test_clock", 8, unlucky)
    assert (flake.proven, flake.same_tree_passed) == (True, 8)
    assert (flake.wasted_runs, flake.worker_seconds) == (10, 2 * (3 * 100 + 200))
    assert flake.wait_seconds == 700 + 2 * 100


@pytest.mark.parametrize("workers", [SMALL, LARGE])
async def test_the_failures_that_prove_a_pending_verdict_are_no_flakes(history, workers):
    gate = TimedStory("scouted", workers=workers)
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.finish()
    assert gate.change("B").failed_early and (await history(gate).flakes(10)).flakes == []


async def test_a_test_that_flakes_in_a_changes_controls_is_listed(history):
    gate, controls = Story("classic", workers=2), 0
    gate.approve("Z")
    gate.play()
    gate.approve("A")
    while gate.change("A").state == "queued":
        gate.wait(100)
        run = gate.workers.runs[0]
        if gate.name(run.build) == "ZA":
            gate.shard_ends(run, 0, "failed", "test_broken")
        elif (controls := controls + 1) == 2:
            gate.shard_ends(run, 0, "failed", "test_clock")
        else:
            gate.passes(run)
    (flake,) = (await history(gate).flakes(10)).flakes
    assert (flake.test, flake.proven, flake.failures, flake.wasted_runs) == ("test_clock", True, 1, 1)
    assert flake.wait_seconds >= 100


async def test_a_retry_that_merges_on_a_newer_main_shows_no_flake(history):
    gate = fail_by_flakes()
    gate.play()
    gate.approve("A")
    gate.play()
    assert gate.commits == ["B", "C", "A"]
    assert (await history(gate).flakes(10)).flakes == []


async def test_a_pass_under_other_jobs_proves_no_flake(history):
    gate = Story("classic")
    gate.approve("A")
    gate.fails("A", test="test_clock")
    gate.fail_over(jobs=(Job(command="test, but for the clock", shards=2),))
    gate.play()
    gate.expect(merged="A")
    assert not any(flake.proven for flake in (await history(gate).flakes(10)).flakes)


async def test_an_outage_that_strikes_three_builds_is_no_flake(history):
    gate = Story("wide")
    gate.approve(*"ABC")
    gate.fails("ABC", "AB", "A", test="test_database")
    gate.play()
    assert (await history(gate).flakes(10)).flakes == []


def outage(gate: Story, names: str, rounds: int) -> None:
    """Changes arrive during it, one a round. Every build fails, but for those that hold only the docs, D."""
    for name in names.ljust(rounds):
        gate.approve(*name.strip())
        gate.wait(100)
        for run in list(gate.workers.runs):
            if run in gate.workers.runs and gate.name(run.build).lstrip("-") == "D":
                gate.passes(run)
            elif run in gate.workers.runs:
                gate.shard_ends(run, 0, "failed", "test_database")
    gate.play()


@pytest.mark.parametrize("policy", ["classic", "wide", "scouted"])
@pytest.mark.parametrize(("names", "rounds"), [("A", 2), ("AB", 2), ("DAB", 3), ("ABC", 4)])
async def test_short_outages_are_no_flakes(history, policy, names, rounds):
    gate = Story(policy)
    outage(gate, names, rounds)
    outage(gate, "XY", 2)
    gate.expect(merged=names + "XY")
    assert (await history(gate).flakes(10)).flakes == []


async def test_a_test_that_an_outage_failed_only_once_is_no_flake_if_that_build_failed_others(history):
    gate = Story("wide")
    gate.approve(*"AB")
    gate.world.gate.symptom_seen(gate.world.now, gate.run("AB").build, Symptom(0, 5, "test_of_b"))
    gate.fails("AB", "A", test="test_database")
    gate.play()
    assert (await history(gate).flakes(10)).flakes == []


async def test_a_test_that_fails_every_other_build_of_a_burst_is_a_flake(history):
    gate = Story("wide")
    gate.approve(*"ABCDEF")
    gate.passes("AB", "ABCD", "ABCDEF")
    gate.fails("ABCDE", "ABC", "A", test="test_clock")
    gate.play()
    (flake,) = (await history(gate).flakes(10)).flakes
    assert (flake.test, flake.failures) == ("test_clock", 3)


async def test_a_busy_queue_lists_each_flaky_test_though_few_of_its_passes_land(tmp_path, monkeypatch):
    monkeypatch.setattr(replay, "RECORDS_BETWEEN_ARCHIVES", math.inf)
    play = Play(changes(400, 150), flake_rate=0.05, flaky_tests=5, run_spread=0.1)
    play.to_the_end()
    indexer = Indexer(play.sim.config, tmp_path, EmptyStore(), play.state)
    listed = {flake.test for flake in (await HistoryQueries(indexer).flakes(10)).flakes}
    indexer.catalog.close()
    failed = Counter(build.failure.test for build in play.builds if build.failure)
    assert listed >= {test for test, count in failed.items() if count > 3} > set()


@pytest.mark.parametrize("workers", [8, 32, 400])
@pytest.mark.parametrize("seed", range(8))
async def test_a_test_that_fails_half_the_time_is_listed(tmp_path, monkeypatch, workers, seed):
    monkeypatch.setattr(replay, "RECORDS_BETWEEN_ARCHIVES", math.inf)
    # Two builds at a time carry so many changes that 24 may give only a few failures, as two outages would.
    count = 48 if workers == 8 else 24
    play = Play(changes(count, 4), seed=seed, workers=workers, flake_rate=0.5, flaky_tests=1)
    play.to_the_end()
    indexer = Indexer(play.sim.config, tmp_path, EmptyStore(), play.state)
    listed = (await HistoryQueries(indexer).flakes(10)).flakes
    indexer.catalog.close()
    assert len(listed) == 1


async def test_a_failure_that_a_later_pass_carried_is_only_a_guess(history):
    gate = Story("wide")
    gate.approve(*"ABC")
    gate.fails("A", test="test_clock")
    gate.passes("AB", "ABC")
    gate.play()
    (flake,) = (await history(gate).flakes(10)).flakes
    assert (flake.test, flake.proven, flake.same_tree_passed) == ("test_clock", False, 0)


@pytest.mark.parametrize("policy", ["classic", "wide", "scouted"])
async def test_broken_changes_pairs_and_a_red_main_are_not_flakes(history, policy):
    gate = Story(policy)
    gate.approve("A", effect="breaks")
    gate.approve(*"BC")
    gate.approve("D", effect="breaks", only_with="C")
    gate.approve("E")
    gate.play()
    gate.pushes_to_main("R", effect="breaks")
    gate.approve(*"FG")
    gate.play(rounds=4)
    gate.pushes_to_main("S", repairs="R")
    gate.play()
    gate.expect(merged="BCEFG", failed="AD")
    assert (await history(gate).flakes(10)).flakes == []


@pytest.mark.parametrize("policy", ["wide", "scouted"])
async def test_a_pair_is_no_flake_though_one_is_undone_and_the_other_then_merges(history, policy):
    gate = Story(policy)
    gate.pushes_to_main("L", effect="breaks", only_with="R")
    gate.approve("R")
    gate.play()
    gate.expect(failed="R")
    gate.pushes_to_main("U", repairs="L")
    gate.approve("R")
    gate.play()
    gate.expect(merged="R")
    assert (await history(gate).flakes(10)).flakes == []


async def test_a_test_that_failed_and_passed_within_one_build_is_a_flake_that_cost_no_run(history):
    gate = Story()
    gate.approve("A")
    gate.world.gate.symptom_seen(gate.world.now, gate.run("A").build, Symptom(0, 5, "test_retried"))
    gate.play()
    (flake,) = (await history(gate).flakes(10)).flakes
    assert flake.proven
    assert (flake.test, flake.same_tree_passed, flake.wasted_runs, flake.wait_seconds) == (
        "test_retried",
        1,
        0,
        0,
    )


async def test_scouts_and_hung_builds_are_not_useful_time(history):
    gate = Story()
    gate.approve("A")
    gate.planner.start(gate.planner.extend(gate.world.state.root, gate.change("A")), "scout", 1, "a look")
    gate.settle()
    gate.wait(100)
    gate.passes(gate.workers.runs[1])
    gate.wait(200)
    gate.hangs("A")
    gate.wait(50)
    delays = {
        each.cause: each.wait_seconds
        for each in slow_now(gate.world.gate, HoldUps(gate.world.gate), None, gate.world.now)
    }
    assert (next(iter(delays)), delays["hangs"], sum(delays.values())) == ("hangs", 300, 350)
    gate.passes(*gate.workers.runs)
    gate.passes("A")
    gate.expect(merged="A")

    work = (await history(gate).report(gate.world.now, 1, 10, [])).projects[0].worker_seconds
    assert (work.scouts, work.hung, work.useful, work.total) == (200, 600, 100, 900)
    periods = gate.world.state.trend.periods
    assert [sum(each.scout_seconds for each in periods), sum(each.wasted_seconds for each in periods)] == [
        200,
        600,
    ]


async def test_the_report_lays_the_wait_of_ended_changes_at_a_pause_that_has_ended(history):
    gate = Story()
    gate.pause()
    gate.wait(1000)
    gate.approve("A")
    gate.wait(300)
    gate.resume()
    gate.wait(100)
    gate.passes("A")
    gate.approve("B")
    gate.wait(200)
    gate.passes("AB")
    gate.expect(merged="AB")
    report = await history(gate).report(gate.world.now, 1, 10, [], gate.world.state.past_pauses)
    assert report.paused_share == 300 / (400 + 200)
