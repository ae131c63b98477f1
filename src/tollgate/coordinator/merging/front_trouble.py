"""Notices that the leader keeps failing to prepare a build that the first change waits for."""

import contextlib
from collections.abc import Collection, Iterator
from typing import NamedTuple, NoReturn

from tollgate.base.errors import TollgateError
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.gate import Gate
from tollgate.runtime.idleness import rest

# Fewer may be a killed process, or a mirror that is being rebuilt.
LASTING_FAILURES = 3
CHECK_SECONDS = 1.0


class _Failures(NamedTuple):
    in_a_row: int = 0
    last: str = ""


class FrontTrouble:
    def __init__(self, engine: Engine) -> None:
        self._engine, self._state = engine, engine.state
        # Each key is a candidate, and the work that failed for it.
        self._failures: dict[tuple[int, str], _Failures] = {}

    @contextlib.contextmanager
    def trying_to(self, work: str, candidates: Collection[int]) -> Iterator[None]:
        keys = [(id, work) for id in self._awaited() if id in candidates]
        try:
            yield
        except Exception as error:
            why = error if isinstance(error, TollgateError) else f"{type(error).__name__}, as its log shows"
            for key in keys:
                count = self._failures.get(key, _Failures()).in_a_row + 1
                self._failures[key] = _Failures(count, f"the leader can't {work}: {why}")
            raise
        for key in keys:
            self._failures.pop(key, None)

    @property
    def lasting(self) -> tuple[int, str] | None:
        """The first change, and what keeps failing."""
        awaited = self._awaited()
        for (id, _), failures in self._failures.items():
            if id in awaited and failures.in_a_row >= LASTING_FAILURES and (first := self._state.awaited):
                return first.id, failures.last
        return None

    async def keep_reporting(self) -> NoReturn:
        reported = None
        while True:
            await rest(CHECK_SECONDS)
            self._failures = {key: each for key, each in self._failures.items() if key[0] in self._awaited()}
            if (trouble := self.lasting) != reported:
                self._engine.submit(Gate.front_trouble_seen, reported := trouble)

    def _awaited(self) -> list[int]:
        """The first change's candidate, and main's while a control waits."""
        if not (front := self._state.front):
            return []
        root = self._state.root
        has_control = any(each.state == "waiting" for each in self._state.builds_of(root))
        return [front.id, root.id] if has_control else [front.id]
