"""A call that hung during an outage stays hung, and main's builds have far longer limits than a change's."""

import pytest

from tests.stories.timed import HUNG_AT, RUN, SHARDS, TimedStory
from tollgate.core.health.main_watch import FRESH_TEST
from tollgate.core.model import Build
from tollgate.core.records import Planned
from tollgate.lab.sim.workers import Job


class HangingStory(TimedStory):
    """Jobs that begin in the outage hang. Once `main_is_patient`, no limit stops those of main."""

    outage = range(0)
    main_is_patient = False

    def _go_on(self, job: Job, build: Build, age: float) -> None:
        if build.id not in self.outage:
            super()._go_on(job, build, age)
        elif age >= HUNG_AT and not (self.main_is_patient and build.kind == "main"):
            self.world.end(job, "timeout", silence=age)


def after_an_outage(policy: str, builds: int, *, is_red: bool) -> HangingStory:
    gate = HangingStory(policy, workers=builds * SHARDS)
    gate.outage = range(1_000_000)
    gate.approve("A")
    gate.until(lambda: gate.paused if is_red else gate.world.state.main_trouble.failing, runs=40)
    gate.main_is_patient = True
    gate.goes_on(4 * HUNG_AT)
    gate.outage = range(gate.world.state.next_build)
    return gate


@pytest.mark.parametrize("builds", [9, 100])
@pytest.mark.parametrize("is_red", [False, True])
def test_a_good_change_does_not_wait_for_controls_that_an_outage_left_hanging(policy, builds, is_red):
    gate = after_an_outage(policy, builds, is_red=is_red)
    gate.until(lambda: gate.change("A").state == "merged", runs=2 * HUNG_AT / RUN + 6)


class LimitedStory(HangingStory):
    """Each job that hangs is stopped at the limit of its own order."""

    def _go_on(self, job: Job, build: Build, age: float) -> None:
        if build.id not in self.outage or age >= HUNG_AT * job.order.patience:
            super()._go_on(job, build, age)


def in_an_outage() -> LimitedStory:
    gate = LimitedStory("classic", workers=SHARDS)
    gate.outage = range(1_000_000)
    gate.approve("A")
    gate.until(lambda: gate.world.state.main_trouble.failing)
    return gate


def test_nor_does_it_wait_in_a_pool_of_one_build():
    gate = in_an_outage()
    gate.goes_on(4 * HUNG_AT)
    gate.outage = range(gate.world.state.next_build)
    gate.until(lambda: gate.change("A").state == "merged", runs=HUNG_AT / RUN + 4)


def test_main_still_gets_ever_longer_limits_between_the_usual_ones():
    gate, limits = in_an_outage(), {}
    gate.each_tick = lambda: limits.update({job.run.build: job.order.patience for job in gate.workers.jobs})
    gate.until(lambda: 64 in limits.values(), runs=100 * HUNG_AT / RUN)
    assert [each for each in limits.values() if each > 4] == [16, 64]
    assert gate.paused and [*limits.values()].count(1) >= 20


@pytest.mark.parametrize("builds", range(4, 9))
def test_fresh_tests_leave_room_for_a_fix(builds):
    gate = after_an_outage("classic", builds, is_red=True)
    gate.outage = range(1_000_000)
    for _ in range(12):
        gate.goes_on(HUNG_AT)
        if any(each.why == FRESH_TEST for each in gate.world.state.live()):
            assert gate.planner.room > 0


def test_a_fresh_test_may_take_as_long_as_a_pass_has():
    gate = after_an_outage("classic", 9, is_red=False)
    gate.outage = range(1_000_000)
    gate.world.state.trend.recent_runs.append(100 * HUNG_AT)
    planned = len(gate.records(Planned))
    gate.goes_on(20 * HUNG_AT)
    assert FRESH_TEST not in [each.why for each in gate.records(Planned)[planned:]]
