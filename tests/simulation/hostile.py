"""A policy that proposes anything at all. The rules must refuse whatever would break a promise."""

import random
from collections.abc import Callable
from contextlib import suppress

from tollgate.base.config import Config
from tollgate.core.model import Build, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Memory
from tollgate.core.records import Record
from tollgate.core.rules import RuleViolation
from tollgate.core.state import State
from tollgate.policy.classic import Classic


class Sabotage(Exception):
    pass


class Hostile:
    """Plays `classic` between its attacks, so that there are passes and failures to misuse."""

    def __init__(
        self, chance: random.Random, is_calm: Callable[[], bool], config: Config, state: State, memory: Memory
    ) -> None:
        self._chance, self._is_calm, self._state = chance, is_calm, state
        self._honest = Classic(config, state, memory)

    @property
    def window(self) -> int:
        return self._honest.window

    @property
    def memory(self) -> Memory:
        return self._honest.memory

    def observe(self, record: Record) -> None:
        self._honest.observe(record)

    def suspicion(self, change: Change) -> list[str]:
        return []

    def plan(self, planner: Planner) -> None:
        chance = self._chance
        if self._is_calm():
            self._honest.plan(planner)
            return
        attacks = (
            self._build_anything,
            self._build_front,
            self._land,
            self._reject,
            self._cancel,
            self._suspect,
        )
        for attack in chance.choices(attacks, weights=(2, 1, 12, 8, 0.3, 0.5), k=8):
            # An IndexError is `choice` with nothing to choose from.
            with suppress(RuleViolation, IndexError):
                attack(planner)
        if planner.is_large or planner.focusing_shards:
            with suppress(RuleViolation, IndexError):
                self._accuse(planner)
        if chance.random() < 0.02:
            raise Sabotage
        if chance.random() < 0.3:
            self._honest.plan(planner)

    def _recent_build(self, preferred_state: str) -> Build:
        builds = list(self._state.builds.values())[-30:]
        preferred = [build for build in builds if build.state == preferred_state]
        return self._chance.choice(preferred if self._chance.random() < 0.7 else builds)

    def _build_anything(self, planner: Planner) -> None:
        chance, state = self._chance, self._state
        candidate = chance.choice([state.root, *list(state.candidates.values())[-8:]])
        for _ in range(chance.randrange(3)):
            candidate = planner.extend(candidate, chance.choice(list(state.changes.values())))
        if planner.room > -2:
            kind = chance.choice(("chain", "chain", "scout", "main"))
            only = chance.choice(((), (), (), (0,), (1,), (0, 2)))
            fail_fast = chance.random() < 0.5
            planner.start(candidate, kind, chance.randrange(-5, 5), "why not", fail_fast=fail_fast, only=only)

    def _build_front(self, planner: Planner) -> None:
        chance, candidate = self._chance, self._state.root
        for id in self._state.queue[: chance.randint(1, 5)]:
            if chance.random() < 0.8:
                candidate = planner.extend(candidate, self._state.changes[id])
        if planner.room > -2:
            planner.start(candidate, chance.choice(("chain", "chain", "scout")), 0, "why not")

    def _land(self, planner: Planner) -> None:
        front = [self._state.changes[id] for id in self._state.queue[:2]]
        if self._chance.random() < 0.2:
            # Any pass of the front will do, on whatever base and however void.
            builds = self._state.builds_of(self._chance.choice(front))
            planner.land([self._chance.choice([build for build in builds if build.state == "passed"])])
        planner.land(
            [self._recent_build("passed") for _ in range(self._chance.choice((0, 1, 1, 1, 2, 2, 3)))]
        )

    def _reject(self, planner: Planner) -> None:
        planner.reject(self._recent_build("failed"))

    def _suspect(self, planner: Planner) -> None:
        if planner.room > -2:
            planner.suspect(self._chance.choice(list(self._state.candidates.values())[-8:]), 0)
        planner.prioritize(self._recent_build("waiting"), self._chance.randrange(-5, 5))

    def _accuse(self, planner: Planner) -> None:
        """Any tree, whether it has failed or not."""
        chance, state = self._chance, self._state
        candidate = chance.choice(list(state.candidates.values())[-12:])
        if chance.random() < 0.5:
            candidate = state.root
            for id in sorted({*chance.choices(state.queue[:3], k=2)}, key=state.queue.index):
                candidate = planner.extend(candidate, state.changes[id])
        copies = chance.choice((None, 1, 4))
        planner.suspect(candidate, chance.randrange(-5, 5), copies, is_likely=True)

    def _cancel(self, planner: Planner) -> None:
        planner.cancel(self._recent_build("running"), "out of spite")
