"""The words that stories are told in.

A change is one capital letter. A build is named by all that it adds to main as it was when the story
began, or last moved from outside: "AC" is main plus A plus C, even once A has landed. "" is main alone.
"-B" is a control: it runs B's tests without B. "~B" builds B's failed tree again, for its appeal.
Once B has a pending verdict, the new builds of its proof are "+B", and its new controls "+-B".
"&AE" runs the other jobs of an edit, beside a build of "AE".
"""

from collections.abc import Callable
from itertools import pairwise
from typing import Any

import msgspec

from tests.simulation.origin import Patch
from tests.simulation.world import World
from tollgate.base.config import Config, Job, Queue, Repo
from tollgate.core.model import Build, Change, Outcome
from tollgate.core.planner import Planner
from tollgate.core.policy import MakePolicy
from tollgate.core.proof import controls
from tollgate.core.proof.full_proof import MOST_FAILURES
from tollgate.core.records import Record, record_decoder
from tollgate.lab.sim.workers import Run
from tollgate.policy.registry import POLICIES

JOBS_FILE = ".tollgate.toml"


class Story:
    def __init__(
        self,
        policy: str | MakePolicy = "classic",
        *,
        workers: int = 60,
        machines: int = 4,
        shards: int = 2,
        repo: dict[str, Any] | None = None,
        selective: bool = False,
        runs_all_tests: bool = False,
        selects_tests: bool = False,
        runs_named_tests: bool | None = None,
        rerun_lost_shards: bool = False,
        forks_early: bool = False,
        jobs: tuple[Job, ...] = (),
        jobs_file: str | None = None,
        **queue: Any,
    ) -> None:
        """`jobs_file` is what that file holds at first."""
        config = Config(
            repo=Repo(url="origin", **repo or {}),
            jobs=jobs
            or (
                Job(
                    command="test",
                    shards=shards,
                    runs_all_tests=runs_all_tests,
                    selects_tests=selects_tests,
                    runs_named_tests=runs_named_tests,
                    rerun_lost_shards=rerun_lost_shards,
                ),
            ),
            queue=Queue(policy=policy if isinstance(policy, str) else "classic", **queue),
        )
        if jobs_file:
            repo_with_file = msgspec.structs.replace(config.repo, jobs_file=JOBS_FILE)
            config = msgspec.structs.replace(config, repo=repo_with_file, jobs=())
        self.world = World(config, POLICIES[policy] if isinstance(policy, str) else policy, workers, machines)
        self.origin, self.workers = self.world.origin, self.world.workers
        self.origin.selective, self.origin.forks_early = selective, forks_early
        self.origin.first_jobs_file = jobs_file or ""
        self.ids: dict[str, int] = {}
        # While set, a landing stops at its intent.
        self.holding_pushes = False
        # While set, the forge is slow to say whether a change may return.
        self.holding_returns = False
        self.world.serve_pool()
        self.settle()
        self.planner.start(self.world.state.root, "main", 0, "stories begin on a main that has passed")
        self.settle()
        self.passes("")

    def settle(self) -> None:
        """Does all that takes no time: merges, placements, pushes and reads of main."""
        world = self.world
        for _ in range(10_000):
            world.step()
            leader = world.leader
            if leader.merges:
                while leader.merges:
                    world.merge(leader.merges.pop(0))
            elif leader.push and not self.holding_pushes:
                world.push(leader)
            elif leader.answer and not self.origin.down:
                world.learn_outcome()
            elif leader.wants_main and not self.origin.down and not world.state.landing:
                world.read_main()
            elif world.serve_pool() or (not self.holding_returns and world.return_changes()):
                continue
            elif leader.wake_at is None or leader.wake_at > world.time:
                return
        raise AssertionError("the gate never comes to rest")

    # People.

    def write(self, name: str, **truth: Any) -> None:
        self.origin.add(Patch(name, **truth))

    def approve(self, *names: str, after: str | None = None, pull: bool = False, **truth: Any) -> None:
        """With `pull`, each has a pull request of its own."""
        for name in names:
            if truth or name not in self.origin.patches:
                self.write(name, **truth)
            key = f"{name}-{self.world.state.index}"
            parent, number = after and self.ids[after], ord(name) if pull else None
            self.ids[name] = self.world.approve(name, key, parent, (f"{name}/file",), pull=number).id
            self.settle()

    def edits_jobs(self, name: str, text: str, **truth: Any) -> None:
        self.write(name, **truth)
        self.origin.edit_jobs(self.origin.patches[name], text, JOBS_FILE)

    def waive(self, name: str) -> None:
        self.world.gate.requests.waive(self.world.now, self.change(name), "they are broken", "Ann")
        self.settle()

    def withdraw(self, name: str) -> None:
        self.world.withdraw(self.ids[name])
        self.settle()

    def promote(self, name: str, *, urgent: bool = False) -> None:
        self.world.gate.requests.promote(self.world.now, self.change(name), urgent=urgent)
        self.settle()

    def pause(self, reason: str = "release freeze") -> int:
        pause = self.world.gate.requests.pause(self.world.now, reason)
        self.settle()
        return pause.id

    def resume(self, pause: int | None = None, *, every: bool = False) -> None:
        self.world.gate.requests.resume(self.world.now, pause=pause, every=every)
        self.settle()

    def pushes_to_main(self, name: str, *, noticed: bool = True, **truth: Any) -> None:
        self.world.push_from_outside(self.origin.patches.get(name) or Patch(name, **truth))
        if noticed:
            self.poll()

    # Workers.

    def run(self, name: str) -> Run:
        """The oldest run of that name that still holds workers."""
        runs = [run for run in self.workers.runs if self.name(run.build) == name]
        assert runs, f"{name!r} is not among the running builds {self.running}"
        return runs[0]

    def shard_ends(self, run: Run, shard: int, outcome: Outcome, test: str | None = None) -> None:
        """The result of a job that is no longer running goes straight to the gate."""
        world, job = self.world, self.workers.nodes[run.seat(shard).worker].job
        if job and job.run is run:
            world.end(job, outcome, test)
            world.hear_workers()
        else:
            world.report_result(run, run.end(shard, outcome, world.time - run.started_at, test))
        self.settle()

    def passes(self, *builds: str | Run) -> None:
        for build in builds:
            run = self.run(build) if isinstance(build, str) else build
            for shard in run.unfinished:
                self.shard_ends(run, shard, "passed")

    def fails(self, *names: str, test: str | None = None) -> None:
        for name in names:
            self.shard_ends(self.run(name), 0, "failed", test)

    def fails_again(self, name: str) -> None:
        """What a verdict needs after a first failure. The second try fails too, and then the proof is run."""
        self.fails(name)
        self.is_convicted(name)

    def is_convicted(self, name: str, *, hangs: bool = False) -> None:
        """Its controls pass and its builds fail, in turn, until the proof asks for no more."""
        state = self.world.state
        suspect = state.candidates[state.suspect_of(state.builds[self.run(f"-{name[-1]}").build])]
        for _ in range(MOST_FAILURES):
            for build in (*controls.of(state, suspect), *state.chain_builds(suspect)):
                if build.state == "running" and build.subject:
                    self.passes(self.workers.history[build.id][-1])
                elif build.state == "running":
                    self.shard_ends(self.workers.history[build.id][-1], 0, "timeout" if hangs else "failed")
            if suspect.void:
                return
            self.planner.suspect(suspect, 0)
            self.settle()

    def hangs(self, name: str) -> None:
        self.shard_ends(self.run(name), 0, "timeout")

    def loses(self, name: str, *, machine_died: bool = True) -> Run:
        run = self.run(name)
        node = self.workers.nodes[run.seats[0].worker]
        if machine_died:
            self.workers.restart(node)
        else:
            self.workers.err(node.job, "its disk is full")
        self.settle()
        return run

    def aborts(self, build: str | Run) -> None:
        run = self.run(build) if isinstance(build, str) else build
        job = self.workers.nodes[run.seat(run.unfinished[0]).worker].job
        self.workers.err(job, "File name too long", aborted=True)
        self.settle()

    def has_workers(self, live: int) -> None:
        self.world.resize_pool(live)
        self.world.hear_workers()
        self.world.leader.tick(self.world.config.cluster.worker_lease_seconds)
        self.world.report_pool()
        self.settle()

    def play(self, flaky: Callable[[], bool] = lambda: False, *, rounds: int | None = None) -> None:
        """Each round lets every running build end as its tree deserves. By default, until none runs."""
        for _ in range(rounds or 300):
            only_appeals_are_left = self.world.state.appeals and not self.world.state.queue
            if not (self.running or rounds or (self.world.leader.wake_at and not only_appeals_are_left)):
                return
            self.wait(600)
            for run in list(self.workers.runs):
                culprit = self.world.culprit(run)
                outcome = "timeout" if culprit and culprit.effect == "hangs" else "failed"
                if run in self.workers.runs and culprit and culprit.effect == "aborts":
                    self.aborts(run)
                if run in self.workers.runs and (culprit or (self.world.has_tests(run) and flaky())):
                    self.shard_ends(run, run.unfinished[0], outcome, culprit.name if culprit else "flake")
                if run in self.workers.runs:
                    self.passes(run)
        assert rounds, "builds never stop"

    def next_round(self) -> None:
        """Waits until the next rebuild is due."""
        due = min(appeal.rounds[0] for appeal in self.world.state.appeals.values() if appeal.rounds)
        self.wait(max(0, due - self.world.now) + 0.001)

    def hears_appeals(self, flaky: Callable[[], bool] = lambda: False) -> None:
        """Plays on until every appeal has ended, and so has whatever returned."""
        for _ in range(100):
            self.play(flaky)
            while self.rebuilds:
                self.play(flaky, rounds=1)
            if self.world.state.queue:
                continue
            if not self.world.state.appeals:
                return
            self.next_round()
        raise AssertionError("appeals never end")

    # The machinery.

    def wait(self, seconds: float) -> None:
        self.world.time += seconds
        self.world.leader.tick(seconds)
        self.settle()

    def poll(self) -> None:
        self.world.read_main()
        self.settle()

    def fail_over(self, **changed: Any) -> None:
        """A new leader takes over, with these fields of the configuration replaced."""
        self.world.config = msgspec.structs.replace(self.world.config, **changed)
        self.world.elect()
        self.world.hear_workers()
        self.world.report_pool()
        self.settle()

    # What can be seen.

    def name(self, build: int) -> str:
        names = {id: self.world.change(id).commit for id in self.world.referee.builds[build].path}
        attempt = self.world.referee.builds[build]
        if mark := {"rebuild": "~", "proof": "+", "proof_control": "+-"}.get(attempt.purpose):
            return f"{mark}{self.world.change(attempt.path.last).commit}"
        if attempt.subject:
            return f"-{self.world.change(attempt.subject).commit}"
        return (
            ""
            if attempt.kind == "main"
            else "&" * (attempt.purpose == "other_jobs") + "".join(names.values())
        )

    def change(self, name: str) -> Change:
        return self.world.change(self.ids[name])

    def builds(self, name: str) -> list[Build]:
        return [build for build in self.world.state.builds.values() if self.name(build.id) == name]

    def records(self, kind: type[Record]) -> list[Any]:
        return [record for record in map(record_decoder.decode, self.world.log) if isinstance(record, kind)]

    @property
    def running(self) -> list[str]:
        """But for rebuilds, which no decision on the queue waits for."""
        return sorted(self.name(run.build) for run in self.workers.runs if run not in self.rebuilds)

    @property
    def rebuilds(self) -> list[Run]:
        return [run for run in self.workers.runs if self.world.referee.builds[run.build].purpose == "rebuild"]

    @property
    def runs(self) -> int:
        """How many builds of changes got workers, apart from rebuilds."""
        builds = map(self.world.referee.builds.__getitem__, self.workers.history)
        return sum(build.kind != "main" and build.purpose != "rebuild" for build in builds)

    @property
    def commits(self) -> list[str]:
        """What each commit of main brought in."""
        line = [self.origin.content(commit) for commit in self.origin.line]
        return ["".join(sorted(new - old)) for old, new in pairwise(line)]

    @property
    def paused(self) -> str | None:
        return self.world.gate.pauses.reason

    @property
    def window(self) -> int:
        return self.world.gate.policy.window

    @property
    def planner(self) -> Planner:
        return self.world.gate.planner

    def expect(self, *, merged: str = "", failed: str = "", withdrawn: str = "", queued: str = "") -> None:
        """Every change by its state. The queued ones are in the queue's order."""
        found = dict.fromkeys(("merged", "failed", "withdrawn"), "")
        for name in self.ids:
            if (state := self.change(name).state) != "queued":
                found[state] += name
        found["queued"] = "".join(self.world.change(id).commit for id in self.world.state.queue)
        assert found == {"merged": merged, "failed": failed, "withdrawn": withdrawn, "queued": queued}, found

    def the_end(self) -> None:
        """The referee checked the promises at every step. Now all must have ended, and no worker be held."""
        self.settle()
        if self.world.referee.pending.open:
            self._fail_the_proofs()
        for _ in range(1000):
            if not (rebuilds := self.rebuilds):
                break
            self.shard_ends(rebuilds[0], rebuilds[0].unfinished[0], "failed")
        self.world.check_drained()

    def _fail_the_proofs(self) -> None:
        """Each tree with a pending verdict goes on failing, and its controls pass."""
        for _ in range(4 * MOST_FAILURES):
            self.wait(600)
            for run in list(self.workers.runs):
                build = self.world.state.builds[run.build]
                if run in self.workers.runs and build.job_kind == "main":
                    self.passes(run)
                elif run in self.workers.runs:
                    self.shard_ends(run, run.unfinished[0], "failed")
            if not self.world.referee.pending.open:
                return
