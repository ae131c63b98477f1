"""A story in which time passes by itself, in a large pool."""

from collections.abc import Callable
from functools import reduce
from typing import Any

from tests.stories.story import Story
from tollgate.core import records as r
from tollgate.core.model import Build, BuildKind, Candidate, Symptom
from tollgate.core.planner import DECIDES
from tollgate.core.policy import Idle
from tollgate.core.proof import controls
from tollgate.core.rules import LARGE_FROM
from tollgate.lab.sim.workers import Job

# All in seconds since a job began. Shard 0 needs a service, and shard 1 holds what a change breaks.
RUN, SERVICE_AT, FAILS_AT, SILENT_AT, HUNG_AT = 100, 30, 40, 50, 170
TICK = 2
SHARDS = 2
LARGE, SMALL = 100 * SHARDS, LARGE_FROM * SHARDS - 1


class TimedStory(Story):
    """It begins once "Z" has landed, so that the gate knows how long a run takes."""

    def __init__(self, policy: Any = "classic", *, workers: int = LARGE, named: bool = True, **settings: Any):
        super().__init__(policy, workers=workers, shards=SHARDS, **settings)
        # What a job calls a test that it has failed.
        self.name_of: Callable[[Build, str], str | None] = lambda build, test: test if named else None
        # Whether the service fails a job of this build that asks now.
        self.is_down: Callable[[Build], bool] = lambda build: False
        # Whether a build passes, though its tree is broken.
        self.is_lucky: Callable[[Build], bool] = lambda build: False
        # Whether a build that would pass goes on instead.
        self.is_slow: Callable[[Build], bool] = lambda build: False
        self.each_tick: Callable[[], object] = lambda: None
        self._served = set[Job]()
        self._accused: Candidate | None = None
        self.began = 0.0
        self.approve("Z")
        if policy is Idle:
            self.lands("Z")
        self.finish()
        del self.ids["Z"]
        self.began = self.world.time

    @property
    def age(self) -> float:
        return self.world.time - self.began

    def has_outages(self, *spells: tuple[float, float]) -> None:
        self.is_down = lambda build: any(start <= self.age < end for start, end in spells)

    def tick(self) -> None:
        self.wait(TICK)
        for job in self.workers.jobs:
            if job.running and (build := self.world.state.builds.get(job.run.build)):
                self._go_on(job, build, self.world.time - job.began_at)
        self.world.hear_workers()
        self.settle()
        self._keep_suspecting()
        self.each_tick()
        assert len(self.world.state.live_builds) < 2 * LARGE, "builds are started without end"

    def _go_on(self, job: Job, build: Build, age: float) -> None:
        world = self.world
        if job.shard == 0 and age >= SERVICE_AT and job not in self._served:
            self._served.add(job)
            if self.is_down(build) and world.has_tests(job.run):
                world.end(job, "failed", self.name_of(build, "service"))
                return
        culprit = world.culprit(job.run) if job.shard == 1 and not self.is_lucky(build) else None
        if not culprit:
            if age >= RUN and not self.is_slow(build):
                world.end(job, "passed", silence=1)
        elif culprit.effect == "breaks":
            if age >= FAILS_AT:
                world.end(job, "failed", self.name_of(build, culprit.name))
        elif age >= HUNG_AT and culprit.effect == "is quiet":
            world.end(job, "passed", silence=age)
        elif age >= HUNG_AT:
            world.end(job, "timeout", silence=age)
        elif age >= SILENT_AT and not job.held.symptoms:
            self.workers.show(job, (Symptom(job.shard, age, None),))

    def until(self, condition: Callable[[], object], *, runs: float = 20) -> None:
        deadline = self.age + runs * RUN
        while not condition():
            assert self.age < deadline, f"still waiting after {runs} runs"
            self.tick()

    def goes_on(self, seconds: float) -> None:
        end = self.age + seconds
        while self.age < end:
            self.tick()

    def finish(self, *, runs: float = 20) -> None:
        world = self.world
        self.until(
            lambda: not (world.state.queue or self.workers.jobs or world.referee.pending.open), runs=runs
        )

    def hears_appeals_in_time(self) -> None:
        while self.world.state.appeals:
            self.next_round()
            self.finish(runs=40)

    # What a policy does, for stories that have none.

    def tree(self, names: str) -> Candidate:
        """Main plus these queued changes."""
        return reduce(self.planner.extend, map(self.change, names), self.world.state.root)

    def starts(self, names: str, kind: BuildKind = "chain") -> Build:
        build = self.planner.start(self.tree(names), kind, 0, "the story says so")
        self.settle()
        return build

    def lands(self, name: str) -> None:
        build = self.starts(name)
        self.until(lambda: not build.live)
        self.planner.land([build])
        self.settle()

    def accuses(self, names: str) -> None:
        """Suspects that tree from now on, and returns at its first failure."""
        self._accused = self.tree(names)
        self._keep_suspecting()
        self.until(lambda: self.planner.failures(self.tree(names)))

    def _keep_suspecting(self) -> None:
        if self._accused and not self._accused.void and self._accused is not self.world.state.root:
            self.planner.suspect(self._accused, 0, is_likely=True)
            self.settle()

    # What can be seen.

    def until_on_trial(self, name: str) -> None:
        """Until one of its trees has failed, and has a control under way."""

        def is_on_trial() -> bool:
            state = self.world.state
            trees = (
                state.candidates[each.candidate] for each in state.builds_of(self.change(name)) if each.reason
            )
            return any(each.live for tree in trees if not tree.void for each in controls.of(state, tree))

        self.until(is_on_trial)

    def about(self, name: str, kind: type[r.Record]) -> list[Any]:
        """The records of that kind about the change, or about any of its candidates."""
        id = self.ids[name]
        trees = {each.candidate for each in self.records(r.Extended) if each.change == id}
        return [
            each
            for each in self.records(kind)
            if getattr(each, "change", None) == id or getattr(each, "candidate", None) in trees
        ]

    @property
    def trial_builds(self) -> list[Build]:
        """The live controls, and the live builds that are expected to fail."""
        return [each for each in self.world.state.live() if each.subject or each.why == DECIDES]

    def verdict(self, name: str) -> r.Rejected:
        (rejected,) = self.about(name, r.Rejected)
        return rejected

    def archives(self) -> None:
        self.world.take_snapshot()
        self.world.archive_ended(1000)
        self.settle()

    def the_end(self) -> None:
        super().the_end()
        self.world.check_audit()
