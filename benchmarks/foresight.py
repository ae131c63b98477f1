"""A policy that is told the day's truth, late. It loads the core as a real one does, and infers nothing.

So it measures the core and the simulator alone, and gives the same records whatever becomes of `policy/`.
"""

import zlib
from collections import defaultdict, deque
from collections.abc import Iterator

from tollgate.core.model import Build, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.records import Record
from tollgate.lab.sim import Simulation
from tollgate.policy.landing import cancel_other_futures, end_front

MINUTE = 60
ROUND_SECONDS = 30
POOL, POOLS_PER_CHANGE = 8, 3
HUNT, HUNT_SECONDS = 64, 3 * MINUTE
SURVEY_EVERY, SURVEY_AFTER = 16, 10 * MINUTE
CHAIN_EVERY, CHAIN_AFTER, COPIES = 5, 25 * MINUTE, 3


class Foresight:
    window = 10**6

    def __init__(self, simulation: Simulation) -> None:
        self._origin, self._state = simulation.origin, simulation.gate.state
        self._endings, self.memory = simulation.endings, dict[str, object]()
        self._defects = defaultdict(list)
        for owned in simulation.truth.defects:
            for name in (owned.owner, *owned.defect.with_):
                self._defects[name].append(owned)
        self._pooled_below = self._state.next_change
        self._hunted, self._surveyed = set[int](), set[int]()
        self._hunts: deque[Build] = deque()
        self._work: Iterator[None] | None = None
        self._due = 0.0

    def observe(self, record: Record) -> None:
        pass

    def suspicion(self, change: Change) -> list[str]:
        return []

    def plan(self, planner: Planner) -> float | None:
        state = self._state
        end_front(planner, lambda candidate: planner.failures(candidate)[0])
        if not self._work and planner.now >= self._due:
            self._work, self._due = self._round(planner), planner.now + ROUND_SECONDS
        for count, _ in enumerate(self._work or ()):
            if planner.spent or count > 1000:
                return planner.now
        self._work = None
        return self._due if state.queue or self._hunts else None

    def _round(self, planner: Planner) -> Iterator[None]:
        while self._hunts and self._hunts[0].planned_at < planner.now - HUNT_SECONDS:
            yield planner.cancel(self._hunts.popleft(), "the hunt is over")
        yield from self._pool(planner)
        yield from self._walk(planner)

    def _pool(self, planner: Planner) -> Iterator[None]:
        state = self._state
        while self._pooled_below + POOL * POOLS_PER_CHANGE <= state.next_change:
            for stride in range(1, POOLS_PER_CHANGE + 1):
                tip = state.root
                for id in range(self._pooled_below, self._pooled_below + stride * POOL, stride):
                    if (change := state.changes.get(id)) and change.state == "queued" and not change.needs:
                        tip = tip if (longer := planner.extend(tip, change)).broken else longer
                if tip is not state.root:
                    planner.start(tip, "scout", 10**5, "a pool", fail_fast=False)
            self._pooled_below += POOL
            yield

    def _walk(self, planner: Planner) -> Iterator[None]:
        state, now = self._state, planner.now
        tip, wanted, unbuilt = state.root, set[int](), 0
        present = {name for name, ending in self._endings.items() if ending.state == "merged"}
        for position, id in enumerate(list(state.queue)):
            yield
            change = state.changes.get(id)
            if tip.void or tip.broken or not change or change.state != "queued":
                self._due = now
                return
            candidate, age = state.child(tip, id) or planner.extend(tip, change), now - change.approved_at
            wanted.add(candidate.id)
            if candidate.broken or self._is_known_bad(change, present, age):
                if id not in self._hunted and change.commit in self._defects:
                    self._hunt(planner, change, candidate)
                if age >= CHAIN_AFTER:
                    self._build(planner, tip, position, COPIES)
                    self._try(planner, candidate, position)
                unbuilt = 0
                continue
            tip, unbuilt = candidate, unbuilt + 1
            if age >= CHAIN_AFTER and (
                id % CHAIN_EVERY == 0 or unbuilt > CHAIN_EVERY or id == state.queue[-1]
            ):
                self._build(planner, tip, position, 1)
                unbuilt = 0
            elif id % SURVEY_EVERY == 0 and age >= SURVEY_AFTER and id not in self._surveyed:
                self._surveyed.add(id)
                planner.start(tip, "scout", 10**5, "a survey", fail_fast=False)
        cancel_other_futures(planner, wanted, "a change ahead is expected to fail")

    def _is_known_bad(self, change: Change, present: set[str], age: float) -> bool:
        """If it is not, it joins `present`. A conflict is known at once, and a defect after a while."""
        present.add(name := change.commit)
        is_bad = not present.isdisjoint(self._origin.patches[name].conflicts) or (
            name in self._defects
            and age > (5 + zlib.crc32(name.encode()) % 21) * MINUTE
            and any(owned.fires_in(present) for owned in self._defects[name])
        )
        if is_bad:
            present.remove(name)
        return is_bad

    def _hunt(self, planner: Planner, change: Change, suspect: Candidate) -> None:
        self._hunted.add(change.id)
        for each in list(self._state.lineage(suspect, max(self._state.root.depth, suspect.depth - HUNT))):
            self._hunts.append(planner.start(each, "scout", 10**4, "a hunt", fail_fast=False))
        for _ in range(COPIES):
            planner.start(suspect, "scout", 10**4, "a check")

    def _build(self, planner: Planner, candidate: Candidate, position: int, copies: int) -> None:
        state = self._state
        if candidate is not state.root and not state.passed(candidate):
            builds = state.chain_builds(candidate)
            for _ in range((1 if builds else copies) - sum(each.live for each in builds)):
                planner.start(candidate, "chain", position, "its turn")

    def _try(self, planner: Planner, suspect: Candidate, position: int) -> None:
        if not suspect.broken:
            planner.suspect(suspect, position, is_likely=True)
        elif not planner.failures(suspect):
            planner.start(suspect, "chain", position, "it does not merge")
