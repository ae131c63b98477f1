"""What the gate expects of a policy."""

from collections.abc import Callable, Sequence
from typing import Any, Protocol, runtime_checkable

from tollgate.base.config import Config
from tollgate.core.model import Build, Change
from tollgate.core.planner import Planner
from tollgate.core.records import Record
from tollgate.core.views import StateView

# A memory is plain JSON, of a few kilobytes at most.
Memory = dict[str, Any]


class Policy(Protocol):
    """Made from the state and its last memory, and never changes the state but through the planner.

    It is made anew by a new leader, after a promotion, after main or the jobs changed from outside,
    when a red main recovers, and after it raised. So it never has to follow those events.
    """

    @property
    def window(self) -> int: ...

    @property
    def memory(self) -> Memory:
        """What it has learnt, in a new object. Stored when the window changes, and now and then."""

    def observe(self, record: Record) -> None:
        """Gets each record, its own too, just before the next `plan`. The state may be further on."""

    def plan(self, planner: Planner) -> float | None:
        """Returns when to plan again even if nothing happens."""

    def suspicion(self, change: Change) -> list[str]:
        """The evidence against a queued change, in sentences. Empty unless it is expected to fail."""


@runtime_checkable
class HearsExcuses(Protocol):
    """A policy that has this is told when builds are excused. Any other is then made anew."""

    def excused(self, builds: Sequence[Build]) -> None:
        """Called after `observe`, and before `plan`."""


class Idle:
    """Proposes nothing, and keeps the memory for the policy that comes after it."""

    def __init__(self, config: Config, state: StateView, memory: Memory) -> None:
        self.memory = memory
        self.window: int = memory.get("window", config.queue.window_floor)

    def observe(self, record: Record) -> None:
        pass

    def plan(self, planner: Planner) -> float | None:
        return None

    def suspicion(self, change: Change) -> list[str]:
        return []


MakePolicy = Callable[[Config, StateView, Memory], Policy]
