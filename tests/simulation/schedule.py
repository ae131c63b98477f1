"""One seeded run: a storm of work and faults in random order, then a calm in which the queue must drain.

Each seed draws its own configuration, and its own weight for each kind of event, zero included.
"""

import random
from collections import Counter
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace
from structlog.testing import capture_logs

from tests.simulation.hostile import Hostile
from tests.simulation.origin import Patch
from tests.simulation.world import World
from tollgate.base.config import Config, Queue, Repo
from tollgate.base.config import Job as JobConfig
from tollgate.base.errors import TollgateError
from tollgate.core.appeals.proofs import DEADLY_REST_SECONDS
from tollgate.core.health.hangs import FIXED_LIMIT_SECONDS, UNLEARNT
from tollgate.core.model import ShardResult, Symptom
from tollgate.core.records import MAIN, Planned, Record
from tollgate.lab.sim.attempts import Attempt
from tollgate.lab.sim.workers import Job, Run
from tollgate.lab.sim.world import Leader
from tollgate.policy.registry import POLICIES

POLICY_NAMES = (*sorted(POLICIES), "hostile")
STORM_EVENTS = 800
CALM_ROUNDS, CALM_ROUND_SECONDS = 1000, 10
# In the calm, something must happen within this much time.
PATIENCE_SECONDS = 300
LONGEST_SILENCE_SECONDS = 5
# The calm is too short for several hangs of an hour each.
HANG_AFTER_SECONDS = 30
# By the manual, a change that hangs holds up the queue for at most this many timeouts.
MOST_TIMEOUTS = 6


def draw_config(chance: random.Random, policy: str) -> Config:
    return Config(
        repo=Repo(url="origin", merge_method=chance.choice(("merge", "merge", "merge", "squash"))),
        jobs=(JobConfig(command="test", shards=chance.randint(1, 3), hang_after_seconds=HANG_AFTER_SECONDS),),
        queue=Queue(
            policy=policy if policy in POLICIES else "classic",
            max_carry=chance.choice((1, 2, 16)),
            min_workers=chance.choice((None, None, 3)),
            window_start=chance.choice((None, 3, 6)),
            window_floor=chance.randint(1, 3),
        ),
    )


