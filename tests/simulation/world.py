"""The simulator's world, with the checks and the misbehaviour that only tests need."""

from collections.abc import Callable

from msgspec import json

from tests.simulation.hostile import Sabotage
from tests.simulation.origin import Origin, Patch
from tollgate.audit.findings import Findings
from tollgate.audit.record_checks import replay
from tollgate.base.config import Config
from tollgate.core.model import Outcome, ShardResult
from tollgate.core.policy import MakePolicy
from tollgate.lab.sim import world
from tollgate.lab.sim.origin import Content
from tollgate.lab.sim.workers import Job, Run


class World(world.World):
    origin: Origin
    tolerated = (Sabotage,)

    def __init__(self, config: Config, make_policy: MakePolicy, workers: int, machines: int) -> None:
        super().__init__(config, make_policy, Origin(), workers, machines, clock_offset=1_800_000_000.0)
        # Whether a job that passes says that it ran the tests which it was asked for.
        self.confirms: Callable[[Job], bool] = lambda job: True

    def take_snapshot(self) -> None:
        """Call it just after `step`."""
        if self.recover() != self.state:
            raise AssertionError("the last snapshot and the records after it do not give the live state")
        self.save_snapshot()
        for build in self.state.builds.values():
            if self.state.members(build) != list(self.referee.builds[build.id].path)[build.base_depth :]:
                raise AssertionError(f"after archiving, the state no longer tells what build {build.id} held")
            if self.state.members(build) != [id for a, b in self.state.runs(build) for id in range(a, b + 1)]:
                raise AssertionError(f"the archive would give other changes for build {build.id}")

    def check_drained(self) -> None:
        self.take_snapshot()
        self.referee.drained()
        if self.leaked_workers or self.leader.unreleased:
            raise AssertionError(
                f"{self.leaked_workers} workers are held, by builds {self.leader.unreleased}"
            )

    def check_audit(self) -> None:
        """The audit's checks of the record, which share no code with the referee's."""
        findings = Findings()
        replay([json.decode(data) | {"index": index} for index, data in enumerate(self.log, 1)], findings)
        if findings.breaches or findings.unchecked:
            raise AssertionError(f"the audit objects: {findings.breaches[:3]}, {findings.unchecked}")

    def push_from_outside(self, patch: Patch) -> None:
        self.origin.add(patch)
        self.origin.push_from_outside(patch.name)

    def diff(self, run: Run) -> Content:
        return self.referee.diff(run.build, run.tree)

    def culprit(self, run: Run) -> Patch | None:
        jobs = [job.name for job, _ in run.jobs.values()]
        return self.origin.culprit(self.origin.trees[run.tree], self.diff(run), run.shards, jobs)

    def has_tests(self, run: Run) -> bool:
        """If not, even an outage can't fail it."""
        return not self.origin.selective or bool(self.diff(run))

    def end(self, job: Job, outcome: Outcome, test: str | None = None, silence: float | None = None) -> None:
        confirmed = (
            job.run.focus.tests if job.run.focus and outcome == "passed" and self.confirms(job) else ()
        )
        self.workers.end(job, outcome, self.time - job.began_at, test, silence, confirmed)

    def resize_pool(self, live: int) -> None:
        """Kills or brings back nodes, and spares the busy ones while it can."""
        nodes = sorted(self.workers.nodes.values(), key=lambda node: not node.held)
        for node in nodes[:live]:
            self.workers.attach(node)
        for node in nodes[live:]:
            self.workers.restart(node)
            self.workers.detach(node)

    # Straight to the gate, which must not rely on the scheduler to keep such reports from it.

    def report_start(self, run: Run) -> bool:
        return self.gate.build_started(self.now, run.build, run.seats)

    def report_result(self, run: Run, result: ShardResult) -> None:
        self.gate.shard_ended(self.now, run.build, result)
