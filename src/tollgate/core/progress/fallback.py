"""Says when a plain policy takes over from one that keeps raising, or leaves the first change waiting."""

from tollgate.base.config import Config
from tollgate.core.model import Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Idle, MakePolicy, Memory
from tollgate.core.progress import stalls
from tollgate.core.records import Record
from tollgate.core.state import State
from tollgate.core.views import StateView

MOST_ERRORS = 3
# The first change may wait for so many runs, and for the pool to run so many builds.
MOST_RUNS, MOST_BUILDS = 8, 30


class Fallback:
    """Says why the plain policy has taken over, if it has. That lasts until another change is first."""

    def __init__(self, state: State) -> None:
        self._state, self._head, self._errors = state, state.head, 0
        self.reason: str | None = None

    def policy_raised(self) -> None:
        self._errors += 1

    def review(self, now: float, capacity: int, *, is_paused: bool) -> None:
        if (head := self._state.head) is not self._head:
            self._head, self._errors, self.reason = head, 0, None
        if not head:
            return
        if self._errors >= MOST_ERRORS:
            self.reason = f"the policy keeps raising while change {head.id} is first"
        elif self._state.health == "red":
            # The search for main's fix must not wait for a verdict that can't come.
            self.reason = None
        elif not (self.reason or is_paused) and self._is_overdue(
            now, MOST_RUNS + MOST_BUILDS / max(capacity, 1)
        ):
            self.reason = f"change {head.id} has been first for too long"

    def _is_overdue(self, now: float, runs: float) -> bool:
        state = self._state
        each_run = stalls.seconds_without_progress(state, now) / runs
        if each_run <= state.usual_run_seconds:
            return False
        # Its own builds may take far longer than most, as when they hang.
        own = state.chain_builds(state.front) if state.front else ()
        return all((each.ended_at or now) - each.started_at < each_run for each in own if each.started_at)


class StandIn(Idle):
    """Plays the plain policy, and keeps the memory of the one that it stands in for."""

    def __init__(self, make_plain: MakePolicy, config: Config, state: StateView, memory: Memory) -> None:
        super().__init__(config, state, memory)
        self._plain = make_plain(config, state, {})

    def observe(self, record: Record) -> None:
        self._plain.observe(record)

    def plan(self, planner: Planner) -> float | None:
        return self._plain.plan(planner)

    def suspicion(self, change: Change) -> list[str]:
        return self._plain.suspicion(change)