class Simulation:
    POOLS: tuple[int, ...] = (3, 6, 12, 30, 60)

    def __init__(self, seed: int, policy: str) -> None:
        chance = self._chance = random.Random(seed)
        self._calm = False
        make_policy = POLICIES.get(policy) or partial(Hostile, chance, lambda: self._calm)
        workers, machines = chance.choice(self.POOLS), chance.choice((1, 2, 3, 5))
        self.world = World(self._draw_config(seed, policy), make_policy, workers, machines)
        self._origin, self._workers = self.world.origin, self.world.workers
        self._flake_rate = chance.choice((0, 0.02, 0.1, 0.3))
        self._bad_rate = chance.choice((0, 0.1, 0.3))
        self._outage = False
        # Not drawn, so that each seed's other draws stay as they were.
        self._origin.selective = seed % 3 == 2
        # The first change of the queue, and since when.
        self._head = (0, 0.0)
        # For how much of that head's wait merging was paused.
        self._paused_seconds = self._seconds_of_ended_pauses = 0.0
        self._seconds_hung_by_change = Counter[int]()
        self._old_leaders: list[Leader] = []
        # By build: how many shards its jobs had, whichever of them it runs.
        self._shards: dict[int, int] = {}
        self.world.on_record = self._note
        self._keys: list[tuple[str, str]] = []

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = draw_config(self._chance, policy)
        return replace(config, jobs=(replace(config.jobs[0], selects_tests=seed % 2 == 1),))

    def run(self) -> Counter[str]:
        """Raises on any breach. Returns what happened, by kind."""
        self._storm()
        self._settle_down()
        self._drain()
        self.world.check_drained()
        return self.world.referee.seen

    def _note(self, record: Record) -> None:
        if isinstance(record, Planned):
            self._shards[record.build] = record.shards

    def _storm(self) -> None:
        chance, world = self._chance, self.world
        work = {
            self._approve: 3,
            self._merge: 12,
            self._place: 12,
            self._run_shard: 30,
            self._report: 30,
            self._serve_origin: 12,
            self._tick: 2,
            world.report_pool: 2,
        }
        mishaps = (
            *(self._approve_again, self._withdraw, self._promote, self._pause, self._archive),
            *(self._crash, self._crash, self._wake_old_leader, self._reconfigure, self._jump_clock),
            *(
                self._report_stale,
                self._misaddress,
                self._lose_worker,
                self._cut_off_worker,
                self._show_symptom,
                self._resize_pool,
                self._toggle_outage,
            ),
            *(self._push_from_outside, self._rewind, self._upset_origin, self._merge_differently),
        )
        weights = [weight * chance.uniform(0.5, 1.5) for weight in work.values()]
        weights += [chance.choice((0, 0, 0.1, 0.3, 1)) for _ in mishaps]
        # Steps that write a rare record are where a crash is the most telling.
        crash_rate = chance.choice((0, 0.01, 0.1, 0.3))
        for event in chance.choices((*work, *mishaps), weights, k=STORM_EVENTS):
            world.time += chance.expovariate(0.2)
            index = world.state.index
            with suppress(TollgateError):
                event()
            if chance.random() < (crash_rate if event in mishaps else crash_rate / 20) * (
                world.state.index > index
            ):
                self._crash()
            elif event == self._serve_origin or chance.random() < 0.6:
                world.step()

    # People.

    def _write_patch(self) -> Patch:
        chance, recent = self._chance, list(self._origin.patches)[-4:]
        patch = Patch(f"p{len(self._origin.patches)}")
        if chance.random() < self._bad_rate:
            patch.effect = chance.choice(("breaks", "breaks", "breaks", "hangs", "aborts", "kills"))
        for relation in ("on", "only_with", "repairs", "conflicts_with"):
            if recent and chance.random() < (0.3 if relation == "only_with" else 0.1):
                setattr(patch, relation, chance.choice(recent))
        for relation in ("tested_with", "touches") if self._origin.selective else ():
            if recent and chance.random() < 0.4:
                setattr(patch, relation, chance.choice(recent))
        self._origin.add(patch)
        return patch

    def _any_change(self) -> int | None:
        last = self.world.state.next_change - 1
        return self._chance.randint(max(1, last - 8), last) if last else None

    def _approve(self) -> None:
        commit = self._write_patch().name
        self._keys.append((commit, commit))
        after = self._any_change() if self._chance.random() < 0.1 else None
        self.world.approve(commit, commit, after, (f"project{self._chance.randrange(4)}/file",))

    def _approve_again(self) -> None:
        if self._keys:
            commit, key = self._chance.choice(self._keys)
            if self._chance.random() < 0.5:
                self._keys.append((commit, key := f"key{len(self._keys)}"))
            self.world.approve(commit, key)

    def _withdraw(self) -> None:
        if id := self._any_change():
            self.world.withdraw(id)

    def _promote(self) -> None:
        world = self.world
        if id := self._any_change():
            world.gate.requests.promote(world.now, world.change(id), urgent=self._chance.random() < 0.5)

    def _pause(self) -> None:
        if not self.world.state.pauses:
            self.world.gate.requests.pause(self.world.now, "an admin says so")
        else:
            self.world.gate.requests.resume(self.world.now, every=True)

    # Leaders.

    def _crash(self) -> None:
        self._old_leaders.append(self.world.leader)
        self.world.step(keep=lambda count: self._chance.randint(0, count))
        if self._chance.random() < 0.7:
            self.world.hear_workers()
            self.world.report_pool()

    def _wake_old_leader(self) -> None:
        """The store refuses all that it appends, but it still carries out what it had stored."""
        for leader in self._old_leaders:
            if leader.push:
                self.world.referee.seen["push by an old leader"] += 1
                self.world.push(leader)
        if self._old_leaders:
            self._chance.choice(self._old_leaders[-2:]).place()

    def _reconfigure(self) -> None:
        chance, config = self._chance, self.world.config
        drawn = draw_config(chance, config.queue.policy)
        self.world.config = msgspec.structs.replace(
            config,
            **chance.choice(
                (
                    {
                        "jobs": (
                            JobConfig(
                                command=chance.choice(("test", "more")),
                                shards=drawn.shards,
                                hang_after_seconds=HANG_AFTER_SECONDS,
                            ),
                        )
                    },
                    {"repo": msgspec.structs.replace(drawn.repo, dry_run=chance.random() < 0.3)},
                    {"queue": msgspec.structs.replace(drawn.queue)},
                )
            ),
        )
        self._crash()

    def _jump_clock(self) -> None:
        self.world.clock_offset += self._chance.choice((-86_400, -600, -5, 600, 86_400))

    def _archive(self) -> None:
        self.world.step()
        self.world.take_snapshot()
        self.world.archive_ended(self._chance.choice((1, 100)))

    # Git.

    def _merge(self) -> None:
        merges = self.world.leader.merges
        while merges and (self._calm or self._chance.random() < 0.8):
            self.world.merge(merges.pop(self._chance.randrange(len(merges))))

    def _merge_differently(self) -> None:
        world = self.world
        if merged := [candidate for candidate in world.state.candidates.values() if candidate.tree]:
            world.gate.assembled(world.now, self._chance.choice(merged).id, "another tree")

    def _serve_origin(self) -> None:
        world, leader = self.world, self.world.leader
        if not self._calm and self._chance.random() < 0.1:
            world.read_main()
        elif leader.push:
            world.push(leader)
        elif leader.answer:
            world.learn_outcome()
        else:
            world.read_main()
            world.step()
            world.try_host()
            if world.state.indexes.won_appeals:
                world.step()
                world.return_changes()
        if not self._calm and self._chance.random() < 0.02:
            self._origin.down, self._origin.refuses = False, set()

    def _push_from_outside(self) -> None:
        id = self._any_change() if self._chance.random() < 0.4 else None
        queued = id and self._origin.patches[self.world.change(id).commit]
        self.world.push_from_outside(queued or self._write_patch())

    def _rewind(self) -> None:
        if len(self._origin.line) > 1:
            self._origin.line.pop()

    def _upset_origin(self) -> None:
        upset = self._chance.choice(("down", "*", *list(self._origin.patches)[-2:]))
        if upset == "down":
            self._origin.down = not self._origin.down
        else:
            self._origin.refuses ^= {upset}

    # Workers.

    def _place(self) -> None:
        self.world.leader.place()
        if self._calm or self._chance.random() < 0.8:
            self.world.hear_workers()

    def _fate(self, run: Run, shard: int) -> tuple[str, str | None]:
        """An outcome, or "aborts" or "kills", and the failed test."""
        culprit, shards = self.world.culprit(run), self._shards[run.build]
        # One shard holds the test that a bad patch breaks.
        if culprit and shard == int(culprit.name[1:]) % shards:
            return {"breaks": "failed", "hangs": "timeout"}.get(culprit.effect, culprit.effect), culprit.name
        if self.world.has_tests(run) and (self._outage or self._chance.random() < self._flake_rate / shards):
            outcome = self._chance.choice(("failed", "failed", "timeout"))
            return outcome, self._chance.choice((None, "flaky", "other flaky"))
        return "passed", None

    def _end_job(self, job: Job) -> None:
        outcome, test = self._fate(job.run, job.shard)
        if outcome == "kills":
            self._workers.restart(job.node)
        elif outcome == "aborts":
            self._workers.err(job, "it can't be checked out", aborted=True)
        elif outcome == "passed":
            self.world.end(job, outcome, silence=self._chance.uniform(0, LONGEST_SILENCE_SECONDS))
        elif not (self._calm and outcome == "timeout"):
            self.world.end(job, outcome, test)
        else:
            self._hang(job)

    def _hang(self, job: Job) -> None:
        """It prints nothing, and ends only by the limit that its worker was given."""
        limit, age = job.held.limit or UNLEARNT, self.world.time - job.began_at
        if age >= limit.silent_at(0) and all(symptom.test for symptom in job.held.symptoms):
            self._workers.show(job, (*job.held.symptoms, Symptom(job.shard, age, None)))
        if age >= limit.hung_at(job.order.job, 0, job.order.patience):
            self.world.end(job, "timeout", silence=age)
        elif age >= FIXED_LIMIT_SECONDS:
            self.world.end(job, "timeout")

    def _run_shard(self) -> None:
        if runs := self._workers.runs:
            run = self._chance.choice(runs[: self._chance.choice((3, 100))])
            self._end_job(self._chance.choice([job for job in self._workers.jobs if job.run is run]))

    def _show_symptom(self) -> None:
        """It is only a hint, so it need not be borne out."""
        if jobs := self._workers.jobs:
            job = self._chance.choice(jobs)
            test = self._chance.choice((None, "flaky", *self._origin.trees[job.run.tree]))
            symptom = Symptom(job.shard, self.world.time - job.began_at, test)
            self._workers.show(job, (*job.held.symptoms, symptom))

    def _report(self) -> None:
        """Whatever is not picked here is late."""
        news = list(self._workers.unheard.values())
        self.world.leader.hear([node for node in news if self._chance.random() < 0.5])

    def _tick(self) -> None:
        self.world.leader.tick(self._chance.choice((0.1, 1, 3)))

    def _any_run(self) -> Run | None:
        recent = list(self._workers.history.values())[-15:]
        return self._chance.choice(self._chance.choice(recent)) if recent else None

    def _report_stale(self) -> None:
        """A run that may have been stopped long ago goes on, and says everything once more, to the gate."""
        world = self.world
        if not (run := self._any_run()):
            return
        for job in self._workers.jobs:
            if job.run is run:
                self._end_job(job)
        for shard in run.unfinished:
            outcome, test = self._fate(run, shard)
            if outcome not in ("kills", "aborts"):
                run.end(shard, outcome, world.time - run.started_at, test)
        build = world.state.builds.get(run.build)
        followed = build and build.state == "running" and build.seats == run.seats
        if world.report_start(run) and not build.live:
            raise AssertionError(f"the workers of build {run.build}, which has ended, are told to go on")
        for result in run.results.values():
            world.gate.symptom_seen(world.now, run.build, Symptom(result.shard, 1, result.test))
            world.report_result(run, result)
        if not followed:
            # The pool answers for a placement that it has given up.
            world.gate.build_lost(world.now, run.build, "no such run", None)

    def _misaddress(self) -> None:
        """A pass for a real shard, with one part of its address wrong."""
        chance, world = self._chance, self.world
        if not (run := self._any_run()):
            return
        shard = chance.choice(run.shards)
        forged = ShardResult(
            shard=shard, worker=run.seat(shard).worker, tree=run.tree, outcome="passed", seconds=0
        )
        wrong = chance.choice(({"worker": "stranger"}, {"tree": "other"}, {"shard": shard - 3}, {"shard": 3}))
        world.gate.shard_ended(world.now, run.build, msgspec.structs.replace(forged, **wrong))
        world.gate.shard_ended(world.now, world.state.next_build, forged)

    def _lose_worker(self) -> None:
        if jobs := self._workers.jobs:
            job = self._chance.choice(jobs)
            if self._chance.random() < 0.5:
                self._workers.restart(job.node)
            else:
                self._workers.err(job, "its disk is full", aborted=self._chance.random() < 0.5)

    def _cut_off_worker(self) -> None:
        """It keeps its job, and may be back before or after the scheduler has given it up."""
        away = [node for node in self._workers.nodes.values() if not node.attached and node.held]
        if away:
            self._workers.attach(self._chance.choice(away))
        elif busy := self._workers.busy:
            self._workers.detach(self._chance.choice(busy), silent=True)

    def _resize_pool(self) -> None:
        world = self.world
        world.resize_pool(self._chance.choice((0, 1, 2, 4, *[len(self._workers.seats)] * 4)))
        world.hear_workers()
        world.leader.tick(world.config.cluster.worker_lease_seconds)
        world.report_pool()

    def _toggle_outage(self) -> None:
        self._outage = not self._outage and self._chance.random() < 0.5

    # The calm.

    def _settle_down(self) -> None:
        world, origin = self.world, self._origin
        if world.config.repo.dry_run:
            repo = msgspec.structs.replace(world.config.repo, dry_run=False)
            world.config = msgspec.structs.replace(world.config, repo=repo)
            self._crash()
        self._calm, self._outage, self._flake_rate = True, False, 0
        origin.down, origin.refuses = False, set()
        world.resize_pool(len(self._workers.seats))
        world.hear_workers()
        world.report_pool()
        world.gate.requests.resume(world.now, every=True)

    def _drain(self) -> None:
        world, last_progress, has_rested = self.world, self.world.time, False
        rounds = 0
        while rounds < 2 * CALM_ROUNDS:
            # Rebuilds of a confirmed hang each take a whole limit. Nothing else gets the second half.
            has_other_work = any(each.purpose != "rebuild" for each in world.state.live())
            if rounds >= CALM_ROUNDS and (world.state.queue or world.referee.pending.open or has_other_work):
                break
            index = len(world.log)
            self._act_as_admin()
            for event in (self._merge, self._place, self._finish_runs, self._serve_origin):
                event()
                world.step()
            is_open = world.state.queue or world.referee.pending.open
            if not (is_open or world.state.live_builds or world.leaked_workers):
                return
            self._check_stall()
            if len(world.log) > index or self._workers.jobs:
                last_progress = world.time
            elif world.time - last_progress > PATIENCE_SECONDS or (has_rested and self._may_proofs_rest()):
                longest_rest = max(world.state.usual_run_seconds, DEADLY_REST_SECONDS)
                if not (self._may_proofs_rest() and self._idle_until(last_progress + longest_rest)):
                    break
                has_rested = True
            rounds += len(world.log) > index or not self._waits_out_a_learnt_limit()
            world.time += CALM_ROUND_SECONDS
        raise AssertionError(
            f"the queue does not drain: {world.state.queue}, paused: {world.gate.pauses.reason}"
        )

    def _waits_out_a_learnt_limit(self) -> bool:
        """The storm's passes may take so long that each of the first change's hangs costs half an hour."""
        world, hung = self.world, self._seconds_hung_by_change
        for job in self._workers.jobs:
            build, limit = world.state.builds.get(job.run.build), job.held.limit
            if not (limit and build and build.kind == "chain" and world.state.is_awaited(build.change)):
                continue
            if HANG_AFTER_SECONDS < world.time - job.began_at < limit.length < FIXED_LIMIT_SECONDS:
                hung[build.change] += CALM_ROUND_SECONDS
                return hung[build.change] <= MOST_TIMEOUTS * limit.length
        return False

    def _may_proofs_rest(self) -> bool:
        """Only pending verdicts are left, and each proof has had two builds lost or two controls fail."""
        pending = self.world.referee.pending.open.values()
        wasted = (
            [each for each in (*verdict.tries, *verdict.controls) if _was_wasted(each)] for verdict in pending
        )
        return bool(pending) and not self.world.state.queue and all(len(each) >= 2 for each in wasted)

    def _idle_until(self, end: float) -> bool:
        """Wakes the gate only when it asks. Returns True, and stops the time, as soon as it plans a build."""
        world = self.world
        while world.time < end and not world.state.live_builds:
            world.time = min(end, max(world.leader.wake_at or end, world.time + CALM_ROUND_SECONDS))
            world.step()
        return bool(world.state.live_builds)

    def _check_stall(self) -> None:
        """A head that has not moved for a few runs is named, unless a pause that has ended took that time."""
        world, head = self.world, self.world.state.head
        if head is None or head.id != self._head[0]:
            self._head, self._paused_seconds = (head.id if head else 0, world.time), 0.0
            self._seconds_of_ended_pauses = 0.0
        if world.gate.pauses.reason:
            self._paused_seconds += CALM_ROUND_SECONDS
        else:
            self._seconds_of_ended_pauses = self._paused_seconds
        waited = world.time - self._head[1] - self._seconds_of_ended_pauses
        if head and (run := world.state.trend.run_seconds) and waited > (limit := max(4 * run, 60)):
            if waited < 51 * max(run, 30) and self._is_being_proved(head.id, since=world.now - limit):
                return
            if f"change {head.id} " not in (world.gate.stall(world.now) or ""):
                raise AssertionError(
                    f"change {head.id} has been first for long, and the gate does not say so"
                )
            world.referee.seen["stalled"] += 1

    def _is_being_proved(self, change: int, since: float) -> bool:
        """It has failed, nothing is paused, and a build of it or of main has had a result since then."""
        builds = [each for each in self.world.state.builds.values() if each.state in ("passed", "failed")]
        own = [each for each in builds if (each.kind, each.change) == ("chain", change)]
        controls = [each for each in builds if each.kind == "main"]
        return (
            not self.world.gate.pauses.reason
            and any(each.state == "failed" for each in own)
            and any(each.ended_at > since for each in own + controls)
        )

    def _act_as_admin(self) -> None:
        """Does only what the gate's pauses ask for."""
        world, state = self.world, self.world.state
        deadly = pause.change if (pause := state.pause_of("deadly_builds")) else None
        if deadly == MAIN and not self._origin.culprit(self._origin.content()):
            world.gate.requests.resume(world.now, every=True)
        elif deadly and not state.landing:
            world.withdraw(deadly)
        if culprit := self._origin.culprit(self._origin.content()):
            world.push_from_outside(Patch(f"p{len(self._origin.patches)}", repairs=culprit.name))

    def _finish_runs(self) -> None:
        for job in self._workers.jobs:
            self._end_job(job)
        self.world.hear_workers()
        self.world.leader.tick(CALM_ROUND_SECONDS)
        self.world.report_pool()


def _was_wasted(build: Attempt) -> bool:
    is_of_proof = build.purpose in ("proof", "proof_control")
    return is_of_proof and (
        build.state == "lost" or (build.purpose, build.state) == ("proof_control", "failed")
    )


def simulate(seed: int, policy: str, kind: type[Simulation] = Simulation) -> Counter[str]:
    with capture_logs():
        return kind(seed, policy).run()
