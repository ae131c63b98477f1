"""The production gate and scheduler between a model store, origin and workers, with the referee watching."""

from collections.abc import Callable, Mapping, Sequence
from itertools import count, pairwise
from typing import Any

import msgspec

from tollgate.base.config import Config, Job
from tollgate.base.errors import Conflict, Unavailable
from tollgate.base.jobs_file import BadJobsFile, Found, parse_jobs_file
from tollgate.base.paths import JobMarks
from tollgate.core.appeals.returns import ONLY_ONCE, in_place_of, require_returnable, return_key
from tollgate.core.appeals.work import name_of_work
from tollgate.core.apply import apply
from tollgate.core.effects import (
    Assemble,
    Dispatch,
    Effect,
    ListLanded,
    PrepareSide,
    Push,
    ReadMain,
    Release,
    Scope,
)
from tollgate.core.gate import Gate
from tollgate.core.health.hangs import HangLimit
from tollgate.core.model import (
    NOTHING_OWED,
    Approval,
    Candidate,
    Change,
    LabelLimit,
    LandedWork,
    Landing,
    Membership,
    Seat,
    Symptom,
)
from tollgate.core.outcomes import ShardOutcome
from tollgate.core.policy import MakePolicy
from tollgate.core.quarantine.model import QuarantinedTest
from tollgate.core.records import Record, encode_record, record_decoder
from tollgate.core.requests import queued_as, same_approval
from tollgate.core.selection.scopes import Called
from tollgate.core.state import State
from tollgate.lab.sim.attempts import promise
from tollgate.lab.sim.origin import DECLINED, Fence, Origin
from tollgate.lab.sim.quarantined import QuarantinedTests
from tollgate.lab.sim.referee import Referee, Terms
from tollgate.lab.sim.workers import Node, Workers
from tollgate.packs.ticket import Ticket
from tollgate.policy.classic import Classic
from tollgate.policy.fix_search import FixSearch
from tollgate.policy.registry import POLICIES
from tollgate.pool.scheduler import Scheduler
from tollgate.protocol.messages import WorkerCommand

CELL = "cell"
NO_TICKET = Ticket("", "", "", 0, "")
state_decoder = msgspec.json.Decoder(State)


