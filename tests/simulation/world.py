"""The production gate between a model store, origin and pool, with the referee watching.

Nothing here happens by itself. A story or a seeded schedule says what happens next.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from tests.simulation.hostile import Sabotage
from tests.simulation.origin import Content, Fence, Origin, Patch
from tests.simulation.referee import Referee, Terms, promise
from tests.simulation.workers import Run, Workers
from tollgate.config import Config
from tollgate.core.apply import apply
from tollgate.core.effects import Assemble, Dispatch, Effect, Push, ReadMain, Release
from tollgate.core.gate import Gate
from tollgate.core.model import Approval, Change, Landing, ShardResult
from tollgate.core.records import encode_record, record_decoder
from tollgate.core.requests import same_approval
from tollgate.core.state import State
from tollgate.errors import Conflict, Unavailable
from tollgate.policy.base import MakePolicy

state_decoder = msgspec.json.Decoder(State)


@dataclass
class Leader:
    """One term, and the effects that it has not carried out yet."""

    gate: Gate
    epoch: int
    merges: list[int] = field(default_factory=list)
    push: Landing | None = None
    # How the host answered a push whose outcome the gate has not been told.
    answer: str | None = None
    wants_main: bool = True
    wake_at: float | None = None
    # To be done once the next step's records are stored.
    replies: list[Callable[[], None]] = field(default_factory=list)


class World:
    leader: Leader

    def __init__(self, config: Config, make_policy: MakePolicy, workers: int, machines: int) -> None:
        self.config, self._make_policy = config, make_policy
        self.origin, self.workers = Origin(), Workers(workers, machines)
        self.referee = Referee(self.origin, self.workers)
        self.time = 0.0
        self.clock_offset = 1_800_000_000.0
        self.log: list[bytes] = []
        self._snapshot = msgspec.json.encode(State())
        self.archive: dict[int, Change] = {}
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

    def _recover(self) -> State:
        state = state_decoder.decode(self._snapshot)
        for data in self.log[state.index :]:
            apply(state, record_decoder.decode(data))
        return state

    def elect(self) -> None:
        """A new leader takes over from what is stored."""
        config, self._epoch = self.config, self._epoch + 1
        self.referee.terms = Terms(
            config.job_digest,
            config.shards,
            1 if config.repo.merge_method == "squash" else config.queue.max_carry,
            max(config.queue.min_workers or 0, config.shards),
            config.repo.dry_run,
        )
        gate = Gate(config, self._recover(), self._make_policy, self.now, self._epoch, f"c{self._epoch}")
        self.leader = Leader(gate, self._epoch, answer="the leader changed" if gate.state.landing else None)
        self.leader.replies.append(lambda: self.workers.adopt(gate.state.live_builds))

    def step(self, keep: Callable[[int], int] | None = None) -> None:
        """Decides, stores, then acts. With `keep`, the leader dies with only so many records stored."""
        leader = self.leader
        ready = leader.gate.step(self.now)
        if ready.policy_error and not isinstance(ready.policy_error, Sabotage):
            raise ready.policy_error
        for record in ready.records[: keep(len(ready.records)) if keep else None]:
            self.log.append(encode_record(record))
            self.referee.stored(self.log[-1])
        if keep:
            self.elect()
            return
        promise(2, self.state.queue == self.referee.queue, "the queue is not what the record says")
        leader.wake_at = None if ready.wake_at is None else ready.wake_at - self.clock_offset
        while leader.replies:
            leader.replies.pop(0)()
        for effect in ready.effects:
            self._act(effect)

    def _act(self, effect: Effect) -> None:
        match effect:
            case Assemble():
                self.leader.merges.append(effect.candidate)
            case Dispatch():
                self.workers.waiting[effect.build] = effect
            case Release():
                self.workers.release(effect.build)
            case Push():
                self.leader.push = effect.landing
            case ReadMain():
                self.leader.wants_main = True

    def take_snapshot(self) -> None:
        """Call it just after `step`."""
        if self._recover() != self.state:
            raise AssertionError("the last snapshot and the records after it do not give the live state")
        self._snapshot = msgspec.json.encode(self.state)
        for build in self.state.builds.values():
            if tuple(self.state.members(build)) != self.referee.builds[build.id].path[build.base_depth :]:
                raise AssertionError(f"after archiving, the state no longer tells what build {build.id} held")

    def archive_ended(self, limit: int) -> None:
        """Call it just after `step`."""
        batch = self.gate.archivable(limit)
        self.archive.update((id, self.state.changes[id]) for id in batch.changes)
        self.gate.archived(batch)

    # Clients.

    def change(self, id: int) -> Change:
        return self.state.changes.get(id) or self.archive[id]

    def approve(self, commit: str, key: str, after: int | None = None, paths: tuple[str, ...] = ()) -> Change:
        if self.origin.down or self.origin.main != self.state.main or self.state.landing:
            raise Unavailable("main is not known")
        archived = (old for old in self.archive.values() if key in (old.key, *old.other_keys))
        if old := next(archived, None):
            change = same_approval(old, commit)
        elif commit in self.origin.content() and key not in self.state.keys:
            raise Conflict("already in main")
        elif not (change := self.gate.requests.repeat(self.now, commit, key)):
            unmet = (
                after is not None and after not in self.state.changes and self.change(after).state != "merged"
            )
            approval = Approval(
                id=self.state.next_change,
                commit=commit,
                key=key,
                after=after,
                covers=self.origin.covers(commit),
                paths=paths,
                needs=(after,) if unmet else (),
            )
            change = self.gate.requests.approve(self.now, approval)
        self.leader.replies.append(lambda: self.referee.acknowledged(change.id, commit))
        return change

    def withdraw(self, id: int) -> None:
        self.gate.requests.withdraw(self.now, self.change(id))
        self.leader.replies.append(lambda: self.referee.withdrawal_acknowledged(id))

    # Git.

    def push_from_outside(self, patch: Patch) -> None:
        self.origin.patches[patch.name] = patch
        self.origin.commit(self.origin.tree({*self.origin.content(), *self.origin.ancestry(patch.name)}))

    def read_main(self) -> None:
        """Call `step` at once."""
        origin, state = self.origin, self.state
        if origin.down:
            self.gate.origin_failed("no route")
            return
        if state.landing is None:
            origin.fence = Fence(self.leader.epoch)
            self.leader.wants_main = False
        covers = {id: origin.covers(state.changes[id].commit) for id in state.queue}
        arrived = [id for id in state.queue if state.changes[id].commit in origin.content()]
        self.gate.main_read(self.now, origin.main, origin.commits[origin.main], arrived, covers)

    def merge(self, id: int) -> Content | None:
        """Merges a candidate and those above it that are not merged yet. None if that fails."""
        candidate = self.state.candidates.get(id)
        if candidate is None or candidate.broken:
            return None
        if candidate.tree:
            return self.origin.trees[candidate.tree]
        onto, change = self.merge(candidate.parent), self.state.changes.get(candidate.change)
        if onto is None or self.state.candidates[id].broken:
            return None
        content = self.origin.merge(onto, (change or self.archive[candidate.change]).commit)
        if content is None:
            self.gate.conflicted(self.now, id, ["both.txt"])
        else:
            self.gate.assembled(self.now, id, self.origin.tree(content))
        return content

    def push(self, leader: Leader) -> None:
        """Any leader may try, an old one too. Only `learn_outcome` tells the gate."""
        landing, leader.push = leader.push, None
        refusal = self.origin.refusal(landing, leader.epoch)
        if refusal is None:
            self.origin.land(landing)
            self.referee.pushed(landing.id)
        leader.answer = refusal or "taken"

    def learn_outcome(self) -> None:
        """Moves the fence, which then says for good whether the push happened."""
        leader, fence = self.leader, self.origin.fence
        if self.origin.down:
            self.gate.origin_failed("no route")
            return
        fence.epoch = leader.epoch
        if fence.landing == self.state.landing.id:
            self.gate.landed(self.now, fence.commits)
        else:
            self.gate.not_landed(self.now, leader.answer, refused=leader.answer == "hook declined")
            self.gate.doubt_main()
            leader.wants_main = True
        leader.answer = None

    # The pool.

    def report_pool(self) -> None:
        terms = self.referee.terms
        terms.workers, terms.machines = self.workers.live, self.workers.machines
        self.gate.pool_changed(terms.workers, terms.machines)

    def report_start(self, run: Run) -> bool:
        if not (counts := self.gate.build_started(self.now, run.build, run.seats)):
            self.leader.replies.append(lambda: self.workers.stop(run))
        elif run.build in self.workers.waiting:
            del self.workers.waiting[run.build]
        return counts

    def report_result(self, run: Run, result: ShardResult) -> None:
        self.gate.shard_ended(self.now, run.build, result)
        self.leader.replies.append(lambda: run.acknowledged.add(result.shard))

    def report_loss(self, run: Run) -> None:
        self.gate.build_lost(self.now, run.build, "a worker went away", run.lost_machine)
