"""Takes the policy's place while main is red: tries each change alone, and lands a head that passes."""

from tollgate.base.config import Config
from tollgate.core.model import FIRST, Build, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Idle, Memory
from tollgate.core.state_view import StateView

PROMPT_TRIES = 2
LEAST_WAIT_SECONDS = 10.0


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
        failed = [
            each for each in state.builds_of(state.root) if each.kind == "main" and each.state == "failed"
        ]
        latest = max(failed, key=lambda each: each.ended_index, default=None)
        # The head may have been promoted as the fix. After it the newest are the likeliest.
        for id in (*state.queue[:1], *reversed(state.queue)):
            if planner.spent or planner.room + (id == state.queue[0]) <= 0:
                break
            self._try_alone(planner, state.changes[id], latest)

    def _land_first_pass(self, planner: Planner) -> None:
        state, front = self._state, list[Candidate]()
        for id in state.queue[: planner.max_carry]:
            if not (candidate := state.child(front[-1] if front else state.root, id)):
                return
            front.append(candidate)
            if (passed := state.passed(candidate)) and all(state.can_land(passed, each) for each in front):
                planner.land([passed])
                return

    def _try_alone(self, planner: Planner, change: Change, main_failure: Build | None) -> None:
        state = self._state
        candidate = state.root
        for member in state.with_parents(change):
            if (candidate := planner.extend(candidate, member)).broken:
                return
        tries = [each for each in state.chain_builds(candidate) if each.state not in ("cancelled", "lost")]
        tries = [each for each in tries if state.can_land(each, candidate)]
        if all(each.state == "failed" for each in tries) and _deserves_a_try(
            tries, main_failure, planner.now, is_head=change is state.head
        ):
            priority = FIRST + 1 if change is state.head else -change.id
            why = "looks for a change that repairs main"
            planner.start(candidate, "chain", priority, why, purpose="fix_search")


def _deserves_a_try(failed: list[Build], main_failure: Build | None, now: float, *, is_head: bool) -> bool:
    """A failure that is not plainly main's own may be a flake of the fix, or an outage's."""
    if not failed:
        return True
    last = failed[-1]
    if is_head:
        # It may have been promoted as the fix, so it is tried as often as main is.
        return len(failed) < PROMPT_TRIES or (main_failure is not None and main_failure.id > last.id)
    test = last.failure and last.failure.test
    if test and main_failure and main_failure.failure and test == main_failure.failure.test:
        return False
    first_ended, last_ended = failed[0].ended_at or 0, last.ended_at or 0
    # The wait between tries doubles.
    return len(failed) < PROMPT_TRIES or now - last_ended > last_ended - first_ended + LEAST_WAIT_SECONDS