class Leader:
    """One term, and the effects that it has not carried out yet. It is also its scheduler's listener."""

    def __init__(self, config: Config, gate: Gate, workers: Workers, clock: Callable[[], float]) -> None:
        self.gate, self.epoch = gate, gate.state.epoch
        self.merges: list[int] = []
        self.quarantined = QuarantinedTests(gate)
        self.to_list: list[int] = []
        self.side_builds: list[int] = []
        self.followed_jobs = config
        self.to_scope: list[Scope] = []
        self.push: Landing | None = None
        # How the host answered a push whose outcome the gate has not been told.
        self.answer = "the leader changed" if gate.state.landing else None
        self.wants_main = True
        self.wake_at: float | None = None
        # The scheduler has told the gate something that left no record.
        self.has_news = False
        # To be done once the next step's records are stored.
        self.replies: list[Callable[[], None]] = []
        self._workers, self._clock = workers, clock
        self._orders: list[tuple[str, WorkerCommand]] = []
        self.scheduler = Scheduler(config, self.epoch, self, lambda _, *order: self._orders.append(order))
        self.scheduler.reconciler.adopt([*gate.state.live(), *gate.state.side_builds.live_runs])
        # The builds that the scheduler was given and not yet told to release.
        self.unreleased = {build.id for build in gate.state.live() if build.attempt}

    def act(self, effect: Effect) -> None:
        match effect:
            case Assemble():
                self.merges.append(effect.candidate)
            case Scope():
                self.to_scope.append(effect)
            case Dispatch():
                self.unreleased.add(effect.build)
                self.scheduler.dispatch(self.quarantined.given_to(self._clock(), effect), NO_TICKET)
            case Release():
                self.unreleased.discard(effect.build)
                self.scheduler.release(effect.build)
            case Push():
                self.push = effect.landing
            case ListLanded():
                self.to_list.append(effect.change)
            case PrepareSide():
                self.side_builds.append(effect.side)
            case ReadMain():
                self.wants_main = True

    def hear(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            del self._workers.unheard[node.seat.worker]
            if node.attached:
                self.scheduler.reconciler.heard(CELL, node.report())
            else:
                self.scheduler.reconciler.gone(CELL, node.seat.worker, silent=node.silent)
        self.send_orders()

    def place(self) -> None:
        """Any leader may try, an old one too."""
        while self.scheduler.place():
            pass
        self.send_orders()

    def tick(self, seconds: float) -> None:
        self.scheduler.reconciler.tick(seconds)
        self.send_orders()

    def send_orders(self) -> None:
        if self._orders:
            self._workers.obey(self._orders)
            self._orders.clear()

    def pool_changed(self, live_workers: int, machines: int, limit: LabelLimit | None = None) -> None:
        self.gate.pool_changed(live_workers, machines, limit)

    def pool_lacks(self, shortages: Mapping[int, str]) -> None:
        self.gate.pool_lacks(shortages)
        self.has_news = True

    def build_started(self, build: int, seats: Sequence[Seat]) -> bool:
        return self.gate.build_started(self._clock(), build, seats)

    def shard_prepares(self, build: int, shard: int, preparing: bool) -> None:
        self.gate.shard_prepares(self._clock(), build, shard, preparing)

    def symptom_seen(self, build: int, symptom: Symptom) -> None:
        self.gate.symptom_seen(self._clock(), build, symptom)

    def shard_reported(
        self, build: int, shard: int, seat: Seat, outcome: ShardOutcome, greeted_by: int
    ) -> None:
        self.gate.shard_reported(self._clock(), build, shard, seat, outcome, greeted_by)

    def move_shard(self, build: int, shard: int, seat: Seat, why: str, died: bool) -> bool:
        return self.gate.move_shard(self._clock(), build, shard, seat, why, died)

    def build_lost(self, build: int, why: str, machine: str | None) -> None:
        self.gate.build_lost(self._clock(), build, why, machine)

    def give_way(self, workers: int, among: set[int] | None = None) -> None:
        self.gate.give_way(self._clock(), workers, among)

    def hang_limit(self, job: Job) -> HangLimit:
        return self.gate.hang_limit(job)

    def changes_in(self, build: int) -> set[int] | None:
        return self.gate.changes_in(build)

    async def stored(self) -> None:
        """`World.step` acknowledges the results itself."""


class World:
    leader: Leader
    # A policy may raise these, and is then made anew. Anything else ends the run.
    tolerated: tuple[type[Exception], ...] = ()
    # If not, the caller has to `scope` the builds.
    scopes_at_once = True

    def __init__(
        self,
        config: Config,
        make_policy: MakePolicy,
        origin: Origin[Any],
        workers: int,
        machines: int,
        clock_offset: float = 0.0,
    ) -> None:
        self.config, self._make_policy = config, make_policy
        self.time, self.clock_offset = 0.0, clock_offset
        self.origin, self.workers = origin, Workers(workers, machines, lambda: self.time)
        self.workers.notes_jobs = bool(config.repo.jobs_file)
        self._found: dict[str, Found] = {}
        self.referee = Referee(self.origin, self.workers)
        # Called with each record as it is stored.
        self.on_record: Callable[[Record], None] = lambda record: None
        self.log: list[bytes] = []
        self._trimmed = 0
        self._steps = count()
        self.archive: dict[int, Change] = {}
        self._archived_keys: dict[str, Change] = {}
        self.closed_pulls: set[int] = set()
        self._archived_commits: dict[str, Change] = {}
        self._snapshot = msgspec.json.encode(State())
        self._epoch = 0
        self.elect()

    @property
    def now(self) -> float:
        """The leader's clock, which may jump. `time` never does."""
        return self.time + self.clock_offset

    @property
    def gate(self) -> Gate:
        return self.leader.gate

    @property
    def state(self) -> State:
        return self.leader.gate.state

    # The store.

    def recover(self) -> State:
        state = state_decoder.decode(self._snapshot)
        assert state.index >= self._trimmed
        for data in self.log[state.index - self._trimmed :]:
            apply(state, record_decoder.decode(data))
        return state

    def save_snapshot(self) -> None:
        """Call it just after `step`."""
        self._snapshot = msgspec.json.encode(self.state)

    def trim_log(self) -> None:
        """A snapshot must be saved before the next election."""
        self._trimmed += len(self.log)
        self.log.clear()

    def elect(self) -> None:
        """A new leader takes over from what is stored. It has yet to hear from the workers."""
        config, self._epoch = self.config, self._epoch + 1
        self.referee.terms = Terms(
            config.job_digest,
            config.shards,
            1 if config.repo.merge_method == "squash" else config.queue.max_carry,
            max(config.queue.min_workers or 0, 1 if config.has_paths else config.shards),
            config.repo.dry_run,
            config.queue.confirm_first,
            config.jobs,
        )
        self.referee.jobs.max_shards = config.job_limits.max_shards
        name = f"c{self._epoch}"
        # A policy that is on trial gets no help.
        plain = Classic if self._make_policy in POLICIES.values() else None
        gate = Gate(config, self.recover(), self._make_policy, self.now, self._epoch, name, FixSearch, plain)
        self._found.clear()
        self.leader = Leader(config, gate, self.workers, lambda: self.now)
        self.workers.unheard = dict(self.workers.nodes)

    def step(self, keep: Callable[[int], int] | None = None) -> None:
        """Decides, stores, then acts. With `keep`, the leader dies with only so many records stored."""
        leader = self.leader
        ready = leader.gate.step(self.now)
        if ready.policy_error and not isinstance(ready.policy_error, self.tolerated):
            raise ready.policy_error
        self._store(ready.records[: keep(len(ready.records)) if keep else None])
        if keep:
            self.elect()
            return
        self._compare_queues()
        self._follow_jobs()
        leader.wake_at = None if ready.wake_at is None else ready.wake_at - self.clock_offset
        while leader.replies:
            leader.replies.pop(0)()
        leader.scheduler.reconciler.acknowledge(leader.scheduler.reconciler.take_results())
        for effect in ready.effects:
            leader.act(effect)
        while leader.quarantined.has_written:
            leader.quarantined.has_written, (records, effects) = False, leader.gate.take_output()
            self._store(records)
            for effect in effects:
                leader.act(effect)
        while leader.to_list:
            id, leader.wake_at = leader.to_list.pop(), self.time
            self.gate.landed_listed(self.now, id, self._landed_since_fork(self.change(id)))
        while leader.to_scope and self.scopes_at_once:
            self.scope(leader.to_scope.pop(0))
        leader.send_orders()

    def _store(self, records: Sequence[Record]) -> None:
        for record in records:
            self.log.append(encode_record(record))
            self.referee.stored(self.log[-1])
            self.on_record(record)

    def _follow_jobs(self) -> None:
        leader, of_main = self.leader, self.gate.job_sets.main
        if of_main is not leader.followed_jobs:
            leader.followed_jobs = of_main
            leader.scheduler.reconciler.follow_jobs(self.state.job, of_main)
            if self.referee.terms.workers:
                self.report_pool()

    def jobs_in(self, tree: str) -> Found | None:
        if not self.config.repo.jobs_file:
            return None
        if (text := self.origin.jobs_file(self.origin.trees[tree])) not in self._found:
            try:
                self._found[text] = parse_jobs_file(text.encode(), self.config)
            except BadJobsFile as refusal:
                self._found[text] = refusal
        return self._found[text]

    def _compare_queues(self) -> None:
        promise(2, self.state.queue == self.referee.queue, "the queue is not what the record says")
        if not next(self._steps) % 256:
            # It stays equal. Lists of the very same objects compare many times as quickly.
            self.referee.queue[:] = self.state.queue

    def archive_ended(self, limit: int) -> None:
        """Call it just after `step`."""
        batch = self.gate.archivable(limit)
        for id in batch.changes:
            change = self.archive[id] = self.state.changes[id]
            self._archived_commits[change.commit] = change
            self._archived_keys |= dict.fromkeys((change.key, *change.other_keys), change)
        self.gate.archived(batch)

    # Clients.

    def change(self, id: int) -> Change:
        return self.state.changes.get(id) or self.archive[id]

    def approve(
        self,
        commit: str,
        key: str,
        after: int | None = None,
        paths: tuple[str, ...] = (),
        author: str = "",
        pull: int | None = None,
        ref: str | None = None,
        member: Membership | None = None,
    ) -> Change:
        state = self.state
        if self.origin.down or self.origin.main != state.main:
            raise Unavailable("main is not known")
        if old := self._archived_keys.get(key):
            change = same_approval(old, commit)
        elif commit in self.origin.content() and key not in state.keys:
            raise Conflict("already in main")
        elif repeated := self.gate.requests.repeat(self.now, commit, key):
            change = repeated
        else:
            unmet = after and after not in state.changes and self.change(after).state != "merged"
            earlier = self._archived_commits.get(commit)
            approval = Approval(
                id=state.next_change,
                commit=commit,
                key=key,
                author=author,
                after=after,
                pull=pull,
                ref=ref,
                member=member,
                covers=self.origin.covers(commit),
                paths=paths,
                needs=(after,) if after and unmet else (),
                inherited=earlier.handed_on if earlier else NOTHING_OWED,
            )
            approval.work = name_of_work(approval, "main")
            change = self.gate.requests.approve(self.now, approval)
        self.leader.replies.append(lambda: self.referee.acknowledged(change.id, commit))
        return change

    def return_changes(self) -> bool:
        """Plays the leader's part in each won appeal. Returns whether there were any."""
        state, requests = self.state, self.gate.requests
        if self.origin.down or self.origin.main != state.main or not state.indexes.won_appeals:
            return False
        for failed in map(state.changes.__getitem__, sorted(state.indexes.won_appeals)):
            try:
                if failed.id in state.appeals:
                    requests.approve(self.now, self._renewal(failed))
            except Conflict as obstacle:
                requests.decline_return(self.now, failed.id, str(obstacle))
        return True

    def _renewal(self, failed: Change) -> Approval:
        state, key = self.state, return_key(failed)
        require_returnable(state, failed)
        if key in state.keys or key in self._archived_keys:
            raise Conflict(ONLY_ONCE)
        if failed.pull in self.closed_pulls:
            raise Conflict("the pull request was closed")
        if failed.commit in self.origin.content() or queued_as(state, failed.commit):
            raise Conflict("its commit is in main, or queued")
        if not {*(covers := self.origin.covers(failed.commit))} <= {*failed.covers} - {
            *failed.landed_meanwhile
        }:
            raise Conflict("it would bring back a commit that was taken off main")
        parents = state.appeals[failed.id].parents
        approval = Approval(
            id=state.next_change,
            commit=failed.commit,
            key=key,
            author=failed.author,
            after=parents.get(failed.after or 0),
            pull=failed.pull,
            ref=failed.ref,
            covers=covers,
            paths=failed.paths,
            needs=tuple(id for id in parents.values() if id and self.change(id).state != "merged"),
        )
        return in_place_of(failed, approval)

    def quarantine(self, test: str, file: str, seconds: float) -> None:
        order = QuarantinedTest(
            test=test, reason="flaky", since=self.now, until=self.now + seconds, files=(file,)
        )
        self.gate.requests.quarantine(self.now, order)

    def withdraw(self, id: int) -> None:
        id = self.change(id).retried_as or id
        self.gate.requests.withdraw(self.now, self.change(id))
        self.leader.replies.append(lambda: self.referee.withdrawal_acknowledged(id))

    # Git.

    def read_main(self) -> None:
        """Call `step` at once."""
        origin, state = self.origin, self.state
        if origin.down:
            self.gate.origin_failed("no route")
            return
        if state.landing is None:
            origin.fence = Fence(self.leader.epoch)
            self.leader.wants_main = False
        commits = {id: state.changes[id].commit for id in state.queue} if origin.main != state.main else {}
        arrived = [id for id, commit in commits.items() if commit in origin.content()]
        covered = {each for id in commits.keys() - arrived for each in state.changes[id].covers}
        reached = sorted(each for each in covered if each in origin.content())
        tree = origin.commits[origin.main]
        self.gate.main_read(self.now, origin.main, tree, arrived, reached, self.jobs_in(tree))

    def _landed_since_fork(self, change: Change) -> list[LandedWork]:
        origin, found = self.origin, list[LandedWork]()
        if not origin.forks_early or change.failed_on not in origin.line:
            return []
        for before, after in pairwise(origin.line[: origin.line.index(change.failed_on) + 1]):
            if ids := origin.changes_of.get(after):
                found += (LandedWork(id, self.change(id).commit, before, after) for id in ids)
            else:
                found += (
                    LandedWork(None, name, before, after)
                    for name in origin.content(after).minus(origin.content(before))
                )
        return found

    def unmerged(self, id: int) -> list[Candidate]:
        """The merges that this candidate needs, in order."""
        path, candidate = [], self.state.candidates.get(id)
        while candidate and candidate.tree is None:
            path.append(candidate)
            candidate = self.state.candidates.get(candidate.parent or 0)
        return path[::-1]

    def merge(self, id: int) -> int:
        """Merges a candidate and those above it that are not merged yet. Returns how many it tried."""
        origin, tried = self.origin, 0
        for candidate in self.unmerged(id):
            parent = self.state.candidates.get(candidate.parent or 0)
            if candidate.broken or parent is None or parent.tree is None or candidate.change is None:
                break
            tried += 1
            change = self.change(candidate.change)
            tree, commit = parent.tree, change.commit
            if probe := candidate.probe:
                is_of_appeal = any(each.is_of_appeal for each in self.state.builds_of(candidate))
                # A leader goes by the main that it last read.
                if is_of_appeal and probe.onto not in origin.line and self.state.main in origin.line:
                    self.gate.prefix_forced_off(self.now, change.id)
                    break
                carried = [name for each in probe.carried for name in origin.ancestry(each)]
                tree = origin.trees.add_to(origin.commits[probe.onto], carried)
                if probe.is_bare:
                    self.gate.assembled(self.now, candidate.id, tree)
                    continue
            conflicts = origin.conflicts(onto := origin.trees[tree], commit)
            covers = [each for each in change.covers if self.state.may_bring(change, each)]
            if conflicts or (not probe and origin.brings_back(onto, commit, covers)):
                self.gate.conflicted(self.now, candidate.id, conflicts)
            else:
                tree = origin.trees.add_to(tree, origin.ancestry(commit))
                self.gate.assembled(self.now, candidate.id, tree, None if probe else self.jobs_in(tree))
        return tried

    def merge_side_build(self, id: int) -> None:
        origin, state, sides = self.origin, self.state, self.gate.side_builds
        if not (side := state.side_builds.live.get(id)):
            return
        tree = origin.commits[base := side.onto or state.main]
        if conflicts := origin.conflicts(origin.trees[tree], side.commit):
            sides.conflicted(self.now, id, conflicts)
        else:
            own = self.gate.job_sets.main
            jobs = [job for job in own.jobs if job.name in side.jobs] if side.jobs else own.voting_jobs
            sides.assembled(self.now, id, base, origin.trees.add_to(tree, origin.ancestry(side.commit)), jobs)

    def scope(self, scope: Scope) -> None:
        state, origin, called = self.state, self.origin, None
        self.merge(scope.candidate)
        build, candidate = state.builds.get(scope.build), state.candidates.get(scope.candidate)
        if build and candidate and candidate.tree:
            rule, content = JobMarks(scope.jobs, scope.jobs_file), origin.trees[candidate.tree]
            ahead = state.candidates.get(candidate.parent or 0)
            own = origin.files_between(origin.trees[ahead.tree], content) if ahead and ahead.tree else []
            files = origin.files_between(origin.content(build.base), content)
            called = Called(rule.for_files(files), rule.for_files(own) if scope.steps else None)
        self.gate.scoped(self.now, scope.build, called)
        self.leader.wake_at = self.time

    def push(self, leader: Leader) -> None:
        """Any leader may try, an old one too. Only `learn_outcome` tells the gate."""
        landing, leader.push = leader.push, None
        assert landing
        refusal = self.origin.refusal(landing, leader.epoch)
        if refusal is None:
            self.origin.land(landing)
            self.referee.pushed(landing.id)
        leader.answer = refusal or "taken"

    def learn_outcome(self) -> None:
        """Moves the fence, which then says for good whether the push happened."""
        leader, fence, landing = self.leader, self.origin.fence, self.state.landing
        assert landing and leader.answer
        if self.origin.down:
            self.gate.origin_failed("no route")
            return
        fence.epoch = leader.epoch
        if fence.landing == landing.id:
            self.gate.landed(self.now, fence.commits)
        else:
            self.gate.not_landed(self.now, leader.answer, refused=leader.answer == DECLINED)
            self.gate.main_may_have_moved()
            leader.wants_main = True
        leader.answer = None

    def try_host(self) -> bool:
        """Makes the trial of the host that the gate asks for. Returns whether there was one."""
        origin, trial = self.origin, self.gate.planner.refusals.trial
        if not trial or origin.down or origin.main != trial.base:
            return False
        if taken := next((step for step in trial.refused if not origin.declines(step.tree)), None):
            self.gate.host_tried(self.now, trial, taken)
        elif origin.declines(trial.control.tree if trial.control else origin.commits[origin.main]):
            self.gate.host_tried(self.now, trial, refusal=DECLINED)
        else:
            control = trial.control.tree if trial.control else None
            self.referee.host_told_apart([step.tree for step in trial.refused], control)
            self.gate.host_tried(self.now, trial)
        return True

    # The pool.

    def hear_workers(self) -> None:
        """Until none has news. What the scheduler says to them gives them more."""
        while self.workers.unheard:
            self.leader.hear(list(self.workers.unheard.values()))

    def report_pool(self) -> bool:
        """Returns whether its size is news to the gate."""
        terms, roster = self.referee.terms, self.leader.scheduler.roster
        news = (terms.workers, terms.machines) != (roster.live, roster.live_machines)
        terms.workers, terms.machines = roster.live, roster.live_machines
        limit = roster.label_limit()
        self.leader.pool_changed(terms.workers, terms.machines, limit)
        return news

    def serve_pool(self) -> bool:
        """Hears every worker, and places what there is room for. Returns whether the gate has news."""
        index, self.leader.has_news = self.state.index, False
        self.hear_workers()
        self.leader.place()
        self.hear_workers()
        return self.report_pool() or self.state.index > index or self.leader.has_news

    @property
    def leaked_workers(self) -> int:
        """Once the queue is empty: those that hold a shard, or that the scheduler keeps for one."""
        held = self.leader.scheduler.roster.busy | {node.seat.worker for node in self.workers.busy}
        for build in self.leader.unreleased:
            held |= {seat.worker for run in self.workers.history.get(build, ()) for seat in run.seats}
        return len(held)
