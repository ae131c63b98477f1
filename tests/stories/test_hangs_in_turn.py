"""In a pool that must run a hang's builds in turn, three free the queue, and six confirm the verdict."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.stories.timed import SHARDS, TimedStory
from tollgate.core.model import Build


def timeouts_to_fail(gate: TimedStory) -> int:
    gate.approve("B", effect="hangs")
    gate.until(lambda: gate.change("B").state == "failed", runs=60)
    builds = gate.world.state.builds_of(gate.change("B"))
    timeouts = sum((each.kind, each.reason) == ("chain", "timeout") for each in builds)
    gate.finish()
    gate.the_end()
    return timeouts


@pytest.mark.parametrize("builds", [1, 2])
def test_a_change_that_always_hangs_costs_six_timeouts(policy, builds):
    assert timeouts_to_fail(TimedStory(policy, workers=builds * SHARDS)) in (6, 7)


def test_three_timeouts_give_a_pending_verdict_if_a_change_waits(policy):
    gate = TimedStory(policy, workers=SHARDS)

    def timeouts() -> int:
        builds = gate.world.state.builds_of(gate.change("B"))
        return sum(each.reason == "timeout" and each.job_kind == "chain" for each in builds)

    gate.approve("B", effect="hangs")
    gate.approve("C")
    gate.until(lambda: gate.change("B").state == "failed", runs=60)
    assert (timeouts(), gate.change("B").confirmation) == (3, "pending")
    gate.until(lambda: gate.change("B").confirmation == "confirmed", runs=60)
    assert timeouts() >= 6
    gate.finish()
    gate.the_end()


def test_it_takes_six_if_a_good_tree_has_just_hung():
    gate = TimedStory(workers=SHARDS)
    gate.approve("U")
    gate.hangs(gate.running[0])
    gate.finish()
    assert timeouts_to_fail(gate) >= 6


def test_a_control_that_fails_too_calls_for_more():
    gate = TimedStory(workers=SHARDS)
    gate.name_of = lambda build, test: None
    gate.is_down = lambda build: build in gate.builds("-B")[1:2]
    assert timeouts_to_fail(gate) > 6


def test_timeouts_that_can_only_be_had_on_one_of_several_machines_still_take_six():
    gate = TimedStory(workers=SHARDS)
    seat = Build.seat
    with patch.object(Build, "seat", lambda build, shard: replace(seat(build, shard), machine="m0")):
        gate.approve("B", effect="hangs")
        gate.until(lambda: gate.change("B").state == "failed", runs=60)
    assert sum(each.reason == "timeout" for each in gate.builds("ZB")) == 6


def test_a_good_change_that_hangs_five_times_in_a_row_is_not_failed(policy):
    gate = TimedStory(policy, workers=SHARDS)
    gate.is_lucky = lambda build: build.attempt > 5
    gate.approve("B", effect="hangs")
    gate.finish(runs=60)
    gate.expect(merged="B")


@pytest.mark.parametrize("builds", [1, 2, 4])
def test_its_pull_request_still_lands_with_nobody_having_acted(policy, builds):
    gate = TimedStory(policy, workers=builds * SHARDS)
    gate.is_lucky = lambda build: build.attempt > 4 or build.change != gate.ids["B"]
    gate.approve("B", effect="hangs", pull=True)
    gate.until(lambda: gate.commits == ["Z", "B"], runs=100)
