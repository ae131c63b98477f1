"""Takes the policy's place while main is red: tries each change alone, and lands a head that passes."""

from tollgate.base.config import Config
from tollgate.core.model import FIRST, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Idle, Memory
from tollgate.core.state_view import StateView

# A failure that is not plainly main's own may be a flake of the fix.
MOST_TRIES = 2


class FixSearch(Idle):
    def __init__(self, config: Config, state: StateView, memory: Memory) -> None:
        super().__init__(config, state, memory)
        self._state = state

    def plan(self, planner: Planner) -> None:
        state = self._state
        for build in state.live():
            if build.state == "waiting" and build.kind != "main" and build.purpose != "fix_search":
                planner.cancel(build, "main is red")
        self._land_first_pass(planner)
        main_fails = {each.failure.test for each in state.builds_of(state.root) if each.failure} - {None}
        # The head may have been promoted as the fix. After it the newest are the likeliest.
        for id in (*state.queue[:1], *reversed(state.queue)):
            if planner.spent or planner.room + (id == state.queue[0]) <= 0:
                break
            self._try_alone(planner, state.changes[id], main_fails)

    def _land_first_pass(self, planner: Planner) -> None:
        state, front = self._state, list[Candidate]()
        for id in state.queue[: planner.max_carry]:
            if not (candidate := state.child(front[-1] if front else state.root, id)):
                return
            front.append(candidate)
            if (passed := state.passed(candidate)) and all(state.can_land(passed, each) for each in front):
                planner.land([passed])
                return

    def _try_alone(self, planner: Planner, change: Change, main_fails: set[str | None]) -> None:
        state = self._state
        candidate = state.root
        for member in state.with_parents(change):
            if (candidate := planner.extend(candidate, member)).broken:
                return
        tries = [each for each in state.chain_builds(candidate) if each.state not in ("cancelled", "lost")]
        tries = [each for each in tries if state.can_land(each, candidate)]
        settled = any(each.failure is None or each.failure.test in main_fails for each in tries)
        if not settled and len(tries) < MOST_TRIES:
            priority = FIRST + 1 if change is state.head else -change.id
            planner.start(
                candidate, "chain", priority, "looks for a change that repairs main", purpose="fix_search"
            )
