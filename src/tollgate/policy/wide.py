"""The best of the hosted queues: one chain as deep as the pool, in which a later pass carries a flake.

A change leaves the chain when the build behind it has failed too, and is failed by two builds of its own.
"""

import math
from functools import partial

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Memory
from tollgate.core.views import StateView
from tollgate.policy.landing import cancel_other_futures, end_front

FAILURES_TO_REJECT = 2
WALKS_PER_RUN, SHORT_QUEUE = 64, 64
_ROUTINE = (
    r.Planned,
    r.Scoped,
    r.Started,
    r.ShardEnded,
    r.Extended,
    r.Assembled,
    r.LandingIntended,
    r.Learned,
)


class Wide:
    def __init__(self, config: Config, state: StateView, memory: Memory) -> None:
        self._settings, self._state = config.queue, state
        self.window = self._window_end = config.queue.window_floor
        self._failing: dict[int, Build] = {}
        self._changed, self._walked_at = True, -math.inf

    @property
    def memory(self) -> Memory:
        return {}

    def observe(self, record: r.Record) -> None:
        state = self._state
        change = state.changes.get(record.approval.id) if isinstance(record, r.Approved) else None
        outside = change and change.state == "queued" and state.position(change) > self._window_end
        self._changed |= not (outside or isinstance(record, _ROUTINE))

    def plan(self, planner: Planner) -> float | None:
        settings, state, now = self._settings, self._state, planner.now
        window = max(
            settings.window_floor, min(planner.capacity, settings.window_ceiling or planner.capacity)
        )
        self._changed |= window != self.window
        self.window = window
        # One break fails many builds within moments. A long chain is cut once for them all.
        pause = (state.trend.run_seconds or 0) / WALKS_PER_RUN if len(state.queue) > SHORT_QUEUE else 0
        if self._changed and not 0 <= now - self._walked_at < 0.99 * pause:
            self._walk(planner)
            self._changed = planner.spent
            self._walked_at = -math.inf if planner.spent else now
        end_front(planner, partial(self._to_blame, planner))
        return max(now, self._walked_at + pause) if self._changed else None

    def _to_blame(self, planner: Planner, candidate: Candidate) -> Build | None:
        failures = planner.failures(candidate)
        return failures[-1] if self._is_settled(candidate, failures) else None

    def _is_settled(self, candidate: Candidate, failures: list[Build]) -> bool:
        return len(failures) >= (1 if candidate.broken else FAILURES_TO_REJECT)

    def _walk(self, planner: Planner) -> None:
        state = self._state
        tip, wanted, failing = state.root, set(), {}
        self._window_end = planner.waiting_places + self.window
        why = "a change ahead is back in the chain"
        for position, id in enumerate(state.queue):
            may_start = position < self._window_end and not planner.spent
            candidate = state.child(tip, id) or (
                planner.extend(tip, state.changes[id]) if may_start else None
            )
            if candidate is None:
                break
            wanted.add(candidate.id)
            builds = state.chain_builds(candidate)
            states = {build.state for build in builds}
            if ("passed" in states and state.passed(candidate)) or states == {"running"}:
                tip = candidate
                continue
            failures = planner.failures(candidate) if "failed" in states else []
            settled = self._is_settled(candidate, failures)
            if may_start and failures:
                planner.suspect(candidate, position)
            if may_start and not settled and not any(build.live for build in state.chain_builds(candidate)):
                planner.start(candidate, "chain", position, "a second try" if failures else "its turn")
            if failures and (settled or self._next_failed(planner, candidate, position)):
                failing[id] = failures[0]
                if id not in self._failing:
                    why = f"change {id} failed in build {failures[0].id}"
            elif not candidate.broken:
                tip = candidate
        self._failing = failing
        cancel_other_futures(planner, wanted, why)

    def _next_failed(self, planner: Planner, candidate: Candidate, position: int) -> bool:
        behind = (self._state.child(candidate, id) for id in self._state.queue[position + 1 : position + 2])
        return any(each and not each.broken and planner.failures(each) for each in behind)

    def suspicion(self, change: Change) -> list[str]:
        build = self._failing.get(change.id)
        return [f"Build {build.id} failed on the changes ahead that are expected to land."] if build else []
