"""The plain speculative queue: one chain, cut at the first failure, under Zuul's window rules."""

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core.model import Build, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Memory
from tollgate.core.views import StateView

WINDOW_START = 20


class Classic:
    def __init__(self, config: Config, state: StateView, memory: Memory) -> None:
        self._settings, self._state = config.queue, state
        self._failing: dict[int, Build] = {}
        self.window = 0
        # The last change whose failure shrank the window.
        self._shrunk_for: int = memory.get("shrunk_for", 0)
        self._resize(memory.get("window", config.queue.window_start or WINDOW_START))

    @property
    def memory(self) -> Memory:
        return {"window": self.window, "shrunk_for": self._shrunk_for}

    def _resize(self, window: int) -> None:
        self.window = max(self._settings.window_floor, min(window, self._settings.window_ceiling or window))

    def observe(self, record: r.Record) -> None:
        if isinstance(record, r.Landed):
            self._resize(self.window + self._settings.window_increase * len(record.commits))
        elif isinstance(record, r.Rejected):
            self._shrink_for(record.change)

    def _shrink_for(self, change: int) -> None:
        if self._shrunk_for != change:
            self._shrunk_for = change
            self._resize(self.window // self._settings.window_divisor)

    def plan(self, planner: Planner) -> None:
        state = self._state
        tip, deciding = state.root, list[Build]()
        self._failing, waiting = {}, planner.waiting_places
        for position, id in enumerate(state.queue):
            # Builds that a shrunken window left outside go on, but no new ones start there.
            inside = position < waiting + self.window
            if planner.spent or not (inside or state.child(tip, id)):
                break
            candidate = planner.extend(tip, state.changes[id])
            builds = state.chain_builds(candidate)
            # Its priority is its old place, which later changes may since have bettered.
            for build in () if position else builds:
                planner.prioritize(build, min(build.priority, 0))
            passed, failures = state.passed(candidate), planner.failures(candidate)
            if inside and not (passed or failures or any(build.live for build in builds)):
                why = (
                    f"replaces build {state.changes[id].builds[-1]}"
                    if state.changes[id].builds
                    else "its turn"
                )
                planner.start(candidate, "chain", position, why)
                failures = planner.failures(candidate)
            if failures and not passed:
                self._failing[id] = failures[0]
                planner.cancel_above(candidate, f"change {id} failed in build {failures[0].id}")
                planner.suspect(candidate, position)
                # Zuul reports the head, and so halves its window, before it rebuilds what is behind.
                # Here the verdict may wait a run for main to be cleared, so the window can't wait for it.
                if position == 0 and candidate.broken != "refused":
                    self._shrink_for(id)
                    if planner.reject(failures[0]) or planner.verdict_is_near:
                        return
                elif len(deciding) == position:
                    deciding.append(failures[0])
            elif not candidate.broken:
                if passed and len(deciding) == position:
                    deciding.append(passed)
                self._drop_other_futures(planner, state.changes[id], candidate.id)
                tip = candidate
        if deciding:
            planner.land(deciding)

    def _drop_other_futures(self, planner: Planner, change: Change, candidate: int) -> None:
        for build in self._state.builds_of(change):
            if build.live and build.candidate != candidate:
                planner.cancel(build, "a change ahead is back in the chain")

    def suspicion(self, change: Change) -> list[str]:
        build = self._failing.get(change.id)
        return [f"Build {build.id} failed on the changes ahead that are expected to land."] if build else []
