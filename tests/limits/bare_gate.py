"""The core and its policy, with no referee and no model of git, so that a meter sees only their work."""

import heapq
import math
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from itertools import count
from typing import Any

from tollgate.base.config import Config, Job, Queue, Repo
from tollgate.core import effects
from tollgate.core.appeals.pending import with_dependents
from tollgate.core.gate import Gate
from tollgate.core.landing.endings import foreseen_endings
from tollgate.core.model import MOST_PATHS, Approval, Change, Seat, ShardResult
from tollgate.core.records import Rejected, Upheld
from tollgate.core.state import State
from tollgate.policy.classic import Classic
from tollgate.policy.fix_search import FixSearch
from tollgate.policy.registry import POLICIES

RUN_SECONDS, TICK_SECONDS, MACHINES, AUTHORS = 60.0, 15.0, 20, 3

# It wraps one turn of the leader, and is given that turn's kind.
Meter = Callable[[str], AbstractContextManager[object]]


class BareGate:
    def __init__(self, meter: Meter, *, workers: int = 100, name: type[int] = int, **queue: Any) -> None:
        """`name` makes each change's id, so that a meter can count how often one is looked at."""
        self._meter, self._name = meter, name
        self._config = Config(repo=Repo(url="origin"), jobs=(Job(command="test"),), queue=Queue(**queue))
        self.state, self.now, self._workers = State(), 1000.0, workers
        self._main, self._numbers = "main", count()
        # Each tree maps to the broken change in it, if any.
        self._culprits: dict[str, int | None] = {"main": None}
        self._broken, self._conflicting = set[int](), set[int]()
        self._waiting: dict[int, effects.Dispatch] = {}
        self._running: dict[int, float] = {}
        # While it is set, no build of a proof gets workers, so verdicts stay pending.
        self.holds_proofs = False
        self._epochs = count(1)
        self.fail_over()

    def turn(self, kind: str, call: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        with self._meter(kind):
            return call(*arguments, **options)

    def fail_over(self) -> None:
        policy = POLICIES[self._config.queue.policy]
        given = self._config, self.state, policy, self.now, next(self._epochs), "c", FixSearch, Classic
        self.gate: Gate = self.turn("take over", Gate, *given)
        self.gate.pool_changed(self._workers, MACHINES)
        self._read_main()
        self.settle()

    # What people do.

    def approve(self, on: Change | None = None, *, fate: str = "good", **fields: Any) -> Change:
        """Queues a commit on top of another. Its `fate` may be to be `broken`, or to `conflict`."""
        id = self._name(self.state.next_change)
        commit = f"{id:040x}"
        paths = (*(on.paths if on else ()), f"project{id}/file")[:MOST_PATHS]
        fields = {"paths": paths, "author": f"author {id % AUTHORS}", "work": "", **fields}
        if on:
            # Admission gives these to every change that is on top of another.
            fields.setdefault("own_paths", (f"project{id}/file",))
        covers = (commit, *(on.covers if on else ()))
        approval = Approval(id=id, commit=commit, key=commit, covers=covers, **fields)
        {"good": set(), "broken": self._broken, "conflict": self._conflicting}[fate].add(id)
        self.turn("approve", self.gate.requests.repeat, self.now, commit, commit)
        return self.turn("approve", self.gate.requests.approve, self.now, approval)

    def withdraw(self, changes: Iterable[Change]) -> None:
        for change in changes:
            self.turn("withdraw", self.gate.requests.withdraw, self.now, change)
        self.settle()

    def promote(self, changes: Iterable[Change], *, urgent: bool) -> None:
        for change in changes:
            self.turn("promote", self.gate.requests.promote, self.now, change, urgent=urgent)
        self.settle()

    def fail_early(self) -> None:
        """Fails the first change with its proof pending. A policy would take a dozen builds to get there."""
        planner, state = self.gate.planner, self.state
        candidate = planner.extend(state.root, state.changes[state.queue[0]])
        build = planner.start(candidate, "chain", 0, "it is to fail")
        self._merge(candidate.id)
        self.gate.build_started(self.now, build.id, [Seat("worker", "machine")])
        self._running[build.id] = self.now
        self._end(build.id)
        verdict = Rejected(self.now, candidate.change, build.id, state.main, is_pending=True)
        self.turn("reject", self.gate.write, verdict)

    def pause(self) -> None:
        self.gate.requests.pause(self.now, "freeze")

    def resume(self) -> None:
        self.gate.requests.resume(self.now)

    def push_from_outside(self, arrived: Sequence[Change] = ()) -> None:
        self._main = self._new_tree(None)
        self.gate.main_may_have_moved()
        for change in arrived:
            self.turn("arrive", self.gate.arrived, self.now, self._main, change.id)
        self._read_main([change.commit for change in arrived])
        self.settle()

    # What the leader does.

    def settle(self) -> None:
        """Does all that takes no time."""
        while True:
            ready = self.turn("plan", self.gate.step, self.now)
            assert not ready.policy_error, ready.policy_error
            for record in ready.records:
                if isinstance(record, Upheld):
                    self.turn("tell", with_dependents, self.state, record.change)
            for effect in ready.effects:
                self._act(effect)
            self._place()
            if not (ready.records or ready.effects) and (ready.wake_at or math.inf) > self.now:
                return

    def run_until(self, is_done: Callable[[], object]) -> None:
        self.settle()
        for _ in range(100_000):
            if is_done():
                return
            self.now += TICK_SECONDS
            for id in [id for id, ends_at in self._running.items() if ends_at <= self.now]:
                self._end(id)
            self.settle()
        raise AssertionError("it never got there")

    def drain(self) -> None:
        self.run_until(lambda: not self.state.queue)

    def archive(self) -> None:
        while (batch := self.turn("archive", self.gate.archivable, 500)).changes or batch.builds:
            self.gate.archived(batch)
            self.settle()

    def _act(self, effect: effects.Effect) -> None:
        match effect:
            case effects.Assemble():
                self._merge(effect.candidate)
            case effects.Dispatch():
                if self.state.builds[effect.build].state == "waiting":
                    self._waiting[effect.build] = effect
            case effects.Release():
                self._waiting.pop(effect.build, None)
                self._running.pop(effect.build, None)
            case effects.ReadMain():
                self._read_main()
            case effects.ListLanded():
                self.turn("explain", self.gate.landed_listed, self.now, effect.change, [])
            case effects.Push(landing):
                commits = [step.tree for step in landing.all_steps]
                self.turn("foresee", list, foreseen_endings(self.state, landing, commits, self.now))
                self._main = commits[-1]
                self.turn("land", self.gate.landed, self.now, commits)

    def _read_main(self, reached: Sequence[str] = ()) -> None:
        self.turn("read main", self.gate.main_read, self.now, self._main, self._main, (), reached)

    def _new_tree(self, culprit: int | None) -> str:
        self._culprits[tree := f"tree {next(self._numbers)}"] = culprit
        return tree

    def _merge(self, id: int) -> None:
        candidates, unmerged = self.state.candidates, []
        candidate = candidates.get(id)
        while candidate and candidate.tree is None:
            unmerged.append(candidate)
            candidate = candidates.get(candidate.parent or 0)
        for each in reversed(unmerged):
            if each.broken or not (candidate and candidate.tree):
                return
            if each.change in self._conflicting:
                self.turn("merge", self.gate.conflicted, self.now, each.id, ["lock"])
                return
            if each.probe:
                tree = each.probe.onto if each.probe.is_bare else self.state.appeals[each.change].tree
            else:
                tree = self._new_tree(
                    each.change if each.change in self._broken else self._culprits[candidate.tree]
                )
            self.turn("merge", self.gate.assembled, self.now, each.id, tree)
            candidate = each

    def _place(self) -> None:
        wanted = (each for each in self._waiting.values() if not self._is_held(each.build))
        room = self._workers - len(self._running)
        for order in heapq.nsmallest(room, wanted, key=lambda each: each.priority):
            del self._waiting[order.build]
            seat = Seat(f"worker {order.build}", f"machine {order.build % MACHINES}")
            if self.turn("start", self.gate.build_started, self.now, order.build, [seat]):
                self._running[order.build] = self.now + RUN_SECONDS / (2 if self._culprits[order.tree] else 1)

    def _is_held(self, id: int) -> bool:
        return self.holds_proofs and self.state.builds[id].is_of_appeal

    def _end(self, id: int) -> None:
        del self._running[id]
        build = self.state.builds[id]
        culprit = self._culprits[tree := self.state.candidates[build.candidate].tree or ""]
        result = ShardResult(
            shard=0,
            worker=build.seats[0].worker,
            tree=tree,
            outcome="failed" if culprit else "passed",
            seconds=self.now - (build.started_at or 0),
            test=f"project{culprit}/test" if culprit else None,
        )
        self.turn("result", self.gate.shard_ended, self.now, id, result)
