"""What an author behind a suspect is told."""

import pytest

from tests.stories.story import Story
from tollgate.coordinator.status.backlog import backlog
from tollgate.coordinator.status.delays import slow_now
from tollgate.coordinator.status.describe import describe_change, describe_hold_up
from tollgate.coordinator.status.forecast import Forecast
from tollgate.core.progress.stalls import STALLED_AFTER_RUNS, seconds_without_progress


def behind_a_suspect():
    """B has passed without A, whose verdict needs another run."""
    story = Story("classic", workers=40)
    story.approve("Z")
    story.play()
    story.approve("A", "B")
    story.fails("ZA", test="test_a")
    story.wait(590)
    story.passes("ZB")
    story.passes("-A")
    return story, story.world.gate, Forecast(story.world.gate)


def test_it_is_told_of_the_suspect_and_of_the_builds_that_decide_it():
    story, gate, forecast = behind_a_suspect()
    told = describe_hold_up(gate, forecast, 1, story.world.now)
    assert (told.change, set(told.builds)) == (story.ids["A"], {run.build for run in story.workers.runs})
    assert f"build {told.builds[0]}" in told.summary and told.expected_at > story.world.now
    assert "More rounds may follow" in told.summary and "should end" not in told.summary
    assert describe_hold_up(gate, forecast, 0, story.world.now) is None


def test_it_is_not_expected_before_the_suspect():
    story, gate, forecast = behind_a_suspect()
    world = story.world
    suspect, behind = (
        describe_change(world.config, gate, forecast, story.change(n), world.now) for n in "AB"
    )
    assert behind.expected_at >= suspect.expected_at and behind.expected_by >= suspect.expected_by


def test_the_report_keeps_the_cause_that_each_stretch_of_a_wait_had():
    story, gate, forecast = behind_a_suspect()
    forecast.observe(story.world.now)
    story.wait(300)
    delays = {each.cause: each for each in slow_now(gate, forecast.hold_ups, None, story.world.now)}
    assert delays["suspects"].wait_seconds == pytest.approx(300)
    assert f"Change {story.ids['A']}" in delays["suspects"].summary


def test_a_wait_for_workers_is_still_one_when_the_pool_has_grown():
    story = Story("classic", workers=2)
    gate, forecast = story.world.gate, Forecast(story.world.gate)
    story.approve(*"ABCDEFGH")
    forecast.observe(story.world.now)
    story.wait(100)
    story.has_workers(400)
    forecast.observe(story.world.now)
    worst = slow_now(gate, forecast.hold_ups, None, story.world.now)[0]
    assert (worst.cause, worst.wait_seconds) == ("workers", pytest.approx(700))


def proving(story):
    """Approves a broken change in a pool of one build, and yields before each build of its proof ends."""
    story.approve("Z")
    story.wait(600)
    story.play()
    story.approve("A")
    while story.change("A").state == "queued":
        story.wait(600)
        yield
        run = story.workers.runs[0]
        if story.name(run.build) == "ZA":
            story.shard_ends(run, 0, "failed", "test_a")
        else:
            story.passes(run)


@pytest.mark.parametrize("policy", ["classic", "scouted"])
def test_a_proof_whose_results_keep_coming_is_no_stall(policy):
    story = Story(policy, workers=2)
    stalls = [story.world.gate.stall(story.world.now) for _ in proving(story)]
    assert len(stalls) > STALLED_AFTER_RUNS and not any(stalls)


def test_a_proof_whose_results_stop_is_a_stall():
    story = Story("classic", workers=2)
    rounds = proving(story)
    for _ in range(STALLED_AFTER_RUNS):
        next(rounds)
    later = story.world.now + STALLED_AFTER_RUNS * story.world.state.trend.run_seconds
    assert "has not ended" in story.world.gate.stall(later)


def test_so_is_one_that_never_ends(monkeypatch):
    monkeypatch.setattr("tollgate.core.progress.stalls.LONGEST_PROOF_RUNS", STALLED_AFTER_RUNS)
    story = Story("classic", workers=2)
    assert any(story.world.gate.stall(story.world.now) for _ in proving(story))


def test_a_pause_that_has_ended_is_no_stall():
    story = Story("classic")
    story.approve("A")
    story.wait(10)
    story.pause()
    story.wait(10_000)
    story.resume()
    story.wait(5)
    assert seconds_without_progress(story.world.state, story.world.now) == pytest.approx(15)
    assert story.world.gate.stall(story.world.now) is None


def test_a_pause_that_was_timed_by_a_wrong_clock_hides_no_stall():
    story = Story("classic")
    story.approve("A")
    story.pause()
    story.world.time += 86_400
    story.resume()
    story.world.time -= 86_400
    story.fail_over()
    story.wait(50)
    assert seconds_without_progress(story.world.state, story.world.now) == pytest.approx(50)


DAY = 86_400


@pytest.mark.parametrize(
    ("freezes", "thaw"),
    [
        ([(DAY, 2 * DAY)], 0),
        ([(1, DAY)], DAY),
        ([(0, DAY)], DAY),
        ([(DAY, 2 * DAY), (0, DAY), (9, 99), (5 * DAY, None)], 2 * DAY),
        ([(0, DAY), (DAY, None)], None),
    ],
)
def test_no_verdict_is_expected_inside_a_freeze(freezes, thaw):
    story, gate, forecast = behind_a_suspect()
    now = story.world.now
    for start, until in freezes:
        gate.requests.pause(now, "freeze", "ann", now + start, until and now + until)
    view = describe_change(story.world.config, gate, forecast, story.change("B"), now)
    if thaw is None:
        assert view.expected_by is None
    else:
        assert now + thaw <= view.expected_from < view.expected_by < now + thaw + DAY / 10
    assert bool(backlog(gate, forecast, now).clears_at) == (thaw == 0)

    gate.requests.promote(now, story.change("A"), urgent=True)
    assert describe_change(story.world.config, gate, forecast, story.change("A"), now).expected_by < now + DAY
