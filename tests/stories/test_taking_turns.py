"""A pool that is one machine, whose jobs each need all of it."""

import pytest

from tests.stories.timed import LARGE, RUN, SMALL, TimedStory
from tollgate.core.model import Build
from tollgate.lab.sim.workers import Job


class OneAtATime(TimedStory):
    """Builds get the machine in the order in which they started."""

    def __init__(self, workers: int) -> None:
        self._waiting = set[Job]()
        super().__init__("scouted", workers=workers, machines=1)

    def _go_on(self, job: Job, build: Build, age: float) -> None:
        waits = any(each.running and each.run.build < build.id for each in self.workers.jobs)
        if waits != (job in self._waiting):
            self._waiting ^= {job}
            self.world.gate.shard_prepares(self.world.now, build.id, job.shard, preparing=waits)
        if waits:
            job.began_at = self.world.time
        else:
            super()._go_on(job, build, age)


def runs_until_a_verdict(workers):
    gate = OneAtATime(workers)
    gate.approve("B", effect="breaks")
    gate.until(lambda: gate.change("B").state == "failed", runs=100)
    return gate.age / RUN


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ladder's builds take turns too")
def test_more_workers_on_the_machine_do_not_put_a_verdict_off():
    assert runs_until_a_verdict(LARGE) <= runs_until_a_verdict(SMALL)
